"""Messages between a worker and the leading coordinator. network/fragments.py frames them."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from exactring.cluster.settings import ArchiveSchedule
from exactring.job.spec import Job, RowMap
from exactring.step.collective.plan import CheckMode, Collective
from exactring.storage.commit_defects import CommitDefect
from exactring.storage.commit_record import (
    CommitRecord,
    Failure,
    Hash,
    MachineId,
    Natural,
    Retention,
    Shard,
)
from exactring.storage.directories.machine_record import Peer as Peer
from exactring.storage.directories.run_descriptions import MachineRuns
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.version import UNREPORTED_VERSION

PROTOCOL_VERSION = 6  # it covers the ring's frames too
WORKER_PATH = "/v1/worker"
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


# Requests about a machine's data directory. Any of its workers answers, one request at a time.


class Probe(Message, frozen=True):
    """Ask for the MachineState, with its listing."""


class Promise(Message, frozen=True):
    """Refuse lower epochs from now on. Answered by MachineState."""

    epoch: Natural
    leader_id: str
    # Of a published run. It marks a joining directory as taken before its first record arrives.
    settings_hash: Hash | None = None


class Commit(Message, frozen=True):
    """Store a record durably. Answered by MachineState.

    The preceding pages continue the machine's ledger, or replace it if they start at step 0.
    """

    record: CommitRecord
    leader_id: str
    job: Job | None  # None if the machine has it
    manifests: list[bytes]  # those that the machine lacks


class MarkPublished(Message, frozen=True):
    """The record is published. Answered by MachineState."""

    order: tuple[int, int]
    # Only a new save frees older checkpoints: a recomputation may be writing an old step.
    frees_checkpoints: bool = True


class ReadHistory(Message, frozen=True):
    """Answered by ledger pages and HistoryReply."""


class StoreFilePart(Message, frozen=True):
    """Store a part of a file that the next Commit names. Answered by MachineState."""

    file_hash: Hash
    part_index: Natural
    content: bytes = b""  # the Leader leaves it empty, and the server reads it from its store


class ReadFilePart(Message, frozen=True):
    """Answered by FilePart."""

    file_hash: Hash
    part_index: Natural


class FilePart(Message, frozen=True):
    content: bytes


class ReadManifests(Message, frozen=True):
    """Answered by MachineState, with those of the manifests that the machine has."""

    hashes: tuple[Hash, ...]


class MachineState(Message, frozen=True, kw_only=True):
    promised_epoch: Annotated[int, Meta(ge=0, le=MAX_EPOCH)] = 0
    promised_leader_id: str = ""
    settings_hash: Hash | None = None  # from the last Promise
    record: CommitRecord | None = None
    published: CommitRecord | None = None  # the newest record known to be published
    retiring_record: CommitRecord | None = None  # from a Refusal; the machine lacks its ledger
    manifest_hashes: tuple[str, ...] = ()  # those of the record's manifests that are on the disk
    file_hashes: tuple[str, ...] = ()  # of its intact blobs
    partial_part_counts: dict[str, Natural] = {}  # by hash, of those that it is receiving
    listing: dict[int, bytes] | None = None  # chunk_listing rows by step; answers only a Probe
    runs: MachineRuns = MachineRuns()  # likewise
    manifests: tuple[bytes, ...] = ()  # answers only ReadManifests
    defect: CommitDefect | None = None  # answers only a Commit, which was not stored
    is_history_readable: bool = True  # if not, the next Commit must have the job and all entries
    free_byte_count: Natural | None = None  # of the disk; None if unknown
    # The chunk files' size by step, without old archives. Answers a Probe, or if space is low.
    step_byte_counts: dict[int, Natural] = {}
    file_system_id: str | None = None  # equal on the machines that share free_byte_count
    is_restored: bool = False  # the directory was copied or restored since its last publication


class HistoryReply(Message, frozen=True):
    record: CommitRecord
    job: Job
    manifests: dict[str, bytes]


# Coordinator to worker.


class Welcome(Message, frozen=True):
    """Sent on connection and then as the coordinator's heartbeat."""

    failure_timeout_s: float
    heartbeat_interval_s: float  # of the worker's heartbeats
    leader_interval_s: float = 0.0  # between these messages


class Refusal(Message, frozen=True):
    """The worker exits with code 2."""

    message: str
    version: str = UNREPORTED_VERSION  # of the coordinator
    retiring_record: CommitRecord | None = None  # a publication, for a retired machine to store


class ReplaceHistory(Message, frozen=True):
    """The machine's disk id is retired. It renames its history, and restarts with a new one."""


class SwitchRun(Message, frozen=True):
    """Make the machine's current run inactive, and restart its workers."""

    name: str | None  # of the inactive run to continue; None for an empty history


