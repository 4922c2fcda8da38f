"""The keys by which exclusions compare cells, and the values of options and jobs.

A cell has its canonical text. If it is a number, it also has that number's exact digits, so that
+7, 7.0 and 7 are one key. No float takes part, so keys of any length stay distinct.
"""

from collections.abc import Sequence
from dataclasses import replace
from decimal import Decimal
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.stored_keys import ANY_CURRENCY
from exactring.ingest.sources.arrow_types import TICKS_PER_SECOND, has_text_type
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.dates import list_date_formats, parse_format_fraction
from exactring.ingest.values.key_shapes import split_by_shape
from exactring.ingest.values.notation import (
    ACCOUNTING_ZERO,
    AFFIX,
    CURRENCY,
    CURRENCY_CODE,
    GROUP_SPACES,
    HYPHENATED_CODE,
    FixedNotation,
    build_ambiguous_pattern,
)
from exactring.ingest.values.numbers import (
    build_number_pattern,
    match_pattern,
    refuse_ambiguous_marks,
    remove_decorations,
    remove_grouping,
)
from exactring.ingest.values.text import (
    SPACES,
    build_text_array,
    canonicalize_keys,
    encode_texts,
)
from exactring.job.arrays import Int32Array

FRACTION_PATTERN = r"\d:\d\d:\d\d[.,](\d+)"  # of a second
_DIGITS = rf"[.,]?\d[\d.,_{GROUP_SPACES}]*(?:[eE][-+]?\d{{1,3}})?"
_AMOUNT = rf'^"?(?:{AFFIX}{_DIGITS}{AFFIX}|{ACCOUNTING_ZERO}|(?i:true|false))"?$'
_LETTER_CODE = r"^(?:[A-Za-z]+\d+|\d+[A-Za-z]+\d*)$"
_CODE = rf"^-?\d+$|{_LETTER_CODE}"  # its own key, like 007, CAD12 and 1E5
_PADDED = r"^[-+]?0\d"
_SEVERAL_GROUPS = r"^[-+]?\d{1,3}(?:(?:\.\d{3}){2,}|(?:,\d{3}){2,})$"


class CellKeys(NamedTuple):
    """Row i has texts[codes[i]] and numbers[codes[i]]. A missing value has null in both."""

    texts: pa.Array
    numbers: pa.Array  # null unless the cell is a number that its text may spell otherwise
    codes: Int32Array

    def get_keys(self) -> pa.Array:
        """Return for each of texts the key that a value, a digest and a key file hold."""
        return pc.coalesce(self.numbers, self.texts)


def encode_keys(column: Column, kind: ColumnKind | None = None) -> CellKeys:
    """Raises CellError for a number like 2.000, unless the column's decimal mark is known.

    kind defaults to that of the column's notation.
    """
    texts, codes = encode_texts(column)
    numbers = pa.nulls(len(texts), pa.large_string())
    if not column.notation.parse_rules.has_exact_keys:
        return CellKeys(texts, numbers, codes)
    if column.cells.type == pa.float32():
        return CellKeys(texts, _format_large_floats(column.cells, codes, len(texts)), codes)
    cells = texts
    if has_text_type(column.cells):
        rows = np.empty(len(texts), np.int64)
        rows[codes] = np.arange(len(codes))
        cells = pc.utf8_trim(column.cells.take(rows), SPACES).cast(pa.large_string())
    # Among categories, $5 and 5% are different keys, and neither is 5.
    is_text = (kind := kind or column.notation.get_kind(column.name)) == "text"
    pattern = rf"^[-+]?{_DIGITS}$" if is_text else _AMOUNT
    is_candidate = convert_to_mask(texts.is_valid()) & match_pattern(cells, pattern)
    if is_candidate.any():
        is_candidate &= ~match_pattern(cells, _CODE)
        if (currency := column.notation.get_key_currency(column.name)) is not None:
            is_candidate &= ~match_other_currencies(pc.if_else(is_candidate, cells, None), currency)
    if not is_candidate.any():
        return CellKeys(texts, numbers, codes)
    cells = pc.if_else(is_candidate, cells, None)
    numbers, is_point_grouped = _convert_numbers(column, cells, codes, kind)
    # The canonical text of 2.000 is 2, which is another number if the point groups thousands.
    is_misleading = is_point_grouped & match_pattern(cells, r"^-?\d+\.000$")
    return CellKeys(pc.if_else(is_misleading, numbers, texts), numbers, codes)


