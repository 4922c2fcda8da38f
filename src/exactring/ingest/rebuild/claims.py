"""What a bundle claims about its dataset, in the terms of `prepare`."""

import dataclasses
import itertools
import operator
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from exactring.datasets.manifest import Manifest
from exactring.datasets.stored_exclusions import StoredExclusions
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage
from exactring.engines.engine import map_chunks
from exactring.engines.selection import open_engine
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.rebuild.exclusion_options import decode_exclusion_options
from exactring.ingest.rebuild.pairing import PairedSource, Pairing
from exactring.ingest.sources.binary_uuids import list_byte_columns
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source_reader import split_source
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_MAX_UUID_READING_COUNT = 15  # every choice for four columns


class FalseLineageError(MismatchError):
    """The rows have the dataset hash and contradict the lineage, so no other pairing can help."""


class Claims(NamedTuple):
    lineage: DatasetLineage
    directory: Path  # the bundle's preprocessing files
    manifest: Manifest
    options: PrepareOptions  # without exclusions
    dialect: Dialect
    exclusions: StoredExclusions  # by value, of the dataset and the job
    excluded: ExcludedRecords  # by `prepare`
    skipped: ExcludedRecords  # by `prepare` or the job
    has_job_exclusions: bool

    @property
    def may_be_rebuilt(self) -> bool:
        """The `rebuild` of releases up to 0.2.0 recorded no exclusion option, and no substitute.

        Any lender can claim that, so it excuses only records that the files no longer have.
        """
        recorded = decode_exclusion_options(self.lineage)
        has_options = recorded.excluded_filters or recorded.excluded_rows
        return self.lineage.exactring_version in ("0.1.0", "0.2.0") and not has_options


def decode_options(
    lineage: DatasetLineage, directory: Path, manifest: Manifest
) -> tuple[PrepareOptions, Dialect]:
    """The bundle has no excluded value, but its manifest has the records that they selected."""
    fields: dict[str, object] = lineage.options | {
        "excluded_filters": [],
        "excluded_rows": [],
        "lifted_exclusions": [],
        "format_version": manifest.format_version,
        # Features that the dataset reused are also the bundle's own, with their final keys.
        "keep_vocabularies": lineage.options.get("preprocessing") is not None,
    }
    try:
        options = msgspec.convert(
            fields, PrepareOptions, strict=False, dec_hook=lambda *_: directory
        )
        dialect = msgspec.convert(lineage.dialect, Dialect, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"cannot repeat the options of {LINEAGE_NAME}: {error}") from error
    if unknown := (fields.keys() - vars(options)) | (lineage.dialect.keys() - vars(dialect)):
        raise InputError(f"{LINEAGE_NAME} has options that this release lacks: {sorted(unknown)}")
    return options, dialect


def list_dialects(claims: Claims, pairing: Pairing) -> list[Dialect]:
    """Polars saves a UUID as plain bytes, so the dataset hash decides how each column is read."""
    manifest = claims.manifest
    used_names = {
        *manifest.preprocessing.list_feature_names(),
        *(x.name for x in manifest.key_columns),
    }
    sources = (item.source for item in pairing if item.source and not item.is_identical)
    byte_names = {name for source in sources for name in list_byte_columns(source)}
    names = sorted(byte_names & used_names)
    choices = (item for size in range(len(names)) for item in itertools.combinations(names, size))
    others = (
        dataclasses.replace(claims.dialect, reads_bytes_as_uuids=True, text_byte_columns=item)
        for item in itertools.islice(
            choices if names else [()] * bool(byte_names), _MAX_UUID_READING_COUNT
        )
    )
    return [claims.dialect, *others]


def count_rows(
    claims: Claims,
    sources: Sequence[Source],
    keeps_blank_rows: bool,
    worker_count: int | None,
    scheduler: str | None = None,
) -> list[int]:
    """With keeps_blank_rows, a CSV row of bare separators or with one cell is a record."""
    dialect = keep_blank_rows(claims.dialect) if keeps_blank_rows else claims.dialect
    arguments = claims.manifest.preprocessing.label, dialect, keeps_blank_rows
    with open_engine(scheduler if sources else None, worker_count) as engine:
        return list(engine.map_tasks(_count_source_rows, ((x, *arguments) for x in sources)))


def keep_blank_rows(dialect: Dialect) -> Dialect:
    """A last record with only its identifier looks like a note."""
    return dataclasses.replace(dialect, keeps_padded_notes=True)


def describe_substitute(item: PairedSource, finding: str) -> str:
    """Return the warning for a file without its hash. finding says what is known of its rows."""
    start = (
        f"no input has SHA-256 {item.record.sha256} of {item.record.name!r}, so it is not proved"
    )
    if item.source and item.source.snapshot_file:
        start = f"this snapshot rewrote {item.record.name!r} or deletes other rows of it"
    if item.source is None:
        return f"{start}; the dataset includes none of its records"
    return f"{start}; {item.source.name} {finding}"


def describe_unchecked_column(name: str) -> str:
    return (
        f"the exclusions on column {name!r} were not checked: {LINEAGE_NAME} has no values that "
        "can be compared with its cells"
    )


def describe_unselected_records(source_name: str, first_index: int) -> str:
    return (
        f"the dataset excludes records of {source_name!r}, from record {first_index} on, that no "
        "recorded exclusion selects. That is expected only if they were erased before it was made"
    )


def describe_unrecorded_exclusion(source_name: str, index: int, may_be_erased: bool) -> str:
    advice = " (to erase it, blank its cell in the exclusion's column)" * may_be_erased
    return (
        f"the dataset excludes record {index} of {source_name!r}, but no exclusion in "
        f"{LINEAGE_NAME} selects it{advice}"
    )


def build_retained_error(column: str, index: int, is_skipped: bool) -> FalseLineageError:
    """is_skipped says whether the job excludes record index, which the dataset includes."""
    if is_skipped:
        return FalseLineageError(
            f"{LINEAGE_NAME} has an exclusion of `prepare` on column {column!r} that selects "
            f"record {index}, but only the job excludes it"
        )
    return FalseLineageError(
        f"{LINEAGE_NAME} has an exclusion on column {column!r} that selects record {index}, but "
        "neither the dataset nor the job excludes it"
    )


def build_unerased_error(source: Source, sha256: str | None) -> MismatchError:
    deletions = " and the recorded deletions" * bool(source.snapshot_file)
    return MismatchError(
        f"{source.name} does not have SHA-256 {sha256}{deletions}, although `prepare` excluded "
        "none of its records"
    )


def _count_source_rows(source: Source, label: str, dialect: Dialect, keeps_blank_rows: bool) -> int:
    """It builds the request, whose callbacks cannot be pickled."""
    request = ReadRequest(
        required_columns=[label],
        ignored_columns=None,
        label=label,
        dialect=dialect,
        warn=lambda _: None,
        keeps_invalid_bytes=True,
        keeps_blank_rows=keeps_blank_rows,
    )
    chunks = map_chunks(operator.call, split_source(source, request, use_threads=False))
    return sum(chunk.row_count for chunk in chunks)
