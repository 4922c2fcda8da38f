"""Cells as floating-point numbers, with NaN for a missing value."""

import contextlib
import functools

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from exactring.ingest.tables.arrow_types import has_text_type
from exactring.ingest.tables.chunk import Column, Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.tables.notation import (
    CURRENCY,
    GROUP_SPACES,
    NumberFormat,
    build_ambiguous_pattern,
)
from exactring.ingest.tables.text import build_type_error, list_missing_values, trim_cells

FloatArray = NDArray[np.floating]

_SPACES = r"[\s\x{a0}\x{202f}]*"
_DECORATIONS = (
    (r"\x{2212}", "-"),
    (rf"{_SPACES}(?:{CURRENCY}){_SPACES}|{_SPACES}%(\)?)$", r"\1"),
    (r"^\((.*)\)$", r"-\1"),
    (r"^(.*\d)-$", r"-\1"),
    (r"^(?i:true)$", "1"),
    (r"^(?i:false)$", "0"),
)
_NOT_A_NUMBER = (
    "which is not a number. If it means a missing value, pass --missing-value VALUE to `prepare`; "
    "if the column is not numeric, --categorical COLUMN or --ignore COLUMN; if the line is a "
    "second header, --header-rows 2; otherwise correct or remove the line"
)


def parse_numbers(column: Column) -> FloatArray:
    """Return the values of column. Raises InputError for the first cell that is no number."""
    values = parse_plain_numbers(column)
    return _remove_sentinels(column, _parse_decorated(column)) if values is None else values


def parse_plain_numbers(column: Column) -> FloatArray | None:
    """Like parse_numbers, but return None if a cell is a text other than a plain number."""
    cells = column.cells
    if has_text_type(cells):
        values = _parse_plain_text(column)
    elif pa.types.is_floating(cells.type):
        values = convert_to_numpy(cells)
    elif pa.types.is_decimal(cells.type):
        # Arrow's direct cast is not correctly rounded, so it would differ from the same CSV.
        values = convert_to_numpy(cells.cast(pa.string()).cast(pa.float64()))
    elif has_number_type(cells) or pa.types.is_null(cells.type):
        values = convert_to_numpy(cells.cast(pa.float64(), safe=False))
    else:
        raise build_type_error(column)
    return None if values is None else _remove_sentinels(column, values)


def _remove_sentinels(column: Column, values: FloatArray) -> FloatArray:
    for sentinel in list_sentinels(list_missing_values(column.rules, column.name)):
        with np.errstate(over="ignore"):
            values = np.where(values == sentinel, np.nan, values)
    return values


def has_number_type(cells: pa.Array) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
    return any(check(cells.type) for check in checks)


@functools.lru_cache(maxsize=1 << 14)
def list_sentinels(missing_values: tuple[str, ...]) -> tuple[float, ...]:
    sentinels = []
    for text in missing_values:
        with contextlib.suppress(ValueError):
            sentinels.append(float(text.replace(",", ".")))
    return tuple(sentinel for sentinel in sentinels if not np.isnan(sentinel))


def _find_number_format(column: Column) -> NumberFormat:
    """Integers need no decision, which could take a search of the whole input."""
    content = np.frombuffer(column.cells.buffers()[2] or b"", np.uint8)
    # Setting bit 1 turns a comma into a point.
    has_mark = any(((part | 2) == ord(".")).any() for part in np.split(content, [1 << 12]))
    return column.notation.find_number_format(column.name) if has_mark else NumberFormat()


def _parse_plain_text(column: Column) -> FloatArray | None:
    """Try the cheapest reading first; each later one accepts more and agrees on the rest."""
    decimal_mark, ambiguous_marks = _find_number_format(column)
    is_point_decimal = decimal_mark == "." and "." not in ambiguous_marks
    if not is_point_decimal and _match_substring(column.cells, ".").any():
        return None
    values = _cast_texts(column.cells, decimal_mark)
    return _cast_texts(trim_cells(column), decimal_mark) if values is None else values


def _cast_texts(texts: pa.Array, decimal_mark: str | None) -> FloatArray | None:
    if decimal_mark == ",":
        texts = pc.replace_substring(texts, ",", ".")
    try:
        return convert_to_numpy(texts.cast(pa.float64()))
    except pa.ArrowInvalid:
        return None


def _parse_decorated(column: Column) -> FloatArray:
    texts = trim_cells(column)
    is_percentage = convert_to_mask(pc.match_substring_regex(texts, rf"\d{_SPACES}%\)?$"))
    _check_units(column, texts, is_percentage)
    for pattern, replacement in _DECORATIONS:
        texts = pc.replace_substring_regex(texts, pattern, replacement)
    decimal_mark, ambiguous_marks = _find_number_format(column)
    group_marks = GROUP_SPACES + ("," if decimal_mark == "." else ".")
    if ambiguous_marks:
        column.refuse_rows(
            convert_to_mask(
                pc.match_substring_regex(texts, build_ambiguous_pattern(ambiguous_marks))
            ),
            "whose mark could be decimal or group thousands; pass --decimal-mark '.' or ','",
        )
    _check_syntax(column, texts, decimal_mark, group_marks)
    values = _cast_texts(pc.replace_substring_regex(texts, f"[{group_marks}]", ""), decimal_mark)
    assert values is not None
    if column.rules.percent == "fraction":
        return np.where(is_percentage, values / 100, values)
    return values


def _check_units(column: Column, texts: pa.Array, is_percentage: Mask) -> None:
    if column.rules.percent is None:
        column.refuse_rows(
            is_percentage,
            "a percentage. Pass --percent points to `prepare` to read 12.5% as 12.5, "
            "or --percent fraction to read it as 0.125",
        )
    currencies = column.notation.currencies.setdefault(column.name, set())
    before, after = r"^[^\pL\p{Sc}]*", r"[^\pL]*$"
    is_left = convert_to_mask(pc.match_substring_regex(texts, f"{before}(?:{CURRENCY}){after}"))
    while is_left.any():  # extracting the symbol of every row would be slower
        first = texts.slice(is_left.argmax(), 1)
        symbol = pc.extract_regex(first, f"{before}(?P<symbol>{CURRENCY}){after}")[0][0].as_py()
        has_symbol = convert_to_mask(
            pc.match_substring_regex(texts, rf"{before}\Q{symbol}\E{after}")
        )
        currencies.add(symbol)
        if len(currencies) > 1:  # the other one may be in another chunk or file
            column.refuse_rows(
                has_symbol, "but also amounts in another currency; convert them to one"
            )
        is_left = is_left & ~has_symbol


def _check_syntax(column: Column, texts: pa.Array, decimal_mark: str, group_marks: str) -> None:
    integer = rf"(\d+|[1-9]\d{{0,2}}([{group_marks}]\d{{3}})+)"
    mantissa = rf"({integer}([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)"
    pattern = rf"^[-+]?({mantissa}([eE][-+]?\d+)?|(?i:inf|infinity|nan))$"
    is_invalid = convert_to_mask(pc.invert(pc.match_substring_regex(texts, pattern)))
    column.refuse_rows(
        is_invalid & convert_to_mask(pc.match_substring_regex(texts, r"^-?\d+([.,]\d+)+$")),
        f"which is not a number with the decimal mark {decimal_mark!r} of this file; pass "
        "--decimal-mark, or --categorical COLUMN if the column is not numeric",
    )
    column.refuse_rows(is_invalid, _NOT_A_NUMBER)


def _match_substring(texts: pa.Array, substring: str) -> Mask:
    return convert_to_mask(pc.match_substring(texts, substring))
