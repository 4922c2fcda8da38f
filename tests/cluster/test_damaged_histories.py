"""A machine stores no damaged history, and an unreadable copy is replaced from an intact one."""

import random
from unittest import mock

import pytest
from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.replica import Replica
from exactring.cluster.run_reader import DirectoryReader
from exactring.cluster.worker.leader.machine_requests import answer_request
from exactring.errors import CorruptionError
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.storage.commit_record import EMPTY_HASH, Retention
from exactring.storage.directories.ledger_spool import LedgerSpool
from tests.support.cluster.damaged_histories import fail_reads
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

JOB = build_job(steps=12)
LEDGER = build_ledger(JOB)
FIRST, SECOND = build_history(JOB, LEDGER[:5], 1, [2]), build_history(JOB, LEDGER, 2, [2])


def commit_history(store, history, first_step=0):
    commit = protocol.Commit(history.record, "leader", history.job, [*history.manifests.values()])
    store.store_commit(commit, history.entries[first_step:])
    store.mark_published(history.record.order)


def create_store(directory, history=FIRST):
    (store := Replica(directory)).open_for_writing()
    store.store_promise(1, "leader")
    commit_history(store, history)
    return store


def damage_entry(history, step):
    entries = list(history.entries)
    entries[step] = replace(entries[step], weights_hash="f" * 64)
    return replace(history, entries=entries)


@pytest.mark.parametrize("seed", range(8))
def test_broken_chain_is_not_stored(tmp_path, seed):
    store, first_step = create_store(tmp_path), 5 * (seed % 2)
    damaged = damage_entry(SECOND, random.Random(seed).randrange(first_step, len(LEDGER)))
    commit_history(store, damaged, first_step)
    assert store.read_history(is_published=False) == FIRST


@pytest.mark.parametrize(
    "damaged",
    [
        replace(SECOND, record=replace(SECOND.record, run_id="other")),
        replace(SECOND, record=replace(SECOND.record, job_hashes=("0" * 64,))),
        build_history(JOB, LEDGER, 2, [3]),
    ],
)
def test_history_that_contradicts_the_stored_one_is_not_stored(tmp_path, damaged):
    store = create_store(tmp_path)
    commit_history(store, damaged)
    assert store.read_history(is_published=False) == FIRST


def test_coordinator_does_not_store_a_broken_chain(tmp_path):
    store = create_store(tmp_path)
    with pytest.raises(CorruptionError, match="broken at step 8"):
        store.store_published(damage_entry(SECOND, 8))
    assert store.read_history(is_published=False) == FIRST


def test_job_that_differs_from_its_hash_is_not_stored(tmp_path):
    store = create_store(tmp_path)
    commit_history(store, replace(SECOND, job=replace(JOB, seed=JOB.seed ^ 1)))
    assert store.read_history(is_published=False) == FIRST


def test_wrong_retention_deletes_no_archive(tmp_path):
    store = create_store(tmp_path)
    store.checkpoints.write_chunks(2, [ChunkState(0, hash_chunk_state(b"state"), b"state")])
    store.checkpoints.write_chunks(4, [ChunkState(0, hash_chunk_state(b"state"), b"state")])
    store.delete_checkpoints(Retention(4, (3, 4)))
    assert store.checkpoints.locate_chunks(2)


@pytest.mark.parametrize("pattern", ["ledger-*", "job-*"])
def test_machine_with_an_unreadable_file_keeps_its_vote(tmp_path, monkeypatch, pattern):
    disk_id = create_store(tmp_path).read_disk_id()
    fail_reads(monkeypatch, tmp_path, pattern)
    store = Replica(tmp_path)
    assert store.open_for_writing() == disk_id
    assert not store.has_job_ended()
    assert not store.read_machine_state().is_history_readable
    commit_history(store, SECOND)
    assert store.read_machine_state().is_history_readable
    assert store.read_history(is_published=True) == SECOND


def test_probe_asks_for_a_job_file_that_has_become_unreadable(tmp_path, monkeypatch):
    store = create_store(tmp_path)
    fail_reads(monkeypatch, tmp_path, "job-*")
    resources = mock.MagicMock(history=store, settings=mock.Mock(data_directory=tmp_path))
    replies = []
    answer_request(resources, protocol.Probe(), LedgerSpool(tmp_path), replies.append)
    assert replies[0].runs.current.run_id == FIRST.record.run_id
    assert not replies[0].is_history_readable


@pytest.mark.parametrize("pattern", ["ledger-*", "job-*", "state.json"])
def test_reader_uses_another_copy_or_reports_the_error(tmp_path, monkeypatch, pattern):
    directories = tmp_path / "coordinator", tmp_path / "machines" / "machine-0"
    history = replace(SECOND, record=replace(SECOND.record, lineage_hash=EMPTY_HASH))
    for directory in directories:
        create_store(directory, history)
    fail_reads(monkeypatch, directories[0], pattern)
    assert DirectoryReader(tmp_path).read_history() == history
    fail_reads(monkeypatch, directories[1], pattern)
    with pytest.raises(OSError, match="Input/output"):
        DirectoryReader(tmp_path).read_history()


def test_page_of_large_entries_is_bounded():
    entries = [replace(LEDGER[1], tensor_hashes=("0" * 8,) * 8000)] * 200
    pages = protocol.split_pages(entries)
    assert [entry for page in pages for entry in page.entries] == entries
    assert max(len(protocol.encode_message(page)) for page in pages) < 4 << 20
