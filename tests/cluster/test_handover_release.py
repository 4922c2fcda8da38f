"""A handover is complete only if its receivers can serve every run, and hand it on alone."""

import errno
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactring.cluster.machine.handover import receiver
from exactring.cluster.machine.handover.attempts import summarize_attempt
from exactring.cluster.machine.peer_registry import PeerRegistry
from exactring.cluster.protocol import Peers, SpaceReserve
from exactring.cluster.replica import Replica
from exactring.storage.checkpoints import store as checkpoint_store
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.directories.machine_record import JobSpace
from exactring.storage.directories.run_deletion import free_exported_runs
from exactring.storage.directories.run_paths import list_run_directories
from exactring.storage.directories.stored_runs import describe_runs, is_run_exported
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk
from tests.support.cluster.handover_copies import create_directories as create_directories
from tests.support.cluster.stored_weeks import (
    CHUNK_BYTES,
    CHUNK_COUNT,
    build_week,
    find_week,
    hand_over,
    has_whole_week,
    store_week,
)

MIB = 1 << 20


def fail_calls(monkeypatch, method_name, is_failing, error_number=errno.EIO):
    method = getattr(Path, method_name)

    def call_or_fail(path, *arguments, **options):
        if is_failing(path):
            raise OSError(error_number, os.strerror(error_number), str(path))
        return method(path, *arguments, **options)

    monkeypatch.setattr(Path, method_name, call_or_fail)


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def limit_disks(monkeypatch, capacities):
    """capacities has the bytes of some machines' disks."""
    disk_usage = shutil.disk_usage

    def get_disk_usage(path):
        usage = disk_usage(path)
        for machine, capacity in capacities.items():
            if Path(path).is_relative_to(machine.path):
                return usage._replace(free=capacity - count_chunk_bytes(machine))
        return usage

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)


def count_chunk_bytes(machine):
    return sum(path.stat().st_size for path in machine.path.rglob("*.chunks"))


@pytest.mark.parametrize("stored_step", [4, 8])
def test_receivers_with_an_unpublished_record_can_hand_the_ledger_on(
    create_directories, stored_step
):
    leaver, *others = create_directories([None] * 5)
    store_week(leaver, week := build_week(1))
    for other in others[:2]:
        store_week(other, build_week(1, stored_step, epoch=2), is_published=False, steps=())
    assert hand_over(leaver, others[:2]).is_complete
    for other in others[:2]:
        assert find_week(other, week).read_stored_record().epoch == 2
        assert hand_over(other, others[2:]).is_complete
    assert all(has_whole_week(other, week) for other in others)


def test_inactive_run_with_only_an_unpublished_record_is_handed_over(create_directories):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, week := build_week(1), is_published=False)
    assert hand_over(leaver, others).is_complete
    for store in (find_week(other, week) for other in others):
        assert store.read_history(is_published=False) == week
        assert store.read_published_record() is None


def test_overlapping_handovers_keep_runs_with_equal_settings_apart(create_directories, monkeypatch):
    first, second, *others = create_directories([None] * 4)
    store_week(first, week_1 := build_week(1))
    store_week(second, week_2 := build_week(2, 8, epoch=2))
    is_paused, may_continue = threading.Event(), threading.Event()
    receive_blobs = receiver.receive_blobs

    def pause_first_call(*arguments):
        if not is_paused.is_set():
            is_paused.set()
            assert may_continue.wait(TIMEOUT_S)
        receive_blobs(*arguments)

    monkeypatch.setattr(receiver, "receive_blobs", pause_first_call)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(hand_over, second, others)
        assert is_paused.wait(TIMEOUT_S)
        result = hand_over(first, others)
        may_continue.set()
    assert result.is_complete and future.result().is_complete
    assert all(has_whole_week(other, week) for other in others for week in (week_1, week_2))


