"""`rebuild`: a bundle's dataset from its source files."""

import dataclasses
import itertools
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec

from exactring.audit.lineage import (
    check_excluded_rows,
    decode_exclusion_options,
    decode_lineage,
    read_excluded_records,
)
from exactring.audit.lineage_checks import FalseLineageError, LineageChecker
from exactring.audit.source_pairing import MAX_PAIRING_COUNT, PairedSource, Pairing, SourceMatcher
from exactring.compat.dispatch import prepare_dataset
from exactring.datasets.manifest import Manifest, read_manifest
from exactring.datasets.stored_exclusions import (
    StoredExclusions,
    list_dataset_items,
    read_bundle_exclusions,
)
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage, SourceRecord
from exactring.datasets.stored_notation import StoredNotation, read_notation
from exactring.errors import InputError, MismatchError
from exactring.ingest.dataset_output import check_dataset_output
from exactring.ingest.options import Dialect, PrepareOptions, normalize_name
from exactring.ingest.original import ExcludedRowForm, OriginalDataset
from exactring.ingest.sources.binary_uuids import has_byte_column
from exactring.ingest.sources.listing import Inputs
from exactring.object_store import parse_path
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle

# A lineage without these keys is from reader version 1, and each of its lines was a record.
_UNVERSIONED_DIALECT = {"reader_version": 1, "footer_rows": 0}


class RebuildResult(NamedTuple):
    dataset_hash: str
    manifest: Manifest
    unmatched_sources: list[str]  # recorded files whose SHA-256 no input has
    warnings: list[str]  # what the success does not prove


def rebuild_dataset(
    bundle_directory: Path, inputs: Inputs, output_directory: Path, worker_count: int | None = None
) -> RebuildResult:
    """Repeat the `prepare` of the bundle's lineage, on the files of inputs that have its hashes.

    A file in which excluded records were blanked or deleted has another hash. It stands in for the
    original if the dataset hash, which proves the encoding of all other records, is the same.
    """
    bundle = Bundle(bundle_directory)
    lineage = _read_dataset_lineage(bundle)
    check_dataset_output(parse_path(output_directory))  # its error must not count as a mismatch
    builder = _DatasetBuilder(bundle, lineage, output_directory, worker_count)
    is_editable = bundle.job.data.included_count < bundle.job.data.record_count
    matcher, messages = SourceMatcher(lineage.sources, inputs, is_editable), []
    for pairing in matcher.list_pairings():
        edited = [item.record for item in pairing if not item.is_identical]
        if edited and not (is_editable and any(item.source for item in pairing)):
            messages.append(_describe_absent(lineage, edited))
            continue
        errors: list[Exception] = []
        readings = itertools.product(builder.list_dialects(pairing), builder.list_readings(pairing))
        for dialect, (form, notation) in readings:
            try:
                return builder.build_dataset(pairing, dialect, form, notation)
            except (InputError, MismatchError) as error:
                is_unreadable = isinstance(error.__cause__, OSError | NotImplementedError)
                if isinstance(error, FalseLineageError) or is_unreadable:
                    raise
                if isinstance(error, InputError) and builder.checker.is_finished:
                    raise
                errors.append(error)
                # An attempt with the right dataset hash names the cause best.
                index = 0 if builder.checker.is_finished else len(messages)
                messages.insert(index, _describe_failure(lineage, edited, error))
        if isinstance(errors[0], InputError) and not edited:
            raise errors[0]
    if not matcher.is_exhaustive:
        raise InputError(
            f"the inputs can stand for the source files in more than {MAX_PAIRING_COUNT} ways, "
            f"and the first {MAX_PAIRING_COUNT} fail; name only the partitions of the dataset. "
            f"The first: {messages[0]}"
        )
    raise MismatchError(messages[0])


