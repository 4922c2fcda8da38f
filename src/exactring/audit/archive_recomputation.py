"""Recomputing, in the exporting process, an archive of which the run has no readable copy."""

from collections.abc import Callable, Iterator
from contextlib import closing

from exactring.cluster.sizing import count_useful_threads
from exactring.datasets.bitmaps import Bitmaps
from exactring.datasets.source import open_source
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job, JobPaths
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest, split_hashes
from exactring.storage.checkpoints.parent_model import ParentModel
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, History
from exactring.system.resources import count_available_cores


def recompute_archive(
    history: History,
    archive: CheckpointId,
    store: CheckpointStore,
    *,
    previous: CheckpointId | None,
    paths: JobPaths,
    bitmaps: Bitmaps,
) -> None:
    """Add archive to store, by training from previous in store, or else from step 0."""
    job = history.job
    position = (previous.step, history.entries[previous.step].data_cursor) if previous else None
    source = open_source(job, paths.dataset)
    read_master = _open_parent(job, paths) if job.model.warm_start_hash and not previous else None
    with closing(ThreadPool(min(count_available_cores(), count_useful_threads(job)))) as pool:
        trainer = LocalTrainer(job, source, pool, read_master, bitmaps=bitmaps, position=position)
        if previous:
            _load_checkpoint(trainer, store, previous)
        while trainer.step < archive.step:
            trainer.run_step()
    manifest = b"".join(chunk.state_hash for chunk in _export_chunks(trainer))
    if hash_manifest(manifest) != archive.manifest_hash:
        raise MismatchError(f"the recomputed step {archive.step} differs from the published one")
    store.write_chunks(archive.step, _export_chunks(trainer), name="all")
    store.write_manifest(archive.step, manifest)


def _open_parent(job: Job, paths: JobPaths) -> Callable[[int], Int32Array]:
    if paths.warm_start is None:
        raise InputError("step 0 needs the bundle that model.warm_start names; run the job file")
    parent = ParentModel(paths.warm_start, job, Layout(job), paths.row_maps)
    return lambda index: next(iter(parent.read_chunks([index])))


def _load_checkpoint(
    trainer: LocalTrainer, store: CheckpointStore, checkpoint: CheckpointId
) -> None:
    step = checkpoint.step
    if (manifest := store.read_manifest(step, checkpoint.manifest_hash)) is None:
        raise ExactringError(f"{store.directory} has no intact manifest of step {step}")
    for index, state in enumerate(store.read_chunks(step, enumerate(split_hashes(manifest)))):
        if state is None:
            raise ExactringError(f"{store.directory} has no intact chunk {index} of step {step}")
        trainer.load_chunk(index, state)


def _export_chunks(trainer: LocalTrainer) -> Iterator[ChunkState]:
    for index in range(trainer.layout.chunk_count):
        state = trainer.held_state.export_chunk(index).data
        yield ChunkState(index, hash_chunk_state(state), state)
