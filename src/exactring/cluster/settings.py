"""Execution settings. None of them can reach the weights or a published hash."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Literal

from exactring.datasets.package import Package
from exactring.job.hashes import hash_job_settings
from exactring.job.spec import Job, JobPaths, hash_json
from exactring.step.collective.plan import CheckMode, Collective
from exactring.storage.blob_store import BlobStore, open_run_blobs
from exactring.storage.commit_record import CheckpointId
from exactring.storage.ledger.entry import LedgerEntry

DEFAULT_FAILURE_TIMEOUT_S = 5.0
DEFAULT_BACKUP_INTERVAL_S = 300.0
# Below 1, one flipped bit in a worker can publish wrong hashes (docs/internals/integrity.md).
DEFAULT_RECOMPUTE_FRACTION = 1.0
DEFAULT_ARCHIVE_COUNT = 16  # as many intervals of a replay can run at once
MIN_DEFAULT_ARCHIVE_INTERVAL = 1000


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    """The options that `train`, `replay` and `coordinator` share."""

    min_workers: int = 1
    until_step: int | None = None
    # "all" is the textbook ring all-reduce. It is off because it sends about twice the bytes and
    # every worker holds all state; use it as a baseline (journal/sharded-state.md).
    replicas: int | Literal["all"] = 3
    # Further disks for a recent checkpoint and the archives. None: 1 to 3, by the state's size.
    spare_copies: int | None = None
    failure_timeout_s: float = DEFAULT_FAILURE_TIMEOUT_S  # every other timeout derives from it
    save_interval_s: float | None = None  # None: as often as is cheap, and at least every 30 s
    archive_interval: int | None = None  # None: see build_archive_schedule and control.archives
    # Bounds what the loss of every machine costs. It is off because only the user knows a
    # directory or object store that outlives the cluster (journal/backups.md).
    backup_path: Path | None = None
    backup_interval_s: float = DEFAULT_BACKUP_INTERVAL_S
    # Retires absent voters without an operator. It is off because only the user knows when a
    # machine will not return; set it in an unattended job (journal/unattended-coordinator.md).
    retire_after_s: float | None = None
    # "direct" has fewer hops and more links than the rings, and is about as fast; try it where
    # latency is high (journal/striped-rings.md). "flat-ring" is one ring over all workers. It is
    # off because it pays 2(N-1) hop latencies; use it as a baseline (journal/ring-shape.md).
    collective: Collective = "ring"
    # The share of the steps whose rows a second machine recomputes.
    recompute_fraction: float = DEFAULT_RECOMPUTE_FRACTION
    # "auto" chooses by a cost model with fixed rates. Force "paired", which sends half of the sums,
    # on a slow network, and "overlapped" on machines of unequal speed (journal/checked-step.md).
    check_mode: CheckMode = "auto"

    def count_replicas(self, machine_count: int, holder_count: int) -> int:
        """Return the copies of a chunk that holder_count workers or disks keep."""
        return holder_count if self.replicas == "all" else min(self.replicas, machine_count)


@dataclass(frozen=True)
class Origin:
    """A bundle's or backup's checkpoint from which a new run starts instead of step 0."""

    step: int
    manifest: bytes
    checkpoint_directory: Path  # every worker can read it, with open_checkpoints
    # The manifests of its earlier archives by step. A resumed run copies them to its machines.
    archives: dict[int, bytes] = field(default_factory=dict)
    lost_archives: tuple[CheckpointId, ...] = ()  # damaged there, so the run recomputes them
    run_id: str | None = None  # that readers see; None: a new one


@dataclass(frozen=True)
class ReplayedBundle:
    """The bundle of a replay as it was verified. Its directory may be replaced afterwards."""

    bundle_hash: str
    checkpoints: tuple[CheckpointId, ...]
    checkpoint_directory: Path


@dataclass(frozen=True, kw_only=True)
class IntervalSettings:
    """A replay whose intervals between checkpoints run side by side, each on one machine."""

    checkpoints: tuple[CheckpointId, ...]  # all of the bundle
    checkpoint_directory: Path  # the bundle's CheckpointStore
    max_parallel_count: int
    is_one_host: bool  # that host runs max_parallel_count intervals, and keeps their checkpoints


@dataclass(frozen=True, kw_only=True)
class RunSettings:
    """Everything that the coordinator's decisions depend on."""

    job: Job
    paths: JobPaths = field(default_factory=JobPaths)
    options: RunOptions = field(default_factory=RunOptions)
    # A bundle's entries from step 0. Each recomputed step is compared with its entry.
    expected_ledger: tuple[LedgerEntry, ...] = ()
    origin: Origin | None = None  # requires expected_ledger to reach origin.step
    expected_machines: tuple[str, ...] = ()  # `train` knows them, so start-up need not guess
    replay_id: str | None = None  # keeps a replay from adopting the run that it should check
    replayed_bundle: ReplayedBundle | None = None
    intervals: IntervalSettings | None = None  # None: one ring computes all steps in order
    validation_inputs: tuple[Path, ...] = ()  # evaluated at list_validation_steps
    lineage: bytes = b""  # opaque: the coordinator stores it for `export`
    excluded_values: bytes = b""  # those of lineage that come from the job file
    package: Package | None = None  # for a new run; a stored run keeps its own
    resumed_backup: Path | None = None  # it has the blobs of lineage and package
    job_file_hash: str | None = None  # of a backup's path, or of a job file with a dataset in S3
    is_restored: bool = False  # from the run directory, because the object store is down
    # If it is restored instead of read from a backup: the step that the machines' run must have.
    required_step: int | None = None
    # From a second load of job, or from its bundle or backup. The coordinator compares them.
    loaded_job_hash: str | None = None

    def hash_settings(self) -> str:
        """Return what a coordinator without a history recognizes its run's directories by."""
        job_hash = hash_job_settings(self.job)
        return job_hash if self.replay_id is None else hash_json([job_hash, self.replay_id])


