"""Collecting the records that exclusions by value select, in at most one bit for each record."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.spec import MAX_PACKED_RANGE_COUNT, RecordSet
from exactring.numerics.sampling.ranges import (
    convert_mask_to_ranges,
    convert_ranges_to_mask,
    merge_ranges,
)

_CONVERTED_RECORD_COUNT = 1 << 22


class SelectedRecords:
    """Keeps ranges while there are at most MAX_PACKED_RANGE_COUNT, and from then on a bitmap."""

    STATE_FIELDS = "_parts", "_range_count", "count", "bitmap"

    def __init__(self, record_count: int) -> None:
        self.record_count = record_count
        self._parts = [np.empty((0, 2), np.int64)]
        self._range_count = self.count = 0
        self.bitmap: Bytes | None = None

    def add_mask(self, first_index: int, mask: NDArray[np.bool_]) -> None:
        """Add the records from first_index on for which mask is true. Calls are in index order."""
        if not (count := int(np.count_nonzero(mask))):
            return
        self.count += count
        if self.bitmap is not None:
            self._set_bits(first_index, mask)
            return
        ranges = convert_mask_to_ranges(mask, first_index)
        is_continued = self._range_count > 0 and self._parts[-1][-1, 1] == ranges[0, 0]
        self._range_count += len(ranges) - int(is_continued)
        self._parts.append(ranges)
        if self._range_count > MAX_PACKED_RANGE_COUNT:
            self._convert_ranges(first_index + len(mask))

    def list_ranges(self) -> Int64Array:
        """Return the merged ranges, or none if there is a bitmap."""
        return merge_ranges(np.vstack(self._parts))

    def describe_bitmap(self) -> RecordSet:
        assert self.bitmap is not None
        return RecordSet(count=self.count, bitmap_hash=hashlib.sha256(self.bitmap.data).hexdigest())

    def _convert_ranges(self, stop_index: int) -> None:
        ranges, self._parts = self.list_ranges(), self._parts[:1]
        self.bitmap = np.zeros(-(-self.record_count // 8), np.uint8)
        for start in range(0, stop_index, _CONVERTED_RECORD_COUNT):
            stop = min(start + _CONVERTED_RECORD_COUNT, stop_index)
            self._set_bits(start, convert_ranges_to_mask(ranges, start, stop))

    def _set_bits(self, first_index: int, mask: NDArray[np.bool_]) -> None:
        """Bits past the record count are dropped: the caller refuses an input that grew."""
        assert self.bitmap is not None
        packed = np.packbits(np.pad(mask, (first_index % 8, 0)), bitorder="little")
        target = self.bitmap[first_index // 8 :][: len(packed)]
        target |= packed[: len(target)]
