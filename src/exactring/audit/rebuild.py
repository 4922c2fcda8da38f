"""`rebuild`: a bundle's dataset from its source files."""

import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from exactring.audit.lineage import check_excluded_rows, decode_lineage, read_excluded_records
from exactring.compat.dispatch import prepare_dataset
from exactring.compat.readers.rebuild import FrozenVerifier, list_frozen_attempts, upgrade_lineage
from exactring.datasets.manifest import Manifest, read_manifest
from exactring.datasets.stored_exclusions import StoredExclusions, read_bundle_exclusions
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage, SourceRecord
from exactring.engines.engine import EngineUsageError
from exactring.engines.selection import open_engine
from exactring.errors import InputError, MismatchError
from exactring.ingest.dataset_output import check_dataset_output
from exactring.ingest.options import Dialect
from exactring.ingest.rebuild.claims import Claims, FalseLineageError, decode_options
from exactring.ingest.rebuild.input_files import (
    find_original_names,
    list_input_files,
    read_table_history,
)
from exactring.ingest.rebuild.pairing import (
    MAX_PAIRING_COUNT,
    Pairing,
    SourceMatcher,
    guess_pairing,
)
from exactring.ingest.rebuild.verifier import RebuildVerifier, list_attempts
from exactring.ingest.sources.listing import Inputs, Source, parse_snapshot_id
from exactring.ingest.sources.worker_paths import locate_sources
from exactring.object_store import parse_path
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle


class RebuildResult(NamedTuple):
    dataset_hash: str
    manifest: Manifest
    unmatched_sources: list[str]  # recorded files whose SHA-256 no input has
    warnings: list[str]  # what the success does not prove


class _Failure(NamedTuple):
    error: Exception
    has_dataset_hash: bool  # such an attempt names the cause best
    may_be_reordered: bool | None = None  # as in RebuildVerifier


