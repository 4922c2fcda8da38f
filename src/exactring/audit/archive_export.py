"""Putting every archive of a run into its bundle: by copying, or else by recomputing."""

import errno
import logging

from exactring.cluster.client import UnavailableError, UnreachableError
from exactring.cluster.run_reader import RunReader
from exactring.errors import InputError
from exactring.object_store.transient_errors import is_transient_error
from exactring.saved_state.chunk_reader import ChunkUnavailableError
from exactring.saved_state.sources import ClusterSource
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, History
from exactring.system.background import ThreadExecutor

COPY_THREAD_COUNT = 4
_logger = logging.getLogger(__name__)


def export_archives(
    source: ClusterSource, reader: RunReader, history: History, store: CheckpointStore
) -> tuple[list[CheckpointId], list[str]]:
    """Add the archives before the head to store. Return them, and why any other is absent."""

    def copy_archive(archive: CheckpointId) -> Exception | None:
        try:
            source.copy_checkpoint(history, archive, store)
        except UnreachableError:
            raise
        except (ChunkUnavailableError, UnavailableError, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            return error
        return None

    def replace_archive(archive: CheckpointId, previous: CheckpointId | None) -> None:
        from exactring.audit.archive_recomputation import recompute_archive  # loads the kernels

        paths, bitmaps = source.files.read_paths(), source.open_bitmaps(history.job)
        recompute_archive(history, archive, store, previous=previous, paths=paths, bitmaps=bitmaps)

    archives = [item for item in history.record.archives if item.step < history.record.step]
    with ThreadExecutor(COPY_THREAD_COUNT) as executor:
        copy_errors = list(executor.map(copy_archive, archives))
    stored: list[CheckpointId] = []
    problems = []
    for archive, copy_error in zip(archives, copy_errors, strict=True):
        try:
            if copy_error:
                _logger.warning("recomputing the archive of step %d: %s", archive.step, copy_error)
                replace_archive(archive, stored[-1] if stored else None)
            stored.append(archive)
        except InputError as error:  # of the dataset or the parent
            if is_transient_error(error):
                raise UnavailableError(f"cannot recompute step {archive.step}: {error}") from error
            problems.append(f"step {archive.step} is lost, and cannot be recomputed: {error}")
            if archive.step == 0:  # of a warm start, whose bundle is invalid without it
                raise ChunkUnavailableError(problems[0]) from error
    store.delete_steps(history.record.step, {item.step for item in stored})
    return stored, problems
