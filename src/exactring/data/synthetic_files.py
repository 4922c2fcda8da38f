"""Synthetic records as raw loans in Parquet or CSV, for demonstrations and benchmarks."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from exactring.datasets.synthetic import SyntheticSource
from exactring.datasets.synthetic_terms import (
    COUNT_COLUMN_PERIOD,
    FIRST_COUNT_COLUMN,
    LEVELS_PER_COUNT,
)
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.job.arrays import MISSING_LEVEL, Int8Array, Int64Array
from exactring.job.spec import SyntheticSpec

LABEL_NAME = "default"
_ROW_GROUP_SIZE = 1 << 16
_STEPS_PER_LEVEL = 997


def build_synthetic_loans(source: SyntheticSource, start: int, stop: int) -> pa.Table:
    """Return the records start to stop with decimal amounts, counts, nulls and string keys."""
    indices = np.arange(start, stop)
    batch = source.read_batch(indices)
    columns = {}
    for column, levels in enumerate(batch.levels.T):
        if source.version > 1 and column % COUNT_COLUMN_PERIOD == FIRST_COUNT_COLUMN:
            columns[f"numeric_{column}"] = pa.array(levels // LEVELS_PER_COUNT)
        else:
            columns[f"numeric_{column}"] = _convert_to_amounts(levels, indices, column)
    for column, keys in enumerate(batch.categories.T):
        digits = pa.array(keys).cast(pa.string())
        columns[f"category_{column}"] = pc.binary_join_element_wise("K", digits, "")
    return pa.table(columns | {LABEL_NAME: batch.labels})


def write_synthetic_loans(
    path: Path,
    spec: SyntheticSpec,
    start: int = 0,
    stop: int | None = None,
    numerics_version: int = 1,
) -> None:
    """Write records start to stop of spec to path: *.parquet, *.csv, or *.csv.gz.

    numerics_version selects the definition of the records, as the job key does.
    """
    stop = spec.record_count if stop is None else stop
    if not 0 <= start < stop <= spec.record_count:
        raise InputError(f"{start=} and {stop=} are not a range of {spec.record_count} records")
    tables = _iterate_tables(SyntheticSource(spec, numerics_version), start, stop)
    first_table = next(tables)
    with pa.output_stream(Path(path)) as stream:
        open_writer = pq.ParquetWriter if Path(path).suffix == ".parquet" else pyarrow.csv.CSVWriter
        with open_writer(stream, first_table.schema) as writer:
            for table in itertools.chain([first_table], tables):
                writer.write_table(table)


def _iterate_tables(source: SyntheticSource, start: int, stop: int) -> Iterator[pa.Table]:
    with OrderedPool() as pool:
        yield from pool.map_items(
            lambda first: build_synthetic_loans(source, first, min(stop, first + _ROW_GROUP_SIZE)),
            range(start, stop, _ROW_GROUP_SIZE),
        )


def _convert_to_amounts(levels: Int8Array, indices: Int64Array, column: int) -> pa.Array:
    """Spread each level over many values with two decimals, skewed in every second column."""
    jitter = indices % _STEPS_PER_LEVEL * (column % 500 + 331) % _STEPS_PER_LEVEL
    cents = (levels.astype(np.int64) + 127) * _STEPS_PER_LEVEL + jitter
    if column % 2 == 0:
        cents += cents * cents >> 13
    return pa.array(cents / 100, mask=levels == MISSING_LEVEL)