def rebuild_dataset(
    bundle_directory: Path,
    inputs: Inputs,
    output_directory: Path,
    worker_count: int | None = None,
    *,
    snapshot: int | str | None = None,
    scheduler: str | None = None,
) -> RebuildResult:
    """Repeat the `prepare` of the bundle's lineage, on the files of inputs that have its hashes.

    A file in which excluded records were blanked or deleted has another hash. It stands in for the
    original if the dataset hash, which proves the encoding of all other records, is the same.
    """
    claims = _read_claims(Bundle(bundle_directory))
    check_dataset_output(parse_path(output_directory))  # its error must not count as a mismatch
    lineage, excluded = claims.lineage, claims.excluded
    # Without excluded records no other file is accepted, but cell hashes can name the difference.
    is_editable = excluded.included_count < excluded.record_count or bool(lineage.cell_hashes)
    files = list_input_files(inputs, lineage.snapshots, snapshot)
    if claims.manifest.format_version > 3 and (guess := guess_pairing(lineage.sources, files)):
        result = _try_pairing(
            claims, guess, files, output_directory, worker_count, scheduler, is_guess=True
        )
        if isinstance(result, RebuildResult):
            return result
    original_names, messages = find_original_names(inputs, files, lineage.snapshots), list[str]()
    is_later = snapshot is not None and all(
        item.snapshot_id != str(parse_snapshot_id(snapshot)) for item in lineage.snapshots
    )
    reorderings: list[bool] = []  # by pairing whose cells differ
    with open_engine(
        scheduler if claims.manifest.format_version > 3 else None, worker_count
    ) as engine:
        sources = locate_sources([source for source, _ in files], engine)
        files = [(source, item[1]) for source, item in zip(sources, files, strict=True)]
        matcher = SourceMatcher(lineage.sources, files, is_editable, engine, original_names)
    tried: list[Pairing] = []
    for pairing in matcher.list_pairings():
        tried.append(pairing)
        edited = [item.record for item in pairing if not item.is_identical]
        is_incomplete = any(item.record.included_count for item in pairing if not item.source)
        if edited and (is_incomplete or not (is_editable and any(x.source for x in pairing))):
            messages.append(_describe_absent(lineage, edited))
            continue
        result = _try_pairing(claims, pairing, files, output_directory, worker_count, scheduler)
        if isinstance(result, RebuildResult):
            return result
        if isinstance(result.error, InputError) and not edited:
            raise result.error
        is_reordered = False if result.has_dataset_hash else result.may_be_reordered
        reorderings += [] if is_reordered is None else [is_reordered]
        index = (
            0 if result.has_dataset_hash or (is_later and is_reordered is False) else len(messages)
        )
        messages.insert(index, _describe_failure(lineage, edited, result.error))
    unmerged, merged_files = matcher.find_merged_files(allows_moves=True) if is_later else ([], [])
    if merged_files:  # a wrong guess of their rows shows no edit, so only a success counts
        from exactring.ingest.rebuild.merged_files import list_merged_pairings  # it needs pyroaring

        history = read_table_history(merged_files[0].source, lineage.snapshots)
        guesses = list_merged_pairings(claims, unmerged, merged_files, history)
        untried = (item for item in guesses if item[0] not in tried)
        for guess, unread_count in itertools.islice(untried, MAX_PAIRING_COUNT):
            result = _try_pairing(claims, guess, files, output_directory, worker_count, scheduler)
            if isinstance(result, RebuildResult):
                warning = (
                    f"{unread_count} further rows in the merged files of snapshot {snapshot} were "
                    "not read, so it is not the dataset's whole source"
                )
                return result._replace(warnings=result.warnings + [warning] * bool(unread_count))
            tried.append(guess)
    if not matcher.is_exhaustive and (
        excluded.included_count < excluded.record_count or not edited
    ):
        raise InputError(
            f"the inputs can stand for the source files in more than {MAX_PAIRING_COUNT} ways, "
            f"and the first {MAX_PAIRING_COUNT} fail; name only the partitions of the dataset. "
            f"The first: {messages[0]}"
        )
    # If the table's history shows that a file lost included rows, other new files are no excuse.
    if is_later and all(reorderings) and (reorderings or matcher.find_merged_files(False)[1]):
        raise InputError(
            f"snapshot {snapshot} has rewritten source files, and may have merged or reordered "
            "their rows, so it can neither give the dataset nor show an edit; restore the "
            f"recorded snapshot. The comparison: {messages[0]}"
        )
    raise MismatchError(messages[0])


def _try_pairing(
    claims: Claims,
    pairing: Pairing,
    files: Sequence[tuple[Source, bool]],
    output_directory: Path,
    worker_count: int | None,
    scheduler: str | None,
    is_guess: bool = False,
) -> RebuildResult | _Failure:
    sources, failures = [item.source for item in pairing if item.source], []
    attempts: Iterator[tuple[Dialect, RebuildVerifier | FrozenVerifier]] = (
        list_attempts(claims, pairing, [x for x, _ in files], worker_count, scheduler)
        if claims.manifest.format_version > 3
        else list_frozen_attempts(claims, pairing, worker_count)
    )
    try:
        readings = list(attempts)
    except (InputError, MismatchError) as error:
        return _classify_error(error, has_dataset_hash=False)
    for dialect, verifier in readings:
        original = verifier.original if isinstance(verifier, FrozenVerifier) else verifier
        try:
            result = prepare_dataset(
                sources,
                output_directory,
                claims.options,
                dialect,
                worker_count,
                original,
                scheduler,
            )
        except (InputError, MismatchError) as error:
            if is_guess and not (verifier.is_finished or isinstance(error, EngineUsageError)):
                return _Failure(error, False)  # a wrong file may even be unreadable
            failure = _classify_error(error, verifier.is_finished)
            if isinstance(verifier, RebuildVerifier):
                failure = failure._replace(may_be_reordered=verifier.may_be_reordered())
            failures.append(failure)
            continue
        if omissions := verifier.list_omissions():  # the complete output allows a replay
            raise FalseLineageError(
                f"{omissions[0]}; {output_directory} has the bundle's dataset hash and can be "
                "replayed, but the audit fails"
            )
        if isinstance(verifier, RebuildVerifier) and verifier.unhashed_columns:
            raise InputError(
                f"the snapshot has merged source files, and a dataset without exclusions has no "
                f"hashes of its ignored columns {sorted(verifier.unhashed_columns)}, so an edit "
                f"of those would not show; {output_directory} has the bundle's dataset hash and "
                "can be replayed, but the audit needs the recorded snapshot"
            )
        # The parts of a split file are one source, but two masked names may be equal.
        names_by_source = {
            (item.record.name, item.record.sha256) if item.is_merged else index: item.record.name
            for index, item in enumerate(pairing)
            if not item.is_identical
        }
        names = [*names_by_source.values()]
        return RebuildResult(result.dataset_hash, result.manifest, names, verifier.list_warnings())
    return max(failures, key=lambda failure: failure.has_dataset_hash)


