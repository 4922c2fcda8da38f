"""The checkpoints of a backup: shards of concatenated chunk states, and an index for each step."""

import fnmatch
import functools
import itertools
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from exactring.datasets.regular_files import MAX_DOCUMENT_BYTES, InvalidFileError, read_regular_file
from exactring.errors import ExactringError
from exactring.object_store import S3Path, is_regular_file, is_symbolic_link
from exactring.object_store.client import PreconditionError
from exactring.storage.checkpoints.file_deletion import compile_file_pattern
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest, split_hashes
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, Shard
from exactring.storage.content_checks import ContentChecks
from exactring.system.background import ThreadExecutor, start_daemon_call
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, write_durably

MARKER_NAME = "backup.json"
CHECKPOINTS_NAME = "checkpoints"
MANIFESTS_NAME = "manifests"
MANIFEST_NAME = re.compile(r"step-(\d{9,})-(\d{6,})\.json")
CANCELLATION_SUFFIX = ".cancelled"  # after an upload id
MAX_SHARD_FILE_BYTES = 64 << 20  # a writer ends a shard with the chunk that exceeds 16 MiB
_STEP_FILE_NAME = compile_file_pattern(r"[0-9a-f-]+\.(shard|cancelled)|[0-9a-f]{64}\.index")
_MAX_REPLACEMENT_COUNT = 3  # of one object while it is read
_READ_THREAD_COUNT = 8
_READ_WINDOW_CHUNK_COUNT = 64  # at most 32 MiB of chunk states are in memory

# From a chunk index and state hash to a shard, offset and byte count.
_Locations = dict[tuple[int, bytes], tuple[Path, int, int]]


class ShardIndex(msgspec.Struct, frozen=True):
    """It is written after its shards, so a checkpoint with an index is complete."""

    manifest: bytes
    shards: list[Shard]


def is_backup(path: Path) -> bool:
    if is_regular_file(path / MARKER_NAME):
        return True
    with suppress(OSError, ExactringError):  # the manifests have all that a lost marker had
        return any(map(MANIFEST_NAME.fullmatch, list_files(path / MANIFESTS_NAME)))
    return False


def write_file(path: Path, content: bytes) -> None:
    """Write a local file or an object. It appears complete or not at all."""
    if isinstance(path, S3Path):
        path.write_bytes(content)
    else:
        create_directory(path.parent)
        write_durably(path, content)


def list_files(directory: Path, pattern: str = "[!.]*") -> dict[str, Path]:
    """Return the files by name, in order. The default pattern leaves out temporary files."""
    try:
        paths = sorted(directory.iterdir())  # glob would hide a failed listing
    except (FileNotFoundError, NotADirectoryError):
        return {}
    return {path.name: path for path in paths if fnmatch.fnmatchcase(path.name, pattern)}


def read_file(path: Path, max_byte_count: int = MAX_DOCUMENT_BYTES) -> bytes:
    """Return no bytes unless path is a regular file of at most max_byte_count bytes."""
    try:
        for _ in range(_MAX_REPLACEMENT_COUNT):
            with suppress(PreconditionError):
                return read_regular_file(path, max_byte_count)
            path = path.parent / path.name  # not pinned to the version that a leader has replaced
        return read_regular_file(path, max_byte_count)
    except (FileNotFoundError, NotADirectoryError, InvalidFileError):
        return b""


