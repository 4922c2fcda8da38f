"""Text guards, with which an export keeps a spreadsheet from converting a cell: ="007" and '007."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.arrow_types import has_text_type
from exactring.job.arrays import Bytes
from exactring.kernels.jit import compile_kernel

GUARD_PREFIXES = "'", '="'
_APOSTROPHE, _EQUALS = b"'="
# Without a digit, an apostrophe belongs to a name, like 's-Hertogenbosch.
_GUARDED_TEXT = r"""^(?:="([^"]*)"|'((?:[^'=@\d]{0,4}\d[^']*)?)) *$"""


@compile_kernel(
    [
        f"boolean(Array(int{bits}, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True))"
        for bits in (32, 64)
    ]
)
def _may_have_guard(offsets: np.ndarray, content: Bytes) -> bool:
    for row in range(len(offsets) - 1):
        if offsets[row] < offsets[row + 1]:
            byte = content[np.uint64(offsets[row])]
            if byte in (_APOSTROPHE, _EQUALS):
                return True
    return False


def remove_text_guards(cells: pa.Array) -> pa.Array:
    """Return cells, which may have any type, without their guards."""
    if not has_text_type(cells) or len(cells) == 0:
        return cells
    _, offsets, content = cells.buffers()
    offset_type = np.int32 if cells.type == pa.string() else np.int64
    bounds = np.frombuffer(offsets, offset_type, cells.offset + len(cells) + 1)[cells.offset :]
    if not _may_have_guard(bounds, np.frombuffer(content or b"", np.uint8)):
        return cells
    return pc.replace_substring_regex(cells, _GUARDED_TEXT, r"\1\2")
