"""Reading rows for an existing model in one pass, as a resolved plan would read them.

The stored schema gives the kinds. A chunk is read as soon as no later cell can change its
notation; until then, a second reader gathers the evidence ahead of it.
"""

import itertools
import math
import operator
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace as replace_fields

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from exactring.datasets.manifest import OTHER_CATEGORY, ColumnKind, ValueRules
from exactring.datasets.stored_schema import StoredSchema
from exactring.engines.parallel import OrderedPool
from exactring.ingest.options import normalize_name
from exactring.ingest.plan.notation_decisions import NotationDecider
from exactring.ingest.plan.notation_evidence import NotationEvidence, gather_notation_evidence
from exactring.ingest.plan.read_plan import (
    ColumnRoles,
    PlannedNotation,
    ReadPlan,
    Split,
    list_partition_names,
)
from exactring.ingest.plan.split_reader import list_loaders, locate_chunks
from exactring.ingest.sources.chunk import Chunk, convert_to_mask
from exactring.ingest.sources.listing import Source, Warn
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source_reader import add_partition_columns, get_reader
from exactring.ingest.values.key_shapes import (
    FRACTION_SHAPE,
    UNAMBIGUOUS_SHAPES,
    ZERO_FRACTION_SHAPE,
    split_by_shape,
)
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.numbers import refuse_ambiguous_marks
from exactring.ingest.values.text import SPACES, encode_texts
from exactring.job.arrays import Int32Array

# Returns the stored category of each canonical key, given the index of its column.
FindCategories = Callable[[pa.Array, Int32Array], Int32Array]


def plan_input(
    sources: Sequence[Source],
    request: ReadRequest,
    rules: ValueRules,
    stored: StoredSchema,
    weight: str | None,
    key_kinds: dict[str, ColumnKind] | None = None,
    target_kinds: dict[str, ColumnKind] | None = None,
) -> ReadPlan:
    """key_kinds has the other columns whose cells the caller parses."""
    return ReadPlan(
        sources=tuple(sources),
        dialect=request.dialect,
        rules=rules,
        stored=_fix_text_marks(stored),
        label=request.label,
        weight=weight,
        target_kinds=target_kinds or {},
        roles=ColumnRoles(has_stored_features=True),
        required_columns=tuple(request.required_columns),
        feature_kinds=stored.feature_kinds,
        key_kinds=key_kinds or {},
        copied_names=frozenset(map(normalize_name, request.required_columns)),
        partition_names=list_partition_names(sources, request.dialect),
    )


def read_input(plan: ReadPlan, request: ReadRequest, pool: OrderedPool) -> Iterator[Chunk]:
    """Yield the non-empty chunks of plan_input in order, with their global indices and notation."""
    sources = plan.sources
    request = replace_fields(request, converts_periods=plan.stored.converts_periods)
    decider, currencies = NotationDecider(plan), dict[str, set[str]]()
    ahead, empty_indices = None, {*range(len(sources))}
    for chunk, evidence in _read_evidence(plan, request, decider, 0, pool):
        source_index = chunk.cursor.source_index
        empty_indices.discard(source_index)
        while decider.list_open_names(source_index, evidence):
            ahead = ahead or _read_evidence(plan, request, decider, source_index, pool)
            if next(ahead, None) is None:
                break
        notation = PlannedNotation(plan, decider.decide_notation(source_index))
        report_unmarked_categories(notation, evidence, request.warn)
        currencies.update(notation.currencies | currencies)
        notation.currencies = currencies  # a column has one currency in all sources
        yield replace_fields(chunk, notation=notation)
    for index in sorted(empty_indices):
        request.warn(f"{sources[index].name} has no rows")


def report_unmarked_categories(
    notation: PlannedNotation, evidence: NotationEvidence, warn: Warn
) -> None:
    """The vocabulary of reader versions 1 to 3 does not say which cells its keys were."""
    if notation.applies_mark_to_keys or notation.decisions.decimal_mark != ",":
        return
    for name, shape in sorted(evidence.text_shapes):
        if shape in ("1.234", ZERO_FRACTION_SHAPE) and notation.get_feature_kind(name) == "text":
            warn(
                f"column {name!r} has categories like 2.000 or 2,0 beside decimal commas, but its "
                "vocabulary began with reader version 3 or lower, so 2.000 is the key 2, and 2,0 "
                "is another; export them as plain integers, or make a cold start"
            )


