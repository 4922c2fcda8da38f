"""Messages from a worker to the coordinator."""

# ruff: noqa: RUF012  (msgspec copies an empty default for each instance)
from typing import Annotated, Literal

from msgspec import Meta, Struct

from exactring.cluster.protocol.base import PROTOCOL_VERSION, LedgerPage, Message, Positive
from exactring.cluster.protocol.machine_messages import FilePart, HistoryReply, MachineState
from exactring.storage.commit_record import (
    CommitRecord,
    Failure,
    Hash,
    MachineId,
    Natural,
    Shard,
)
from exactring.system.version import UNREPORTED_VERSION


class RunningGeneration(Struct, frozen=True):
    """A generation that trains past its first save, if any, and was not told to end or halt."""

    number: Natural
    save_step: Natural  # of the newest save that the worker has begun, or else the plan's
    plan: bytes  # from rank 0 only
    first_entry_step: Natural = 0  # the worker has the unpublished entries from here on


class Hello(Message, frozen=True, kw_only=True):
    protocol_version: int = PROTOCOL_VERSION
    version: str = UNREPORTED_VERSION
    machine: MachineId
    directory_id: str = ""  # unlike the disk id, it differs for a copy of the data directory
    zone: str | None = None
    is_preemptible: bool = False
    worker_index: Natural
    machine_worker_count: Positive
    host: str
    port: Natural
    thread_count: Positive
    computes: bool
    ring_size: Natural  # of its last generation: tells a new leader how many workers to expect
    running: RunningGeneration | None = None
    coordinator_urls: tuple[str, ...] = ()  # from worker 0 only, if it has several
    former_urls: tuple[str, ...] = ()  # from worker 0 only: those that its machine listed before


class RunNotice(Struct, frozen=True):
    """The body of a POST to a URL that the machines of a run no longer list."""

    published: CommitRecord
    coordinator_urls: tuple[str, ...]  # those that the machine lists now


# What the training thread does. "peers", "publication" and "pages" are what it waits for.
Activity = Literal["idle", "working", "peers", "publication", "pages"]
Duration = Annotated[float, Meta(ge=0, le=1e9)]  # in seconds


class TimeUsage(Struct, frozen=True, array_like=True, kw_only=True):
    """Where a worker's time has gone since its previous heartbeat."""

    duration_s: Duration
    suspended_s: Duration = 0.0  # in which the process did not run at all
    working_s: Duration = 0.0  # in which the training thread waited for nobody
    processor_s: Duration = 0.0  # of all threads
    waiting_s: Duration = 0.0  # for frames
    transit_s: Duration = 0.0  # the part of waiting_s for frames that were already sent
    slowest_rank: Natural = 0  # the sender with the largest part of transit_s
    slowest_transit_s: Duration = 0.0
    received_byte_count: Natural = 0  # from other hosts
    # Of all the machine's processors together: ready but not run by the hypervisor, and running.
    stolen_s: Duration = 0.0
    busy_s: Duration = 0.0


class Heartbeat(Message, frozen=True, omit_defaults=True):
    disk_stall_s: float  # how long a disk operation has been without progress
    activity: Activity = "idle"
    no_progress_s: Duration = 0.0  # since a task, a chunk or a read was last finished
    blocked_s: Duration = 0.0  # of "working" without progress and without processor time
    step_s: Duration = 0.0  # the longest of the generation's recent steps
    # (collective, phase, sender's rank) of the earliest frames that it lacks, if it is stalled.
    missing_frames: tuple[tuple[Natural, Natural, Natural], ...] = ()
    lacks_descriptors: bool = False
    page_error: str | None = None  # of the store, while a step needs pages that no member has
    awaits_publication: bool = False  # of a save that it has reported as durable
    store_problem: str | None = None  # why it cannot read the object store, although a peer can
    usage: TimeUsage | None = None
    has_unwritten_save: bool = False  # that is not published
    probe_stall_s: Duration = 0.0  # of the write that Welcome.probes_disk has started


class EpochConfirmation(Message, frozen=True):
    round_number: int
    promised_epoch: int
    promised_leader_id: str


class Pong(Message, frozen=True):
    pass


class Stalled(Message, frozen=True):
    """The worker's step is overdue, and has made no progress for STALL_DELAY_S."""

    generation: Natural