@dataclass(frozen=True)
class ArchiveSchedule:
    """The steps whose checkpoints are never deleted."""

    interval: int
    extra_steps: tuple[int, ...] = ()
    compared_steps: frozenset[int] = frozenset()  # a replay saves these too, but need not keep them

    def includes_step(self, step: int) -> bool:
        """Return whether step must be saved and published before the next one is computed."""
        return step in self.compared_steps or self.retains_step(step)

    def retains_step(self, step: int) -> bool:
        return step in self.extra_steps or (step > 0 and step % self.interval == 0)


def _compute_archive_interval(step_count: int) -> int:
    return max(MIN_DEFAULT_ARCHIVE_INTERVAL, -(-step_count // DEFAULT_ARCHIVE_COUNT))


def list_validation_steps(step_count: int) -> list[int]:
    """Return at most DEFAULT_ARCHIVE_COUNT steps, among which are all default archives.

    The best step must not change between releases, so neither may these steps.
    """
    archive_interval = _compute_archive_interval(step_count)
    candidates = range(max(1, -(-step_count // DEFAULT_ARCHIVE_COUNT)), archive_interval + 1)
    interval = next(item for item in candidates if archive_interval % item == 0)
    return [*range(interval, step_count, interval), step_count]


def build_archive_schedule(run: RunSettings, archives_origin: bool = True) -> ArchiveSchedule:
    """Archive every interval, the last step, and a first step that cannot be recomputed."""
    job, steps = run.job, {run.job.steps}
    if job.model.warm_start_hash is not None:
        steps.add(0)
    if archives_origin and run.origin and run.origin.step:
        steps.add(run.origin.step)
    if run.validation_inputs:
        steps.update(list_validation_steps(job.steps))
    compared = run.replayed_bundle.checkpoints if run.replayed_bundle else ()
    return ArchiveSchedule(
        run.options.archive_interval or _compute_archive_interval(job.steps),
        tuple(sorted(steps)),
        frozenset(item.step for item in compared),
    )


@dataclass(frozen=True)
class ExportReported:
    """A bundle of the run has been written, with the checkpoints of these steps."""

    run_id: str
    job_hash: str
    lineage_hash: str
    checkpoint_steps: tuple[int, ...]


@dataclass(frozen=True)
class BundleOutput:
    """Where a coordinator exports the finished job, before it lets the workers exit."""

    directory: Path
    signing_key: bytes = field(repr=False)  # empty for an unsigned bundle
    is_written: bool = False  # by an earlier start, which has left a backup or a record to write
    is_backup_complete: bool = False  # only the record of the export is left, which is optional
    result_lines: tuple[bytes, ...] = ()  # the validation results of that bundle
    report: ExportReported | None = None  # of that bundle
    # If directory did not answer at the start: raises InputError unless it can take the bundle.
    deferred_check: Callable[[], object] | None = None
    # Set if a signal has ended the coordinator, which then may not have released the workers.
    has_stop_signal: threading.Event = field(default_factory=threading.Event)
    # The version of each file when this process last verified the bundle; empty before that.
    verified_versions: dict[Path, object] = field(default_factory=dict)


@dataclass(frozen=True, kw_only=True)
class CoordinatorSettings:
    run: RunSettings
    run_directory: Path
    host: str
    port: int
    store_url: str | None = None  # None: SQLite in run_directory
    credentials: Path | None = None
    exit_when_done: bool = False
    output: BundleOutput | None = None
    hash_validation_rows: Callable[[], str] | None = None  # encodes all rows of --validate
    started_at_unix_s: float | None = None  # of the process, before it loaded the job
    job_path: Path | None = None  # of the job file

    @cached_property
    def blob_store(self) -> BlobStore:
        return open_run_blobs(self.run_directory.absolute())


@dataclass(frozen=True, kw_only=True)
class WorkerSettings:
    coordinator_urls: tuple[str, ...]
    data_directory: Path
    machine: str
    zone: str | None = None  # machines of one zone may fail together
    is_preemptible: bool = False  # it may vanish with all other such machines
    worker_index: int = 0
    machine_worker_count: int = 1
    thread_count: int = 1
    computes: bool = True  # False: a holder only
    host: str = "127.0.0.1"
    port: int = 0
    advertised_host: str | None = "127.0.0.1"  # None: chosen once a coordinator resolves
    follows_route: bool = False  # advertised_host holds only while this machine has that address
    dataset: Path | None = None  # overrides the coordinator's path
    max_cache_bytes: int | None = None  # for dataset shards; None: half of the free disk space
    credentials: Path | None = None
    exit_when_done: bool = False


def choose_recompute_fraction(fraction: float | None, is_replay: bool) -> float:
    """A replay is itself the second computation, and repeats a step that differs with checks."""
    if fraction is not None:
        return fraction
    return 0.0 if is_replay else DEFAULT_RECOMPUTE_FRACTION
