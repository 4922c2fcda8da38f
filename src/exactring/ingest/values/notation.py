"""Deciding what 1,234 and 01/02/2024 mean, from the unambiguous values around them.

The first unambiguous value decides, wherever it is in the file. The parsers refuse a value that
contradicts the decision, so the result does not depend on which value came first. Only numeric
columns can show a decimal mark, and only date columns an order of day and month. From reader
version 4 on, excluded rows show nothing.
"""

import copy
import functools
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_notation import CellReading, StoredNotation
from exactring.ingest.options import DEFAULT_READER_VERSION, Dialect, normalize_name
from exactring.ingest.sources.arrow_types import has_text_type, may_hold_text, simplify_cells
from exactring.ingest.values import number_shapes
from exactring.ingest.values.key_decisions import KeyDecisions
from exactring.ingest.values.key_shapes import (
    AMBIGUOUS_PATTERNS,
    ZERO_FRACTION_SHAPE,
    split_by_shape,
)
from exactring.ingest.values.text_guards import remove_text_guards

# Codes are listed, because most other words beside a number make it a category, like "36 months".
CURRENCY = (
    r"[A-Z]{0,2}\p{Sc}|USD|EUR|GBP|JPY|CHF|CAD|AUD|NZD|CNY|RMB|HKD|SGD|INR|KRW|SEK|NOK|DKK|PLN|CZK"
    r"|HUF|RON|TRY|RUB|BRL|MXN|ZAR|AED|SAR|IDR|NGN|KES|(?:[Kk]r|Rs|Fr)\.?|Rp|zł|Kč|Ft|lei|円|元"
)
GROUP_SPACES = r" '\x{2019}\x{a0}\x{2009}\x{202f}"
AFFIX = rf"(?:[-+\x{{2212}}()%\s\x{{a0}}\x{{202f}}]|{CURRENCY})*"
LAKH_INTEGER = r"[1-9]\d?(?:,\d\d)+,\d{3}"  # Indian grouping, as in 12,34,567
_DASH = r"[\s\x{a0}\x{202f}]*[-\x{2013}\x{2014}][\s\x{a0}\x{202f}]*"
ACCOUNTING_ZERO = rf"(?:{CURRENCY}){_DASH}|{_DASH}(?:{CURRENCY})"  # $ -
_DAY_ABOVE_12 = r"(1[3-9]|2\d|3[01])"
_PROBE_ROW_COUNT = 16
_HEAD_ROW_COUNT = 1024


def build_ambiguous_pattern(marks: str) -> str:
    """Return the pattern of numbers like 1,234, whose mark may be decimal or group thousands."""
    return rf"^{AFFIX}[1-9]\d{{0,2}}[{marks}]\d{{3}}{AFFIX}$"


def _build_evidence_pattern(mark: str, group_mark: str) -> str:
    """Return the pattern of the numbers that are valid only with this decimal mark."""
    grouped = rf"\d+([{group_mark}{GROUP_SPACES}]\d{{3}})+[{mark}]\d+"
    if mark == ".":
        grouped += rf"|{LAKH_INTEGER}(\.\d+)?"
    fraction = rf"\d*[{mark}](\d\d?|\d{{4,}}|\d*[eE][-+]?\d+)|(0\d*|\d{{4,}})?[{mark}]\d{{3}}"
    return rf"^{AFFIX}({grouped}|{fraction}|\d{{1,3}}([{group_mark}]\d{{3}}){{2,}}){AFFIX}$"


_EVIDENCE_PATTERNS = {
    "number": {".": _build_evidence_pattern(".", ","), ",": _build_evidence_pattern(",", ".")},
    "date": {
        "day-first": rf"^\s*{_DAY_ABOVE_12}[/-]\d\d?[/-]\d{{4}}",
        "month-first": rf"^\s*\d\d?[/-]{_DAY_ABOVE_12}[/-]\d{{4}}",
    },
    "shape": AMBIGUOUS_PATTERNS,
}


class NumberFormat(NamedTuple):
    decimal_mark: str = "."
    ambiguous_marks: str = ""  # one of these before exactly three digits is refused


