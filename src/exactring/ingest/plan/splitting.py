"""Dividing the sources into splits: runs of Parquet row groups, and byte ranges of CSV files."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace as replace_fields

from msgspec import Struct
from msgspec.structs import replace

from exactring.ingest.options import normalize_name
from exactring.ingest.plan.read_plan import ReadPlan, Split
from exactring.ingest.sources.source_reader import get_reader

PARQUET_SPLIT_BYTES = 128 << 20  # before compression
CSV_SPLIT_BYTES = 128 << 20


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


def _join_row_groups(whole: Split, groups: Sequence[tuple[int, int]]) -> Iterator[Split]:
    row_count = byte_count = 0
    for stop_group, (group_row_count, group_byte_count) in enumerate(groups, 1):
        row_count += group_row_count
        byte_count += group_byte_count
        if row_count > 0 and (byte_count >= PARQUET_SPLIT_BYTES or stop_group == len(groups)):
            yield replace(whole, row_count=row_count, stop_group=stop_group)
            row_count = byte_count = 0
