"""Tasks store the parts of a dataset straight in its prefix."""

import itertools

import numpy as np
import pytest

from exactring.datasets.dataset import PageReader
from exactring.datasets.manifest import hash_manifest
from exactring.datasets.parts import list_part_names
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.shard_cache import ShardCache, cache_metadata
from exactring.errors import InputError
from exactring.ingest.dataset_output import stage_dataset
from exactring.object_store import parse_path
from tests.support.object_store.object_store_writers import read_objects
from tests.support.parted_datasets import (
    assert_has_rows,
    build_rows,
    plan_parts,
    run_encode_task,
    stage_files,
    use_small_groups,
    write_dataset,
)
from tests.support.s3_server import BUCKET, S3Server, requires_s3

pytestmark = requires_s3
ROWS, OTHER_ROWS = build_rows(900), build_rows(900, seed=1)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def output(server, monkeypatch, tmp_path):
    server.configure_clients(monkeypatch)
    use_small_groups(monkeypatch)
    return parse_path(f"s3://{BUCKET}/{tmp_path.name}")


@pytest.fixture
def use_separate_hosts(monkeypatch, tmp_path):
    directories = (tmp_path / f"host-{number}" for number in itertools.count())

    def create_host_directory():
        (path := next(directories)).mkdir()
        return str(path)

    monkeypatch.setattr("tempfile.gettempdir", create_host_directory)


def assert_is_complete(output, rows):
    assert_has_rows(output, rows)
    assert {path.name for path in output.glob("part-*")} == list_part_names(output)


def test_parts_are_not_staged_and_are_no_dataset_before_the_commit(output):
    with pytest.raises(KeyboardInterrupt), stage_dataset(output) as root:
        run_encode_task(plan_parts(output, root, OTHER_ROWS), OTHER_ROWS, 0, 900)
        assert not list(root.rglob("*.bin"))
        raise KeyboardInterrupt
    assert len(list(output.glob("part-*"))) == 2
    with pytest.raises(InputError, match="not a dataset"):
        PageReader(output, None)
    write_dataset(output, ROWS, [400])
    assert_is_complete(output, ROWS)


def test_a_late_task_uploads_nothing(server, output):
    with stage_dataset(output) as root:
        stage_files(plan := plan_parts(output, root, ROWS), ROWS, [400])
    kinds = []
    server.inject_fault = lambda request: kinds.append(request.kind)
    run_encode_task(plan, ROWS, 400, 900)
    assert set(kinds) == {"HEAD", "GET"}


def test_another_dataset_is_refused_and_leaves_no_parts(output):
    write_dataset(output, ROWS, [400])
    expected = read_objects(output)
    with pytest.raises(InputError, match="already holds another dataset"):
        write_dataset(output, ROWS._replace(keys=OTHER_ROWS.keys), [400])  # it shares the records
    assert read_objects(output) == expected


@pytest.mark.parametrize("rows", [ROWS, OTHER_ROWS], ids=["same", "other"])
def test_a_command_whose_parts_were_deleted_changes_nothing(output, use_separate_hosts, rows):
    with pytest.raises(InputError, match="another"), stage_dataset(output) as root:
        stage_files(plan_parts(output, root, rows), rows, [200])
        write_dataset(output, ROWS, [400])
    assert_is_complete(output, ROWS)


@pytest.mark.parametrize("damage", ["delete", "flip", "cut"])
def test_a_damaged_part_is_named_and_repaired_by_other_tasks(output, damage):
    write_dataset(output, ROWS, [400])
    dataset, indices = RemoteDataset(output, PageReader(output, None)), np.arange(900)
    expected = dataset.read_batch(indices)
    path = output / max(output.glob("part-*"), key=lambda path: path.stat().st_size).name
    content = path.read_bytes()
    path.unlink()
    if damage != "delete":
        path.write_bytes(content[:100] if damage == "cut" else content[::-1])
    with pytest.raises(InputError, match=path.name):
        dataset.read_batch(indices)
    write_dataset(output, ROWS, [100, 650])
    assert np.array_equal(dataset.read_batch(indices).levels, expected.levels)
    assert_is_complete(output, ROWS)


def test_shards_span_parts(output, tmp_path):
    dataset_hash = hash_manifest(write_dataset(output, ROWS, [100, 400]))
    reader = cache_metadata(tmp_path / "cache", output, dataset_hash)
    cache = ShardCache(tmp_path / "cache", RemoteDataset(output, reader), None)
    cache.download_shard(0, cache.dataset.read_pages)
    cache.delete_if_damaged(0)
    assert cache.list_cached_shards() == {0} and cache.shard_count == 1


def test_one_path_on_two_servers_has_two_staging_directories(server, output, monkeypatch, tmp_path):
    (directory := tmp_path / "second").mkdir()
    with S3Server(directory) as second, stage_dataset(output) as root:
        stage_files(plan_parts(output, root, ROWS), ROWS)
        second.configure_clients(monkeypatch)
        write_dataset(output, OTHER_ROWS)
        assert_is_complete(output, OTHER_ROWS)
        server.configure_clients(monkeypatch)
    assert_is_complete(output, ROWS)
