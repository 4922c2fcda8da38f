"""Which rows of a later snapshot's merged files stand for which source file of a lineage.

Each result is only a guess, which the cell hashes and the dataset hash then prove or refute.
"""

import array
import dataclasses
import functools
import itertools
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
from exactring.ingest.rebuild.claims import Claims
from exactring.ingest.rebuild.input_files import TableHistory
from exactring.ingest.rebuild.pairing import (
    MergedFile,
    PairedSource,
    Pairing,
    may_share_partition,
)
from exactring.ingest.rebuild.range_probes import RangeProber
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.snapshots.deletions import encode_deletions
from exactring.ingest.sources.snapshots.reader import read_deleted_rows
from exactring.ingest.sources.snapshots.values import FileStatistics, decode_constants
from exactring.ingest.sources.source import Source
from exactring.ingest.sources.source_reader import split_source

_BATCH_ROW_COUNT = 8192  # in which deltalake reads, and interleaves, the files that it merges
_ERASURE_CHOICES = (True,), (False,), (True, False)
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


class _Piece(NamedTuple):
    """Rows that stay together: a source, one batch of a source, or an appended file."""

    record_index: int | None  # in the pairing; None for an appended file
    records: range
    erased_count: int  # its rows after an erasure
    previous_index: int | None = None  # of the piece that precedes it in its source


class _Placement(NamedTuple):
    piece_index: int
    file_index: int
    rows: BitMap64  # they count the file's live rows


class _SearchState(NamedTuple):
    file_index: int
    offset: int  # the rows before it are placed
    placements: tuple[_Placement, ...]


def list_merged_pairings(
    claims: Claims, pairing: Pairing, files: Sequence[MergedFile], history: TableHistory
) -> Iterator[tuple[Pairing, int]]:
    """Complete pairing in each way in which files have the sources that it lacks.

    Also yields how many rows of the files that it uses belong to no source.
    """
    records = {index: item.record for index, item in enumerate(pairing) if item.source is None}
    fits = _find_fits(records, files, history.statistics)
    prober = RangeProber(claims, [item.source for item in files])
    ranges = {index: range(*record.records or (0, 0)) for index, record in records.items()}
    wholes = [_Piece(index, x, records[index].included_count or 0) for index, x in ranges.items()]
    attempts: list[tuple[list[_Piece], RangeProber | None]] = [(wholes, None)]
    if any(map(prober.find_range, ranges.values())):  # a converted column fails each probe
        batches = _split_batches(claims, ranges, prober)
        attempts[:0] = [(pieces, prober) for pieces in (wholes, batches) if pieces]
    appended = [_Piece(None, range(count), count) for count in history.appended_row_counts]
    # A source has lost all its excluded records or none, and mostly the others have done the same.
    for (pieces, used_prober), erasures in itertools.product(attempts, _ERASURE_CHOICES):
        search = _Search([*pieces, *appended], files, fits, used_prober, erasures)
        for rows in search.list_source_rows():
            yield _build_pairing(pairing, files, rows)


def _split_batches(
    claims: Claims, ranges: Mapping[int, range], prober: RangeProber
) -> list[_Piece]:
    """Return none unless the cell hashes can tell all full batches apart."""
    pieces: list[_Piece] = []
    for index, records in ranges.items():
        for start in range(0, len(records), _BATCH_ROW_COUNT):
            batch = records[start : start + _BATCH_ROW_COUNT]
            is_last = batch.stop + _BATCH_ROW_COUNT > claims.manifest.record_count
            if len(batch) == _BATCH_ROW_COUNT and not (is_last or prober.find_range(batch)):
                return []
            count = len(batch) - int(claims.excluded.build_mask(batch.start, batch.stop).sum())
            pieces.append(_Piece(index, batch, count, len(pieces) - 1 if start else None))
    return pieces if len(pieces) > len(ranges) else []


