"""Immutable files that are named by their SHA-256 (journal/blob-store.md).

A *copy* of a blob is a lazy iterable of its blocks: from memory, a file, an object or a peer. No
copy is trusted. One that is missing or has another hash is skipped. A failed read is skipped too,
but it is not damage, so its error is raised if no other copy is intact.
"""

import hashlib
import io
import re
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from exactring.datasets.regular_files import InvalidFileError, open_regular_file
from exactring.errors import ExactringError
from exactring.object_store import S3Path, is_symbolic_link
from exactring.storage.content_checks import read_file_version
from exactring.storage.page_cache import evict_cached_pages
from exactring.system.files import (
    create_directory,
    open_output,
    replace_durably,
    sync_directory,
    sync_file,
)

PART_BYTES = 4 << 20  # of a blob in one message. A shorter part is the last.
MAX_BLOB_BYTES = 64 << 30
MAX_LOADED_BYTES = 1 << 30  # of a blob that is read into memory
_PARTIAL_SUFFIX = ".partial"
_FILE_NAME = re.compile(r"\.?([0-9a-f]{64})(\.partial|\.[0-9a-f]{8}\.tmp)?")
_ABSENCE_ERRORS = FileNotFoundError, NotADirectoryError, InvalidFileError

Copy = Iterable[bytes]
ListCopies = Callable[[str], Iterable[Copy]]  # of the blob with a hash


class _UnusableCopyError(Exception):
    """Its __cause__ is the error of a failed read, if there was one."""


def list_file_copies(path: Path, max_bytes: int = MAX_BLOB_BYTES) -> list[Copy]:
    """An object is downloaded once. Its second copy rules out damage in transit."""
    unconfirmed: list[Copy] = [read_parts(path, max_bytes, False)] * isinstance(path, S3Path)
    return [*unconfirmed, read_parts(path, max_bytes)]


def read_parts(
    path: Path, max_bytes: int = MAX_BLOB_BYTES, confirms_download: bool = True
) -> Iterator[bytes]:
    """Return a file or object as a copy."""
    file, byte_count = open_regular_file(path, max_bytes, confirms_download)
    with file:
        for offset in range(0, byte_count + 1, PART_BYTES):
            yield file.read(min(PART_BYTES, byte_count - offset))


def request_parts(request_part: Callable[[int], bytes]) -> Iterator[bytes]:
    """Return a remote blob as a copy. request_part takes the index of a part."""
    part_index = 0
    while len(part := request_part(part_index)) == PART_BYTES:
        yield part
        part_index += 1
    yield part


def read_verified(
    blob_hash: str, copies: Iterable[Copy], max_bytes: int | None = None
) -> bytes | None:
    """Return the content of the first intact copy. max_bytes defaults to MAX_LOADED_BYTES."""
    buffer = io.BytesIO()

    @contextmanager
    def clear_buffer() -> Iterator[BinaryIO]:
        buffer.truncate(buffer.seek(0))
        yield buffer

    is_read = _write_first_intact(blob_hash, copies, clear_buffer, max_bytes or MAX_LOADED_BYTES)
    return buffer.getvalue() if is_read else None


def write_verified(blob_hash: str, copies: Iterable[Copy], path: Path) -> bool:
    """Replace a local file atomically by the first intact copy; return whether there was one."""
    create_directory(path.parent)
    return _write_first_intact(blob_hash, copies, lambda: replace_durably(path), MAX_BLOB_BYTES)


