"""The rows of a chunk that `prepare` does not exclude."""

from typing import NamedTuple

import numpy as np

from exactring.data.manifest import ValueRules
from exactring.ingest.filters import RowMatcher
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.tables.chunk import Chunk, Mask
from exactring.numerics.sampling.ranges import convert_ranges_to_mask, merge_ranges


class IncludedRows(NamedTuple):
    chunk: Chunk  # the included rows only
    is_included: Mask  # for each row of the whole chunk


class RowSelector:
    """Cells of excluded rows are never interpreted, so they may be invalid."""

    def __init__(self, options: PrepareOptions, rules: ValueRules) -> None:
        self._rules = rules
        self._excluded_ranges = merge_ranges(options.excluded_rows)
        self._matchers = [
            (normalize_name(column_filter.column), RowMatcher(column_filter, rules))
            for column_filter in options.excluded_filters
        ]

    def select_rows(self, chunk: Chunk) -> IncludedRows:
        is_included = np.ones(chunk.row_count, np.bool_)
        if len(self._excluded_ranges) > 0 or self._matchers:
            stop = chunk.first_index + chunk.row_count
            is_included = ~convert_ranges_to_mask(self._excluded_ranges, chunk.first_index, stop)
            for name, matcher in self._matchers:
                rows = np.flatnonzero(is_included | (not matcher.interprets_cells))
                is_match = matcher.match_rows(chunk.get_column(name, self._rules).take_rows(rows))
                is_included[rows[is_match]] = False
            chunk = chunk.take_rows(np.flatnonzero(is_included))
        chunk.refuse_footer()
        return IncludedRows(chunk, is_included)

    def describe_misses(self) -> list[str]:
        """Describe the exclusions that have values, or a range, without a matching record."""
        return [message for _, matcher in self._matchers if (message := matcher.describe_misses())]
