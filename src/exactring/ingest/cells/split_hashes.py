"""The hashes of files and cells that each scan task takes from its own read, and their merge."""

import dataclasses
import itertools
from collections.abc import Sequence
from typing import NamedTuple, Self

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.stored_lineage import RangeHashes, SourceRecord
from exactring.engines.engine import map_chunks
from exactring.errors import InputError
from exactring.ingest.cells.hash_trees import CellTree, merge_trees, summarize_tree
from exactring.ingest.cells.hashing import ChunkHasher
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.options import normalize_name
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.plan.split_reader import read_chunks
from exactring.ingest.rebuild.record_indices import (
    IncludedRecords,
    RecordLocator,
    split_long_chunks,
)
from exactring.ingest.sources.arrow_types import is_byte_type
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.sources.file_hashes import SourceHasher
from exactring.ingest.sources.source_reader import get_reader
from exactring.ingest.values.numbers import parse_numbers
from exactring.ingest.values.text import list_distinct_cells


class SplitHashes(msgspec.Struct, frozen=True):
    file: SourceRecord | None  # from the first split of a source
    row_count: int
    included_count: int
    cells: CellTree
    ignored_cells: CellTree | None  # None without exclusions, or if they cannot be read


class InputHashes(NamedTuple):
    sources: list[SourceRecord]
    cells: CellTree
    ignored_cells: CellTree | None

    def summarize_cells(self, range_stops: Sequence[int] | None = None) -> RangeHashes:
        hashes = summarize_tree(self.cells, range_stops)
        if self.ignored_cells is None:
            return hashes
        columns = hashes.columns | summarize_tree(self.ignored_cells, hashes.range_stops).columns
        return replace(hashes, columns=columns, has_ignored_columns=True)


def start_chunk_hasher(plan: ReadPlan, records: IncludedRecords) -> ChunkHasher:
    """Return a hasher of the used columns, to which the caller adds the features."""
    names = [name for name, kind in plan.feature_kinds.items() if kind != "text"]
    names += _list_number_targets(plan)
    return ChunkHasher(names, _list_used_names(plan), records.first_index, records.is_included)


def finish_chunk_hasher(hasher: ChunkHasher, plan: ReadPlan, chunk: Chunk) -> CellTree:
    """Add the other used columns of chunk, which has the included rows."""
    names = _list_used_names(plan) - plan.feature_kinds.keys()
    for name in names.intersection(_list_number_targets(plan)):
        hasher.add_values([name], parse_numbers(chunk.get_column(name, plan.rules)))
        names.remove(name)
    _add_columns(hasher, chunk, names, plan)
    return hasher.build_tree()


