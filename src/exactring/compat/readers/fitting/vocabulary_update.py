"""The vocabularies of `prepare --preprocessing`: the stored ones, less erased and plus new keys.

A stored key that the input does not mention stays, because the input may hold only new records.
"""

from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    digest_tokens,
    hash_column_keys,
)
from exactring.compat.readers.exclusions.date_spellings import list_date_spellings
from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.undecided_categories import refuse_undecided_categories
from exactring.datasets.manifest import (
    OTHER_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    get_vocabulary_name,
)
from exactring.datasets.stored_exclusions import merge_exclusions
from exactring.ingest.distributions.histograms import ColumnHistograms
from exactring.ingest.encode.encoder import read_vocabulary
from exactring.ingest.fit.columns import encode_vocabulary
from exactring.ingest.fit.vocabularies.key_counts import (
    CountedKeys,
    KeyCounter,
    count_valid_keys,
    keep_most_frequent,
    select_frequent_keys,
)
from exactring.ingest.fit.vocabularies.stored import list_leading_lines, refuse_respelling
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.keys.key_folding import list_number_spellings
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.options import normalize_name
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.values.dates import list_date_formats
from exactring.ingest.values.text import build_text_array, get_canonicalizer
from exactring.job.arrays import Int32Array
from exactring.system.files import write_durably


class VocabularyUpdater:
    """The add methods are thread-safe. columns are those of the vocabularies in directory."""

    STATE_FIELDS = "_counter", "_is_included", "_is_excluded", "_included_counts"

    def __init__(
        self,
        data: PrepareInput,
        columns: tuple[CategoricalColumn, ...],
        directory: Path,
        counter: KeyCounter,
        histograms: ColumnHistograms | None,
    ) -> None:
        self._histograms = histograms if data.reader_version > 3 else None
        self._data, self._columns, self._counter = data, columns, counter
        self._are_hashed = data.format_version > 1
        self._names = build_text_array(column.name for column in columns)
        self._stored = list(
            data.pool.map_items(
                lambda item: read_vocabulary(directory / get_vocabulary_name(item[0]), item[1]),
                enumerate(columns),
            )
        )
        self._table = Vocabularies(self._stored)
        self._row_starts = np.cumsum([0, *(column.cardinality for column in columns)])
        # By embedding row, whether an included or an excluded record has its key.
        self._is_included, self._is_excluded = np.zeros((2, self._row_starts[-1]), np.bool_)
        self._included_counts: list[int] = []

    def add_included(self, rows: ParsedRows) -> None:
        features = rows.features
        categories = self._mark_keys(features.keys, features.key_columns, self._is_included)
        self._included_counts.append(len(rows.targets))
        if self._are_hashed and (is_new := categories == OTHER_CATEGORY).any():
            self._counter.add_features(
                features._replace(
                    keys=features.keys.filter(is_new),
                    key_columns=features.key_columns[is_new],
                    key_counts=features.key_counts[is_new],
                )
            )

    def check_included(self, chunk: Chunk) -> None:
        names = [column.name for column in self._columns]
        refuse_undecided_categories(chunk, names, self._data.rules, self._find_categories)

    def add_excluded(self, chunk: Chunk) -> None:
        chunk = replace(chunk, notation=chunk.notation.copy_without_history())
        for index, column in enumerate(self._columns):
            keys, _ = count_valid_keys(chunk.get_column(column.name, self._data.rules))
            self._mark_keys(keys, np.full(len(keys), index, np.int32), self._is_excluded)

    def write_vocabularies(self, directory: Path) -> tuple[CategoricalColumn, ...]:
        options, pool = self._data.options, self._data.pool
        self._items = self._data.selector.row_filter.list_items()
        new_keys = select_frequent_keys(
            self._counter,
            len(self._columns),
            options.min_category_count,
            options.max_categories,
            pool,
            lambda _keys, _columns: None,
        )
        return tuple(
            pool.map_items(lambda item: self._write_column(directory, *item), enumerate(new_keys))
        )

    def _find_categories(self, keys: pa.Array, columns: Int32Array) -> Int32Array:
        lines = hash_keys(self._names.take(columns), keys) if self._are_hashed else keys
        return self._table.find_categories(lines, columns)

    def _mark_keys(self, keys: pa.Array, columns: Int32Array, is_seen: Mask) -> Int32Array:
        categories = self._find_categories(keys, columns)
        is_seen[self._row_starts[columns] + categories] = True
        return categories

    def _write_column(self, directory: Path, index: int, new: CountedKeys) -> CategoricalColumn:
        column, lines = self._columns[index], self._stored[index]
        rows = slice(self._row_starts[index] + RESERVED_CATEGORY_COUNT, self._row_starts[index + 1])
        is_included = self._is_included[rows]
        is_erased = (self._is_excluded[rows] | self._match_exclusions(column, lines)) & ~is_included
        kept = lines.filter(~is_erased)
        free_count = max(0, self._data.options.max_categories - len(kept))
        added = keep_most_frequent(new.frequent, free_count)
        leading, total = list_leading_lines(self._histograms, index), sum(self._included_counts)
        allowed_names = self._data.options.allow_unknown
        refuse_respelling(column, leading, is_included | is_erased, added, total, allowed_names)
        added_lines = hash_column_keys(column.name, added["key"].combine_chunks())
        written, content = encode_vocabulary(column.name, pa.concat_arrays([kept, added_lines]))
        write_durably(directory / get_vocabulary_name(index), content)
        return msgspec.structs.replace(written, unknown_share=column.unknown_share)

    def _match_exclusions(self, column: CategoricalColumn, lines: pa.Array) -> Mask:
        """Find the keys that an exclusion names, whose records the input may no longer have."""
        matchers = {i.kind: StoredMatcher(i) for i in self._items if i.column == column.name}
        if not matchers.keys() & {"text", "date"}:
            return np.zeros(len(lines), np.bool_)
        hashes = lines if self._are_hashed else hash_column_keys(column.name, lines)
        masks = defaultdict[str, Mask](lambda: np.zeros(len(lines), np.bool_))
        masks |= {kind: matcher.match_hashes(hashes) for kind, matcher in matchers.items()}
        if self._data.reader_version < 4:
            return masks["text"]
        # A vocabulary has hashes, so a key is found only in the spellings that are tried.
        values = [
            get_canonicalizer(self._data.rules)(value)
            for item in self._data.options.excluded_filters
            if normalize_name(item.column) == column.name
            for value in item.values or ()
            if "." not in value
        ]
        for stored in (i for i in self._items if (i.column, i.kind) == (column.name, "date")):
            order = self._data.notations.stored.date_orders.get(column.name)
            formats = list_date_formats(self._data.rules, column.name)
            values += list_date_spellings(stored, formats, order)
        keys = list_number_spellings(self._data.selector.row_filter.list_keys(column.name))
        named = digest_tokens(
            column.name, "text", pa.concat_arrays([keys, build_text_array(values)])
        )
        is_named = StoredMatcher(merge_exclusions([named])[0]).match_hashes(hashes)
        return masks["text"] | is_named | (masks["folded"] & ~masks["distinct"])
