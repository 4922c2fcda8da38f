"""The claims of a lineage that `rebuild` checks on the rows, since no dataset hash implies them."""

from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    find_selecting_items,
    match_valid_cells,
)
from exactring.compat.readers.exclusions.key_columns import (
    find_stored_key_values,
    match_stored_keys,
)
from exactring.compat.readers.exclusions.other_notations import match_in_other_notations
from exactring.compat.readers.fitting.row_selection import RowSelector
from exactring.compat.readers.original import IncludedRows
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import Preprocessing, ValueRules
from exactring.datasets.stored_exclusions import (
    VARIANT_KINDS,
    StoredExclusion,
    StoredExclusions,
    list_dataset_items,
    merge_exclusions,
    subtract_items,
)
from exactring.datasets.stored_lineage import CellHashes
from exactring.datasets.stored_notation import ExclusionReading
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.rebuild.blank_rows import (
    BlankedColumns,
    UnselectedRecord,
    find_first_unselected,
    list_classes,
)
from exactring.ingest.rebuild.claims import build_retained_error, build_unerased_error
from exactring.ingest.rebuild.exclusion_options import RecordedFilter
from exactring.ingest.rebuild.pairing import Pairing
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.values.text import list_distinct_cells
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
        filters: Sequence[RecordedFilter],
        excluded: ExcludedRecords,
        skipped: ExcludedRecords,
        are_rows_deleted: bool,
        unattributed_columns: Collection[str],
        point_range_columns: Collection[str],
        recorded_rows: Int64Array,
        readings: Mapping[str, ExclusionReading],
        preprocessing: Preprocessing,
        check_sidecars: Callable[[Path], None],
    ) -> None:
        """excluded has the records that `prepare` excluded, and skipped also those of the job.

        On unattributed_columns, any of exclusions may be the job's, not only its job_items. On
        point_range_columns, a stored value may have been applied as a range, without its variants.
        recorded_rows has the merged ranges of --exclude-rows. preprocessing is that of the bundle's
        manifest. check_sidecars receives the directory of the rebuilt dataset.
        """
        self._preprocessing, self._check_sidecars = preprocessing, check_sidecars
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
        self._filters = [(normalize_name(item.column), item.value_count) for item in filters]
        self._unrecorded_columns = {name for name, _ in self._filters} - {*self._stored_columns}
        self._unrecorded_columns |= {
            normalize_name(item.column) for item in exclusions.items if item.kind == "unrecorded"
        }
        self.column_names = sorted({*self._stored_columns, *self._unrecorded_columns})
        self.unchecked_columns = {*self._unrecorded_columns}
        self.is_finished = False  # if so, a later error concerns the output and not the rows
        self._selectors: dict[tuple[str, bool], RowSelector] = {}
        self._excluded_selectors: dict[str, RowSelector] = {}  # by column
        self._matchers: dict[str, dict[StoredExclusion, StoredMatcher]] = {}  # by column
        self.unapplied_items: set[StoredExclusion] = set()
        self._applied_items: set[StoredExclusion] = set()  # that select an excluded cell
        self._unapplied_records: set[tuple[int, str]] = set()  # of unapplied_items, with the column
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
        self.variant_records: set[tuple[int, str]] = set()  # trained ones, with such a column
        self._recorded_rows, self._readings = recorded_rows, readings
        self.unselected_records: set[tuple[UnselectedRecord, str]] = set()  # with the source name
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
            if column in self._point_range_columns and is_selected.any():
                is_variant = is_selected & ~self._match_exact_cells(chunk, column, rules)
                for offset in offsets[is_variant & is_trained][:1]:
                    self.variant_records.add((start + int(offset), column))
                is_selected &= ~is_variant
            is_job_only = is_selected & ~is_trained
            if is_released and column in self._unattributed_columns and is_job_only.any():
                self.unapplied_items.update(self._find_items(chunk, column, rules, is_job_only))
                self._unapplied_records.add((start + int(offsets[is_job_only][0]), column))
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
        start, stop = chunk.first_index, chunk.first_index + chunk.row_count
        for name in {*self._unattributed_columns} & {*self._stored_columns}:
            with suppress(InputError):
                self._applied_items.update(self._find_items(chunk, name, rules, is_excluded))
        is_unselected = is_excluded & ~convert_ranges_to_mask(self._recorded_rows, start, stop)
        for name in self._unrecorded_columns:  # unknown values select all equal cells, or none
            _, codes = list_distinct_cells(chunk.get_column(name, rules))
            is_unselected &= np.isin(codes, codes[~is_excluded])
        for name in self._stored_columns:
            if is_unselected.any():  # all rows, because the others show whether a cell is rounded
                is_unselected &= ~self._match_excluded_rows(chunk, name, rules)
        rows = np.flatnonzero(is_unselected)
        for name in self._stored_columns:
            with suppress(InputError):
                if len(rows) > 0:
                    column = chunk.take_rows(rows).get_column(name, rules)
                    items = [item for item in self._items if item.column == name]
                    rows = rows[~match_in_other_notations(column, items, self._readings.get(name))]
        # The options may omit the label and its values, and then inherit them.
        label, classes = self._preprocessing.label, list_classes(self._preprocessing)
        columns = BlankedColumns(self.column_names, label, classes)
        if record := find_first_unselected(chunk, rows, start, rules, columns):
            self.unselected_records.add((record, chunk.source_name))

    def _match_excluded_rows(self, chunk: Chunk, name: str, rules: ValueRules) -> Mask:
        """Unlike _match_rows, it also finds the variants that only reader version 4 selects."""
        if name not in self._excluded_selectors:
            selector = RowSelector(
                self._options, rules, [x for x in self._items if x.column == name]
            )
            selector.read_filters(chunk.notation)
            self._excluded_selectors[name] = selector
        with suppress(InputError):  # the excluded rows may have invalid cells
            return self._excluded_selectors[name].match_excluded(replace(chunk, summaries={}))
        return np.zeros(chunk.row_count, np.bool_)

    def finish_checks(self, directory: Path) -> None:
        self.is_finished = True
        filter_columns = {name for name, count in self._filters if count != 0}
        for index, column in sorted(self._unapplied_records):
            is_stored = column in filter_columns and column not in self._unrecorded_columns
            if is_stored and not self._list_remaining_items(column):
                self._job_only_records.add((index, column))
        if self._may_have_job_values:
            self._add_job_values(directory)
        for column, bitmaps in sorted(self._job_matches.items()):
            if bitmaps:
                self._check_job_matches(directory, column, bitmaps)
        for column in sorted({item.column for item in self._job_items}):
            for start, is_match in match_stored_keys(directory, column, self._job_items):
                is_skipped = self._skipped.build_mask(start, start + len(is_match))
                self._add_retained_record(column, start, is_match & ~is_skipped)
        for index, column in sorted(self._retained_records):
            raise build_retained_error(column, index, is_skipped=False)
        for index, column in sorted(self._job_only_records):
            raise build_retained_error(column, index, is_skipped=True)
        altered_names = self._visited_names - self._editable_names
        for record, source, is_identical, _ in self._pairing:
            if source and not is_identical and source.name in altered_names:
                raise build_unerased_error(source, record.sha256)
        self._check_sidecars(directory)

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

    def _list_remaining_items(
        self, name: str, removed: Sequence[StoredExclusion] = ()
    ) -> list[StoredExclusion]:
        """Return the items of the column that `prepare` may have had, without removed."""
        items = subtract_items(self._items, [*self.unapplied_items, *removed])
        return [item for item in items if item.column == name and item.kind not in VARIANT_KINDS]

    def _add_job_values(self, directory: Path) -> None:
        """A job's value 1100 selects the key of the cell +1100, which `prepare` would keep.

        A value that may also be the dataset's stays, or its borrower would return a week later.
        """
        found = find_stored_key_values(directory, self._items, self._build_unattributed_mask)
        values = subtract_items(merge_exclusions(found), self._applied_items)
        for name in {item.column for item in values if self._options.preprocessing is None}:
            own = [item for item in values if item.column == name]
            remaining = (x for x in self._list_remaining_items(name, own) if x.kind == "text")
            value_count = sum(count or 0 for column, count in self._filters if column == name)
            if sum(len(item.digest_array) for item in remaining) >= value_count:
                self.unapplied_items.update(own)

    def _match_exact_cells(self, chunk: Chunk, name: str, rules: ValueRules) -> Mask:
        column, is_match = chunk.get_column(name, rules), np.zeros(chunk.row_count, np.bool_)
        for item in (x for x in self._items if x.column == name and x.kind not in VARIANT_KINDS):
            is_match |= match_valid_cells(column, StoredMatcher(item).match_rows)[0]
        return is_match

    def _find_items(
        self, chunk: Chunk, name: str, rules: ValueRules, is_selected: Mask
    ) -> list[StoredExclusion]:
        """Return the ranges and digests that select a cell of the rows is_selected."""
        if name not in self._matchers:
            self._matchers[name] = {x: StoredMatcher(x) for x in self._items if x.column == name}
        notation = chunk.notation.get_selection_notation().copy_without_history()
        column = replace(chunk, notation=notation, summaries={}).get_column(name, rules)
        column = column.take_rows(np.flatnonzero(is_selected))
        return list(find_selecting_items(column, self._matchers[name]))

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
        self, chunk: Chunk, column: str, rules: ValueRules, has_job_items: bool = True
    ) -> Mask:
        if (key := (column, has_job_items)) not in self._selectors:
            items = self._items if has_job_items else self._dataset_items
            items = [item for item in items if item.column == column]
            self._selectors[key] = RowSelector(self._options, rules, items)
        return ~self._selectors[key].select_rows(replace(chunk, summaries={})).is_included
