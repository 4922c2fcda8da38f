"""The parts of a worker that compute its slice of a step. They last as long as the job."""

import functools
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.protocol import Plan
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.cluster.worker.pages.page_windows import Window, is_bulk_slice
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.loading import ChunksUnavailableError
from exactring.datasets.bitmaps import Bitmaps
from exactring.datasets.manifest import RECORDS_NAME
from exactring.datasets.mounts import is_unmounted
from exactring.datasets.shard_cache import delete_cached_shards
from exactring.datasets.source import RecordSource, open_source
from exactring.errors import InputError
from exactring.job.arrays import Batch, Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.object_store import S3Path, StoreUnavailableError, parse_path
from exactring.step.slice_pass import ReadRecords
from exactring.storage.bitmap_cache import delete_cached_bitmaps, load_cached_bitmaps
from exactring.storage.blob_store import Copy
from exactring.storage.directories.machine_record import read_run_entry
from exactring.system import failpoints

SHARD_DIRECTORY = "shards"
# A slow disk is not a stuck one, so the watchdog sees progress at least this often.
_RECORDS_PER_READ_AND_THREAD = 256


class Engine(NamedTuple):
    job: Job
    schedule: Schedule
    source: RecordSource | PagePrefetcher | None  # None unless needs_records
    weights: ComputeWeights
    trainer: SliceTrainer
    resources: Resources
    file_versions: tuple[object, ...] = ()  # of a local dataset, when source was opened

    def open_slice(self, step: int, cursor: int, positions: range, is_own: bool) -> ReadRecords:
        """Return a reader of the records at positions of step, once they are on this machine.

        cursor is the data cursor after the step before. is_own is false for a recomputation.
        """
        source = self.source
        if isinstance(source, PagePrefetcher):
            with self.resources.watchdog.declare_wait("pages"):
                source = (
                    source.wait_for_slice(step, cursor, positions, is_own) if positions else None
                )
        return functools.partial(_read_records, self.resources, source)

    def announce_slice(self, first_step: int, positions: range, is_own: bool) -> None:
        if isinstance(self.source, PagePrefetcher):
            self.source.announce_slice(first_step, positions, is_own)

    def notify_idle_network(self) -> None:
        if isinstance(self.source, PagePrefetcher):
            self.source.notify_idle_network()


def _read_records(resources: Resources, source: RecordSource | None, indices: Int64Array) -> Batch:
    assert source is not None
    pool, parts = resources.pool, []
    size = _RECORDS_PER_READ_AND_THREAD * pool.thread_count
    if isinstance(source, Window):  # it is in memory
        size = max(size, len(indices))
    for start in range(0, len(indices), size):
        with resources.watchdog.watch_operation():
            failpoints.hit("data.read")
            address = pool.get_thread_state_address()
            parts.append(source.read_batch(indices[start : start + size], address))
        resources.watchdog.count_progress()
    if len(parts) == 1:
        return parts[0]
    return Batch._make(map(np.concatenate, zip(*parts, strict=True)))


def get_dataset(settings: WorkerSettings, plan: Plan) -> Path | None:
    return settings.dataset or (parse_path(plan.dataset_path) if plan.dataset_path else None)


def has_bulk_slices(settings: WorkerSettings, plan: Plan) -> bool:
    """Return whether the mean slice is fetched from an object store, without a margin."""
    batch_size = plan.job.global_batch_size
    positions = range(batch_size // max(1, sum(member.computes for member in plan.members)))
    return isinstance(get_dataset(settings, plan), S3Path) and is_bulk_slice(positions, batch_size)


def load_bitmaps(resources: Resources, plan: Plan) -> Bitmaps:
    settings, watchdog = resources.settings, resources.watchdog

    def list_copies(bitmap_hash: str) -> list[Copy]:
        client = CoordinatorClient(",".join(settings.coordinator_urls), settings.credentials)
        return client.list_blob_copies(bitmap_hash)

    directory, dataset = settings.data_directory, get_dataset(settings, plan)
    try:
        with watchdog.declare_wait("peers"):  # each request has its own timeout
            return load_cached_bitmaps(
                directory, plan.job, dataset, list_copies, watchdog.count_progress
            )
    except UnavailableError as error:
        raise ChunksUnavailableError(f"cannot fetch the excluded records: {error}") from error


def delete_caches(data_directory: Path) -> None:
    with suppress(OSError):
        delete_cached_shards(data_directory / SHARD_DIRECTORY)
        delete_cached_bitmaps(data_directory)


def needs_records(settings: WorkerSettings, plan: Plan) -> bool:
    """A generation without a step only verifies and saves, and --data may be the next job's."""
    return settings.computes and plan.step < plan.last_step


def reopen_records(engine: Engine, plan: Plan) -> Engine:
    """Open a local dataset again if it was repaired or replaced, but not while it is absent."""
    settings = engine.resources.settings
    if isinstance(engine.source, PagePrefetcher) or not needs_records(settings, plan):
        return engine
    versions = _read_file_versions(get_dataset(settings, plan))
    if engine.source and versions in (engine.file_versions, ()):
        return engine
    return engine._replace(
        source=_open_records(settings, plan, engine.schedule), file_versions=versions
    )


def _read_file_versions(dataset: Path | None) -> tuple[object, ...]:
    if dataset and not isinstance(dataset, S3Path):
        with suppress(OSError):
            status = (dataset / RECORDS_NAME).stat()
            return status.st_dev, status.st_ino, status.st_mtime_ns
    return ()


def _open_records(
    settings: WorkerSettings, plan: Plan, schedule: Schedule
) -> RecordSource | PagePrefetcher | None:
    if not needs_records(settings, plan):
        return None
    failpoints.hit("data.open")
    dataset = get_dataset(settings, plan)
    if isinstance(dataset, S3Path) and plan.job.synthetic is None:
        directory = settings.data_directory / SHARD_DIRECTORY
        return PagePrefetcher(plan.job, schedule, dataset, directory, settings.max_cache_bytes)
    was_unmounted = _is_unmounted(settings, dataset)
    try:
        return open_source(plan.job, dataset)
    except InputError as error:
        if was_unmounted or _is_unmounted(settings, dataset):
            message = f"cannot read {dataset}, whose file system may be unmounted: {error}"
            raise StoreUnavailableError(message) from error
        raise


def _is_unmounted(settings: WorkerSettings, dataset: Path | None) -> bool:
    """The coordinator has found its own path, and this machine's start has found that of --data."""
    with suppress(OSError):  # open_source reports it
        has_trained = read_run_entry(settings.data_directory).trained_epoch >= 0
        return is_unmounted(dataset, was_read=has_trained, was_found=True)
    return False


def create_engine(
    resources: Resources, plan: Plan, layout: Layout, prefetcher: PagePrefetcher | None = None
) -> Engine:
    """prefetcher is that of the same job's previous engine, which has opened the shard cache."""
    job, schedule = plan.job, Schedule(plan.job, load_bitmaps(resources, plan))
    versions = _read_file_versions(get_dataset(resources.settings, plan))
    source = prefetcher or _open_records(resources.settings, plan, schedule)
    weights = ComputeWeights(layout)
    trainer = SliceTrainer(job, layout, weights, resources.pool)
    trainer.count_progress = resources.watchdog.count_progress
    return Engine(job, schedule, source, weights, trainer, resources, versions)
