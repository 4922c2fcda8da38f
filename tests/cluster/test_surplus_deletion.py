"""A machine deletes a surplus copy only while enough machines that stay have intact ones."""

import contextlib
import errno
import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.protocol import DeleteSurplus, SurplusCopy
from exactring.cluster.replica import Replica
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.surplus_deletion import delete_surplus
from exactring.storage.checkpoints.store import CheckpointStore
from tests.support.cluster.handover_copies import TIMEOUT_S, create_directories

__all__ = ["create_directories"]


def delete_copies(directory, holders, indices=(0,), epoch=1):
    settings = WorkerSettings(coordinator_urls=(), data_directory=directory.path, machine="m")
    resources = Resources(settings, Replica(directory.path), None, None, TIMEOUT_S)
    peers = [holder.peer for holder in holders]
    copies = [SurplusCopy(1, index, [peer.address for peer in peers]) for index in indices]
    delete_surplus(resources, DeleteSurplus(epoch, 1 << 62, copies, peers))


def hand_over_copies(leaver, others):
    leaver.receiver.is_process_leaving = True
    result = CopySender(leaver.path, None).confirm_copies([o.peer for o in others], TIMEOUT_S)
    assert result.is_complete


def test_surplus_copy_stays_if_another_one_is_damaged(create_directories):
    deleter, *others = directories = create_directories([None] * 3)
    for directory, index in itertools.product(directories, range(3)):
        directory.write_chunk(1, index, is_damaged=(directory, index) == (others[0], 1))
    for epoch, expected in ((0, [True, True, True]), (1, [False, True, True])):
        delete_copies(deleter, others, (0, 1), epoch)
        assert [deleter.has_chunk(1, index) for index in range(3)] == expected


def test_surplus_copy_stays_until_the_other_ones_are_durable(create_directories, monkeypatch):
    """A writer may have failed, or died, between its rename and its directory's fsync."""
    deleter, *others = directories = create_directories([None] * 3)
    for directory in directories:
        directory.write_chunk(1, 0)

    def fail_sync(_path):
        raise OSError(errno.EIO, "injected")

    with monkeypatch.context() as patch:
        patch.setattr("exactring.storage.checkpoints.store.sync_directory", fail_sync)
        delete_copies(deleter, others)
    assert deleter.has_chunk(1, 0)
    delete_copies(deleter, others)
    assert not deleter.has_chunk(1, 0)


def test_late_request_deletes_no_copy_that_a_handover_has_confirmed(create_directories):
    directories = create_directories([None] * 4)
    leavers, deleters = directories[:2], directories[2:]
    for directory in directories:
        directory.write_chunk(1, 0)
    for leaver in leavers:
        hand_over_copies(leaver, deleters)
    for deleter in deleters:
        delete_copies(deleter, leavers)
    assert [deleter.has_chunk(1, 0) for deleter in deleters] == [True, True]


def test_handover_waits_for_a_deletion_that_is_decided(create_directories, monkeypatch):
    leaver, deleter, other = directories = create_directories([None] * 3)
    for directory in directories:
        directory.write_chunk(1, 0)
    handovers = []

    def unlink_during_handover(path, unlink=Path.unlink, **keywords):
        if path.suffix == ".chunks":
            handovers.append(executor.submit(hand_over_copies, leaver, [deleter, other]))
            with contextlib.suppress(TimeoutError):
                handovers[0].result(timeout=1.0)
        unlink(path, **keywords)

    monkeypatch.setattr(Path, "unlink", unlink_during_handover)
    with ThreadPoolExecutor(1) as executor:
        delete_copies(deleter, [leaver, other])
        handovers[0].result()
    assert deleter.has_chunk(1, 0)


def test_failed_listing_keeps_the_copies_and_the_worker(create_directories, monkeypatch):
    deleter, *others = directories = create_directories([None] * 3)
    for directory in directories:
        directory.write_chunk(1, 0)

    def fail_listing(_store, _step):
        raise OSError(errno.EIO, "injected")

    monkeypatch.setattr(CheckpointStore, "list_chunk_files", fail_listing)
    delete_copies(deleter, others)
    assert deleter.has_chunk(1, 0)
