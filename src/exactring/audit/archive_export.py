"""Putting every archive of a run into its bundle: by copying, or else by recomputing."""

import errno
import logging
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError, Future
from contextlib import closing

from exactring.audit.checkpoint_export import export_checkpoint
from exactring.cluster.client import UnavailableError, UnreachableError
from exactring.errors import InputError
from exactring.object_store.transient_errors import is_transient_error
from exactring.saved_state.bundle_writer import BundleWriter
from exactring.saved_state.chunk_reader import ChunkUnavailableError
from exactring.saved_state.sources import ClusterSource, get_manifest
from exactring.storage.commit_record import CheckpointId, History
from exactring.system.background import ThreadExecutor

COPY_THREAD_COUNT = 4
_logger = logging.getLogger(__name__)


class ArchiveExporter:
    def __init__(self, source: ClusterSource, writer: BundleWriter) -> None:
        self._source, self._writer, self._is_closed = source, writer, threading.Event()
        self._executor = ThreadExecutor(COPY_THREAD_COUNT)
        self._copies: dict[CheckpointId, Future[Exception | None]] = {}

    def close(self) -> None:
        self._is_closed.set()
        self._executor.shutdown(cancel_futures=True)

    def copy_checkpoint(self, history: History, checkpoint: CheckpointId) -> None:
        def read_states() -> Iterator[bytes]:
            for state in self._source.read_states(history, checkpoint):
                if self._is_closed.is_set():
                    raise CancelledError
                yield state

        manifest = get_manifest(history, checkpoint)
        export_checkpoint(self._writer, history, checkpoint.step, manifest, read_states())

    def start_copies(self, history: History, includes_head: bool = False) -> None:
        """Start to copy each archive, by default before the head, unless an earlier call has."""
        for archive in history.record.archives:
            if (
                includes_head or archive.step < history.record.step
            ) and archive not in self._copies:
                self._copies[archive] = self._executor.submit(self._copy_archive, history, archive)

    def finish_archives(self, history: History) -> tuple[list[CheckpointId], list[str]]:
        """Return those of start_copies that the bundle has, and why any other is absent."""
        copy_errors = {archive: copy.result() for archive, copy in self._copies.items()}
        if not any(copy_errors.values()):
            return list(copy_errors), []
        from exactring.audit.archive_recomputation import ArchiveRecomputer  # loads the kernels

        stored, problems = list[CheckpointId](), []
        with closing(ArchiveRecomputer(self._source, history)) as recomputer:
            for archive, copy_error in copy_errors.items():
                step = archive.step
                try:
                    if copy_error:
                        _logger.warning("recomputing the archive of step %d: %s", step, copy_error)
                        result = recomputer.compute_archive(archive, stored[-1] if stored else None)
                        export_checkpoint(self._writer, history, step, *result)
                    stored.append(archive)
                except InputError as error:  # of the dataset or the parent
                    if is_transient_error(error):
                        raise UnavailableError(f"cannot recompute step {step}: {error}") from error
                    problems.append(f"step {step} is lost, and cannot be recomputed: {error}")
                    if step in (0, history.record.step):  # a bundle is invalid without either
                        raise ChunkUnavailableError(problems[-1]) from error
        return stored, problems

    def _copy_archive(self, history: History, archive: CheckpointId) -> Exception | None:
        try:
            self.copy_checkpoint(history, archive)
        except UnreachableError:
            raise
        except (ChunkUnavailableError, UnavailableError, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            return error
        return None
