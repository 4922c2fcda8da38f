"""A task of scoring downloads a whole object once, and still catches damage in transit."""

import tempfile

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.object_store import parse_path
from exactring.object_store.whole_downloads import WholeDownloads
from tests.support.audit.rebuild import build_bundle
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.scoring import JOB, build_rows, use_small_tasks

pytestmark = requires_s3


@pytest.fixture
def server(running_server, monkeypatch):
    running_server.configure_clients(monkeypatch)
    running_server.reset_faults()
    return running_server


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    return build_bundle(tmp_path_factory.mktemp("run"), build_rows(50, 900), JOB, keys=["id"])


def flip_bit(content):
    return content[:9] + bytes([content[9] ^ 1]) + content[10:]


@pytest.mark.parametrize("byte_count", [1000, 17 << 20])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_only_a_damaged_object_is_downloaded_again(server, tmp_path, byte_count, is_damaged):
    (tmp_path / "file").write_bytes(content := np.random.default_rng(0).bytes(byte_count))
    (path := parse_path(f"s3://{BUCKET}/file")).upload_file(tmp_path / "file")
    version, faults = path.stat(), [flip_bit] * is_damaged
    server.reset_faults()
    server.inject_fault = lambda _: faults.pop() if faults else None
    with tempfile.TemporaryFile() as cache:
        assert WholeDownloads(cache).read_range(version, 0, byte_count) == content
    assert server.count_read_bytes("file") == byte_count * (4 if is_damaged else 1)


@pytest.mark.parametrize(
    ("suffix", "unused_count", "max_share"),
    [("parquet", 0, 1.5), ("parquet", 4, 0.5), ("csv", 0, 1.5)],
)
def test_tasks_download_the_cheaper_of_the_object_and_twice_its_columns(
    server, bundle, tmp_path, monkeypatch, suffix, unused_count, max_share
):
    use_small_tasks(monkeypatch)
    root, generator = parse_path(f"s3://{BUCKET}/{suffix}-{unused_count}"), np.random.default_rng(0)
    for index, row_count in enumerate([100, 400_000]):
        rows = build_rows(index, row_count).select(["income", "region"])
        rows = rows.set_column(0, "income", [rows["income"] + generator.random(row_count)])
        for name in "abcd"[:unused_count]:
            rows = rows.append_column(name, [generator.random(row_count)])
        path = tmp_path / f"{index}.{suffix}"
        (pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv)(rows, path)
        (root / path.name).upload_file(path)
    server.reset_faults()
    assert np.array_equal(api.predict(bundle, root), api.predict(bundle, tmp_path))
    assert server.count_read_bytes(path.name) < max_share * path.stat().st_size
