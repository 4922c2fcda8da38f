import errno
import subprocess
import sys
from pathlib import Path

import pytest

from exactring.cluster.launch import machine_programs
from exactring.cluster.settings import WorkerSettings
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.storage.checkpoints.store import CheckpointStore

STATES = [bytes([index]) * 24 for index in range(3)]
KEYS = [(index, hash_chunk_state(state)) for index, state in enumerate(STATES)]
MANIFEST = b"".join(state_hash for _, state_hash in KEYS)


def write_step(store, step=5):
    store.write_chunks(step, [ChunkState(*key, STATES[key[0]]) for key in KEYS])
    return next(store.directory.glob(f"step-{step:09d}/*.chunks"))


def test_no_changed_byte_gives_a_wrong_state(tmp_path):
    content = write_step(CheckpointStore(tmp_path / "intact")).read_bytes()
    for offset in range(len(content)):
        store = CheckpointStore(tmp_path / str(offset))
        path = store.directory / "step-000000005" / "copy.chunks"
        path.parent.mkdir(parents=True)
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        states = list(store.read_chunks(5, KEYS))
        assert None in states
        assert all(
            state in (None, expected) for state, expected in zip(states, STATES, strict=True)
        )
        assert store.list_chunks(5, MANIFEST) == [i for i, state in enumerate(states) if state]


def test_chunk_of_another_revision_is_a_miss(tmp_path):
    store = CheckpointStore(tmp_path)
    write_step(store)
    assert list(store.read_chunks(5, [(0, KEYS[1][1]), KEYS[2]])) == [None, STATES[2]]


def test_failed_write_leaves_no_file(tmp_path):
    def fail_midway():
        yield ChunkState(*KEYS[0], STATES[0])
        raise OSError("full")

    with pytest.raises(OSError, match="full"):
        CheckpointStore(tmp_path).write_chunks(5, fail_midway())
    assert list((tmp_path / "step-000000005").iterdir()) == []


def test_deletion_keeps_retained_and_newer_steps(tmp_path):
    store = CheckpointStore(tmp_path)
    for step in range(5):
        write_step(store, step)
    store.delete_steps(3, {1})
    assert [step for step in range(5) if store.list_chunks(step, MANIFEST)] == [1, 3, 4]


def fail_chunk_reads(monkeypatch):
    open_path = Path.open

    def open_or_fail(path, *arguments, **options):
        if path.suffix == ".chunks":
            raise OSError(errno.EIO, "Input/output error")
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_or_fail)


@pytest.mark.parametrize("is_index_cached", [True, False])
def test_copies_are_unlisted_only_while_their_reads_fail(tmp_path, is_index_cached):
    store = CheckpointStore(tmp_path)
    write_step(store)
    if is_index_cached:
        assert store.list_chunks(5, MANIFEST) == [0, 1, 2]
    with pytest.MonkeyPatch.context() as monkeypatch:
        fail_chunk_reads(monkeypatch)
        assert list(store.read_chunks(5, KEYS)) == [None] * 3
        assert store.list_chunks(5, MANIFEST) == []
    assert store.list_chunks(5, MANIFEST) == [0, 1, 2]
    assert list(store.read_chunks(5, KEYS)) == STATES
    assert [path.suffix for path in tmp_path.glob("*/*")] == [".chunks"]


def test_intact_copy_that_an_earlier_release_marked_as_damaged_is_used(tmp_path):
    store = CheckpointStore(tmp_path)
    write_step(store).with_suffix(".1.damaged").touch()
    assert list(CheckpointStore(tmp_path, is_read_only=True).read_chunks(5, KEYS)) == STATES
    assert store.list_chunks(5, MANIFEST) == [0, 1, 2]


def test_worker_deletes_the_unfinished_files_of_dead_writers_only(tmp_path):
    script = (
        "import os, pathlib, sys; from exactring.storage.checkpoints.store import CheckpointStore;"
        "CheckpointStore(pathlib.Path(sys.argv[1])).write_chunks(5, map(os._exit, [0]))"
    )
    store = CheckpointStore(tmp_path / "checkpoints")
    subprocess.run([sys.executable, "-c", script, store.directory], check=True)

    def start_worker_during_write():
        assert len(list(store.directory.glob("*/.*"))) == 2
        settings = WorkerSettings(coordinator_urls=(), data_directory=tmp_path, machine="m")
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(machine_programs, "configure_logging", lambda _: None)
            monkeypatch.setattr("exactring.cluster.worker.process.run_worker", lambda *_: 0)
            machine_programs.run_worker(settings, None)
        yield ChunkState(*KEYS[0], STATES[0])

    store.write_chunks(5, start_worker_during_write())
    assert [path.suffix for path in store.directory.glob("*/*")] == [".chunks"]
