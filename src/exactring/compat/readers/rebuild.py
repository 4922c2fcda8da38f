"""The attempts to rebuild a dataset of formats 2 and 3, whose lineage has no counts of rows."""

import itertools
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

import msgspec

from exactring.compat.readers.lineage_checks import LineageChecker
from exactring.compat.readers.original import ExcludedRowForm, OriginalDataset
from exactring.compat.readers.schema_conversion import convert_notation
from exactring.datasets.manifest import Manifest
from exactring.datasets.stored_exclusions import StoredExclusions, list_dataset_items
from exactring.datasets.stored_lineage import DatasetLineage
from exactring.datasets.stored_notation import NOTATION_NAME, StoredNotation, read_notation
from exactring.datasets.stored_schema import StoredSchema
from exactring.errors import MismatchError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.rebuild.blank_rows import UnselectedRecord
from exactring.ingest.rebuild.claims import (
    Claims,
    FalseLineageError,
    count_rows,
    describe_substitute,
    describe_unchecked_column,
    describe_unrecorded_exclusion,
    describe_unselected_records,
    keep_blank_rows,
    list_dialects,
)
from exactring.ingest.rebuild.exclusion_options import (
    copy_exclusion_options,
    decode_exclusion_options,
)
from exactring.ingest.rebuild.pairing import PairedSource, Pairing
from exactring.ingest.rebuild.sidecars import compare_sidecars, compare_training_files

# A lineage without these keys is from reader version 1, and each of its lines was a record.
_UNVERSIONED_DIALECT = {"reader_version": 1, "footer_rows": 0}


def upgrade_lineage(lineage: DatasetLineage, manifest: Manifest) -> DatasetLineage:
    """Return lineage with the options as this release would record them."""
    options = dict(lineage.options)
    # Earlier releases stored a NumPy number as its text, which is inexact for a float32.
    if isinstance(options.get("weight_scale"), str):
        options["weight_scale"] = manifest.preprocessing.rules.weight_scale or 1.0
    dialect = _UNVERSIONED_DIALECT | lineage.dialect
    return msgspec.structs.replace(lineage, options=options, dialect=dialect)


