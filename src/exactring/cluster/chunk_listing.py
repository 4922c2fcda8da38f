"""Which chunk states a machine's disk holds.

A listing names each state by its chunk index and a prefix of its hash. So a machine lists its
chunks without having the checkpoint's manifest, in bytes proportional to what it holds.
"""

import functools
import re
import struct
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from exactring.storage.checkpoints.manifest import HASH_SIZE
from exactring.storage.commit_record import CheckpointId

_PREFIX_SIZE = 8  # only selects sources; the full hash is verified when a chunk is read
_ROW = struct.Struct(f"<I{_PREFIX_SIZE}s")


def encode_listing(keys: Iterable[tuple[int, bytes]]) -> bytes:
    """Return the rows for keys, which are (chunk index, state hash) pairs."""
    return b"".join(_ROW.pack(*key) for key in keys)


@dataclass
class _CacheEntry:
    rows: bytes
    mask: int

    @functools.cached_property
    def chunks(self) -> list[int]:
        return [match.start() for match in re.finditer("1", f"{self.mask:b}"[::-1])]


class ChunkListing:
    """The leader's view of one disk: the last probe's rows, and the saves reported since."""

    def __init__(self) -> None:
        self._rows: dict[int, bytes] = {}  # by step
        self._rows_since_probe: dict[int, bytes] = {}
        self._cache: dict[CheckpointId, _CacheEntry] = {}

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
        entry = self._find_entry(checkpoint, manifest)
        return entry.chunks if entry else []

    def get_chunk_mask(self, checkpoint: CheckpointId, manifest: bytes) -> int:
        """Return list_chunks as a bit mask, for a loop over all archives on the event loop."""
        entry = self._find_entry(checkpoint, manifest)
        return entry.mask if entry else 0

    def _find_entry(self, checkpoint: CheckpointId, manifest: bytes) -> _CacheEntry | None:
        rows = self._rows.get(checkpoint.step)
        if not rows or not manifest:  # a missing manifest may still arrive
            return None
        entry = self._cache.get(checkpoint)
        if entry is None or entry.rows != rows:
            self._cache[checkpoint] = entry = _CacheEntry(rows, _compute_mask(rows, manifest))
        entry.rows = rows  # so the next comparison is by identity
        return entry


def count_listed_chunks(
    listings: Iterable[ChunkListing], checkpoint: CheckpointId, manifest: bytes
) -> int:
    """Return how many of checkpoint's chunks are in at least one of listings."""
    masks = (listing.get_chunk_mask(checkpoint, manifest) for listing in listings)
    return functools.reduce(int.__or__, masks, 0).bit_count()


def _compute_mask(rows: bytes, manifest: bytes) -> int:
    import numpy as np  # `status` imports this module, and has no time for NumPy

    table = np.frombuffer(rows, [("index", "<u4"), ("prefix", "<u8")])
    prefixes = np.ndarray(len(manifest) // HASH_SIZE, "<u8", manifest, strides=HASH_SIZE)
    indices, is_held = table["index"].astype(np.intp), np.zeros(len(prefixes), np.bool_)
    is_known = indices < len(prefixes)
    indices = indices[is_known]
    is_held[indices[prefixes[indices] == table["prefix"][is_known]]] = True
    return int.from_bytes(np.packbits(is_held, bitorder="little").tobytes(), "little")