def refuse_ambiguous_categories(
    chunk: Chunk, names: Sequence[str], rules: ValueRules, find_categories: FindCategories
) -> None:
    """Raise CellError for a category like 2.000 whose embedding row depends on an assumed mark.

    names are the categorical features. The assumed reading is accepted if the other is no known
    category. Where the separator of the file suggests another mark, it must also be the cell as
    it is written.
    """
    notation = chunk.notation
    if not (isinstance(notation, PlannedNotation) and notation.applies_mark_to_keys):
        return
    for name, shape in sorted(x for x in notation.decisions.assumed_shapes if x[0] in names):
        column = chunk.get_column(name, rules)
        if (has_shape := split_by_shape(column.cells).get(shape)) is None:
            continue
        mark, readings = notation.find_text_mark(name, shape), []
        for choice in mark, "," if mark == "." else ".":
            fixed = FixedNotation("text", NumberFormat(choice))
            keys, codes = encode_texts(replace_fields(column, notation=fixed))
            indices = np.full(len(keys), names.index(name), np.int32)
            readings.append((keys.take(codes), find_categories(keys.fill_null(""), indices)[codes]))
        (keys, assumed), (_, other) = readings
        is_ambiguous = other != OTHER_CATEGORY
        is_open = "." in notation.decisions.number_format.ambiguous_marks
        if mark == "." and (is_open or chunk.separator == ";"):
            is_ambiguous |= convert_to_mask(pc.not_equal(keys, pc.utf8_trim(column.cells, SPACES)))
        refuse_ambiguous_marks(column, has_shape & (other != assumed) & is_ambiguous)


def _fix_text_marks(stored: StoredSchema) -> StoredSchema:
    """If training had no category of the shape of 2,5, only the number 2.5 can be a known one.

    If it kept such categories as written, a new 2,0 is a list too.
    """
    text_marks = dict(stored.text_marks)
    for name, kind in stored.feature_kinds.items():
        if kind == "text" and name not in stored.column_decimal_marks:
            marks = text_marks.get(name, {})
            zero_marks = {ZERO_FRACTION_SHAPE: marks.get(FRACTION_SHAPE, ",")}
            text_marks[name] = dict.fromkeys(UNAMBIGUOUS_SHAPES, ",") | zero_marks | marks
    return replace(stored, text_marks=text_marks)


def _read_evidence(
    plan: ReadPlan,
    request: ReadRequest,
    decider: NotationDecider,
    first_source_index: int,
    pool: OrderedPool,
) -> Iterator[tuple[Chunk, NotationEvidence]]:
    """Yield each chunk with its evidence, after decider has received that."""
    evidence = NotationEvidence()  # of the latest result of list_chunks

    def load_item(item: tuple[int, Callable[[], Chunk]]) -> tuple[int, Chunk, NotationEvidence]:
        index, chunk = item[0], item[1]()
        table = add_partition_columns(chunk.table, plan.sources[index])
        whole = replace_fields(chunk, table=table, notation=plan.get_notation(index))
        return index, chunk, gather_notation_evidence(plan, whole)

    def list_chunks(items: Iterator[tuple[int, Chunk, NotationEvidence]]) -> Iterator[Chunk]:
        nonlocal evidence
        for index, chunk, evidence in items:
            if chunk.separator:
                plan.separators[index] = chunk.separator
            decider.add_evidence(index, evidence)
            yield chunk

    loaders = (
        (index, load)
        for index in range(first_source_index, len(plan.sources))
        for load in list_loaders(plan, Split(source_index=index), request, pool.worker_count > 1)
    )
    share = min((get_reader(source).read_ahead_share for source in plan.sources), default=1)
    count = math.ceil(pool.worker_count * share)
    loaded, first_index = pool.map_items(load_item, loaders, count), 0
    for index, items in itertools.groupby(loaded, operator.itemgetter(0)):
        split = Split(source_index=index, first_index=first_index)
        for chunk in locate_chunks(plan, split, list_chunks(items)):
            first_index += chunk.row_count
            yield chunk, evidence