class SplitHasher:
    """Collects the hashes of split index. The first split of a file also hashes all of the file."""

    def __init__(self, plan: ReadPlan, index: int, locator: RecordLocator | None) -> None:
        self._plan, self._index, self._locator = plan, index, locator
        self._cells, self._masks = CellTree(), [np.empty(0, np.bool_)]
        self._column_names: set[str] = set()
        source = plan.sources[source_index := plan.splits[index].source_index]
        is_first = index == 0 or plan.splits[index - 1].source_index != source_index
        # A cached object is hashed after the scan, or both would download the same blocks.
        self._cached_sources = [source] if is_first and source.downloads else []
        self._file_hasher = SourceHasher([source] if is_first and not source.downloads else [], 1)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file_hasher.__exit__()

    def record_columns(self, chunk: Chunk) -> Chunk:
        self._column_names.update(chunk.spellings)
        return chunk

    def add_cells(self, cells: CellTree, is_included: Mask) -> None:
        """Add the results of finish_chunk_hasher in order."""
        self._cells = merge_trees([self._cells, cells])
        self._masks.append(is_included)

    def finish_split(self, row_count: int) -> SplitHashes:
        is_included, ignored_cells = np.concatenate(self._masks), None
        if self._plan.has_exclusions:  # else no file can be erased, and its hash covers them
            try:
                ignored_cells = self._hash_ignored_columns(is_included)
            except InputError as error:  # `prepare` accepts them however malformed they are
                if is_io_error(error):
                    raise
        if self._cached_sources:
            self._file_hasher = SourceHasher(self._cached_sources, 1)
        file = next(iter(self._file_hasher.list_records()), None)
        included_count = int(np.count_nonzero(is_included))
        return SplitHashes(file, row_count, included_count, self._cells, ignored_cells)

    def _hash_ignored_columns(self, is_included: Mask) -> CellTree:
        """They have their own read, so that they cannot change how the scan reads the others."""
        plan, split = self._plan, self._plan.splits[self._index]
        source = plan.sources[split.source_index]
        if len(is_included) == 0:
            return CellTree()
        # The files may be moved to or from a directory such as team=risk.
        names = self._column_names - _list_used_names(plan)
        names -= {*map(normalize_name, source.partition_values)}
        first_index = self._cells.subtrees[0].start
        if not names:
            return ChunkHasher((), (), first_index, is_included).build_tree()

        def hash_chunk(chunk: Chunk) -> CellTree:
            start = chunk.first_index
            if self._locator is not None:
                chunk, start, mask = self._locator.locate_records(chunk)
            else:
                mask = is_included[start - first_index :][: chunk.row_count]
                mask = np.pad(mask, (0, chunk.row_count - len(mask)))
                chunk = chunk.take_rows(np.flatnonzero(mask))
            present = names.intersection(chunk.table.column_names)
            _add_columns(hasher := ChunkHasher((), present, start, mask), chunk, present, plan)
            return hasher.build_tree()

        request = dataclasses.replace(plan.build_request(), ignored_columns=frozenset())
        if get_reader(source).is_columnar:
            used_names = frozenset(_list_used_names(plan) - {plan.label})
            request = dataclasses.replace(request, required_columns=(), ignored_columns=used_names)
        cells, chunks = CellTree(), read_chunks(plan, split, request)
        for tree in map_chunks(hash_chunk, split_long_chunks(self._locator, chunks)):
            cells = merge_trees([cells, tree])
        if not cells.subtrees or cells.subtrees[-1].stop != first_index + len(is_included):
            raise InputError(f"{source.name} has another count of rows with its ignored columns")
        return cells


def merge_split_hashes(plan: ReadPlan, splits: Sequence[SplitHashes]) -> InputHashes:
    """splits has the result of each split of plan."""
    by_source: list[list[SplitHashes]] = [[] for _ in plan.sources]
    for split, hashes in zip(plan.splits, splits, strict=True):
        by_source[split.source_index].append(hashes)
    empty_sources = itertools.compress(plan.sources, (not items for items in by_source))
    with SourceHasher(list(empty_sources)) as hasher:
        empty_files = iter(hasher.list_records())
    records, first_index = [], 0
    for source, items in zip(plan.sources, by_source, strict=True):
        file = items[0].file if items else next(empty_files)
        assert file is not None
        # A restored scan has the hash of an earlier count, whose download was not confirmed.
        file = replace(file, sha256=source.sha256 or file.sha256)
        row_count = sum(item.row_count for item in items)
        included_count = sum(item.included_count for item in items)
        indices = first_index, first_index + row_count
        records.append(
            replace(file, row_count=row_count, records=indices, included_count=included_count)
        )
        first_index += row_count
    ignored = [item.ignored_cells for item in splits if item.ignored_cells is not None]
    ignored_cells = merge_trees(ignored) if len(ignored) == len(splits) else None
    return InputHashes(records, merge_trees(item.cells for item in splits), ignored_cells)


def _add_columns(hasher: ChunkHasher, chunk: Chunk, names: set[str], plan: ReadPlan) -> None:
    groups: dict[object, list[str]] = {}
    for name in names:
        data_type = chunk.table.field(name).type
        # Whether such a column becomes text depends on its cells.
        has_bytes = pa.types.is_dictionary(data_type) and is_byte_type(data_type.value_type)
        groups.setdefault(name if has_bytes else data_type, []).append(name)
    for group in groups.values():
        cells = (column := chunk.stack_columns(group, plan.rules)).cells
        if pa.types.is_boolean(cells.type) or pa.types.is_date(cells.type):  # they repeat
            hasher.add_cells(group, *list_distinct_cells(column))
        else:
            hasher.add_cells(group, cells)


def _list_number_targets(plan: ReadPlan) -> list[str]:
    return sorted(x for x in plan.list_target_names() if plan.get_feature_kind(x) == "number")


def _list_used_names(plan: ReadPlan) -> set[str]:
    return {*plan.feature_kinds, *plan.roles.keys, *plan.list_target_names()}