class ConfirmEpoch(Message, frozen=True):
    """Answered by EpochConfirmation, even while a disk request is under way."""

    round_number: int


class Ping(Message, frozen=True):
    """Answered by Pong at once. A worker that owes the answer may become a suspect."""


class Survey(Message, frozen=True):
    """End the current generation and answer with a MemoryReport."""

    generation: Natural


class SendEntries(Message, frozen=True):
    """Answered by ledger pages and EntriesSent."""

    generation: Natural
    first_step: Natural
    last_step: Natural


class Member(Struct, frozen=True, array_like=True):
    machine: str
    host: str
    port: int
    thread_count: int
    computes: bool
    zone: str | None = None


class Fetch(Struct, frozen=True):
    """Chunks to load from one source."""

    source: Literal["memory", "disk", "origin", "initial"]
    address: tuple[str, int] | None  # None for this worker's own machine
    chunk_indices: list[int]
    state_hashes: bytes = b""  # from the manifest, for "disk" and "origin"
    origin_path: str = ""  # for "origin": the checkpoints directory of a bundle or backup


class Detour(Struct, frozen=True, array_like=True):
    """The link between two machines is broken, so their connections pass through a third."""

    machines: tuple[str, str]
    relay_rank: Natural


class Plan(Struct, frozen=True, kw_only=True):
    """What all workers of a generation share."""

    run_id: str
    job: Job
    job_hash: str  # from the commit record
    dataset_path: str | None
    warm_start_path: str | None
    row_maps: tuple[RowMap, ...] = ()  # as in JobPaths; only at step 0
    attempt: Natural = 0  # unique among the run's plans; every link and frame carries it
    members: list[Member]
    holders: bytes  # little-endian int32 ranks, (chunk count, replica count), owner first
    replica_count: int
    collective: Collective
    step: int
    entry: LedgerEntry | None  # of step; None if step 0 has never been computed
    last_step: int
    first_save: FirstSave
    slice_sizes: list[int]  # by rank, from each MemoryState
    archives: ArchiveSchedule
    save_interval_s: float | None
    failure_timeout_s: float
    detours: tuple[Detour, ...] = ()
    recompute_fraction: float = 0.0  # of the steps, in which a second machine checks each slice
    recomputed_steps: tuple[int, ...] = ()  # further such steps
    check_mode: CheckMode = "auto"
    failed_check_count: int = 0  # when it changes, workers replace their weights and buffers


class Start(Message, frozen=True):
    generation: Natural
    plan: bytes  # an encoded Plan, so that it is encoded once for all workers
    rank: int
    memory_action: Literal["keep", "commit", "discard"]  # "commit" adopts the pending update
    fetches: list[Fetch]
    # No record will ever name an existing save of a later step. None if the leader is not sure.
    last_recorded_step: Natural | None = None
    retention: Retention | None = None  # of the published record
    # If it is set, generation trains on. The worker only opens the links of plan, for a later
    # Start with the same attempt, and answers with Prepared.
    preparation_number: Natural | None = None


class RelayedStart(Message, frozen=True):
    """A Start without its plan, which the worker gets from a peer or from a PlanContent."""

    start: Start
    plan_hash: bytes  # the SHA-256 of PlanContent.content
    source: tuple[str, int] | None  # None: a PlanContent follows


class PlanContent(Message, frozen=True):
    content: bytes  # Start.plan, compressed with zlib


class Adopt(Message, frozen=True):
    """A new leader takes over the running generation. The worker repeats its last report.

    Saves up to published_step count as published, unless they end the generation.
    """

    generation: Natural
    published_step: Natural


class Probation(Struct, frozen=True):
    """What a joiner needs to check that it can take part in the next generation."""

    plan: Plan  # of the running generation, without members and holders
    chunk_indices: list[Natural]  # all that the joiner will hold
    member_count: Positive
    retention: Retention | None = None  # the room of other checkpoints counts as free


class Prepare(Message, frozen=True, kw_only=True):
    """Get ready for the successor of generation, which trains on. Answered by Prepared."""

    generation: Natural
    number: Natural  # counts the leader's preparations
    fetches: list[Fetch]  # embedding chunks to prefetch from memory
    probed_addresses: list[tuple[str, int]]
    timeout_s: float  # of each wait for a peer
    probation: Probation | None  # None for a member of generation


class CancelPreparation(Message, frozen=True):
    """Drop the chunks that the last Prepare fetched."""


class EndGeneration(Message, frozen=True):
    """End generation at the next step boundary, without a save. Answered by GenerationEnded."""

    generation: Natural


class Halt(Message, frozen=True):
    """Save at the next step boundary and stop there."""


class CoordinatorStopped(Message, frozen=True):
    """The leader has stopped the job after a signal. The workers wait for another coordinator."""


class CoordinatorExiting(Message, frozen=True):
    """The last message of a planned exit. A leaving machine then does not wait for a restart."""


