"""The notation of one file in readers 1 to 4, decided when a parser asks for it."""

from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa

from exactring.compat.readers.notation_finder import NotationFinder, get_only_item
from exactring.compat.readers.version_rules import FrozenNotation
from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_notation import CellReading
from exactring.ingest.values import number_shapes
from exactring.ingest.values.key_shapes import AMBIGUOUS_PATTERNS, ZERO_FRACTION_SHAPE
from exactring.ingest.values.notation import Notation, NumberFormat


class FileNotation(FrozenNotation):
    """The notation of one file, whose first rows are head. separator is None unless it is CSV."""

    def __init__(
        self,
        finder: NotationFinder,
        source_index: int,
        head: pa.Table | None,
        separator: str | None,
    ) -> None:
        super().__init__(finder.dialect.reader_version)
        self.currencies = finder.currencies
        self._finder, self._source_index, self._head = finder, source_index, head
        self._may_group_with_points = separator not in (None, ",")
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
        mark: str | None = get_only_item(self._finder.collect_evidence("number", (name,)) - {None})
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
            or get_only_item(finder.collect_evidence("number", names) - {None})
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
            mark = get_only_item(marks or {finder.stored.decimal_mark})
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
        if is_key and (mark := get_only_item(finder.collect_evidence("number", (name,)) - {None})):
            return NumberFormat(mark)
        marks = finder.collect_evidence("number", names) - {None} or {finder.stored.decimal_mark}
        if mark := get_only_item(marks):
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
        own_mark: str | None = get_only_item(finder.collect_evidence("number", (name,)) - {None})
        return finder.dialect.decimal_mark or own_mark

    def find_ambiguous_decimal_mark(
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

        So values like 1.234 are ambiguous beside an integer or with a currency symbol, unless a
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
        is_ambiguous = union & (number_shapes.INTEGER | number_shapes.CURRENCY_SYMBOL)
        if mark == finder.stored.decimal_mark:  # a few new rows may well be 5 and 4.125
            is_ambiguous = union & number_shapes.INTEGER and union & number_shapes.TRAILING_ZERO
        return mark if is_ambiguous and not finder.has_unambiguous_mark(name, sentinels) else None

    def find_date_order(self, name: str) -> str | None:
        finder, stored = self._finder, self._finder.stored.date_orders
        order = self._find_evidence("date", (name,))
        if order is None:
            orders = finder.collect_evidence("date", (name,)) - {None} or {stored.get(name)}
            for other in finder.names["date"]:  # unless it agrees with its own stored order
                shown = self._find_evidence("date", (other,))
                if name not in stored or shown != stored.get(other):
                    orders = orders | {shown}
            order = get_only_item(orders - {None})
        if order is not None and (name in finder.names["date"] or self.reader_version > 3):
            finder.record_order(name, order)
        return order

    def read_files(self, name: str) -> Iterator[Iterator[pa.Array]]:
        return self._finder.read_files(name)

    def _find_evidence(self, kind: str, names: tuple[str, ...]) -> str | None:
        return self._finder.find_evidence(self._source_index, kind, names, self._head)