@pytest.mark.parametrize("name", ["runs", "checkpoints", "step-000000004", "revisions"])
def test_directory_that_cannot_be_listed_is_not_released(create_directories, monkeypatch, name):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, week := build_week(1))
    scandir = os.scandir

    def is_failing(path):
        return Path(path).name == name and Path(path).is_relative_to(leaver.path)

    def scan_or_fail(path):
        if is_failing(path):
            raise PermissionError(errno.EACCES, "Permission denied")
        return scandir(path)

    with monkeypatch.context() as patch:
        fail_calls(patch, "iterdir", is_failing, errno.EACCES)
        patch.setattr(os, "scandir", scan_or_fail)
        assert not hand_over(leaver, others).is_complete
        if name == "runs":
            assert describe_runs(leaver.path).unreadable_names == ("runs",)
    assert hand_over(leaver, others).is_complete
    assert all(has_whole_week(other, week) for other in others)


@pytest.mark.parametrize("pattern", ["*.manifest", "revisions/*"])
def test_unreadable_file_is_released_only_if_the_receivers_have_it(
    create_directories, monkeypatch, pattern
):
    leaver, second, *others = create_directories([None] * 4)
    for machine in (leaver, second):
        store_week(machine, week := build_week(1))
    paths = set(leaver.path.rglob(pattern))
    stat = Path.stat
    fail_calls(monkeypatch, "open", paths.__contains__)
    fail_calls(monkeypatch, "stat", paths.__contains__)
    assert not hand_over(leaver, others).is_complete
    assert hand_over(second, others).is_complete and hand_over(leaver, others).is_complete
    monkeypatch.setattr(Path, "stat", stat)
    assert all(has_whole_week(other, week) for other in others)


def test_run_with_an_unreadable_later_step_is_not_exported(create_directories, monkeypatch):
    (machine,), week = create_directories([None]), build_week(1)
    store = store_week(machine, replace(week, record=replace(week.record, exported_step=4)))
    store.checkpoints.write_chunks(5, [build_chunk(5, 0)])
    fail_calls(monkeypatch, "open", lambda path: path.suffix == ".chunks")
    assert not is_run_exported(store.directory)


def test_receiver_reads_an_index_that_it_has_cached(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    for machine in (leaver, *others):
        store_week(machine, week := build_week(1))
    path = next(others[0].path.rglob("step-000000004/*.chunks"))
    cached, read_index = (
        checkpoint_store.read_chunk_index(path),
        checkpoint_store._read_index_version,
    )
    flip_bit(path, -50)
    changed_at_ns = path.stat().st_ctime_ns  # damage on the device would not have changed it
    with monkeypatch.context() as patch:
        patch.setattr(
            checkpoint_store,
            "_read_index_version",
            lambda *key: cached if key == (path, changed_at_ns) else read_index(*key),
        )
        assert hand_over(leaver, others).is_complete
    assert has_whole_week(others[0], week)


@pytest.mark.parametrize("is_current", [False, True])
@pytest.mark.parametrize("receiver_step", [4, 8])
@pytest.mark.parametrize("pattern", ["ledger-*", "job-*"])
def test_sender_repairs_a_receivers_history(create_directories, pattern, receiver_step, is_current):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, build_week(1), is_current=is_current)
    week = build_week(1, receiver_step)
    store, _ = (store_week(other, week, is_current=is_current) for other in others)
    disk_id = store.read_disk_id()
    flip_bit(next(store.directory.glob(f"history/{pattern}")), 100)
    assert hand_over(leaver, others).is_complete
    store = Replica(store.directory)
    assert (store.read_history(is_published=True), store.read_disk_id()) == (week, disk_id)


def test_inactive_history_with_damage_past_the_senders_is_replaced(create_directories):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, week := build_week(1))
    store = store_week(others[0], build_week(1, 8))
    flip_bit(next(store.directory.glob("history/ledger-*")), -100)
    hand_over(leaver, others)  # the blobs of this attempt are renamed with that history
    assert hand_over(leaver, others).is_complete
    assert all(has_whole_week(other, week) for other in others)


def test_stable_machine_hands_over_to_stable_ones(create_directories):
    leaver, *others = create_directories([None] * 6, preemptible_count=3)
    stable, preemptible = others[:2], others[2:]
    for machine in (leaver, *preemptible):
        store_week(machine, week := build_week(1))
    assert hand_over(leaver, others).is_complete
    stores = [find_week(machine, week) for machine in stable]
    assert [store.read_history(is_published=True) for store in stores] == [week] * 2
    for step in (2, 4):
        first, second = (set(store.checkpoints.locate_chunks(step)) for store in stores)
        assert len(first | second) == CHUNK_COUNT == len(first) + len(second)


