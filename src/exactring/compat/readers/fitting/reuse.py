"""Reusing the features of an earlier dataset, as a warm start needs."""

from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.lifting import ANY_COLUMN, carry_exclusions
from exactring.compat.readers.fitting.fit import FittedColumns
from exactring.compat.readers.fitting.passes import Passes
from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.fitting.schema import Schema
from exactring.compat.readers.fitting.vocabulary_update import VocabularyUpdater
from exactring.datasets.bundle_files import BundleFiles
from exactring.datasets.manifest import (
    RESERVED_CATEGORY_COUNT,
    ValueRules,
    get_vocabulary_name,
    read_vocabulary_file,
)
from exactring.datasets.stored_exclusions import (
    EXCLUSIONS_NAME,
    StoredExclusion,
    StoredExclusions,
    list_dataset_items,
    merge_exclusions,
    read_bundle_exclusions,
    read_bundle_lineage,
    read_dataset_exclusions,
)
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.datasets.stored_notation import (
    NOTATION_NAME,
    ExclusionReading,
    read_notation,
)
from exactring.errors import InputError
from exactring.ingest.encode.encoder import get_feature_kinds, read_vocabulary
from exactring.ingest.fit.vocabularies.key_counts import KeyCounter
from exactring.ingest.lineage import describe_filter
from exactring.ingest.options import (
    PrepareOptions,
    normalize_name,
)
from exactring.ingest.parent_files import ParentFiles
from exactring.job.arrays import Int64Array
from exactring.object_store import is_present
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably


class _JobExclusions(msgspec.Struct):
    exclusions: tuple[msgspec.Raw, ...] = ()


