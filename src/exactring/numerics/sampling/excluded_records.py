"""A set of excluded global indices: ranges, and bitmaps for those that are widely scattered."""

from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.record_sets import list_data_ranges, list_exclusion_ranges
from exactring.job.spec import MAX_INDEX, Job
from exactring.numerics.sampling.ranges import (
    complement_ranges,
    convert_ranges_to_mask,
    count_indices,
    merge_ranges,
)

_WINDOW_SIZE = 1 << 20  # records; a multiple of 8


class ExcludedRecords:
    """The union of ranges and bitmaps. Bit i % 8 of byte i // 8 of a bitmap stands for index i."""

    def __init__(
        self,
        record_count: int,
        ranges: Sequence[tuple[int, int]] | Int64Array = (),
        bitmaps: Sequence[Bytes] = (),
    ) -> None:
        assert all(len(bitmap) == -(-record_count // 8) for bitmap in bitmaps)
        self.record_count, self.ranges, self.bitmaps = record_count, merge_ranges(ranges), bitmaps

    @cached_property
    def included_count(self) -> int:
        if self.bitmaps:
            return int(self._window_totals[-1])
        return self.record_count - count_indices(self.ranges)

    def build_mask(self, start: int, stop: int) -> NDArray[np.bool_]:
        """Return for each index from start to stop whether it is excluded."""
        mask = convert_ranges_to_mask(self.ranges, start, stop)
        for bitmap in self.bitmaps:
            bits = np.unpackbits(bitmap[start // 8 : -(-stop // 8)], bitorder="little")
            bits = bits[start % 8 :][: len(mask)]
            mask[: len(bits)] |= bits.view(np.bool_)
        return mask

    def find_included(self, ranks: Int64Array) -> Int64Array:
        """Return the included indices with these ascending ranks, which count from 0."""
        if not self.bitmaps:
            included = complement_ranges(self.ranges, self.record_count)
            totals = np.cumsum(included[:, 1] - included[:, 0])
            rows = np.searchsorted(totals, ranks, side="right")
            indices: Int64Array = included[rows, 1] - (totals[rows] - ranks)
            return indices
        indices, bounds = np.empty_like(ranks), np.searchsorted(ranks, self._window_totals)
        for window in np.flatnonzero(np.diff(bounds)).tolist():
            start, part = window * _WINDOW_SIZE, slice(*bounds[window : window + 2])
            offsets = np.flatnonzero(~self.build_mask(start, start + _WINDOW_SIZE))
            indices[part] = start + offsets[ranks[part] - self._window_totals[window]]
        return indices

    @cached_property
    def _window_totals(self) -> Int64Array:
        """The count of included records before each window, and then that of all."""
        totals: Int64Array = np.cumsum([0, *self._count_windows()])
        return totals

    def _count_windows(self) -> Iterator[int]:
        for start in range(0, self.record_count, _WINDOW_SIZE):
            stop = min(start + _WINDOW_SIZE, self.record_count)
            packed = np.packbits(
                convert_ranges_to_mask(self.ranges, start, stop), bitorder="little"
            )
            for bitmap in self.bitmaps:
                packed |= bitmap[start // 8 :][: len(packed)]
            packed[-1] &= 255 >> -stop % 8
            yield stop - start - int(np.bitwise_count(packed).sum(dtype=np.uint32))


def collect_excluded_records(
    job: Job, bitmaps: Mapping[str, Bytes], step: int = MAX_INDEX
) -> ExcludedRecords:
    """Return the records that step skips. bitmaps has those of job.list_bitmap_hashes()."""
    active = [item for item in job.exclusions if item.from_step <= step]
    hashes = filter(None, {job.data.bitmap_hash, *(item.bitmap_hash for item in active)})
    ranges = np.vstack((list_data_ranges(job.data), list_exclusion_ranges(active)))
    return ExcludedRecords(job.data.record_count, ranges, [bitmaps[item] for item in hashes])
