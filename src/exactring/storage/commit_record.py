"""The commit record: what the machines of a run have agreed is saved."""

import hashlib
from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from exactring.job.spec import Job
from exactring.storage.ledger.entry import LedgerEntry

Hash = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Natural = Annotated[int, Meta(ge=0, le=2**63 - 1)]
EMPTY_HASH = hashlib.sha256().hexdigest()
MAX_FORMER_URL_COUNT = 4  # each costs the machines a request every second


class MachineId(Struct, frozen=True, order=True):
    name: str
    disk_id: str


Membership = tuple[MachineId, ...]


class RestoreMarker(Struct, frozen=True):
    """A file of directories/restore_markers.py."""

    name: str
    ctime_ns: int


class CheckpointId(Struct, frozen=True):
    step: Natural
    manifest_hash: Hash


class Shard(Struct, frozen=True):
    """A file of a backup, with the states of some chunks of one step."""

    name: Annotated[str, Meta(pattern=r"\A[0-9a-f-]+\.shard\Z")]
    chunks: list[tuple[Natural, Natural]]  # chunk index and byte count, in the file's order

    @property
    def byte_count(self) -> int:
        return sum(byte_count for _, byte_count in self.chunks)


class LostHead(Struct, frozen=True):
    """A published step whose ledger entries were lost with all voters, and are being recomputed."""

    step: Natural
    chain_hash: Hash


class UnconfirmedVoters(Struct, frozen=True):
    """Absent voters that a leader has skipped without proof that they know no later step."""

    order: tuple[Natural, Natural]  # of the last known record that readers may have seen
    members: Membership
    required_count: Natural  # of the members whose answers are that proof
    has_unknown_saves: bool  # retiring them needs --accept-unknown-saves