class _DatasetBuilder:
    def __init__(
        self, bundle: Bundle, lineage: DatasetLineage, directory: Path, worker_count: int | None
    ) -> None:
        self._bundle, self._lineage = bundle, lineage
        self._directory, self._worker_count = directory, worker_count
        self._options, self._dialect = _decode_options(bundle, lineage)
        self._exclusions = read_bundle_exclusions(bundle.directory)
        keys = read_manifest(bundle.directory / PREPROCESSING_NAME).key_columns
        # A bundle of an earlier release has no job_items, so its job may have any item on a key.
        self._unattributed_columns = {
            key.name for key in keys if bundle.job.exclusions and not key.kind
        }
        self._excluded = read_excluded_records(bundle, 0)
        self._skipped = read_excluded_records(bundle)

    def list_dialects(self, pairing: Pairing) -> list[Dialect]:
        """Polars saves a UUID as plain bytes, so the dataset hash decides how those are read."""
        sources = [item.source for item in pairing if item.source and not item.is_identical]
        if self._dialect.reads_bytes_as_uuids or not any(map(has_byte_column, sources)):
            return [self._dialect]
        return [self._dialect, dataclasses.replace(self._dialect, reads_bytes_as_uuids=True)]

    def list_readings(
        self, pairing: Pairing
    ) -> Iterator[tuple[ExcludedRowForm, StoredNotation | None]]:
        # The recorded files of a dataset from `rebuild` may already have been erased.
        if all(item.is_identical for item in pairing) and not self._is_rebuilt():
            yield "unchanged", None
            return
        forms = get_args(ExcludedRowForm) if all(item.source for item in pairing) else ("absent",)
        yield from ((form, None) for form in forms)
        notation = read_notation(self._bundle.directory / PREPROCESSING_NAME)
        if notation.date_orders or notation.decimal_mark == ",":  # erased records may have shown it
            yield from ((form, notation) for form in forms)

    def build_dataset(
        self,
        pairing: Pairing,
        dialect: Dialect,
        form: ExcludedRowForm,
        notation: StoredNotation | None,
    ) -> RebuildResult:
        lineage, options = self._lineage, self._options
        if form == "blank":  # a last record with only its identifier looks like a note
            dialect = dataclasses.replace(dialect, keeps_padded_notes=True)
        columns = [item.column for item in decode_exclusion_options(lineage).excluded_filters]
        checker = self.checker = LineageChecker(
            pairing,
            options,
            self._exclusions,
            columns,
            self._excluded,
            self._skipped,
            form == "absent",
            self._unattributed_columns,
            self._list_point_range_columns(),
        )
        exclusions = self._remove_job_items()
        stored = read_notation(self._bundle.directory / PREPROCESSING_NAME)
        readings = stored.cell_readings or None, stored.exclusion_readings or None
        original = OriginalDataset(
            lineage.dataset_hash, self._excluded, exclusions, checker, form, notation, *readings
        )
        sources = [item.source for item in pairing if item.source]
        result = prepare_dataset(
            sources,
            self._directory,
            options,
            dialect,
            self._worker_count,
            original,
            checker.check_cell_hashes,
        )
        edited = [item for item in pairing if not item.is_identical]
        warnings = [_describe_substitute(item, checker.unproved_columns) for item in edited]
        warnings += [
            f"the exclusions on column {name!r} were not checked: {LINEAGE_NAME} has no values "
            "that can be compared with its cells"
            for name in sorted(checker.unchecked_columns)
        ]
        warnings += [
            f"an exclusion on column {name!r} would select record {index} in `prepare`, but not as "
            "a job compares the dataset's keys; that record is not excluded"
            for name, index in checker.missed_records.items()
        ]
        warnings += [
            f"an excluded value of column {name!r} selects record {index}, but may have been "
            "given as a range, which selects no variants; that record is not excluded"
            for name, index in checker.variant_records.items()
        ]
        names = [item.record.name for item in edited]
        return RebuildResult(result.dataset_hash, result.manifest, names, warnings)

    def _list_point_range_columns(self) -> set[str]:
        """Reader version 3 applied a range like AB..AB as a range, but stored it as a value."""
        items = self._exclusions.items
        if self._dialect.reader_version > 3:
            return set()
        if self._options.preprocessing is None and self._is_rebuilt():  # its filters are unknown
            return {item.column for item in items}
        filters = decode_exclusion_options(self._lineage).excluded_filters
        counts = Counter(normalize_name(x.column) for x in filters if x.value_count is None)
        return set(counts - Counter(item.column for item in items if item.kind == "range"))

    def _is_rebuilt(self) -> bool:
        """The lineage of a dataset from `rebuild` names no exclusion for its excluded records."""
        recorded = decode_exclusion_options(self._lineage)
        has_excluded_records = self._excluded.included_count < self._excluded.record_count
        return has_excluded_records and not (recorded.excluded_filters or recorded.excluded_rows)

    def _remove_job_items(self) -> StoredExclusions:
        """Return those of the bundle's exclusions that its dataset had.

        A cold start had exclusions only on the columns of its filters.
        """
        items, recorded = (
            list_dataset_items(self._exclusions),
            decode_exclusion_options(self._lineage),
        )
        if self._options.preprocessing is None and not self._is_rebuilt():
            filter_columns = {normalize_name(item.column) for item in recorded.excluded_filters}
            job_columns = self._unattributed_columns - filter_columns
            items = tuple(item for item in items if item.column not in job_columns)
        return msgspec.structs.replace(self._exclusions, items=items, job_items=msgspec.UNSET)


