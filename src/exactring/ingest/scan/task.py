"""The scan of consecutive splits: evidence for the plans, and the samples and counts to fit.

The plans may still be wrong. So a scan returns the problems of its rows instead of raising them.
"""

import dataclasses
import zlib
from collections.abc import Callable, Generator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from exactring.engines.engine import map_chunks
from exactring.engines.task_files import TaskFileWriter, open_task_file, write_task_file
from exactring.errors import InputError
from exactring.ingest.cells.hash_trees import CellTree
from exactring.ingest.cells.split_hashes import (
    SplitHasher,
    SplitHashes,
    finish_chunk_hasher,
    start_chunk_hasher,
)
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.features import Float32Array
from exactring.ingest.fit import diagnosis
from exactring.ingest.fit.diagnosis import ColumnParser, Problem, inspect_chunk, merge_problems
from exactring.ingest.fit.labels import check_label_count
from exactring.ingest.fit.value_samples import write_candidates
from exactring.ingest.fit.vocabularies.key_counts import build_counts, count_valid_keys
from exactring.ingest.fit.vocabularies.shuffle import CountWriter
from exactring.ingest.keys import evidence as key_evidence
from exactring.ingest.keys.evidence import KeyEvidence
from exactring.ingest.keys.selection import Selection
from exactring.ingest.plan.evidence import ReadEvidence, gather_evidence, merge_evidence
from exactring.ingest.plan.split_reader import read_split
from exactring.ingest.rebuild.blank_rows import UnselectedRecord
from exactring.ingest.rebuild.record_indices import split_long_chunks
from exactring.ingest.scan.downloads import record_downloads
from exactring.ingest.scan.parsed_rows import (
    ParsedRows,
    list_cached_indices,
    read_cached_rows,
    write_row_cache,
)
from exactring.ingest.scan.parsing import RowParser, ScanPlan
from exactring.ingest.scan.target_parsing import TargetEvidence
from exactring.ingest.sources.chunk import CellError, Chunk
from exactring.ingest.values.targets import parse_labels, parse_weights
from exactring.job.arrays import Int64Array
from exactring.object_store.block_downloads import ObjectChecksums

Result = TypeVar("Result")


class ScanResult(msgspec.Struct, kw_only=True):
    """The task's file has the candidates of value_samples.py and the counts of shuffle.py."""

    # For each split that was read to its end
    read_evidence: list[ReadEvidence] = []
    key_evidence: list[KeyEvidence] = []
    hashes: list[SplitHashes] = []  # only before the first problem
    downloads: list[ObjectChecksums] = []
    problems: list[Problem] = []
    warnings: list[str] = []
    record_count: int = 0
    included_count: int = 0
    excluded_bits: bytes = b""  # numpy.packbits of the excluded records, compressed with zlib
    searched_count: int = 0  # of the rows from the first problem on
    seen_labels: set[str] = set()
    target_evidence: TargetEvidence
    weight_errors: tuple[np.ndarray, np.ndarray]  # the sums and extremes of WeightRounding
    sample_ranks: np.ndarray  # by numeric feature, the highest result of write_candidates
    written_key_count: int = 0
    unselected_records: dict[int, UnselectedRecord] = {}  # the least, by source index
    excluded_missing_counts: np.ndarray  # by categorical feature; only with --preprocessing


class ScannedRows(NamedTuple):
    """What a later task needs to read the rows of a scan."""

    split_indices: range
    cache_name: str
    excluded_bits: bytes  # as in ScanResult


class Scan(NamedTuple):
    split_indices: range
    result: ScanResult
    path: Path  # of the task's file

    def locate_rows(self) -> ScannedRows:
        return ScannedRows(self.split_indices, self.path.stem, self.result.excluded_bits)


class _ChunkResult(NamedTuple):
    read_evidence: ReadEvidence
    selection: Selection
    problems: list[Problem]
    sample_ranks: Int64Array | int
    excluded_missing_counts: Int64Array | int
    cells: CellTree
    unselected_record: UnselectedRecord | None