class BlobStore:
    """The blobs in a local directory or below an s3:// path. Several processes may share it.

    Only import_blob writes to an object store.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.record_progress: Callable[[], None] = lambda: None  # for each hashed or copied part
        # For each blob that has matched its hash: the file's version, and each part's CRC-32.
        self._verified: dict[str, tuple[object, list[int]]] = {}

    def get_path(self, blob_hash: str) -> Path:
        return self.directory / blob_hash

    def open_copy(self, blob_hash: str) -> Copy:
        return read_parts(self.get_path(blob_hash))

    def has_blob(self, blob_hash: str) -> bool:
        """Return whether it is intact. Each version of its file is hashed once."""
        return self._read_checksums(self.get_path(blob_hash)) is not None

    def list_missing_hashes(self, hashes: Iterable[str]) -> list[str]:
        """Return those that are not intact. In an object store, it takes one listing."""
        paths = {path.name: path for _, path in self._list_files()}
        return [h for h in hashes if h not in paths or self._read_checksums(paths[h]) is None]

    def read_blob(self, blob_hash: str, max_bytes: int | None = None) -> bytes | None:
        if (content := read_verified(blob_hash, [self.open_copy(blob_hash)], max_bytes)) is None:
            self._verified.pop(blob_hash, None)
        return content

    def read_part(self, blob_hash: str, part_index: int) -> bytes | None:
        """Return a verified part; None if the blob is missing or damaged."""
        if (checksums := self._read_checksums(self.get_path(blob_hash))) is None:
            return None
        if part_index >= len(checksums):
            return b""
        is_intact = False
        try:
            with suppress(*_ABSENCE_ERRORS), open_regular_file(self.get_path(blob_hash))[0] as file:
                file.seek(part_index * PART_BYTES)
                is_intact = zlib.crc32(part := file.read(PART_BYTES)) == checksums[part_index]
        finally:
            if not is_intact:  # a bad sector does not change the file's version
                self._verified.pop(blob_hash, None)
        return part if is_intact else None

    def add_blob(self, content: bytes) -> str:
        """Store content, and return its hash."""
        self.restore_blob(blob_hash := hashlib.sha256(content).hexdigest(), [[content]])
        return blob_hash

    def restore_blob(self, blob_hash: str, copies: Iterable[Copy]) -> bool:
        """Store the blob from one of copies unless it is intact; return whether it now is."""
        read_error = None
        try:
            if self.has_blob(blob_hash):
                return True
        except OSError as error:
            read_error = error
        is_written = write_verified(
            blob_hash, map(self._track_copy, copies), self.get_path(blob_hash)
        )
        if read_error and not is_written:
            raise read_error
        return is_written

    def _track_copy(self, copy: Copy) -> Iterator[bytes]:
        for part in copy:
            self.record_progress()
            yield part

    def import_blob(self, source: "BlobStore", blob_hash: str) -> bool:
        """Write the blob from a local store, and return False if it is not intact there."""
        source._verified.pop(blob_hash, None)
        if not isinstance(path := self.get_path(blob_hash), S3Path):
            return write_verified(blob_hash, [source.open_copy(blob_hash)], path)
        if is_intact := source.has_blob(blob_hash):
            path.upload_file(source.get_path(blob_hash))
        return is_intact

    def store_part(self, blob_hash: str, part_index: int, content: bytes) -> bool:
        """Append to a partial blob, and return False if that completes it with another hash.

        A part beyond the end is ignored; count_partial_parts then shows the gap.
        """
        path = self.directory / (blob_hash + _PARTIAL_SUFFIX)
        create_directory(self.directory)
        try:
            with open_output(path, "ab") as file:
                if file.tell() < part_index * PART_BYTES:
                    return True
                file.truncate(part_index * PART_BYTES)
                file.write(content)
                sync_file(file)
        except OSError:  # no later fsync writes the pages of a failed one, whichever part they have
            with suppress(OSError):
                path.unlink()
            raise
        if len(content) == PART_BYTES:
            return True
        evict_cached_pages(path)  # an earlier writer may have died before it deleted the file
        if (checksums := self._compute_checksums(path, blob_hash)) is None:
            path.unlink()
            return False
        path.replace(self.get_path(blob_hash))
        sync_directory(self.directory)
        self._verified[blob_hash] = read_file_version(self.get_path(blob_hash)), checksums
        return True

    def list_intact_hashes(self) -> tuple[str, ...]:
        """Leave out the blobs that cannot be read now, so that a sender replaces them."""
        hashes, known_hashes = [], set(self._verified)
        for blob_hash, path in self._list_files():
            with suppress(OSError):
                if path.name == blob_hash and self.has_blob(blob_hash):
                    hashes.append(blob_hash)
        if not known_hashes.issuperset(hashes):
            sync_directory(self.directory)  # a writer may have died after its rename
        return tuple(hashes)

    def list_undamaged_hashes(self) -> list[str]:
        """Return those of the blobs that are intact, or that may be because their read fails."""
        hashes = []
        for blob_hash in self.list_stored_hashes():
            with suppress(OSError):
                if not self.has_blob(blob_hash):
                    continue
            hashes.append(blob_hash)
        return hashes

    def list_stored_hashes(self) -> frozenset[str]:
        """Return those of the complete files, without verifying them."""
        return frozenset(name for name, path in self._list_files() if path.name == name)

    def count_partial_parts(self) -> dict[str, int]:
        """Return the number of stored parts of each blob that lacks its last one."""
        counts = {}
        for blob_hash, path in self._list_files():
            with suppress(FileNotFoundError):  # another process has completed it
                if path.suffix == _PARTIAL_SUFFIX:
                    counts[blob_hash] = path.stat().st_size // PART_BYTES
        return counts

    def collect_garbage(
        self, retained_hashes: Collection[str], cutoff_unix_s: float | None = None
    ) -> None:
        """Delete the other blobs, also unfinished ones. Files with other names stay.

        So do the blobs that were written from cutoff_unix_s on.
        """
        with suppress(OSError):
            for blob_hash, path in [] if is_symbolic_link(self.directory) else self._list_files():
                is_used = blob_hash in retained_hashes and (
                    path.name == blob_hash or not self.has_blob(blob_hash)
                )
                with suppress(OSError):
                    if not (is_used or (cutoff_unix_s and _read_mtime_s(path) >= cutoff_unix_s)):
                        path.unlink()
                        self._verified.pop(path.name, None)

    def delete_all(self) -> None:
        """The directory stays if it has other files."""
        self.collect_garbage(())
        with suppress(OSError):
            self.directory.rmdir()

    def _list_files(self) -> list[tuple[str, Path]]:
        try:
            paths = sorted(self.directory.iterdir())
        except _ABSENCE_ERRORS:
            return []
        return [(match[1], path) for path in paths if (match := _FILE_NAME.fullmatch(path.name))]

    def _read_checksums(self, path: Path) -> list[int] | None:
        blob_hash, verified = path.name, self._verified.get(path.name)
        try:
            version = read_file_version(path)
            if verified and verified[0] == version:
                return verified[1]
            if (checksums := self._compute_checksums(path, blob_hash)) is None:
                return None
        except _ABSENCE_ERRORS:
            return None
        self._verified[blob_hash] = version, checksums
        return checksums

    def _compute_checksums(self, path: Path, blob_hash: str) -> list[int] | None:
        digest, checksums = hashlib.sha256(), []
        for part in read_parts(path):
            digest.update(part)
            checksums.append(zlib.crc32(part))
            self.record_progress()
        return checksums if digest.hexdigest() == blob_hash else None


def open_run_blobs(directory: Path) -> BlobStore:
    """Return the store of a coordinator's directory or of a backup."""
    return BlobStore(directory / "preprocessing")


