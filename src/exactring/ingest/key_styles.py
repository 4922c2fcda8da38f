"""Whether two spellings of a key come from one export or from two.

The split into files must not change a dataset, so the files can only raise a doubt. A key's style
is its case, padding, separators and digit count. An input has two exports if all its keys of one
style precede all those of the other, and neither spelling is a single key's peculiarity.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.tables.lines import get_text_buffers
from exactring.ingest.tables.values.numbers import match_pattern
from exactring.job.arrays import Int32Array, Int64Array

# Each is one bit of a style.
_TRAIT_PATTERNS = r"\p{Lu}", r"\p{Ll}", r"\d", r"^\D*0\d", " ", "-", "_", ",", "^['=]"
_FLAG_PATTERNS = "^(?i:true|false)$", "^(?i:yes|no)$"
_TRAIT_BIT_COUNT = len(_TRAIT_PATTERNS) + len(_FLAG_PATTERNS)
_COUNTED_BYTES = b"0123456789", b" -_,"


def compute_styles(keys: pa.Array) -> Int64Array:
    """keys is of type large_string, without nulls."""
    offsets, content = get_text_buffers(keys)
    styles = np.zeros(len(keys), np.int64)
    for counted in _COUNTED_BYTES:
        totals = np.append(0, np.isin(content, list(counted)).cumsum())
        styles = styles << 8 | np.minimum(np.diff(totals[offsets]), 255)
    for pattern in (*_TRAIT_PATTERNS, *_FLAG_PATTERNS):
        styles = styles << 1 | match_pattern(keys, pattern)
    return styles


@dataclass
class _Span:
    first_row: int
    last_row: int


class StyleSpans:
    """The first and last row of each style in one column of the whole input."""

    def __init__(self) -> None:
        self._spans: dict[int, _Span] = {}
        self._examples: dict[int, set[str]] = {}  # by traits: at least two keys, if there are two
        self._row_count = 0

    def add_rows(self, keys: pa.Array, codes: Int32Array) -> None:
        """Add the next rows, of which row i has keys[codes[i]]. A null is a missing value."""
        styles = np.where(keys.is_valid(), compute_styles(keys.fill_null("")), -1)
        distinct, first_rows = np.unique(styles[codes], return_index=True)
        last_rows = len(codes) - 1 - np.unique(styles[codes[::-1]], return_index=True)[1]
        bounds = (self._row_count + np.column_stack([first_rows, last_rows])).tolist()
        for style, (first_row, last_row) in zip(distinct.tolist(), bounds, strict=True):
            if style < 0:
                continue
            span = self._spans.setdefault(style, _Span(first_row, last_row))
            span.last_row = last_row
            if len(examples := self._get_examples(style)) < 2:
                examples.update(pc.unique(keys.filter(styles == style))[:2].to_pylist())
        self._row_count += len(codes)

    def are_two_exports(self, style: int, other_style: int) -> bool:
        span, other = self._spans[style], self._spans[other_style]
        are_disjoint = span.last_row < other.first_row or other.last_row < span.first_row
        return are_disjoint and all(len(self._get_examples(s)) > 1 for s in (style, other_style))

    def _get_examples(self, style: int) -> set[str]:
        return self._examples.setdefault(style % (1 << _TRAIT_BIT_COUNT), set())