def match_amounts(texts: pa.Array) -> Mask:
    """Return which of texts may be numbers, in any notation and with any currency."""
    return match_pattern(texts, _AMOUNT) & ~match_pattern(texts, _LETTER_CODE)


def extract_currencies(amounts: pa.Array) -> pa.Array:
    """Return the currency of each of amounts, or null."""
    has_currency = match_pattern(amounts, CURRENCY)
    if not has_currency.any():
        return pa.nulls(len(amounts), amounts.type)
    matches = pc.extract_regex(pc.if_else(has_currency, amounts, None), f"(?P<name>{CURRENCY})")
    return pc.struct_field(matches, "name")


def match_currency_codes(currencies: pa.Array) -> Mask:
    """Return which results of extract_currencies are like USD, and not a sign like $."""
    return match_pattern(currencies, f"^(?:{CURRENCY_CODE})$")


def match_other_currencies(amounts: pa.Array, expected: str) -> Mask:
    """Return which of amounts are codes in a column whose StoredKeyColumn.currency is expected."""
    if expected == ANY_CURRENCY:
        return match_pattern(amounts, HYPHENATED_CODE)
    currencies = extract_currencies(amounts)
    is_other = match_currency_codes(currencies)
    if expected:
        is_other = convert_to_mask(pc.not_equal(currencies, expected))
    # USD 1007.50 is an amount in any column, unlike USD 1007 and USD-1007.01.
    has_mark = match_pattern(amounts, r"\d[.,]\d") & ~match_pattern(amounts, HYPHENATED_CODE)
    return is_other & ~has_mark


def encode_named_keys(column: Column) -> CellKeys:
    """Like encode_keys, but a --missing-value keeps its key, so that an exclusion can name it."""
    return encode_keys(clear_missing_values(column))


def clear_missing_values(column: Column) -> Column:
    """Return column without the rules of --missing-value, from reader version 4 on."""
    if column.rules.missing_values and column.notation.parse_rules.has_exact_keys:
        return replace(column, rules=msgspec.structs.replace(column.rules, missing_values=()))
    return column


def list_global_codes(rules: ValueRules, column_name: str) -> list[str]:
    """Return the missing values like 999 that no option gives to this column by its name."""
    codes = (item for item in rules.missing_values if item.isascii() and item.isdecimal())
    return [code for code in codes if f"{column_name}={code}" not in rules.missing_values]


def find_hidden_keys(column: Column, global_codes: Sequence[str]) -> pa.Array:
    """Return each row's key if it is one of global_codes and may be an identifier, else null."""
    notation, name = column.notation, column.name
    if not global_codes or notation.get_feature_kind(name) or notation.get_kind(name) == "date":
        return pa.nulls(len(column.cells), pa.large_string())
    keys = (encoded := encode_named_keys(column)).get_keys()
    integers = pc.replace_substring_regex(keys, r"^0+(\d)", r"\1")
    is_hidden = pc.is_in(
        integers, build_text_array(code.lstrip("0") or "0" for code in global_codes)
    )
    return pc.if_else(is_hidden, keys, None).take(encoded.codes)


def parse_exact_numbers(column: Column) -> tuple[list[Decimal], Int32Array]:
    """Return (numbers, codes) for a column of any kind in which parse_numbers finds no NaN."""
    if not has_text_type(column.cells):
        keys = encode_keys(replace(column, notation=FixedNotation("number")))
        digits = keys.texts if pa.types.is_floating(column.cells.type) else keys.get_keys()
        return list(map(Decimal, digits.to_pylist())), keys.codes
    encoded = pc.dictionary_encode(pc.utf8_trim(column.cells, SPACES))
    bare, mark = remove_decorations(encoded.dictionary), "."
    if match_pattern(bare, "[.,]").any():
        mark = column.notation.find_number_format(column.name).decimal_mark
    texts = pc.replace_substring(remove_grouping(bare, mark), ",", ".").to_pylist()
    is_scaled = match_pattern(encoded.dictionary, r"\d.*%") & (column.rules.percent == "fraction")
    pairs = zip(texts, is_scaled, strict=True)
    numbers = [Decimal(_divide_by_100(text) if scales else text) for text, scales in pairs]
    return numbers, convert_to_numpy(encoded.indices)


