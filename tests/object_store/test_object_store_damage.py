"""Bytes that are damaged on their way to or from the store do not pass unnoticed."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.export import export_bundle
from exactring.audit.verify import verify_bundle
from exactring.datasets.dataset import PageReader
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.ingest.options import ColumnFilter
from exactring.object_store import StoreUnavailableError, operations, parse_path
from exactring.saved_state.outputs import write_output_file
from tests.support.audit.rebuild import build_bundle, build_rows
from tests.support.object_store.object_store_writers import (
    read_objects,
    write_bundle,
    write_dataset,
)
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.tables import assert_batches_equal

pytestmark = requires_s3


def damage_uploads(monkeypatch, directory, damaged_count):
    """Flip a bit in the first damaged_count uploads of each object."""
    upload_file, names = operations.upload_file, []

    def upload_damaged_file(name, source, *arguments):
        names.append(name)
        if names.count(name) <= damaged_count:
            content = source.read_bytes()
            (source := directory / "damaged").write_bytes(bytes([content[0] ^ 1]) + content[1:])
        upload_file(name, source, *arguments)

    monkeypatch.setattr(operations, "upload_file", upload_damaged_file)


def write_scores(output, number):
    with write_output_file(output / "scores.csv") as file:
        file.write(bytes([number]))
    return {"scores.csv": bytes([number])}


@pytest.mark.parametrize("write_output", [write_bundle, write_dataset, write_scores])
def test_damaged_upload_is_repeated(server, monkeypatch, tmp_path, write_output):
    damage_uploads(monkeypatch, tmp_path, 1)
    output = parse_path(f"s3://{BUCKET}/{write_output.__name__}")
    assert write_output(output, 1) == read_objects(output)


def test_lasting_damage_leaves_no_complete_bundle(server, monkeypatch, tmp_path):
    damage_uploads(monkeypatch, tmp_path, 100)
    with pytest.raises(StoreUnavailableError, match="differs"):
        write_bundle(output := parse_path(f"s3://{BUCKET}/lasting"), 1)
    assert "SHA256SUMS" not in read_objects(output)


def test_damaged_download_drops_no_carried_exclusion(server, tmp_path):
    table = pa.table({"id": range(40), "age": range(20, 60), "default": [0, 1] * 20})
    filters = [ColumnFilter(column="id", minimum="10", maximum="19")]
    options = api.PrepareOptions(label="default", keys=["id"], excluded_filters=filters)
    api.prepare(table, parent := parse_path(f"s3://{BUCKET}/week-1"), label=options)
    faults = iter([lambda content: content.replace(b'"19"', b'"18"')])
    server.inject_fault = lambda request: (
        next(faults, None) if request[:3] == ("GET", BUCKET, "week-1/exclusions.json") else None
    )
    options = api.PrepareOptions(label="default", preprocessing=parent)
    result = api.prepare(table, tmp_path / "week-2", label=options)
    assert (result.manifest.excluded_ranges, list(faults)) == (((10, 20),), [])


def damage_first_downloads(server):
    def flip_bit(content):
        return bytes([content[0] ^ 1]) + content[1:]

    server.reset_faults()
    server.inject_fault = lambda request: (
        flip_bit if request.byte_count and server.requests.count(request) == 1 else None
    )


def test_damaged_downloads_do_not_make_a_bundle_altered(server, tmp_path):
    bundle = parse_path(f"s3://{BUCKET}/intact")
    expected = export_bundle(build_bundle(tmp_path, build_rows(0), keys=["id"]), bundle)
    damage_first_downloads(server)
    assert verify_bundle(bundle) == expected


def test_damaged_download_does_not_make_a_dataset_altered(server):
    directory, indices = parse_path(f"s3://{BUCKET}/records"), np.arange(40)
    result = api.prepare(build_rows(0).select(["income", "default"]), directory, label="default")
    dataset = RemoteDataset(directory, PageReader(directory, result.dataset_hash))
    expected = dataset.read_batch(indices)
    damage_first_downloads(server)
    assert_batches_equal(dataset.read_batch(indices), expected)


@pytest.mark.parametrize("kind", ["PUT", "HEAD", "GET", "DELETE"])
def test_maintenance_page_with_status_200_is_an_outage(server, monkeypatch, kind):
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    path = parse_path(f"s3://{BUCKET}/maintenance-{kind}")
    server.inject_fault = lambda request: "maintenance_page" if request.kind == kind else None
    with pytest.raises(StoreUnavailableError):
        path.write_bytes(b"content")
        path.read_bytes()
        path.unlink()
