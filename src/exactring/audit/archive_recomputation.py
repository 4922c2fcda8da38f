"""Recomputing, in the exporting process, an archive of which the run has no readable copy."""

from collections.abc import Callable, Iterator

from exactring.cluster.sizing import count_useful_threads
from exactring.datasets.source import open_source
from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job, JobPaths
from exactring.kernels.threads import ThreadPool
from exactring.saved_state.sources import ClusterSource
from exactring.step.local_trainer import LocalTrainer
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest
from exactring.storage.checkpoints.parent_model import ParentModel
from exactring.storage.commit_record import CheckpointId, History
from exactring.system.resources import count_available_cores


class ArchiveRecomputer:
    def __init__(self, source: ClusterSource, history: History) -> None:
        self._source, self._history = source, history
        self._pool = ThreadPool(min(count_available_cores(), count_useful_threads(history.job)))
        self._trainer: LocalTrainer | None = None  # at the archive that was computed last

    def close(self) -> None:
        self._pool.close()

    def compute_archive(
        self, archive: CheckpointId, previous: CheckpointId | None
    ) -> tuple[bytes, Iterator[bytes]]:
        """Return its manifest and states, by training from previous, or else from step 0.

        previous is the result of the last call, or a checkpoint that the source has.
        """
        trainer, self._trainer = self._trainer, None
        if trainer is None or previous is None or trainer.step != previous.step:
            del trainer  # so that only one state is in memory
            trainer = self._create_trainer(previous)
        while trainer.step < archive.step:
            trainer.run_step()
        manifest = b"".join(map(hash_chunk_state, _export_states(trainer)))
        if hash_manifest(manifest) != archive.manifest_hash:
            raise MismatchError(
                f"the recomputed step {archive.step} differs from the published one"
            )
        self._trainer = trainer
        return manifest, _export_states(trainer)

    def _create_trainer(self, previous: CheckpointId | None) -> LocalTrainer:
        history, job, paths = self._history, self._history.job, self._source.files.read_paths()
        position = (previous.step, history.entries[previous.step].data_cursor) if previous else None
        bitmaps, records = self._source.open_bitmaps(job), open_source(job, paths.dataset)
        is_warm_start = job.model.warm_start_hash and not previous
        read_master = _open_parent(job, paths) if is_warm_start else None
        trainer = LocalTrainer(
            job, records, self._pool, read_master, bitmaps=bitmaps, position=position
        )
        for item in enumerate(self._source.read_states(history, previous) if previous else ()):
            trainer.load_chunk(*item)
        return trainer


def _open_parent(job: Job, paths: JobPaths) -> Callable[[int], Int32Array]:
    if paths.warm_start is None:
        raise InputError("step 0 needs the bundle that model.warm_start names; run the job file")
    parent = ParentModel(paths.warm_start, job, Layout(job), paths.row_maps)
    return lambda index: next(iter(parent.read_chunks([index])))


def _export_states(trainer: LocalTrainer) -> Iterator[bytes]:
    for index in range(trainer.layout.chunk_count):
        yield trainer.held_state.export_chunk(index).tobytes()
