"""The categories of keys. Arrow's hash tables would be rebuilt at each call."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import MISSING_CATEGORY, OTHER_CATEGORY, RESERVED_CATEGORY_COUNT
from exactring.ingest.features import Features
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.key_tables import ABSENT, KeyTable
from exactring.job.arrays import Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel


@compile_kernel("void(int32[::1], Array(int64, 1, 'C', readonly=True), int32[::1])")
def _convert_indices(by_index: Int32Array, offsets: Int64Array, indices: Int32Array) -> None:
    for key in range(len(indices)):
        category = by_index[np.uint32(indices[key] - ABSENT)]
        indices[key] = MISSING_CATEGORY if offsets[key] == offsets[key + 1] else category


@compile_kernel("void(int32[::1], int32[:, ::1], int32[:, ::1])")
def _take_categories(by_code: Int32Array, codes: Int32Array, categories: Int32Array) -> None:
    for row in range(len(categories)):
        for column in range(len(codes)):
            categories[row, column] = by_code[np.uint32(codes[column, row])]


def list_first_rows(indices: Int32Array) -> Int64Array:
    """Return the row at which each key first occurs, if KeyTable.add_keys added them all."""
    return np.flatnonzero(np.diff(np.maximum.accumulate(indices), prepend=-1))


class Vocabularies:
    """The keys of each categorical column, in the order of their categories."""

    def __init__(self, vocabularies: Sequence[pa.Array]) -> None:
        key_count = sum(map(len, vocabularies))
        self._table, parts = KeyTable(key_count), [np.array([OTHER_CATEGORY], np.int32)]
        for column, texts in enumerate(vocabularies):
            rows, count = np.arange(len(texts), dtype=np.int32), len(self._table)
            indices = self._table.add_keys(texts, np.full(len(texts), column, np.int32))
            has_repeats = len(self._table) < count + len(texts)
            rows = rows[list_first_rows(indices)] if has_repeats else rows
            parts.append(rows + np.int32(RESERVED_CATEGORY_COUNT))
        self._categories = np.concatenate(parts)

    def find_categories(self, texts: pa.Array, columns: Int32Array | None = None) -> Int32Array:
        """Return the category of each of texts in its one of columns, by default the first."""
        columns = np.zeros(len(texts), np.int32) if columns is None else columns
        categories = self._table.find_keys(texts, columns)
        _convert_indices(self._categories, get_text_buffers(texts)[0], categories)
        return categories

    def write_categories(self, features: Features, categories: Int32Array) -> None:
        by_code = self.find_categories(features.keys, features.key_columns)
        _take_categories(by_code, features.codes, categories)
