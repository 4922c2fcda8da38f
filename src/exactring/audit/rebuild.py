"""`rebuild`: a bundle's dataset from its source files."""

import dataclasses
from collections import defaultdict
from pathlib import Path
from typing import get_args

import msgspec

from exactring.audit.lineage import decode_lineage
from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.manifest import read_manifest
from exactring.datasets.stored_exclusions import read_bundle_exclusions
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage, SourceRecord
from exactring.errors import InputError, MismatchError
from exactring.ingest.fitting.row_selection import ExcludedRowForm, OriginalDataset
from exactring.ingest.lineage import LineageRecorder
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.prepare import PrepareResult, prepare_dataset
from exactring.ingest.tables.sources import Inputs, Source, list_sources
from exactring.job.spec import JobPaths
from exactring.numerics.sampling.excluded_records import collect_excluded_records
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle

# A lineage without these keys is from reader version 1, and each of its lines was a record.
_UNVERSIONED_DIALECT = {"reader_version": 1, "footer_rows": 0}


def rebuild_dataset(
    bundle_directory: Path, inputs: Inputs, output_directory: Path, worker_count: int | None = None
) -> PrepareResult:
    """Repeat the `prepare` of the bundle's lineage, on the files of inputs that have its hashes.

    A file in which excluded records were blanked or deleted has another hash. It stands in for the
    original if the dataset hash, which proves all other records, comes out the same.
    """
    bundle = Bundle(bundle_directory)
    lineage = decode_lineage(bundle.read_lineage(), bundle.job).dataset
    if lineage is None:
        raise InputError(
            f"{bundle_directory} records no source files: its data is synthetic, or its dataset "
            f"had no {LINEAGE_NAME}; run `prepare` with the original options"
        )
    options, dialect = _decode_options(bundle, lineage)
    original = _describe_original(bundle, lineage)
    is_editable = bundle.job.data.included_count < bundle.job.data.record_count
    sources, edited = _match_sources(lineage, inputs, is_editable)
    errors = []
    for form in get_args(ExcludedRowForm)[: None if edited else 1]:
        attempt = original._replace(row_form=form)
        # A last record that keeps only its identifier looks like a note below the table.
        reading = (
            dataclasses.replace(dialect, keeps_padded_notes=True) if form == "blank" else dialect
        )
        try:
            return prepare_dataset(
                sources, output_directory, options, reading, worker_count, attempt
            )
        except (InputError, MismatchError) as error:
            if isinstance(error, InputError) and not edited:
                raise
            errors.append(error)
    if not edited:
        raise MismatchError(
            f"{errors[0]}; partitioned files must keep their NAME=VALUE directories"
        )
    raise MismatchError(
        f"{_describe_absent(lineage, edited)}, and the other inputs differ in more than the "
        f"excluded records: {errors[0]}"
    )


def _describe_original(bundle: Bundle, lineage: DatasetLineage) -> OriginalDataset:
    job = msgspec.structs.replace(bundle.job, exclusions=())
    bitmaps = open_bitmaps(job, JobPaths(bitmap_directory=bundle.directory / PREPROCESSING_NAME))
    return OriginalDataset(
        lineage.dataset_hash,
        collect_excluded_records(job, bitmaps),
        read_bundle_exclusions(bundle.directory),
    )


def _decode_options(bundle: Bundle, lineage: DatasetLineage) -> tuple[PrepareOptions, Dialect]:
    """The bundle has no excluded value, but its manifest has the records that they selected."""
    directory = bundle.directory / PREPROCESSING_NAME
    fields: dict[str, object] = lineage.options | {
        "excluded_filters": [],
        "excluded_rows": [],
        "lifted_exclusions": [],
        # Features that the dataset reused are also the bundle's own, with their final keys.
        "keep_vocabularies": lineage.options.get("preprocessing") is not None,
    }
    try:
        options = msgspec.convert(fields, PrepareOptions, dec_hook=lambda _type, _path: directory)
        dialect = msgspec.convert(_UNVERSIONED_DIALECT | lineage.dialect, Dialect)
    except msgspec.ValidationError as error:
        raise MismatchError(f"{LINEAGE_NAME} has invalid options: {error}") from error
    format_version = read_manifest(directory, lineage.dataset_hash).format_version
    return dataclasses.replace(options, format_version=format_version), dialect


def _match_sources(
    lineage: DatasetLineage, inputs: Inputs, is_editable: bool
) -> tuple[list[Source], list[SourceRecord]]:
    """Return a source for each of the lineage's, in its order, and the records of edited ones."""
    for record in lineage.sources:
        if record.sha256 is None:
            raise InputError(
                f"the dataset was prepared from {record.name!r} in memory, which has no file hash; "
                f"call api.prepare with the options of {LINEAGE_NAME}"
            )
    candidates = list_sources(inputs, lambda _: None)
    by_hash: defaultdict[str | None, list[Source]] = defaultdict(list)
    expected_hashes, others = {record.sha256 for record in lineage.sources}, list[Source]()
    with LineageRecorder(candidates) as recorder:
        for source, record in zip(candidates, recorder.list_records(), strict=True):
            (by_hash[record.sha256] if record.sha256 in expected_hashes else others).append(source)
    edited = [record for record in lineage.sources if record.sha256 not in by_hash]
    substitutes = _find_substitutes(edited, others if is_editable else [])
    if len(substitutes) < len(edited):
        raise MismatchError(_describe_absent(lineage, edited))
    copies = (by_hash.get(record.sha256, substitutes) for record in lineage.sources)
    # Equal files keep their order, because their partition directories may differ.
    return [items.pop(0) if len(items) > 1 else items[0] for items in copies], edited


def _find_substitutes(edited: list[SourceRecord], others: list[Source]) -> list[Source]:
    """Pair by file name, or else by order. The result is too short if neither works."""
    by_name = defaultdict(list)
    for source in others:
        by_name[source.path.name].append(source)
    matches = (by_name[record.name.rpartition("/")[2]] for record in edited)
    substitutes = [sources.pop(0) for sources in matches if sources]
    return others if len(substitutes) < len(edited) == len(others) else substitutes


def _describe_absent(lineage: DatasetLineage, absent: list[SourceRecord]) -> str:
    return (
        f"{len(absent)} of {len(lineage.sources)} source files are absent or altered: "
        f"no input has SHA-256 {absent[0].sha256} of {absent[0].name!r}"
    )
