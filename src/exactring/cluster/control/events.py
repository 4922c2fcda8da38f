"""What the server tells the Leader, and what the Leader asks of the server.

The server creates one Leader for each term of leadership, closes all worker connections when the
term ends, and performs the actions in the order given.
"""

from dataclasses import dataclass, field

from exactring.cluster.consensus.run_evidence import RunEvidence
from exactring.cluster.control.commands import Commands
from exactring.cluster.protocol import CoordinatorMessage, StoreFilePart, WorkerMessage
from exactring.cluster.settings import ExportReported as ExportReported
from exactring.storage.commit_record import CommitRecord, Coordination, History

TICK_INTERVAL_S = 0.05
RECONNECTION_WAIT_S = 1.25  # exceeds the delay between a waiting worker's attempts, for every T


@dataclass(frozen=True, kw_only=True)
class Term:
    """What a new leader knows before it hears from a machine."""

    leader_id: str  # random; also the run id if the run is new
    stored_record: CommitRecord | None  # the last published one, from the control store
    stored_epoch: int  # the highest that a leader has recorded in the control store
    mirror: History | None  # the coordinator's own copy of the last history that it published
    is_exclusive: bool  # no other coordinator can use the store, as with SQLite
    process_started_at_unix_s: float
    process_id: str = ""  # random; other coordinators read it
    coordination: Coordination = field(default_factory=Coordination)  # of this coordinator alone
    started_at_unix_s: float = 0.0  # of the term
    reconnection_wait_s: float = 0.0  # after it, every running worker has tried to connect
    # This process has led the run or followed its leader, so it may have missed an edit.
    may_be_outdated: bool = False
    # The last known record, with the hashes that an earlier release had only as files.
    converted_record: CommitRecord | None = None
    commands: Commands = field(default_factory=Commands)  # that earlier terms have confirmed
    is_store_restored: bool = False  # the store is in a copy of the coordinator's directory
    evidence: RunEvidence = field(default_factory=RunEvidence)  # shared by the terms of a process
    earlier_stops: tuple[float, ...] = ()  # the store had them before this process started
    has_late_stop_read: bool = False  # the store was down then, so clocks chose earlier_stops


@dataclass(frozen=True)
class Received:
    connection_id: int
    message: WorkerMessage


@dataclass(frozen=True)
class Disconnected:
    connection_id: int


@dataclass(frozen=True)
class Tick:
    """Sent every TICK_INTERVAL_S."""


@dataclass(frozen=True)
class Recorded:
    """The last Record action has succeeded. If it fails, the server ends the term."""


@dataclass(frozen=True)
class EpochRecorded:
    """The last RecordEpoch action has succeeded. If it fails, the server ends the term."""


@dataclass(frozen=True)
class LeaseChecked:
    """The last CheckLease action has ended. If the lease is lost, the server ends the term."""

    is_held: bool = True  # False if the store or the backup did not answer


@dataclass(frozen=True)
class BlobsLoaded:
    """The last LoadBlobs action has succeeded. If it fails, the server ends the term."""

    intact_hashes: frozenset[str]
    documents: dict[str, bytes]  # by hash


@dataclass(frozen=True)
class ReadRequested:
    """A reader is waiting for the AnswerRead with this request_id."""

    request_id: int


@dataclass(frozen=True)
class StopRequested:
    at_unix_s: float | None  # None on SIGTERM: another leader may resume the job at once


@dataclass(frozen=True)
class RetireRequested:
    machine_names: tuple[str, ...]  # the server checks them against Leader.list_machine_names
    accepts_unknown_saves: bool = False  # see Leader.find_retirement_problem


@dataclass(frozen=True)
class MachinesOverdue:
    """These of Leader.list_blocking_machines have blocked the job for --retire-after."""

    machine_names: tuple[str, ...]


Event = (
    Received
    | Disconnected
    | Tick
    | Recorded
    | EpochRecorded
    | LeaseChecked
    | BlobsLoaded
    | ReadRequested
    | StopRequested
    | RetireRequested
    | MachinesOverdue
    | ExportReported
)


@dataclass(frozen=True)
class Send:
    connection_id: int
    message: CoordinatorMessage


@dataclass(frozen=True)
class Close:
    """Close the connection after what was sent to it."""

    connection_id: int


@dataclass(frozen=True)
class Record:
    """Write history.record to the store, then history to the coordinator's copy.

    At most one is under way, and history does not change meanwhile. Answer with Recorded.
    """

    history: History


@dataclass(frozen=True)
class LoadBlobs:
    """Store part, and answer with BlobsLoaded: which of hashes the coordinator's store has."""

    hashes: tuple[str, ...]
    document_hashes: tuple[str, ...]  # those whose content the Leader needs
    part: StoreFilePart | None
    searches_inputs: bool  # first restore the missing ones from the dataset, bundle or backup


@dataclass(frozen=True)
class StoreBlob:
    """Add content to the coordinator's store before any later action reads that."""

    content: bytes


@dataclass(frozen=True)
class RecordEpoch:
    """Write epoch to the store, so that no later leader uses it. Answer with EpochRecorded."""

    epoch: int


@dataclass(frozen=True)
class CheckLease:
    """Read from a shared store that this term still holds the lease. Answer with LeaseChecked.

    With Leader.checks_backup, also read there that no other leader has finished the job.
    """


@dataclass(frozen=True)
class AnswerRead:
    """Answer now from Leader.get_status(is_confirmed) and, if confirmed, Leader.published."""

    request_id: int
    is_confirmed: bool


@dataclass(frozen=True)
class Log:
    """Append to the event log."""

    event: str
    fields: dict[str, object]


@dataclass(frozen=True)
class PrepareSavedEvent:
    """Keep the fields of the next `saved` event, in case the term ends after the publication."""

    chain_hash: str
    fields: dict[str, object]


@dataclass(frozen=True)
class Resign:
    """End the term and stand for election again."""

    reason: str


Action = (
    Send
    | Close
    | Record
    | LoadBlobs
    | StoreBlob
    | RecordEpoch
    | CheckLease
    | AnswerRead
    | Log
    | PrepareSavedEvent
    | Resign
)
