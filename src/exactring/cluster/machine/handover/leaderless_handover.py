"""The handover to the stored peers, while no leader directs one. It moves data, but no vote."""

import signal
import threading
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from exactring.cluster.machine.handover.attempts import repeat_attempts, summarize_attempt
from exactring.cluster.machine.handover.held_runs import map_run_directories
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.settings import WorkerSettings
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_switch import is_switch_requested
from exactring.storage.directories.stored_runs import describe_runs, is_run_exported
from exactring.storage.retained_runs import list_unmoved_voters


def run_leaderless_handover(settings: WorkerSettings, supervisor: SupervisorLink) -> NoReturn:
    """Report each attempt. The supervisor decides when they end, and kills this process."""
    directory = settings.data_directory
    sender = CopySender(directory, load_tls_contexts(settings.credentials), supervisor)
    timeout_s = read_peers(directory).failure_timeout_s
    for result in repeat_attempts(
        sender, lambda: read_peers(directory).machines, timeout_s, threading.Event()
    ):
        supervisor.send_report(summarize_attempt(result, has_vote(directory)))
    while True:
        signal.pause()


def has_vote(directory: Path) -> bool:
    """Return whether a stored record names this disk as a voter; True if that is unknown.

    The current run's record supersedes those of the inactive runs, whose voters it lists.
    """
    with suppress(OSError):
        for path in map_run_directories(directory):
            store = HistoryStore(path)
            records = list(
                filter(None, (store.read_stored_record(), store.read_published_record()))
            )
            disk_id = store.read_disk_id()
            is_voter = any(m.disk_id == disk_id for record in records for m in record.members)
            if records and path == directory:
                disk_ids = disk_id, *describe_runs(directory).votes.disk_ids
                unmoved = list_unmoved_voters(records[0].retained_runs)
                return is_voter or not unmoved.isdisjoint(disk_ids)
            if is_voter and not is_run_exported(path):
                return True
        return is_switch_requested(directory)  # its records may be between two directories
    return True
