"""Cells as floating-point numbers, with NaN for a missing value."""

import functools
import re
from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_notation import StoredNotation
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.notation import (
    ACCOUNTING_ZERO,
    CURRENCY,
    CURRENCY_SIGN,
    GROUP_SPACES,
    LAKH_INTEGER,
    NumberFormat,
    build_ambiguous_pattern,
)
from exactring.ingest.values.text import build_type_error, list_missing_values, trim_cells

FloatArray = NDArray[np.floating]

_SPACES = r"[\s\x{a0}\x{202f}]*"
QUOTED_PATTERN = r'^"(.+)"$'  # after a space, the quotes of a CSV field are part of its cell
# Removing these would change the value: 12€50 and 12K€.
_MISPLACED_CURRENCY = (
    rf"\d.*(?:{CURRENCY}).*\d|(?:(?:^|[^A-Z])(?:K|M[MND]?|BN)|\d{_SPACES}[BGT]){CURRENCY_SIGN}"
    r"|[A-Z]€"
)
_DECORATIONS = (
    (QUOTED_PATTERN, r"\1"),
    (r"\x{2212}", "-"),
    (f"^(?:{ACCOUNTING_ZERO})$", "0"),
    (rf"{_SPACES}(?:{CURRENCY}){_SPACES}|{_SPACES}%(\)?)$", r"\1"),
    (r"^\((.*)\)$", r"-\1"),
    (r"^(.*\d)-$", r"-\1"),
    (r"^(?i:true)$", "1"),
    (r"^(?i:false)$", "0"),
)
_MAX_EXACT, _MAX_FLOAT32 = 2.0**53, 3.4028236e38
_GROUP_MARKS = {".": f"{GROUP_SPACES}_,", ",": f"{GROUP_SPACES}_."}  # by decimal mark
_DECIMAL_MARK_ADVICE = (
    "pass --decimal-mark '.' or ',', or for one column --decimal-mark COLUMN=MARK"
)
_NOT_A_NUMBER = (
    "which is not a number. If it means a missing value, pass --missing-value VALUE to `prepare`; "
    "if the column is not numeric, --categorical COLUMN or --ignore COLUMN; if the line is a "
    "second header, --header-rows 2; otherwise correct or remove the line"
)


def parse_numbers(column: Column) -> FloatArray:
    """Return the values of column. Raises InputError for the first cell that is no number."""
    values = parse_plain_numbers(column)
    return _parse_decorated(column) if values is None else values


def parse_plain_numbers(column: Column) -> FloatArray | None:
    """Like parse_numbers, but return None if a cell is a text other than a plain number."""
    cells = column.cells
    if has_text_type(cells):
        values = _parse_plain_text(column) if _check_grouping(column) else None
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


def _check_grouping(column: Column) -> bool:
    """Return whether the decimal mark is beyond doubt. Raises CellError for a single column."""
    sentinels = list_sentinels(list_missing_values(column.rules, column.name))
    if column.notation.parse_rules.matches_respelled_missing_values:
        sentinels = _find_sentinels(column)
    names = column.stacked_names or [column.name]
    mark = column.notation.find_ambiguous_decimal_mark(names, column.cells, sentinels)
    if mark and len(names) == 1:
        is_invalid = match_pattern(column.cells, rf"\d[{mark}]\d{{3}}")
        column.refuse_rows(
            is_invalid if is_invalid.any() else match_pattern(column.cells, r"\d"),
            f"and its values like 1{mark}234 are beside whole numbers or a currency symbol, as if "
            f"{mark!r} grouped thousands; {_DECIMAL_MARK_ADVICE}",
            "grouping",
        )
    return mark is None


def _find_sentinels(column: Column) -> tuple[float, ...]:
    missing_values = list_missing_values(column.rules, column.name)
    sentinels = column.notation.override_sentinels(column.name, column.cells, missing_values)
    if sentinels is not None:
        return sentinels
    with_point = list_sentinels(missing_values)
    with_comma = list_sentinels(list_missing_values(column.rules, column.name, ","), ",")
    if with_comma == with_point:
        return with_point
    return with_comma if column.notation.find_missing_value_mark(column.name) == "," else with_point


