"""Excluded values as sorted rows of two uint64, which select keys without holding them.

A value has one row for each of its forms: 96 bits of the form's digest, 31 bits of the digest of
the value itself, and one bit that marks its first row.
"""

import contextlib
import hashlib
import secrets
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactring.datasets.record_set_files import get_exclusion_list_name
from exactring.datasets.regular_files import open_regular_file
from exactring.datasets.stored_keys import ROW_BYTES
from exactring.engines.engine import load_shared
from exactring.engines.shared_files import fetch_shared_file
from exactring.errors import InputError
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.sources.lines import get_text_buffers
from exactring.job.arrays import Int64Array
from exactring.kernels.ir.memory import get_address, prefetch
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.sha256 import hash_messages
from exactring.object_store import S3Path
from exactring.system.files import create_directory, open_output, sync_file

Rows = NDArray[np.uint64]  # of shape (count, 2)

NO_ROWS: Rows = np.empty((0, 2), np.uint64)
FORM_BITS, VALUE_BITS, FIRST_BIT = map(np.uint64, (0xFFFFFFFF << 32, 0xFFFFFFFE, 1))
BLOCK_ROW_COUNT = 1 << 20
# A digest is the hash of a key's vocabulary hash, so a vocabulary's excluded keys can be found.
_DIGEST_DOMAIN = b"excluded\n"
_MESSAGE = np.dtype([("domain", "S9"), ("hash", "V32")])
_PREFETCH_ROW_COUNT, _ESTIMATE_COUNT = 64, 4
_ROWS_TYPE = "Array(uint64, 2, 'C', readonly=True)"


class DigestTable(msgspec.Struct, frozen=True):
    """Sorted, distinct rows: in the local file at path, which is named by its hash, or inline."""

    path: str = ""
    content: bytes = b""

    def __bool__(self) -> bool:
        return bool(self.path or self.content)

    def load_rows(self) -> Rows:
        return load_shared(_map_rows, self.path) if self.path else decode_rows(self.content)


def _map_rows(path: str) -> Rows:
    return np.asarray(np.memmap(fetch_shared_file(Path(path)), np.uint64, "r")).reshape(-1, 2)


def decode_rows(content: bytes) -> Rows:
    return np.frombuffer(content, np.uint64).reshape(-1, 2)


def digest_vocabulary_lines(lines: pa.Array) -> Rows:
    """Each line is a result of hash_keys. An empty one has no digest."""
    offsets, content = get_text_buffers(lines)
    hashes = content[offsets[0] : offsets[-1]].view(_MESSAGE["hash"])
    messages, digests = np.empty(len(hashes), _MESSAGE), np.empty((len(hashes), 32), np.uint8)
    messages["domain"], messages["hash"] = _DIGEST_DOMAIN, hashes
    hash_messages(messages.view(np.uint8), _MESSAGE.itemsize, digests)
    return np.ascontiguousarray(digests.view("V16")[:, 0]).view(np.uint64).reshape(-1, 2)


def digest_texts(column_name: str, texts: pa.Array) -> Rows:
    """Return the digest of each of texts, of which none is null or empty."""
    return digest_vocabulary_lines(hash_keys(pa.scalar(column_name, pa.large_string()), texts))


def build_rows(form_digests: Rows, value_digests: Rows, is_first: Mask | bool) -> Rows:
    rows = form_digests.copy()
    rows[:, 1] = rows[:, 1] & FORM_BITS | value_digests[:, 0] & VALUE_BITS | is_first
    return rows


def sort_rows(*parts: Rows) -> Rows:
    """Return the distinct rows of parts in ascending order. FIRST_BIT distinguishes none."""
    rows = np.concatenate([NO_ROWS, *parts])
    rows = rows.take(np.argsort(rows[:, 0]), axis=0)
    if len(ties := np.flatnonzero(rows[1:, 0] == rows[:-1, 0])) == 0:
        return rows
    tied = np.union1d(ties, ties + 1)
    rows[tied] = rows[tied[np.lexsort(rows[tied].T[::-1])]]
    return np.delete(rows, ties[rows[ties, 1] ^ rows[ties + 1, 1] <= FIRST_BIT], axis=0)


@inline_kernel
def _search_block(
    table: Rows,
    rows: Rows,
    bits: np.uint64,
    first: int,
    scale: float,
    indices: Int64Array,
    is_found: Mask,
) -> None:
    """Replace the estimates in indices by the lower bounds, for the block of rows from first."""
    for row in range(first, min(first + _PREFETCH_ROW_COUNT, len(rows))):
        high, low = rows[row, 0], rows[row, 1] & bits
        start, stop, probe, probe_count = 0, len(table), indices[row], 0
        while start < stop:
            probe = min(max(probe, start), stop - 1) if probe_count < 12 else (start + stop) // 2
            other = table[probe, 0]
            if other < high or (other == high and table[probe, 1] & bits < low):
                start = probe + 1
            else:
                stop = probe
            probe += int((float(high) - float(other)) * scale)
            probe_count += 1
        indices[row] = start
        is_found[row] = (
            start < len(table) and table[start, 0] == high and table[start, 1] & bits == low
        )


