"""How readers 1 to 4 search their input for the values that show a notation, on demand.

The first unambiguous value decides, wherever it is in the file. Only numeric columns can show a
decimal mark, and only date columns an order of day and month. In reader version 4, excluded rows
show nothing.
"""

import functools
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.key_decisions import KeyDecisions
from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_notation import StoredNotation
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.arrow_types import has_text_type, may_hold_text, simplify_cells
from exactring.ingest.values import number_shapes
from exactring.ingest.values.key_shapes import (
    AMBIGUOUS_PATTERNS,
    ZERO_FRACTION_SHAPE,
    split_by_shape,
)
from exactring.ingest.values.notation import (
    DATE_ORDER_PATTERNS,
    MARK_PATTERNS,
)
from exactring.ingest.values.text_guards import remove_text_guards

_PROBE_ROW_COUNT = 16
_HEAD_ROW_COUNT = 1024
_EVIDENCE_PATTERNS = {
    "number": MARK_PATTERNS,
    "date": DATE_ORDER_PATTERNS,
    "shape": AMBIGUOUS_PATTERNS,
}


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
        missing_value_mark = self.stored.missing_value_mark or get_only_item(
            self._missing_value_marks
        )
        selected = selection.key_decisions.selected
        return msgspec.structs.replace(
            self.key_decisions.extend_notation(self.stored, selected, self.column_marks),
            decimal_mark=get_only_item(marks),
            date_orders={
                name: get_only_item(item) for name, item in orders.items() if len(item) == 1
            },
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


def get_only_item(choices: set[Any]) -> Any:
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