class FrozenVerifier:
    """One attempt, in which the files have this form. notation replaces the one that they show."""

    def __init__(
        self,
        claims: Claims,
        pairing: Pairing,
        form: ExcludedRowForm,
        notation: StoredNotation | None,
    ) -> None:
        self.claims, self._pairing = claims, pairing
        self._sidecar_warnings: list[str] = []
        self._package_omissions: list[str] = []
        # Before reader version 4 a bundle had no job_items, so its job may have any item on a key.
        self._unattributed_columns = {
            key.name
            for key in claims.manifest.key_columns
            if claims.has_job_exclusions and not key.kind and claims.dialect.reader_version < 4
        }
        stored, exclusions = read_notation(claims.directory), self._remove_job_items()
        self._checker = checker = LineageChecker(
            pairing,
            claims.options,
            claims.exclusions,
            decode_exclusion_options(claims.lineage).excluded_filters,
            claims.excluded,
            claims.skipped,
            form == "absent",
            self._unattributed_columns,
            self._list_point_range_columns(),
            decode_exclusion_options(claims.lineage).merge_rows(),
            stored.exclusion_readings or {},
            claims.manifest.preprocessing,
            self._check_sidecars,
        )
        readings = stored.cell_readings or None, stored.exclusion_readings or None
        self.original = OriginalDataset(
            claims.lineage.dataset_hash,
            claims.excluded,
            exclusions,
            checker,
            self._complete_lineage,
            {key.name: key.kind for key in claims.manifest.key_columns if key.kind},
            form,
            notation,
            *readings,
        )

    @property
    def is_finished(self) -> bool:
        return self._checker.is_finished

    def list_omissions(self) -> list[str]:
        """Describe the input that the dataset lacks, although its lineage does not say so."""
        return [
            describe_unrecorded_exclusion(item.record.name, row.record_index, not item.is_identical)
            for item, row in self._list_unselected_records()
            if not row.is_blank or (item.is_identical and not _may_be_erased(self.claims))
        ] + self._package_omissions

    def list_warnings(self) -> list[str]:
        """Return what a success does not prove."""
        checker, edited = self._checker, (item for item in self._pairing if not item.is_identical)
        warnings = [describe_substitute(item, self._describe_rows(item)) for item in edited]
        warnings += (
            describe_unselected_records(item.record.name, row.record_index)
            for item, row in self._list_unselected_records()
            if item.is_identical
        )
        warnings += map(describe_unchecked_column, sorted(checker.unchecked_columns))
        warnings += [
            f"an exclusion on column {name!r} would select record {index} in `prepare`, but not as "
            "a job compares the dataset's keys; that record is not excluded"
            for name, index in checker.missed_records.items()
        ]
        warnings += [
            f"an excluded value of column {name!r} selects record {index}, but may have been "
            "given as a range, which selects no variants; that record is not excluded"
            for name, index in {x: i for i, x in sorted(checker.variant_records)[::-1]}.items()
        ]
        return warnings + self._sidecar_warnings

    def _check_sidecars(self, directory: Path) -> None:
        """A difference is an omission, so that the job of an earlier release still replays."""

        def load_schema(path: Path) -> StoredSchema:
            schema = convert_notation(notation := read_notation(path), self.claims.manifest)
            follows_formats = bool(notation.follows_date_formats)
            return msgspec.structs.replace(schema, follows_date_formats=follows_formats)

        self._package_omissions = compare_training_files(self.claims)
        try:
            self._sidecar_warnings = compare_sidecars(
                self.claims, self._pairing, directory, NOTATION_NAME, load_schema
            )
        except FalseLineageError as error:
            self._package_omissions.append(str(error))

    def _list_unselected_records(self) -> list[tuple[PairedSource, UnselectedRecord]]:
        """Return the least such record of each file."""
        rows = {name: row for row, name in sorted(self._checker.unselected_records, reverse=True)}
        return [
            (x, rows[x.source.name]) for x in self._pairing if x.source and x.source.name in rows
        ]

    def _complete_lineage(self, lineage: DatasetLineage) -> DatasetLineage:
        """Without the original's exclusion options, the rebuilt dataset would fail its audit."""
        is_erased = _may_be_erased(self.claims) or not all(x.is_identical for x in self._pairing)
        sources = [msgspec.structs.replace(x, is_substitute=is_erased) for x in lineage.sources]
        options = lineage.options | copy_exclusion_options(self.claims.lineage)
        return msgspec.structs.replace(lineage, sources=sources, options=options)

    def _describe_rows(self, item: PairedSource) -> str:
        if item.source and (names := self._checker.unproved_columns.get(item.source.name)):
            return (
                f"gives the same encoded records, but the columns {names} were edited, or "
                "converted by the tool that saved it"
            )
        if (hashes := item.record.cell_hashes) and hashes.has_unused:
            return "has other bytes, and the same included records"
        return "has other bytes, and gives the same encoded records"

    def _list_point_range_columns(self) -> set[str]:
        """Reader version 3 applied a range like AB..AB as a range, but stored it as a value."""
        items = self.claims.exclusions.items
        if self.claims.dialect.reader_version > 3:
            return set()
        if self.claims.options.preprocessing is None and _is_rebuilt(
            self.claims
        ):  # its filters are unknown
            return {item.column for item in items}
        filters = decode_exclusion_options(self.claims.lineage).excluded_filters
        counts = Counter(normalize_name(x.column) for x in filters if x.value_count is None)
        if self.claims.options.preprocessing is not None:  # the stored ranges may be carried
            return set(counts)
        return set(counts - Counter(item.column for item in items if item.kind == "range"))

    def _remove_job_items(self) -> StoredExclusions:
        """Return those of the bundle's exclusions that its dataset had.

        A cold start had exclusions only on the columns of its filters.
        """
        items, recorded = (
            list_dataset_items(self.claims.exclusions),
            decode_exclusion_options(self.claims.lineage),
        )
        if self.claims.options.preprocessing is None and not _is_rebuilt(self.claims):
            filter_columns = {normalize_name(item.column) for item in recorded.excluded_filters}
            job_columns = self._unattributed_columns - filter_columns
            items = tuple(item for item in items if item.column not in job_columns)
        return msgspec.structs.replace(self.claims.exclusions, items=items, job_items=msgspec.UNSET)