def _classify_error(error: Exception, has_dataset_hash: bool) -> _Failure:
    """Raises error if no other attempt can help, or if it says nothing about the rows."""
    cause = error.__cause__  # a decoder's OSError for corrupt data has no errno
    is_unreadable = isinstance(cause, NotImplementedError) or bool(getattr(cause, "errno", None))
    is_unwritable = isinstance(error, InputError) and has_dataset_hash
    if isinstance(error, FalseLineageError | EngineUsageError) or is_unreadable or is_unwritable:
        raise error
    return _Failure(error, has_dataset_hash)


def _read_claims(bundle: Bundle) -> Claims:
    lineage, directory = _read_dataset_lineage(bundle), bundle.directory / PREPROCESSING_NAME
    manifest = read_manifest(directory, lineage.dataset_hash)
    exclusions = read_bundle_exclusions(bundle.directory)
    _check_exclusion_kinds(exclusions, format_version := manifest.format_version)
    if str(lineage.options.get("format_version") or format_version) != str(format_version):
        raise MismatchError(f"{LINEAGE_NAME} has options that do not fit {format_version=}")
    return Claims(
        lineage,
        directory,
        manifest,
        *decode_options(upgrade_lineage(lineage, manifest), directory, manifest),
        exclusions,
        read_excluded_records(bundle, 0),
        read_excluded_records(bundle),
        bool(bundle.job.exclusions),
    )


def _check_exclusion_kinds(exclusions: StoredExclusions, format_version: int) -> None:
    """The values of another format would be compared with no cell, and so pass unchecked."""
    kinds = {item.kind for item in exclusions.items} - {
        "missing",
        "range",
        "distinct",
        "unrecorded",
    }
    # Only the kinds of formats 2 and 3 are listed, because they cannot become more.
    table_kinds = kinds - {"text", "number", "date", "folded", "shared", "released"}
    if (kinds - table_kinds) if format_version > 3 else (table_kinds or exclusions.columns):
        raise MismatchError(f"{LINEAGE_NAME} has exclusions that do not fit {format_version=}")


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


def _describe_failure(lineage: DatasetLineage, edited: list[SourceRecord], error: Exception) -> str:
    if not edited:
        return f"{error}; partitioned files must keep their NAME=VALUE directories"
    return (
        f"{_describe_absent(lineage, edited)}, and the other inputs differ in more than the "
        f"excluded records: {error}"
    )


def _describe_absent(lineage: DatasetLineage, absent: list[SourceRecord]) -> str:
    start, stop = absent[0].records or (0, 0)
    records = f" (records {start} to {stop - 1})" if start < stop else ""
    return (
        f"{len(absent)} of {len(lineage.sources)} source files are absent or altered: "
        f"no input has SHA-256 {absent[0].sha256} of {absent[0].name!r}"
        f"{' with its deletions' * bool(lineage.snapshots)}{records}"
    )
