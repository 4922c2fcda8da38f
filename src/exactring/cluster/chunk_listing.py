"""Which chunk states a machine's disk holds.

A listing names each state by its chunk index and a prefix of its hash. So a machine lists its
chunks without having the checkpoint's manifest, in bytes proportional to what it holds.
"""

import struct
from collections.abc import Collection, Iterable

from exactring.checkpoint.manifest import HASH_SIZE
from exactring.cluster.record import CheckpointId

_PREFIX_SIZE = 8  # only selects sources; the full hash is verified when a chunk is read
_ROW = struct.Struct(f"<I{_PREFIX_SIZE}s")


def encode_listing(keys: Iterable[tuple[int, bytes]]) -> bytes:
    """Return the rows for keys, which are (chunk index, state hash) pairs."""
    return b"".join(_ROW.pack(*key) for key in keys)


class ChunkListing:
    """The leader's view of one disk: the last probe's rows, and the saves reported since."""

    def __init__(self) -> None:
        self._rows: dict[int, bytes] = {}  # by step
        self._rows_since_probe: dict[int, bytes] = {}
        self._cache: dict[CheckpointId, tuple[bytes, list[int]]] = {}

    def start_probe(self) -> None:
        self._rows_since_probe = {}

    def finish_probe(self, rows: dict[int, bytes]) -> None:
        """Adopt a probe's rows by step. It may have missed a save that finished meanwhile."""
        self._rows = {step: item for step, item in rows.items() if len(item) % _ROW.size == 0}
        for step, saved_rows in self._rows_since_probe.items():
            self._rows[step] = self._rows.get(step, b"") + saved_rows

    def add_save(self, step: int, rows: bytes, retained_steps: Collection[int]) -> None:
        """Add a worker's rows of step, and forget the earlier steps outside retained_steps."""
        for table in (self._rows, self._rows_since_probe):
            table[step] = table.get(step, b"") + rows
            for old_step in [key for key in table if key < step and key not in retained_steps]:
                del table[old_step]
        self._cache = {key: item for key, item in self._cache.items() if key.step in self._rows}

    def list_chunks(self, checkpoint: CheckpointId, manifest: bytes) -> list[int]:
        """Return the sorted indices of checkpoint's chunks that the disk holds. Do not mutate."""
        rows = self._rows.get(checkpoint.step)
        if not rows or not manifest:  # a missing manifest may still arrive
            return []
        cached = self._cache.get(checkpoint)
        if cached is None or cached[0] != rows:
            chunks = {
                index
                for index, prefix in _ROW.iter_unpack(rows)
                if manifest.startswith(prefix, index * HASH_SIZE)
            }
            self._cache[checkpoint] = cached = rows, sorted(chunks)
        return cached[1]
