"""The two passes of `prepare` over the parsed rows."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa

from exactring.ingest.fitting.kind_checks import check_for_codes
from exactring.ingest.fitting.parsed_rows import ParsedRows, RowCache
from exactring.ingest.fitting.prepare_input import PrepareInput
from exactring.ingest.fitting.row_selection import IncludedRows
from exactring.ingest.fitting.schema import Schema
from exactring.ingest.fitting.weight_rounding import WeightRounding
from exactring.ingest.key_columns import format_keys
from exactring.ingest.tables.lines import join_lines

Result = TypeVar("Result")


class Passes:
    def __init__(self, data: PrepareInput, schema: Schema, cache_directory: Path) -> None:
        self.data, self.parser, self.keys = data, schema.build_feature_parser(), schema.keys
        names = list(self.parser.numeric_kinds)
        self._integer_columns = {
            name: names.index(name) for name in schema.list_provisional_features("number")
        }
        self._cache = RowCache(cache_directory)

    def run_first_pass(self, add_rows: Callable[[ParsedRows], None]) -> int:
        """Call add_rows for all chunks in parallel, and return the record count."""

        def visit_rows(included: IncludedRows) -> int:
            rows = self._parse_rows(included)
            values = rows.features.values
            check_for_codes(included.chunk, values, self._integer_columns, self.data.rules)
            add_rows(rows)
            self._cache.add_rows(rows)
            return len(rows.is_included)

        self.data.weight_rounding = WeightRounding()
        with self.data.pool.drain_on_error():
            record_count = sum(self.data.map_rows(visit_rows))
        self.data.check_weights()
        return record_count

    def map_last_pass(self, function: Callable[[ParsedRows], Result]) -> Iterator[Result]:
        """Apply function to all chunks in parallel, and yield the results in order."""
        if (first_indices := self._cache.list_first_indices()) is None:
            return self.data.map_rows(lambda included: function(self._parse_rows(included)))
        return self.data.pool.map_items(
            lambda first_index: function(self._cache.remove_rows(first_index)), first_indices
        )

    def _parse_rows(self, included: IncludedRows) -> ParsedRows:
        chunk, is_included = included
        labels, weights = self.data.parse_targets(chunk)
        features = self.parser.parse_chunk(chunk)
        keys = [
            format_keys(chunk.get_column(name, self.data.rules), kind)
            for name, kind in self.keys.items()
        ]
        if keys and chunk.row_count < len(is_included):  # an excluded row has an empty line
            positions = pa.array(np.cumsum(is_included) - 1, mask=~is_included)
            keys = [texts.take(positions) for texts in keys]
        key_lines = [np.frombuffer(join_lines(texts), np.uint8) for texts in keys]
        return ParsedRows(chunk.first_index, is_included, features, labels, weights, key_lines)
