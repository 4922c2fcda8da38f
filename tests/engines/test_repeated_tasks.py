"""A repeated, late or silent task changes no result, leaves no raw value and blocks nobody."""

import fcntl
import itertools
import secrets
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.datasets.parts import DatasetFile, list_part_names, read_part_table
from exactring.engines import shared_files, task_runner
from exactring.engines.engine import LocalEngine
from exactring.engines.task_files import read_sections, write_task_file
from exactring.engines.task_runner import Task, TaskRunner
from exactring.errors import ExactringError
from exactring.ingest.options import Dialect
from exactring.ingest.prepare import prepare_dataset
from exactring.object_store import parse_path
from tests.support.object_store.remote_tasks import ThreadCluster, deny_deletions
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.scoring import build_rows

OPTIONS = api.PrepareOptions(label="default", keys=["id"])


class RecordingCluster(ThreadCluster):
    def __init__(self):
        super().__init__(2)
        self.calls = []

    def map_tasks(self, function, arguments):
        self.calls.append((function, items := list(arguments)))
        return super().map_tasks(function, items)


@pytest.fixture
def server(running_server, monkeypatch):
    return running_server.configure_clients(monkeypatch)


@pytest.fixture
def inputs(tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 1)
    (directory := tmp_path / "loans").mkdir()
    for index in range(3):
        pq.write_table(build_rows(index), directory / f"{index}.parquet")
    return directory


@pytest.fixture
def output(tmp_path):
    return parse_path(f"s3://{BUCKET}/{tmp_path.name}/dataset")


def write_random_value(path: Path) -> int:
    with write_task_file(path) as writer:
        writer.add_entries({"value": [np.array([value := secrets.randbits(60)])]})
    return value


def test_late_copy_does_not_replace_the_file_of_a_result(tmp_path):
    with RecordingCluster() as engine:
        runner = TaskRunner(engine, tmp_path / "tasks", tmp_path / "checkpoint", None)
        (completed,) = runner.run_tasks(write_random_value, None, [Task(0, ())])
        list(engine.map_tasks(*engine.calls[0]))
    assert next(read_sections([completed.path], "value"))[0] == completed.result


def test_second_attempt_with_other_content_has_other_paths(tmp_path):
    """Each machine caches what it derives from a task's file under that path."""
    with LocalEngine(1) as engine:
        paths = {
            completed.path
            for _ in range(2)
            for completed in TaskRunner(
                engine, tmp_path / "tasks", tmp_path / "checkpoint", "command"
            ).run_tasks(write_random_value, None, [Task(0, ())])
        }
    assert len(paths) == 2


@requires_s3
@pytest.mark.parametrize("allows_deletions", [True, False])
def test_late_upload_is_discarded(server, inputs, output, allows_deletions):
    def hold_upload(request):
        """The whole command is repeated, and ends, during its first upload of a task's file."""
        is_task_file = "tasks/" in request.key and len(request.key.rpartition("/")[2]) >= 64
        if request.kind == "PUT" and is_task_file and next(counter) == 0:
            with pytest.MonkeyPatch.context() as patch, ThreadCluster(2) as other:
                patch.setattr("tempfile.gettempdir", lambda: str(inputs.parent))
                prepare_dataset(inputs, output, OPTIONS, Dialect(), other)
        return None if allows_deletions else deny_deletions(request)

    counter, server.inject_fault = itertools.count(), hold_upload
    with pytest.MonkeyPatch.context() as patch, ThreadCluster(1) as engine:
        patch.setattr(TaskRunner, "delete_files", lambda *_: None)
        # As after a kill of the first client, only its task goes on.
        patch.setattr(TaskRunner, "_save_checkpoint", stop_first_client(engine))
        patch.setattr(task_runner, "is_checkpoint_due", lambda *_: True)
        with pytest.raises(KeyboardInterrupt):
            prepare_dataset(inputs, output, OPTIONS, Dialect(), engine)
    paths = [path for path in output.parent.rglob("*") if path.is_file()]
    assert {path.parent for path in paths if path.stat().st_size} == {output}
    assert {path.parent for path in paths if output in path.parents} == {output}


def stop_first_client(engine):
    def save_checkpoint(runner, *_):
        if runner.engine is engine:
            raise KeyboardInterrupt

    return save_checkpoint


@requires_s3
@pytest.mark.parametrize("allows_siblings", [True, False])
def test_policy_without_deletions_leaves_only_empty_objects(
    server, inputs, output, allows_siblings, caplog
):
    server.inject_fault = deny_deletions
    server.allowed_prefix = "" if allows_siblings else f"{output.object_name.key}/"
    with ThreadCluster(2) as engine:
        prepare_dataset(inputs, output, OPTIONS, Dialect(), engine)
    server.reset_faults()
    others = [x for x in output.parent.rglob("*") if x.is_file() and x.parent != output]
    assert {(x.stat().st_size, output in x.parents) for x in others} == {(0, not allows_siblings)}
    assert "s3:DeleteObject is denied" in caplog.text


