"""What Arrow's columns lack of a data frame: its RangeIndex, and the columns of mixed types."""

import copy
import sys
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

CONVERSION_ERRORS = pa.ArrowException, TypeError, ValueError, OverflowError


class RangeIndex(NamedTuple):
    name: str
    values: range

    def build_cells(self, first_row: int, row_count: int) -> pa.Array:
        values = self.values[first_row : first_row + row_count]
        return pa.array(values.start + values.step * np.arange(row_count, dtype=np.int64))


def convert_to_table(frame: Any) -> tuple[pa.Table, dict[str, str]]:
    """Also return, by name, why Arrow cannot convert a column. Such a column has only nulls."""
    try:
        return (frame if isinstance(frame, pa.Table) else pa.table(frame)), {}
    except CONVERSION_ERRORS:
        pandas = sys.modules.get("pandas")  # it is imported if frame is one of its frames
        if not (isinstance(frame, dict) or (pandas and isinstance(frame, pandas.DataFrame))):
            raise
    converted, column_errors = copy.copy(frame), {}
    for name, cells in frame.items():
        try:
            if not isinstance(cells, pa.Array | pa.ChunkedArray):
                pa.array(cells)
        except CONVERSION_ERRORS as error:
            converted[name], column_errors[str(name)] = [None] * len(cells), str(error)
    return pa.table(converted), column_errors


def list_index_names(schema: pa.Schema) -> list[str]:
    """Return the columns that pandas or Dask wrote from the index of a data frame."""
    return [item for item in _list_indices(schema) if isinstance(item, str)]


def find_range_index(schema: pa.Schema, row_count: int) -> RangeIndex | None:
    """Return the named index that only the metadata has. pandas ignores one of another length."""
    for item in _list_indices(schema):
        match item:
            case {"name": str(name), "start": int(start), "stop": int(stop), "step": int(step)}:
                is_valid = step != 0 and max(abs(start), abs(stop), abs(stop - start)) < 2**63
                if is_valid and len(values := range(start, stop, step)) == row_count:
                    return RangeIndex(name, values)
    return None


def _list_indices(schema: pa.Schema) -> list[object]:
    try:
        return list(schema.pandas_metadata["index_columns"])
    except (TypeError, KeyError, ValueError):  # no such metadata
        return []