class Notation:
    """The notation of canonical text, and the interface of that of a file."""

    reader_version = DEFAULT_READER_VERSION
    removes_text_guards = applies_mark_to_keys = False
    adds_leading_zeros = False  # an excluded .5 keeps its text, which an old vocabulary may have
    follows_date_formats = True
    compares_chunks = True  # so a cell may be refused because of the cells of earlier calls

    def __init__(self) -> None:
        # For each column with more than plain numbers, the currencies found in it so far.
        self.currencies: dict[str, set[str]] = {}

    def normalize_cells(self, cells: pa.Array) -> pa.Array:
        cells = simplify_cells(cells)
        return remove_text_guards(cells) if self.removes_text_guards else cells

    def find_number_format(self, name: str, shape: str | None = None) -> NumberFormat:
        """shape is that of the cells in question, if they are keys."""
        return NumberFormat()

    def get_kind(self, name: str) -> ColumnKind | None:
        """Return the kind of a feature or key column, and None for any other."""
        return None

    def get_feature_kind(self, name: str) -> ColumnKind | None:
        """Return the kind of a feature or weight column, and None for any other."""
        return None

    def find_text_mark(self, name: str, shape: str) -> str:
        """Return the decimal mark of the categories that have this shape of key_shapes.py."""
        return "."

    def find_key_format(self, name: str, shape: str) -> NumberFormat:
        """Return the format of the keys that have this shape, in a column of any kind."""
        if self.get_kind(name) == "text":
            return NumberFormat(self.find_text_mark(name, shape))
        return self.find_number_format(name, shape)

    def is_mark_undecided(self, name: str, shape: str) -> bool:
        """Return whether nothing decides the mark of such keys, and their file may have either."""
        return False

    def list_undecided_shapes(self, name: str) -> list[str]:
        """Return the shapes like 1.234 whose mark in find_text_mark no option or number shows."""
        return []

    def find_column_mark(self, name: str) -> str | None:
        """Return the decimal mark that the cells of this column show, also if they are keys."""
        return None

    def is_mark_inherited(self, name: str, shape: str) -> bool:
        """Return whether only the other numbers of an earlier input give such keys their mark."""
        return False

    def get_stored_readings(self, name: str) -> Sequence[CellReading]:
        """Return the readings of earlier datasets in which exclusions compare this column too."""
        return ()

    def record_keys(self, name: str, readings: Iterable[CellReading]) -> None:
        """Record how the cells of a key file were read."""

    def record_selection(self, name: str, readings: Iterable[CellReading]) -> None:
        """Record how the values of an exclusion, or the cells that it selects, were read."""

    def find_missing_value_mark(self, name: str) -> str:
        """Return the decimal mark of a missing value like 9,999 in this column."""
        return self.find_number_format(name).decimal_mark

    def get_selection_notation(self) -> "Notation":
        """Return the notation in which exclusions compare cells. This one depends on them."""
        return self

    def copy_without_history(self) -> "Notation":
        """Return this notation for cells that must not affect the checks of any other cells."""
        notation = copy.copy(self)
        notation.currencies, notation.compares_chunks = {}, False
        return notation

    def find_doubtful_mark(
        self, names: Sequence[str], texts: pa.Array, sentinels: tuple[float, ...]
    ) -> str | None:
        """Return the decimal mark, if it more likely groups thousands in one of these columns.

        texts has the next cells of the columns names, end to end.
        """
        return None

    def find_date_order(self, name: str) -> str | None:
        """Return "day-first", "month-first", or None if the order in this column is unknown."""
        return None

    def read_files(self, name: str) -> Iterator[Iterator[pa.Array]]:
        """Yield the cells of this column for each file of the input, in parts."""
        return iter(())


@dataclass
class FixedNotation(Notation):
    """The known notation of one column's values in an option, a job or a key file."""

    kind: ColumnKind | None = None
    number_format: NumberFormat = field(default_factory=NumberFormat)
    date_order: str | None = None
    currencies: dict[str, set[str]] = field(default_factory=dict, compare=False)
    text_marks: dict[str, str] = field(default_factory=dict)  # by shape; overrides number_format
    has_shared_periods: bool = True  # whether a week or quarter format of all columns applies
    applies_mark_to_keys = True

    def find_number_format(self, name: str, shape: str | None = None) -> NumberFormat:
        return self.number_format._replace(decimal_mark=self.find_text_mark(name, shape or ""))

    def get_kind(self, name: str) -> ColumnKind | None:
        return self.kind

    def find_text_mark(self, name: str, shape: str) -> str:
        return self.text_marks.get(shape, self.number_format.decimal_mark)

    def find_date_order(self, name: str) -> str | None:
        return self.date_order


