"""The lowest and highest key of each block, by which a job's exclusion skips the other blocks."""

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel

_LOWEST, _HIGHEST = -(2**63), 2**63 - 1
_LINE_FEED, _SPACE, _MINUS, _ZERO, _NINE, _UNDERSCORE, _LOWER_A, _LOWER_Z = b"\n -09_az"
_MAX_LENGTH, _DAY_LENGTH = 18, 10


def compute_key_bounds(lines: Bytes, boundaries: Int64Array) -> Int64Array:
    """Return both bounds of docs/reference/data-formats.md for the blocks between boundaries."""
    bounds = np.empty((len(boundaries) - 1, 2), np.int64)
    _fill_bounds(lines, np.array(boundaries, np.int64), bounds)
    return bounds


@compile_kernel("void(Array(uint8, 1, 'C', readonly=True), int64[::1], int64[:, ::1])")
def _fill_bounds(lines: Bytes, boundaries: Int64Array, bounds: Int64Array) -> None:
    for block in range(len(bounds)):
        lowest, highest, index = _HIGHEST, _LOWEST, boundaries[block]
        while index < boundaries[block + 1]:
            line_start = index
            while _LOWER_A <= lines[index] | _SPACE <= _LOWER_Z:  # that bit is the case
                index += 1
            has_prefix = index > line_start
            index += has_prefix and lines[index] in (_MINUS, _UNDERSCORE)
            start, value, minus_offsets = index, 0, 0  # a bit for each offset
            while index - start < _MAX_LENGTH:
                if _ZERO <= lines[index] <= _NINE:
                    value = 10 * value + (lines[index] - _ZERO)
                elif lines[index] == _MINUS:
                    minus_offsets |= 1 << (index - start)
                else:
                    break
                index += 1
            length, is_whole = index - start, lines[index] == _LINE_FEED
            if index > line_start or not is_whole:
                is_integer = is_whole and minus_offsets < 2 and length > minus_offsets
                is_day = length == _DAY_LENGTH and minus_offsets == 1 << 4 | 1 << 7
                is_day = is_day and (is_whole or lines[index] == _SPACE)
                is_padded = length > 1 and lines[start + (minus_offsets & 1)] == _ZERO
                if not (is_integer or is_day) or (minus_offsets and (is_padded or has_prefix)):
                    lowest, highest = _LOWEST, _HIGHEST
                    break
                value = -value if minus_offsets & 1 else value
                lowest, highest = min(lowest, value), max(highest, value)
            while lines[index] != _LINE_FEED:
                index += 1
            index += 1
        bounds[block, 0], bounds[block, 1] = lowest, highest
