"""`prepare` downloads an input object twice in all, and damage in transit changes nothing."""

import itertools
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import build_loan_columns

pytestmark = requires_s3
URL = f"s3://{BUCKET}/loans.parquet"
ROW_COUNT = 400_000
MARKER = b"a-rare-key"


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    path = tmp_path_factory.mktemp("s3") / "loans.parquet"
    table = pa.concat_tables([pa.table(build_loan_columns(ROW_COUNT // 100))] * 100)
    notes = ["x"] * (ROW_COUNT // 2) + [MARKER.decode()] * 2 + ["y"] * (ROW_COUNT // 2 - 2)
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pq.write_table(table.append_column("note", [notes]), path, ROW_COUNT // 40, **options)
    with S3Server(path.parent) as server:
        server.write_object(path.name, path.read_bytes())
        yield server, path


@pytest.fixture(params=[0, 1 << 30], ids=["parsed_twice", "cached_rows"])
def server(stored, monkeypatch, request):
    monkeypatch.setattr("exactring.ingest.plan.splitting.PARQUET_SPLIT_BYTES", 4 << 20)
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 1)
    monkeypatch.setattr("exactring.ingest.scan.parsed_rows.MAX_CACHE_BYTES", request.param)
    return stored[0].configure_clients(monkeypatch)


def prepare_hashes(preparer, source):
    dataset_hash = preparer.prepare_inputs(source).dataset_hash
    lineage = json.loads((preparer.output / "lineage.json").read_text())
    return dataset_hash, lineage["sources"][0]["sha256"], lineage["cell_hashes"]


def test_object_of_several_splits_is_downloaded_twice(preparer, server, stored):
    assert prepare_hashes(preparer, URL) == prepare_hashes(preparer, path := stored[1])
    assert 2 <= server.count_read_bytes(path.name) / path.stat().st_size < 2.1  # and its first rows


@pytest.mark.parametrize("max_cache_bytes", [1 << 20, 1 << 30])
@pytest.mark.parametrize(
    ("download_index", "replacement"), [(0, b"b-rare-key"), (1, b"b-rare-key"), (0, b"\xff" * 10)]
)
def test_damage_in_either_download_changes_nothing(
    preparer, server, stored, monkeypatch, download_index, replacement, max_cache_bytes
):
    monkeypatch.setattr("exactring.object_store.block_downloads.MAX_CACHE_BYTES", max_cache_bytes)
    counter = itertools.count()

    def alter_body(content):
        is_damaged = MARKER in content and next(counter) == download_index
        return content.replace(MARKER, replacement, 1) if is_damaged else content

    server.inject_fault = lambda request: alter_body if request.kind == "GET" else None
    assert prepare_hashes(preparer, URL) == prepare_hashes(preparer, stored[1])
    assert next(counter) > 2


@pytest.mark.parametrize("damaged_index", [None, 0, 1])
def test_count_of_a_csv_object_gives_its_hash(preparer, stored, monkeypatch, damaged_index):
    monkeypatch.setattr("exactring.ingest.plan.splitting.CSV_SPLIT_BYTES", 16 << 20)
    server, counter = stored[0].configure_clients(monkeypatch), itertools.count()
    lines = [b"%d,%s,%d\n" % (row % 97, b"x" * 4000, row % 2) for row in range(13_000)]
    lines[5000] = b"1,%s,1\n" % MARKER
    path = preparer.write_file(b"".join([b"amount,note,default\n", *lines]))
    server.write_object(path.name, path.read_bytes())

    def alter_body(content):
        is_damaged = MARKER in content and next(counter) == damaged_index
        return content.replace(MARKER, b"b-rare-key") if is_damaged else content

    server.inject_fault = lambda request: alter_body if request.kind == "GET" else None
    assert prepare_hashes(preparer, f"s3://{BUCKET}/{path.name}") == prepare_hashes(preparer, path)
    download_count = next(counter)
    assert download_count == 2 if damaged_index is None else download_count > 2
