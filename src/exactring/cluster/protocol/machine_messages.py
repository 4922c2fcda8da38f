"""Requests about a machine's data directory. Any of its workers answers, one request at a time."""

# ruff: noqa: RUF012  (msgspec copies an empty default for each instance)
from typing import Annotated

from msgspec import Meta

from exactring.cluster.protocol.base import MAX_EPOCH, Message
from exactring.job.spec import Job
from exactring.storage.commit_defects import CommitDefect
from exactring.storage.commit_record import (
    CommitRecord,
    Hash,
    Natural,
)
from exactring.storage.directories.run_descriptions import MachineRuns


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
    stop_age_s: float | None = None  # of record's stop, if the leader knows it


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
    # Published, but the machine lacks its ledger: from a Refusal, or from before a restore.
    retiring_record: CommitRecord | None = None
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
    stop_age_s: float | None = None  # of record's stop, by this machine's own clocks


class HistoryReply(Message, frozen=True):
    record: CommitRecord
    job: Job
    manifests: dict[str, bytes]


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
