"""The values that a job refuses, because their meaning depends on the notation of the input.

That notation is outside the dataset hash, so it must not decide which records a job selects.
"""

import itertools
import math
import re
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.cell_readings import (
    list_value_readings,
    refuse_rounded_keys,
)
from exactring.compat.readers.exclusions.filters import classify_values, is_date_bound
from exactring.compat.readers.exclusions.local_days import ZONED_TIME
from exactring.compat.readers.exclusions.option_values import (
    build_value_column,
    list_ambiguous_numbers,
    list_filter_texts,
    read_date,
)
from exactring.compat.readers.key_decisions import RESTORED_READING
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_notation import NOTATION_NAME, StoredNotation, read_notation
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.dates import (
    DateRules,
    count_period_days,
    has_date_format,
    list_date_formats,
    parse_date,
)
from exactring.ingest.values.notation import FixedNotation, Notation
from exactring.ingest.values.text import (
    build_text_array,
    canonicalize_key,
    convert_decimal_comma,
)

# A --date-format may swap the day and the month of these, or make their month a week or quarter.
_AT_MOST_12 = r"(?:0?[1-9]|1[0-2])"
_FORMAT_DEPENDENT = re.compile(
    rf"(?:{_AT_MOST_12}\.{_AT_MOST_12}\.\d{{4}}|\d{{4}}[./]{_AT_MOST_12}[./]{_AT_MOST_12})(?:\D.*)?"
    rf"|\d{{4}}[-/]{_AT_MOST_12}|{_AT_MOST_12}[-/]\d{{4}}"
)


def check_number_strings(column_filter: ColumnFilter) -> None:
    """Refuse a string like 1,500. JobValueCheck decides on a value like 1.500."""
    for text in list_ambiguous_numbers(list_filter_texts(column_filter)):
        if column_filter.values is None or "," in text or ".000" in text:
            raise _build_ambiguity_error(column_filter, text)


def check_date_values(directory: Path, column_filter: ColumnFilter, rules: ValueRules) -> None:
    """Refuse a text that --date-format may make another date than rules, which are hashed, do."""
    notation, spelling = read_notation(directory), column_filter.column
    readings = (notation.cell_readings or {}).get(normalize_name(spelling), ())
    for text in list_filter_texts(column_filter):
        if RESTORED_READING in readings and text and not re.search(ZONED_TIME, text):
            raise InputError(
                f"the exclusion on column {spelling!r} has {text!r}, but that column of days was "
                "exported as local midnights, which a job compares in UTC; pass the exclusion to "
                "`prepare`, or if later exports keep the offsets, write the times with their offset"
            )
        if notation == StoredNotation() and _FORMAT_DEPENDENT.fullmatch(text):
            problem = f"depends on the --date-format in {directory / NOTATION_NAME}, a missing file"
        elif notation.date_rules and _read_period(spelling, text, rules) not in (
            None,
            _read_period(spelling, text, notation.date_rules),
        ):
            problem = "is another date with the dataset's --date-format"
        else:
            continue
        raise InputError(
            f"the exclusion on column {spelling!r} has {text!r}, which {problem}; write it as an "
            "ISO date, like 2020-01-31, or a period as a range of those"
        )


def _read_period(spelling: str, text: str, rules: ValueRules) -> tuple[float, int] | None:
    """Return the first second and the day count of text, or None if it is no date."""
    if math.isnan(start := read_date(spelling, text, rules, None)):
        return None
    formats = list_date_formats(rules, normalize_name(spelling))
    return start, count_period_days(text, start, formats)


