"""The claims of a lineage that `rebuild` checks on the rows, since no dataset hash implies them."""

from collections.abc import Collection
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    find_selecting_items,
)
from exactring.compat.readers.exclusions.key_columns import (
    find_stored_key_values,
    match_stored_keys,
)
from exactring.compat.readers.fitting.row_selection import RowSelector
from exactring.compat.readers.original import IncludedRows
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import (
    StoredExclusion,
    StoredExclusions,
    list_dataset_items,
)
from exactring.datasets.stored_lineage import CellHashes
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.rebuild.claims import build_retained_error, build_unerased_error
from exactring.ingest.rebuild.pairing import Pairing
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.job.arrays import Int64Array
from exactring.numerics.sampling.excluded_records import ExcludedRecords
from exactring.numerics.sampling.ranges import convert_ranges_to_mask


class LineageChecker:
    """A RowChecker for one attempt. Its findings count only if the dataset hash matches."""

    def __init__(
        self,
        pairing: Pairing,
        options: PrepareOptions,
        exclusions: StoredExclusions,
        filter_columns: list[str],
        excluded: ExcludedRecords,
        skipped: ExcludedRecords,
        are_rows_deleted: bool,
        unattributed_columns: Collection[str],
        point_range_columns: Collection[str],
        recorded_rows: Int64Array,
    ) -> None:
        """excluded has the records that `prepare` excluded, and skipped also those of the job.

        On unattributed_columns, any of exclusions may be the job's, not only its job_items. On
        point_range_columns, a stored value may have been applied as a range, without its variants.
        recorded_rows has the merged ranges of --exclude-rows.
        """
        self._pairing, self._options = pairing, options
        self._excluded, self._skipped, self._are_rows_deleted = excluded, skipped, are_rows_deleted
        self._items = [item for item in exclusions.items if item.kind != "unrecorded"]
        self._job_items = exclusions.job_items or ()
        self._unattributed_columns = unattributed_columns
        job_columns = {*unattributed_columns, *(item.column for item in self._job_items)}
        # A job that repeats a "released" key makes it a text, which selects more spellings.
        items = [
            x for x in list_dataset_items(exclusions) if x.kind not in ("unrecorded", "released")
        ]
        released = [msgspec.structs.replace(x, kind="released") for x in items if x.kind == "text"]
        self._dataset_items = [*items, *released]
        self._stored_columns = sorted({item.column for item in self._items})
        self.column_names = sorted({*self._stored_columns, *map(normalize_name, filter_columns)})
        self.unchecked_columns = {*self.column_names} - {*self._stored_columns}
        self.is_finished = False  # if so, a later error concerns the output and not the rows
        self._selectors: dict[tuple[str, bool], RowSelector] = {}
        self._matchers: dict[str, dict[StoredExclusion, StoredMatcher]] = {}  # by column
        self.unapplied_items: set[StoredExclusion] = set()
        # The records whose cell one of unapplied_items selects.
        self._is_attributed = np.zeros(excluded.record_count * bool(unattributed_columns), np.bool_)
        self._may_have_job_values = False  # that no job_items name
        self._retained_records: set[tuple[int, str]] = set()  # with the column that excludes each
        self._job_only_records: set[tuple[int, str]] = set()  # that an item of the dataset selects
        # By column, the first trained record that only the comparison of `prepare` selects.
        self.missed_records: dict[str, int] = {}
        # For each chunk's first index, a bitmap of the trained records that its cells select.
        self._job_matches: dict[str, dict[int, bytes]] = {name: {} for name in job_columns}
        self._point_range_columns = point_range_columns
        self.variant_records: dict[str, int] = {}  # by such a column, its first trained variant
        self._recorded_rows = recorded_rows
        self._original_names = {x.source.name for x in pairing if x.source and x.is_identical}
        # Source names, each with an excluded record that no recorded exclusion selects.
        self.unselected_records: set[tuple[str, int]] = set()
        self._editable_names: set[str] = set()  # of the sources that had an excluded record
        self._visited_names: set[str] = set()
        # By source name, the columns that differ in a way that saving the file may have caused.
        self.unproved_columns: dict[str, list[str]] = {}

    def check_rows(self, rows: IncludedRows, rules: ValueRules) -> None:
        chunk, start = rows.chunk, rows.chunk.first_index
        self._visited_names.add(chunk.source_name)
        # A chunk of a file whose first records were deleted starts after them.
        is_restored = self._are_rows_deleted and start > 0
        if self._excluded.build_mask(start - is_restored, start + len(rows.is_included)).any():
            self._editable_names.add(chunk.source_name)
        if not (self._items and chunk.row_count):
            return
        is_released = (
            get_frozen_notation(chunk.notation).reader_version < 4
        )  # later bundles have job_items
        self._may_have_job_values = is_released and bool(self._unattributed_columns)
        offsets = np.flatnonzero(rows.is_included)
        is_trained = ~self._skipped.build_mask(start, start + len(rows.is_included))[offsets]
        for column in self._stored_columns:
            try:
                is_selected = self._match_rows(chunk, column, rules)
            except InputError:  # a job compared a key column that is not of the exclusion's kind
                self.unchecked_columns.add(column)
                continue
            is_job_only = is_selected & ~is_trained
            if is_released and column in self._unattributed_columns and is_job_only.any():
                self._add_unapplied_items(chunk, column, rules, is_job_only)
                self._is_attributed[start + offsets[is_job_only]] = True
            is_job_only &= column not in self._unattributed_columns
            if column in self._job_matches and is_job_only.any():
                try:
                    is_job_only &= self._match_rows(chunk, column, rules, has_job_items=False)
                except InputError:  # a cell that only the job's items select is not comparable
                    self.unchecked_columns.add(column)
                    is_job_only[:] = False
            if is_job_only.any():
                self._job_only_records.add((start + int(offsets[is_job_only][0]), column))
            if len(selected := offsets[is_trained & is_selected]) == 0:
                continue
            if column in self._job_matches:
                self._job_matches[column][start] = np.packbits(np.bincount(selected)).tobytes()
            else:
                self._retained_records.add((start + int(selected[0]), column))

    def check_excluded_rows(self, chunk: Chunk, is_excluded: Mask, rules: ValueRules) -> None:
        if chunk.source_name not in self._original_names or self.unchecked_columns:
            return
        start, stop = chunk.first_index, chunk.first_index + chunk.row_count
        rows = np.flatnonzero(
            is_excluded & ~convert_ranges_to_mask(self._recorded_rows, start, stop)
        )
        for column in self._stored_columns:
            is_selected = np.zeros(len(rows), np.bool_)
            with suppress(InputError):  # the excluded rows may have invalid cells
                if len(rows) > 0:
                    is_selected = self._match_rows(
                        chunk.take_rows(rows), column, rules, checks_cells=False
                    )
            rows = rows[~is_selected]
        if len(rows) > 0:
            self.unselected_records.add((chunk.source_name, start + int(rows[0])))

    def finish_checks(self, directory: Path) -> None:
        self.is_finished = True
        if self._may_have_job_values:  # a job's value 1100 selects the key of the cell +1100
            values = find_stored_key_values(directory, self._items, self._build_unattributed_mask)
            self.unapplied_items.update(values)
        for column, bitmaps in sorted(self._job_matches.items()):
            if bitmaps:
                self._check_job_matches(directory, column, bitmaps)
        for column in sorted({item.column for item in self._job_items}):
            for start, is_match in match_stored_keys(directory, column, self._job_items):
                is_skipped = self._skipped.build_mask(start, start + len(is_match))
                self._add_retained_record(column, start, is_match & ~is_skipped)
        for index, column in sorted(self._retained_records):
            if column in self._point_range_columns:
                self.variant_records.setdefault(column, index)
                continue
            raise build_retained_error(column, index, is_skipped=False)
        for index, column in sorted(self._job_only_records):
            if column not in self._point_range_columns:
                raise build_retained_error(column, index, is_skipped=True)
        altered_names = self._visited_names - self._editable_names
        for record, source, is_identical in self._pairing:
            if source and not is_identical and source.name in altered_names:
                raise build_unerased_error(source, record.sha256)

    def check_cell_hashes(self, hashes: list[CellHashes]) -> None:
        """hashes has an item for each file of the pairing that was not deleted."""
        present = [(item, item.source) for item in self._pairing if item.source]
        for (item, source), actual in zip(present, hashes, strict=True):
            if item.is_identical or (expected := item.record.cell_hashes) is None:
                continue
            names = {name for name, _ in expected.digits.items() - actual.digits.items()}
            converted_names = set()
            for name, (value_hash, notation_hash) in expected.columns.items():
                actual_value_hash, actual_notation_hash = actual.columns.get(name, (None, None))
                if actual_value_hash != value_hash:
                    names.add(name)
                if actual_notation_hash != notation_hash:
                    converted_names.add(name)
            self.unproved_columns[source.name] = sorted(
                (names & converted_names) | (actual.columns.keys() - expected.columns.keys())
            )
            columns = [f"column {name!r}" for name in names - converted_names]
            if actual.used != expected.used:
                columns.append("one of the used columns")
            if columns:
                raise MismatchError(
                    f"{source.name} has included records with other cells than "
                    f"{item.record.name!r} had, in {min(columns)}; erase only the excluded "
                    "records, with a tool that keeps all other values and columns"
                )

    def _build_unattributed_mask(self, start: int, stop: int) -> Mask:
        """Return the skipped records from start to stop of which no item selects a cell."""
        return self._skipped.build_mask(start, stop) & ~self._is_attributed[start:stop]

    def _add_unapplied_items(
        self, chunk: Chunk, name: str, rules: ValueRules, is_selected: Mask
    ) -> None:
        """`prepare` compared the cells, so it had no item that selects an included one."""
        if name not in self._matchers:
            self._matchers[name] = {x: StoredMatcher(x) for x in self._items if x.column == name}
        notation = chunk.notation.get_selection_notation().copy_without_history()
        column = replace(chunk, notation=notation, summaries={}).get_column(name, rules)
        column = column.take_rows(np.flatnonzero(is_selected))
        self.unapplied_items.update(list(find_selecting_items(column, self._matchers[name])))

    def _check_job_matches(self, directory: Path, column: str, bitmaps: dict[int, bytes]) -> None:
        """A job compared the key file and not the cells, so only a match in both is a mismatch."""
        is_selected = np.zeros(self._excluded.record_count, np.bool_)
        for start, bitmap in bitmaps.items():
            is_selected[start + np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8)))] = (
                True
            )
        self.missed_records[column] = int(is_selected.argmax())
        for start, is_match in match_stored_keys(directory, column, self._items):
            is_match &= is_selected[start : start + len(is_match)]
            self._add_retained_record(column, start, is_match)

    def _add_retained_record(self, column: str, start: int, is_retained: Mask) -> None:
        if is_retained.any():
            self._retained_records.add((start + int(is_retained.argmax()), column))

    def _match_rows(
        self,
        chunk: Chunk,
        column: str,
        rules: ValueRules,
        has_job_items: bool = True,
        checks_cells: bool = True,
    ) -> Mask:
        if (key := (column, has_job_items)) not in self._selectors:
            items = self._items if has_job_items else self._dataset_items
            items = [item for item in items if item.column == column]
            self._selectors[key] = RowSelector(self._options, rules, items)
        selector, chunk = self._selectors[key], replace(chunk, summaries={})
        return (
            ~selector.select_rows(chunk).is_included
            if checks_cells
            else selector.match_excluded(chunk, checks_cells=False)
        )
