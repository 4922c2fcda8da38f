"""The target matrix of a dataset, and its bytes in a record.

The matrix is uint16, with one column for each target. An entry is a fraction times TARGET_SCALE,
so 0 or TARGET_SCALE for a binary target or a hazard, or else MASKED_TARGET.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from exactring.datasets.manifest import TARGET_SCALE, Target
from exactring.job.arrays import MASKED_TARGET, Batch, Bytes, Int64Array

TargetMatrix = NDArray[np.uint16]

_FRACTION_BYTES = 2
_CODES_PER_BYTE = 4


def count_target_bytes(targets: Sequence[Target]) -> int:
    """Return the bytes of targets in a record. Without targets, that is one binary label."""
    fraction_count = int(_find_fractions(targets).sum())
    code_bytes = -(-(len(targets) - fraction_count) // _CODES_PER_BYTE)
    return max(1, code_bytes + _FRACTION_BYTES * fraction_count)


def pack_targets(targets: Sequence[Target], matrix: TargetMatrix) -> Bytes:
    """Return a 2-bit code for each binary target or hazard, then a uint16 for each fraction."""
    is_fraction = _find_fractions(targets)
    is_one, is_masked = matrix == TARGET_SCALE, matrix == MASKED_TARGET
    is_valid = is_one | is_masked | (matrix == 0) | (is_fraction & (matrix < TARGET_SCALE))
    if not is_valid.all():
        row, column = np.argwhere(~is_valid)[0]
        raise ValueError(f"target {targets[column].name!r} cannot be {matrix[row, column]}")
    bits = np.empty((len(matrix), 2 * np.count_nonzero(~is_fraction)), np.bool_)
    bits[:, 0::2], bits[:, 1::2] = is_one[:, ~is_fraction], is_masked[:, ~is_fraction]
    fractions = np.ascontiguousarray(matrix[:, is_fraction], "<u2").view(np.uint8)
    return np.hstack([np.packbits(bits, axis=1, bitorder="little"), fractions])


def locate_targets(targets: Sequence[Target]) -> Int64Array:
    """Return twice each target's bit offset, plus 1 for a fraction, and then the byte count."""
    is_fraction, byte_count = _find_fractions(targets), count_target_bytes(targets)
    codes, fraction_count = np.zeros(len(targets), np.int64), int(is_fraction.sum())
    codes[~is_fraction] = 4 * np.arange(len(targets) - fraction_count)
    codes[is_fraction] = 16 * (byte_count + _FRACTION_BYTES * np.arange(-fraction_count, 0)) + 1
    return np.append(codes, byte_count)


def sum_targets(batch: Batch) -> Int64Array:
    """Return the fields of TargetTotals for each target, or for the binary label."""
    weights, totals = batch.weights.astype(np.int64), []
    for values in batch.labels.T if batch.labels.ndim == 2 else [batch.labels]:
        is_present = values != np.uint16(MASKED_TARGET)
        present = values * is_present
        totals.append([is_present.sum(), present.sum(), weights @ is_present, weights @ present])
    return np.array(totals, np.int64)


def _find_fractions(targets: Sequence[Target]) -> NDArray[np.bool_]:
    return np.array([target.kind == "fraction" for target in targets], np.bool_)
