"""Reducing Arrow's types to a few, so that a value does not depend on how a writer stored it."""

import contextlib
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

SECONDS_PER_DAY = 86_400
TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_SECONDS_PER_MONTH = 2_629_746  # the mean of the Gregorian calendar
_BYTE_TYPES = pa.binary(), pa.large_binary(), pa.binary_view()


def has_text_type(cells: pa.Array | pa.ChunkedArray) -> bool:
    return bool(cells.type == pa.string() or cells.type == pa.large_string())


def is_byte_type(data_type: pa.DataType) -> bool:
    return data_type in _BYTE_TYPES or bool(pa.types.is_fixed_size_binary(data_type))


def may_hold_text(data_type: pa.DataType) -> bool:
    """Return whether simplify_cells may turn cells of data_type into text."""
    is_scalar = pa.types.is_primitive(data_type) or pa.types.is_decimal(data_type)
    return not (is_scalar or pa.types.is_null(data_type))


def simplify_cells(cells: pa.Array) -> pa.Array:
    """Return cells as text, numbers, booleans, dates or times, if they are any of those."""
    data_type = cells.type
    if isinstance(cells, pa.DictionaryArray):
        values = simplify_cells(cells.dictionary)
        if has_text_type(values):  # repeated, they may exceed 32-bit offsets
            values = values.cast(pa.large_string())
        return values.take(cells.indices)
    if isinstance(cells, pa.RunEndEncodedArray):
        return simplify_cells(pc.run_end_decode(cells))
    if is_byte_type(data_type):
        with contextlib.suppress(pa.ArrowInvalid):  # Impala and Hive do not mark text as UTF-8
            return cells.cast(pa.large_binary()).cast(pa.large_string())
    if data_type == pa.string_view():
        return cells.cast(pa.large_string())
    if pa.types.is_nested(data_type):
        return cells.cast(replace_view_types(data_type))
    if pa.types.is_decimal(data_type) and data_type.byte_width < 16:
        return cells.cast(pa.decimal128(data_type.precision, data_type.scale))
    if pa.types.is_duration(data_type):
        ticks = cells.cast(pa.int64()).fill_null(0).to_numpy()
        seconds, remainders = np.divmod(ticks, TICKS_PER_SECOND[data_type.unit])
        return _restore_nulls(seconds + remainders / TICKS_PER_SECOND[data_type.unit], cells)
    return cells.cast(pa.float32()) if data_type == pa.float16() else cells


def replace_view_types(data_type: pa.DataType) -> pa.DataType:
    """Arrow cannot filter the string and binary views that deltalake writes in nested columns."""
    if data_type in (pa.string_view(), pa.binary_view()):
        return pa.large_string() if data_type == pa.string_view() else pa.large_binary()
    fields = [*map(data_type.field, range(data_type.num_fields))]
    replaced = [field.with_type(replace_view_types(field.type)) for field in fields]
    if replaced == fields:
        return data_type
    if pa.types.is_map(data_type):
        return pa.map_(*replaced[0].type)
    return pa.struct(replaced) if pa.types.is_struct(data_type) else pa.large_list(replaced[0])


def apply_logical_type(cells: pa.ChunkedArray, logical_type: str | None) -> pa.ChunkedArray:
    """Convert the Parquet types that PyArrow returns as bytes, or as extension types by version.

    logical_type is that of the Parquet column, such as "UUID"; None for an in-memory table.
    """
    if isinstance(cells.type, pa.BaseExtensionType):
        logical_type = "UUID" if cells.type.extension_name == "arrow.uuid" else logical_type
        cells = pa.chunked_array([part.storage for part in cells.chunks], cells.type.storage_type)
    if logical_type == "UUID":
        texts = [content and str(uuid.UUID(bytes=content)) for content in cells.to_pylist()]
        return pa.chunked_array([texts], pa.large_string())
    if logical_type == "INTERVAL":
        content = b"".join(item or bytes(12) for item in cells.to_pylist())
        months, days, milliseconds = np.frombuffer(content, "<u4").reshape(-1, 3).T.astype(float)
        seconds = months * _SECONDS_PER_MONTH + days * SECONDS_PER_DAY + milliseconds / 1000
        return pa.chunked_array([_restore_nulls(seconds, cells)])
    return cells


def _restore_nulls(values: np.ndarray, cells: pa.Array | pa.ChunkedArray) -> pa.Array:
    return pa.array(values, mask=np.asarray(cells.is_null()))
