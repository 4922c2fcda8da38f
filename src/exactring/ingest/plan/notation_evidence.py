"""What the cells of some rows show of their notation, whichever notation the plan assumes.

Only text shows a notation. A declared missing value shows none, since a code like 12/31/9999 or
-999.00 may have the notation of another system.
"""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct, field

from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.sources.arrow_types import has_text_type, may_hold_text
from exactring.ingest.sources.chunk import Chunk, convert_to_mask
from exactring.ingest.values.dates import DAY_OR_MONTH_FIRST
from exactring.ingest.values.key_shapes import may_have_marks, split_by_shape
from exactring.ingest.values.missing_evidence import remove_missing_evidence
from exactring.ingest.values.notation import DATE_ORDER_PATTERNS, MARK_PATTERNS
from exactring.ingest.values.number_shapes import (
    UNAMBIGUOUS_MARK,
    collect_shapes,
    find_marked_columns,
)
from exactring.ingest.values.numbers import list_sentinels, match_pattern
from exactring.ingest.values.text import SPACES, list_missing_values
from exactring.ingest.values.text_guards import remove_text_guards

_PROBE_ROW_COUNTS = 16, 1024  # most columns show their notation in their first rows
_SPACE = "[" + "".join(rf"\x{{{ord(space):x}}}" for space in SPACES) + "]"
_MARKED_NUMBER = rf"^{_SPACE}*[-+]?[\d.,]*[.,]\d+{_SPACE}*$"

_Choices = dict[str, tuple[int, str]]  # by column name: a row, and the mark or order that it shows


class _Questions(NamedTuple):
    has_numbers: bool
    has_dates: bool
    has_keys: bool


class _Stack(NamedTuple):
    """Columns with the same missing values, end to end."""

    names: list[str]
    texts: pa.Array


