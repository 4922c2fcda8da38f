"""Reading the values and the range ends of an exclusion as cells of its column."""

import contextlib
import itertools
import math
import re
from collections.abc import Sequence

import msgspec

from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import ValueRules
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import CellError, Column
from exactring.ingest.values.dates import (
    DateRules,
    has_date_format,
    is_period_format,
    list_date_formats,
    parse_date,
)
from exactring.ingest.values.key_shapes import FRACTION_SHAPE, split_by_shape
from exactring.ingest.values.notation import (
    FixedNotation,
    Notation,
    NumberFormat,
    build_ambiguous_pattern,
)
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import (
    DEFAULT_MISSING_VALUES,
    build_text_array,
    parse_texts,
)
from exactring.ingest.values.text_guards import remove_text_guards

_DAY_OR_MONTH_FIRST = r"^\d\d?[-/]\d\d?[-/]\d{4}"
_PERIOD_SAMPLE_SIZE = 1024
_ISO_START = re.compile(r"\d{4}-\d\d-\d\d", re.ASCII)


def list_filter_texts(column_filter: ColumnFilter) -> list[str]:
    """Return the values or the ends, stripped."""
    bounds = column_filter.minimum, column_filter.maximum
    return [text.strip() for text in (*(column_filter.values or ()), *bounds) if text is not None]


def list_ambiguous_numbers(texts: Sequence[str]) -> list[str]:
    """Return the texts like 1,234 and 1.234, whose value depends on the decimal mark."""
    cells = build_text_array(texts)
    return list(cells.filter(match_pattern(cells, build_ambiguous_pattern(".,"))).to_pylist())


def build_value_column(
    spelling: str, texts: Sequence[str], rules: ValueRules, notation: FixedNotation
) -> Column:
    """Return texts as cells of the column spelling. Only an empty one is missing."""
    rules = msgspec.structs.replace(rules, missing_values=(), literal_values=DEFAULT_MISSING_VALUES)
    cells = remove_text_guards(build_text_array(texts))
    return Column(normalize_name(spelling), spelling, cells, rules, notation, lambda _: "exclusion")


def remove_shared_periods(rules: ValueRules) -> ValueRules:
    """Return rules without the week and quarter formats that name no column."""
    others = tuple(x for x in rules.other_date_formats or () if "=" in x or not is_period_format(x))
    single = None if is_period_format(rules.date_format or "") else rules.date_format
    return msgspec.structs.replace(rules, date_format=single, other_date_formats=others)


def read_date(spelling: str, text: str, rules: ValueRules, order: str | None) -> float:
    """Return the seconds of text, or NaN. Raises InputError if it has two readings."""
    formats = () if _ISO_START.match(text) else list_date_formats(rules, normalize_name(spelling))
    orders = [order] if order else ["day-first", "month-first"]
    readings = (
        parse_date(text, DateRules(formats, rules.earliest_year or None, o, reads_weeks=True))
        for o in orders
    )
    if len(seconds := set(filter(math.isfinite, readings))) > 1:
        raise InputError(
            f"the exclusion on column {spelling!r} has {text!r}, which is ambiguous about day and "
            "month; write it as an ISO date, like 2020-01-31"
        )
    return seconds.pop() if seconds else math.nan


class FilterNotation:
    """Finds those parts of a column's notation on which the texts of column_filter depend."""

    def __init__(self, column_filter: ColumnFilter, rules: ValueRules) -> None:
        texts = list_filter_texts(column_filter)
        formats = tuple(filter(is_period_format, list_date_formats(rules, None)))
        self._period_formats = formats * any(has_date_format(text, formats) for text in texts)
        cells = build_text_array(texts)
        self.needs_mark = bool(match_pattern(cells, r"\d[.,]\d").any())
        self._ambiguous_numbers = list_ambiguous_numbers(texts)[:1]
        self._shapes = [*split_by_shape(remove_text_guards(cells))]
        dates = cells.filter(match_pattern(cells, _DAY_OR_MONTH_FIRST))
        self._ambiguous_dates = dates[:1].to_pylist()

    def find_notation(self, notation: Notation, name: str) -> FixedNotation:
        kind = notation.get_kind(name)
        shapes = self._shapes or [FRACTION_SHAPE] * self.needs_mark
        formats = {shape: notation.find_key_format(name, shape) for shape in shapes}
        return FixedNotation(
            kind,
            formats[shapes[0]] if shapes else NumberFormat(),  # an ambiguous shape comes first
            notation.find_date_order(name) if kind == "date" and self._ambiguous_dates else None,
            text_marks={shape: item.decimal_mark for shape, item in formats.items()},
            has_shared_periods=kind != "number" and self._has_period_cells(notation, name),
        )

    def _has_period_cells(self, notation: Notation, name: str) -> bool:
        """Return whether one of the column's first values has a period format of all columns."""
        texts: list[str] = []
        files = get_frozen_notation(notation).read_files(name) if self._period_formats else ()
        for cells in map(notation.normalize_cells, itertools.chain.from_iterable(files)):
            with contextlib.suppress(CellError):
                present = parse_texts(Column(name, name, cells)).drop_null()
                texts += present[: _PERIOD_SAMPLE_SIZE - len(texts)].to_pylist()
            if len(texts) == _PERIOD_SAMPLE_SIZE:
                break
        return any(has_date_format(text, self._period_formats) for text in {*texts})

    def check_notation(
        self, notation: Notation, name: str, expected: FixedNotation, source_name: str
    ) -> None:
        """Raise InputError if a text means another value in notation, that of source_name."""
        if not (self._ambiguous_numbers or self._ambiguous_dates):
            return
        actual = self.find_notation(notation, name)
        marks = {item.number_format.decimal_mark for item in (actual, expected)}
        texts = self._ambiguous_numbers * (len(marks) > 1)
        for text in texts + self._ambiguous_dates * (actual.date_order != expected.date_order):
            raise InputError(
                f"{source_name}: column {name!r} has another notation than "
                f"in the first file, so the exclusion's {text!r} is ambiguous; write a number "
                "like 2000 or 2.0000, or an ISO date"
            )
