"""What Arrow's columns lack of a data frame: its RangeIndex, and the columns of mixed types."""

import copy
import itertools
import sys
from collections import defaultdict
from collections.abc import ValuesView
from datetime import datetime, time
from numbers import Number
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

CONVERSION_ERRORS = pa.ArrowException, TypeError, ValueError, OverflowError, RecursionError
_LIST_TYPES = list, tuple, set, ValuesView, np.ndarray


class RangeIndex(NamedTuple):
    name: str
    values: range

    def build_cells(self, first_row: int, row_count: int) -> pa.Array:
        values = self.values[first_row : first_row + row_count]
        return pa.array(values.start + values.step * np.arange(row_count, dtype=np.int64))


def is_data_frame(frame: object) -> bool:
    pandas = sys.modules.get("pandas")  # it is imported if frame is one of its frames
    return pandas is not None and isinstance(frame, pandas.DataFrame)


def convert_to_table(frame: Any) -> tuple[pa.Table, dict[str, str]]:
    """Also return, by name, why Arrow cannot convert a column. Such a column has only nulls."""
    try:
        return (frame if isinstance(frame, pa.Table) else _build_table(frame)), {}
    except CONVERSION_ERRORS:
        if not (isinstance(frame, dict) or is_data_frame(frame)):
            raise
    converted, errors = copy.copy(frame), {}
    for position, (name, cells) in enumerate(frame.items()):
        try:
            if not isinstance(cells, pa.Array | pa.ChunkedArray):
                _check_numpy_scalars(cells)
                pa.array(cells)
        except CONVERSION_ERRORS as error:
            converted[name], errors[position] = [None] * len(cells), str(error)
    table = _build_table(converted)
    return table, {table.column_names[position]: error for position, error in errors.items()}


def _build_table(frame: Any) -> pa.Table:
    for cells in _list_columns(frame):
        _check_numpy_scalars(cells)
    return pa.table(frame)


def _check_numpy_scalars(cells: Any) -> None:
    """Raise TypeError for NumPy dates among NumPy numbers, on which Arrow crashes the process."""
    cells = getattr(getattr(cells, "dtype", None), "categories", cells)
    if isinstance(cells, list | tuple) or str(getattr(cells, "dtype", None)) == "object":
        cell_types = _list_scalar_types(cells)
        for cell_type in cell_types if np.datetime64 in cell_types else ():
            # Arrow reads float64 as Python's float, whose NaN is a missing date.
            if issubclass(cell_type, np.number | np.bool_) and cell_type is not np.float64:
                raise TypeError(
                    f"a value of type {cell_type.__name__} is among values of type datetime64"
                )


def _list_scalar_types(cells: Any) -> dict[type, None]:
    """Return the types of cells in order, after checking what Arrow makes one child array of."""
    cell_types = dict.fromkeys(map(type, cells))
    if any(issubclass(item, _LIST_TYPES) for item in cell_types):
        lists = (cell for cell in cells if isinstance(cell, _LIST_TYPES))
        _check_numpy_scalars([item for cell in lists for item in _list_typical_items(cell)])
    if any(issubclass(item, dict) for item in cell_types):
        fields = defaultdict(list)
        for name, item in (pair for x in cells if isinstance(x, dict) for pair in x.items()):
            fields[name].append(item)
        for items in fields.values():
            _check_numpy_scalars(items)
    return cell_types


def _list_typical_items(cell: Any) -> Any:
    if isinstance(cell, np.ndarray):
        return cell.flat if cell.dtype == object else cell.flat[:1]
    return cell


def _list_columns(frame: Any) -> list[Any]:
    """Return the cells of each column of a dict or data frame, and then of each index level."""
    if is_data_frame(frame):
        levels = map(frame.index.get_level_values, range(frame.index.nlevels))
        return [*(cells for _, cells in frame.items()), *levels]
    return list(frame.values()) if isinstance(frame, dict) else []


def find_altered_columns(frame: Any, table: pa.Table) -> dict[str, str]:
    """Return by name the first value that Arrow silently cast to the type of the first cell.

    Among dates it takes a number for a count of days or microseconds, and drops a time of day.
    """
    columns = _list_columns(frame)
    errors = {}
    for index, (field, cells) in enumerate(zip(table.schema, columns, strict=False)):
        data_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        if not pa.types.is_temporal(data_type) or isinstance(cells, pa.Array | pa.ChunkedArray):
            continue
        if getattr(getattr(cells, "dtype", None), "kind", "O") != "O":
            continue
        values = list(itertools.compress(cells, np.asarray(table[index].is_valid())))
        for cell in values if len(set(map(type, values))) > 1 else ():
            if _is_altered(cell, pa.types.is_date(data_type)):
                errors[field.name] = f"{cell!r} is among values of type {data_type}"
                break
    return errors


def _is_altered(cell: object, is_date_column: bool) -> bool:
    if isinstance(cell, datetime):  # NaT is one too, and differs from itself
        return is_date_column and bool(cell != cell or cell.time() != time() or cell.utcoffset())
    return isinstance(cell, Number) and not isinstance(cell, np.timedelta64)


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
