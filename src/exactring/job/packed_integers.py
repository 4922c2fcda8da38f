"""Tables of slowly growing integers in few bytes. No hash covers the bytes themselves."""

import zlib

import numpy as np

from exactring.job.arrays import Int64Array

_PAIR_BYTES = 16
_COMPRESSION_LEVEL = 4  # level 6 takes three times as long, for 6% fewer bytes


def pack_pairs(pairs: Int64Array) -> bytes:
    """Compress the differences of successive values, with bytes of equal significance together."""
    differences = np.diff(pairs.ravel(), prepend=0).astype("<i8")
    planes = differences.view(np.uint8).reshape(-1, _PAIR_BYTES).T
    return zlib.compress(planes.tobytes(), _COMPRESSION_LEVEL)


def unpack_pairs(content: bytes, max_pair_count: int) -> Int64Array:
    """Invert pack_pairs. Raises ValueError for other content, or more than max_pair_count pairs."""
    decompressor = zlib.decompressobj()
    try:
        planes = decompressor.decompress(content, max_pair_count * _PAIR_BYTES + 1)
    except zlib.error as error:
        raise ValueError(f"the packed pairs are malformed: {error}") from error
    if not decompressor.eof or len(planes) % _PAIR_BYTES:
        raise ValueError(f"the packed pairs are truncated, or more than {max_pair_count}")
    differences = np.frombuffer(planes, np.uint8).reshape(_PAIR_BYTES, -1).T.copy().view("<i8")
    return differences.cumsum(dtype=np.int64).reshape(-1, 2)


def check_packed_ranges(
    content: bytes, max_range_count: int, record_count: int, start: int, stop: int
) -> None:
    """Raise ValueError unless the fields that the job hash leaves out follow from the ranges."""
    bounds = unpack_pairs(content, max_range_count).ravel()
    is_inside = len(bounds) > 0 and start <= bounds[0] and bounds[-1] <= stop
    if not is_inside or (bounds[1:] < bounds[:-1]).any():
        raise ValueError(f"packed_ranges must be ascending, from {start} to {stop}")
    if (count := int((bounds[1::2] - bounds[::2]).sum())) != record_count:
        raise ValueError(f"packed_ranges has {count} records, but count is {record_count}")
