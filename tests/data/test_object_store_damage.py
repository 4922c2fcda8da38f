"""Bytes that are damaged on their way to or from the store do not pass unnoticed."""

import pyarrow as pa
import pytest

from exactring import api
from exactring.ingest.options import ColumnFilter
from exactring.object_store import StoreUnavailableError, operations, parse_path
from exactring.saved_state.outputs import write_output_file
from tests.data.test_object_store_writers import read_objects, write_bundle, write_dataset
from tests.support.s3_server import BUCKET, S3Server, requires_s3

pytestmark = requires_s3


@pytest.fixture(scope="module")
def running_server(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def server(running_server, monkeypatch):
    return running_server.configure_clients(monkeypatch)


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