class NotationFinder:
    """Searches the files of one input on demand, and remembers what each shows. Thread-safe.

    read_columns(source_index, names) reads those of names that the file has, from its start.
    read_separator(source_index) returns None unless the file is CSV.
    dialect overrides what the files show, and stored decides what none shows.
    remove_missing(texts, name, missing_values) drops the declared missing values of a column.
    """

    STATE_FIELDS = (
        *("currencies", "_marks", "_orders", "_shapes", "_missing_value_marks"),
        *("key_decisions", "derived"),
    )

    def __init__(
        self,
        source_count: int,
        read_columns: Callable[[int, Sequence[str]], Iterable[pa.Table]],
        read_separator: Callable[[int], str | None],
        dialect: Dialect,
        stored: StoredNotation,
        remove_missing: Callable[[pa.Array, str, Sequence[str]], pa.Array],
    ) -> None:
        self._remove_missing = remove_missing
        self.dialect, self.stored = dialect, stored
        self.column_marks: dict[str, Any] = {
            normalize_name(name): mark for name, mark in dialect.column_decimal_marks.items()
        }
        self.stored_column_marks: dict[str, Any] = stored.column_decimal_marks or {}
        self._shapes: dict[str, int] = {}
        self._shapes_lock = threading.Lock()
        self.has_unambiguous_mark = functools.cache(self._has_unambiguous_mark)
        self.currencies: dict[str, set[str]] = {}
        self.names: dict[str, tuple[str, ...]] = {"number": (), "date": ()}
        self._read_columns, self._read_separator = read_columns, read_separator
        self._locks = [threading.Lock() for _ in range(source_count)]
        self._evidence: dict[tuple[int, str, tuple[str, ...]], str | None] = {}
        self._marks: set[Any] = set()
        self._orders: dict[str, set[Any]] = {}
        self.collect_evidence = functools.cache(self._collect_evidence)
        self.kinds: dict[str, ColumnKind] = {}
        self._missing_value_marks: set[Any] = set()
        self.feature_kinds: dict[str, ColumnKind] = {}
        self.key_decisions = KeyDecisions()
        self.find_first_mark = functools.cache(self._find_first_mark)
        self.has_zero_fraction = functools.cache(self._has_zero_fraction)
        # If set, it reads those rows of a source that count as evidence.
        self.read_evidence_rows: Callable[[int], Iterable[pa.Table]] | None = None
        self.derived: list[NotationFinder] = []  # the first is that of the exclusions
        self._assumptions: dict[str, str] = {}
        self.missing_values: tuple[str, ...] = ()  # those of ValueRules, which are no evidence

    def derive_finder(self, assumptions: dict[str, str]) -> "NotationFinder":
        """Return a finder with the same kinds. assumptions has evidence by kind, if any."""
        finder = NotationFinder(
            len(self._locks),
            self._read_columns,
            self._read_separator,
            self.dialect,
            self.stored,
            self._remove_missing,
        )
        finder._assumptions = assumptions
        self.derived.append(finder)
        return finder

    def set_kinds(
        self, kinds: dict[str, ColumnKind], key_kinds: dict[str, ColumnKind] | None = None
    ) -> None:
        """Name the columns whose values count as evidence, and forget earlier decisions."""
        for finder in self.derived:
            finder.missing_values = self.missing_values
            finder.set_kinds(kinds, key_kinds)
        self.kinds, self._missing_value_marks = kinds | (key_kinds or {}), set()
        if self.read_evidence_rows is not None:  # which rows are excluded depends on the kinds
            self._evidence = {}
            self.collect_evidence.cache_clear()
            self.has_unambiguous_mark.cache_clear()
        self.names = {kind: tuple(n for n in kinds if kinds[n] == kind) for kind in self.names}
        if self.dialect.reader_version > 3:  # such a column says nothing about the others
            own_marks = self.stored_column_marks | self.column_marks
            self.names["number"] = tuple(n for n in self.names["number"] if n not in own_marks)
        self._marks, self._orders, self._shapes = set(), {}, {}
        self.feature_kinds, self.key_decisions = kinds, KeyDecisions()
        self.find_first_mark.cache_clear()
        self.has_zero_fraction.cache_clear()
        self.currencies.clear()
        # That also keeps such a column out of the stacks, whose columns share one decimal mark.
        self.currencies.update(
            {name: set() for name in self.stored_column_marks | self.column_marks}
        )

    def find_evidence(
        self, source_index: int, kind: str, names: tuple[str, ...], head: pa.Table | None = None
    ) -> str | None:
        """Return what these columns of a file show. head, its first rows, may save a read."""
        if self._assumptions:
            return self._assumptions.get(kind)
        key, patterns = (source_index, kind, names), _EVIDENCE_PATTERNS[kind]
        with self._locks[source_index]:
            if key not in self._evidence:
                tables = self._iterate_tables(source_index, names, head) if names else ()
                choice = self._search_tables(tables, names, patterns)
                if choice and self.read_evidence_rows is not None:  # which reads all columns
                    rows = self.read_evidence_rows(source_index)
                    choice = self._search_tables(rows, names, patterns)
                self._evidence[key] = choice
            return self._evidence[key]

    def record_mark(self, mark: str) -> None:
        self._marks.add(mark)

    def record_missing_value_mark(self, mark: str) -> None:
        self._missing_value_marks.add(mark)

    def record_order(self, name: str, order: str) -> None:
        self._orders.setdefault(name, set()).add(order)

    def add_shapes(self, name: str, shapes: int) -> int:
        """Return the union of shapes and of all that were added for the column before."""
        with self._shapes_lock:
            self._shapes[name] = self._shapes.get(name, 0) | shapes
            return self._shapes[name]

    def summarize_decisions(self) -> StoredNotation:
        """Return the decisions on which all files agree, or else the stored ones."""
        selection = [*self.derived, self][0]
        marks = self._marks or selection._marks or {self.stored.decimal_mark}
        orders = {name: {order} for name, order in self.stored.date_orders.items()}
        orders |= selection._orders | self._orders
        missing_value_mark = self.stored.missing_value_mark or _get_only(self._missing_value_marks)
        selected = selection.key_decisions.selected
        return msgspec.structs.replace(
            self.key_decisions.extend_notation(self.stored, selected, self.column_marks),
            decimal_mark=_get_only(marks),
            date_orders={name: _get_only(item) for name, item in orders.items() if len(item) == 1},
            column_decimal_marks=self.stored_column_marks | self.column_marks or msgspec.UNSET,
            missing_value_mark=missing_value_mark or msgspec.UNSET,
        )

    def read_files(self, name: str) -> Iterator[Iterator[pa.Array]]:
        for index in range(len(self._locks)):
            tables = self._read_columns(index, [name])
            yield (part for table in tables for part in table[name].chunks)

    def _search_tables(
        self, tables: Iterable[pa.Table], names: Sequence[str], patterns: dict[str, str]
    ) -> str | None:
        for table in tables:
            texts = _join_texts(table, names)
            for choice, pattern in patterns.items():
                if _has_match(texts, pattern) and self._has_present_match(table, names, pattern):
                    return choice
        return None

    def _has_present_match(self, table: pa.Table, names: Sequence[str], pattern: str) -> bool:
        """Return False if each cell that matches pattern is a declared missing value."""
        if not self.missing_values or self.dialect.reader_version < 4:
            return True
        for name in names:
            texts = _join_texts(table, [name])
            texts = texts.filter(pc.match_substring_regex(texts, pattern))
            if len(texts) > 0 and len(self._remove_missing(texts, name, self.missing_values)) > 0:
                return True
        return False

    def _has_unambiguous_mark(self, name: str, sentinels: tuple[float, ...]) -> bool:
        return any(
            number_shapes.collect_shapes(texts, 1, sentinels)[0] & number_shapes.UNAMBIGUOUS_MARK
            for index in range(len(self._locks))
            for texts in self._read_evidence_texts(index, name)
        )

    def _find_first_mark(self, name: str, shape: str) -> str | None:
        """Return the decimal mark of the first file that shows one and has a cell of shape."""
        for index in range(len(self._locks)):
            mark = self.find_evidence(index, "number", self.names["number"])
            parts = self._read_evidence_texts(index, name)
            if mark and any(shape in split_by_shape(texts) for texts in parts):
                return mark
        return None

    def _has_zero_fraction(self, name: str) -> bool:
        """Return whether a CSV file whose separator is no comma has a cell like 2,0 in name."""
        return any(
            ZERO_FRACTION_SHAPE in split_by_shape(texts)
            for index in range(len(self._locks))
            if self._read_separator(index) not in (None, ",")
            for texts in self._read_evidence_texts(index, name)
        )

    def _read_evidence_texts(self, source_index: int, name: str) -> Iterator[pa.Array]:
        read_rows = self.read_evidence_rows or (lambda index: self._read_columns(index, [name]))
        for table in read_rows(source_index):
            yield _join_texts(table, [name])

    def _collect_evidence(self, kind: str, names: tuple[str, ...]) -> set[str | None]:
        return {self.find_evidence(index, kind, names) for index in range(len(self._locks))}

    def _iterate_tables(
        self, source_index: int, names: tuple[str, ...], head: pa.Table | None
    ) -> Iterator[pa.Table]:
        if head is not None:
            if not any(may_hold_text(head[name].type) for name in {*names} & {*head.column_names}):
                return
            yield from (head[:_PROBE_ROW_COUNT], head[:_HEAD_ROW_COUNT])
        yield from self._read_columns(source_index, names)


