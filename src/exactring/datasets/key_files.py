"""The key files of format 4: one line of canonical text for each record, hashed in blocks."""

import hashlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import Manifest, get_keys_name, read_verified_file
from exactring.datasets.parts import check_file_size, locate_file
from exactring.errors import InputError
from exactring.job.arrays import Int64Array
from exactring.numerics.sampling.ranges import convert_mask_to_ranges, merge_ranges

BLOCK_RECORD_COUNT = 4096
INDEX_ENTRY = np.dtype([("digest", "V32"), ("byte_count", "<i8"), ("bounds", "<i8", 2)])
_READ_BLOCK_COUNT = 64
_MAX_GAP_BLOCK_COUNT = 4  # reading through them is cheaper than another request


def get_key_index_name(column_index: int) -> str:
    return f"keys-{column_index}.index"


def describe_block(lines: bytes | memoryview) -> bytes:
    """Return the INDEX_ENTRY of a block, without its bounds."""
    return hashlib.sha256(lines).digest() + len(lines).to_bytes(8, "little")


class KeyFile:
    """Key column column_index of the dataset in directory, which has manifest. Thread-safe."""

    def __init__(
        self,
        directory: Path,
        manifest: Manifest,
        column_index: int,
        part_directory: Path | None = None,
    ) -> None:
        self._part_directory = part_directory  # as in DatasetFile
        path = directory / get_key_index_name(column_index)
        index_bytes = -(-manifest.record_count // BLOCK_RECORD_COUNT) * INDEX_ENTRY.itemsize
        index = read_verified_file(path, manifest.key_columns[column_index].file_hash, index_bytes)
        check_file_size(path, len(index), index_bytes)
        self._entries, self._record_count = np.frombuffer(index, INDEX_ENTRY), manifest.record_count
        self._offsets = np.concatenate([[0], self._entries["byte_count"].cumsum()])
        self._path = directory / get_keys_name(column_index)
        self._file = locate_file(self._path, int(self._offsets[-1]), self._part_directory)

    def find_records(self, intervals: Int64Array) -> Int64Array:
        """Return the ranges of the blocks whose bounds overlap a row of inclusive intervals."""
        lowest, highest = self._entries["bounds"].T
        minima, maxima = np.sort(intervals, axis=0).T
        is_overlapped = minima.searchsorted(highest, "right") > maxima.searchsorted(lowest)
        blocks = convert_mask_to_ranges(is_overlapped, 0)
        blocks = merge_ranges(blocks + np.array([0, _MAX_GAP_BLOCK_COUNT]))
        blocks[:, 1] -= _MAX_GAP_BLOCK_COUNT
        return np.minimum(blocks * BLOCK_RECORD_COUNT, self._record_count)

    def iterate_keys(
        self, start: int = 0, stop: int | None = None
    ) -> Iterator[tuple[int, pa.Array]]:
        """Yield the verified keys of the records from start to stop, each array with its index.

        The arrays are large_string, with null for a missing key or an excluded record.
        """
        stop = self._record_count if stop is None else min(stop, self._record_count)
        while start < stop:
            blocks = range(start // BLOCK_RECORD_COUNT, -(-stop // BLOCK_RECORD_COUNT))
            keys = self._read_blocks(blocks[:_READ_BLOCK_COUNT])
            keys = keys.slice(start % BLOCK_RECORD_COUNT, stop - start)
            yield start, keys
            start += len(keys)

    def _read_blocks(self, blocks: range) -> pa.Array:
        start, stop = self._offsets[[blocks.start, blocks.stop]].tolist()
        try:
            content = bytearray(self._file.read_range(start, stop - start))
        except InputError:  # a repeated `prepare` may have written other parts
            self._file = locate_file(self._path, int(self._offsets[-1]), self._part_directory)
            content = bytearray(self._file.read_range(start, stop - start))
        for block in blocks:
            offset, entry = int(self._offsets[block]), self._entries[block]
            lines = memoryview(content)[offset - start :][: entry["byte_count"]]
            if not entry.tobytes().startswith(describe_block(lines)):  # maybe only in transit
                lines[:] = self._file.read_range(offset, len(lines))
                if not entry.tobytes().startswith(describe_block(lines)):
                    raise self._build_error(range(block, block + 1), "differ from the dataset hash")
        try:
            text = pa.array([content], pa.large_binary()).cast(pa.large_string())
        except pa.ArrowInvalid as error:
            raise self._build_error(blocks, "are not UTF-8") from error
        keys = pc.split_pattern(text, "\n").values[:-1]
        if len(keys) != len(self._list_records(blocks)):
            raise self._build_error(blocks, f"have {len(keys)} lines")
        return pc.if_else(pc.equal(keys, ""), None, keys)

    def _list_records(self, blocks: range) -> range:
        stop = min(blocks.stop * BLOCK_RECORD_COUNT, self._record_count)
        return range(blocks.start * BLOCK_RECORD_COUNT, stop)

    def _build_error(self, blocks: range, problem: str) -> InputError:
        path, records = self._file.get_path(self._offsets[blocks.start]), self._list_records(blocks)
        return InputError(
            f"dataset file {path} was altered: the keys of records {records[0]} to {records[-1]} "
            f"{problem}"
        )
