"""Dividing the sources into splits: runs of Parquet row groups, and byte ranges of CSV files."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace as replace_fields
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from exactring.engines.engine import Engine, map_chunks
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.options import normalize_name
from exactring.ingest.plan.read_plan import ReadPlan, Split
from exactring.ingest.plan.split_reader import list_loaders
from exactring.ingest.sources.csv.blocks import (
    UnclosedQuoteError,
)
from exactring.ingest.sources.csv.summary_rows import ProbeSums, encode_sums_as_state, sum_probes
from exactring.ingest.sources.source_reader import get_reader

PARQUET_SPLIT_BYTES = 128 << 20  # before compression
CSV_SPLIT_BYTES = 1 << 30  # larger, because all ranges of a file but its last are parsed twice


class SourceLayout(Struct, frozen=True, kw_only=True):
    """What the header or footer of a source shows."""

    splits: list[Split]
    separator: str | None
    spellings: dict[str, str]  # by normalized name
    read_names: frozenset[str]
    text_typed_names: frozenset[str]
    index_names: frozenset[str]  # the required columns that are a row index
    range_index_name: str | None  # no column, but --ignore may name it
    warnings: list[str]


class _RangeCounts(NamedTuple):
    row_count: int
    line_count: int
    sums: list[ProbeSums]


def read_layout(plan: ReadPlan, source_index: int) -> SourceLayout | None:
    """Return None if the source certainly has no rows."""
    source, warnings, index_names = plan.sources[source_index], list[str](), set[str]()
    request = replace_fields(plan.build_request(warnings.append), report_index=index_names.add)
    if (layout := get_reader(source).read_layout(source, request)) is None:
        return None
    whole, selection = Split(source_index=source_index), layout.selection
    splits = list(_join_row_groups(whole, layout.row_groups))
    if layout.cut_ranges:
        splits = [replace(whole, byte_range=item) for item in layout.cut_ranges(CSV_SPLIT_BYTES)]
    names = frozenset([*selection.positions, *map(normalize_name, source.partition_values)])
    return SourceLayout(
        splits=splits or [whole],
        separator=layout.separator,
        spellings=selection.spellings,
        read_names=names,
        text_typed_names=names - layout.typed_names,
        index_names=frozenset(index_names),
        range_index_name=layout.range_index_name,
        warnings=warnings,
    )


def assign_first_indices(splits: Iterable[Split]) -> tuple[Split, ...]:
    """Apply the prefix sums of the row counts. An unknown count is taken as 0."""
    numbered, first_index = [], 0
    for _, source_splits in itertools.groupby(splits, lambda split: split.source_index):
        source_start = first_index
        for split in source_splits:
            first_row = first_index - source_start
            numbered.append(replace(split, first_index=first_index, first_row=first_row))
            first_index += split.row_count or 0
    return tuple(numbered)


def count_csv_rows(plan: ReadPlan, guessed: Sequence[Split], engine: Engine) -> tuple[Split, ...]:
    """Return guessed with first indices, and without the boundaries that are inside a record."""
    splits, results = list(guessed), dict[Split, _RangeCounts | bool]()
    while pending := [x for x in splits[:-1] if x.row_count is None and x not in results]:
        counts = engine.map_tasks(_count_range, ((plan, split) for split in pending))
        results.update(zip(pending, counts, strict=True))
        splits = _join_unreadable_ranges(splits, results)
    before = _RangeCounts(0, 0, [])
    for index, split in enumerate(splits):
        if isinstance(own := results.get(split), _RangeCounts):
            splits[index] = replace(split, row_count=own.row_count)
        if index == 0 or splits[index - 1].source_index != split.source_index:
            before = _RangeCounts(0, split.byte_range.first_line if split.byte_range else 0, [])
        elif split.byte_range:
            byte_range = split.byte_range._replace(first_line=before.line_count)
            state = encode_sums_as_state(before.sums, before.row_count)
            splits[index] = replace(splits[index], byte_range=byte_range, summary_state=state)
        before = _add_counts(before, own) if isinstance(own, _RangeCounts) else before
    return assign_first_indices(splits)


def _join_row_groups(whole: Split, groups: Sequence[tuple[int, int]]) -> Iterator[Split]:
    row_count = byte_count = 0
    for stop_group, (group_row_count, group_byte_count) in enumerate(groups, 1):
        row_count += group_row_count
        byte_count += group_byte_count
        if row_count > 0 and (byte_count >= PARQUET_SPLIT_BYTES or stop_group == len(groups)):
            yield replace(whole, row_count=row_count, stop_group=stop_group)
            row_count = byte_count = 0


def _count_range(plan: ReadPlan, split: Split) -> _RangeCounts | bool:
    """If split is unreadable, return whether it ends inside quotes. Its scan names the cause."""
    counts = _RangeCounts(0, 0, [])
    request = replace_fields(plan.build_request(), needs_cells=False)
    try:
        for chunk in map_chunks(lambda load: load(), list_loaders(plan, split, request, False)):
            sums = sum_probes(chunk.csv_rows) if chunk.csv_rows and split.byte_range else []
            counts = _add_counts(counts, _RangeCounts(chunk.row_count, chunk.line_count, sums))
    except InputError as error:
        if is_io_error(error):
            raise
        return isinstance(error, UnclosedQuoteError)
    return counts


def _add_counts(earlier: _RangeCounts, later: _RangeCounts) -> _RangeCounts:
    pairs = itertools.zip_longest(earlier.sums, later.sums, fillvalue=ProbeSums())
    return _RangeCounts(
        earlier.row_count + later.row_count,
        earlier.line_count + later.line_count,
        list(itertools.starmap(ProbeSums.add_later, pairs)),
    )


def _join_unreadable_ranges(
    splits: Sequence[Split], results: dict[Split, _RangeCounts | bool]
) -> list[Split]:
    """Extend a range that ends inside quotes by the next, and any other to the end of its file.

    The result of a range counts only if the ranges before it confirm its start.
    """
    joined, remaining, unconfirmed_source = [], iter(splits), None
    for split in remaining:
        byte_range, result = split.byte_range, results.get(split)
        if byte_range and isinstance(result, bool) and split.source_index != unconfirmed_source:
            later = (item.byte_range for item in remaining if item.byte_range)
            last = next(
                item
                for item in itertools.chain([byte_range], later)
                if item.ends_file or (result and item != byte_range)
            )
            byte_range = byte_range._replace(stop=last.stop, ends_file=last.ends_file)
            unconfirmed_source = split.source_index
        joined.append(replace(split, byte_range=byte_range))
    return joined