class FileNotation(Notation):
    """The notation of one file, whose first rows are head. separator is None unless it is CSV."""

    def __init__(
        self,
        finder: NotationFinder,
        source_index: int,
        head: pa.Table | None,
        separator: str | None,
    ) -> None:
        self.currencies = finder.currencies
        self._finder, self._source_index, self._head = finder, source_index, head
        self._may_group_with_points = separator not in (None, ",")
        self.reader_version = finder.dialect.reader_version
        self.removes_text_guards = bool(finder.stored.removes_text_guards)
        self.applies_mark_to_keys = bool(finder.stored.applies_mark_to_keys)
        self.adds_leading_zeros = self.applies_mark_to_keys
        self.follows_date_formats = bool(finder.stored.follows_date_formats)
        self._separator = separator
        self._undecided_shapes: set[tuple[str, str]] = set()  # with their column names

    def replace_finder(self, finder: NotationFinder) -> "FileNotation":
        return FileNotation(finder, self._source_index, self._head, self._separator)

    def get_selection_notation(self) -> Notation:
        return self.replace_finder(self._finder.derived[0]) if self._finder.derived else self

    def get_kind(self, name: str) -> ColumnKind | None:
        return self._finder.kinds.get(name)

    def get_feature_kind(self, name: str) -> ColumnKind | None:
        return self._finder.feature_kinds.get(name)

    def find_text_mark(self, name: str, shape: str) -> str:
        finder = self._finder
        mark: str = (
            finder.column_marks.get(name)
            or (finder.stored.text_marks or {}).get(name, {}).get(shape)
            or (self._do_files_differ(name) and finder.find_first_mark(name, shape))
            or self._find_file_mark(name)
            or self._assume_text_mark(name, shape)
        )
        if shape in AMBIGUOUS_PATTERNS and not self._is_text_mark_shown(name, shape):
            self._undecided_shapes.add((name, shape))
        if self.compares_chunks and self.get_feature_kind(name) in (None, "text"):
            reading = CellReading(shape=shape, decimal_mark=mark)
            finder.key_decisions.texts.add_readings(name, [reading])
        return mark

    def is_mark_undecided(self, name: str, shape: str) -> bool:
        if not self._may_group_with_points:
            return False
        if self.get_kind(name) != "text":
            return bool(self.find_number_format(name, shape).ambiguous_marks)
        stored_marks = (self._finder.stored.text_marks or {}).get(name, {})
        return shape not in stored_marks and self._find_file_mark(name) is None

    def list_undecided_shapes(self, name: str) -> list[str]:
        return [shape for shape in AMBIGUOUS_PATTERNS if (name, shape) in self._undecided_shapes]

    def find_column_mark(self, name: str) -> str | None:
        mark: str | None = _get_only(self._finder.collect_evidence("number", (name,)) - {None})
        return mark

    def _is_text_mark_shown(self, name: str, shape: str) -> bool:
        """Return False if only the numbers of training, or nothing, give such keys a mark."""
        finder, names = self._finder, self._finder.names["number"]
        return bool(
            finder.dialect.decimal_mark
            or name in finder.column_marks
            or name in finder.stored_column_marks
            or shape in (finder.stored.text_marks or {}).get(name, {})
            or self._find_evidence("number", names)
            or _get_only(finder.collect_evidence("number", names) - {None})
            or finder.find_first_mark(name, shape)
        )

    def _assume_text_mark(self, name: str, shape: str) -> str:
        """Return the mark of categories if neither an option nor a number shows one."""
        has_comma = shape == ZERO_FRACTION_SHAPE and (
            self._may_group_with_points or self._finder.has_zero_fraction(name)
        )
        return "," if has_comma else "."

    def is_mark_inherited(self, name: str, shape: str) -> bool:
        finder, stored = self._finder, self._finder.stored
        columns = finder.names["number"], (name,)
        return bool(stored.decimal_mark) and not (
            finder.dialect.decimal_mark
            or name in finder.column_marks | finder.stored_column_marks
            or any(shape in (x or {}).get(name, {}) for x in (stored.text_marks, stored.key_marks))
            or any(finder.collect_evidence("number", names) - {None} for names in columns)
        )

    def _find_file_mark(self, name: str) -> str | None:
        """Return the mark that the options or the numeric columns give this text column."""
        finder, names = self._finder, self._finder.names["number"]
        given_mark, stored_mark = finder.dialect.decimal_mark, finder.stored_column_marks.get(name)
        mark: str | None = finder.column_marks.get(name) or (None if given_mark else stored_mark)
        if not mark and (mark := given_mark or self._find_evidence("number", names)):
            finder.record_mark(mark)
        if not mark:
            marks = finder.collect_evidence("number", names) - {None}
            mark = _get_only(marks or {finder.stored.decimal_mark})
        return mark

    def _do_files_differ(self, name: str) -> bool:
        """Return whether other columns decide this one's decimal mark, and show both marks."""
        finder, names = self._finder, self._finder.names["number"]
        if finder.dialect.decimal_mark or name in finder.stored_column_marks or name in names:
            return False
        return len(finder.collect_evidence("number", names) - {None}) > 1

    def get_stored_readings(self, name: str) -> Sequence[CellReading]:
        finder = self._finder
        mark = finder.column_marks.get(name) or finder.stored_column_marks.get(name)
        return [  # the column's own --decimal-mark may say that 5.000 is now another number
            item
            for item in (finder.stored.cell_readings or {}).get(name, ())
            if item.shape not in AMBIGUOUS_PATTERNS or mark in (None, item.decimal_mark or mark)
        ]

    def record_keys(self, name: str, readings: Iterable[CellReading]) -> None:
        self._finder.key_decisions.keys.add_readings(name, readings)

    def record_selection(self, name: str, readings: Iterable[CellReading]) -> None:
        self._finder.key_decisions.selected.add_readings(name, readings)

    def find_missing_value_mark(self, name: str) -> str:
        finder = self._finder
        if column_mark := finder.stored_column_marks.get(name) or finder.column_marks.get(name):
            return str(column_mark)
        mark = finder.stored.missing_value_mark or self._find_file_mark(name) or "."
        finder.record_missing_value_mark(mark)
        return mark

    def find_number_format(self, name: str, shape: str | None = None) -> NumberFormat:
        finder, names = self._finder, self._finder.names["number"]
        if name in finder.column_marks:
            return NumberFormat(finder.column_marks[name])
        given_mark, stored_mark = finder.dialect.decimal_mark, finder.stored_column_marks.get(name)
        if stored_mark and not given_mark:
            return NumberFormat(self._find_evidence("number", (name,)) or stored_mark)
        own_mark = None if name in names else self._find_evidence("number", (name,))
        is_key = name not in names and self.reader_version > 3
        if is_key and not own_mark and (mark := self._find_key_mark(name, shape)):
            return NumberFormat(mark)
        if mark := given_mark or own_mark or self._find_evidence("number", names):
            if name in names:
                finder.record_mark(mark)
            return NumberFormat(mark)
        if is_key and (mark := _get_only(finder.collect_evidence("number", (name,)) - {None})):
            return NumberFormat(mark)
        marks = finder.collect_evidence("number", names) - {None} or {finder.stored.decimal_mark}
        if mark := _get_only(marks):
            # Unless a file needs another separator, 1.234 usually is a fraction.
            return NumberFormat(mark, "" if mark == "." or self._may_group_with_points else ".")
        return NumberFormat(".", ".," if self._may_group_with_points or "," in marks else ",")

    def _find_key_mark(self, name: str, shape: str | None) -> str | None:
        """Return the mark that keys like 5.500 have in training or in the other files."""
        finder, stored = self._finder, self._finder.stored
        if self.get_feature_kind(name) == "number":
            return None
        if (shape := shape or self._find_evidence("shape", (name,))) not in AMBIGUOUS_PATTERNS:
            return None
        for marks in (stored.key_marks, stored.text_marks):
            if mark := (marks or {}).get(name, {}).get(shape):
                return mark
        if self._do_files_differ(name):
            return finder.find_first_mark(name, shape)
        own_mark: str | None = _get_only(finder.collect_evidence("number", (name,)) - {None})
        return finder.dialect.decimal_mark or own_mark

    def find_doubtful_mark(
        self, names: Sequence[str], texts: pa.Array, sentinels: tuple[float, ...]
    ) -> str | None:
        finder = self._finder
        is_given = names[0] in finder.column_marks or names[0] in finder.stored_column_marks
        if is_given or finder.dialect.decimal_mark or self.reader_version == 1:
            return None
        if not self.compares_chunks:
            return None
        marks = [
            self._check_shapes(name, shapes, sentinels)
            for name, shapes in zip(
                names, number_shapes.collect_shapes(texts, len(names), sentinels), strict=True
            )
        ]
        return next(filter(None, marks), None)

    def _check_shapes(self, name: str, shapes: int, sentinels: tuple[float, ...]) -> str | None:
        """A writer gives all fractions of a column equal decimals, or each its shortest digits.

        So values like 1.234 are doubtful beside an integer or with a currency symbol, unless a
        value of the same column, in any file, is unambiguous.
        """
        finder, ambiguous = self._finder, sum(number_shapes.AMBIGUOUS_SHAPES.values())
        if shapes & ambiguous:  # keep only the values that this file reads as fractions
            mark = self.find_number_format(name).decimal_mark
            if not shapes & number_shapes.AMBIGUOUS_SHAPES[mark]:
                shapes &= number_shapes.INTEGER | number_shapes.UNAMBIGUOUS_MARK
        union = finder.add_shapes(name, shapes)
        if not shapes or union & number_shapes.UNAMBIGUOUS_MARK or not union & ambiguous:
            return None
        mark = "." if union & number_shapes.AMBIGUOUS_POINT else ","
        is_doubtful = union & (number_shapes.INTEGER | number_shapes.CURRENCY_SYMBOL)
        if mark == finder.stored.decimal_mark:  # a few new rows may well be 5 and 4.125
            is_doubtful = union & number_shapes.INTEGER and union & number_shapes.TRAILING_ZERO
        return mark if is_doubtful and not finder.has_unambiguous_mark(name, sentinels) else None

    def find_date_order(self, name: str) -> str | None:
        finder, stored = self._finder, self._finder.stored.date_orders
        order = self._find_evidence("date", (name,))
        if order is None:
            orders = finder.collect_evidence("date", (name,)) - {None} or {stored.get(name)}
            for other in finder.names["date"]:  # unless it agrees with its own stored order
                shown = self._find_evidence("date", (other,))
                if name not in stored or shown != stored.get(other):
                    orders = orders | {shown}
            order = _get_only(orders - {None})
        if order is not None and (name in finder.names["date"] or self.reader_version > 3):
            finder.record_order(name, order)
        return order

    def read_files(self, name: str) -> Iterator[Iterator[pa.Array]]:
        return self._finder.read_files(name)

    def _find_evidence(self, kind: str, names: tuple[str, ...]) -> str | None:
        return self._finder.find_evidence(self._source_index, kind, names, self._head)


def _get_only(choices: set[Any]) -> Any:
    return next(iter(choices)) if len(choices) == 1 else None


def _join_texts(table: pa.Table, names: Sequence[str]) -> pa.Array:
    columns = table.select(sorted({*names} & {*table.column_names})).columns
    parts = [
        simplify_cells(p) for cells in columns if may_hold_text(cells.type) for p in cells.chunks
    ]
    texts = [part.cast(pa.large_string()) for part in parts if has_text_type(part)]
    return remove_text_guards(pa.chunked_array(texts, pa.large_string()).combine_chunks())


def _has_match(texts: pa.Array, pattern: str) -> bool:
    return len(texts) > 0 and bool(pc.any(pc.match_substring_regex(texts, pattern)).as_py())
