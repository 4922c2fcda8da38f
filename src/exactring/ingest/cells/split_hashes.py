"""The hashes of files and cells that each scan task takes from its own read, and their merge."""

import dataclasses
import itertools
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.stored_lineage import SourceRecord
from exactring.errors import InputError
from exactring.ingest.cells.hash_trees import CellTree, merge_trees
from exactring.ingest.cells.hashing import hash_columns
from exactring.ingest.options import normalize_name
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.sources.file_hashes import SourceHasher, get_file_size
from exactring.ingest.values.numbers import FloatArray, parse_numbers
from exactring.object_store import S3Path

_MAX_DOWNLOADED_FILE_BYTES = 256 << 20


class SplitHashes(msgspec.Struct, frozen=True):
    """Of a chunk, or of consecutive ones of a split."""

    cells: CellTree = msgspec.field(default_factory=CellTree)
    row_count: int = 0
    included_count: int = 0
    file: SourceRecord | None = None  # from the first split of a source


class InputHashes(NamedTuple):
    sources: list[SourceRecord]
    cells: CellTree


def hash_cells(
    plan: ReadPlan, chunk: Chunk, is_included: Mask, numbers: Mapping[str, FloatArray]
) -> SplitHashes:
    """chunk has the included rows, and numbers their unrounded numeric features. Thread-safe."""
    # The files may be moved to or from a directory such as team=risk.
    partition_names = map(normalize_name, plan.sources[chunk.cursor.source_index].partition_values)
    used_names = {plan.label, plan.weight, *plan.feature_kinds, *plan.roles.keys}
    columns: dict[str, FloatArray | pa.Array] = dict(numbers)
    for name in {*chunk.table.column_names} - ({*partition_names} - used_names) - numbers.keys():
        column = chunk.get_column(name, plan.rules)
        columns[name] = parse_numbers(column) if name == plan.weight else column.cells
    tree = hash_columns(columns, plan.feature_kinds, chunk.first_index, is_included)
    return SplitHashes(tree, chunk.table.num_rows, chunk.row_count)


class SplitHasher:
    """Collects the hashes of split index. The caller reads it through this object's plan.

    The first split of a file hashes all of it meanwhile. An object that is one split is downloaded
    only for both together.
    """

    def __init__(self, plan: ReadPlan, index: int) -> None:
        source_index, sources = plan.splits[index].source_index, list(plan.sources)
        is_first, is_last = (
            not 0 <= other < len(plan.splits) or plan.splits[other].source_index != source_index
            for other in (index - 1, index + 1)
        )
        source = sources[source_index]
        is_remote = is_first and is_last and isinstance(source.version, S3Path)
        if is_remote and not source.sha256 and get_file_size(source) <= _MAX_DOWNLOADED_FILE_BYTES:
            try:
                source = dataclasses.replace(source, content=source.path.read_bytes())
            except OSError as error:
                raise InputError(f"cannot read {source.name}: {error}") from error
        sources[source_index] = source
        self.plan, self._hashes = replace(plan, sources=tuple(sources)), SplitHashes()
        self._file_hasher = SourceHasher([source] if is_first else [], 1)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file_hasher.__exit__()

    def add_cells(self, chunk: SplitHashes) -> None:
        """Add the results of hash_cells in order."""
        total = self._hashes
        self._hashes = SplitHashes(
            merge_trees([total.cells, chunk.cells]),
            total.row_count + chunk.row_count,
            total.included_count + chunk.included_count,
        )

    def finish(self) -> SplitHashes:
        return replace(self._hashes, file=next(iter(self._file_hasher.list_records()), None))


def merge_split_hashes(plan: ReadPlan, splits: Sequence[SplitHashes]) -> InputHashes:
    """splits has the result of each split of plan."""
    by_source: list[list[SplitHashes]] = [[] for _ in plan.sources]
    for split, hashes in zip(plan.splits, splits, strict=True):
        by_source[split.source_index].append(hashes)
    empty_sources = itertools.compress(plan.sources, (not items for items in by_source))
    with SourceHasher(list(empty_sources)) as hasher:
        empty_files = iter(hasher.list_records())
    records, first_index = [], 0
    for items in by_source:
        file = items[0].file if items else next(empty_files)
        assert file is not None
        row_count = sum(item.row_count for item in items)
        included_count = sum(item.included_count for item in items)
        indices = first_index, first_index + row_count
        records.append(
            replace(file, row_count=row_count, records=indices, included_count=included_count)
        )
        first_index += row_count
    return InputHashes(records, merge_trees(item.cells for item in splits))
