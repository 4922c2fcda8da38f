"""From the evidence of each source to its notation (docs/reference/values.md has the rules)."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from exactring.ingest.plan.notation_evidence import NotationEvidence
from exactring.ingest.plan.read_plan import PlannedNotation, ReadPlan, SourceNotation
from exactring.ingest.values.key_shapes import (
    AMBIGUOUS_PATTERNS,
    FRACTION_SHAPE,
    ZERO_FRACTION_SHAPE,
)
from exactring.ingest.values.notation import NumberFormat
from exactring.ingest.values.number_shapes import (
    AMBIGUOUS_SHAPES,
    CURRENCY_SYMBOL,
    INTEGER,
    TRAILING_ZERO,
    UNAMBIGUOUS_MARK,
)


class NotationDecider:
    """Receives the evidence of each source in row order. The order of the sources is free."""

    def __init__(self, plan: ReadPlan) -> None:
        self._plan, self._stored = plan, plan.stored
        self._column_marks = plan.get_column_marks()
        self._sources = defaultdict[int, NotationEvidence](NotationEvidence)
        self._number_shapes = defaultdict[str, int](int)
        self._shown_marks: set[tuple[str, str | None]] = set()  # each with its source's separator
        self._column_choices = defaultdict[str, set[str]](set)  # the decimal marks of each column
        self._order_sets: set[frozenset[tuple[str, str]]] = set()  # the date_orders of each source
        self._text_shapes: set[tuple[str, str]] = set()  # of all sources
        self._has_fractions = False
        # By column name and shape: the first source that has them and shows a mark, and that mark
        self._first_marks: dict[tuple[str, str], tuple[int, str]] = {}

    def add_evidence(self, source_index: int, added: NotationEvidence) -> None:
        evidence = self._sources[source_index] = self._sources[source_index].add_later(added)
        for name, flags in added.number_shapes.items():
            self._number_shapes[name] |= flags
        for name, choice in evidence.decimal_marks.items():
            self._column_choices[name].add(choice)
        self._text_shapes |= added.text_shapes
        self._has_fractions |= added.has_fractions
        self._order_sets.add(frozenset(evidence.date_orders.items()))
        if mark := evidence.decimal_mark:
            self._shown_marks.add((mark, self._plan.separators.get(source_index)))
            for key in evidence.text_shapes:
                first = source_index, mark
                self._first_marks[key] = min(first, self._first_marks.get(key, first))

    def list_open_names(self, source_index: int, cells: NotationEvidence) -> set[str]:
        """Return the columns in which more evidence may change the reading of those cells."""
        evidence, stored = self._sources[source_index], self._stored
        names, given_mark = set(), self._plan.dialect.decimal_mark
        for name in () if given_mark else cells.marked_names - self._column_marks.keys():
            is_unambiguous = self._number_shapes[name] & UNAMBIGUOUS_MARK
            mark = evidence.decimal_marks.get(name)
            mark = evidence.decimal_mark if self._has_shared_mark(name) else mark
            flags = 0 if is_unambiguous else cells.number_shapes.get(name, 0)
            if mark is None or flags & AMBIGUOUS_SHAPES[mark]:
                names.add(name)
        for name, shape in () if given_mark else cells.text_shapes:
            if evidence.decimal_mark and not self._is_decided_by_values(name, shape):
                continue
            if name not in self._column_marks and shape not in stored.text_marks.get(name, {}):
                names.add(name)
        return names | (cells.ordered_names - evidence.date_orders.keys())

    def decide_notation(self, source_index: int) -> SourceNotation:
        evidence, separator = self._sources[source_index], self._plan.separators.get(source_index)
        marks = self._list_marks()
        own_mark = self._plan.dialect.decimal_mark or evidence.decimal_mark
        # Unless a file needs another separator than the comma, 1.234 usually is a fraction.
        mark, may_group = own_mark or get_only_choice(marks), separator not in (None, ",")
        if mark is None:
            number_format = NumberFormat(".", ".," if may_group or "," in marks else ",")
        elif own_mark or mark == "." or may_group or (mark, separator) in self._shown_marks:
            number_format = NumberFormat(mark)
        else:
            number_format = NumberFormat(mark, ".")
        notation = SourceNotation(
            number_format=number_format,
            number_formats={name: NumberFormat(x) for name, x in self._list_own_marks(evidence)},
            decimal_mark=mark,
            text_marks=self._decide_text_marks(evidence),
            date_orders=dict(self._list_date_orders(evidence)),
        )
        reader = PlannedNotation(self._plan, notation)
        return replace(
            notation,
            ambiguous_decimal_marks=dict(self._list_ambiguous_decimal_marks(evidence, reader)),
            assumed_shapes=frozenset(() if own_mark else self._list_assumed(evidence, reader)),
        )

    def _list_marks(self) -> list[str | None]:
        return [mark for mark, _ in self._shown_marks] or [self._stored.decimal_mark]

    def _has_shared_mark(self, name: str) -> bool:
        is_feature = self._plan.get_feature_kind(name) == "number"
        has_own_mark = (
            name in self._stored.column_decimal_marks or name in self._plan.partition_names
        )
        return is_feature and not has_own_mark

    def _list_own_marks(self, evidence: NotationEvidence) -> Iterator[tuple[str, str]]:
        """Yield the columns that do not follow the features. A later item prevails."""
        given_mark = self._plan.dialect.decimal_mark
        for name in self._plan.key_kinds.keys() & evidence.decimal_marks.keys():
            if not self._has_shared_mark(name):
                yield name, given_mark or evidence.decimal_marks[name]
        for name in self._plan.partition_names:
            if mark := evidence.decimal_marks.get(name) or get_only_choice(
                self._column_choices[name]
            ):
                yield name, mark
        for name, mark in () if given_mark else self._stored.column_decimal_marks.items():
            yield name, evidence.decimal_marks.get(name, mark)
        yield from self._column_marks.items()

    def _decide_text_marks(self, evidence: NotationEvidence) -> dict[str, dict[str, str]]:
        """A category or key that is written alike has one reading in all sources."""
        plan, text_marks = self._plan, defaultdict[str, dict[str, str]](dict)
        do_sources_agree = len({*self._list_marks()}) == 1
        key_shapes = {(name, shape) for name in plan.key_kinds for shape in AMBIGUOUS_PATTERNS}
        for name, shape in evidence.text_shapes | key_shapes:
            _, mark = self._first_marks.get((name, shape), (0, None))
            if (
                plan.key_kinds.get(name) == "number"
                and name not in plan.feature_kinds
                and do_sources_agree
            ):
                mark = get_only_choice(self._column_choices[name]) or mark
            if self._is_decided_by_values(name, shape):
                mark = "." if self._has_literal_commas(name) else ","
            if mark and not plan.dialect.decimal_mark:
                text_marks[name][shape] = mark
        return dict(text_marks)

    def _is_decided_by_values(self, name: str, shape: str) -> bool:
        """A point does not decide the category 2,0, because the float 21 may be 21 or 21.0."""
        is_category = self._plan.feature_kinds.get(name) == "text"
        return is_category and shape == ZERO_FRACTION_SHAPE and "," not in self._list_marks()

    def _has_literal_commas(self, name: str) -> bool:
        """Return whether the category 2,0 stays as written: beside 1,2, or beside a fraction."""
        if stored_mark := self._stored.text_marks.get(name, {}).get(FRACTION_SHAPE):
            return stored_mark == "."
        return self._has_fractions or (name, FRACTION_SHAPE) in self._text_shapes

    def _list_assumed(
        self, evidence: NotationEvidence, reader: PlannedNotation
    ) -> Iterator[tuple[str, str]]:
        stored = self._stored
        is_shown = get_only_choice(mark for mark, _ in self._shown_marks) is not None
        for name, shape in () if is_shown else evidence.text_shapes - self._first_marks.keys():
            has_own_mark = name in self._column_marks or name in stored.column_decimal_marks
            if has_own_mark or shape in stored.text_marks.get(name, {}):
                continue
            is_confirmed = self._column_choices[name] == {reader.find_text_mark(name, shape)}
            if shape in AMBIGUOUS_PATTERNS and name in stored.feature_kinds and not is_confirmed:
                yield name, shape

    def _list_ambiguous_decimal_marks(
        self, evidence: NotationEvidence, reader: PlannedNotation
    ) -> Iterator[tuple[str, str]]:
        """A writer gives all fractions of a column equal decimals, or each its shortest digits.

        So values like 1.234 are ambiguous beside an integer or with a currency symbol, unless a
        value of the same column, in any source, is unambiguous.
        """
        own_marks = self._stored.column_decimal_marks | self._column_marks
        for name in () if self._plan.dialect.decimal_mark else evidence.marked_names - {*own_marks}:
            mark, flags = reader.find_number_format(name).decimal_mark, self._number_shapes[name]
            is_ambiguous = flags & (INTEGER | CURRENCY_SYMBOL)
            if mark == self._stored.decimal_mark:  # a few new rows may well be 5 and 4.125
                is_ambiguous = flags & INTEGER and flags & TRAILING_ZERO
            has_fractions = evidence.number_shapes.get(name, 0) & AMBIGUOUS_SHAPES[mark]
            if is_ambiguous and has_fractions and not flags & UNAMBIGUOUS_MARK:
                yield name, mark

    def _list_date_orders(self, evidence: NotationEvidence) -> Iterator[tuple[str, str]]:
        plan, stored, shown = self._plan, self._stored.date_orders, evidence.date_orders
        feature_names = {name for name, kind in plan.feature_kinds.items() if kind == "date"}
        for name in feature_names | plan.key_kinds.keys():
            # The sources that show this column's order, or else the training files
            known = [x for x in map(dict, self._order_sets) if name in x] or [stored]
            known = [orders for orders in known if name in orders]
            choices = {orders[name] for orders in known}
            for other in feature_names & shown.keys():  # unless it has its order of those sources
                if not any(orders.get(other) == shown[other] for orders in known):
                    choices.add(shown[other])
            if not choices and plan.dialect.reader_version >= 6:  # those of the other sources
                pairs = (pair for orders in self._order_sets for pair in orders)
                choices = {order for other, order in pairs if other in feature_names}
            if order := shown.get(name) or get_only_choice(choices):
                yield name, order


def is_read_alike(old: PlannedNotation, new: PlannedNotation, cells: NotationEvidence) -> bool:
    """Return whether cells that are valid in the old notation have the same values in the new."""
    for name in cells.marked_names:
        before, after = old.find_number_format(name), new.find_number_format(name)
        is_stricter = {*after.ambiguous_marks} - {*before.ambiguous_marks}
        if is_stricter or before.decimal_mark != after.decimal_mark:
            return False
    return (
        all(old.find_text_mark(*x) == new.find_text_mark(*x) for x in cells.text_shapes)
        and all(
            old.find_date_order(x) in (None, new.find_date_order(x)) for x in cells.ordered_names
        )
        and new.decisions.assumed_shapes <= old.decisions.assumed_shapes
        and new.decisions.ambiguous_decimal_marks.items()
        <= old.decisions.ambiguous_decimal_marks.items()
        # It also reads the missing values.
        and (old.decisions.decimal_mark or ".") == (new.decisions.decimal_mark or ".")
    )


def get_only_choice(choices: Iterable[str | None]) -> str | None:
    distinct = set(choices)
    return distinct.pop() if len(distinct) == 1 else None
