"""Deciding what 1,234 and 01/02/2024 mean, from the unambiguous values around them.

The first unambiguous value decides, wherever it is in the file. The parsers refuse a value that
contradicts the decision, so the result does not depend on which value came first. Only numeric
columns can show a decimal mark, and only date columns an order of day and month.
"""

import functools
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from exactring.data.manifest import ColumnKind
from exactring.data.stored_notation import StoredNotation
from exactring.errors import InputError
from exactring.ingest.tables.arrow_types import has_text_type, may_hold_text, simplify_cells

# Codes are listed, because most other words beside a number make it a category, like "36 months".
CURRENCY = (
    r"[A-Z]{0,2}\p{Sc}|USD|EUR|GBP|JPY|CHF|CAD|AUD|NZD|CNY|RMB|HKD|SGD|INR|KRW|SEK|NOK|DKK|PLN|CZK"
    r"|HUF|RON|TRY|RUB|BRL|MXN|ZAR|AED|SAR|IDR|NGN|KES|(?:[Kk]r|Rs|Fr)\.?|Rp|zł|Kč|Ft|lei|円|元"
)
GROUP_SPACES = r" '\x{2019}\x{a0}\x{2009}\x{202f}"
AFFIX = rf"(?:[-+\x{{2212}}()%\s\x{{a0}}\x{{202f}}]|{CURRENCY})*"
_DAY_ABOVE_12 = r"(1[3-9]|2\d|3[01])"
_PROBE_ROW_COUNT = 16
_HEAD_ROW_COUNT = 1024


def build_ambiguous_pattern(marks: str) -> str:
    """Return the pattern of numbers like 1,234, whose mark may be decimal or group thousands."""
    return rf"^{AFFIX}[1-9]\d{{0,2}}[{marks}]\d{{3}}{AFFIX}$"


def _build_evidence_pattern(mark: str, group_mark: str) -> str:
    """Return the pattern of the numbers that are valid only with this decimal mark."""
    grouped = rf"\d+([{group_mark}{GROUP_SPACES}]\d{{3}})+[{mark}]\d+"
    fraction = rf"\d*[{mark}](\d\d?|\d{{4,}}|\d*[eE][-+]?\d+)|(0\d*|\d{{4,}})?[{mark}]\d{{3}}"
    return rf"^{AFFIX}({grouped}|{fraction}|\d{{1,3}}([{group_mark}]\d{{3}}){{2,}}){AFFIX}$"


_EVIDENCE_PATTERNS = {
    "number": {".": _build_evidence_pattern(".", ","), ",": _build_evidence_pattern(",", ".")},
    "date": {
        "day-first": rf"^\s*{_DAY_ABOVE_12}[/-]\d\d?[/-]\d{{4}}",
        "month-first": rf"^\s*\d\d?[/-]{_DAY_ABOVE_12}[/-]\d{{4}}",
    },
}


class NumberFormat(NamedTuple):
    decimal_mark: str = "."
    ambiguous_marks: str = ""  # one of these before exactly three digits is refused


class Notation:
    """The notation of canonical text, and the interface of that of a file."""

    def __init__(self) -> None:
        # For each column with more than plain numbers, the currencies found in it so far.
        self.currencies: dict[str, set[str]] = {}

    def find_number_format(self, name: str) -> NumberFormat:
        return NumberFormat()

    def find_date_order(self, name: str) -> str | None:
        """Return "day-first", "month-first", or None if the order in this column is unknown."""
        return None