class MemoryState(Struct, frozen=True, kw_only=True):
    job_hash: str
    step: Natural
    chain_hash: Hash
    first_entry_step: Natural  # the worker has the entries from here to step
    chunk_indices: list[Natural]
    step_generation: int  # in which the worker finished step
    pending_generation: int | None  # in which it applied all of step + 1 without finishing
    slice_size: Annotated[int, Meta(ge=0, le=1 << 31)] = 0  # its share of the batch; 0 if unknown


class MemoryReport(Message, frozen=True):
    generation: Natural
    memory: MemoryState | None


class EntriesSent(Message, frozen=True):
    generation: Natural


class FirstStepCompleted(Message, frozen=True):
    """The worker has finished the generation's first step."""

    generation: Natural
    phases_s: dict[str, float] = {}  # its durations, from the plan to the end of that step


class GenerationEnded(Message, frozen=True):
    """Rank 0 has committed the step at which EndGeneration took effect."""

    generation: Natural


class Prepared(Message, frozen=True, kw_only=True):
    """The probes are done, and the prefetched chunks are a few steps behind their holders."""

    generation: Natural
    number: Natural
    problem: str | None = None  # the check of the probation that failed
    probe_errors: tuple[tuple[tuple[str, int], str], ...] = ()  # address, error


class Timings(Struct, frozen=True):
    """Of unpublished steps. Ranks above 0 report only the steps of earlier generations."""

    step_durations_s: dict[int, float]  # by step


class Saved(Message, frozen=True, kw_only=True):
    """The worker has hashed its chunks. It is sent again once they are durable on its machine."""

    generation: Natural
    step: Natural
    state_hashes: bytes  # of the held chunks in index order
    chain_hash: str = ""  # each worker builds its own ledger, and all must agree
    is_last: bool  # the generation ends at this step
    overflow: str | None = None  # why the next step cannot be applied
    sent_byte_count: int = 0  # to other machines since the previous save
    timings: Timings | None = None
    is_durable: bool = False

    @property
    def order(self) -> tuple[int, bool]:
        """Orders a generation's saves. After an overflow, a step is saved again as the last."""
        return self.step, self.is_last


# "error" is a verdict on the job, its data or a step. "machine" is an unexpected exception.
# "check" is a failed checksum or recomputation, and "state" a hash that differs from the ledger's.
FailureCause = Literal[
    "link", "silent_link", "fetch", "origin", "state", "check", "error", "machine", "overflow"
]


class GenerationFailed(Message, frozen=True):
    generation: Natural
    cause: FailureCause
    failure: Failure
    peer_rank: Natural | None = None
    silent_ranks: tuple[Natural, ...] = ()  # some of the peers whose links were silent then
    suspect_ranks: tuple[Natural, ...] = ()  # those that a failed check has shown to be wrong
    overflow_step: Natural = 0  # for the cause "overflow", which no second worker has confirmed


class DiskFailed(Message, frozen=True):
    message: str
    is_reply: bool  # it stands for the answer to a machine request


class ChunksCopied(Message, frozen=True):
    pass


class SurplusDeleted(Message, frozen=True):
    pass


class ChunksUploaded(Message, frozen=True):
    """Sent for each shard, and without one if the other chunks of a request cannot be uploaded."""

    upload_id: str
    shard: Shard | None
    problem: str = ""


class HistoryCopied(Message, frozen=True):
    order: tuple[int, int]  # of the machine's published record; (0, 0) if the copy failed


class Leaving(Message, frozen=True):
    """The worker has received SIGTERM. Answered by Release."""


class CopiesConfirmed(Message, frozen=True):
    number: Natural
    machines: list[MachineId]  # which have those copies


class CopiesRestored(Message, frozen=True):
    number: Natural
    is_complete: bool


class ListingChanged(Message, frozen=True):
    """The answer to the last Probe may be outdated."""


class DoneReceived(Message, frozen=True):
    """The coordinator may exit without leaving this worker waiting."""


class RequestPlan(Message, frozen=True):
    """The source of a RelayedStart has failed. Answered by PlanContent."""


GenerationMessage = (
    MemoryReport
    | EntriesSent
    | FirstStepCompleted
    | Stalled
    | Prepared
    | GenerationEnded
    | Saved
    | GenerationFailed
)


WorkerMessage = (
    Hello
    | Heartbeat
    | LedgerPage
    | MachineState
    | HistoryReply
    | FilePart
    | EpochConfirmation
    | Pong
    | GenerationMessage
    | DiskFailed
    | ChunksCopied
    | SurplusDeleted
    | ChunksUploaded
    | HistoryCopied
    | Leaving
    | CopiesConfirmed
    | CopiesRestored
    | ListingChanged
    | DoneReceived
    | RequestPlan
)
