"""The requests of a leaving machine to its peers, and their replies."""

import enum
from typing import NamedTuple

from msgspec import Struct

from exactring.cluster.protocol import Peer, SpaceReserve
from exactring.storage.commit_record import DeletedRun, Hash, Natural, Retention

ChunkKey = tuple[Natural, bytes]  # chunk index and state hash
MAX_FRAME_BYTES = 1 << 32  # a history has the whole ledger and every archive's manifest


class CopyKind(enum.IntEnum):
    """Each leaves more of a receiver's disk to the current job than the one before."""

    RECENT_SAVE = 0
    ARCHIVE = 1
    INACTIVE_RUN = 2


class StayingPeers(NamedTuple):
    """What a sender without a leader has found. Each receiver computes its SpaceReserve from it."""

    peer_count: Natural  # of those that it has asked; a large cluster has more machines
    machine_count: Natural  # of those that have answered that they stay
    stable_count: Natural  # likewise


Reserve = SpaceReserve | StayingPeers | None  # None until such a sender has asked its peers


class RunKey(Struct, frozen=True):
    settings_hash: Hash | None  # None if the history is damaged, and only the chunks remain
    run_id: str | None  # None until the directory has a record
    is_current: bool  # on the leaving machine


class RunListing(Struct, frozen=True):
    stored_order: tuple[int, int] = (0, 0)
    published_order: tuple[int, int] = (0, 0)
    retention: Retention | None = None  # of the published record
    is_exported: bool = False  # likewise
    chunks: dict[Natural, set[ChunkKey]] = {}  # by step
    disk_id: str = ""  # of the machine in that run
    promise: tuple[Natural, str] = (0, "")
    deletion: DeletedRun | None = None  # if the machine has deleted the run
    blob_hashes: frozenset[str] = frozenset()  # unverified
    is_current: bool = False  # on the machine that answers, whose directory no other job takes


class ListingRequest(Struct, frozen=True, tag=True):
    """Answered by a PeerListing."""

    disk_id: str  # of the addressee, whose port another process may have by now
    runs: list[RunKey]
    reserve: Reserve = None  # with a leader, that of ConfirmCopies


class PeerListing(Struct, frozen=True):
    is_leaving: bool
    free_byte_count: Natural  # beyond the room for its next save
    runs: list[RunListing]  # in the order of the request
    disk_id: str  # of its current run; it also answers to those of its inactive runs
    former_disk_ids: tuple[str, ...] = ()  # of its peers under earlier coordinator URLs
    kept_byte_counts: tuple[Natural, Natural, Natural] = (0, 0, 0)  # of that, for each CopyKind
    is_preemptible: bool = False
    has_failed: bool = False  # it could not read its disk, so the other fields are void


class ChunkOffer(Struct, frozen=True, tag=True):
    """The peer reads its copies, and answers with the keys that are not intact.

    It is sent their states, and answers with the keys of which it still has no durable copy.
    """

    disk_id: str
    run: RunKey
    step: Natural
    keys: list[ChunkKey]
    kind: CopyKind = CopyKind.RECENT_SAVE
    reserve: Reserve = None  # as in ListingRequest


class HistoryOffer(Struct, frozen=True, tag=True):
    """The peer answers whether it needs the History, is sent it, and answers whether it has it."""

    disk_id: str
    run: RunKey
    order: tuple[int, int]
    is_published: bool
    promise: tuple[Natural, str]  # epoch and leader id
    # Of the sender's manifests and revision files, except those that it has found damaged.
    file_hashes: frozenset[str] = frozenset()
    byte_count: Natural = 0  # of the sender's history, without the manifests
    reserve: Reserve = None  # as in ListingRequest


class PeerNotice(Struct, frozen=True, tag=True):
    """sender has started. The peer answers once it has stored the address."""

    disk_id: str
    sender: Peer
    has_moved: bool  # it has other coordinator URLs than when it got its list of peers


HandoverRequest = ListingRequest | ChunkOffer | HistoryOffer
