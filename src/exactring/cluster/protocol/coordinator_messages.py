"""Messages from the coordinator to a worker."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from exactring.cluster.protocol.base import FirstSave, LedgerPage, Message, Positive
from exactring.cluster.protocol.machine_messages import MachineRequest
from exactring.cluster.settings import ArchiveSchedule
from exactring.job.spec import Job, RowMap
from exactring.step.collective.plan import CheckMode, Collective
from exactring.storage.commit_record import (
    CommitRecord,
    Natural,
    Retention,
)
from exactring.storage.directories.machine_record import JobSpace, Peer
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.version import UNREPORTED_VERSION

MAX_SAVE_INTERVAL_S = 30.0  # if Plan.save_interval_s is None


class Welcome(Message, frozen=True):
    """Sent on connection and then as the coordinator's heartbeat."""

    failure_timeout_s: float
    heartbeat_interval_s: float  # of the worker's heartbeats
    leader_interval_s: float = 0.0  # between these messages
    probes_disk: bool = False  # some machine's disk has begun to stall, and others may share it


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
    member_addresses: tuple[tuple[str, int], ...] = ()  # from which it may request pages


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


class RequestSave(Message, frozen=True):
    """Save at the next step boundary, unless generation has begun a save after after_step."""

    generation: Natural
    after_step: int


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
    duration_s: float = 0.0  # over which the copies are spread, unless EndCopyPacing arrives


class EndCopyPacing(Message, frozen=True):
    """Finish the current CopyChunks at full speed."""

    is_cancelled: bool = False  # its checkpoints are no longer retained, so it copies no more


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
    job_space: JobSpace | None = None  # for the handovers that it receives then


class SpaceReserve(Struct, frozen=True):
    """What the current job still needs on each disk. It is all 0 once the job has finished."""

    save_byte_count: Natural = 0  # a machine's share of one save
    later_byte_count: Natural = 0  # its share of the later archives and of the spare saves
    stable_byte_count: Natural = 0  # a stable machine's further copies of those


class ConfirmCopies(Message, frozen=True):
    """Have two of peers confirm all that the leaving machine holds. Answered by CopiesConfirmed."""

    number: Natural
    peers: list[Peer]
    reserve: SpaceReserve = SpaceReserve()


class RestoreCopies(Message, frozen=True):
    """Make the missing copies of this machine's inactive runs. Answered by CopiesRestored."""

    number: Natural
    peers: list[Peer]  # this machine among them
    reserve: SpaceReserve


class Release(Message, frozen=True):
    """The answer to Leaving. Without a handover, the machine checks its copies and vote itself."""

    is_handed_over: bool


class Done(Message, frozen=True):
    """The job has reached a final state. Answered by DoneReceived."""

    exit_code: int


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
    | RequestSave
    | Halt
    | Restart
    | CoordinatorStopped
    | CoordinatorExiting
    | Published
    | CopyChunks
    | EndCopyPacing
    | DeleteSurplus
    | UploadChunks
    | EndUpload
    | AwaitBackup
    | Peers
    | ConfirmCopies
    | RestoreCopies
    | Release
    | Done
)