def _read_mtime_s(path: Path) -> float:
    return path.stat().st_mtime_ns / 1e9


def _write_first_intact(
    blob_hash: str,
    copies: Iterable[Copy],
    open_target: Callable[[], AbstractContextManager[BinaryIO]],
    max_bytes: int,
) -> bool:
    def write_blocks(blocks: Copy) -> None:
        with open_target() as file:
            file.writelines(blocks)

    return consume_first_intact(blob_hash, copies, write_blocks, max_bytes)


def consume_first_intact(
    blob_hash: str,
    copies: Iterable[Copy],
    consume: Callable[[Copy], None],
    max_bytes: int = MAX_BLOB_BYTES,
) -> bool:
    """Call consume until a copy is intact. A damaged one raises an exception through consume."""
    read_error = None
    for copy in copies:
        try:
            consume(_check_blocks(blob_hash, copy, max_bytes))
            return True
        except _UnusableCopyError as error:
            read_error = read_error or error.__cause__
    if read_error:
        raise read_error
    return False


def _check_blocks(blob_hash: str, copy: Copy, max_bytes: int) -> Iterator[bytes]:
    digest, byte_count = hashlib.sha256(), 0
    try:
        for block in copy:
            if (byte_count := byte_count + len(block)) > max_bytes:
                raise _UnusableCopyError
            digest.update(block)
            yield block
    except _ABSENCE_ERRORS:
        raise _UnusableCopyError from None
    except (OSError, ExactringError) as error:
        raise _UnusableCopyError from error
    if digest.hexdigest() != blob_hash:
        raise _UnusableCopyError
