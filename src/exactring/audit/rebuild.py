"""`rebuild`: a bundle's dataset from its source files."""

import dataclasses
from collections import defaultdict
from pathlib import Path

import msgspec

from exactring.audit.lineage import decode_lineage
from exactring.data.manifest import read_manifest
from exactring.data.stored_lineage import LINEAGE_NAME, DatasetLineage
from exactring.errors import InputError, MismatchError
from exactring.ingest.lineage import LineageRecorder
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.prepare import PrepareResult, prepare_dataset
from exactring.ingest.tables.sources import Inputs, Source, list_sources
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle

# A lineage without these keys is from reader version 1, and each of its lines was a record.
_UNVERSIONED_DIALECT = {"reader_version": 1, "footer_rows": 0}


def rebuild_dataset(
    bundle_directory: Path, inputs: Inputs, output_directory: Path, worker_count: int | None = None
) -> PrepareResult:
    """Repeat the `prepare` of the bundle's lineage, on the files of inputs that have its hashes."""
    bundle = Bundle(bundle_directory)
    lineage = decode_lineage(bundle.read_lineage(), bundle.job).dataset
    if lineage is None:
        raise InputError(
            f"{bundle_directory} records no source files: its data is synthetic, or its dataset "
            f"had no {LINEAGE_NAME}; run `prepare` with the original options"
        )
    options, dialect = _decode_options(bundle, lineage)
    sources = _match_sources(lineage, inputs)
    result = prepare_dataset(sources, output_directory, options, dialect, worker_count)
    if result.dataset_hash != lineage.dataset_hash:
        raise MismatchError(
            f"{output_directory} has dataset hash {result.dataset_hash}, but the bundle has "
            f"{lineage.dataset_hash}; partitioned files must keep their NAME=VALUE directories"
        )
    return result


def _decode_options(bundle: Bundle, lineage: DatasetLineage) -> tuple[PrepareOptions, Dialect]:
    """The bundle has no excluded value, but its manifest has the ranges that they selected."""
    directory = bundle.directory / PREPROCESSING_NAME
    ranges = read_manifest(directory, lineage.dataset_hash).excluded_ranges
    fields: dict[str, object] = lineage.options | {"excluded_filters": [], "excluded_rows": []}
    try:
        # Features that the dataset reused are also the bundle's own.
        options = msgspec.convert(fields, PrepareOptions, dec_hook=lambda _type, _path: directory)
        dialect = msgspec.convert(_UNVERSIONED_DIALECT | lineage.dialect, Dialect)
    except msgspec.ValidationError as error:
        raise MismatchError(f"{LINEAGE_NAME} has invalid options: {error}") from error
    format_version = read_manifest(directory).format_version
    return dataclasses.replace(
        options, excluded_rows=ranges, format_version=format_version
    ), dialect


def _match_sources(lineage: DatasetLineage, inputs: Inputs) -> list[Source]:
    """Return a source for each of the lineage's, in its order. Other files are left out."""
    for record in lineage.sources:
        if record.sha256 is None:
            raise InputError(
                f"the dataset was prepared from {record.name!r} in memory, which has no file hash; "
                f"call api.prepare with the options of {LINEAGE_NAME}"
            )
    candidates, by_hash = list_sources(inputs, lambda _: None), defaultdict(list)
    with LineageRecorder(candidates) as recorder:
        for source, record in zip(candidates, recorder.list_records(), strict=True):
            by_hash[record.sha256].append(source)
    if missing := [record for record in lineage.sources if record.sha256 not in by_hash]:
        raise MismatchError(
            f"{len(missing)} of {len(lineage.sources)} source files are absent or altered: "
            f"no input has SHA-256 {missing[0].sha256} of {missing[0].name!r}"
        )
    copies = (by_hash[record.sha256] for record in lineage.sources)
    # Equal files keep their order, because their partition directories may differ.
    return [items.pop(0) if len(items) > 1 else items[0] for items in copies]