class NotationEvidence(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Of the marks and orders, the first in row order counts: the parsers refuse the others."""

    decimal_mark: str | None = None  # that of the number features without a mark of their own
    decimal_marks: dict[str, str] = field(default_factory=dict)  # by column name
    marked_names: frozenset[str] = frozenset()  # the number columns with a point or comma
    number_shapes: dict[str, int] = field(default_factory=dict)  # flags of number_shapes.py
    text_shapes: frozenset[tuple[str, str]] = frozenset()  # column name and shape of key_shapes.py
    date_orders: dict[str, str] = field(default_factory=dict)
    ordered_names: frozenset[str] = frozenset()  # the columns with a date that needs an order
    has_fractions: bool = False  # among the parsed values of the number features, in any format

    def add_later(self, later: "NotationEvidence") -> "NotationEvidence":
        return NotationEvidence(
            decimal_mark=self.decimal_mark or later.decimal_mark,
            decimal_marks=later.decimal_marks | self.decimal_marks,
            marked_names=self.marked_names | later.marked_names,
            number_shapes=unite_shapes(self.number_shapes, later.number_shapes),
            text_shapes=self.text_shapes | later.text_shapes,
            date_orders=later.date_orders | self.date_orders,
            ordered_names=self.ordered_names | later.ordered_names,
            has_fractions=self.has_fractions or later.has_fractions,
        )


def unite_shapes(first: Mapping[str, int], second: Mapping[str, int]) -> dict[str, int]:
    """UNAMBIGUOUS_MARK absorbs the other flags, because collect_shapes stops at it."""
    united = ((name, first.get(name, 0) | second.get(name, 0)) for name in {**first, **second})
    return {name: flags & UNAMBIGUOUS_MARK or flags for name, flags in united if flags}


def gather_notation_evidence(plan: ReadPlan, chunk: Chunk) -> NotationEvidence:
    """Return the evidence of the rows of chunk, in those columns of plan that it has."""
    marks, orders, number_shapes = _Choices(), _Choices(), dict[str, int]()
    marked_names, ordered_names, text_shapes = set[str](), set[str](), set[tuple[str, str]]()
    for questions, stack in _iterate_stacks(plan, chunk):
        if questions.has_dates:
            has_order = match_pattern(stack.texts, rf"^\s*{DAY_OR_MONTH_FIRST}")
            columns = np.flatnonzero(has_order.reshape(len(stack.names), -1).any(axis=1))
            ordered_names.update(stack.names[column] for column in columns)
            orders |= _find_first_choices(plan, stack, columns, DATE_ORDER_PATTERNS)
        if not (questions.has_numbers or questions.has_keys):
            continue
        columns = find_marked_columns(stack.texts, len(stack.names))
        key_columns = []
        for column in columns if questions.has_keys else ():
            cells = stack.texts.slice(column * chunk.row_count, chunk.row_count)
            if (is_number := match_pattern(cells, _MARKED_NUMBER)).any():
                shapes = split_by_shape(pc.unique(cells.filter(is_number)))
                text_shapes.update((stack.names[column], shape) for shape in shapes)
                key_columns.append(column)
        if questions.has_numbers:
            marked_names.update(stack.names[column] for column in columns)
            number_shapes.update(zip(stack.names, _collect_shapes(plan, stack), strict=True))
        searched = columns if questions.has_numbers else key_columns
        marks |= _find_first_choices(plan, stack, searched, MARK_PATTERNS)
    own_marks = {*plan.stored.column_decimal_marks, *plan.get_column_marks(), *plan.partition_names}
    shared = [x for x in marks if plan.get_feature_kind(x) == "number" and x not in own_marks]
    return NotationEvidence(
        decimal_mark=marks[min(shared, key=lambda x: (marks[x][0], x))][1] if shared else None,
        decimal_marks={name: mark for name, (_, mark) in marks.items()},
        marked_names=frozenset(marked_names),
        number_shapes=unite_shapes(number_shapes, {}),
        text_shapes=frozenset(text_shapes),
        date_orders={name: order for name, (_, order) in orders.items()},
        ordered_names=frozenset(ordered_names),
    )


def list_evidence_names(plan: ReadPlan) -> set[str]:
    return {*plan.feature_kinds, *plan.key_kinds, *plan.list_target_names(), *plan.copied_names}


def _iterate_stacks(plan: ReadPlan, chunk: Chunk) -> Iterator[tuple[_Questions, _Stack]]:
    """Join similar columns, because each call into Arrow or a kernel must regain the GIL."""
    names, schema = list_evidence_names(plan) if chunk.row_count else (), chunk.table.schema
    groups: dict[tuple[_Questions, object, object], list[str]] = {}
    for name, data_type in zip(schema.names, schema.types, strict=True):
        if name in names and may_hold_text(data_type):
            kind, key_kind = plan.get_feature_kind(name), plan.key_kinds.get(name)
            # An exclusion or a stored key type may compare a column of any kind as dates.
            has_dates = kind == "date" or key_kind is not None
            questions = _Questions("number" in (kind, key_kind), has_dates, kind in ("text", None))
            if not (has_dates or questions.has_numbers) and _lacks_marks(chunk.table[name]):
                continue
            # One column of bytes that are no text would make its whole stack none.
            value_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
            type_key = data_type if value_type in (pa.string(), pa.large_string()) else name
            missing_values = list_missing_values(plan.rules, name)
            groups.setdefault((questions, type_key, missing_values), []).append(name)
    for (questions, *_), group in groups.items():
        if has_text_type(cells := chunk.stack_columns(group, plan.rules).cells):
            cells = cells if plan.stored.removes_text_guards else remove_text_guards(cells)
            yield questions, _Stack(group, cells.cast(pa.large_string()))


def _lacks_marks(cells: pa.ChunkedArray) -> bool:
    return has_text_type(cells) and not any(map(may_have_marks, cells.chunks))


def _collect_shapes(plan: ReadPlan, stack: _Stack) -> list[int]:
    values = list_missing_values(plan.rules, stack.names[0], ",")
    sentinels = *list_sentinels(values), *list_sentinels(values, ",")
    return collect_shapes(stack.texts, len(stack.names), sentinels)


def _find_first_choices(
    plan: ReadPlan, stack: _Stack, columns: Iterable[np.integer], patterns: Mapping[str, str]
) -> _Choices:
    """Return the first cell that matches one of patterns, for each of these columns of stack."""
    found, row_count = _Choices(), len(stack.texts) // len(stack.names)
    bounds = sorted({0, row_count, *(min(count, row_count) for count in _PROBE_ROW_COUNTS)})
    for start, stop in itertools.pairwise(bounds):
        if not (left := [column for column in columns if stack.names[column] not in found]):
            break
        indices = (np.array(left)[:, None] * row_count + np.arange(start, stop)).ravel()
        texts, choices = stack.texts.take(indices), np.full(len(indices), -1, np.int8)
        for choice_index, pattern in enumerate(patterns.values()):
            choices[match_pattern(texts, pattern)] = choice_index
        if plan.rules.missing_values and len(rows := np.flatnonzero(choices >= 0)) > 0:
            matched = pc.utf8_trim(texts.take(rows), SPACES)
            present = remove_missing_evidence(matched, stack.names[0], plan.rules.missing_values)
            choices[rows[~convert_to_mask(pc.is_in(matched, present))]] = -1
        by_column = choices.reshape(len(left), -1)
        first_rows = (by_column >= 0).argmax(axis=1)
        first_choices = by_column[np.arange(len(left)), first_rows].tolist()
        for column, row, choice_index in zip(left, first_rows.tolist(), first_choices, strict=True):
            if choice_index >= 0:
                found[stack.names[column]] = row, list(patterns)[choice_index]
    return found
