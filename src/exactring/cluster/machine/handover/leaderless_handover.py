"""The handover to the stored peers, while no leader directs one. It moves data, but no vote."""

import itertools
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
from exactring.storage.directories.machine_record import read_machine_record
from exactring.storage.directories.run_switch import is_switch_requested
from exactring.storage.directories.stored_runs import add_votes
from exactring.storage.retained_runs import list_unmoved_voters


def run_leaderless_handover(settings: WorkerSettings, supervisor: SupervisorLink) -> NoReturn:
    """Report each attempt. The supervisor decides when they end, and kills this process."""
    directory = settings.data_directory
    tls = load_tls_contexts(settings.credentials)
    sender = CopySender(directory, tls, supervisor, settings.is_preemptible)
    timeout_s = read_peers(directory).failure_timeout_s
    for result in repeat_attempts(
        sender, lambda: read_peers(directory).machines, timeout_s, threading.Event()
    ):
        supervisor.send_report(summarize_attempt(result, has_vote(directory)))
    while True:
        signal.pause()


def has_vote(directory: Path) -> bool:
    """Return whether this disk votes in the current or an unexported run; True if that is unknown.

    The newest entry of a run may be in the record of any other run, also of a deleted one.
    """
    with suppress(OSError):
        votes, paths = read_machine_record(directory).votes, map_run_directories(directory)
        for path in paths:
            votes = add_votes(votes, path)
        voter_disk_ids = list_unmoved_voters(votes.runs)
        if directory in paths:
            store = HistoryStore(directory)
            for record in filter(None, (store.read_stored_record(), store.read_published_record())):
                voters = itertools.chain(record.members, *record.zone_members)
                voter_disk_ids.update(voter.disk_id for voter in voters)
        # During a switch, a run's records may be between two directories.
        return is_switch_requested(directory) or not voter_disk_ids.isdisjoint(votes.disk_ids)
    return True
