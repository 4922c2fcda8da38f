"""From raw tables to an immutable dataset whose hash depends only on rows and options."""

import dataclasses
import os
from collections import deque
from pathlib import Path

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from exactring.compat.reader_options import resolve_dialect
from exactring.compat.readers.checkpoints import Checkpoints
from exactring.compat.readers.fitting.diagnosis import diagnose_input
from exactring.compat.readers.fitting.fit import FittedColumns, fit_columns
from exactring.compat.readers.fitting.included_cells import IncludedCellHasher
from exactring.compat.readers.fitting.passes import FIRST_PASS_STATE, INPUT_STATE, Passes
from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.fitting.reuse import StoredFeatures
from exactring.compat.readers.fitting.row_selection import RowSelector
from exactring.compat.readers.fitting.schema import Schema
from exactring.compat.readers.fitting.writer import DatasetWriter
from exactring.compat.readers.original import OriginalDataset
from exactring.compat.readers.version_rules import LAST_FORMAT_VERSION
from exactring.datasets.manifest import (
    MANIFEST_NAME,
    CategoricalColumn,
    Manifest,
    NumericColumn,
    Preprocessing,
    ValueRules,
    encode_manifest,
    hash_manifest,
)
from exactring.datasets.package import write_dataset_checksums
from exactring.datasets.stored_distributions import DISTRIBUTIONS_NAME, encode_distributions
from exactring.datasets.stored_exclusions import StoredExclusions
from exactring.datasets.stored_lineage import CellHashes
from exactring.datasets.stored_notation import NOTATION_NAME, copy_date_rules, encode_notation
from exactring.engines.engine import LocalEngine
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.dataset_output import STAGED_DATASET_NAME, stage_dataset
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.distributions.training_statistics import TrainingStatistics
from exactring.ingest.encode.encoder import Encoder, get_reading_rules, load_encoder
from exactring.ingest.fingerprint import compute_fingerprint
from exactring.ingest.fit.checks.kind_checks import UncertainKindError
from exactring.ingest.fit.checks.label_leaks import report_label_leaks
from exactring.ingest.fit.labels import check_classes
from exactring.ingest.fit.weight_rounding import WeightRounding
from exactring.ingest.lineage import build_lineage, write_lineage
from exactring.ingest.options import Dialect, PrepareOptions, normalize_name
from exactring.ingest.plan.duplicate_files import check_duplicate_files
from exactring.ingest.result import PrepareResult
from exactring.ingest.sources.chunk import CellError
from exactring.ingest.sources.file_hashes import SourceHasher
from exactring.ingest.sources.listing import Inputs, list_sources
from exactring.ingest.value_rules import build_value_rules
from exactring.object_store import parse_path
from exactring.system.files import write_durably

_SPILL_NAME, _CACHE_NAME = "counts", "rows"  # in the staging directory
_FITTED_STATE = "fitted"


class _FirstPassResult:
    """In a checkpoint it lacks the plain keys, so a resumed last pass loads the vocabularies."""

    fitted: FittedColumns | None = None

    def export_state(self) -> object:
        return self.fitted and msgspec.to_builtins(self.fitted[:3])

    def import_state(self, state: object) -> None:
        fields = tuple[int, tuple[NumericColumn, ...], tuple[CategoricalColumn, ...]]
        self.fitted = FittedColumns(*msgspec.convert(state, fields))