def _read_dataset_lineage(bundle: Bundle) -> DatasetLineage:
    lineage = decode_lineage(bundle.read_lineage(), bundle.job).dataset
    if lineage is None:
        raise InputError(
            f"{bundle.directory} records no source files: its data is synthetic, or its dataset "
            f"had no {LINEAGE_NAME}; run `prepare` with the original options"
        )
    for record in lineage.sources:
        if record.sha256 is None:
            raise InputError(
                f"the dataset was prepared from {record.name!r} in memory, which has no file hash; "
                f"call api.prepare with the options of {LINEAGE_NAME}"
            )
    check_excluded_rows(bundle, lineage)
    return lineage


def _decode_options(bundle: Bundle, lineage: DatasetLineage) -> tuple[PrepareOptions, Dialect]:
    """The bundle has no excluded value, but its manifest has the records that they selected."""
    directory = bundle.directory / PREPROCESSING_NAME
    manifest = read_manifest(directory, lineage.dataset_hash)
    fields: dict[str, object] = lineage.options | {
        "excluded_filters": [],
        "excluded_rows": [],
        "lifted_exclusions": [],
        "format_version": manifest.format_version,
        # Features that the dataset reused are also the bundle's own, with their final keys.
        "keep_vocabularies": lineage.options.get("preprocessing") is not None,
    }
    # Earlier releases stored a NumPy number as its text, which is inexact for a float32.
    if isinstance(fields.get("weight_scale"), str):
        fields["weight_scale"] = manifest.preprocessing.rules.weight_scale or 1.0
    try:
        options = msgspec.convert(
            fields, PrepareOptions, strict=False, dec_hook=lambda *_: directory
        )
        dialect = msgspec.convert(_UNVERSIONED_DIALECT | lineage.dialect, Dialect, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"cannot repeat the options of {LINEAGE_NAME}: {error}") from error
    if unknown := (fields.keys() - vars(options)) | (lineage.dialect.keys() - vars(dialect)):
        raise InputError(f"{LINEAGE_NAME} has options that this release lacks: {sorted(unknown)}")
    return options, dialect


def _describe_substitute(item: PairedSource, unproved_columns: dict[str, list[str]]) -> str:
    start = (
        f"no input has SHA-256 {item.record.sha256} of {item.record.name!r}, so it is not proved"
    )
    if item.source is None:
        return f"{start}; the dataset includes none of its records"
    if names := unproved_columns.get(item.source.name):
        return (
            f"{start}; {item.source.name} gives the same encoded records, but the columns {names} "
            "were edited, or converted by the tool that saved it"
        )
    if (hashes := item.record.cell_hashes) and hashes.has_unused:
        return f"{start}; {item.source.name} has other bytes, and the same included records"
    return f"{start}; {item.source.name} has other bytes, and gives the same encoded records"


def _describe_failure(lineage: DatasetLineage, edited: list[SourceRecord], error: Exception) -> str:
    if not edited:
        return f"{error}; partitioned files must keep their NAME=VALUE directories"
    return (
        f"{_describe_absent(lineage, edited)}, and the other inputs differ in more than the "
        f"excluded records: {error}"
    )


def _describe_absent(lineage: DatasetLineage, absent: list[SourceRecord]) -> str:
    return (
        f"{len(absent)} of {len(lineage.sources)} source files are absent or altered: "
        f"no input has SHA-256 {absent[0].sha256} of {absent[0].name!r}"
    )
