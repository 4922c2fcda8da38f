"""A repeated `prepare` keeps a complete dataset readable, wherever it is interrupted."""

import itertools
import os
from contextlib import suppress

import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.datasets.package import hash_package, read_dataset_package
from exactring.datasets.regular_files import read_regular_file
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.errors import ExactringError
from exactring.ingest import dataset_output
from exactring.object_store import parse_path
from tests.support.exclusions import exclude_values
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.scoring import build_rows

pytestmark = requires_s3


def prepare_variant(directory, output, number):
    """All variants have one dataset hash, but their own lineage and exclusions."""
    pq.write_table(build_rows(0), path := directory / f"{number}.parquet")
    filters = [exclude_values("id", "3", *map(str, range(4, 4 + number)))]
    options = {"excluded_filters": filters, "excluded_rows": [(3, 9)]}
    return api.prepare(
        path, output, label=api.PrepareOptions(label="default", keys=["id"], **options)
    )


def read_state(output):
    package, exclusions = read_dataset_package(output), read_dataset_exclusions(output)
    for column in exclusions.columns or ():
        assert not column.table_hash or list(output.glob(f"exclusions-{column.table_hash}.*"))
    return hash_package(package), read_dataset_lineage(output), exclusions


@pytest.mark.parametrize(("is_local", "is_large"), [(False, False), (True, False), (True, True)])
def test_readers_see_the_earlier_or_the_new_package(
    server, tmp_path, monkeypatch, is_local, is_large
):
    """With is_large, the files together exceed the size of one document."""
    if is_large:
        monkeypatch.setattr("exactring.datasets.package.MAX_DOCUMENT_BYTES", 100, raising=False)
    output = tmp_path / "dataset" if is_local else parse_path(f"s3://{BUCKET}/{tmp_path.name}")
    dataset_hash = prepare_variant(tmp_path, output, 0).dataset_hash
    states, replace_file = [read_state(output)], os.replace

    def replace_or_fail(source, target):
        if os.path.dirname(target) == str(output) and next(remaining) <= 0:
            raise KeyboardInterrupt
        replace_file(source, target)

    monkeypatch.setattr(os, "replace", replace_or_fail)
    for count in itertools.count():
        remaining = itertools.count(count, -1)
        server.inject_fault = lambda request, remaining=remaining: (
            (403, "AccessDenied") if request.kind == "PUT" and next(remaining) <= 0 else None
        )
        with suppress(ExactringError, KeyboardInterrupt):
            assert prepare_variant(tmp_path, output, 1).dataset_hash == dataset_hash
            break
        states.append(read_state(output))
    new_state = read_state(output)
    assert new_state[1:] != states[0][1:]
    assert count > 5
    assert all(state in (states[0], new_state) for state in states)
    assert b"contents" not in (output / "checksums.json").read_bytes()


def test_object_that_is_stored_again_during_a_read_is_read_again(server, tmp_path):
    server.write_object(key := f"{tmp_path.name}/parts.json", b"earlier")
    counter = itertools.count()

    def replace_object(request):
        if request.kind == "GET" and next(counter) == 0:
            server.write_object(key, b"later")

    server.inject_fault = replace_object
    assert read_regular_file(parse_path(f"s3://{BUCKET}/{key}")) == b"later"


def test_deletion_of_the_work_directory_is_made_durable(tmp_path, monkeypatch):
    synced_states = []

    def record_sync(directory):
        synced_states.append((directory, root.exists()))

    monkeypatch.setattr(dataset_output, "sync_directory", record_sync)
    with dataset_output.lock_work_directory(root := tmp_path / ".dataset.partial"):
        (root / "categories").write_text("borrower@example.com")
    assert synced_states == [(tmp_path, False)]
