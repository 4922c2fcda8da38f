"""What the cells of some rows show of their notation, whichever notation the plan assumes.

Only text shows a notation. A declared missing value shows none, since a code like 12/31/9999 or
-999.00 may have the notation of another system.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct, field

from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.sources.arrow_types import has_text_type, may_hold_text
from exactring.ingest.sources.chunk import Chunk, convert_to_mask
from exactring.ingest.values.dates import DAY_OR_MONTH_FIRST
from exactring.ingest.values.key_shapes import split_by_shape
from exactring.ingest.values.missing_evidence import remove_missing_evidence
from exactring.ingest.values.notation import DATE_ORDER_PATTERNS, MARK_PATTERNS
from exactring.ingest.values.number_shapes import UNAMBIGUOUS_MARK, collect_shapes, has_marks
from exactring.ingest.values.numbers import list_sentinels, match_pattern
from exactring.ingest.values.text import SPACES, list_missing_values
from exactring.ingest.values.text_guards import remove_text_guards

_PROBE_ROW_COUNTS = 16, 1024  # most columns show their notation in their first rows
_MARKED_NUMBER = r"^[-+]?[\d.,]*[.,]\d+$"


class NotationEvidence(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Of the marks and orders, the first in row order counts: the parsers refuse the others."""

    decimal_mark: str | None = None  # that of the number features without a mark of their own
    decimal_marks: dict[str, str] = field(default_factory=dict)  # by column name
    marked_names: frozenset[str] = frozenset()  # the number columns with a point or comma
    number_shapes: dict[str, int] = field(default_factory=dict)  # flags of number_shapes.py
    text_shapes: frozenset[tuple[str, str]] = frozenset()  # column name and shape of key_shapes.py
    date_orders: dict[str, str] = field(default_factory=dict)
    ordered_names: frozenset[str] = frozenset()  # the columns with a date that needs an order

    def add_later(self, later: "NotationEvidence") -> "NotationEvidence":
        return NotationEvidence(
            decimal_mark=self.decimal_mark or later.decimal_mark,
            decimal_marks=later.decimal_marks | self.decimal_marks,
            marked_names=self.marked_names | later.marked_names,
            number_shapes=unite_shapes(self.number_shapes, later.number_shapes),
            text_shapes=self.text_shapes | later.text_shapes,
            date_orders=later.date_orders | self.date_orders,
            ordered_names=self.ordered_names | later.ordered_names,
        )


def unite_shapes(first: Mapping[str, int], second: Mapping[str, int]) -> dict[str, int]:
    """UNAMBIGUOUS_MARK absorbs the other flags, because collect_shapes stops at it."""
    united = ((name, first.get(name, 0) | second.get(name, 0)) for name in {**first, **second})
    return {name: flags & UNAMBIGUOUS_MARK or flags for name, flags in united if flags}


def gather_notation_evidence(plan: ReadPlan, chunk: Chunk) -> NotationEvidence:
    """Return the evidence of the rows of chunk, in those columns of plan that it has."""
    numbers, dates, texts = dict[str, pa.Array](), dict[str, pa.Array](), dict[str, pa.Array]()
    for name, cells in _iterate_text_columns(plan, chunk):
        kinds = plan.get_feature_kind(name), plan.key_kinds.get(name)
        if "number" in kinds:
            numbers[name] = cells
        # An exclusion or a stored key type may compare a column of any kind as dates.
        if ("date" in kinds or kinds[1]) and match_pattern(
            cells, rf"^\s*{DAY_OR_MONTH_FIRST}"
        ).any():
            dates[name] = cells
        if kinds[0] in ("text", None) and has_marks(cells):
            distinct = pc.utf8_trim(pc.unique(cells), SPACES)
            texts[name] = distinct.filter(match_pattern(distinct, _MARKED_NUMBER))
    marked = {name: cells for name, cells in numbers.items() if has_marks(cells)}
    marks = _find_first_choices(plan, texts | marked, MARK_PATTERNS)
    own_marks = plan.stored.column_decimal_marks | plan.get_column_marks()
    shared = (x for x in marks if plan.get_feature_kind(x) == "number" and x not in own_marks)
    shapes = {name: _collect_shapes(plan, name, cells) for name, cells in numbers.items()}
    return NotationEvidence(
        decimal_mark=marks.get(next(shared, "")),
        decimal_marks=marks,
        marked_names=frozenset(marked),
        number_shapes=unite_shapes(shapes, {}),
        text_shapes=frozenset((name, x) for name in texts for x in split_by_shape(texts[name])),
        date_orders=_find_first_choices(plan, dates, DATE_ORDER_PATTERNS),
        ordered_names=frozenset(dates),
    )


def list_evidence_names(plan: ReadPlan) -> set[str]:
    return {*plan.feature_kinds, *plan.key_kinds, *filter(None, [plan.label, plan.weight])}


def _iterate_text_columns(plan: ReadPlan, chunk: Chunk) -> Iterator[tuple[str, pa.Array]]:
    names, schema = list_evidence_names(plan) if chunk.row_count else (), chunk.table.schema
    for name, data_type in zip(schema.names, schema.types, strict=True):
        if name in names and may_hold_text(data_type):
            cells = chunk.get_column(name, plan.rules).cells
            if has_text_type(cells):
                yield name, cells if plan.stored.removes_text_guards else remove_text_guards(cells)


def _collect_shapes(plan: ReadPlan, name: str, cells: pa.Array) -> int:
    values = list_missing_values(plan.rules, name, ",")
    return collect_shapes(cells, 1, (*list_sentinels(values), *list_sentinels(values, ",")))[0]


def _find_first_choices(
    plan: ReadPlan, columns: Mapping[str, pa.Array], patterns: Mapping[str, str]
) -> dict[str, str]:
    """Return the key of the first pattern that each column matches, in the order of those rows."""
    groups: dict[tuple[str, ...], list[str]] = {}
    for name in columns:
        groups.setdefault(list_missing_values(plan.rules, name), []).append(name)
    found: dict[str, tuple[int, str]] = {}
    for names in groups.values():
        for start, stop in zip((0, *_PROBE_ROW_COUNTS), (*_PROBE_ROW_COUNTS, None), strict=True):
            if left := [name for name in names if name not in found and len(columns[name]) > start]:
                parts = [columns[name][start:stop].cast(pa.large_string()) for name in left]
                matches = sorted(_find_first_matches(plan, left, parts, patterns), reverse=True)
                found |= {name: (start + row, choice) for row, name, choice in matches}
    return {name: found[name][1] for name in sorted(found, key=lambda x: (found[x][0], x))}


def _find_first_matches(
    plan: ReadPlan, names: Sequence[str], parts: Sequence[pa.Array], patterns: Mapping[str, str]
) -> Iterator[tuple[int, str, str]]:
    """Yield a row, a column name and a key of patterns. names have the same missing values."""
    texts, starts = pa.concat_arrays(parts), np.cumsum([0, *map(len, parts)])
    for choice, pattern in patterns.items():
        rows = np.flatnonzero(match_pattern(texts, pattern))
        if plan.rules.missing_values and len(rows) > 0:
            matched = pc.utf8_trim(texts.take(rows), SPACES)
            present = remove_missing_evidence(matched, names[0], plan.rules.missing_values)
            rows = rows[convert_to_mask(pc.is_in(matched, present))]
        columns, positions = np.unique(starts.searchsorted(rows, "right") - 1, return_index=True)
        for column, row in zip(columns.tolist(), rows[positions].tolist(), strict=True):
            yield row - int(starts[column]), names[column], choice