def scan_splits(path: Path, plan: ScanPlan, indices: range, max_cache_bytes: int) -> ScanResult:
    with (
        write_task_file(path) as writer,
        write_row_cache(plan.scratch_directory / path.stem, max_cache_bytes) as cache_rows,
        record_downloads(plan, indices) as (plan, downloads),
    ):
        scanner = _Scanner(plan, writer, cache_rows)
        try:
            all(map(scanner.scan_split, indices))
        except InputError as error:  # the rows from here on cannot be read
            if is_io_error(error):
                raise
            scanner.result.problems.append(Problem(str(error)))
        scanner.result.downloads = downloads
        return scanner.finish_result()


def map_parsed_rows(
    function: Callable[[ParsedRows], Result],
    plan: ScanPlan,
    scan: ScannedRows,
    is_last_use: bool = False,
) -> Generator[Result, None, None]:
    """Apply function to the chunks of scan in order, from its cache if this machine has that."""
    path, parser = plan.scratch_directory / scan.cache_name, RowParser(plan)
    is_excluded = np.unpackbits(np.frombuffer(zlib.decompress(scan.excluded_bits), np.uint8))
    first_index = plan.read_plan.splits[scan.split_indices.start].first_index

    def parse_chunk(chunk: Chunk) -> Result:
        is_included = is_excluded[chunk.first_index - first_index :][: chunk.row_count] == 0
        # A rebuild's bits are by record and not by row. The commit refuses a changed row count.
        if plan.locator is not None or len(is_included) < chunk.row_count:
            is_included = plan.match_included_rows(chunk)
        return function(parser.parse_rows(*plan.restore_records(chunk, is_included)))

    with ExitStack() as stack:
        try:
            reader = stack.enter_context(open_task_file(path))
        except FileNotFoundError:
            reader = None
        if reader is None:
            for index in scan.split_indices:
                chunks = read_split(plan.read_plan, index, converts_numbers=True)
                yield from map_chunks(parse_chunk, split_long_chunks(plan.locator, chunks))
            return
        if is_last_use:
            path.unlink(missing_ok=True)
        indices = list_cached_indices(reader)
        yield from map_chunks(lambda index: function(read_cached_rows(reader, index)), indices)


