"""The end of a handover that no leader has completed. The supervisor runs it after its workers."""

import logging
import time
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.machine.handover.held_runs import read_retired_disk_ids
from exactring.cluster.machine.handover.sender import REQUIRED_COPY_COUNT, Confirmation, CopySender
from exactring.cluster.machine.peer_registry import (
    PeerState,
    confirm_addresses,
    get_peer_state,
    read_peers,
    record_leaves,
)
from exactring.errors import IncompleteCopyError
from exactring.transport.endpoint import TlsContexts

HANDOVER_TIMEOUT_S = 25.0  # within the 30 s of notice that the shortest-lived spot instances get
HANDOVER_TIMEOUT_FACTOR = 4  # failure timeouts, if that is longer
RETRY_INTERVAL_S = 0.25
MAX_NAMED_PART_COUNT = 50

_logger = logging.getLogger(__name__)


def compute_handover_timeout_s(failure_timeout_s: float) -> float:
    """Return for how long a handover goes on without progress."""
    return max(HANDOVER_TIMEOUT_S, HANDOVER_TIMEOUT_FACTOR * failure_timeout_s)


def attempt_handover(directory: Path, tls: TlsContexts | None) -> bool:
    """The peers that are leaving may exit before this machine listens for their notices."""
    peers, sender = read_peers(directory), CopySender(directory, tls)
    result = sender.confirm_copies(peers.machines, peers.failure_timeout_s)
    record_leaves(directory, result.leaving_names)
    return result.is_complete


def finish_handover(
    directory: Path, tls: TlsContexts | None, noticed_at_s: float, has_lost_leader: bool = False
) -> None:
    """Return once the copies are confirmed, or the whole cluster shuts down.

    A shutdown of one machine after the other ends with one peer, which then gets everything.
    With has_lost_leader, replacements may have started that no peer knows of.
    """
    peers, sender = read_peers(directory), CopySender(directory, tls)
    retired = read_retired_disk_ids(directory)
    peers = replace(peers, machines=[p for p in peers.machines if p.machine.disk_id not in retired])
    timeout_s = compute_handover_timeout_s(peers.failure_timeout_s)
    names = {peer.machine.name for peer in peers.machines}.difference(peers.lost_names)
    seen_at_s = dict.fromkeys(names, noticed_at_s)
    while True:
        started_at_s = time.monotonic()
        result = sender.confirm_copies(peers.machines, peers.failure_timeout_s)
        if result.is_complete:
            return
        confirm_addresses(directory, result.answering_names)
        record_leaves(directory, result.leaving_names)
        seen_at_s |= dict.fromkeys(result.answering_names, time.monotonic())
        awaits_restart = any(
            get_peer_state(directory, name) == PeerState.HAS_CURRENT_ADDRESS
            and started_at_s < seen_at_s[name] + timeout_s
            for name in seen_at_s.keys() & result.refusing_names
        )
        unknown_count = sum(_may_run(directory, p.machine.name, result) for p in peers.machines)
        is_isolated = peers.is_incomplete or 0 < unknown_count == len(peers.machines)
        running_count = result.staying_count + unknown_count
        is_shutdown = running_count < REQUIRED_COPY_COUNT and not (is_isolated or awaits_restart)
        is_final = result.staying_count == 0 or not result.list_parts(1)
        if is_shutdown and is_final and has_lost_leader:
            raise IncompleteCopyError(
                "the coordinator was lost without notice, so machines that have started since are "
                f"unknown, and {describe_shortfall(result)}. Keep {directory}"
            )
        if is_shutdown and result.staying_count == 0:
            _logger.warning(
                "no other machine runs; keep %s, which has %s",
                directory,
                _format_parts(result.list_parts()),
            )
            return
        if is_shutdown and not (result.list_parts(1) or peers.lost_count):
            _logger.warning("only one other machine runs, and has copies of %s", directory)
            return
        is_overdue = time.monotonic() >= noticed_at_s + timeout_s and not awaits_restart
        if is_overdue and sender.advanced_at_s < started_at_s:
            raise IncompleteCopyError(
                f"the handover is incomplete: {describe_shortfall(result)}. Keep {directory}, "
                "and start this machine again when two others can take its data"
            )
        time.sleep(RETRY_INTERVAL_S)


def _may_run(directory: Path, name: str, result: Confirmation) -> bool:
    """Return whether a peer gave no answer, but may be paused or have a new address."""
    state = get_peer_state(directory, name)
    if name in result.refusing_names:
        return state == PeerState.MAY_RUN
    return name not in result.answering_names and state != PeerState.HAS_LEFT


def describe_shortfall(result: Confirmation) -> str:
    if parts := result.list_parts(1):
        return f"no remaining machine has confirmed {_format_parts(parts)}"
    parts = result.list_parts(REQUIRED_COPY_COUNT)
    return f"only one remaining machine has confirmed {_format_parts(parts)}"


def _format_parts(parts: list[str]) -> str:
    omitted_count = len(parts) - MAX_NAMED_PART_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(parts[:MAX_NAMED_PART_COUNT]) + suffix
