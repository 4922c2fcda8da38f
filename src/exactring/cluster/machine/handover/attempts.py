"""Repeating a CopySender's attempts, with or without a leader."""

import logging
import threading
import time
from collections.abc import Callable, Iterator, Sequence

from exactring.cluster.machine.events import CopiesChecked
from exactring.cluster.machine.handover.sender import Confirmation, CopySender
from exactring.cluster.protocol import Peer, SpaceReserve

RETRY_INTERVAL_S = 0.25
MAX_NAMED_PART_COUNT = 50

_logger = logging.getLogger(__name__)


def repeat_attempts(
    sender: CopySender,
    list_peers: Callable[[], Sequence[Peer]],
    timeout_s: float,
    is_cancelled: threading.Event,
    reserve: SpaceReserve | None = None,
) -> Iterator[Confirmation]:
    """Yield the result of each attempt, up to the first that is complete."""
    warning_due_at_s = time.monotonic() + timeout_s
    while not is_cancelled.is_set():
        yield (result := sender.confirm_copies(list_peers(), timeout_s, reserve))
        if result.is_complete:
            return
        if time.monotonic() >= warning_due_at_s:  # SIGKILL may come before the last message
            _logger.warning("the handover goes on: %s", summarize_attempt(result).shortfall)
            warning_due_at_s = time.monotonic() + timeout_s
        is_cancelled.wait(RETRY_INTERVAL_S)


def summarize_attempt(result: Confirmation, has_vote: bool = False) -> CopiesChecked:
    clauses = [
        f"{prefix} has confirmed {_format_parts(parts)}"
        for copy_count, prefix in enumerate(("no remaining machine", "only one remaining machine"))
        if (parts := [part for part, count in result.copy_counts.items() if count == copy_count])
    ]
    if parts := result.unstable_parts:
        clauses.append(f"no stable machine has confirmed {_format_parts(parts)}")
    return CopiesChecked("; ".join(clauses) or None, result.staying_count, has_vote)


def _format_parts(parts: list[str]) -> str:
    omitted_count = len(parts) - MAX_NAMED_PART_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(parts[:MAX_NAMED_PART_COUNT]) + suffix
