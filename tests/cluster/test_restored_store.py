"""Detection of an SQLite store that a restore has replaced without the marker file beside it."""

import asyncio
import os
import shutil
from contextlib import closing

import pytest

from exactring.cluster.coordinator.command_log import CommandLog
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.replica import Replica
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.store.backend import PrefixedBackend
from exactring.cluster.store.election import COMMANDS_KEY, RECORD_KEY, ControlStore
from exactring.cluster.store.sqlite import SqliteBackend
from exactring.storage.checksummed_json import encode_value
from exactring.storage.directories import state_file
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import STORE_FILE
from exactring.system.locks import DirectoryLock
from tests.support.cluster.restored_disk import publish_record
from tests.support.jobs import build_job


async def run_term(directory, publishes=True, histories=(), store_url=None, replay_id=None):
    """Return is_store_restored of the first term of a new process."""
    run = RunSettings(job=build_job(steps=20), replay_id=replay_id)
    settings = CoordinatorSettings(
        run=run, run_directory=directory, host="", port=0, store_url=store_url
    )
    backend = SqliteBackend(directory / STORE_FILE)
    backend = PrefixedBackend(backend, "replay/") if replay_id else backend
    store = ControlStore(backend, "url", is_exclusive=True)
    with closing(DirectoryLock(directory)) as lock:
        storage = CoordinatorStorage(store, lock)
        log = CommandLog(settings, storage)
        await log.poll_resume()
        store.poll()
        await log.start_term(store.term_id)
        is_restored = log.is_store_restored
        await storage.open_mirror()
        for history in histories:
            await storage.record_history(store.term_id, history)
        if publishes:
            await log.record_publication(store.term_id)
        await storage.close()
    return is_restored


@pytest.mark.parametrize("is_restored", [False, True])
def test_store_restored_in_place_counts_as_old_until_a_publication(tmp_path, is_restored):
    assert not asyncio.run(run_term(tmp_path))
    backup = shutil.copy2(tmp_path / STORE_FILE, tmp_path / "backup")
    os.utime(backup, (0, backup.stat().st_mtime - 60))  # the backup is one minute old
    assert not asyncio.run(run_term(tmp_path))
    if is_restored:
        shutil.copy2(backup, tmp_path / STORE_FILE)
    assert asyncio.run(run_term(tmp_path, publishes=False)) == is_restored
    assert asyncio.run(run_term(tmp_path)) == is_restored
    assert not asyncio.run(run_term(tmp_path))


def test_store_restored_with_a_new_modification_time_counts_as_old(tmp_path):
    asyncio.run(run_term(tmp_path))
    content = (tmp_path / STORE_FILE).read_bytes()
    asyncio.run(run_term(tmp_path))
    (tmp_path / STORE_FILE).write_bytes(content)
    assert asyncio.run(run_term(tmp_path))


@pytest.mark.parametrize("is_restored", [False, True])
def test_store_restored_across_a_change_of_voters_in_one_term_counts_as_old(tmp_path, is_restored):
    path, contents = tmp_path / STORE_FILE, []

    def change_voters():
        for sequence, names in enumerate(["ab", "ac"], start=1):
            publish_record(tmp_path / "voter", sequence, names)
            yield HistoryStore(tmp_path / "voter").read_history(is_published=True)
            contents.append(path.read_bytes())

    asyncio.run(run_term(tmp_path, publishes=False, histories=change_voters()))
    path.write_bytes(contents[0 if is_restored else 1])
    assert asyncio.run(run_term(tmp_path)) == is_restored


def test_store_that_has_a_record_and_no_marker_counts_as_old(tmp_path):
    publish_record(tmp_path / "voter", 1, "ab")
    history = HistoryStore(tmp_path / "voter").read_history(is_published=True)
    asyncio.run(run_term(tmp_path, histories=[history]))
    assert not asyncio.run(run_term(tmp_path))
    backend = SqliteBackend(tmp_path / STORE_FILE)
    assert backend.write_if(COMMANDS_KEY, backend.read(COMMANDS_KEY), {COMMANDS_KEY: b"damaged"})
    assert asyncio.run(run_term(tmp_path))


def test_restored_shared_sqlite_store_counts_as_old(tmp_path):
    url = f"sqlite://{tmp_path / STORE_FILE}"
    asyncio.run(run_term(tmp_path, store_url=url))
    content = (tmp_path / STORE_FILE).read_bytes()
    assert not asyncio.run(run_term(tmp_path, store_url=url))
    (tmp_path / STORE_FILE).write_bytes(content)
    assert asyncio.run(run_term(tmp_path, store_url=url))


def test_store_of_a_release_without_markers_counts_as_current(tmp_path):
    publish_record(tmp_path / "voter", 1, "ab")
    value = encode_value(HistoryStore(tmp_path / "voter").read_published_record())
    assert SqliteBackend(tmp_path / STORE_FILE).write_if(RECORD_KEY, None, {RECORD_KEY: value})
    assert not asyncio.run(run_term(tmp_path, store_url=f"sqlite://{tmp_path / STORE_FILE}"))


def test_restored_store_of_an_earlier_release_counts_as_old(tmp_path):
    publish_record(tmp_path / "voter", 1, "ab")
    record = HistoryStore(tmp_path / "voter").read_published_record()
    backend = SqliteBackend(tmp_path / STORE_FILE)
    assert backend.write_if(RECORD_KEY, None, {RECORD_KEY: encode_value(record)})
    backup = shutil.copy2(tmp_path / STORE_FILE, tmp_path / "backup")
    os.utime(backup, (0, backup.stat().st_mtime - 60))
    assert not asyncio.run(run_term(tmp_path))
    shutil.copy2(backup, tmp_path / STORE_FILE)
    assert asyncio.run(run_term(tmp_path, publishes=False))
    assert asyncio.run(run_term(tmp_path))


def test_worker_reports_the_record_that_a_snapshot_has_removed_under_it(tmp_path, monkeypatch):
    monkeypatch.setattr(state_file, "is_restored", lambda *_: False)  # as with a block device
    publish_record(tmp_path / "voter", 1, "ab")
    shutil.copytree(tmp_path / "voter", tmp_path / "snapshot")
    publish_record(tmp_path / "voter", 2, "ac")
    replica = Replica(tmp_path / "voter")
    expected = replica.read_machine_state().published
    shutil.rmtree(tmp_path / "voter")
    (tmp_path / "snapshot").rename(tmp_path / "voter")
    state = replica.read_machine_state()
    assert state.published != expected and (state.is_restored, state.retiring_record) == (
        True,
        expected,
    )


def test_replay_on_the_same_store_keeps_the_marker_of_the_training(tmp_path):
    url = f"sqlite://{tmp_path / STORE_FILE}"
    for replay_id in (None, "replay", None, "replay"):
        assert not asyncio.run(run_term(tmp_path, store_url=url, replay_id=replay_id))