def prepare_dataset(
    inputs: Inputs,
    output_directory: str | os.PathLike[str],
    options: PrepareOptions,
    dialect: Dialect | None = None,
    worker_count: int | None = None,
    original: OriginalDataset | None = None,
) -> PrepareResult:
    """Encode inputs: a path, an Arrow table or a data frame, or a sequence of those.

    output_directory appears complete or not at all. An existing dataset with another hash, or any
    other content, is never overwritten. With original, another hash raises MismatchError.
    """
    dialect = resolve_dialect(dialect, options)
    warnings: set[str] = set()
    sources = list_sources(inputs, warnings.add)
    if any(source.snapshot_file for source in sources):
        raise InputError(
            "a Delta Lake or Iceberg table cannot be read with an earlier --reader-version or "
            "--format-version, whose lineage records no snapshot"
        )
    stored = (
        None if options.preprocessing is None else StoredFeatures(parse_path(options.preprocessing))
    )
    keeps_thousands = dialect.reader_version > 3
    if stored is not None:
        keeps_thousands = bool(stored.notation.applies_mark_to_keys)
        given_rules = build_value_rules(options, LAST_FORMAT_VERSION, keeps_thousands)
        options = stored.adopt_options(options, given_rules)
    default_version = LAST_FORMAT_VERSION if dialect.reader_version > 3 else 2
    format_version = options.format_version or default_version
    options = dataclasses.replace(options, format_version=format_version)
    rules = build_value_rules(options, format_version, keeps_thousands)
    if stored is not None:
        stored_rules = get_reading_rules(stored.preprocessing, format_version, stored.notation)
        keeps_scale = options.weight_scale is None
        if dialect.reader_version > 3:  # the factor is that of one column
            keeps_scale &= normalize_name(options.weight or "") == stored.preprocessing.weight
        scale = stored_rules.weight_scale if keeps_scale else rules.weight_scale
        rules = replace(stored_rules, weight_scale=scale)
    if options.weight_scale is not None and (format_version == 1 or options.weight is None):
        raise InputError(f"--weight-scale {options.weight_scale} needs --weight and format 2")
    carried = StoredExclusions()
    if stored is not None and original is None:
        carried = stored.list_exclusions(options, rules, dialect.reader_version)
    selector = RowSelector(options, rules, carried.items, original, carried)
    with (
        stage_dataset(parse_path(output_directory)) as root,
        OrderedPool(worker_count) as pool,
        SourceHasher(sources if format_version > 1 else ()) as file_hasher,
    ):
        if dialect.reader_version > 3 and original is None:
            with LocalEngine(worker_count) as engine:
                check_duplicate_files(sources, options.get_first_target(), dialect, rules, engine)
        directory = root / STAGED_DATASET_NAME
        reused = stored and (stored.preprocessing, stored.notation)
        rebuilt = original and (original.dataset_hash, original.row_form)
        fingerprint = compute_fingerprint(sources, (options, dialect, carried, reused, rebuilt))
        checkpoints = Checkpoints(root, [directory, root / _SPILL_NAME], fingerprint)
        names = None if stored is None else stored.preprocessing.list_feature_names()
        notation = stored.notation if stored else None
        notation = (original.notation if original else None) or notation
        # Unlike keys, dates need not be read as the parent's were. Format 1 stores no notation.
        if notation is not None and format_version > 1:
            notation = replace(notation, follows_date_formats=dialect.reader_version > 3 or UNSET)
        if notation is not None and original is None:  # the readings end with their exclusions
            columns = {item.column for item in carried.items}
            readings = {n: x for n, x in (notation.cell_readings or {}).items() if n in columns}
            notation = replace(notation, cell_readings=readings)
        data = PrepareInput(
            sources,
            options,
            rules,
            dialect,
            pool,
            warnings.add,
            names,
            notation,
            selector,
        )
        if original is not None:  # its dataset hash checks the labels
            data.distinct_labels = None
        schema = Schema(data, None) if stored is None else stored.build_schema(data)
        checkpoints.track_state("schema", schema)  # first, because new kinds reset the notation
        checkpoints.track_state(INPUT_STATE, data)
        checkpoints.track_state("warnings", warnings)
        resumed_at = _describe_progress(checkpoints)
        manifest = _write_dataset(data, schema, stored, checkpoints, root, original is not None)
        has_exclusions = selector.column_names or manifest.included_count < manifest.record_count
        if original is not None and resumed_at and has_exclusions:
            deque(data.map_rows(lambda _: None), maxlen=0)  # original.checker is in no checkpoint
        selector.finish_dataset(hash_manifest(manifest), directory)
        if format_version > 1:
            hashes: list[CellHashes] = []
            is_erasable = manifest.included_count < manifest.record_count
            is_erasable &= all(source.table is None for source in sources)
            if is_erasable and dialect.reader_version > 3:
                is_absent = original is not None and original.row_form == "absent"
                hasher = IncludedCellHasher(data, sources, dialect, manifest, directory, is_absent)
                hashes = hasher.hash_sources()
                if original is not None:
                    original.checker.check_cell_hashes(hashes)
            records = file_hasher.list_records()
            for index, item in enumerate(hashes):
                records[index] = replace(records[index], cell_hashes=item)
            lineage = build_lineage(hash_manifest(manifest), records, options, dialect)
            write_lineage(directory, original.complete_lineage(lineage) if original else lineage)
        package_hash = write_dataset_checksums(directory)
    return PrepareResult(
        hash_manifest(manifest),
        manifest,
        tuple(sorted(warnings)),
        schema.spellings,
        resumed_at,
        package_hash,
    )


def _describe_progress(checkpoints: Checkpoints) -> str | None:
    if not checkpoints.has_state(INPUT_STATE):
        return None
    cursor = checkpoints.get_cursor()
    name = "last" if checkpoints.has_state(_FITTED_STATE) else "first"
    return f"row {0 if cursor is None else cursor.row_count} of the {name} pass"


