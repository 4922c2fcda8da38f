"""Which rows of a later snapshot's merged files stand for which source file of a lineage.

Each result is only a guess, which the cell hashes and the dataset hash then prove or refute.
"""

import array
import dataclasses
import functools
import operator
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyroaring import BitMap64

from exactring.datasets.stored_lineage import SourceRecord
from exactring.engines.engine import map_chunks
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.rebuild.pairing import (
    MergedFile,
    PairedSource,
    Pairing,
    may_share_partition,
)
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.snapshots.deletions import encode_deletions
from exactring.ingest.sources.snapshots.reader import read_deleted_rows
from exactring.ingest.sources.snapshots.values import FileStatistics, decode_constants
from exactring.ingest.sources.source import Source
from exactring.ingest.sources.source_reader import split_source

_MAX_COMPARISON_COUNT = 1 << 30  # of a row with the statistics of one source file
_MAX_EXTREME_ROW_COUNT = 256  # a more frequent value locates no source
_MAX_SEARCH_STEP_COUNT = 20_000


class _Fit(NamedTuple):
    """What the statistics of a source file say about the rows of one merged file."""

    rows: BitMap64  # those within all bounds
    extreme_rows: dict[tuple[str, int], BitMap64]  # those that equal a column's minimum or maximum

    def count_missing_extremes(self, start: int, stop: int) -> int:
        """The source's own rows have each extreme, unless it was an excluded record's."""
        rare = (x for x in self.extreme_rows.values() if 0 < len(x) <= _MAX_EXTREME_ROW_COUNT)
        return sum(rows.range_cardinality(start, stop) == 0 for rows in rare)


class _Placement(NamedTuple):
    record_index: int
    file_index: int
    rows: BitMap64  # they count the file's live rows


class _SearchState(NamedTuple):
    file_index: int
    offset: int  # the rows before it are placed
    placements: tuple[_Placement, ...]


def list_merged_pairings(
    pairing: Pairing, files: Sequence[MergedFile], statistics: Mapping[str, FileStatistics]
) -> Iterator[Pairing]:
    """Complete pairing in each way in which files consist of whole sources that it lacks.

    statistics is by file name, and of the recorded snapshot. It may be empty.
    """
    records = {index: item.record for index, item in enumerate(pairing) if item.source is None}
    required = {index for index, record in records.items() if record.included_count}
    fits = _find_fits(records, files, statistics)
    # A source has lost all its excluded records or none, and mostly the others have done the same.
    erased = {index: {record.included_count or 0} for index, record in records.items()}
    whole = {index: {record.row_count or 0} for index, record in records.items()}
    for sizes in erased, whole, {index: erased[index] | whole[index] for index in records}:
        for placements in _search_placements(files, fits, sizes, required):
            yield _build_pairing(pairing, files, placements)


def _search_placements(
    files: Sequence[MergedFile],
    fits: Sequence[Mapping[int, _Fit]],
    sizes: Mapping[int, set[int]],
    required: set[int],
) -> Iterator[Sequence[_Placement]]:
    """Search depth first. sizes has each record's possible counts of rows."""
    stack, step_count = [iter([_SearchState(0, 0, ())])], 0
    while stack and (step_count := step_count + 1) <= _MAX_SEARCH_STEP_COUNT:
        if (state := next(stack[-1], None)) is None:
            stack.pop()
        elif state.offset == 0 and required <= {item.record_index for item in state.placements}:
            yield state.placements
        elif (index := state.file_index) < len(files):
            stack.append(_list_next_states(state, files[index].row_count, fits[index], sizes))


def _list_next_states(
    state: _SearchState,
    row_count: int,
    fits: Mapping[int, _Fit],
    sizes: Mapping[int, set[int]],
) -> Iterator[_SearchState]:
    """A writer either interleaves its sources' batches, or writes one source after the other."""
    file_index, offset, placements = state
    placed = {item.record_index for item in placements}
    candidates = {index: fit for index, fit in fits.items() if index not in placed}
    if offset == 0:
        exact = [
            _Placement(i, file_index, x.rows)
            for i, x in candidates.items()
            if len(x.rows) in sizes[i] - {0}
        ]
        covered = functools.reduce(operator.or_, (item.rows for item in exact), BitMap64())
        if len(covered) == sum(len(item.rows) for item in exact) == row_count:
            yield _SearchState(file_index + 1, 0, (*placements, *exact))
    ranges = [
        (fit.count_missing_extremes(offset, stop), index, stop)
        for index, fit in candidates.items()
        for stop in (offset + size for size in sizes[index] if 0 < size <= row_count - offset)
        if fit.rows.contains_range(offset, stop)
    ]
    for _, index, stop in sorted(ranges):
        placement = _Placement(index, file_index, _build_range(offset, stop))
        position = (file_index, stop) if stop < row_count else (file_index + 1, 0)
        yield _SearchState(*position, (*placements, placement))
    if offset == 0:  # the file may have been appended
        yield _SearchState(file_index + 1, 0, placements)