def test_stable_machine_is_not_released_while_the_stable_ones_are_full(
    create_directories, monkeypatch
):
    leaver, *others = create_directories([None] * 4, preemptible_count=2)
    store_week(leaver, build_week(1))
    limit_disks(monkeypatch, {others[0]: MIB + CHUNK_BYTES})
    shortfall = summarize_attempt(hand_over(leaver, others)).shortfall
    assert shortfall.startswith("no stable machine has confirmed step 4 of runs/")
    assert hand_over(others[1], [*others[2:], leaver]).is_complete


def test_small_disk_gets_no_copies_while_two_others_have_room(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 4)
    store_week(leaver, build_week(1))
    limit_disks(monkeypatch, {others[0]: MIB + CHUNK_COUNT * CHUNK_BYTES})
    assert hand_over(leaver, others).is_complete
    assert count_chunk_bytes(others[0]) == 0


def test_concurrent_senders_leave_room_for_the_receivers_saves(create_directories, monkeypatch):
    *leavers, first, second = create_directories([None] * 6)
    for index, leaver in enumerate(leavers):
        store_week(leaver, build_week(index))
    save_bytes, run_bytes = 4 * CHUNK_BYTES, 2 * CHUNK_COUNT * CHUNK_BYTES
    for other in (first, second):
        other.store.write_chunks(1, [build_chunk(1, 0)._replace(content=bytes(save_bytes))])
    capacity = MIB + 3 * save_bytes + 2 * run_bytes
    limit_disks(monkeypatch, dict.fromkeys((first, second), capacity))
    barrier, list_held = threading.Barrier(len(leavers)), CheckpointStore.list_held_chunks

    def list_after_all_listings(store):
        barrier.wait(TIMEOUT_S)
        return list_held(store)

    monkeypatch.setattr(CheckpointStore, "list_held_chunks", list_after_all_listings)
    with ThreadPoolExecutor(len(leavers)) as executor:
        results = list(executor.map(lambda item: hand_over(item, [first, second]), leavers))
    assert not all(result.is_complete for result in results)
    for other in (first, second):
        assert run_bytes < count_chunk_bytes(other) < capacity - MIB - save_bytes


def test_receiver_leaves_the_room_that_the_leader_names(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, build_week(1))
    limit_disks(monkeypatch, dict.fromkeys(others, 31 * MIB))
    assert not hand_over(leaver, others, reserve=SpaceReserve(10 * MIB)).is_complete
    assert [count_chunk_bytes(other) for other in others] == [0, 0]
    assert hand_over(leaver, others, reserve=SpaceReserve(9 * MIB)).is_complete


@pytest.mark.parametrize("is_current", [False, True])
@pytest.mark.parametrize("reserve", [SpaceReserve(0, 30 * MIB), SpaceReserve(0, 0, 30 * MIB)])
def test_only_an_inactive_run_leaves_room_for_the_rest_of_the_job(
    create_directories, monkeypatch, reserve, is_current
):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, build_week(1), is_current=is_current)
    for other in others:
        store_week(other, build_week(1), steps=(), is_current=is_current)
    limit_disks(monkeypatch, dict.fromkeys(others, 31 * MIB))
    assert hand_over(leaver, others, reserve=reserve).is_complete == is_current


def hand_over_without_leader(leaver, others, space):
    store_week(leaver, build_week(1))
    for other in others:
        PeerRegistry(other.path, (), None).store_leader_list(Peers([], TIMEOUT_S, space))
    return hand_over(leaver, others)


@pytest.mark.parametrize(("capacity_mib", "is_complete"), [(34, False), (35, True)])
def test_receiver_without_a_leader_leaves_room_for_later_archives(
    create_directories, monkeypatch, capacity_mib, is_complete
):
    """It keeps 1 MiB for records, 3 for the rolling saves, and 30 for the other checkpoints."""
    leaver, *others = create_directories([None] * 3)
    limit_disks(monkeypatch, dict.fromkeys(others, capacity_mib * MIB))
    space = JobSpace(MIB, 28, 2, min_machine_count=1, machine_count=3, stable_count=3)
    assert hand_over_without_leader(leaver, others, space).is_complete == is_complete


