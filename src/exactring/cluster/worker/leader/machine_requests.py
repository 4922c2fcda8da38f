"""Answering the leader's requests about this machine's data directory."""

import errno
import logging
import os
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.machine.events import ProcessExit
from exactring.cluster.worker.engine import delete_caches
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.threads import RESTART_EXIT_CODE
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.ledger_spool import LedgerSpool
from exactring.storage.directories.record_space import release_record_space, reserve_record_space
from exactring.storage.directories.run_deletion import free_exported_runs, retry_on_full_disk
from exactring.storage.directories.run_switch import request_switch
from exactring.storage.directories.stored_runs import describe_runs, mark_run_ended
from exactring.system import failpoints

_logger = logging.getLogger(__name__)


def answer_request(
    resources: Resources, request: protocol.MachineRequest, entries: LedgerSpool, send: Send
) -> None:
    """Answer request, and close entries, which are those of the pages before it."""
    try:
        with closing(entries), resources.watchdog.watch_operation() as key:
            entries.record_progress = partial(resources.watchdog.record_progress, key)
            reply = _perform_with_reserved_space(resources, request, entries, send)
    except DamagedHistoryError as error:
        restart_as_new_disk(error)
    except OSError as error:
        _logger.warning("cannot answer %s: %s", type(request).__name__, error)
        reply = protocol.DiskFailed(error.strerror or repr(error), is_reply=True)
    send(reply)


def read_promise(resources: Resources) -> tuple[int, str]:
    """Return the promised epoch and leader id. This also notices a wiped or swapped directory."""
    try:
        return resources.history.read_promise()
    except DamagedHistoryError as error:
        restart_as_new_disk(error)
    except OSError:
        return 0, ""


def record_job_end(resources: Resources) -> None:
    with suppress(OSError):  # the published record usually shows it too
        mark_run_ended(resources.settings.data_directory)


def record_retirement(resources: Resources, refusal: protocol.Refusal) -> None:
    if refusal.retiring_record:
        with suppress(OSError, DamagedHistoryError):  # the worker exits either way
            resources.history.store_retiring_record(refusal.retiring_record)


def restart_for_switch(resources: Resources, disk_id: str, request: protocol.SwitchRun) -> NoReturn:
    directory = resources.settings.data_directory

    def free_space() -> None:
        delete_caches(directory)
        free_exported_runs(directory, request.name)

    retry_on_full_disk(partial(request_switch, directory, disk_id, request.name), free_space)
    _logger.info("restarting, because the coordinator has another job")
    os._exit(ProcessExit.SWITCH_REQUESTED)


def restart_without_history(resources: Resources) -> NoReturn:
    with suppress(DamagedHistoryError):
        resources.history.rename_retired_history()
    _logger.warning("restarting as a new machine, because this one was retired")
    os._exit(RESTART_EXIT_CODE)


def restart_as_new_disk(error: DamagedHistoryError) -> NoReturn:
    _logger.error("restarting, because the data directory changed: %s", error)
    os._exit(RESTART_EXIT_CODE)


def _perform_with_reserved_space(
    resources: Resources, request: protocol.MachineRequest, entries: LedgerSpool, send: Send
) -> protocol.WorkerMessage:
    """A change of voters needs the old voters' disks, also if they are full."""
    directory = resources.settings.data_directory
    if isinstance(request, protocol.Probe):
        reserve_record_space(directory)
    try:
        return _perform_request(resources, request, entries, send)
    except OSError as error:
        is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
        if not (is_full and _may_use_reserved_space(resources, request)):
            raise
    release_record_space(directory)
    try:
        return _perform_request(resources, request, entries, send)
    finally:
        reserve_record_space(directory)


def _may_use_reserved_space(resources: Resources, request: protocol.MachineRequest) -> bool:
    """The ledger of a machine that stays a voter would soon take all of it."""
    if isinstance(request, protocol.Commit):
        disk_id = resources.history.read_disk_id()
        return all(member.disk_id != disk_id for member in request.record.members)
    return isinstance(request, protocol.Promise | protocol.MarkPublished)


def _perform_request(
    resources: Resources, request: protocol.MachineRequest, entries: LedgerSpool, send: Send
) -> protocol.WorkerMessage:
    store = resources.history
    match request:
        case protocol.Promise():
            store.store_promise(request.epoch, request.leader_id, request.settings_hash)
        case protocol.Commit():
            failpoints.hit("commit.before_store")
            if defect := store.store_commit(request, entries):
                return replace(store.read_machine_state(), defect=defect)
            failpoints.hit("commit.after_store")
        case protocol.MarkPublished(order, frees_checkpoints):
            store.mark_published(order, frees_checkpoints)
        case protocol.StoreFilePart():
            store.store_file_part(request)
        case protocol.ReadFilePart(file_hash, part_index):
            return protocol.FilePart(store.blobs.read_part(file_hash, part_index) or b"")
        case protocol.ReadHistory():
            history = store.read_history(is_published=False, is_head_only=True)
            if history is None:
                raise DamagedHistoryError("the stored history is unreadable")
            for page in store.read_ledger_pages(history.record.step):
                send(protocol.LedgerPage(page))
                entries.record_progress()
            return protocol.HistoryReply(history.record, history.job, history.manifests)
        case protocol.ReadManifests(hashes):
            state = store.read_machine_state()
            manifests = (
                store.checkpoints.read_manifest(item.step, item.manifest_hash)
                for item in (state.record.checkpoints if state.record else ())
                if item.manifest_hash in hashes
            )
            return replace(state, manifests=tuple(filter(None, manifests)))
        case protocol.Probe():
            runs = describe_runs(resources.settings.data_directory)
            with suppress(OSError):  # after a media error, the state asks for the job
                store.read_finished_job_hashes()
            return replace(store.read_machine_state(has_listing=True), runs=runs)
    return store.read_machine_state()