class NotationFinder:
    """Searches the files of one input on demand, and remembers what each shows. Thread-safe.

    read_columns(source_index, names) reads those of names that the file has, from its start.
    decimal_mark is that of --decimal-mark. stored decides what no file shows.
    """

    def __init__(
        self,
        source_count: int,
        read_columns: Callable[[int, Sequence[str]], Iterable[pa.Table]],
        decimal_mark: str | None,
        stored: StoredNotation,
    ) -> None:
        self.decimal_mark, self.stored = decimal_mark, stored
        self.currencies: dict[str, set[str]] = {}
        self.names: dict[str, tuple[str, ...]] = {"number": (), "date": ()}
        self._read_columns = read_columns
        self._locks = [threading.Lock() for _ in range(source_count)]
        self._evidence: dict[tuple[int, str, tuple[str, ...]], str | None] = {}
        self._marks: set[Any] = set()
        self._orders: dict[str, set[Any]] = {}
        self.collect_evidence = functools.cache(self._collect_evidence)

    def set_kinds(self, kinds: dict[str, ColumnKind]) -> None:
        """Name the columns whose values count as evidence, and forget earlier decisions."""
        self.names = {kind: tuple(n for n in kinds if kinds[n] == kind) for kind in self.names}
        self._marks, self._orders = set(), {}
        self.currencies.clear()

    def find_evidence(
        self, source_index: int, kind: str, names: tuple[str, ...], head: pa.Table | None = None
    ) -> str | None:
        """Return what these columns of a file show. head, its first rows, may save a read."""
        key = source_index, kind, names
        with self._locks[source_index]:
            if key not in self._evidence:
                tables = self._iterate_tables(source_index, names, head) if names else ()
                self._evidence[key] = _search_tables(tables, names, _EVIDENCE_PATTERNS[kind])
            return self._evidence[key]

    def record_mark(self, mark: str) -> None:
        self._marks.add(mark)

    def record_order(self, name: str, order: str) -> None:
        self._orders.setdefault(name, set()).add(order)

    def summarize_decisions(self) -> StoredNotation:
        """Return the decisions on which all files agree, or else the stored ones."""
        marks = self._marks or {self.stored.decimal_mark}
        orders = {name: {order} for name, order in self.stored.date_orders.items()} | self._orders
        return StoredNotation(
            decimal_mark=_get_only(marks),
            date_orders={name: _get_only(item) for name, item in orders.items() if len(item) == 1},
        )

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
        self, finder: NotationFinder, source_index: int, head: pa.Table, separator: str | None
    ) -> None:
        self.currencies = finder.currencies
        self._finder, self._source_index, self._head = finder, source_index, head
        self._may_group_with_points = separator not in (None, ",")
        self._checked_names: set[tuple[str, ...]] = set()
        self._grouping: dict[tuple[str, ...], bool] = {}

    def find_number_format(self, name: str) -> NumberFormat:
        finder, names = self._finder, self._finder.names["number"]
        own_mark = None if name in names else self._find_evidence("number", (name,))
        if mark := finder.decimal_mark or own_mark or self._find_file_mark(names):
            if name in names:
                finder.record_mark(mark)
            return NumberFormat(mark)
        marks = finder.collect_evidence("number", names) - {None} or {finder.stored.decimal_mark}
        if mark := _get_only(marks):
            # Unless a file needs another separator, 1.234 usually is a fraction.
            return NumberFormat(mark, "" if mark == "." or self._may_group_with_points else ".")
        if names not in self._grouping:
            self._grouping[names] = self._search_for_grouping(names)
        may_group = self._may_group_with_points or "," in marks or self._grouping[names]
        return NumberFormat(".", ".," if may_group else ",")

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
        if order is not None and name in finder.names["date"]:
            finder.record_order(name, order)
        return order

    def _search_for_grouping(self, names: tuple[str, ...]) -> bool:
        """Return whether a column has both 850 and 1.200: fixed decimals would give 850.000."""
        head = self._head[:_HEAD_ROW_COUNT]
        columns = (_join_texts(head, [name]) for name in names)
        # Without -999 and 999, which may be sentinels.
        patterns = r"^\D*[1-9]\d{0,2}\.\d\d0\D*$", r"^[^\d-]*[1-8]\d\d\D*$"
        return any(all(_has_match(texts, item) for item in patterns) for texts in columns)

    def _find_evidence(self, kind: str, names: tuple[str, ...]) -> str | None:
        return self._finder.find_evidence(self._source_index, kind, names, self._head)

    def _find_file_mark(self, names: tuple[str, ...]) -> str | None:
        mark = self._find_evidence("number", names)
        is_usual = mark == "." and not self._may_group_with_points
        if mark in (None, self._finder.stored.decimal_mark) or is_usual:
            return mark
        assert mark is not None
        if names not in self._checked_names:
            for name in {*names} & {*self._head.column_names}:
                self._check_borrowed_mark(name, mark)
            self._checked_names.add(names)
        return mark

    def _check_borrowed_mark(self, name: str, mark: str) -> None:
        """Refuse a column of 500 and 25.500, if only a code like 62.01 makes that a fraction."""
        texts = _join_texts(self._head[:_HEAD_ROW_COUNT], [name])
        if (
            _has_match(texts, r"^\W*[1-9]\d{0,2}\W*$")
            and _has_match(texts, rf"^\D*[1-9]\d{{0,2}}[{mark}]\d{{3}}\D*$")
            and self._find_evidence("number", (name,)) is None
        ):
            raise InputError(
                f"column {name!r} has whole numbers and values like 1{mark}234, as if {mark!r} "
                "grouped thousands, but another column of the file has it as the decimal mark; "
                "pass --decimal-mark '.' or ',', and --categorical COLUMN for a column of codes"
            )


def _get_only(choices: set[Any]) -> Any:
    return next(iter(choices)) if len(choices) == 1 else None


def _search_tables(
    tables: Iterable[pa.Table], names: Sequence[str], patterns: dict[str, str]
) -> str | None:
    for table in tables:
        texts = _join_texts(table, names)
        for choice, pattern in patterns.items():
            if _has_match(texts, pattern):
                return choice
    return None


def _join_texts(table: pa.Table, names: Sequence[str]) -> pa.ChunkedArray:
    columns = table.select(sorted({*names} & {*table.column_names})).columns
    parts = [
        simplify_cells(p) for cells in columns if may_hold_text(cells.type) for p in cells.chunks
    ]
    texts = [part.cast(pa.large_string()) for part in parts if has_text_type(part)]
    return pa.chunked_array(texts, pa.large_string()).combine_chunks()


def _has_match(texts: pa.ChunkedArray, pattern: str) -> bool:
    return len(texts) > 0 and bool(pc.any(pc.match_substring_regex(texts, pattern)).as_py())
