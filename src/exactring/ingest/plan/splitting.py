"""Dividing the sources into splits: runs of Parquet row groups, and byte ranges of CSV files."""

import itertools
import re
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
from exactring.ingest.sources.arrow_reader import read_arrow_layout
from exactring.ingest.sources.arrow_types import may_hold_text
from exactring.ingest.sources.csv.blocks import (
    UnclosedQuoteError,
    has_byte_offsets,
    open_byte_range,
)
from exactring.ingest.sources.csv.reader import ByteRange, CsvHead, read_csv_head
from exactring.ingest.sources.csv.summary_rows import ProbeSums, encode_sums_as_state, sum_probes
from exactring.ingest.sources.data_frames import find_range_index
from exactring.ingest.sources.listing import Source

PARQUET_SPLIT_BYTES = 128 << 20  # before compression
CSV_SPLIT_BYTES = 1 << 30  # larger, because all ranges of a file but its last are parsed twice
_LINE_SEARCH_BYTES = 1 << 16
# A line feed without an adjacent blank line, which marks the next line as a heading or a note.
_RANGE_BOUNDARY = re.compile(rb"\S[ \t\r]*\n(?=[ \t]*\S)")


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
    whole, separator, typed_names = Split(source_index=source_index), None, set[str]()
    range_index_name = None
    if source.format == "csv":
        if (head := read_csv_head(source, request)) is None:
            return None
        selection = request.select_columns(source, head.header.names)
        ranges = _guess_ranges(source, head) if has_byte_offsets(source, plan.dialect) else []
        splits = [replace(whole, byte_range=item) for item in ranges] or [whole]
        separator = head.header.separator
    elif layout := read_arrow_layout(source, request):
        selection, schema, groups = layout
        splits = list(_join_row_groups(whole, groups))
        if index := find_range_index(schema, sum(row_count for row_count, _ in groups)):
            range_index_name = normalize_name(index.name)
        typed_names = {normalize_name(x.name) for x in schema if not may_hold_text(x.type)}
    else:
        return None
    names = frozenset([*selection.positions, *map(normalize_name, source.partition_values)])
    return SourceLayout(
        splits=splits,
        separator=separator,
        spellings=selection.spellings,
        read_names=names,
        text_typed_names=names - typed_names,
        index_names=frozenset(index_names),
        range_index_name=range_index_name,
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


def _guess_ranges(source: Source, head: CsvHead) -> list[ByteRange]:
    """Cut after line feeds, which may be inside quotes. Return no range for a small file."""
    size, starts = source.path.stat().st_size, [head.header_size]
    range_count = (size - head.header_size) // CSV_SPLIT_BYTES
    for index in range(1, range_count):
        offset = head.header_size + (size - head.header_size) * index // range_count
        offset -= 2  # so that a line whose CR LF ends at that offset matches
        with open_byte_range(source, offset, min(size, offset + _LINE_SEARCH_BYTES)) as stream:
            boundary = _RANGE_BOUNDARY.search(stream.read(_LINE_SEARCH_BYTES))
        if boundary and offset + boundary.end() > starts[-1]:
            starts.append(offset + boundary.end())
    # Until count_csv_rows sets it, first_line only tells the first range from the others.
    return [
        ByteRange(start, stop, head.rest.first_line + index, stop == size)
        for index, (start, stop) in enumerate(itertools.pairwise([*starts, size]))
        if len(starts) > 1
    ]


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
