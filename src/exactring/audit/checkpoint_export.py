"""Checking a checkpoint as `verify` does, while it is written to a bundle with its model file."""

import functools
import queue
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress

from exactring.audit.verify import check_checkpoint
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout
from exactring.saved_state.bundle import get_chunks_name, get_manifest_name
from exactring.saved_state.bundle_writer import BundleWriter
from exactring.saved_state.weights import extract_master
from exactring.storage.checkpoints.chunk_file import ChunkState, encode_chunk_file
from exactring.storage.checkpoints.manifest import hash_manifest, split_hashes
from exactring.storage.checkpoints.model_file import MODEL_FILE_NAME, encode_model_file
from exactring.storage.commit_record import CheckpointId, History
from exactring.system.background import start_daemon_call

_MAX_QUEUED_CHUNK_COUNT = 128


def export_checkpoint(
    writer: BundleWriter, history: History, step: int, manifest: bytes, states: Iterable[bytes]
) -> None:
    """Each of states has been compared with its hash in manifest.

    The head of history also gives the model file. After an exception, no file of step remains.
    """
    layout, name = Layout(history.job), get_chunks_name(step)
    is_head = step == history.record.step

    def list_chunks(add_master: Callable[[Int32Array], None] | None) -> Iterator[ChunkState]:
        checked = check_checkpoint(history.job, layout, history.entries[step], states, is_head)
        for index, item in enumerate(zip(split_hashes(manifest), checked, strict=True)):
            if add_master:
                add_master(extract_master(item[1]))
            yield ChunkState(index, *item)

    try:
        with _write_model(writer, layout) if is_head else nullcontext() as add_master:
            writer.write_file(name, encode_chunk_file(list_chunks(add_master)))
    except BaseException:
        writer.delete_file(name)
        with suppress(OSError):
            (writer.directory / name).parent.rmdir()
        raise
    writer.write_file(get_manifest_name(CheckpointId(step, hash_manifest(manifest))), [manifest])


@contextmanager
def _write_model(writer: BundleWriter, layout: Layout) -> Iterator[Callable[[Int32Array], None]]:
    """Yield a function that takes the master weights of each chunk. Another thread writes them."""
    pending = queue.Queue[Int32Array | None](_MAX_QUEUED_CHUNK_COUNT)

    def receive_masters() -> Iterator[Int32Array]:
        while (master := pending.get()) is not None:
            yield master

    def write_masters(masters: Iterator[Int32Array]) -> None:
        try:
            writer.write_file(MODEL_FILE_NAME, encode_model_file(layout, masters))
        finally:
            for _ in masters:  # so that the producer never blocks
                pass

    result = start_daemon_call(functools.partial(write_masters, receive_masters()), "model-file")
    try:
        yield pending.put
    finally:
        pending.put(None)
        result.exception()
    result.result()