def list_frozen_attempts(
    claims: Claims, pairing: Pairing, worker_count: int | None
) -> Iterator[tuple[Dialect, FrozenVerifier]]:
    """Yield each way to read the files of pairing."""
    forms: list[ExcludedRowForm] = ["unchanged"]
    notations: list[StoredNotation | None] = [None]
    if not all(item.is_identical for item in pairing) or _may_be_erased(claims):
        forms, stored = (
            _list_row_forms(claims, pairing, worker_count),
            read_notation(claims.directory),
        )
        if stored.date_orders or stored.decimal_mark == ",":  # erased records may have shown it
            notations.append(stored)
    if claims.options.preprocessing is not None:
        notations += _list_parent_notations(claims)
    for dialect, notation, form in itertools.product(
        list_dialects(claims, pairing), notations, forms
    ):
        verifier = FrozenVerifier(claims, pairing, form, notation)
        yield keep_blank_rows(dialect) if form == "blank" else dialect, verifier


def _list_parent_notations(claims: Claims) -> list[StoredNotation]:
    """Return the bundle's notation without the marks that its parent lacked, if it has any.

    The bundle stands in for that parent. A key file follows a stored text mark, and then records
    it in key_marks. So a text mark that is not there may be new, and must not decide the keys.
    """
    stored = read_notation(claims.directory)
    key_marks, text_marks = stored.key_marks or {}, dict(stored.text_marks or {})
    for name in text_marks.keys() & {key.name for key in claims.manifest.key_columns}:
        shapes = key_marks.get(name, {})
        text_marks[name] = {shape: x for shape, x in text_marks[name].items() if shape in shapes}
    is_changed = text_marks != (stored.text_marks or {})
    return [msgspec.structs.replace(stored, text_marks=text_marks)] * is_changed


def _list_row_forms(
    claims: Claims, pairing: Pairing, worker_count: int | None
) -> list[ExcludedRowForm]:
    """Return the forms that fit the count of rows. Raises MismatchError if none does."""
    sources, records = [item.source for item in pairing if item.source], claims.excluded
    count, padded_count = (sum(count_rows(claims, sources, x, worker_count)) for x in (False, True))
    counts = count, padded_count, count + records.record_count - records.included_count
    fits = (item == records.record_count for item in counts)
    if not (forms := list(itertools.compress(get_args(ExcludedRowForm), fits))):
        raise MismatchError(
            f"the files have {count} rows, but the dataset has {records.record_count} records, of "
            f"which `prepare` excluded {records.record_count - records.included_count}; the files "
            "must keep each included record, and either all or none of the excluded rows"
        )
    return forms


def _may_be_erased(claims: Claims) -> bool:
    """The recorded files of a dataset from `rebuild` may already have been erased."""
    return _is_rebuilt(claims) or any(item.is_substitute for item in claims.lineage.sources)


def _is_rebuilt(claims: Claims) -> bool:
    """A lineage from an earlier release's `rebuild` names no exclusion for its excluded records."""
    recorded = decode_exclusion_options(claims.lineage)
    has_excluded_records = claims.excluded.included_count < claims.excluded.record_count
    return has_excluded_records and not (recorded.excluded_filters or recorded.excluded_rows)
