"""What each worker reports about its slice in a step's summary."""

from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array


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