def _remove_sentinels(column: Column, values: FloatArray) -> FloatArray:
    is_exact = not column.notation.parse_rules.matches_converted_missing_values
    for sentinel in _find_sentinels(column):
        values = np.where(_match_sentinel(values, sentinel, is_exact), np.nan, values)
    return values


def _match_sentinel(values: FloatArray, sentinel: float, is_exact: bool = False) -> Mask:
    with np.errstate(over="ignore"):
        is_sentinel: Mask = values == sentinel
        if not is_exact and is_compared_as_float32(sentinel):
            is_sentinel = values.astype(np.float32) == np.float32(sentinel)
    return is_sentinel


def match_missing_numbers(texts: pa.Array, sentinels: Collection[float]) -> Mask:
    """Return which undecorated texts have only one decimal mark, and then are among sentinels."""
    is_missing = np.zeros(len(texts), np.bool_)
    has_point, has_comma = (match_pattern(texts, build_number_pattern(mark)) for mark in ".,")
    for mark, mask in (".", has_point & ~has_comma), (",", has_comma & ~has_point):
        values = _cast_grouped(texts.filter(mask), mark)
        for sentinel in sentinels:
            is_missing[mask] |= _match_sentinel(values, sentinel)
    return is_missing


def list_stored_sentinels(
    rules: ValueRules, notation: StoredNotation | StoredSchema, column_name: str
) -> tuple[float, ...]:
    """Return the numbers that meant a missing value in this column of the training files."""
    mark = notation.get_missing_value_mark(column_name)
    return list_sentinels(list_missing_values(rules, column_name, mark), mark)


def is_compared_as_float32(sentinel: float) -> bool:
    """A float32 column prints 999.9 as 999.9000244. An integer must not match its neighbours."""
    return abs(sentinel) < _MAX_FLOAT32 and (sentinel % 1 != 0 or abs(sentinel) > _MAX_EXACT)


def has_number_type(cells: pa.Array) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
    return any(check(cells.type) for check in checks)


@functools.lru_cache(maxsize=1 << 14)
def list_sentinels(missing_values: tuple[str, ...], decimal_mark: str = ".") -> tuple[float, ...]:
    """Return the values of those missing_values that are numbers, in any notation of a cell.

    decimal_mark decides only between the two readings of a text like 9,999.
    """
    texts = [text for text in missing_values if re.search(r"\d|(?i:inf)", text)]
    if not texts:
        return ()
    cells = remove_decorations(pa.array(texts))
    sentinels: dict[np.intp, float] = {}
    for mark in ("," if decimal_mark == "." else ".", decimal_mark):  # the later one prevails
        rows = np.flatnonzero(match_pattern(cells, build_number_pattern(mark)))
        sentinels.update(zip(rows, _cast_grouped(cells.take(rows), mark).tolist(), strict=True))
    return tuple(sentinels[row] for row in sorted(sentinels))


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
    cells = trim_cells(column)
    texts = remove_decorations(cells)
    decimal_mark, ambiguous_marks = _find_number_format(column)
    if column.notation.parse_rules.refuses_misplaced_currencies:
        column.refuse_rows(match_pattern(cells, _MISPLACED_CURRENCY), _NOT_A_NUMBER, "number")
    if column.notation.parse_rules.matches_respelled_missing_values and (
        sentinels := _find_sentinels(column)
    ):
        texts = pc.if_else(match_missing_numbers(texts, sentinels), None, texts)
    _check_syntax(column, texts, decimal_mark)
    if ambiguous_marks:
        is_ambiguous = match_pattern(texts, build_ambiguous_pattern(ambiguous_marks))
        missing_values = pa.array(list_missing_values(column.rules, column.name), cells.type)
        is_missing = is_ambiguous & convert_to_mask(pc.is_in(cells, missing_values))
        refuse_ambiguous_marks(column, is_ambiguous & ~is_missing)
        texts = pc.if_else(is_missing, None, texts)
    is_percentage = match_pattern(cells, rf"\d{_SPACES}%\)?$")
    _check_units(column, cells, is_percentage)
    values = _cast_grouped(texts, decimal_mark)
    if column.rules.percent == "fraction":
        if column.notation.parse_rules.matches_converted_missing_values:  # -999% is -999
            values = _remove_sentinels(column, values)
        fractions = values / 100
        # 10.1 / 100 is not the float of 0.101.
        if column.notation.parse_rules.divides_percentages_exactly:
            shifted = pc.replace_substring_regex(texts, r"^([^a-zA-Z]+)$", r"\1e-2")
            is_shifted = convert_to_mask(pc.not_equal(shifted, texts)) & ~np.isnan(values)
            fractions = np.where(is_shifted, _cast_grouped(shifted, decimal_mark), fractions)
        values = np.where(is_percentage, fractions, values)
    return _remove_sentinels(column, values)