class JobValueCheck:
    """Refuses a value of column_filter that a key file may have in another form. Thread-safe."""

    def __init__(self, directory: Path, column_filter: ColumnFilter, notation: Notation) -> None:
        self._filter, name = column_filter, normalize_name(column_filter.column)
        values = [text.strip() for text in column_filter.values or ()]
        rules, kind = ValueRules(canonical_form=2), notation.get_kind(name)
        column = build_value_column(name, values, rules, FixedNotation(kind))
        self._shapes = {item.shape for item in list_value_readings(column)}
        # Both have each value by the key that it is with a decimal comma.
        ambiguous = list_ambiguous_numbers(values)
        self._grouped = {text.replace(".", "").strip("+ "): text for text in ambiguous}
        self._fractions = {
            canonicalize_key(convert_decimal_comma(text)): text
            for text in (values if kind == "text" else ())
            if "," in text and convert_decimal_comma(text) != text
        }
        self._floats = _list_float32_spellings(column_filter)
        pairs = *self._fractions.items(), *self._floats.items()
        self._keys = build_text_array([*self._grouped, *itertools.chain(*pairs)])
        self._may_be_float32 = bool(self._floats)
        self._found_keys: set[str] = set()
        compares_dates = any(classify_values([text]) == "date" for text in values)
        if column_filter.values is None:
            compares_dates = all(map(is_date_bound, list_filter_texts(column_filter)))
        # A key file of text has its dates as the input spelled them.
        self._notation = read_notation(directory) if compares_dates and kind == "text" else None

    def check_keys(self, column: Column) -> None:
        """Check one block of the key file."""
        refuse_rounded_keys(column, self._shapes)
        if self._notation is not None:
            _check_date_keys(column, self._notation)
        if self._may_be_float32:
            keys = filter(None, column.cells.to_pylist())
            if any(_shorten_float32(key) != key for key in keys):
                self._may_be_float32 = False
        if len(self._keys) > 0:
            found = pc.unique(column.cells.filter(pc.is_in(column.cells, self._keys)))
            self._found_keys.update(found.to_pylist())

    def finish_checks(self) -> None:
        for key in sorted(self._found_keys & self._floats.keys()) if self._may_be_float32 else ():
            raise InputError(
                f"the exclusion on column {self._filter.column!r} has {self._floats[key]}, and the "
                f"dataset has the same float32 as {key}; write that number"
            )
        for key in sorted(self._found_keys & self._grouped.keys()):
            raise _build_ambiguity_error(self._filter, self._grouped[key])
        for key in sorted(self._found_keys & self._fractions.keys()):
            if (text := self._fractions[key]) not in self._found_keys:
                raise InputError(
                    f"the exclusion on column {self._filter.column!r} has the string {text!r}, "
                    f"which matches no record, but the dataset has the number {key}; write that "
                    "number without quotes, or pass the exclusion to `prepare`"
                )


def _list_float32_spellings(column_filter: ColumnFilter) -> dict[str, str]:
    """Return the texts that are exactly a float32, by its shortest digits if they miss those."""
    spellings = {}
    for text in list_filter_texts(column_filter):
        if (key := _shorten_float32(text)) != text and int(np.float32(text)) == int(text):
            end = column_filter.minimum if int(key) < int(text) else column_filter.maximum
            if column_filter.values is not None or text == (end or "").strip():
                spellings[key] = text
    return spellings


def _shorten_float32(text: str) -> str:
    """Return the key of the float32 of an integer of 8 to 16 digits, and other text as it is."""
    is_long = re.fullmatch(r"-?[1-9]\d{7,15}", text, re.ASCII)
    return np.format_float_positional(np.float32(text), trim="-") if is_long else text


def _check_date_keys(column: Column, notation: StoredNotation) -> None:
    """Refuse a text key that --date-format may make another date than a job reads."""
    formats = list_date_formats(notation.date_rules or ValueRules(), column.name)
    rules, is_missing = DateRules(formats, reads_weeks=True), notation == StoredNotation()
    for text in pc.unique(column.cells).to_pylist() if formats or is_missing else ():
        if (is_missing and _FORMAT_DEPENDENT.fullmatch(text)) or (
            has_date_format(text, formats)
            and parse_date(text, rules) != parse_date(text, DateRules())
        ):
            raise InputError(
                f"column {column.name!r} has the key {text!r}, whose date depends on "
                "--date-format, which a job does not apply; list the keys as they are written, or "
                "pass the exclusion to `prepare`"
            )


def _build_ambiguity_error(column_filter: ColumnFilter, text: str) -> InputError:
    return InputError(
        f"the exclusion on column {column_filter.column!r} has the string {text!r}, whose mark "
        "could be decimal or group thousands; write it as a number without quotes, like 1500 or 1.5"
    )
