"""What each worker reports about its slice in a step's summary, and how rank 0 combines that."""

from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.step.work_split import WorkSplit


class SliceReport(NamedTuple):
    """Unsigned 64-bit values."""

    sample_count: int
    index_digest: int
    busy_time_us: int
    flags: int

    def encode(self) -> Int64Array:
        return np.array(self, np.uint64).view(np.int64)


def decode_report(row: Int64Array) -> SliceReport:
    return SliceReport._make(row.view(np.uint64).tolist())


def review_reports(split: WorkSplit, table: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return all workers' reports as one row, with the OR of the flags, and their next slices."""
    sample_counts, _, busy_times_us, flags = table.T
    split.record_times(sample_counts, busy_times_us)
    combined = table.sum(axis=0)  # the digests wrap modulo 2**64
    combined[-1] = np.bitwise_or.reduce(flags)
    return combined[None], split.list_slices()
