"""Whether two spellings of a key come from one export or from two.

The split into files must not change a dataset, so the files can only raise a doubt. A key's style
is its case, padding, separators and digit count. An input has two exports if all its keys of one
style precede all those of the other, and neither spelling is a single key's peculiarity.
"""

import operator
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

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
    file_indices: set[int] = field(default_factory=set)


class StyleSpans:
    """The first and last row of each style in one column of the whole input."""

    def __init__(self) -> None:
        self._spans: dict[int, _Span] = {}
        # By traits and file, or None for all files: at least two keys, if there are two.
        self._examples: dict[tuple[int, int | None], set[str]] = {}
        self._file_keys = defaultdict[int, set[str]](set)  # likewise, of any traits
        self._file_row_counts = Counter[int]()
        self._row_count = 0

    def add_rows(self, keys: pa.Array, codes: Int32Array, file_index: int) -> None:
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
            span.file_indices.add(file_index)
            for examples in (self._get_examples(style), self._get_examples(style, file_index)):
                if len(examples) < 2:
                    examples.update(pc.unique(keys.filter(styles == style))[:2].to_pylist())
        self._file_keys[file_index].update(keys.drop_null()[:2].to_pylist())
        self._file_row_counts[file_index] += len(codes)
        self._row_count += len(codes)

    def are_two_exports(self, style: int, other_style: int) -> bool:
        span, other = self._spans[style], self._spans[other_style]
        are_disjoint = span.last_row < other.first_row or other.last_row < span.first_row
        return are_disjoint and self._are_conventions(style, other_style)

    def may_be_two_exports(self, styles: Sequence[int], file_indices: Sequence[set[int]]) -> bool:
        """Return whether the files of two keys, which have styles, spell keys differently."""
        lacks_other, has_more_keys = [], []
        for style, other_style, indices in zip(styles, styles[::-1], file_indices, strict=True):
            indices = {index for index in indices if self._file_row_counts[index] > 1}
            lacks_other.append(
                bool(indices) and not self._spans[other_style].file_indices & indices
            )
            has_more_keys.append(any(len(self._get_examples(style, i)) > 1 for i in indices))
        if all(lacks_other):
            has_one_key = any(len(self._file_keys[i]) == 1 for i in set().union(*file_indices))
            return any(has_more_keys) or has_one_key or self._are_conventions(*styles)
        is_uniform = any(map(operator.and_, lacks_other, has_more_keys))
        return is_uniform and self._are_conventions(*styles)

    def _are_conventions(self, *styles: int) -> bool:
        return all(len(self._get_examples(style)) > 1 for style in styles)

    def _get_examples(self, style: int, file_index: int | None = None) -> set[str]:
        return self._examples.setdefault((style % (1 << _TRAIT_BIT_COUNT), file_index), set())
