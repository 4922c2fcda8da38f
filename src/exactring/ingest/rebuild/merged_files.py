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
from exactring.ingest.rebuild.pairing import MergedFile, Pairing, may_share_partition
from exactring.ingest.rebuild.range_probes import RangeProber
from exactring.ingest.rebuild.split_files import assign_parts, list_split_pairings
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
    first_file_index: int  # where the rows began that split pieces have continued to this file
    missing_count: int = 0  # rows of the last placement's piece that this file must continue with


_SourceRows = dict[int, dict[int, BitMap64]]  # by record index, and by file index in row order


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
    appended, rewritten_fits = _separate_appended_files(history, files, fits, wholes)
    # A source has lost all its excluded records or none, and mostly the others have done the same.
    searches = [
        (pieces is wholes, _Search([*pieces, *appended], files, fits, used_prober, erasures))
        for (pieces, used_prober), erasures in itertools.product(attempts, _ERASURE_CHOICES)
    ]
    for _, search in searches:
        rows = search._replace(fits=rewritten_fits).list_source_rows()
        yield from (_build_pairing(claims, pairing, files, x) for x in rows)
    yield from ((x, 0) for x in list_split_pairings(claims.excluded, pairing, files))
    for search in (x._replace(allows_splits=True) for has_wholes, x in searches if has_wholes):
        yield from (_build_pairing(claims, pairing, files, x) for x in search.list_source_rows())


def _separate_appended_files(
    history: TableHistory,
    files: Sequence[MergedFile],
    fits: Sequence[Mapping[int, _Fit]],
    sources: Sequence[_Piece],
) -> tuple[list[_Piece], Sequence[Mapping[int, _Fit]]]:
    """Return the appended files that were rewritten since, and fits without the remaining ones.

    Those keep their fits if the other files have too few rows for sources.
    """
    names = [Path(item.source.name).name for item in files]
    counts = [(Path(path).name, count) for path, count in history.appended_row_counts.items()]
    kept_names = {*names} & {name for name, _ in counts}
    pieces = [_Piece(None, range(n), n) for name, n in counts if name not in kept_names]
    row_count = sum(
        x.row_count for x, name in zip(files, names, strict=True) if name not in kept_names
    )
    if row_count < sum(item.erased_count for item in sources):
        return pieces, fits
    return pieces, [{} if name in kept_names else x for x, name in zip(fits, names, strict=True)]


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
    allows_splits: bool = False  # whether a piece may go on from the end of one file to another

    def list_source_rows(self) -> Iterator[_SourceRows]:
        """Search depth first."""
        pieces = dict(enumerate(self.pieces))
        required = {i for i, x in pieces.items() if x.record_index is not None and x.erased_count}
        stack, step_count = [iter([_SearchState(0, 0, (), 0)])], 0
        while stack and (step_count := step_count + 1) <= _MAX_SEARCH_STEP_COUNT:
            if (state := next(stack[-1], None)) is None:
                stack.pop()
            elif state.missing_count:
                piece_index = state.placements[-1].piece_index
                stack.append(self._place_piece(state, piece_index, state.missing_count))
            elif state.offset == 0 and required <= {item.piece_index for item in state.placements}:
                result: _SourceRows = {}
                for piece_index, file_index, rows in state.placements:
                    if (index := pieces[piece_index].record_index) is not None:
                        result.setdefault(index, {}).setdefault(file_index, BitMap64()).update(rows)
                yield result
            elif state.file_index < len(self.files):
                stack.append(self._list_next_states(state))

    def _list_sizes(self, piece: _Piece) -> set[int]:
        return {piece.erased_count if x else len(piece.records) for x in self.erasures} - {0}

    def _list_next_states(self, state: _SearchState) -> Iterator[_SearchState]:
        file_index, offset, placements = state[:3]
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
                yield _start_next_file(state, (*placements, *exact))
        ranges: list[tuple[float, int, int]] = [
            (fit.count_missing_extremes(offset, offset + size), index, size)
            for index, fit in sources.items()
            for size in self._list_sizes(candidates[index])
            if (self.allows_splits or offset + size <= row_count)
            and fit.rows.contains_range(offset, min(offset + size, row_count))
            and self._probe_piece(state, candidates[index], size)
        ]
        # An appended file is likelier than a source that lacks an extreme.
        appended = {x.erased_count: i for i, x in candidates.items() if x.record_index is None}
        ranges += [(0.5, i, n) for n, i in appended.items() if 0 < n <= row_count - offset]
        for _, index, size in sorted(ranges):
            if offset or size < row_count or index in sources:
                yield from self._place_piece(state, index, size)
        if offset == 0:  # the file itself may have been appended
            yield _start_next_file(state, placements)

    def _probe_piece(self, state: _SearchState, piece: _Piece, size: int) -> bool:
        """Return False if the size rows from the state's offset on are certainly not piece."""
        if self.prober is None or (probed := self.prober.find_range(piece.records)) is None:
            return True
        remaining_count = self.files[state.file_index].row_count - state.offset
        if remaining_count < min(size, probed.stop - piece.records.start):
            return True
        return self.prober.match_rows(state.file_index, state.offset, piece.records, size)

    def _place_piece(self, state: _SearchState, index: int, size: int) -> Iterator[_SearchState]:
        """Place the next size rows of a piece. Any unused file may have those that do not fit."""
        row_count, stop = self.files[state.file_index].row_count, state.offset + size
        rows = _build_range(state.offset, min(stop, row_count))
        placements = (*state.placements, _Placement(index, state.file_index, rows))
        if stop < row_count:
            yield state._replace(offset=stop, placements=placements, missing_count=0)
        elif stop == row_count:
            yield _start_next_file(state, placements)
        else:
            used, count = {item.file_index for item in placements}, stop - row_count
            record_index = self.pieces[index].record_index
            assert record_index is not None
            for other in (*range(state.file_index, len(self.files)), *range(state.file_index)):
                fit = None if other in used else self.fits[other].get(record_index)
                if fit and fit.rows.contains_range(0, min(count, self.files[other].row_count)):
                    yield _SearchState(other, 0, placements, state.first_file_index, count)


