"""The rows of a chunk that `prepare` does not exclude."""

from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from exactring.compat.readers.exclusions.option_values import FilterNotation
from exactring.compat.readers.exclusions.row_filter import RowFilter, match_in_any_notation
from exactring.compat.readers.original import (
    IncludedRows,
    OriginalDataset,
    restore_indices,
)
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import (
    EXCLUSIONS_NAME,
    StoredExclusion,
    StoredExclusions,
    encode_exclusions,
    subtract_items,
)
from exactring.datasets.stored_notation import CellReading, ExclusionReading
from exactring.errors import MismatchError
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.values.notation import FixedNotation, Notation
from exactring.numerics.sampling.ranges import convert_ranges_to_mask, merge_ranges
from exactring.system.files import write_durably


class RowSelector:
    """Cells of excluded rows are never interpreted, so they may be invalid.

    carried are the exclusions of an earlier dataset, which apply besides those of options. lifted
    records what --lift-exclusion removed from them. The filters of options need read_filters.
    """

    STATE_FIELDS = ("row_filter",)

    def __init__(
        self,
        options: PrepareOptions,
        rules: ValueRules,
        carried: Sequence[StoredExclusion] = (),
        original: OriginalDataset | None = None,
        lifted: StoredExclusions | None = None,
    ) -> None:
        self._rules, self._original, self._carried = rules, original, carried
        self._filters, self._lifted = options.excluded_filters, lifted or StoredExclusions()
        self._excluded_ranges = merge_ranges(options.excluded_rows)
        self._filter_notations = [
            (normalize_name(item.column), FilterNotation(item, rules)) for item in self._filters
        ]
        self._key_names = key_names = {*map(normalize_name, options.keys)}
        self.row_filter = RowFilter([], [], () if self._filters else carried, rules, 3, key_names)
        self._reader_version = 3  # that of row_filter
        self._notations: list[FixedNotation | None] = []  # of the filters in row_filter
        self._assumed_filters: list[RowFilter] = []
        names = [name for name, _ in self._filter_notations] + [item.column for item in carried]
        self.column_names = list(dict.fromkeys(names))  # that the exclusions read
        # The exclusions can hide a cell from the inference, although they finally include it.
        self.original_key_kinds = {} if original is None else original.key_kinds
        self.keeps_blank_rows = original is not None and original.row_form == "blank"
        self.has_excluded_rows = bool(names or len(options.excluded_rows))
        # Format 1 repeats the files of the first release.
        self._stores_exclusions = options.format_version != 1 or options.preprocessing is not None
        if original is not None:
            self.column_names = original.checker.column_names
            records = original.excluded_records
            is_complete = records.included_count == records.record_count
            self.has_excluded_rows = not is_complete and original.row_form != "absent"
        # If set, it receives the excluded rows of each chunk, on any thread.
        self.inspect_excluded: Callable[[Chunk], None] | None = None

    def read_filters(self, notation: Notation) -> None:
        """Read the values of the options in notation, that of the first file, with its kinds."""
        self._assumed_filters, notation = [], notation.get_selection_notation()
        reading = self._find_notations(notation), get_frozen_notation(notation).reader_version
        if reading != (self._notations, self._reader_version):
            self.row_filter = self._build_filter(notation)
            self._notations, self._reader_version = reading
        self.row_filter.record_readings(notation)

    def describe_readings(self, notation: Notation) -> dict[str, ExclusionReading]:
        """Return how the exclusions read their columns in the first file."""
        notation = notation.get_selection_notation()
        marks = {
            name: item.number_format.decimal_mark
            for (name, source), item in zip(self._filter_notations, self._notations, strict=True)
            if item and source.needs_mark
        }
        names = [item.column for item in self.row_filter.list_items()]
        stored: dict[str, ExclusionReading] = {}
        if self._original is not None:
            stored = self._original.exclusion_readings or {}
            names = [normalize_name(item.column) for item in self._original.exclusions.items]
        return {
            name: stored.get(name)
            or ExclusionReading(kind=notation.get_kind(name), decimal_mark=marks.get(name))
            for name in (names if get_frozen_notation(notation).reader_version > 3 else ())
        }

    def get_original_readings(self) -> dict[str, tuple[CellReading, ...]] | None:
        return None if self._original is None else self._original.cell_readings

    def select_rows(self, chunk: Chunk) -> IncludedRows:
        rows = self._find_included_rows(chunk)
        if self._original is not None:
            self._original.checker.check_rows(rows, self._rules)
        return rows

    def _find_included_rows(self, chunk: Chunk) -> IncludedRows:
        if self._original is not None and self._original.row_form == "absent":
            return restore_indices(chunk, self._original.excluded_records)
        is_included = ~self.match_excluded(chunk, checks_cells=True)
        if self._original is not None and not is_included.all():
            self._original.checker.check_excluded_rows(chunk, ~is_included, self._rules)
        if self.inspect_excluded is not None and not is_included.all():
            self.inspect_excluded(chunk.take_rows(np.flatnonzero(~is_included)))
        chunk = chunk.take_rows(np.flatnonzero(is_included))
        chunk.refuse_footer()
        return IncludedRows(chunk, is_included)

    def describe_misses(self) -> list[str]:
        """Describe the exclusions that have values, or a range, without a matching record.

        Also name the variants of excluded keys, and each carried range without a maximum, which
        may cover all the newest records.
        """
        return self.row_filter.describe_misses() + [
            f"the exclusion {item.column}={item.minimum}.. of --preprocessing still applies; pass "
            "it to --lift-exclusion if it only held out records for validation"
            for item in self._carried
            if item.kind == "range" and item.maximum is None
        ]

    def finish_dataset(self, dataset_hash: str, directory: Path) -> None:
        """Check the hash against the original's, and write the exclusions to directory."""
        if self._original is not None and dataset_hash != self._original.dataset_hash:
            raise MismatchError(
                f"the rows have dataset hash {dataset_hash}, but the bundle has "
                f"{self._original.dataset_hash}"
            )
        if self._original is not None:
            self._original.checker.finish_checks(directory)
        if self._original is not None:
            exclusions = self._original.exclusions
            items = subtract_items(exclusions.items, self._original.checker.unapplied_items)
            exclusions = msgspec.structs.replace(exclusions, items=items)
        else:
            exclusions = msgspec.structs.replace(self._lifted, items=self.row_filter.list_items())
        if exclusions != StoredExclusions() and (self._stores_exclusions or self._original):
            write_durably(directory / EXCLUSIONS_NAME, encode_exclusions(exclusions))

    def match_excluded(self, chunk: Chunk, checks_cells: bool = False) -> Mask:
        is_excluded = self._match_indices(chunk)
        if self._original is not None or not self.column_names:
            return is_excluded
        selection = chunk.notation.get_selection_notation()
        for (name, source), expected in zip(self._filter_notations, self._notations, strict=True):
            if checks_cells and expected is not None:
                source.check_notation(selection, name, expected, chunk.source_name)
        return self.row_filter.match_rows(chunk, is_excluded, checks_cells)

    def match_in_any_notation(
        self, chunk: Chunk, notations: Sequence[Notation]
    ) -> tuple[Mask, dict[str, Mask]]:
        """Return the rows that are excluded whichever of notations applies.

        Also return, by column, those of them that need one notation for the cell that selects them.
        """
        filters = self._assumed_filters = self._assumed_filters or [
            self._build_filter(item) for item in notations
        ]
        is_match, dependent = match_in_any_notation(chunk, self._rules, filters, notations)
        is_listed = self._match_indices(chunk)
        is_excluded: Mask = np.logical_or.reduce([is_listed, is_match, *dependent.values()])
        return is_excluded, {name: mask & ~is_listed for name, mask in dependent.items()}

    def _match_indices(self, chunk: Chunk) -> Mask:
        start, stop = chunk.first_index, chunk.first_index + chunk.row_count
        if self._original is not None:
            return self._original.excluded_records.build_mask(start, stop)
        return convert_ranges_to_mask(self._excluded_ranges, start, stop)

    def _build_filter(self, notation: Notation) -> RowFilter:
        notations, version = (
            self._find_notations(notation),
            get_frozen_notation(notation).reader_version,
        )
        return RowFilter(
            self._filters, notations, self._carried, self._rules, version, self._key_names
        )

    def _find_notations(self, notation: Notation) -> list[FixedNotation | None]:
        return [
            source.find_notation(notation, name)
            if get_frozen_notation(notation).reader_version > 3
            else None
            for name, source in self._filter_notations
        ]
