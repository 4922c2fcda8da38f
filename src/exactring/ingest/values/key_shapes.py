"""The shapes of the cells whose key depends on a decimal mark. Each is named by an example.

A column of keys has one decimal mark for each shape, which its first cells of that shape decide.
So 5.500 keeps its key in every later file, while a new spelling like 5,500 is read as its file is.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

AMBIGUOUS_PATTERNS = {f"1{mark}234": rf"^\D*[1-9]\d{{0,2}}[{mark}]\d{{3}}\D*$" for mark in ".,"}
ZERO_FRACTION_SHAPE, FRACTION_SHAPE = "1,0", "1,5"
# A cell has the first shape that matches. notation.json stores the names.
_PATTERNS = AMBIGUOUS_PATTERNS | {
    "1.234.567": r"^\D*\d{1,3}(?:\.\d{3}){2,}\D*$",
    ZERO_FRACTION_SHAPE: r"^\D*\d+,00?\D*$",
    FRACTION_SHAPE: r"\d,|,\d",
}
UNAMBIGUOUS_SHAPES = tuple(shape for shape in _PATTERNS if shape not in AMBIGUOUS_PATTERNS)


def may_have_marks(texts: pa.Array) -> bool:
    """Return False if no text has a point or comma."""
    content = np.frombuffer(texts.buffers()[2] or b"", np.uint8)
    return bool(((content | 2) == ord(".")).any())  # setting bit 1 turns a comma into a point


def split_by_shape(texts: pa.Array) -> dict[str, NDArray[np.bool_]]:
    """Return the mask of each shape that occurs among texts."""
    masks, is_left = {}, np.ones(len(texts), np.bool_)
    for shape, pattern in _PATTERNS.items() if may_have_marks(texts) else ():
        mask = is_left & np.asarray(pc.match_substring_regex(texts, pattern).fill_null(False))
        if mask.any():
            masks[shape], is_left = mask, is_left & ~mask
    return masks
