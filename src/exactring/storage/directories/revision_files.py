"""A voter's copies of the files of the job's revisions: lineage, excluded values and bitmaps."""

import hashlib
import re
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from exactring.cluster.protocol import FILE_PART_BYTES, FilePart, ReadFilePart, StoreFilePart
from exactring.storage.checkpoints.file_deletion import delete_matching_files
from exactring.storage.commit_record import CommitRecord, hash_content
from exactring.system.files import (
    create_directory,
    open_output,
    sync_directory,
    sync_file,
    write_durably,
)

REVISION_FILES_NAME = "revisions"  # in the directory of the history
_PARTIAL_SUFFIX = ".partial"


class RevisionFileStore:
    """Each file is named by its SHA-256."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._verdicts: dict[tuple[str, int, int], bool] = {}  # by name, inode and ctime

    def list_intact_hashes(self) -> tuple[str, ...]:
        paths = sorted(self._directory.glob("[0-9a-f]" * 64))
        return tuple(path.name for path in paths if self._is_intact(path))

    def list_partial_sizes(self) -> dict[str, int]:
        """Return the byte count of each file that lacks its last part."""
        sizes = {}
        for path in self._directory.glob(f"*{_PARTIAL_SUFFIX}"):
            with suppress(FileNotFoundError):  # another worker has completed it
                sizes[path.stem] = path.stat().st_size
        return sizes

    def store_part(self, request: StoreFilePart) -> None:
        """Ignore a part that does not continue the file; list_partial_sizes then shows the gap."""
        path = self._directory / (request.file_hash + _PARTIAL_SUFFIX)
        create_directory(self._directory)
        with open_output(path, "ab" if request.offset else "wb") as file:
            if file.tell() != request.offset:
                return
            file.write(request.content)
            sync_file(file)
        if len(request.content) < FILE_PART_BYTES:
            if _hash_file(path) != request.file_hash:
                path.unlink()
                raise OSError(f"{path} does not match its hash after it was written")
            path.replace(self._directory / request.file_hash)
            sync_directory(self._directory)

    def read_part(self, request: ReadFilePart) -> FilePart:
        try:
            with (self._directory / request.file_hash).open("rb") as file:
                file.seek(request.offset)
                return FilePart(file.read(FILE_PART_BYTES))
        except FileNotFoundError:
            return FilePart(b"")

    def find_file(self, file_hash: str) -> bytes | None:
        return read_hashed_file(self._directory / file_hash)

    def read_record_files(
        self, record: CommitRecord, omitted_hashes: Collection[str] = ()
    ) -> list[bytes]:
        """Return the intact files that go with a peer's copy of record; a job file has the rest."""
        hashes = (item for item in record.file_hashes if item not in omitted_hashes)
        return list(filter(None, map(self.find_file, hashes)))

    def store_files(self, contents: Iterable[bytes]) -> None:
        for content in contents:
            create_directory(self._directory)
            write_durably(self._directory / hash_content(content), content)

    def delete_files(self) -> None:
        delete_matching_files(self._directory, f"[0-9a-f]{{64}}({re.escape(_PARTIAL_SUFFIX)})?")
        with suppress(OSError):
            self._directory.rmdir()

    def _is_intact(self, path: Path) -> bool:
        try:
            status = path.stat()
            key = path.name, status.st_ino, status.st_ctime_ns
            if key not in self._verdicts:
                sync_directory(self._directory)  # its writer may have died after the rename
                self._verdicts[key] = _hash_file(path) == path.name
        except OSError:  # the leader sends the file again
            return False
        return self._verdicts[key]


def read_hashed_file(path: Path) -> bytes | None:
    """Return the content of a file that is named by its SHA-256; None if absent or damaged."""
    try:
        content = path.read_bytes()
    except OSError:
        return None
    return content if hashlib.sha256(content).hexdigest() == path.name else None


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
