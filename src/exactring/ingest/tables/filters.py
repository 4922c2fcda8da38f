"""Which rows a ColumnFilter selects."""

import math
import operator
import re
from collections.abc import Callable
from decimal import Decimal

import numpy as np
import pyarrow.compute as pc

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from exactring.ingest.tables.chunk import Column, Mask, convert_to_mask
from exactring.ingest.tables.dates import SECONDS_PER_DAY, parse_date, parse_dates
from exactring.ingest.tables.numbers import FloatArray, parse_numbers
from exactring.ingest.tables.text import build_text_array, canonicalize_text, parse_texts
from exactring.job.arrays import Int64Array

MAX_EXCLUDED_RANGE_COUNT = 1_000_000

_NUMBER = re.compile(r"[-+]?\d+(\.\d+)?([eE][-+]?\d{1,3})?", re.ASCII)
_INTEGER = re.compile(r"[-+]?\d+", re.ASCII)
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d([ T].+)?", re.ASCII)
_OPERATORS = {"greater_equal": operator.ge, "less_equal": operator.le}


Matcher = Callable[[Column], Mask]


def build_matcher(column_filter: ColumnFilter) -> Matcher:
    """Return the function that says which rows match. A missing value never does.

    The filter's own texts decide whether the column is compared as dates, numbers or text.
    """
    if column_filter.values is not None:
        return _build_value_matcher([text.strip() for text in column_filter.values])
    bounds = {"greater_equal": column_filter.minimum, "less_equal": column_filter.maximum}
    texts = {name: text.strip() for name, text in bounds.items() if text is not None}
    compare = _compare_texts
    if all(map(_ISO_DATE.fullmatch, texts.values())):
        compare = _compare_dates
    elif all(map(_NUMBER.fullmatch, texts.values())):
        compare = _compare_numbers
    return lambda column: np.logical_and.reduce([compare(column, *item) for item in texts.items()])


def check_range_count(range_count: int) -> None:
    if range_count > MAX_EXCLUDED_RANGE_COUNT:
        raise InputError(
            f"the exclusions select more than {MAX_EXCLUDED_RANGE_COUNT} separate ranges of rows; "
            "sort the files by the column, or remove those rows from them"
        )


def _build_value_matcher(values: list[str]) -> Matcher:
    if values and all(map(_ISO_DATE.fullmatch, values)):
        days = [_parse_iso_date(text) for text in values if ":" not in text]
        times = [_parse_iso_date(text) for text in values if ":" in text]
        return lambda column: _match_dates(parse_dates(column), days, times)
    if all(map(_NUMBER.fullmatch, values)) and any("." in text for text in values):
        return lambda column: _match_numbers(parse_numbers(column), values)
    texts = build_text_array(map(canonicalize_text, values))
    return lambda column: convert_to_mask(pc.is_in(parse_texts(column), texts))


def _match_dates(seconds: FloatArray, days: list[float], times: list[float]) -> Mask:
    midnights = np.floor(seconds / SECONDS_PER_DAY) * SECONDS_PER_DAY
    return np.isin(seconds, times) | np.isin(midnights, days)


def _match_numbers(numbers: FloatArray, values: list[str]) -> Mask:
    return np.isin(numbers, np.array(values, numbers.dtype))


def _compare_texts(column: Column, name: str, bound: str) -> Mask:
    return convert_to_mask(pc.call_function(name, [parse_texts(column), canonicalize_text(bound)]))


def _compare_dates(column: Column, name: str, bound: str) -> Mask:
    covers_day = name == "less_equal" and ":" not in bound
    limit = _parse_iso_date(bound) + (SECONDS_PER_DAY - 1 if covers_day else 0)
    mask: Mask = _OPERATORS[name](parse_dates(column), limit)
    return mask


def _parse_iso_date(text: str) -> float:
    seconds = parse_date(text, None, None)
    if math.isnan(seconds):
        raise InputError(f"the exclusion has {text!r}, which is not a valid date")
    return seconds


def _compare_numbers(column: Column, name: str, bound: str) -> Mask:
    values = parse_numbers(column)
    mask: Mask = _OPERATORS[name](values, float(bound))
    if abs(float(bound)) >= 2**53:  # neighbouring 64-bit keys round to the same float
        tied_rows: Int64Array = np.flatnonzero(values == float(bound))
        texts = parse_texts(column.take_rows(tied_rows)).to_pylist()
        for row, text in zip(tied_rows, texts, strict=True):
            if _INTEGER.fullmatch(text):
                mask[row] = _OPERATORS[name](Decimal(text), Decimal(bound))
    return mask