class Coordination(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the leaders of other control stores must know of a record's leader and its workers."""

    backup_path: str | None = None  # --backup
    store_url: str | None = None  # --store
    output_path: str | None = None  # --output, if this leader or an earlier one has no --backup
    has_retire_after: bool = False  # this leader or an earlier one has --retire-after
    has_earlier_store: bool = False  # a leader has taken over without the last publication
    urls: tuple[str, ...] = ()  # the --coordinator URLs of the workers that have several
    former_urls: tuple[str, ...] = ()  # those that workers listed before a restart, the latest last
    replaced_run_ids: tuple[str, ...] = ()  # those that the backup had when this run began
    confirmed_job_hash: Hash | None = None  # if the record is withheld: the last that readers saw

    @property
    def checks_backup(self) -> bool:
        """An earlier store may finish the job without these voters, and writes a voter record."""
        has_voter_records = bool(self.backup_path or self.output_path)
        return has_voter_records and self.has_retire_after and self.has_earlier_store


class Failure(Struct, frozen=True):
    exit_code: int
    message: str


FindingKind = Literal[
    "unusable",  # it cannot work now: its disk, its history, its data or its probation has failed
    "hung",  # the same, and reported again at least once per failure timeout while that holds
    "error",  # an unexpected exception
    "broken_links",
    "late_sender",  # the suspect of a generation in which all workers waited
    "flapping",  # it was lost as a member or in its probation
    "slow",
    "wrong_result",  # an integrity check has shown its values to be wrong
]


class Blame(Struct, frozen=True, kw_only=True):
    """A machine's history in the quarantine policy, as of its last stored finding."""

    machine: MachineId
    kind: FindingKind
    reason: str
    blame: float
    at_unix_s: float
    quarantine_s: float  # 0 if the finding started none


class Retention(Struct, frozen=True):
    """The checkpoints that a machine keeps: every step from first_step on, and steps."""

    first_step: Natural
    steps: tuple[Natural, ...]  # those that the record names


class DeletedRun(Struct, frozen=True, order=True):
    """A tombstone: the last published step of an exported run that a machine has deleted."""

    step: Natural
    chain_hash: Hash
    job_hash: Hash
    finished_job_hashes: tuple[Hash, ...] = ()  # its revisions, if it has reached its last step


class RetainedRun(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The head and the voters of a run, as the record of another run lists them."""

    run_id: str
    settings_hash: Hash
    job_hashes: Annotated[tuple[Hash, ...], Meta(min_length=1)]
    step: Natural
    chain_hash: Hash
    record_order: tuple[Natural, Natural]  # of the run's own record with that head
    holders: Membership = ()  # the voters of that record, unless the run was exported
    is_finished: bool = False
    deletion: DeletedRun | None = None
    published_step: Natural = 0  # the highest that is known to be published
    unconfirmed: tuple[UnconfirmedVoters, ...] = ()
    # The rest is as in CommitRecord. An adopted run takes it from the listing record, and has
    # only the predecessors of which no write quorum is known to have stored the adoption.
    order: tuple[Natural, Natural] = (0, 0)
    members: Membership = ()
    predecessors: tuple[Membership, ...] = ()
    zone_members: tuple[Membership, ...] = ()
    retired_disk_ids: tuple[str, ...] = ()

    @property
    def is_adopted(self) -> bool:
        return not self.members

    @property
    def needs_voters(self) -> bool:
        """Whether no bundle is known to have the run."""
        return bool(self.holders) and self.deletion is None


class CommitRecord(Struct, frozen=True, kw_only=True):
    run_id: str
    epoch: Natural
    sequence: Natural  # counts the records of one epoch
    members: Membership  # the voters; all of them store the record before it is published
    machine_count: Natural = 0  # of the usable machines at the last save, voters or not
    is_first: bool = False  # written before anything of the run was known to be published
    # Memberships that this record replaces. They matter until it is known to be published.
    predecessors: tuple[Membership, ...] = ()
    absent: Membership = ()  # some lost machines, which the status goes on naming until retired
    # If zones leave fewer than five voters: some machines of each zone, its voters first.
    zone_members: tuple[Membership, ...] = ()
    has_stable_machines: bool = False  # three that are not preemptible have been usable at once
    retired_disk_ids: tuple[str, ...] = ()
    blames: tuple[Blame, ...] = ()
    retained_runs: tuple[RetainedRun, ...] = ()  # the other runs of the machines, oldest first
    settings_hash: Hash
    job_hashes: Annotated[
        tuple[Hash, ...], Meta(min_length=1)
    ]  # every revision, the current one last
    # Blobs. The voters store those of list_revision_blobs.
    lineage_hash: Hash | None = None  # None in the records of earlier releases
    values_hash: Hash = EMPTY_HASH  # of the job file's exclusions by value
    exclusion_hashes: tuple[Hash, ...] = ()  # of the lists of keys that the lineage names
    package_hash: Hash | None = None  # of the first start; None for synthetic data
    sidecar_hashes: tuple[Hash, ...] = ()  # of the package's files outside the dataset hash
    paths_hash: Hash | None = None  # of a warm start's parent path and row maps
    dataset_path: str | None = None  # where the leader has found the dataset
    is_resumed: bool | None = None  # the run began from a bundle or backup; None if unknown
    resumed_step: Natural | None = None  # the step of that bundle or backup
    step: Natural
    data_cursor: Natural
    chain_hash: Hash
    # The last two saves and the head's, in step order.
    recent_saves: Annotated[tuple[CheckpointId, ...], Meta(min_length=1)]
    archives: tuple[CheckpointId, ...] = ()
    # At most two recent saves that also have copies on non-holders, in the order of their choice.
    spare_saves: tuple[CheckpointId, ...] = ()
    pinned_saves: tuple[CheckpointId, ...] = ()  # readers are copying them
    lost_head: LostHead | None = None  # readers get no head until step has reached it
    unconfirmed: tuple[UnconfirmedVoters, ...] = ()  # readers get no head while there are any
    coordination: Coordination = Coordination()
    resumed_run_id: str | None = None  # set when a run resumes on outdated disks
    exported_step: Natural | None = None  # if it equals step, a bundle has all of the ended run
    stopped_at_unix_s: float | None = None  # set by `stop`; a coordinator started later resumes
    stop_process_ids: tuple[str, ...] = ()  # of coordinators that were running before that stop
    until_step: Natural | None = None  # its leader's --until-step
    failure: Failure | None = None  # an overflow, which every rerun would repeat

    @property
    def is_stopped(self) -> bool:
        """Whether a stop, a failure or until_step ends the run until a later leader resumes it."""
        has_until_step = self.until_step is not None and self.step >= self.until_step
        return has_until_step or self.failure is not None or self.stopped_at_unix_s is not None

    @property
    def public_run_id(self) -> str:
        """The run_id that readers see. Data directories know the run by run_id."""
        return self.resumed_run_id or self.run_id

    @property
    def order(self) -> tuple[int, int]:
        return self.epoch, self.sequence

    @property
    def file_hashes(self) -> tuple[str, ...]:
        """The hashes of the small blobs, which go with every copy of the history."""
        hashes = self.lineage_hash, self.values_hash, self.package_hash, *self.sidecar_hashes
        return tuple(item for item in hashes if item and item != EMPTY_HASH)

    @property
    def head_step(self) -> int:
        """The step below which no reader may be answered once this record is published."""
        return self.lost_head.step if self.lost_head else self.step

    @property
    def checkpoints(self) -> list[CheckpointId]:
        """The retained checkpoints up to step, in step order."""
        kept = (item for item in self.spare_saves + self.pinned_saves if item.step <= self.step)
        return sorted({*self.archives, *kept, *self.recent_saves}, key=lambda c: c.step)

    @property
    def retention(self) -> Retention:
        first_step = min(item.step for item in self.recent_saves)
        return Retention(first_step, tuple(item.step for item in self.checkpoints))


class History(Struct, frozen=True):
    """A record with everything that it refers to, except chunks."""

    record: CommitRecord
    job: Job
    entries: list[LedgerEntry]  # steps 0 to record.step
    manifests: dict[str, bytes]  # by manifest hash


def merge_former_urls(*urls: str) -> tuple[str, ...]:
    return tuple(dict.fromkeys(urls))[-MAX_FORMER_URL_COUNT:]


def hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def list_revision_blobs(record: CommitRecord, job: Job) -> list[str]:
    """Return the hashes of the blobs that a dataset with the job's hash need not have."""
    bitmap_hashes = filter(None, (item.bitmap_hash for item in job.exclusions))
    return sorted({*record.file_hashes, *record.exclusion_hashes, *bitmap_hashes})


def find_first_missing_step(stored: CommitRecord | None, entries: Sequence[LedgerEntry]) -> int:
    """Return the first of entries, which start at step 0, that the holder of stored lacks."""
    if stored is None or stored.step >= len(entries):
        return 0
    return stored.step + 1 if entries[stored.step].chain_hash == stored.chain_hash else 0


def continues_record(history: History, record: CommitRecord) -> bool:
    """Return whether history includes record's job revision and its ledger."""
    has_revision = record.job_hashes[-1] in history.record.job_hashes
    is_recomputing = history.record.step < record.step <= history.record.head_step
    return has_revision and (is_recomputing or find_first_missing_step(record, history.entries) > 0)
