"""The start of a job downloads each hashed file once, and survives damage in transit."""

import itertools
import zlib

import pytest

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle, load_run_settings
from exactring.cluster.coordinator.job_inputs import store_job_inputs
from exactring.cluster.run_checks import check_run_settings
from exactring.cluster.settings import RunOptions
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.record_set_files import get_bitmap_name
from exactring.job.spec import SyntheticSpec
from exactring.object_store import parse_path
from exactring.storage.bitmap_cache import load_cached_bitmaps
from exactring.storage.blob_store import BlobStore
from tests.support.s3_server import BUCKET, S3Server, requires_s3

pytestmark = requires_s3
OPTIONS = api.PrepareOptions(label="default", excluded_rows=[(1, 2), (5, 6)])


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    directory = tmp_path_factory.mktemp("downloads")
    spec = SyntheticSpec(record_count=2000, categorical_cardinalities=(50,))
    write_synthetic_loans(directory / "loans.parquet", spec)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("exactring.ingest.keys.selected_records.MAX_PACKED_RANGE_COUNT", 1)
        api.prepare(directory / "loans.parquet", directory / "dataset", label=OPTIONS)
    (directory / "job.toml").write_text(
        f'steps = 9\nglobal_batch_size = 64\ndata.path = "s3://{BUCKET}/dataset"\n'
        "model.hidden_sizes = [4]\n"
    )
    with S3Server(directory / "s3") as server:
        for path in (directory / "dataset").iterdir():
            server.write_object(f"dataset/{path.name}", path.read_bytes())
        yield server, directory


@pytest.mark.parametrize("is_damaged", [False, True])
def test_coordinator_and_machine_download_each_hashed_file_once(
    stored, monkeypatch, tmp_path, is_damaged
):
    server, directory = stored[0].configure_clients(monkeypatch), stored[1]
    monkeypatch.setattr("exactring.datasets.bitmaps._downloads", {})

    def damage_first_downloads(request):
        is_hashed = "/excluded-" in request.key or "/vocabulary-" in request.key
        count = sum(item == request for item in server.requests)
        if is_damaged and is_hashed and request.kind == "GET" and count == 1:
            return lambda content: content[::-1]
        return None

    def assert_download_count(*names):
        for name, count in zip(names, itertools.repeat(3 if is_damaged else 1)):
            size = (directory / "dataset" / name).stat().st_size
            assert server.count_read_bytes(name) == count * size
        server.requests.clear()

    server.inject_fault = damage_first_downloads
    run = load_run_settings(directory / "job.toml", RunOptions(), tmp_path / "run")
    check_run_settings(run)
    store_job_inputs(run, BlobStore(tmp_path / "blobs"))
    assert_download_count(name := get_bitmap_name(run.job.data.bitmap_hash), "vocabulary-0.txt")
    bitmaps = load_cached_bitmaps(tmp_path, run.job, run.paths.dataset, lambda _: [])
    assert_download_count(name)
    assert (
        bitmaps[run.job.data.bitmap_hash].tobytes() == (directory / "dataset" / name).read_bytes()
    )


@pytest.mark.parametrize("alter_copy", [None, lambda x: x[:4], lambda x: x[::-1], zlib.compress])
def test_compressed_copy_spares_the_bitmap_unless_it_is_damaged(
    stored, monkeypatch, tmp_path, alter_copy
):
    server, output = (
        stored[0].configure_clients(monkeypatch),
        parse_path(f"s3://{BUCKET}/{tmp_path.name}"),
    )
    monkeypatch.setattr("exactring.datasets.bitmaps._downloads", {})
    monkeypatch.setattr("exactring.datasets.bitmaps.MIN_COMPRESSED_BYTES", 0)
    monkeypatch.setattr("exactring.datasets.bitmaps._BLOCK_BYTES", 100)
    monkeypatch.setattr("exactring.ingest.keys.selected_records.MAX_PACKED_RANGE_COUNT", 1)
    api.prepare(stored[1] / "loans.parquet", output, label=OPTIONS)
    (copy,), (bitmap,) = output.glob("*.zlib"), (stored[1] / "dataset").glob("excluded-*")
    if alter_copy:
        copy.write_bytes(alter_copy(copy.read_bytes()))
    job_path = tmp_path / "job.toml"
    job_path.write_text((stored[1] / "job.toml").read_text().replace("dataset", output.name))
    server.reset_faults()
    job, paths = load_job_or_bundle(job_path)
    for bitmaps in (
        open_bitmaps(job, paths),
        load_cached_bitmaps(tmp_path, job, output, lambda _: []),
    ):
        assert bitmaps[job.data.bitmap_hash].tobytes() == bitmap.read_bytes()
    assert server.count_read_bytes(bitmap.name) == 2 * bitmap.stat().st_size * bool(alter_copy)
