"""Tasks store the parts of a dataset straight in its prefix."""

from contextlib import contextmanager, nullcontext
from unittest import mock

import numpy as np
import pytest

from exactring.datasets.dataset import PageReader
from exactring.datasets.key_files import KeyFile
from exactring.datasets.manifest import hash_manifest
from exactring.datasets.parts import list_part_names
from exactring.datasets.remote_dataset import RemoteDataset, read_records_version
from exactring.datasets.shard_cache import ShardCache, cache_metadata
from exactring.errors import InputError
from exactring.ingest.dataset_output import CHECKPOINT_NAME, stage_dataset
from exactring.ingest.encode.part_writer import has_part_files
from exactring.object_store import S3Path, parse_path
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


@contextmanager
def delay_deletions():
    with mock.patch.object(S3Path, "unlink", autospec=True) as unlink:
        yield
    for call in unlink.call_args_list:
        call.args[0].unlink()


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
    assert set(kinds) == {"HEAD"}


def test_another_dataset_is_refused_and_leaves_no_parts(output):
    write_dataset(output, ROWS, [400])
    expected = read_objects(output)
    with pytest.raises(InputError, match="already holds another dataset"):
        write_dataset(output, ROWS._replace(keys=OTHER_ROWS.keys), [400])  # it shares the records
    assert read_objects(output) == expected


def test_a_command_whose_parts_were_deleted_changes_nothing(output, use_separate_hosts):
    with pytest.raises(InputError, match="another"), stage_dataset(output) as root:
        stage_files(plan_parts(output, root, OTHER_ROWS), OTHER_ROWS, [200])
        write_dataset(output, ROWS, [400])
    assert_is_complete(output, ROWS)


@pytest.mark.parametrize("is_delayed", [False, True])
def test_a_concurrent_command_keeps_the_committed_parts(output, use_separate_hosts, is_delayed):
    with delay_deletions() if is_delayed else nullcontext(), stage_dataset(output) as root:
        stage_files(plan_parts(output, root, ROWS), ROWS, [200])
        write_dataset(output, ROWS, [400])
        expected = list_part_names(output)
    assert list_part_names(output) == expected
    assert_is_complete(output, ROWS)


def test_a_delayed_deletion_removes_no_part_of_a_later_command(output):
    with delay_deletions():
        for cut in (200, 400, 200):
            write_dataset(output, ROWS, [cut])
    assert_is_complete(output, ROWS)


def test_a_refused_command_deletes_only_its_own_parts(output, use_separate_hosts):
    with stage_dataset(output) as root:
        stage_files(plan_parts(output, root, ROWS), ROWS, [400])
        expected = read_objects(output)
        with pytest.raises(InputError, match="drift"), stage_dataset(output) as other_root:
            for start, stop in (0, 400), (400, 800):
                run_encode_task(plan_parts(output, other_root, ROWS), ROWS, start, stop)
            raise InputError("drift")
        assert read_objects(output) == expected
    assert_is_complete(output, ROWS)


@pytest.mark.parametrize("has_commit", [False, True])
def test_a_resumed_command_keeps_its_parts_until_a_commit(output, tmp_path, has_commit):
    with pytest.raises(KeyboardInterrupt), stage_dataset(output) as root:
        summary = run_encode_task(plan_parts(output, root, ROWS), ROWS, 0, 400)
        (root / CHECKPOINT_NAME).touch()
        raise KeyboardInterrupt
    with delay_deletions():
        if has_commit:
            with mock.patch("tempfile.gettempdir", return_value=str(tmp_path)):
                write_dataset(output, ROWS, [200])
        with stage_dataset(output) as root:
            plan = plan_parts(output, root, ROWS)
            assert has_part_files(plan, summary) != has_commit
            stage_files(plan, ROWS, [400])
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


def test_threads_that_reload_the_part_table_together_both_get_the_new_one(output):
    write_dataset(output, ROWS, [400])
    dataset = RemoteDataset(output, PageReader(output, None))
    expected = dataset.read_pages(range(1))
    write_dataset(output, ROWS, [200])

    def read_version_after_another_reload(*arguments):
        patch.stop()
        dataset.check_records()
        return read_records_version(*arguments)

    name = "exactring.datasets.remote_dataset.read_records_version"
    (patch := mock.patch(name, read_version_after_another_reload)).start()
    assert np.array_equal(dataset.read_pages(range(1)), expected)


def test_an_open_key_file_follows_a_repeated_prepare(output):
    keys = KeyFile(output, write_dataset(output, ROWS, [400]), 0)
    expected = list(keys.iterate_keys())
    write_dataset(output, ROWS, [200])
    assert list(keys.iterate_keys()) == expected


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