class _Search(NamedTuple):
    pieces: Sequence[_Piece]
    files: Sequence[MergedFile]
    fits: Sequence[Mapping[int, _Fit]]  # by file and record index
    prober: RangeProber | None
    erasures: tuple[bool, ...]  # whether a piece may have lost its excluded rows, or kept them

    def list_source_rows(self) -> Iterator[dict[int, tuple[int, BitMap64]]]:
        """Search depth first. Yields by record index a file's index and its rows."""
        pieces = dict(enumerate(self.pieces))
        required = {i for i, x in pieces.items() if x.record_index is not None and x.erased_count}
        stack, step_count = [iter([_SearchState(0, 0, ())])], 0
        while stack and (step_count := step_count + 1) <= _MAX_SEARCH_STEP_COUNT:
            if (state := next(stack[-1], None)) is None:
                stack.pop()
            elif state.offset == 0 and required <= {item.piece_index for item in state.placements}:
                result: dict[int, tuple[int, BitMap64]] = {}
                for piece_index, file_index, rows in state.placements:
                    if (index := pieces[piece_index].record_index) is not None:
                        result.setdefault(index, (file_index, BitMap64()))[1].update(rows)
                yield result
            elif state.file_index < len(self.files):
                stack.append(self._list_next_states(state))

    def _list_sizes(self, piece: _Piece) -> set[int]:
        return {piece.erased_count if x else len(piece.records) for x in self.erasures} - {0}

    def _list_next_states(self, state: _SearchState) -> Iterator[_SearchState]:
        file_index, offset, placements = state
        row_count, fits = self.files[file_index].row_count, self.fits[file_index]
        placed = {item.piece_index: item.file_index for item in placements}
        candidates = {
            index: piece
            for index, piece in enumerate(self.pieces)
            if index not in placed
            and (piece.previous_index is None or placed.get(piece.previous_index) == file_index)
        }
        sources = {
            i: fits[x.record_index]
            for i, x in candidates.items()
            if x.record_index is not None and x.record_index in fits
        }
        if offset == 0:  # with disjoint bounds, the rows may be interleaved in any way
            exact = [
                _Placement(index, file_index, fit.rows)
                for index, fit in sources.items()
                if len(fit.rows) in self._list_sizes(candidates[index])
            ]
            covered = functools.reduce(operator.or_, (item.rows for item in exact), BitMap64())
            if 0 < len(covered) == sum(len(item.rows) for item in exact):
                yield _SearchState(file_index + 1, 0, (*placements, *exact))
        ranges: list[tuple[float, int, int]] = [
            (fit.count_missing_extremes(offset, offset + size), index, offset + size)
            for index, fit in sources.items()
            for size in self._list_sizes(candidates[index])
            if fit.rows.contains_range(offset, offset + size)
            and (
                self.prober is None
                or self.prober.match_rows(file_index, offset, candidates[index].records, size)
            )
        ]
        # An appended file is likelier than a source that lacks an extreme.
        appended = {x.erased_count: i for i, x in candidates.items() if x.record_index is None}
        ranges += [(0.5, i, offset + n) for n, i in appended.items() if 0 < n <= row_count - offset]
        for _, index, stop in sorted(ranges):
            placement = _Placement(index, file_index, _build_range(offset, stop))
            position = (file_index, stop) if stop < row_count else (file_index + 1, 0)
            if offset or stop < row_count or index in sources:
                yield _SearchState(*position, (*placements, placement))
        if offset == 0:  # the file itself may have been appended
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
    pairing: Pairing, files: Sequence[MergedFile], source_rows: Mapping[int, tuple[int, BitMap64]]
) -> tuple[Pairing, int]:
    result, unread_counts = [*pairing], dict[int, int]()
    for index, (file_index, rows) in source_rows.items():
        source, actual, row_count = files[file_index]
        unread_counts[file_index] = unread_counts.get(file_index, row_count) - len(rows)
        if is_merged := len(rows) < row_count:
            source = dataclasses.replace(source, sha256=actual.sha256)
            source = _select_rows(source, row_count, rows)
        result[index] = PairedSource(pairing[index].record, source, False, is_merged)
    return result, sum(unread_counts.values())


def _select_rows(source: Source, row_count: int, rows: BitMap64) -> Source:
    """Return source with a deletion of all its live rows but rows."""
    assert source.snapshot_file is not None
    deleted = read_deleted_rows(source)
    live = np.frombuffer(rows.to_array(), np.int64)
    kept = live + np.searchsorted(deleted - np.arange(len(deleted)), live, "right")
    deletions = encode_deletions(_build_range(0, row_count + len(deleted)) - _build_bitmap(kept))
    file = dataclasses.replace(source.snapshot_file, deletions=(deletions,), uri="")
    return dataclasses.replace(source, snapshot_file=file)