class StoredFeatures(ParentFiles):
    """The preprocessing of the dataset or bundle in directory."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        if self.manifest.format_version > 3:
            raise InputError(
                f"--preprocessing {directory} has format {self.manifest.format_version}, which "
                "contradicts an earlier --format-version or --reader-version"
            )
        self.notation = read_notation(self.directory)
        if self.manifest.format_version > 2 and not is_present(self.directory / NOTATION_NAME):
            raise InputError(
                f"--preprocessing {directory} has no {NOTATION_NAME}, which says how its keys and "
                "exclusions are read; pass a complete dataset or bundle"
            )

    def adopt_options(self, options: PrepareOptions, rules: ValueRules) -> PrepareOptions:
        """Refuse options that contradict the stored features, and default the others to theirs."""
        stored, format_version = self.preprocessing, self.manifest.format_version
        if options.format_version and (options.format_version == 1) != (format_version == 1):
            raise InputError(
                f"--format-version {options.format_version} contradicts --preprocessing "
                f"{self.directory}, which has format {format_version}"
            )
        if format_version == 1:  # the later formats encode records alike
            options = replace(options, format_version=1)
        return self.adopt_columns(options, rules, self.notation.date_rules or stored.rules)

    def list_exclusions(
        self, options: PrepareOptions, rules: ValueRules, reader_version: int
    ) -> StoredExclusions:
        """Return the stored exclusions by value that options do not lift, for reader_version."""
        if self.is_in_bundle:
            stored, repeated = self._read_bundle_exclusions(), set[str]()
        else:
            stored = read_dataset_exclusions(self.directory)
            repeated = self._list_repeated_columns(options, stored)
        if reader_version > 3 and self._has_unrecorded_format_1_exclusions(stored):
            unrecorded = StoredExclusion(column=ANY_COLUMN, kind="unrecorded")
            stored = StoredExclusions(items=merge_exclusions([*stored.items, unrecorded]))
        readings = self.notation.exclusion_readings or {}
        for name in sorted(
            readings.keys() - {normalize_name(item.column) for item in stored.items}
        ):
            raise InputError(
                f"--preprocessing {options.preprocessing} is incomplete: its exclusions on column "
                f"{name!r} are missing; restore the dataset's {EXCLUSIONS_NAME}"
            )
        # A job read its values by the kinds of the key columns.
        keys = {c.name: ExclusionReading(kind=c.kind) for c in self.manifest.key_columns if c.kind}
        notation = msgspec.structs.replace(self.notation, exclusion_readings=keys | readings)
        lineage = self._read_lineage()
        stored_version = lineage.dialect.get("reader_version", 1) if lineage else 1
        is_released = stored_version in (1, 2, 3) and self.manifest.format_version < 3
        return carry_exclusions(
            stored, options, rules, notation, repeated, is_released, reader_version
        )

    def build_schema(self, data: PrepareInput) -> Schema:
        with self.explain_missing_columns(data.selector.column_names):
            return Schema(data, get_feature_kinds(self.preprocessing))

    def update_columns(self, passes: Passes, directory: Path, spill_path: Path) -> FittedColumns:
        """Write the vocabularies to directory, and count the records of passes."""
        data, stored, manifest = passes.data, self.preprocessing, self.manifest
        excluded_count = manifest.record_count - manifest.included_count
        is_unchecked = manifest.format_version == 1 and data.reader_version < 4
        if is_unchecked and excluded_count and not data.selector.column_names:
            data.warn(
                f"{self.directory} excludes {excluded_count} records, but format 1 does not say "
                "by which options; pass any exclusions by value once more"
            )
        if is_unchecked and self._has_unrecorded_job_exclusions():
            data.warn(
                f"the job of {self.directory.parent} has exclusions, but its release did not "
                "store their values; pass any exclusions by value once more"
            )
        if data.options.keep_vocabularies:
            return self._copy_columns(passes, directory)
        with closing(KeyCounter(spill_path)) as counter, data.pool.drain_on_error():
            updater = VocabularyUpdater(
                data,
                stored.categorical_columns,
                self.directory,
                counter,
                self.profile.split_histograms,
            )
            data.selector.inspect_excluded = updater.add_excluded
            if data.reader_version > 3:
                passes.check_chunk = updater.check_included
            try:
                record_count = passes.run_first_pass(updater.add_included, updater)
            finally:
                data.selector.inspect_excluded = None
            columns = updater.write_vocabularies(directory)
        return FittedColumns(record_count, stored.numeric_columns, columns)

    def map_categories(self, fitted: FittedColumns, directory: Path) -> Iterator[Int64Array]:
        """Yield for each vocabulary in directory the stored category of each of its own, or -1."""
        pairs = zip(self.preprocessing.categorical_columns, fitted.categorical_columns, strict=True)
        for index, (stored, column) in enumerate(pairs):
            name = get_vocabulary_name(index)
            positions = pc.index_in(
                read_vocabulary(directory / name, column),
                read_vocabulary(self.directory / name, stored),
            )
            categories = pc.add(positions, RESERVED_CATEGORY_COUNT).fill_null(-1)
            yield np.append(range(RESERVED_CATEGORY_COUNT), categories)

    def _read_bundle_exclusions(self) -> StoredExclusions:
        stored = read_bundle_exclusions(self.directory.parent)
        if self.manifest.format_version == 1 or not self._has_unrecorded_job_exclusions():
            return stored
        added = (StoredExclusion(column=name, kind="unrecorded") for name in self._list_key_names())
        return StoredExclusions(items=merge_exclusions([*stored.items, *added]))

    def _has_unrecorded_format_1_exclusions(self, stored: StoredExclusions) -> bool:
        manifest = self.manifest
        if manifest.format_version > 1:
            return False
        has_excluded_records = manifest.included_count < manifest.record_count
        if stored != StoredExclusions():
            return has_excluded_records and self._may_have_only_job_items(stored)
        return has_excluded_records or self._has_unrecorded_job_exclusions()

    def _may_have_only_job_items(self, stored: StoredExclusions) -> bool:
        """The bundles of earlier releases do not say which items are those of the job."""
        if not self.is_in_bundle or stored.lift_count or stored.lifted_columns:
            return False
        if stored.job_items:
            return not list_dataset_items(stored)
        are_keys = {item.column for item in stored.items} <= {*self._list_key_names()}
        return are_keys and self._has_job_exclusions()

    def _has_unrecorded_job_exclusions(self) -> bool:
        """The releases without reader versions kept only the indices of a job's exclusions."""
        if not (self.is_in_bundle and self.manifest.key_columns):
            return False
        lineage = read_bundle_lineage(self.directory.parent)
        if lineage.exclusions or (lineage.dataset and "reader_version" in lineage.dataset.dialect):
            return False
        return self._has_job_exclusions()

    def _has_job_exclusions(self) -> bool:
        directory = self.directory.parent
        try:
            job = msgspec.json.decode(
                BundleFiles(directory).read_file("job.json"), type=_JobExclusions
            )
        except DECODE_ERRORS as error:
            raise InputError(f"cannot read the job of {directory}: {error}") from error
        return bool(job.exclusions)

    def _list_repeated_columns(self, options: PrepareOptions, stored: StoredExclusions) -> set[str]:
        """Return the columns for which options has each filter that the lineage has a hash of."""
        lineage = read_dataset_lineage(self.directory)
        if lineage is None or all(item.kind != "unrecorded" for item in stored.items):
            return set()
        given = [describe_filter(item) for item in options.excluded_filters]
        given, recorded = (
            [item | {"column": normalize_name(str(item.get("column")))} for item in items]
            for items in (given, lineage.options.get("excluded_filters", ()))
        )
        absent = {str(item["column"]) for item in recorded if item not in given}
        return {str(item["column"]) for item in recorded} - absent

    def _copy_columns(self, passes: Passes, directory: Path) -> FittedColumns:
        stored = self.preprocessing
        for index, column in enumerate(stored.categorical_columns):
            name = get_vocabulary_name(index)
            content = read_vocabulary_file(self.directory / name, column)
            write_durably(directory / name, content)
        record_count = passes.run_first_pass(lambda rows: None, None)
        return FittedColumns(record_count, stored.numeric_columns, stored.categorical_columns)
