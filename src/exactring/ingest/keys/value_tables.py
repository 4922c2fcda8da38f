"""The digest table of a list of values, sorted on disk so that no array has all of its rows."""

import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.ingest.keys.digest_tables import (
    NO_ROWS,
    DigestTable,
    Rows,
    find_rows,
    sort_rows,
    store_table,
)
from exactring.ingest.keys.forms import ValueRows, iterate_value_rows
from exactring.ingest.keys.given import GivenExclusions
from exactring.ingest.keys.shapes import thin_sample
from exactring.job.arrays import Int64Array

BUCKET_VALUE_COUNT = 1 << 20
_MAX_BUCKET_BITS = 6  # each bucket is an open file


class ValueTables(NamedTuple):
    table: DigestTable
    value_rows: DigestTable  # pairs of a value's index and a row of table
    sample: Rows


def store_value_tables(
    given: GivenExclusions, is_categorical: bool, directory: Path
) -> ValueTables:
    """Write the tables to directory. Raises InputError for an ambiguous value."""
    sample = given.sample_range_ends()

    def iterate_blocks() -> Iterator[ValueRows]:
        nonlocal sample
        for block in iterate_value_rows(given.reading, given.values, is_categorical):
            sample = thin_sample(sample, block.sample)
            yield block

    if len(given.values) == 0:
        return ValueTables(DigestTable(), DigestTable(), sample)
    bit_count = min((len(given.values) // BUCKET_VALUE_COUNT).bit_length(), _MAX_BUCKET_BITS)
    with ExitStack() as stack:
        files = [
            stack.enter_context(tempfile.TemporaryFile(dir=directory))
            for _ in range(1 << bit_count)
        ]
        for index, records in _split_buckets(iterate_blocks(), bit_count):
            files[index].write(records.data)

        def read_buckets() -> Iterator[tuple[Rows, Int64Array]]:
            for file in files:
                file.seek(0)
                records = np.frombuffer(file.read(), np.uint64).reshape(-1, 3)
                yield records[:, :2], records[:, 2].view(np.int64)

        table = store_table(directory, (sort_rows(rows) for rows, _ in read_buckets()))
        sorted_rows = table.load_rows() if table else NO_ROWS
        pairs = (
            np.column_stack([x, find_rows(sorted_rows, rows)[0]]) for rows, x in read_buckets()
        )
        return ValueTables(
            table, store_table(directory, (x.view(np.uint64) for x in pairs)), sample
        )


def _split_buckets(blocks: Iterable[ValueRows], bit_count: int) -> Iterator[tuple[int, np.ndarray]]:
    """Yield the index that the first bit_count bits of rows spell, and each row with its value."""
    for rows, value_indices, _ in blocks:
        records = np.column_stack([rows, value_indices.astype(np.uint64)])
        indices = rows[:, 0] >> np.uint64(56) >> np.uint64(8 - bit_count)
        for index in np.unique(indices).tolist():
            yield index, records[indices == index]