def parse_second_fractions(column: Column) -> pa.Array:
    """Return the digits that parse_dates drops, without trailing zeros; null if there are none."""
    cells = column.cells
    if pa.types.is_timestamp(cells.type):
        scale = TICKS_PER_SECOND[cells.type.unit]
        ticks = convert_to_numpy(cells.cast(pa.int64()).fill_null(0)) % scale
        padded = pa.array(ticks + scale, mask=ticks == 0).cast(pa.large_string())
        return pc.utf8_rtrim(pc.utf8_slice_codeunits(padded, 1), "0")
    if not has_text_type(cells):
        return pa.nulls(len(cells), pa.large_string())
    matches = pc.extract_regex(cells, r"\d:\d\d:\d\d[.,](?P<digits>\d*[1-9])")
    digits = pc.struct_field(matches, "digits").cast(pa.large_string())
    others = pc.utf8_rtrim(parse_format_fractions(column), "0")
    return pc.coalesce(digits, pc.if_else(pc.equal(others, ""), None, others))


def parse_format_fractions(column: Column) -> pa.Array:
    """Return the digits that %f of a --date-format finds in each cell of a text column, or null."""
    formats = list_date_formats(column.rules, column.name)
    if not any("%f" in item for item in formats):
        return pa.nulls(len(column.cells), pa.large_string())
    texts = column.cells.fill_null("").to_pylist()
    return build_text_array(parse_format_fraction(text, formats) for text in texts)


def _format_large_floats(cells: pa.Array, codes: Int32Array, distinct_count: int) -> pa.Array:
    """Return the integers of the distinct float32 cells whose shortest digits are another one."""
    values = np.empty(distinct_count, np.float32)
    values[codes] = convert_to_numpy(cells)
    is_large = (abs(values) > 2**24) & (abs(values) < 1e16)
    integers = np.where(is_large, values, 0).astype(np.int64)
    return pa.array(integers, mask=~is_large).cast(pa.large_string())


def _convert_numbers(
    column: Column, cells: pa.Array, codes: Int32Array, kind: ColumnKind | None
) -> tuple[pa.Array, Mask]:
    """Return the exact digits of the distinct cells, and which were read with a decimal comma."""
    bare = remove_decorations(cells)
    # Outside a column of numbers, 007.50 may be a code.
    is_code = match_pattern(bare, _PADDED) & (kind != "number")
    is_percentage = match_pattern(cells, "%")
    is_number = ~is_code & ~(is_percentage & (column.rules.percent is None))
    has_point, has_comma = (is_number & match_pattern(bare, build_number_pattern(m)) for m in ".,")
    is_ambiguous = is_number & match_pattern(bare, build_ambiguous_pattern(".,"))
    # Among categories, 1,10 is a number only if the file has decimal commas.
    needs_mark = has_comma & ~has_point & (kind == "text") & ~match_pattern(bare, _SEVERAL_GROUPS)
    needs_mark |= is_ambiguous
    has_comma &= ~has_point & ~needs_mark
    are_written = needs_mark.any() and has_text_type(column.cells)
    masks = split_by_shape(pc.if_else(needs_mark, bare, None)) if are_written else {}
    for shape, mask in masks.items():
        mark, ambiguous_marks = column.notation.find_key_format(column.name, shape)
        if "." in ambiguous_marks:
            is_refused = mask & is_ambiguous & match_pattern(bare, r"\.")
            refuse_ambiguous_marks(column, is_refused[codes])
        if mark == ",":
            has_comma |= mask
        elif ambiguous_marks:  # 1,234 stays the key that it is written as
            has_point &= ~(mask & is_ambiguous & match_pattern(bare, ","))
    with_point = pc.if_else(has_point, remove_grouping(bare, "."), None)
    with_comma = pc.replace_substring(remove_grouping(bare, ","), ",", ".")
    numbers = pc.if_else(has_comma, with_comma, with_point)
    for pattern, replacement in (r"^\+|\.$", ""), (r"^\.", "0."), (r"^-\.", "-0."):
        numbers = pc.replace_substring_regex(numbers, pattern, replacement)
    numbers = pc.replace_substring_regex(numbers, r"^(-?)0+(\d)", r"\1\2")
    is_percentage = is_percentage & (has_point | has_comma)
    if column.rules.percent == "fraction" and is_percentage.any():
        fractions = map(_divide_by_100, numbers.filter(is_percentage).to_pylist())
        numbers = pc.replace_with_mask(numbers, is_percentage, build_text_array(fractions))
    return canonicalize_keys(numbers), has_comma


def _divide_by_100(text: str) -> str:
    sign, digits, exponent = Decimal(text).as_tuple()
    return f"{Decimal((sign, digits, int(exponent) - 2)):f}"
