"""Downloads that a later pass over the same bytes confirms, instead of an immediate second one."""

import errno
import itertools
import os
import threading
import zlib
from collections import defaultdict
from typing import IO, NamedTuple

import numpy as np

from exactring.errors import ExactringError
from exactring.object_store.operations import ObjectVersion, read_confirmed_range, read_range

BLOCK_BYTES = 128 << 10
MAX_CACHE_BYTES = 512 << 20
_BlockKey = tuple[ObjectVersion, int]


class DamagedDownloadError(ExactringError):
    """Bytes that were already used turn out to have been damaged in transit."""


class ObjectChecksums(NamedTuple):
    version: ObjectVersion
    blocks: np.ndarray
    checksums: np.ndarray


class BlockDownloads:
    """Downloads whole blocks, and keeps the latest MAX_CACHE_BYTES of them in cache. Thread-safe.

    A block that already has an entry in checksums is compared with it.
    """

    def __init__(self, cache: IO[bytes]) -> None:
        self.checksums: dict[ObjectVersion, dict[int, int]] = defaultdict(dict)  # CRC-32 by block
        self.downloaded_blocks: dict[ObjectVersion, set[int]] = defaultdict(set)
        self._descriptor, self._lock = cache.fileno(), threading.Lock()
        self._slots: dict[_BlockKey, tuple[int, int]] = {}  # offset and size; the oldest first

    def list_checksums(self) -> list[ObjectChecksums]:
        return [
            ObjectChecksums(version, *np.array(sorted(checksums.items()), np.uint32).T.copy())
            for version, checksums in self.checksums.items()
        ]

    def read_range(self, version: ObjectVersion, offset: int, byte_count: int) -> bytes:
        blocks = range(offset // BLOCK_BYTES, -(-(offset + byte_count) // BLOCK_BYTES))
        contents: dict[int, memoryview] = {}
        with self._lock:
            for block in blocks:
                if slot := self._slots.get((version, block)):
                    contents[block] = memoryview(os.pread(self._descriptor, slot[1], slot[0]))
        for is_cached, run in itertools.groupby(blocks, contents.__contains__):
            if not is_cached:
                contents |= (downloaded := self.download_blocks(version, list(run)))
                for block, content in downloaded.items():
                    self._store_block((version, block), content)
        parts = [contents[block] for block in blocks]
        parts[-1] = parts[-1][: offset + byte_count - blocks[-1] * BLOCK_BYTES]
        parts[0] = parts[0][offset % BLOCK_BYTES :]
        return b"".join(parts)

    def download_blocks(self, version: ObjectVersion, blocks: list[int]) -> dict[int, memoryview]:
        """Download the consecutive blocks, without the cache."""
        name, start = version.name, blocks[0] * BLOCK_BYTES
        byte_count = min(len(blocks) * BLOCK_BYTES, version.st_size - start)
        downloaded, contents = memoryview(read_range(version, start, byte_count)), {}
        for block in blocks:
            content = downloaded[block * BLOCK_BYTES - start :][:BLOCK_BYTES]
            checksum = zlib.crc32(content)
            if (expected := self.checksums[version].setdefault(block, checksum)) != checksum:
                offset = block * BLOCK_BYTES
                content = memoryview(read_confirmed_range(version, offset, len(content)))
                if zlib.crc32(content) != expected:
                    raise DamagedDownloadError(f"{name} was damaged in transit near {offset=}")
            self.downloaded_blocks[version].add(block)
            contents[block] = content
        return contents

    def _store_block(self, key: _BlockKey, content: memoryview) -> None:
        with self._lock:
            if key in self._slots:
                return
            if (offset := len(self._slots) * BLOCK_BYTES) > MAX_CACHE_BYTES:
                offset, _ = self._slots.pop(next(iter(self._slots)))
            if os.pwrite(self._descriptor, content, offset) < len(content):
                raise OSError(
                    errno.ENOSPC,
                    f"the temporary directory has no space for a block of {key[0].name}",
                )
            self._slots[key] = offset, len(content)