@compile_kernel(f"void({_ROWS_TYPE}, {_ROWS_TYPE}, uint64, int64[::1], boolean[::1])")
def _search_rows(
    table: Rows, rows: Rows, bits: np.uint64, indices: Int64Array, is_found: Mask
) -> None:
    """Digests are uniform, so interpolation takes about 4 probes where bisection takes 28.

    The first probes only estimate the index, and are prefetched for a block of rows at a time.
    """
    last = table[len(table) - 1, 0] if len(table) > 0 else np.uint64(0)  # a sample ends early
    scale = len(table) / (float(last) + 2.0**32)
    for first in range(0, len(rows), _PREFETCH_ROW_COUNT):
        for estimate_index in range(_ESTIMATE_COUNT * (len(table) > 0)):
            for row in range(first, min(first + _PREFETCH_ROW_COUNT, len(rows))):
                probe = indices[row] if estimate_index else 0
                probe += int((float(rows[row, 0]) - float(table[probe, 0])) * scale)
                indices[row] = probe = min(max(probe, 0), len(table) - 1)
                prefetch(get_address(table, 2 * probe))
        _search_block(table, rows, bits, first, scale, indices, is_found)


def find_rows(table: Rows, rows: Rows, bits: np.uint64 = FORM_BITS) -> tuple[Int64Array, Mask]:
    """Return the lower bound in table of each of rows, and whether it is equal.

    Of the second word, only bits are compared, which must be its highest ones.
    """
    indices, is_found = np.empty(len(rows), np.int64), np.empty(len(rows), np.bool_)
    _search_rows(table, np.ascontiguousarray(rows), bits, indices, is_found)
    return indices, is_found


def contains_rows(table: Rows, rows: Rows) -> Mask:
    """Return which of rows are in table, apart from FIRST_BIT."""
    return find_rows(table, rows, ~FIRST_BIT)[1]


def split_blocks(table: Rows) -> Iterator[Rows]:
    for start in range(0, len(table), BLOCK_ROW_COUNT):
        yield table[start : start + BLOCK_ROW_COUNT]


def count_values(table: Rows) -> int:
    return sum(int((block[:, 1] & FIRST_BIT).sum()) for block in split_blocks(table))


def merge_rows(table: Rows, added: Rows, removed: Rows = NO_ROWS) -> Iterator[Rows]:
    """Yield in blocks the union of table and added without removed. All three are sorted."""
    start = 0
    for index in range(BLOCK_ROW_COUNT, len(added) + BLOCK_ROW_COUNT + 1, BLOCK_ROW_COUNT):
        bound = find_rows(table, added[index : index + 1], ~FIRST_BIT)[0]
        stop = int(bound[0]) if len(bound) > 0 else len(table)
        yield from _merge_block(table[start:stop], added[index - BLOCK_ROW_COUNT : index], removed)
        start = stop


def _merge_block(table: Rows, added: Rows, removed: Rows) -> Iterator[Rows]:
    indices, is_found = find_rows(table, added, ~FIRST_BIT)
    if is_found.any():
        indices, added = indices[~is_found], added[~is_found]
    for start in range(0, len(table) + 1, BLOCK_ROW_COUNT):
        first, last = np.searchsorted(indices, [start, start + BLOCK_ROW_COUNT])
        items, new = (x.view("V16").ravel() for x in (table[start:], added[first:last]))
        items = np.insert(items[:BLOCK_ROW_COUNT], indices[first:last] - start, new)
        block = items.view(np.uint64).reshape(-1, 2)
        yield block[~contains_rows(removed, block)] if len(removed) > 0 else block


def write_table(directory: Path, blocks: Iterable[Rows | bytes]) -> str | None:
    """Write the blocks to a file named by the returned hash, or no file if all are empty."""
    create_directory(directory)
    digest, path = hashlib.sha256(), directory / f".exclusions-{secrets.token_hex(4)}.tmp"
    try:
        with open_output(path, "wb") as file:
            for block in (item for item in blocks if len(item) > 0):
                digest.update(content := block if isinstance(block, bytes) else block.data)
                file.write(content)
            if file.tell() == 0:
                return None
            sync_file(file)
        path.replace(directory / get_exclusion_list_name(digest.hexdigest()))
    finally:
        path.unlink(missing_ok=True)
    return digest.hexdigest()


def store_table(directory: Path, blocks: Iterable[Rows | bytes]) -> DigestTable:
    table_hash = write_table(directory, blocks)
    return DigestTable(str(directory / get_exclusion_list_name(table_hash)) if table_hash else "")


def open_table(directory: Path, table_hash: str | None, work_directory: Path) -> DigestTable:
    """Verify a stored table. One in an object store is downloaded to work_directory."""
    if table_hash is None:
        return DigestTable()
    path = directory / (name := get_exclusion_list_name(table_hash))
    advice = "restore it from a copy of the dataset or bundle"
    try:
        file, byte_count = open_regular_file(path)
    except OSError as error:
        raise InputError(f"cannot read the excluded values in {path}: {error}; {advice}") from error
    with file:
        blocks = iter(lambda: file.read(BLOCK_ROW_COUNT * ROW_BYTES), b"")
        if isinstance(path, S3Path):
            table = store_table(work_directory, blocks)
            is_intact = Path(table.path).name == name
        else:
            digest, table = hashlib.sha256(), DigestTable(str(path.absolute()))
            for block in blocks:
                digest.update(block)
            is_intact = digest.hexdigest() == table_hash
    if not is_intact or byte_count == 0 or byte_count % ROW_BYTES:
        raise InputError(f"{path} was altered: it is no table with that SHA-256; {advice}")
    return table


@contextlib.contextmanager
def open_temporary_table(directory: Path, table_hash: str | None) -> Iterator[Rows]:
    with tempfile.TemporaryDirectory(prefix="exactring-") as work_directory:
        yield open_table(directory, table_hash, Path(work_directory)).load_rows()