@requires_s3
def test_object_that_cannot_be_discarded_has_no_readable_value(server, inputs, output, monkeypatch):
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    server.inject_fault = lambda request: (
        (500, "InternalError") if request.kind == "DELETE" and "probe" not in request.key else None
    )
    with ThreadCluster(2) as engine:
        prepare_dataset(inputs, output, OPTIONS, Dialect(), engine)
    contents = [x.read_bytes() for x in (output / ".exactring-tasks").rglob("*") if x.is_file()]
    assert len(contents) > 3
    for content in contents:
        assert b"north" not in content
        assert pa.Codec("zstd").compress(b"", asbytes=True)[:4] not in content


@pytest.fixture
def keys(inputs, monkeypatch):
    """Some keys of the input, which is large enough for parts."""
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)
    pq.write_table(table := build_rows(9, 20_000), inputs / "3.parquet")
    return table["id"].to_pylist()[1::1000]  # lineage.json has round numbers too


def find_stored_keys(output, keys):
    """Return those of keys that the objects of output have, as such or through parts.json."""
    contents = [path.read_bytes() for path in output.rglob("*") if path.is_file()]
    if (output / "parts.json").is_file():
        extents = read_part_table(output)["keys-0.txt"]
        size = sum(extent.byte_count for extent in extents)
        contents.append(DatasetFile(output / "keys-0.txt", size, extents).read_range(0, size))
    return [key for key in keys if any(f"{key}\n".encode() in content for content in contents)]


def interrupt_command(*_):
    raise KeyboardInterrupt


@requires_s3
@pytest.mark.parametrize("create_engine", [LocalEngine, ThreadCluster])
def test_killed_command_leaves_no_readable_key_and_resumes_from_its_parts(
    server, inputs, output, keys, monkeypatch, create_engine
):
    monkeypatch.setattr(task_runner, "is_checkpoint_due", lambda *_: True)
    with (
        monkeypatch.context() as patch,
        create_engine(2) as engine,
        pytest.raises(KeyboardInterrupt),
    ):
        patch.setattr("exactring.ingest.prepare.write_lineage", interrupt_command)
        prepare_dataset(inputs, output, OPTIONS, Dialect(), engine)
    assert (names := {path.name for path in output.glob("part-*")})
    assert find_stored_keys(output, keys) == []
    server.reset_faults()
    with create_engine(2) as engine:
        prepare_dataset(inputs, output, OPTIONS, Dialect(), engine)
    assert names <= list_part_names(output)
    assert names.isdisjoint(Path(x.key).name for x in server.requests if x.kind == "PUT")
    assert find_stored_keys(output, keys) == keys


@requires_s3
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="one upload before its manifest, a dataset has all of its other files",
)
def test_command_that_loses_the_store_at_its_manifest_leaves_no_readable_key(
    server, inputs, output, keys, monkeypatch
):
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    server.inject_fault = lambda request: (
        (500, "InternalError") if request.kind == "PUT" and "manifest" in request.key else None
    )
    with LocalEngine(2) as engine, pytest.raises(ExactringError):
        prepare_dataset(inputs, output, OPTIONS, Dialect(), engine)
    assert find_stored_keys(output, keys) == []


def test_command_continues_on_another_engine_after_its_first_pass(inputs, tmp_path, monkeypatch):
    monkeypatch.setattr(task_runner, "MAX_READ_FILE_COUNT", 2)
    monkeypatch.setattr(task_runner, "is_checkpoint_due", lambda *_: True)
    expected = api.prepare(inputs, tmp_path / "expected", label=OPTIONS)
    with monkeypatch.context() as patch, LocalEngine(2) as engine, pytest.raises(KeyboardInterrupt):
        patch.setattr("exactring.ingest.prepare.write_lineage", interrupt_command)
        prepare_dataset(inputs, tmp_path / "dataset", OPTIONS, Dialect(), engine)
    with ThreadCluster(2) as engine:
        actual = prepare_dataset(inputs, tmp_path / "dataset", OPTIONS, Dialect(), engine)
    assert actual.dataset_hash == expected.dataset_hash


@pytest.mark.timeout(120)
def test_lock_of_a_silent_worker_is_taken_over(tmp_path, monkeypatch):
    def stop_with_lock(_):
        (path,) = tmp_path.glob("*.lock")
        locks.append(path.open("ab"))
        raise ExactringError

    monkeypatch.setattr(shared_files, "LOCK_TIMEOUT_S", 0.1, raising=False)
    token, locks = shared_files.worker_files.set(shared_files.WorkerFiles(tmp_path, {})), []
    try:
        with suppress(ExactringError):
            shared_files.cache_on_machine("model", stop_with_lock)
        with locks[0]:
            fcntl.flock(locks[0], fcntl.LOCK_EX)
            path = shared_files.cache_on_machine("model", lambda x: x.write_text("weights"))
    finally:
        shared_files.worker_files.reset(token)
    assert path.read_text() == "weights"
