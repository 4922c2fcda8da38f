"""The decisions of a plan that later input inherits."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import StoredExclusions
from exactring.datasets.stored_notation import copy_date_rules
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.plan.evidence import ReadEvidence
from exactring.ingest.plan.notation_decisions import get_only_choice
from exactring.ingest.plan.notation_evidence import NotationEvidence
from exactring.ingest.plan.read_plan import PlannedNotation, ReadPlan
from exactring.ingest.values.key_shapes import AMBIGUOUS_PATTERNS

_ShapeMarks = dict[str, dict[str, str]]
_Reading = tuple[PlannedNotation, NotationEvidence]  # a notation, and the cells that it has read


def build_schema(plan: ReadPlan, by_source: Mapping[int, ReadEvidence]) -> StoredSchema:
    """Return the decisions on which all sources agree, or else the stored ones."""
    stored = plan.stored
    included = [(plan.get_notation(index), item.notation) for index, item in by_source.items()]
    excluded = [
        (
            plan.get_notation(index).get_selection_notation(),
            _select_ambiguous(plan, item.excluded_notation),
        )
        for index, item in by_source.items()
    ]
    text_marks = _extend_marks(plan, stored.text_marks, included, {})
    marks = [cells.decimal_mark for _, cells in included if cells.decimal_mark]
    missing_value_marks = (item.decimal_mark or "." for item in plan.notations.values())
    orders = {name: {order} for name, order in stored.date_orders.items()}
    orders = _collect_orders(excluded) | orders | _collect_orders(included)
    return replace(
        stored,
        feature_kinds=plan.feature_kinds,
        decimal_mark=plan.dialect.decimal_mark or get_only_choice(marks or [stored.decimal_mark]),
        column_decimal_marks=stored.column_decimal_marks | plan.get_column_marks(),
        missing_value_mark=stored.missing_value_mark or get_only_choice(missing_value_marks),
        text_marks=text_marks,
        selection_marks=_extend_marks(plan, stored.selection_marks, excluded, text_marks),
        date_orders={name: order for name in orders if (order := get_only_choice(orders[name]))},
        date_rules=copy_date_rules(plan.rules, ValueRules()),
    )


def add_distinct_keys(plan: ReadPlan, exclusions: StoredExclusions) -> StoredSchema:
    """Return plan.schema with the variants that exclusions keep in numeric features."""
    digests = {
        item.column: item.digests
        for item in exclusions.items
        if item.kind == "distinct" and plan.feature_kinds.get(item.column) == "number"
    }
    return replace(plan.schema, distinct_keys=(plan.reads_all_key_cells and digests) or UNSET)


def _select_ambiguous(plan: ReadPlan, cells: NotationEvidence) -> NotationEvidence:
    """Return the excluded cells that another notation would read as other keys."""
    return NotationEvidence(
        text_shapes=frozenset(item for item in cells.text_shapes if item[1] in AMBIGUOUS_PATTERNS),
        ordered_names=frozenset(x for x in cells.ordered_names if plan.key_kinds[x] == "date"),
    )


def _extend_marks(
    plan: ReadPlan, stored: _ShapeMarks, readings: Iterable[_Reading], skipped: _ShapeMarks
) -> _ShapeMarks:
    choices = defaultdict[tuple[str, str], set[str]](set)
    for notation, cells in readings:
        for name, shape in cells.text_shapes:
            key_format = notation.find_key_format(name, shape)
            if plan.feature_kinds.get(name) == "text" or notation.get_kind(name) != "number":
                choices[name, shape].add(notation.find_text_mark(name, shape))
            elif shape in AMBIGUOUS_PATTERNS and shape[1] not in key_format.ambiguous_marks:
                choices[name, shape].add(key_format.decimal_mark)
    overridden_names = plan.get_column_marks()
    marks = {name: dict(item) for name, item in stored.items() if name not in overridden_names}
    for (name, shape), items in sorted(choices.items()):
        if (mark := get_only_choice(items)) and shape not in skipped.get(name, {}):
            marks.setdefault(name, {}).setdefault(shape, mark)
    return marks


def _collect_orders(readings: Iterable[_Reading]) -> dict[str, set[str]]:
    orders: dict[str, set[str]] = {}
    for notation, cells in readings:
        for name in cells.ordered_names:
            if order := notation.find_date_order(name):
                orders.setdefault(name, set()).add(order)
    return orders
