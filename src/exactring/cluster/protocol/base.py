"""The limits and types that the messages of both directions share."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from exactring.storage.ledger.entry import LedgerEntry

PROTOCOL_VERSION = 7  # it covers the ring's frames too
WORKER_PATH = "/v1/worker"
RUN_NOTICE_PATH = "/v1/run-notice"
WAITING_HEADER = "Exactring-Waiting"  # the worker has found no leader for several failure timeouts
STALLED_HEADER = "Exactring-Stalled"  # the worker's steps have stopped
MAX_MESSAGE_BYTES = 128 << 20  # of one WebSocket frame
ENTRIES_PER_PAGE = 2000
PAGE_BYTES = 2 << 20  # a page has fewer entries if they would be larger
MAX_EPOCH = 1 << 30  # a generation number is its epoch times 2**32, and must fit 63 bits
STALL_DELAY_S = 0.1  # without progress, after which the leader pings the workers

Positive = Annotated[int, Meta(ge=1, le=1 << 20)]
# How a generation saves the step at which it starts. "blocking" trains only once that is published.
FirstSave = Literal["background", "blocking", "skipped"]


class Message(Struct, frozen=True, kw_only=True, tag=True):
    """Base class; the class name is the tag on the wire."""


class LedgerPage(Message, frozen=True):
    """Entries for the Commit, HistoryReply or EntriesSent that follows, in either direction."""

    entries: list[LedgerEntry]


def split_pages(entries: Sequence[LedgerEntry]) -> list[LedgerPage]:
    """Cut entries into pages, so that a long ledger does not hold up heartbeats."""
    entry_bytes = len(msgspec.msgpack.encode(entries[-1:]))  # it grows with the number of tensors
    entry_count = max(1, min(ENTRIES_PER_PAGE, PAGE_BYTES // entry_bytes))
    starts = range(0, len(entries), entry_count)
    return [LedgerPage(list(entries[start : start + entry_count])) for start in starts]
