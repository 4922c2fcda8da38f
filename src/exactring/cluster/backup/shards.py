"""The checkpoints of a backup: shards of concatenated chunk states, and an index for each step."""

import functools
import itertools
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from exactring.checkpoint.manifest import hash_chunk_state, hash_manifest, split_hashes
from exactring.checkpoint.store import CheckpointStore
from exactring.cluster.record import CheckpointId, Shard
from exactring.decoding import DECODE_ERRORS
from exactring.files import create_directory, write_durably
from exactring.object_store import S3Path

MARKER_NAME = "backup.json"
CHECKPOINTS_NAME = "checkpoints"
_READ_THREAD_COUNT = 8
_READ_WINDOW_CHUNK_COUNT = 64  # at most 32 MiB of chunk states are in memory

# From a chunk index and state hash to a shard, offset and byte count.
_Locations = dict[tuple[int, bytes], tuple[Path, int, int]]


class ShardIndex(msgspec.Struct, frozen=True):
    """It is written after its shards, so a checkpoint with an index is complete."""

    manifest: bytes
    shards: list[Shard]


def is_backup(path: Path) -> bool:
    return (path / MARKER_NAME).is_file()


def write_file(path: Path, content: bytes) -> None:
    """Write a local file or an object. It appears complete or not at all."""
    if isinstance(path, S3Path):
        path.write_bytes(content)
    else:
        create_directory(path.parent)
        write_durably(path, content)


def list_files(directory: Path, pattern: str = "[!.]*") -> dict[str, Path]:
    """Return the files by name, in order. The default pattern leaves out temporary files."""
    return {path.name: path for path in sorted(directory.glob(pattern))}


class ShardStore:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._locations: dict[int, _Locations] = {}  # by step

    def get_step_directory(self, step: int) -> Path:
        return self.directory / f"step-{step:09d}"

    def write_index(self, step: int, index: ShardIndex) -> None:
        path = self.get_step_directory(step) / f"{hash_manifest(index.manifest)}.index"
        write_file(path, msgspec.msgpack.encode(index))

    def read_manifest(self, checkpoint: CheckpointId) -> bytes | None:
        """Return the manifest if the checkpoint's index and all of its shards are there."""
        files = list_files(self.get_step_directory(checkpoint.step))
        index = _read_index(files.get(f"{checkpoint.manifest_hash}.index"))
        if index is None or hash_manifest(index.manifest) != checkpoint.manifest_hash:
            return None
        return None if find_missing_shards(index.shards, files) else index.manifest

    def has_intact_chunks(self, checkpoint: CheckpointId) -> bool:
        manifest = self.read_manifest(checkpoint)
        keys = enumerate(split_hashes(manifest or b""))
        return manifest is not None and None not in self.read_chunks(checkpoint.step, keys)

    def read_chunks(
        self, step: int, expected: Iterable[tuple[int, bytes]]
    ) -> Iterator[bytes | None]:
        """Yield the verified state for each expected (chunk index, state hash), or None."""
        if step not in self._locations:
            self._locations[step] = self._locate_chunks(step)
        read_chunk, keys = functools.partial(_read_chunk, self._locations[step]), iter(expected)
        with ThreadPoolExecutor(_READ_THREAD_COUNT, "backup") as executor:
            while window := list(itertools.islice(keys, _READ_WINDOW_CHUNK_COUNT)):
                yield from executor.map(read_chunk, window)

    def _locate_chunks(self, step: int) -> _Locations:
        files, locations = list_files(self.get_step_directory(step)), {}
        indexes = (_read_index(path) for path in files.values() if path.suffix == ".index")
        for index in filter(None, indexes):
            keys = {key[0]: key for key in enumerate(split_hashes(index.manifest))}
            for shard in index.shards:
                offset = 0
                for chunk_index, byte_count in shard.chunks:
                    if shard.name in files and chunk_index in keys:
                        locations[keys[chunk_index]] = files[shard.name], offset, byte_count
                    offset += byte_count
        return locations


def find_missing_shards(shards: Iterable[Shard], files: dict[str, Path]) -> list[Shard]:
    """Return the shards that files, from list_files, lacks or has with another size."""
    return [
        shard
        for shard in shards
        if shard.name not in files or files[shard.name].stat().st_size != shard.byte_count
    ]


def open_checkpoints(directory: Path) -> CheckpointStore | ShardStore:
    """Open the checkpoints directory of a bundle or of a backup for reading."""
    if is_backup(directory.parent):
        return ShardStore(directory)
    return CheckpointStore(directory, is_read_only=True)


def _read_index(path: Path | None) -> ShardIndex | None:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=ShardIndex) if path else None
    except (FileNotFoundError, *DECODE_ERRORS):
        return None


def _read_chunk(locations: _Locations, key: tuple[int, bytes]) -> bytes | None:
    if key not in locations:
        return None
    path, offset, byte_count = locations[key]
    try:
        with path.open("rb", buffering=0) as file:
            file.seek(offset)
            state = file.read(byte_count)
    except OSError:
        return None
    return state if hash_chunk_state(state) == key[1] else None
