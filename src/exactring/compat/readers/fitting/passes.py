"""The two passes of `prepare` over the parsed rows."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa

from exactring.compat.readers.checkpoints import Checkpoints
from exactring.compat.readers.exclusions.key_columns import format_keys
from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.fitting.row_cache import RowCache
from exactring.compat.readers.fitting.schema import Schema
from exactring.compat.readers.original import IncludedRows
from exactring.ingest.fit.checks.kind_checks import check_for_codes
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.sources.chunk import Chunk

Result = TypeVar("Result")

INPUT_STATE, FIRST_PASS_STATE = "input", "first pass"  # their names in a checkpoint


class Passes:
    STATE_FIELDS = "_accumulator", "_record_count"

    def __init__(
        self, data: PrepareInput, schema: Schema, checkpoints: Checkpoints, cache_directory: Path
    ) -> None:
        self.checkpoints = checkpoints
        self.data, self.parser, self.keys = data, schema.build_feature_parser(), schema.keys
        names = list(self.parser.numeric_kinds)
        self._integer_columns = {
            name: names.index(name) for name in schema.list_provisional_features("number")
        }
        # Keys and exclusions need the text of their columns.
        self._number_columns = {
            name for name, kind in self.parser.numeric_kinds.items() if kind == "number"
        } - {*schema.keys, *data.selector.column_names}
        self._cache = RowCache(cache_directory, not checkpoints.has_state(INPUT_STATE))
        self._accumulator: object = None
        self._record_count = 0
        self.check_chunk: Callable[[Chunk], None] = lambda _: None  # after its features are parsed

    def run_first_pass(self, add_rows: Callable[[ParsedRows], None], accumulator: object) -> int:
        """Call add_rows for all chunks in parallel, and return the record count.

        accumulator has the state that add_rows changes.
        """

        def visit_rows(included: IncludedRows) -> int:
            rows = self._parse_rows(included)
            values = rows.features.values
            check_for_codes(
                included.chunk,
                values,
                self._integer_columns,
                self.data.rules,
                self.data.reader_version,
            )
            add_rows(rows)
            self._cache.add_rows(rows, included.chunk.cursor)
            return len(rows.is_included)

        self._accumulator = accumulator
        self.checkpoints.track_state(FIRST_PASS_STATE, self)
        with self.data.pool.drain_on_error():
            for record_count in self._map_rows(visit_rows):
                self._record_count += record_count
        self.data.check_weights()
        return self._record_count

    def map_last_pass(self, function: Callable[[ParsedRows], Result]) -> Iterator[Result]:
        """Apply function to all chunks in parallel, and yield the results in order."""
        self._accumulator = None
        if (chunks := self._cache.list_chunks()) is None:
            return self._map_rows(lambda included: function(self._parse_rows(included)))
        return self.checkpoints.map_items(
            self.data.pool, lambda index: function(self._cache.remove_rows(index)), chunks
        )

    def _map_rows(self, function: Callable[[IncludedRows], Result]) -> Iterator[Result]:
        data = self.data
        chunks = data.read_chunks(self.checkpoints.get_cursor(), self._number_columns)
        return self.checkpoints.map_items(
            data.pool,
            lambda chunk: function(data.selector.select_rows(chunk)),
            ((chunk, chunk.cursor) for chunk in chunks),
        )

    def _parse_rows(self, included: IncludedRows) -> ParsedRows:
        chunk, is_included = included
        labels, weights = self.data.parse_targets(chunk)
        features = self.parser.parse_chunk(chunk)
        self.check_chunk(chunk)
        keys = [
            format_keys(chunk.get_column(name, self.data.rules), kind, self.data.has_exact_keys)
            for name, kind in self.keys.items()
        ]
        if keys and chunk.row_count < len(is_included):  # an excluded row has an empty line
            positions = pa.array(np.cumsum(is_included) - 1, mask=~is_included)
            keys = [texts.take(positions) for texts in keys]
        return ParsedRows(chunk.first_index, is_included, features, labels, weights, keys)
