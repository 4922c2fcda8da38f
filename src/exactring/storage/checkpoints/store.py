"""The checkpoints in one directory: a machine's share of them, or all of them in a bundle.

Chunks are addressed by step, index and state hash, so files of an abandoned save or of an older
job revision are never mistaken for the expected ones.

A copy whose read failed, or gave another hash, gets a marker file. Each listing reads the marked
copies again, so a copy is left out only for as long as the fault lasts.
"""

import contextlib
import fcntl
import functools
import os
import secrets
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

from exactring.object_store import is_present
from exactring.storage.checkpoints.chunk_file import (
    ChunkLocation,
    ChunkState,
    read_chunk,
    read_chunk_index,
    write_chunk_file,
)
from exactring.storage.checkpoints.file_deletion import delete_matching_files
from exactring.storage.checkpoints.manifest import hash_manifest, split_hashes
from exactring.storage.page_cache import evict_cached_pages
from exactring.system.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    list_directory,
    sync_directory,
    write_durably,
)
from exactring.system.locks import wait_for_shared_lock

_DAMAGED, _UNREADABLE = _MARKER_SUFFIXES = ".damaged", ".unreadable"
_MANIFEST_NAME_PATTERN = r"[0-9a-f]{64}\.manifest"
_FILE_NAME_PATTERN = rf"{_MANIFEST_NAME_PATTERN}|.+\.chunks|.+\.\d+\.(damaged|unreadable)"