def _start_next_file(state: _SearchState, placements: tuple[_Placement, ...]) -> _SearchState:
    used = {item.file_index for item in placements}
    index = next(x for x in itertools.count(state.first_file_index + 1) if x not in used)
    return _SearchState(index, 0, placements, index)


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
    claims: Claims, pairing: Pairing, files: Sequence[MergedFile], source_rows: _SourceRows
) -> tuple[Pairing, int]:
    parts, unread_counts = dict[int, list[MergedFile]](), dict[int, int]()
    for index, by_file in source_rows.items():
        for file_index, rows in by_file.items():
            source, actual, row_count = files[file_index]
            unread_counts[file_index] = unread_counts.get(file_index, row_count) - len(rows)
            if len(rows) < row_count:
                source = dataclasses.replace(source, sha256=actual.sha256)
                source = _select_rows(source, row_count, rows)
            parts.setdefault(index, []).append(MergedFile(source, actual, len(rows)))
    return assign_parts(claims.excluded, pairing, parts), sum(unread_counts.values())


def _select_rows(source: Source, row_count: int, rows: BitMap64) -> Source:
    """Return source with a deletion of all its live rows but rows."""
    assert source.snapshot_file is not None
    deleted = read_deleted_rows(source)
    live = np.frombuffer(rows.to_array(), np.int64)
    kept = live + np.searchsorted(deleted - np.arange(len(deleted)), live, "right")
    deletions = encode_deletions(_build_range(0, row_count + len(deleted)) - _build_bitmap(kept))
    file = dataclasses.replace(source.snapshot_file, deletions=(deletions,), uri="")
    return dataclasses.replace(source, snapshot_file=file)