def _write_dataset(
    data: PrepareInput,
    schema: Schema,
    stored: StoredFeatures | None,
    checkpoints: Checkpoints,
    root: Path,
    is_rebuild: bool,
) -> Manifest:
    directory, drift_check = root / STAGED_DATASET_NAME, None
    if stored is not None:
        drift_check = DriftCheck(
            stored.profile, data.options.allow_unknown, are_keys_renumbered=True
        )
        if (data.label, data.positive_labels) == (
            stored.preprocessing.label,
            stored.preprocessing.positive_labels,
        ):
            data.negative_labels = drift_check.negative_labels
            data.distinct_labels = drift_check.distinct_labels
    checkpoints.track_state("drift", drift_check)
    passes, fitted = _run_first_pass(data, schema, stored, checkpoints, root)
    schema.report_inferences()
    _check_exclusions(data, fitted.record_count)
    is_format_1 = data.format_version == 1
    negative_labels = {*data.seen_labels, *(data.negative_labels or ())} - {*data.positive_labels}
    hashed_rules, date_rules = _split_rules(data, stored)
    preprocessing = Preprocessing(
        label=data.label,
        positive_labels=data.positive_labels,
        weight=data.weight,
        rules=hashed_rules,
        numeric_columns=fitted.numeric_columns,
        categorical_columns=fitted.categorical_columns,
        negative_labels=UNSET
        if is_format_1 or not data.positive_labels
        else tuple(sorted(negative_labels)),
    )
    if stored is not None and drift_check is not None and data.reader_version > 3:
        drift_check.map_categories(stored.map_categories(fitted, directory))
    if fitted.vocabularies is None:
        encoder = load_encoder(
            preprocessing, data.format_version, directory, data.pool, drift_check
        )
    else:
        encoder = Encoder(preprocessing, fitted.vocabularies)
    statistics = encoder.statistics = TrainingStatistics(preprocessing)
    checkpoints.track_state("statistics", statistics)
    writer = DatasetWriter(passes, preprocessing, encoder, fitted.record_count, directory)
    manifest = writer.write_files()
    check_classes(manifest, data.seen_labels, data.options.get_first_target(), data.warn)
    if drift_check is not None and not is_rebuild:  # its dataset hash checks the rows
        drift_check.report_findings(data.warn, manifest.record_count - manifest.included_count)
    sample = writer.get_sample()
    report_label_leaks(
        sample, [schema.spellings[n] for n in preprocessing.list_feature_names()], data.warn
    )
    if not is_format_1:
        notation = replace(
            data.notations.summarize_decisions(),
            date_rules=date_rules,
            exclusion_readings=data.selector.describe_readings(schema.notation) or UNSET,
        )
        if readings := data.selector.get_original_readings():
            notation = replace(notation, cell_readings=readings)
        write_durably(directory / NOTATION_NAME, encode_notation(notation))
        distributions = statistics.build_distributions(hash_manifest(manifest), sample)
        write_durably(directory / DISTRIBUTIONS_NAME, encode_distributions(distributions))
    write_durably(directory / MANIFEST_NAME, encode_manifest(manifest))
    return manifest


def _run_first_pass(
    data: PrepareInput,
    schema: Schema,
    stored: StoredFeatures | None,
    checkpoints: Checkpoints,
    root: Path,
) -> tuple[Passes, FittedColumns]:
    """Repeat the pass until it confirms every kind. Each survey makes at least one kind final."""
    directory, spill_directory = root / STAGED_DATASET_NAME, root / _SPILL_NAME
    result = _FirstPassResult()
    if checkpoints.has_state(_FITTED_STATE):
        checkpoints.track_state(_FITTED_STATE, result)
    passes = Passes(data, schema, checkpoints, root / _CACHE_NAME)
    while result.fitted is None:
        try:
            if stored is None:
                result.fitted = fit_columns(passes, schema, directory, spill_directory / "keys")
            else:
                result.fitted = stored.update_columns(passes, directory, spill_directory / "keys")
            checkpoints.track_state(_FITTED_STATE, result)
            checkpoints.finish_pass(FIRST_PASS_STATE, spill_directory)
            break
        except UncertainKindError as error:
            schema.survey_columns(error.names, spill_directory / "survey")
        except CellError as error:
            diagnose_input(data, schema, error, spill_directory / "survey")
        data.weight_rounding = WeightRounding()
        checkpoints.restart_pass(FIRST_PASS_STATE)
        passes = Passes(data, schema, checkpoints, root / _CACHE_NAME)
    assert result.fitted is not None
    return passes, result.fitted


def _split_rules(
    data: PrepareInput, stored: StoredFeatures | None
) -> tuple[ValueRules, ValueRules | msgspec.UnsetType]:
    """Return the rules for the manifest, and the spellings of dates if they are kept out of it."""
    if data.format_version == 1:
        return replace(data.rules, earliest_year=UNSET), UNSET
    date_rules = copy_date_rules(data.rules, ValueRules())
    is_hashed = data.reader_version == 1 if stored is None else not stored.notation.date_rules
    if is_hashed or date_rules == ValueRules():
        return data.rules, UNSET
    return copy_date_rules(ValueRules(), data.rules), date_rules


def _check_exclusions(data: PrepareInput, record_count: int) -> None:
    for start, stop in data.options.excluded_rows:
        if stop > record_count:
            raise InputError(f"--exclude-rows {start}:{stop} is past the {record_count} records")
    for message in data.selector.describe_misses():
        data.warn(message)