class CheckpointStore:
    def __init__(self, directory: Path, *, is_read_only: bool = False) -> None:
        self.directory = directory
        self._is_read_only = is_read_only
        self.failed_read_count = 0  # only its changes matter, so a lost increment is harmless

    def write_chunks(self, step: int, chunks: Iterable[ChunkState], name: str = "") -> None:
        """Write chunks durably as one new file, whose name is random unless given."""
        directory = self._get_step_directory(step)
        create_directory(directory)
        name = name or f"{os.getpid()}-{secrets.token_hex(8)}"
        write_chunk_file(directory / f"{name}.chunks", chunks)

    def read_chunks(
        self, step: int, expected: Iterable[tuple[int, bytes]], is_durable: bool = False
    ) -> Iterator[bytes | None]:
        """Yield the verified state for each expected (chunk index, state hash), or None.

        With is_durable, a state comes only from a file that would outlast a power loss.
        """
        locations = self.locate_chunks(step)
        if is_durable:
            try:
                sync_directory(self._get_step_directory(step))
            except OSError:
                locations = {}
        for key in expected:
            yield next(filter(None, map(self._read_copy, locations.get(key, ()))), None)

    def find_durable_chunks(
        self, step: int, keys: Collection[tuple[int, bytes]]
    ) -> set[tuple[int, bytes]]:
        """Return those of keys that any process could read after a power loss.

        It reads their states and the indices of their files from the device, and uses no cache.
        """
        locations = self.locate_chunks(step)
        copies = [location for key in keys for location in locations.get(key, ())]
        paths = set(filter(self._verify_index, {location.path for location in copies}))
        found: set[tuple[int, bytes]] = set()
        for location in copies:
            key = location.chunk_index, location.state_hash
            if key not in found and location.path in paths and self._read_copy(location):
                found.add(key)
        if found:  # a writer may have died between its rename and its fsync
            sync_directory(self._get_step_directory(step))
        return found

    def list_chunks(self, step: int, manifest: bytes) -> list[int]:
        """Return the indices of the manifest's chunks that are here and not known as damaged."""
        locations = self.locate_chunks(step)
        return [key[0] for key in enumerate(split_hashes(manifest)) if key in locations]

    def write_manifest(self, step: int, manifest: bytes) -> None:
        directory = self._get_step_directory(step)
        create_directory(directory)
        write_durably(directory / f"{hash_manifest(manifest)}.manifest", manifest)

    def get_manifest_path(self, step: int, manifest_hash: str) -> Path:
        return self._get_step_directory(step) / f"{manifest_hash}.manifest"

    def read_manifest(self, step: int, manifest_hash: str) -> bytes | None:
        try:
            return self.read_manifest_or_raise(step, manifest_hash)
        except OSError:
            return None

    def read_manifest_or_raise(self, step: int, manifest_hash: str) -> bytes | None:
        """Return None if the manifest differs from manifest_hash. A failed read raises OSError."""
        manifest = self.get_manifest_path(step, manifest_hash).read_bytes()
        return manifest if hash_manifest(manifest) == manifest_hash else None

    def list_states(self) -> dict[int, list[tuple[int, bytes]]]:
        """Return, by step, the (chunk index, state hash) of each copy not known as damaged."""
        return {step: list(self.locate_chunks(step)) for step in self._list_steps()}

    def find_latest_writes(self, last_step: int) -> list[int]:
        """Return the newest step up to last_step with a chunk file, after any unfinished one."""
        steps: list[int] = []
        for step in sorted((s for s in self._list_steps() if s <= last_step), reverse=True):
            suffixes = {path.suffix for path in self._list_files(step, "*.chunks*")}
            if ".chunks" in suffixes:
                return [*steps, step]
            if suffixes and not steps:
                steps.append(step)
        return steps

    def delete_steps(self, below_step: int, retained_steps: Collection[int]) -> None:
        self.delete_other_steps(lambda step: step >= below_step or step in retained_steps)

    def delete_other_steps(self, is_retained: Callable[[int], bool]) -> None:
        """The user's own files in a step's directory stay, and so does that directory."""
        for step in self._list_steps():
            if not is_retained(step):
                delete_matching_files(self._get_step_directory(step), _FILE_NAME_PATTERN)
                with contextlib.suppress(OSError):
                    self._get_step_directory(step).rmdir()

    def delete_abandoned_writes(self) -> None:
        """Delete the unfinished chunk files of dead processes. All writers share one host."""
        for step in self._list_steps():
            for path in self._list_files(step, f".*-*.chunks.*{TEMPORARY_SUFFIX}"):
                if not is_present(Path("/proc", path.name[1:].partition("-")[0])):
                    with contextlib.suppress(OSError):
                        path.unlink()

    def count_step_bytes(self, omitted_steps: Collection[int]) -> dict[int, int]:
        """Return the size of each other step's chunk files, unfinished ones included."""
        byte_counts = {}
        for step in set(self._list_steps()).difference(omitted_steps):
            with contextlib.suppress(FileNotFoundError):  # a deleted step's bytes are free
                paths = self._list_files(step, "*.chunks*")
                byte_counts[step] = sum(path.stat().st_size for path in paths)
        return {step: byte_count for step, byte_count in byte_counts.items() if byte_count}

    def delete_chunk_file(self, path: Path, may_delete: Callable[[], bool]) -> None:
        """Delete path if may_delete(), which is atomic for the callers of wait_for_deletions."""
        with path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if may_delete():
                path.unlink()

    def wait_for_deletions(self, step: int) -> None:
        """Return once each delete_chunk_file in step whose may_delete has begun is complete."""
        for path in self._list_files(step, "*.chunks"):
            with contextlib.suppress(OSError), wait_for_shared_lock(path):
                pass

    def delete_later_chunks(self, last_step: int, retained_step: int) -> None:
        """Delete the chunk files after last_step, except those of retained_step."""
        for step in self._list_steps():
            if last_step < step != retained_step:
                for path in self._list_files(step, "*.chunks"):
                    path.unlink(missing_ok=True)

    def delete_orphan_manifests(self, below_step: int, retained_steps: Collection[int]) -> None:
        """Delete the steps before below_step that have only manifests, except retained_steps."""
        for step in self._list_steps():
            if step >= below_step or step in retained_steps:
                continue
            suffixes = {item for path in self._list_files(step, "*") for item in path.suffixes}
            if ".manifest" in suffixes and suffixes.isdisjoint((".chunks", *_MARKER_SUFFIXES)):
                delete_matching_files(self._get_step_directory(step), _MANIFEST_NAME_PATTERN)
                with contextlib.suppress(OSError):  # a write or a deletion has begun meanwhile
                    self._get_step_directory(step).rmdir()

    def list_step_directories(self) -> list[Path]:
        return list_directory(self.directory, "step-" + "[0-9]" * 9)

    def _list_steps(self) -> list[int]:
        return [int(path.name.removeprefix("step-")) for path in self.list_step_directories()]

    def _list_files(self, step: int, pattern: str) -> list[Path]:
        """Another thread or worker may delete the step at any time; it then has no files."""
        return list_directory(self._get_step_directory(step), pattern)

    def _get_step_directory(self, step: int) -> Path:
        return self.directory / f"step-{step:09d}"

    def locate_chunks(self, step: int) -> dict[tuple[int, bytes], list[ChunkLocation]]:
        paths = self._list_files(step, "*")
        marked_stems = {path.stem for path in paths if path.suffix in _MARKER_SUFFIXES}
        locations: dict[tuple[int, bytes], list[ChunkLocation]] = {}
        for path in (path for path in paths if path.suffix == ".chunks"):
            for location in self._read_index(path):
                is_marked = marked_stems and _get_marker(location, _DAMAGED).stem in marked_stems
                if not is_marked or self._recheck_copy(location):
                    key = location.chunk_index, location.state_hash
                    locations.setdefault(key, []).append(location)
        return locations

    def list_chunk_files(self, step: int) -> dict[Path, list[ChunkLocation]]:
        return {path: self._read_index(path) for path in self._list_files(step, "*.chunks")}

    def list_held_chunks(self) -> dict[int, list[ChunkLocation] | None]:
        """Return each step's copies, unreadable ones included; None if an index is unreadable."""
        held: dict[int, list[ChunkLocation] | None] = {}
        for step in self._list_steps():
            try:
                held[step] = list(self._list_held_copies(step))
            except OSError:
                held[step] = None
        return held

    def _list_held_copies(self, step: int) -> Iterator[ChunkLocation]:
        paths = set(self._list_files(step, "*"))
        has_markers = any(path.suffix == _DAMAGED for path in paths)
        for path in (path for path in paths if path.suffix == ".chunks"):
            with contextlib.suppress(FileNotFoundError):  # it has just been deleted
                for location in _read_cached_index(path):
                    is_marked = has_markers and _get_marker(location, _DAMAGED) in paths
                    if not is_marked or self._recheck_copy(location):
                        yield location

    def _read_index(self, path: Path) -> list[ChunkLocation]:
        try:
            return _read_cached_index(path)
        except OSError as error:
            self.failed_read_count += not isinstance(error, FileNotFoundError)
            return []

    def _verify_index(self, path: Path) -> bool:
        evict_cached_pages(path)
        with contextlib.suppress(OSError):
            if read_chunk_index(path):
                return True
        with contextlib.suppress(OSError):  # a new change time ends its caching in every process
            path.chmod(path.stat().st_mode)
        self.failed_read_count += 1
        return False

    def _read_copy(self, location: ChunkLocation) -> bytes | None:
        try:
            content, suffix = read_chunk(location), _DAMAGED
        except FileNotFoundError:
            return None
        except OSError:
            content, suffix = None, _UNREADABLE
            self.failed_read_count += 1
        if content is None and not self._is_read_only:
            with contextlib.suppress(OSError):
                _get_marker(location, suffix).touch()
        return content

    def _recheck_copy(self, location: ChunkLocation) -> bool:
        """Return whether a marked copy is intact, and then delete its markers."""
        if self._read_copy(location) is None:
            return False
        for suffix in () if self._is_read_only else _MARKER_SUFFIXES:
            with contextlib.suppress(OSError):
                _get_marker(location, suffix).unlink()
        return True


def _get_marker(location: ChunkLocation, suffix: str) -> Path:
    return location.path.with_suffix(f".{location.chunk_index}{suffix}")


def _read_cached_index(path: Path) -> list[ChunkLocation]:
    """An index that seemed damaged is read again, because that read may have been faulty."""
    return _read_index_version(path, path.stat().st_ctime_ns) or read_chunk_index(path)


@functools.lru_cache(maxsize=4096)
def _read_index_version(path: Path, _change_time_ns: int) -> list[ChunkLocation]:
    return read_chunk_index(path)
