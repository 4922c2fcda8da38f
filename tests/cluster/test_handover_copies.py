"""The release condition, between data directories that serve each other over real connections."""

import errno
import itertools
import shutil
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactring.cluster.machine.events import CopiesAdvanced
from exactring.cluster.machine.handover.attempts import summarize_attempt
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.replica import Replica
from exactring.storage.checkpoints.store import CheckpointStore
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk
from tests.support.cluster.handover_copies import create_directories as create_directories
from tests.support.cluster.history_store import LEDGER, commit_entries


def fail_writes(monkeypatch, directories):
    write_chunks = CheckpointStore.write_chunks

    def write_or_fail(store, *arguments):
        if store.directory.parent in [item.path for item in directories]:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_chunks(store, *arguments)

    monkeypatch.setattr(CheckpointStore, "write_chunks", write_or_fail)


@pytest.mark.parametrize("seed", range(24))
def test_attempt_is_complete_exactly_if_two_remaining_disks_have_each_chunk(
    create_directories, monkeypatch, seed
):
    random = Random(seed)
    leaver, *others = create_directories([None] * random.randint(2, 7))
    keys = list(itertools.product(range(3), range(4)))
    for key in keys:
        leaver.write_chunk(*key)
        for other in random.sample(others, random.randint(0, min(3, len(others)))):
            other.write_chunk(*key, is_damaged=random.random() < 0.3)
    for other in others:
        other.receiver.is_process_leaving = random.random() < 0.2
    fail_writes(monkeypatch, full := [other for other in others if random.random() < 0.3])
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    staying = [other for other in others if not other.receiver.is_leaving]
    copy_count = min(sum(other.has_chunk(*key) for other in staying) for key in keys)
    assert result.is_complete == (copy_count >= 2)
    assert copy_count >= min(2, len(set(staying) - set(full)))


def test_copies_go_to_two_zones_and_a_deleted_one_is_made_again(create_directories):
    leaver, *others = create_directories("aaab")
    for directory in (leaver, *others[:2]):
        directory.write_chunk(1, 0)
    sender = CopySender(leaver.path, None)
    for _ in range(2):
        assert sender.confirm_copies([other.peer for other in others], TIMEOUT_S).is_complete
        assert others[2].has_chunk(1, 0)
        shutil.rmtree(others[2].store.directory)


def test_peers_list_their_disks_once_for_any_number_of_archives(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    for step in range(40):
        leaver.store.write_chunks(step, [build_chunk(step, index) for index in range(64)])
    listed, list_states = [], CheckpointStore.list_states
    monkeypatch.setattr(
        CheckpointStore, "list_states", lambda s: listed.append(s) or list_states(s)
    )
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert (result.is_complete, len(listed)) == (True, len(others))


def test_exit_names_what_no_remaining_machine_could_take(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    leaver.write_chunk(7, 0)
    for directory in (leaver, others[0]):
        directory.write_chunk(8, 0)
    fail_writes(monkeypatch, others)
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert summarize_attempt(result).shortfall == (
        "no remaining machine has confirmed step 7 of the current run; "
        "only one remaining machine has confirmed step 8 of the current run"
    )


def test_copies_of_later_saves_do_not_extend_the_timeout(create_directories):
    (leaver, *others), reports = create_directories([None] * 3), []
    sender = CopySender(leaver.path, None, SimpleNamespace(send_report=reports.append))
    for step in (1, 2):
        leaver.write_chunk(step, 0)
        assert sender.confirm_copies([other.peer for other in others], TIMEOUT_S).is_complete
        assert len(reports) == 2 and CopiesAdvanced(2) in reports


def test_single_receiver_gets_copies_without_extending_the_timeout(create_directories):
    (leaver, other), reports = create_directories([None] * 2), []
    leaver.write_chunk(1, 0)
    sender = CopySender(leaver.path, None, SimpleNamespace(send_report=reports.append))
    assert not sender.confirm_copies([other.peer], TIMEOUT_S).is_complete
    assert other.has_chunk(1, 0) and reports == []


def test_ledger_goes_to_two_zones(create_directories):
    leaver, *others = create_directories("baab")
    for directory in (leaver, *others[:2]):
        store = Replica(directory.path)
        assert commit_entries(store, 1, LEDGER[:5])
        store.mark_published((1, 1))
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert result.is_complete
    assert others[2].peer.machine in result.machines  # the leaver has no chunk to confirm


def test_renamed_peer_counts_once(create_directories):
    leaver, other = create_directories([None] * 2)
    leaver.write_chunk(7, 0)
    renamed = replace(other.peer, machine=replace(other.peer.machine, name="renamed"))
    result = CopySender(leaver.path, None).confirm_copies([other.peer, renamed], TIMEOUT_S)
    assert (result.staying_count, result.copy_counts) == (1, {"step 7 of the current run": 1})


def test_chunks_whose_history_was_renamed_are_not_released(create_directories):
    leaver, *others = create_directories([None] * 3)
    leaver.write_chunk(7, 0)
    Replica(leaver.path).rename_corrupt_history()
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert result.list_parts() == ["step 7 of the current run"]


@pytest.mark.parametrize("epoch", [1, 2])
def test_inactive_run_stays_apart_from_a_joiners_run_with_equal_settings(create_directories, epoch):
    leaver, *joiners = create_directories([None] * 3)
    store = Replica(leaver.path / "runs/unknown-00000000")
    store.open_for_writing()
    store.store_promise(epoch, "leader")
    assert commit_entries(store, 1, LEDGER[:5], epoch)
    store.mark_published((epoch, 1))
    store.checkpoints.write_chunks(4, [build_chunk(4, 0)])
    promise = 2, "next-leader", store.read_stored_record().settings_hash
    for joiner in joiners:
        Replica(joiner.path).store_promise(*promise)
    result = CopySender(leaver.path, None).confirm_copies([j.peer for j in joiners], TIMEOUT_S)
    assert result.is_complete
    for joiner in joiners:
        joiner.store.delete_steps(10, {10})  # the retention of the next job
        assert list(joiner.path.rglob("*.chunks"))
        assert Replica(joiner.path).read_stored_record() is None
