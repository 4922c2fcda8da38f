"""What all scans of one plan share, and how they parse the included rows of a chunk."""

import dataclasses
import functools
import itertools
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from exactring.ingest.features import CellObserver, FeatureParser, NumericKind
from exactring.ingest.fit.labels import LabelValues
from exactring.ingest.fit.vocabularies.stored import StoredVocabularies
from exactring.ingest.fit.weight_rounding import WeightRounding
from exactring.ingest.keys.plan import KeyPlan
from exactring.ingest.keys.selection import (
    Selection,
    format_selection,
    match_included_rows,
    select_rows,
)
from exactring.ingest.plan.new_input import refuse_ambiguous_categories
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.plan.selection_evidence import list_notations
from exactring.ingest.rebuild.blank_rows import BlankedColumns, UnselectedRecord
from exactring.ingest.rebuild.record_indices import (
    IncludedRecords,
    RecordLocator,
    restore_selection,
)
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.scan.target_parsing import TargetParser, TargetPlan
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.values.targets import parse_labels, round_weights, scale_weights
from exactring.job.arrays import UNIT_SAMPLE_WEIGHT


@dataclasses.dataclass(frozen=True, kw_only=True)
class ScanPlan:
    read_plan: ReadPlan
    key_plan: KeyPlan
    label_values: LabelValues  # of one binary label
    target_plan: TargetPlan | None = None  # of anything else
    vocabularies: StoredVocabularies | None  # those of --preprocessing
    scratch_directory: Path  # for files that no task needs from another
    locator: RecordLocator | None = None  # in a rebuild
    downloads_twice: bool = False  # after damage in transit, each range is confirmed at once

    @property
    def label(self) -> str:
        assert self.read_plan.label is not None
        return self.read_plan.label

    @functools.cached_property
    def numeric_kinds(self) -> dict[str, NumericKind]:
        return {name: kind for name, kind in self.read_plan.feature_kinds.items() if kind != "text"}

    @functools.cached_property
    def categorical_names(self) -> list[str]:
        return [name for name, kind in self.read_plan.feature_kinds.items() if kind == "text"]

    @functools.cached_property
    def min_record_count(self) -> int:
        return sum(split.row_count or 0 for split in self.read_plan.splits)

    def match_included_rows(self, chunk: Chunk) -> Mask:
        """Refuses no cell."""
        if self.locator is not None:
            return self.locator.match_included_rows(chunk)
        return match_included_rows(self.key_plan, self.read_plan.rules, chunk)

    def find_unselected_record(self, chunk: Chunk) -> UnselectedRecord | None:
        """In a rebuild, return the least excluded record that no recorded exclusion selects."""

        def match_rows(excluded: Chunk) -> Mask:
            # The excluded cells may have decided their own notation, and whether t is a Boolean.
            columns = (replace(item, has_flag_letters=True) for item in self.key_plan.columns)
            plans = self.key_plan, replace(self.key_plan, columns=(*columns,))
            notations = excluded.notation, *list_notations(self.read_plan)
            rules, is_included = self.read_plan.rules, np.ones(excluded.row_count, np.bool_)
            for plan, notation in itertools.product(plans, notations):
                if is_included.any():
                    rows = dataclasses.replace(excluded, notation=notation)
                    is_included &= match_included_rows(plan, rules, rows, is_rebuild=True)
            return is_included

        if self.locator is None:
            return None
        names = [x.name for x in self.key_plan.columns if x.compares_keys or x.excludes_missing]
        label = None if self.target_plan else self.label  # other targets may be missing
        targets = [name for name, _ in self.target_plan.list_parsers()] if self.target_plan else []
        blanked = BlankedColumns(names, label, self.locator.classes, targets)
        return self.locator.find_unselected_record(chunk, match_rows, self.read_plan.rules, blanked)

    def select_records(
        self, chunk: Chunk, refuses_cells: bool = True
    ) -> tuple[IncludedRecords, Selection]:
        """The selection has a row for each record, also for those that a rebuild's input lacks."""
        is_given = self.locator is not None or not refuses_cells
        is_included = self.match_included_rows(chunk) if is_given else None
        selection = select_rows(self.key_plan, self.read_plan.rules, chunk, is_included)
        return self._locate_records(chunk, selection)

    def restore_records(self, chunk: Chunk, is_included: Mask) -> tuple[IncludedRecords, Selection]:
        """Repeat select_records without its evidence. is_included is by row of chunk."""
        plans, is_rebuild = (self.key_plan, self.read_plan.rules), self.locator is not None
        return self._locate_records(chunk, format_selection(*plans, chunk, is_included, is_rebuild))

    def _locate_records(
        self, chunk: Chunk, selection: Selection
    ) -> tuple[IncludedRecords, Selection]:
        if self.locator is not None:
            records = self.locator.locate_records(chunk)
            return records, restore_selection(selection, records)
        included = chunk.take_rows(np.flatnonzero(selection.is_included))
        return IncludedRecords(included, chunk.first_index, selection.is_included), selection


class RowParser:
    """Also collects the labels' texts, and the rounding errors of the weights. Thread-safe."""

    def __init__(self, plan: ScanPlan) -> None:
        self._plan, self._rules = plan, plan.read_plan.rules
        self._parser = FeatureParser(plan.numeric_kinds, plan.categorical_names, self._rules)
        self.seen_labels, self.weight_rounding = set[str](), WeightRounding()
        self.targets = TargetParser(plan.target_plan or TargetPlan((), None, ()), self._rules)

    def parse_rows(
        self,
        records: IncludedRecords,
        selection: Selection,
        observer: CellObserver | None = None,
    ) -> ParsedRows:
        plan, rules, chunk = self._plan, self._rules, records.chunk
        labels, outcomes = np.zeros(chunk.row_count, np.uint8), list[np.ndarray]()
        if plan.target_plan is None:
            labels, texts = parse_labels(chunk.get_column(plan.label, rules), *plan.label_values)
            self.seen_labels.update(texts)
        weights = np.full(len(labels), UNIT_SAMPLE_WEIGHT, np.int32)
        if plan.read_plan.weight is not None:
            scaled = scale_weights(chunk.get_column(plan.read_plan.weight, rules))
            self.weight_rounding.add_weights(scaled, labels)
            weights[:] = round_weights(scaled)
        targets: np.ndarray = labels
        if plan.target_plan is not None:
            targets, outcomes = self.targets.parse_chunk(chunk, weights)
        features = self._parser.parse_chunk(chunk, observer)
        if plan.vocabularies is not None:
            find_categories = plan.vocabularies.find_categories
            refuse_ambiguous_categories(chunk, plan.categorical_names, rules, find_categories)
        is_included, keys = selection.is_included, selection.keys
        return ParsedRows(
            records.first_index, is_included, features, targets, weights, keys, outcomes
        )
