"""Answering the leader's requests about this machine's data directory."""

import logging
import os
from typing import NoReturn

from exactring import failpoints
from exactring.cluster import protocol
from exactring.cluster.disk.history import DamagedHistoryError
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.threads import RESTART_EXIT_CODE
from exactring.ledger.entry import LedgerEntry

_logger = logging.getLogger(__name__)


def answer_request(
    resources: Resources, request: protocol.MachineRequest, entries: list[LedgerEntry], send: Send
) -> None:
    try:
        with resources.watchdog.watch_operation():
            replies = _perform_request(resources, request, entries)
    except DamagedHistoryError as error:
        restart_as_new_disk(error)
    except OSError as error:
        replies = [protocol.DiskFailed(error.strerror or repr(error), is_reply=True)]
    for reply in replies:
        send(reply)


def read_promise(resources: Resources) -> tuple[int, str]:
    """Return the promised epoch and leader id. This also notices a wiped or swapped directory."""
    try:
        return resources.history.read_promise()
    except DamagedHistoryError as error:
        restart_as_new_disk(error)
    except OSError:
        return 0, ""


def restart_as_new_disk(error: DamagedHistoryError) -> NoReturn:
    _logger.error("restarting, because the data directory changed: %s", error)
    os._exit(RESTART_EXIT_CODE)


def _perform_request(
    resources: Resources, request: protocol.MachineRequest, entries: list[LedgerEntry]
) -> list[protocol.WorkerMessage]:
    store = resources.history
    match request:
        case protocol.Promise():
            store.store_promise(request)
        case protocol.Commit():
            failpoints.hit("commit.before_store")
            store.store_commit(request, entries)
            failpoints.hit("commit.after_store")
        case protocol.MarkPublished(order, frees_checkpoints):
            store.mark_published(order, frees_checkpoints)
        case protocol.ReadHistory():
            history = store.read_history(is_published=False)
            if history is None:
                raise DamagedHistoryError("the stored history is unreadable")
            reply = protocol.HistoryReply(history.record, history.job, history.manifests)
            return [*protocol.split_pages(history.entries), reply]
    return [store.read_machine_state(has_listing=isinstance(request, protocol.Probe))]