def refuse_ambiguous_marks(column: Column, is_ambiguous: Mask) -> None:
    problem = f"whose mark could be decimal or group thousands; {_DECIMAL_MARK_ADVICE}"
    column.refuse_rows(is_ambiguous, problem, "decimal-mark")


def remove_grouping(texts: pa.Array, decimal_mark: str) -> pa.Array:
    return pc.replace_substring_regex(texts, f"[{_GROUP_MARKS[decimal_mark]}]", "")


def remove_decorations(texts: pa.Array) -> pa.Array:
    for pattern, replacement in _DECORATIONS:
        texts = pc.replace_substring_regex(texts, pattern, replacement)
    return texts


def _cast_grouped(texts: pa.Array, decimal_mark: str) -> FloatArray:
    """Return the values of texts that match build_number_pattern(decimal_mark)."""
    values = _cast_texts(remove_grouping(texts, decimal_mark), decimal_mark)
    assert values is not None
    return values


def _check_units(column: Column, texts: pa.Array, is_percentage: Mask) -> None:
    if column.rules.percent is None:
        column.refuse_rows(
            is_percentage,
            "a percentage. Pass --percent points to `prepare` to read 12.5% as 12.5, "
            "or --percent fraction to read it as 0.125",
            "percent",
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


def build_number_pattern(decimal_mark: str) -> str:
    lakh = f"|{LAKH_INTEGER}" if decimal_mark == "." else ""
    integer = rf"(\d+|[1-9]\d{{0,2}}([{_GROUP_MARKS[decimal_mark]}]\d{{3}})+{lakh})"
    mantissa = rf"({integer}([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)"
    return rf"^[-+]?({mantissa}([eE][-+]?\d+)?|(?i:inf|infinity|nan))$"


def _check_syntax(column: Column, texts: pa.Array, decimal_mark: str) -> None:
    pattern = build_number_pattern(decimal_mark)
    is_invalid = convert_to_mask(pc.invert(pc.match_substring_regex(texts, pattern)))
    if is_invalid.any():
        other_pattern = build_number_pattern("," if decimal_mark == "." else ".")
        column.refuse_rows(
            is_invalid & match_pattern(texts, other_pattern),
            f"which is not a number with the decimal mark {decimal_mark!r} of this file; "
            f"{_DECIMAL_MARK_ADVICE}, or --categorical COLUMN if the column is not numeric",
            "decimal-mark",
        )
        column.refuse_rows(is_invalid, _NOT_A_NUMBER, "number")


def match_pattern(texts: pa.Array, pattern: str) -> Mask:
    return convert_to_mask(pc.match_substring_regex(texts, pattern))


def _match_substring(texts: pa.Array, substring: str) -> Mask:
    return convert_to_mask(pc.match_substring(texts, substring))
