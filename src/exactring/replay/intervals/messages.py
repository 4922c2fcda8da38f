"""What a machine and the coordinator of an interval replay exchange, as MessagePack over HTTP.

A machine reports all that it runs, and the reply lists all that it should run. So a lost message
and a restart of either side need no recovery of their own.
"""

from typing import Annotated

from msgspec import Meta, Struct

from exactring.cluster.protocol import Peer, Peers
from exactring.job.spec import Job
from exactring.storage.commit_record import CheckpointId, Hash, MachineId, Natural
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.version import UNREPORTED_VERSION

REPORT_PATH = "/v1/intervals/report"
INPUT_PATH = "/v1/intervals/input"
CHUNKS_PATH = "/v1/intervals/chunks"
PEERS_PATH = "/v1/intervals/peers"
CHUNKS_PER_REQUEST = 32  # at most 16 MiB


class Task(Struct, frozen=True):
    """Recompute steps start_step + 1 to stop_step."""

    start_step: Natural
    stop_step: Natural
    replay_hash: Hash  # of the ledger and the checkpoints, so that no other replay's report counts
    attempt: Natural  # the count of mismatches reported for this interval


class Snapshot(Struct, frozen=True):
    """The recomputed state of step. All steps of the task up to it match the ledger."""

    step: Natural
    manifest: bytes


class Mismatch(Struct, frozen=True):
    step: Natural
    message: str
    digest: str  # of the recomputed values; equal digests confirm each other


class TaskReport(Struct, frozen=True):
    task: Task
    step: Natural = 0  # the last step that matched; 0 until the first one
    snapshot: Snapshot | None = None  # repeated until a reply arrives
    mismatch: Mismatch | None = None
    is_running: bool = True
    problem: str | None = None  # the error of a request that the runner is repeating


class MachineReport(Struct, frozen=True, kw_only=True):
    machine: MachineId
    worker_count: Natural
    thread_count: Natural  # of all its workers; 0 takes no new task
    memory_bytes: Natural
    tasks: list[TaskReport]
    input_error: str | None = None  # with which the machine exits after this report
    protocol_version: int | None = None  # set by IntervalClient; earlier releases send none
    version: str = UNREPORTED_VERSION  # likewise


class Assignment(Struct, frozen=True):
    task: Task
    thread_count: Annotated[int, Meta(ge=1)]
    snapshot_id: CheckpointId | None  # on this machine's disk; a new runner continues from it


class Reply(Struct, frozen=True, kw_only=True):
    assignments: list[Assignment]
    retained_steps: list[int]  # the machine may delete its other snapshots
    poll_interval_s: float
    is_stopping: bool  # every runner writes a snapshot and exits
    is_done: bool


class PeerReport(Struct, frozen=True):
    peer: Peer
    is_leaving: bool


class PeerReply(Struct, frozen=True):
    peers: Peers | None  # None until every running machine has had time to report
    report_interval_s: float


class TaskInput(Struct, frozen=True, kw_only=True):
    job: Job
    dataset_path: str | None
    entries: list[LedgerEntry]  # of start_step to stop_step
    origin_manifest: bytes | None  # None: the job's own initial weights
    checkpoint_path: str  # the bundle's checkpoints, which a machine need not be able to read
    stores_last_step: bool  # otherwise the last snapshot is only hashed
    requires_last_step: bool  # readers of the run directory need it, so its write may not fail
    failure_timeout_s: float
    save_interval_s: float | None