class ShardStore:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._locations: dict[int, _Locations] = {}  # by step
        self.content_checks = ContentChecks()

    def get_step_directory(self, step: int) -> Path:
        return self.directory / f"step-{step:09d}"

    def list_step_files(self, step: int, pattern: str = "[!.]*") -> dict[str, Path]:
        """Return the files of step by name, without those that the user has added."""
        files = list_files(self.get_step_directory(step), pattern)
        return {name: path for name, path in files.items() if _STEP_FILE_NAME.fullmatch(name)}

    def delete_step(self, step: int, ledger_paths: Iterable[Path] = ()) -> None:
        """Delete the shards and indexes of step, then ledger_paths, then the cancellations.

        The user's own files in the step's directory stay, and so does that directory.
        """
        directory = self.get_step_directory(step)
        files = {} if is_symbolic_link(directory) else self.list_step_files(step, "*")
        paths = *files.values(), *ledger_paths
        for path in sorted(paths, key=lambda item: item.suffix == CANCELLATION_SUFFIX):
            self.delete_file(path)
        self.content_checks.discard_result(directory)
        if not isinstance(directory, S3Path):
            with suppress(OSError):
                directory.rmdir()

    def delete_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        self.content_checks.discard_result(path)

    def write_index(self, step: int, index: ShardIndex) -> None:
        path = self.get_step_directory(step) / f"{hash_manifest(index.manifest)}.index"
        write_file(path, msgspec.msgpack.encode(index))
        self._locations.pop(step, None)

    def read_manifest(self, checkpoint: CheckpointId) -> bytes | None:
        """Return the manifest if the checkpoint's index and all of its shards are there."""
        index = _find_index(checkpoint, list_files(self.get_step_directory(checkpoint.step)))
        return index.manifest if index else None

    def has_intact_chunks(self, checkpoint: CheckpointId) -> bool:
        """Return whether every chunk matches the manifest. A failed read raises instead."""
        directory = self.get_step_directory(checkpoint.step)
        files = self.list_step_files(checkpoint.step)
        check = functools.partial(_check_chunks, checkpoint, files)
        return self.content_checks.run_check(directory, checkpoint, files.values(), check)

    def cancel_uploads(self, step: int) -> None:
        """Make has_valid_upload return False for the present uploads of step. Readers ignore it."""
        directory = self.get_step_directory(step)
        names = set(map(_get_cancellation_name, list_files(directory, "*.shard")))
        for name in names.difference(list_files(directory)):
            write_file(directory / name, b"")

    def delete_unindexed_uploads(
        self, step: int, state_byte_count: int, has_exited: Callable[[str], bool]
    ) -> None:
        """Delete the uploads of step that can get no index, unless step has one.

        A late index would replace that of the step's next upload. has_exited returns whether the
        leader of an upload id has exited.
        """
        is_local = not isinstance(self.directory, S3Path)  # so no request outlives its process
        cancelled_ids: set[str] = set()
        for _ in range(2):
            for upload_id, paths in self._list_unindexed_uploads(step).items():
                sizes = (path.stat().st_size for path in paths if path.suffix == ".shard")
                is_partial = sum(sizes) < state_byte_count
                if has_exited(upload_id):
                    is_abandoned = is_partial or is_local
                else:
                    # Its writer lists the step after the last shard, and so sees the cancellation.
                    is_abandoned = is_partial and upload_id in cancelled_ids
                    if is_partial and not is_abandoned:
                        write_file(paths[0].parent / (upload_id + CANCELLATION_SUFFIX), b"")
                        cancelled_ids.add(upload_id)
                for path in paths if is_abandoned else ():
                    self.delete_file(path)

    def _list_unindexed_uploads(self, step: int) -> dict[str, list[Path]]:
        """Return the shards by upload id, unfinished ones too; none if step has an index."""
        paths = self.list_step_files(step, "*").values()
        uploads: dict[str, list[Path]] = {}
        for path in (path for path in paths if ".shard" in path.suffixes):
            uploads.setdefault(path.name.lstrip(".").partition("-")[0], []).append(path)
        return {} if any(path.suffix == ".index" for path in paths) else uploads

    def has_valid_upload(self, checkpoint: CheckpointId) -> bool:
        """Return whether checkpoint is intact, and no leader is about to delete its shards."""
        files = list_files(self.get_step_directory(checkpoint.step))
        index = _find_index(checkpoint, files)
        if index is None or is_cancelled(index.shards, files):
            return False
        return self.has_intact_chunks(checkpoint)

    def read_chunks(
        self, step: int, expected: Iterable[tuple[int, bytes]]
    ) -> Iterator[bytes | None]:
        """Yield the verified state for each expected (chunk index, state hash), or None."""
        if step not in self._locations:
            self._locations[step] = self._locate_chunks(step)
        read_chunk, keys = functools.partial(_read_chunk, self._locations[step]), iter(expected)
        with ThreadExecutor(_READ_THREAD_COUNT, "backup") as executor:
            while window := list(itertools.islice(keys, _READ_WINDOW_CHUNK_COUNT)):
                yield from executor.map(read_chunk, window)

    def _locate_chunks(self, step: int) -> _Locations:
        files, locations = list_files(self.get_step_directory(step)), {}
        indexes = (_read_index(path) for path in files.values() if path.suffix == ".index")
        for index in filter(None, indexes):
            keys = {key[0]: key for key in enumerate(split_hashes(index.manifest))}
            for shard in index.shards:
                if find_missing_shards([shard], files):
                    continue
                offset = 0
                for chunk_index, byte_count in shard.chunks:
                    if chunk_index in keys:
                        locations[keys[chunk_index]] = files[shard.name], offset, byte_count
                    offset += byte_count
        return locations