class _Scanner:
    def __init__(
        self, plan: ScanPlan, writer: TaskFileWriter, cache_rows: Callable[[ParsedRows], None]
    ) -> None:
        self._plan, self._writer, self._cache_rows = plan, writer, cache_rows
        self._rules, self._parser = plan.read_plan.rules, RowParser(plan)
        self._counter, rounding = CountWriter(writer), self._parser.weight_rounding
        self._masks = [np.empty(0, np.bool_)]  # of the included records
        self.result = ScanResult(
            seen_labels=self._parser.seen_labels,
            target_evidence=self._parser.targets.evidence,
            weight_errors=(rounding.sums, rounding.extremes),
            sample_ranks=np.zeros(len(plan.numeric_kinds), np.int64),
            excluded_missing_counts=np.zeros(len(plan.categorical_names), np.int64),
        )

    def scan_split(self, index: int) -> bool:
        """Return False if enough rows after a problem have been searched."""
        with SplitHasher(self._plan.read_plan, index, self._plan.locator) as hasher:
            return self._scan_chunks(index, hasher)

    def _scan_chunks(self, index: int, hasher: SplitHasher) -> bool:
        result, evidence, keys = self.result, ReadEvidence(), KeyEvidence()
        chunks = read_split(
            self._plan.read_plan, index, result.warnings.append, converts_numbers=True
        )
        chunks = split_long_chunks(self._plan.locator, chunks)
        with closing(map_chunks(self._scan_chunk, map(hasher.record_columns, chunks))) as items:
            for item in items:
                evidence = merge_evidence(evidence, item.read_evidence)
                keys = key_evidence.merge_evidence(keys, item.selection.evidence)
                self._add_counts(item)
                if item.unselected_record is not None:
                    source_index = self._plan.read_plan.splits[index].source_index
                    earlier = result.unselected_records.get(source_index, item.unselected_record)
                    result.unselected_records[source_index] = min(earlier, item.unselected_record)
                if result.searched_count > diagnosis.MAX_ROW_COUNT:
                    return False
                if not result.problems:
                    hasher.add_cells(item.cells, item.selection.is_included)
        if not result.problems:
            result.hashes.append(hasher.finish_split(evidence.row_count))
        result.read_evidence.append(evidence)
        result.key_evidence.append(keys)
        return True

    def finish_result(self) -> ScanResult:
        self.result.problems = merge_problems(self.result.problems)
        self.result.written_key_count = self._counter.finish_counts()
        self.result.excluded_bits = zlib.compress(np.packbits(~np.concatenate(self._masks)).data, 1)
        return self.result

    def _add_counts(self, item: _ChunkResult) -> None:
        result, is_included = self.result, item.selection.is_included
        result.problems += item.problems
        self._masks.append(is_included)
        result.record_count += len(is_included)
        result.included_count += int(np.count_nonzero(is_included))
        result.searched_count += len(is_included) if result.problems else 0
        result.sample_ranks = np.maximum(result.sample_ranks, item.sample_ranks)
        result.excluded_missing_counts += item.excluded_missing_counts
        check_label_count(result.seen_labels, self._plan.read_plan.spellings[self._plan.label])

    def _scan_chunk(self, chunk: Chunk) -> _ChunkResult:
        """Thread-safe."""
        plan, problems, rows = self._plan, [], None
        try:
            records, selection = plan.select_records(chunk)
        except CellError as error:
            problems.append(Problem(str(error), error.column_name))
            records, selection = plan.select_records(chunk, refuses_cells=False)
        included, cells, hasher = (
            records.chunk,
            CellTree(),
            start_chunk_hasher(plan.read_plan, records),
        )
        included.refuse_footer()
        try:
            rows = self._parser.parse_rows(records, selection, hasher)
        except CellError as error:
            values, found = self._inspect_cells(included)
            problems += found or [Problem(str(error), error.column_name)]
        else:
            values, cells = (
                rows.features.values,
                finish_chunk_hasher(hasher, plan.read_plan, included),
            )
            self._counter.add_features(rows.features)
            self._cache_rows(rows)
        evidence = gather_evidence(
            plan.read_plan, included, None if problems or not rows else rows.features
        )
        unselected = plan.find_unselected_record(chunk)
        result = _ChunkResult(
            evidence, selection._replace(keys=[]), problems, 0, 0, cells, unselected
        )
        if plan.vocabularies is None:
            position = records.first_index, selection.is_included, plan.min_record_count
            return result._replace(sample_ranks=write_candidates(self._writer, values, *position))
        if plan.locator or included.row_count == chunk.row_count:  # a rebuild removes no key
            return result
        excluded = chunk.take_rows(np.flatnonzero(~selection.is_included))
        return result._replace(excluded_missing_counts=self._count_excluded_keys(excluded))

    def _inspect_cells(self, chunk: Chunk) -> tuple[Float32Array, list[Problem]]:
        """Return the valid numbers of a chunk that cannot be parsed, and all its problems."""
        plan, weight = self._plan, self._plan.read_plan.weight
        parsers: list[ColumnParser] = [(plan.label, lambda x: parse_labels(x, *plan.label_values))]
        parsers = plan.target_plan.list_parsers() if plan.target_plan else parsers
        parsers += [] if weight is None else [(weight, parse_weights)]
        values = np.full((len(plan.numeric_kinds), chunk.row_count), np.nan, np.float32)
        by_name, kinds = (
            dict(zip(plan.numeric_kinds, values, strict=True)),
            plan.read_plan.feature_kinds,
        )
        return values, inspect_chunk(chunk, self._rules, kinds, parsers, by_name)

    def _count_excluded_keys(self, chunk: Chunk) -> Int64Array:
        """Count them as further columns, and return each column's count of missing values."""
        chunk = dataclasses.replace(chunk, notation=chunk.notation.copy_without_history())
        names = self._plan.categorical_names
        missing_counts = np.full(len(names), chunk.row_count)
        for index, name in enumerate(names):
            keys, counts = count_valid_keys(chunk.get_column(name, self._rules))
            columns = np.full(len(keys), len(names) + index, np.int32)
            self._counter.add_counts(build_counts(keys, columns, counts))
            missing_counts[index] -= counts.sum()
        return missing_counts