def _build_range(start: int, stop: int) -> BitMap64:
    (rows := BitMap64()).add_range(start, stop)
    return rows


def _build_bitmap(positions: np.ndarray) -> BitMap64:
    return BitMap64(array.array("Q", positions.astype(np.uint64).tobytes()))


def _find_fits(
    records: Mapping[int, SourceRecord],
    files: Sequence[MergedFile],
    statistics: Mapping[str, FileStatistics],
) -> list[dict[int, _Fit]]:
    """Return for each file, by the index of each record of its partition, the possible rows."""
    known = {i: x for i, item in records.items() if (x := statistics.get(Path(item.name).name))}
    results, comparison_count = [], 0
    for source, actual, row_count in files:
        assert source.snapshot_file is not None
        constants = decode_constants(source.snapshot_file.constants).to_pylist()
        result = {
            index: _Fit(_build_range(0, row_count), {})
            for index, record in records.items()
            if may_share_partition(record, actual)
            and (index not in known or repr(known[index].partitions) == repr(constants))
        }
        bounded = {index: known[index] for index in result.keys() & known.keys()}
        comparison_count += len(bounded) * row_count
        if bounded and comparison_count <= _MAX_COMPARISON_COUNT:
            result |= _match_statistics(source, bounded)
        results.append(result)
    return results


def _match_statistics(source: Source, statistics: Mapping[int, FileStatistics]) -> dict[int, _Fit]:
    request = ReadRequest(
        required_columns=(),
        ignored_columns=frozenset(),
        label=None,
        dialect=Dialect(),
        warn=lambda _: None,
        keeps_invalid_bytes=True,
    )
    fits, offset = {index: _Fit(BitMap64(), {}) for index in statistics}, 0
    for chunk in map_chunks(operator.call, split_source(source, request, use_threads=False)):
        for index, item in statistics.items():
            _add_fitting_rows(fits[index], chunk.table, offset, item)
        offset += chunk.row_count
    return fits


def _add_fitting_rows(fit: _Fit, table: pa.Table, offset: int, statistics: FileStatistics) -> None:
    """table has the rows from offset on. A missing value and a NaN are within any bounds."""
    is_within = np.ones(table.num_rows, np.bool_)
    for spelling, bounds in statistics.bounds.items():
        if (name := normalize_name(spelling)) not in table.column_names or not is_within.any():
            continue
        with suppress(pa.ArrowException):  # the column's type has changed
            cells = table[name]
            if pa.types.is_dictionary(cells.type):
                cells = cells.cast(cells.type.value_type)
            for side, compare in enumerate((pc.less, pc.greater)):
                is_within &= ~np.asarray(compare(cells, bounds[side]).fill_null(False))
                is_equal = np.asarray(pc.equal(cells, bounds[side]).fill_null(False))
                rows = fit.extreme_rows.setdefault((name, side), BitMap64())
                if len(rows) <= _MAX_EXTREME_ROW_COUNT:
                    rows |= _build_bitmap(offset + np.flatnonzero(is_equal & is_within))
    fit.rows.update(_build_bitmap(offset + np.flatnonzero(is_within)))


def _build_pairing(
    pairing: Pairing, files: Sequence[MergedFile], placements: Sequence[_Placement]
) -> Pairing:
    result = [*pairing]
    for index, file_index, rows in placements:
        source, actual, row_count = files[file_index]
        if is_merged := len(rows) < row_count:
            source = _select_rows(
                dataclasses.replace(source, sha256=actual.sha256), row_count, rows
            )
        result[index] = PairedSource(pairing[index].record, source, False, is_merged)
    return result


def _select_rows(source: Source, row_count: int, rows: BitMap64) -> Source:
    """Return source with a deletion of all its live rows but rows."""
    assert source.snapshot_file is not None
    deleted = read_deleted_rows(source)
    live = np.frombuffer(rows.to_array(), np.int64)
    kept = live + np.searchsorted(deleted - np.arange(len(deleted)), live, "right")
    deletions = encode_deletions(_build_range(0, row_count + len(deleted)) - _build_bitmap(kept))
    file = dataclasses.replace(source.snapshot_file, deletions=(deletions,), uri="")
    return dataclasses.replace(source, snapshot_file=file)
