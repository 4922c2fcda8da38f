"""The rows of a chunk that `prepare` does not exclude."""

from typing import NamedTuple

import numpy as np

from exactring.data.manifest import ValueRules
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.tables.chunk import Chunk, Mask
from exactring.ingest.tables.filters import build_matcher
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
            (normalize_name(column_filter.column), build_matcher(column_filter))
            for column_filter in options.excluded_filters
        ]
        self.matched_filter_indices: set[int] = set()

    def select_rows(self, chunk: Chunk) -> IncludedRows:
        if len(self._excluded_ranges) == 0 and not self._matchers:
            return IncludedRows(chunk, np.ones(chunk.row_count, np.bool_))
        stop = chunk.first_index + chunk.row_count
        is_included = ~convert_ranges_to_mask(self._excluded_ranges, chunk.first_index, stop)
        for index, (name, match_rows) in enumerate(self._matchers):
            rows = np.flatnonzero(is_included)
            is_match = match_rows(chunk.get_column(name, self._rules).take_rows(rows))
            is_included[rows[is_match]] = False
            if is_match.any():
                self.matched_filter_indices.add(index)
        return IncludedRows(chunk.take_rows(np.flatnonzero(is_included)), is_included)
