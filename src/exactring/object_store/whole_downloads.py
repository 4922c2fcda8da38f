"""One download of a whole object, which its ETag confirms (journal/input-downloads.md)."""

import hashlib
import os
import re
import shutil
import threading
from typing import IO

from exactring.object_store.operations import ObjectVersion, read_confirmed_range, read_range
from exactring.object_store.reader import ObjectScanner

MAX_OBJECT_BYTES = 512 << 20

_COMMON_PART_BYTES = [size << 20 for size in (5, 8, 10, 16, 32, 64, 100, 128)]
_BLOCK_BYTES = 1 << 20


def list_part_sizes(version: ObjectVersion) -> list[int]:
    """Return the part sizes with which the ETag of version can be derived from its bytes."""
    if not (match := re.fullmatch(r"[0-9a-f]{32}(?:-(\d+))?", version.etag)):
        return []
    if (part_count := int(match[1] or 1)) == 1:
        return [version.st_size]
    return [size for size in _COMMON_PART_BYTES if -(-version.st_size // size) == part_count]


class WholeDownloads:
    """Keeps the object of the latest read in cache. Thread-safe.

    If its ETag does not match, as under a KMS key, a second download confirms each range.
    """

    def __init__(self, cache: IO[bytes]) -> None:
        self._cache, self._lock = cache, threading.Lock()
        self._version: ObjectVersion | None = None
        self._is_confirmed = False

    def read_range(self, version: ObjectVersion, offset: int, byte_count: int) -> bytes:
        with self._lock:
            if version != self._version:
                self._download_object(version)
            content = os.pread(self._cache.fileno(), byte_count, offset)
            if self._is_confirmed:
                return content
        if read_range(version, offset, byte_count) == content:
            return content
        return read_confirmed_range(version, offset, byte_count)

    def _download_object(self, version: ObjectVersion) -> None:
        self._version = None
        self._cache.seek(0)
        shutil.copyfileobj(ObjectScanner(version), self._cache, _BLOCK_BYTES)
        self._cache.truncate()
        etags = (self._compute_etag(version, size) for size in list_part_sizes(version))
        self._version, self._is_confirmed = version, version.etag in etags

    def _compute_etag(self, version: ObjectVersion, part_bytes: int) -> str:
        self._cache.seek(0)
        digests = []
        for _ in range(0, version.st_size, part_bytes):
            digest = hashlib.md5(usedforsecurity=False)
            for start in range(0, part_bytes, _BLOCK_BYTES):
                digest.update(self._cache.read(min(_BLOCK_BYTES, part_bytes - start)))
            digests.append(digest.digest())
        if "-" not in version.etag:
            return digests[0].hex()
        return f"{hashlib.md5(b''.join(digests), usedforsecurity=False).hexdigest()}-{len(digests)}"