def find_missing_shards(shards: Iterable[Shard], files: dict[str, Path]) -> list[Shard]:
    """Return the shards that files, from list_files, lacks or has with another size."""
    return [
        shard
        for shard in shards
        if shard.name not in files or not _has_size(files[shard.name], shard.byte_count)
    ]


def is_cancelled(shards: Iterable[Shard], files: dict[str, Path]) -> bool:
    return any(_get_cancellation_name(shard.name) in files for shard in shards)


def _get_cancellation_name(shard_name: str) -> str:
    return shard_name.partition("-")[0] + CANCELLATION_SUFFIX


def _has_size(path: Path, byte_count: int) -> bool:
    try:
        return is_regular_file(path) and path.stat().st_size == byte_count <= MAX_SHARD_FILE_BYTES
    except FileNotFoundError:  # the leader has deleted the step since the listing
        return False


def open_checkpoints(directory: Path) -> CheckpointStore | ShardStore:
    """Open the checkpoints directory of a bundle or of a backup for reading."""
    if is_backup(directory.parent):
        return ShardStore(directory)
    return CheckpointStore(directory, is_read_only=True)


def _read_index(path: Path | None) -> ShardIndex | None:
    try:
        return msgspec.msgpack.decode(read_file(path), type=ShardIndex) if path else None
    except DECODE_ERRORS:
        return None


def _find_index(checkpoint: CheckpointId, files: dict[str, Path]) -> ShardIndex | None:
    index = _read_index(files.get(f"{checkpoint.manifest_hash}.index"))
    if index is None or hash_manifest(index.manifest) != checkpoint.manifest_hash:
        return None
    return None if find_missing_shards(index.shards, files) else index


def _check_chunks(checkpoint: CheckpointId, files: dict[str, Path]) -> bool:
    def hash_shard(shard: Shard) -> list[tuple[int, bytes]]:
        rest, keys = memoryview(read_file(files[shard.name], MAX_SHARD_FILE_BYTES)), []
        for chunk_index, byte_count in shard.chunks:
            keys.append((chunk_index, hash_chunk_state(rest[:byte_count])))
            rest = rest[byte_count:]
        return keys

    if (index := _find_index(checkpoint, files)) is None:
        return False
    actual: set[tuple[int, bytes]] = set()
    for start in range(0, len(index.shards), _READ_THREAD_COUNT):
        shards = index.shards[start : start + _READ_THREAD_COUNT]
        calls = [start_daemon_call(functools.partial(hash_shard, s), "backup") for s in shards]
        actual.update(key for call in calls for key in call.result())
    return actual == set(enumerate(split_hashes(index.manifest)))


def _read_chunk(locations: _Locations, key: tuple[int, bytes]) -> bytes | None:
    if key not in locations:
        return None
    path, offset, byte_count = locations[key]
    try:
        with path.open("rb", buffering=0) as file:
            file.seek(offset)
            state = b""  # before a bad sector, a read is short, and only the next one fails
            while len(state) < byte_count and (block := file.read(byte_count - len(state))):
                state += block
    except FileNotFoundError:
        return None
    return state if hash_chunk_state(state) == key[1] else None