@pytest.mark.parametrize(
    ("staying_count", "capacity_mib", "is_complete"),
    [(2, 34, False), (2, 35, True), (4, 17, False), (4, 18, True), (7, 15, False), (7, 18, True)],
)
def test_receiver_without_a_leader_leaves_room_for_its_share_among_those_that_stay(
    create_directories, monkeypatch, staying_count, capacity_mib, is_complete
):
    """With seven of eight, it leaves room for the notices of three more."""
    leaver, *others = create_directories([None] * 8)
    for other in others[staying_count:]:
        other.receiver.is_process_leaving = True
    limit_disks(monkeypatch, dict.fromkeys(others, capacity_mib * MIB))
    space = JobSpace(MIB, 28, 2, min_machine_count=1, machine_count=8, stable_count=8)
    assert hand_over_without_leader(leaver, others, space).is_complete == is_complete
    assert any(map(count_chunk_bytes, others)) == is_complete


def export_week(week):
    return replace(week, record=replace(week.record, exported_step=week.record.step))


def test_receiver_of_chunks_learns_that_its_exported_run_was_resumed(create_directories):
    leaver, *others = create_directories([None] * 5)
    store_week(leaver, week := build_week(1, 8))
    for other in others[:2]:
        store_week(other, week, steps=[8])
    stale = [store_week(other, export_week(build_week(1)), steps=[2]) for other in others[2:]]
    assert hand_over(leaver, others).is_complete
    assert not any(is_run_exported(store.directory) for store in stale)


def test_edit_at_the_step_of_a_deleted_export_is_handed_over(create_directories):
    leaver, *others = create_directories([None] * 3)
    week = build_week(1)
    for other in others:
        earlier = replace(week.record, job_hashes=("0" * 64,), exported_step=4)
        store = store_week(other, week)
        store._state_file.write_state(replace(store._state_file.read_state(), published=earlier))
        free_exported_runs(other.path, None)
    edited = replace(week.record, job_hashes=("0" * 64, *week.record.job_hashes))
    store_week(leaver, week := replace(week, record=edited))
    assert hand_over(leaver, others).is_complete
    assert all(has_whole_week(other, week) for other in others)
    assert not describe_runs(others[0].path).inactive[0].is_deleted_copy


def test_receiver_with_a_damaged_state_keeps_one_directory_for_the_run(create_directories):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, week := build_week(1))
    directory = store_week(others[0], week).directory
    (directory / "history/state.json").write_text("damaged")
    assert hand_over(leaver, others).is_complete
    assert list_run_directories(others[0].path) == [directory] and has_whole_week(others[0], week)


def test_unreadable_run_of_a_receiver_does_not_block_another(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, build_week(1), is_current=True)
    store_week(leaver, build_week(2))
    for other in others:
        store_week(other, build_week(1), is_current=True)
    path = store_week(others[0], build_week(3)).directory / "history/state.json"
    fail_calls(monkeypatch, "open", path.__eq__)
    assert hand_over(leaver, others).is_complete


def test_receiver_whose_listing_fails_counts_as_staying(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    store_week(leaver, build_week(1))
    fail_calls(monkeypatch, "open", lambda path: path.is_relative_to(others[0].path))
    result = hand_over(leaver, others)
    assert (result.is_complete, result.staying_count) == (False, 2)


def test_state_that_seems_damaged_in_one_read_is_not_omitted(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    path = store_week(leaver, build_week(1)).directory / "history/state.json"
    read_bytes, faults = Path.read_bytes, iter([True])
    monkeypatch.setattr(
        Path, "read_bytes", lambda p: b"" if p == path and next(faults, False) else read_bytes(p)
    )
    assert not hand_over(leaver, others).is_complete


def test_directory_that_the_next_job_would_take_confirms_no_chunk(create_directories):
    leaver, *others = create_directories([None] * 5)
    for machine in (leaver, *others[:2]):
        store_week(machine, build_week(1), steps=None if machine is leaver else (), is_current=True)
    for other in others[2:]:  # it has promised a leader that had not found the run yet
        state_file = Replica(other.path)._state_file
        state_file.write_state(
            replace(state_file.read_state(), promised_epoch=2, settings_hash=None)
        )
    assert hand_over(leaver, others).machines == {other.peer.machine for other in others[:2]}
