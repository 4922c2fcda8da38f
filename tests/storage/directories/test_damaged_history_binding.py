"""A machine whose history is damaged still knows the run of its chunks."""

import shutil

import pytest
from msgspec.structs import replace

from exactring.cluster.machine.handover.sender import CopySender
from exactring.storage.directories import run_deletion, run_switch
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.machine_record import RunEntry, Votes, update_run_entry
from exactring.storage.directories.stored_runs import describe_runs, store_run_summary
from tests.support.backups import flip_bit
from tests.support.cli.run_switching import store_exported_run, switch_twice
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk, create_directories
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

__all__ = ["create_directories"]

DAMAGED_PATTERNS = ["ledger-*", "job-*", "state.json"]
RUN_ID = "a" * 16


def store_finished_run(directory, has_checkpoint=True):
    store, history = HistoryStore(directory), build_history(job := build_job(), build_ledger(job))
    store.open_for_writing()
    store.store_published(replace(history, record=replace(history.record, run_id=RUN_ID)))
    if has_checkpoint:
        store.checkpoints.write_chunks(job.steps, [build_chunk(job.steps, 0)])
    return store


def open_directory(directory):
    """Do what a worker does at its start, and return the disk id."""
    store_run_summary(directory)
    return HistoryStore(directory).open_for_writing()


def damage_history(directory, pattern):
    if pattern == "history":
        shutil.rmtree(directory / pattern)
    else:
        flip_bit(next(directory.glob(f"history/{pattern}")))


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("pattern", [*DAMAGED_PATTERNS, "history"])
def test_checkpoints_keep_a_damaged_history_bound_to_its_run(tmp_path, has_checkpoint, pattern):
    store_finished_run(tmp_path, has_checkpoint)
    disk_id, run = open_directory(tmp_path), describe_runs(tmp_path).current
    assert run.has_ended and run.finished_job_hashes and run.run_id == RUN_ID
    damage_history(tmp_path, pattern)
    for _ in range(2):
        assert open_directory(tmp_path) != disk_id
        assert describe_runs(tmp_path).current == (run if has_checkpoint else None)


@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_ended_run_without_a_summary_stays_bound_to_its_job(tmp_path, pattern):
    record = store_finished_run(tmp_path).read_published_record()
    update_run_entry(tmp_path, lambda _: RunEntry(ended_epoch=1))
    damage_history(tmp_path, pattern)
    open_directory(tmp_path)
    current = describe_runs(tmp_path).current
    assert current.has_ended and current.settings_hash == record.settings_hash


def test_run_without_a_summary_or_an_end_mark_can_be_switched_from(tmp_path):
    record = store_finished_run(tmp_path).read_published_record()
    damage_history(tmp_path, "state.json")
    open_directory(tmp_path)
    current = describe_runs(tmp_path).current
    assert current.has_ended and current.settings_hash == record.settings_hash


def test_job_file_binds_no_machine_of_a_local_replay(tmp_path):
    (tmp_path / "coordinator").mkdir()
    store_finished_run(directory := tmp_path / "machines/machine-0")
    damage_history(directory, "state.json")
    open_directory(directory)
    assert HistoryStore(directory).read_settings_hash() is None


@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_damaged_inactive_run_can_be_switched_back_to(tmp_path, pattern):
    store_finished_run(tmp_path)
    run_switch.request_switch(tmp_path, open_directory(tmp_path), None)
    run_switch.finish_switch(tmp_path)
    runs = describe_runs(tmp_path)
    damage_history(next(tmp_path.glob("runs/*")), pattern)
    votes = Votes() if pattern == "state.json" else runs.votes  # a damaged state has no vote
    assert runs.inactive and describe_runs(tmp_path) == replace(runs, votes=votes)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_leaver_with_a_damaged_history_hands_over(create_directories, pattern, is_restarted):
    leaver, *others = create_directories([None] * 3)
    stores = [store_finished_run(m.path, has_checkpoint=m is leaver) for m in (leaver, *others)]
    open_directory(leaver.path)
    damage_history(leaver.path, pattern)
    if is_restarted:
        open_directory(leaver.path)
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert result.is_complete
    assert all(s.checkpoints.list_states() == stores[0].checkpoints.list_states() for s in stores)


def store_copy_of_deleted_run(leaver, others):
    """Return the store and the directory of leaver's copy."""
    store = store_finished_run(path := leaver.path / f"runs/{RUN_ID}-00000000")
    history = store.read_history(is_published=True)
    exported = replace(history, record=replace(history.record, exported_step=history.job.steps))
    for other in others:
        (copy := HistoryStore(other.path / "runs" / path.name)).open_for_writing()
        copy.store_published(exported)
        run_deletion.free_exported_runs(other.path, None)
    return store, path


@pytest.mark.parametrize("has_later_step", [False, True])
@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_damaged_copy_of_a_deleted_run_needs_no_copies(create_directories, pattern, has_later_step):
    leaver, *others = create_directories([None] * 3)
    store, path = store_copy_of_deleted_run(leaver, others)
    if has_later_step:
        store.checkpoints.write_chunks(build_job().steps + 1, [build_chunk(0, 0)])
    damage_history(path, pattern)
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert result.is_complete != has_later_step


@pytest.mark.parametrize("continuation", ["new_run_id", "later_step_on_peer"])
def test_continued_copy_of_a_deleted_run_is_handed_over(create_directories, continuation):
    leaver, *others = create_directories([None] * 3)
    store, path = store_copy_of_deleted_run(leaver, others)
    history = store.read_history(is_published=True)
    if continuation == "new_run_id":
        record = replace(history.record, resumed_run_id="b" * 16, epoch=history.record.epoch + 1)
        store.store_published(replace(history, record=record))
    else:
        copy = store_finished_run(others[0].path / "runs" / path.name, has_checkpoint=False)
        copy.checkpoints.write_chunks(history.job.steps + 1, [build_chunk(0, 0)])
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert result.is_complete and len(result.machines) == 2
    assert all(any(other.path.glob("runs/*/checkpoints/*/*.chunks")) for other in others)


@pytest.mark.parametrize("name", ["machine-0.json", "machine-1.json"])
def test_damaged_copy_of_the_machine_record_loses_no_deletion(tmp_path, name):
    store_exported_run(tmp_path)
    switch_twice(tmp_path)
    deleted, path = describe_runs(tmp_path).deleted, tmp_path / name
    assert deleted["run"].step == 2
    for offset in range(len(path.read_bytes().rstrip()) + 2):
        flip_bit(path, offset)
        assert describe_runs(tmp_path).deleted == deleted
        flip_bit(path, offset)
