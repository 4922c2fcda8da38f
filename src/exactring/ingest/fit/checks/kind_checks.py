"""Noticing in the first pass that the whole column may have another kind than its first rows."""

from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import ValueRules
from exactring.ingest.features import Float32Array
from exactring.ingest.sources.arrow_types import has_text_type, may_hold_text
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.text import SPACES
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel

_ZERO, _NINE = b"09"
_IS_SPACE = np.arange(256) == ord(" ")
_IS_PADDING = np.isin(np.arange(256), list(f'"{SPACES}'.encode()))  # what the parsers strip
_MIN_LONG_INTEGER = np.float32(1e15)


class UncertainKindError(Exception):
    """The kinds of the columns names must be inferred from all their values."""

    def __init__(self, names: Collection[str]) -> None:
        super().__init__(sorted(names))
        self.names = names


@compile_kernel(
    "boolean(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True),"
    " Array(boolean, 1, 'C', readonly=True))"
)
def _has_leading_zero(offsets: Int64Array, content: Bytes, is_skipped: Mask) -> bool:
    for row in range(len(offsets) - 1):
        start, last = offsets[row], offsets[row + 1] - 1
        while start < last and is_skipped[content[start]]:
            start += 1
        if start < last and content[start] == _ZERO and _ZERO <= content[start + 1] <= _NINE:
            return True
    return False


@compile_kernel("boolean(float32[:, ::1], int64[::1])")
def _has_long_integer(values: Float32Array, columns: Int64Array) -> bool:
    count = np.int32(0)
    for column in columns:
        for row in range(values.shape[1]):
            count = np.int32(count + (abs(values[column, row]) >= _MIN_LONG_INTEGER))
    return bool(count > 0)


def check_for_codes(
    chunk: Chunk,
    values: Float32Array,
    columns: dict[str, int],
    rules: ValueRules,
    reader_version: int,
) -> None:
    """Raise UncertainKindError if a column of integers has a leading zero or over 15 digits.

    columns has the name of each such column, and its index into values.
    """

    def has_code(names: Sequence[str]) -> bool:
        groups: dict[pa.DataType, list[str]] = {}
        for name in names:
            groups.setdefault(types[name], []).append(name)
        for data_type, group in groups.items():
            if may_hold_text(data_type):
                cells = chunk.stack_columns(group, rules).cells
                if has_text_type(cells) and _has_leading_zero(
                    *get_text_buffers(cells.cast(pa.large_string())), is_skipped
                ):
                    return True
        return _has_long_integer(values, np.array([columns[name] for name in names], np.int64))

    is_skipped = _IS_PADDING if reader_version >= 6 else _IS_SPACE
    types = dict(zip(chunk.table.column_names, chunk.table.schema.types, strict=True))
    if columns and has_code(list(columns)):
        raise UncertainKindError([name for name in columns if has_code([name])])