class Restart(Message, frozen=True):
    """Exit, so that a new process without the memory of this one takes over."""


class Published(Message, frozen=True):
    generation: Natural
    step: Natural
    retention: Retention
    min_save_interval_s: float  # what the leader can sustain; a fixed save interval overrides it


class CopyHistory(Message, frozen=True):
    """Have a non-voter copy the published history from a peer. Answered by HistoryCopied."""

    leader_id: str
    source: tuple[str, int]


class CopyChunks(Message, frozen=True):
    """Repair a checkpoint by copying chunks to this machine's disk. Answered by ChunksCopied."""

    fetches: list[tuple[int, Fetch]]  # by step


class SurplusCopy(Struct, frozen=True, array_like=True):
    step: Natural
    chunk_index: Natural
    addresses: list[tuple[str, int]]  # of the machines that keep their copies


class DeleteSurplus(Message, frozen=True):
    """Delete some of copies, until the disk has free_byte_count. Answered by SurplusDeleted."""

    epoch: Natural
    free_byte_count: Natural
    copies: list[SurplusCopy]
    peers: list[Peer]  # the machines at the addresses of copies


class UploadChunks(Message, frozen=True):
    """Write chunks from this machine's disk to a backup. Answered by ChunksUploaded.

    The first request of an upload_id, also without chunks, keeps step readable until EndUpload.
    """

    upload_id: Annotated[str, Meta(pattern=r"\A[0-9a-f]+\Z")]
    backup_path: str
    step: Natural
    chunks: list[tuple[Natural, bytes]]  # chunk index, state hash


class EndUpload(Message, frozen=True):
    """Abandon what is left of the last UploadChunks."""


class AwaitBackup(Message, frozen=True):
    """The last backup is under way, so a leaving machine restarts its timeout."""


class Peers(Message, frozen=True):
    """Other machines, to which this one hands over if it leaves while there is no leader."""

    machines: list[Peer]
    failure_timeout_s: float


class ConfirmCopies(Message, frozen=True):
    """Have two of peers confirm all that the leaving machine holds. Answered by CopiesConfirmed."""

    number: Natural
    peers: list[Peer]


class Release(Message, frozen=True):
    """The answer to Leaving. Without a handover, the machine checks its copies and vote itself."""

    is_handed_over: bool


class Done(Message, frozen=True):
    """The job has reached a final state. Answered by DoneReceived."""

    exit_code: int


# Worker to coordinator.


class RunningGeneration(Struct, frozen=True):
    """A generation that has published a save, and has neither ended nor been told to halt."""

    number: Natural
    save_step: Natural  # of the newest save that the worker has begun
    plan: bytes  # from rank 0 only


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
    """Rank 0 has finished the generation's first step."""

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


class ListingChanged(Message, frozen=True):
    """The answer to the last Probe may be outdated."""


class DoneReceived(Message, frozen=True):
    """The coordinator may exit without leaving this worker waiting."""


class RequestPlan(Message, frozen=True):
    """The source of a RelayedStart has failed. Answered by PlanContent."""


MachineRequest = (
    Probe
    | Promise
    | Commit
    | MarkPublished
    | ReadHistory
    | ReadManifests
    | StoreFilePart
    | ReadFilePart
)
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
CoordinatorMessage = (
    MachineRequest
    | LedgerPage
    | Welcome
    | Refusal
    | ReplaceHistory
    | SwitchRun
    | ConfirmEpoch
    | Ping
    | Survey
    | SendEntries
    | Start
    | RelayedStart
    | PlanContent
    | CopyHistory
    | Adopt
    | Prepare
    | CancelPreparation
    | EndGeneration
    | Halt
    | Restart
    | CoordinatorStopped
    | CoordinatorExiting
    | Published
    | CopyChunks
    | DeleteSurplus
    | UploadChunks
    | EndUpload
    | AwaitBackup
    | Peers
    | ConfirmCopies
    | Release
    | Done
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
    | ListingChanged
    | DoneReceived
    | RequestPlan
)

encode_message = msgspec.msgpack.encode
# The decoders raise one of DECODE_ERRORS for a malformed message.
decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode
decode_worker_message = msgspec.msgpack.Decoder(WorkerMessage).decode
decode_plan = msgspec.msgpack.Decoder(Plan).decode


def split_pages(entries: Sequence[LedgerEntry]) -> list[LedgerPage]:
    """Cut entries into pages, so that a long ledger does not hold up heartbeats."""
    entry_bytes = len(encode_message(entries[-1:]))  # it grows with the number of tensors
    entry_count = max(1, min(ENTRIES_PER_PAGE, PAGE_BYTES // entry_bytes))
    starts = range(0, len(entries), entry_count)
    return [LedgerPage(list(entries[start : start + entry_count])) for start in starts]
