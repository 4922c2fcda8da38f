"""Writing the large files of a bundle in one pass (journal/streamed-export.md)."""

import itertools
import secrets
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, wait
from pathlib import Path

from exactring.engines.parallel import OrderedPool
from exactring.object_store.exclusive_upload import DirectoryUpload
from exactring.object_store.streamed_upload import MAX_PART_COUNT, MIN_PART_BYTES
from exactring.system.background import start_daemon_call
from exactring.system.files import create_directory, replace_durably, sync_file
from exactring.system.hashing import BackgroundHash

Contents = Iterable[bytes | memoryview]

PART_BYTES = 16 << 20  # of the first parts of an upload
MIN_STREAMED_BYTES = 16 << 20  # a smaller file is staged, if it fits one part
_UPLOAD_THREAD_COUNT = 6  # for each file
_SYNC_INTERVAL_BYTES = 64 << 20


class BundleWriter:
    """The caller writes the small files to directory. Thread-safe for distinct names.

    With upload, a file of write_file goes to the object store, unless it is small.
    """

    def __init__(self, directory: Path, upload: DirectoryUpload | None = None) -> None:
        self.directory, self._upload = directory, upload
        self.checksums: dict[str, str] = {}  # of the files of write_file

    def write_file(self, name: str, contents: Contents, *, is_staged: bool = False) -> None:
        """If contents raises an exception, the bundle does not have the file.

        With is_staged, the file is in directory at any size, where the caller can read it.
        """
        is_streamed = self._upload and not is_staged
        digest = BackgroundHash()

        def hash_contents() -> Contents:
            for content in contents:
                digest.add_content(content)
                yield content

        self.delete_file(name)
        try:
            (self._upload_file if is_streamed else self._store_file)(name, hash_contents())
        except BaseException:
            self.delete_file(name)
            raise
        self.checksums[name] = digest.finish_hash()

    def delete_file(self, name: str) -> None:
        self.checksums.pop(name, None)
        (self.directory / name).unlink(missing_ok=True)
        if self._upload:
            self._upload.abort_streams([name])

    def _store_file(self, name: str, contents: Contents) -> None:
        """The disk writes in the background, so that the last fsync has little left."""
        create_directory((path := self.directory / name).parent)
        syncs, synced_offset = list[Future[None]](), 0
        with replace_durably(path) as file:
            try:
                for content in contents:
                    file.write(content)
                    is_due = file.tell() - synced_offset >= _SYNC_INTERVAL_BYTES
                    if is_due and (not syncs or syncs[-1].done()):
                        syncs.append(start_daemon_call(lambda: sync_file(file), "fsync"))
                        synced_offset = file.tell()
            finally:
                wait(syncs)
            for sync in syncs:
                sync.result()

    def _upload_file(self, name: str, contents: Contents) -> None:
        assert self._upload is not None
        parts = _join_parts(contents)
        if len(first_part := next(parts, b"")) < min(MIN_STREAMED_BYTES, PART_BYTES):
            self._store_file(name, [first_part])
            return
        stream, items = self._upload.start_stream(name), _randomize_parts(first_part, parts)
        with OrderedPool(_UPLOAD_THREAD_COUNT) as pool:
            list(pool.map_items(lambda item: stream.upload_part(*item), enumerate(items)))


def _randomize_parts(first_part: bytes, parts: Iterator[bytes]) -> Iterator[bytes]:
    """End the first part at a random offset, so that each upload of equal bytes has its own ETag.

    A delayed request of an earlier command is conditional on the ETag of a leftover.
    """
    offset = len(first_part) - secrets.randbelow(max(1, len(first_part) - MIN_PART_BYTES))
    second_part = first_part[offset:] + next(parts, b"")
    return itertools.chain(filter(None, (first_part[:offset], second_part)), parts)


def _join_parts(contents: Contents) -> Iterator[bytes]:
    """The part size doubles after each tenth of MAX_PART_COUNT, so any file has few enough."""
    pending, byte_count, part_count = [], 0, 0
    for content in contents:
        pending.append(content)
        byte_count += len(content)
        if byte_count >= PART_BYTES << (10 * part_count // MAX_PART_COUNT):
            yield b"".join(pending)
            pending, byte_count, part_count = [], 0, part_count + 1
    if byte_count:
        yield b"".join(pending)
