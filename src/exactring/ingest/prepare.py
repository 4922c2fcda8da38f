"""From raw tables to an immutable dataset whose hash depends only on rows and options."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from exactring.data.manifest import (
    MANIFEST_NAME,
    Manifest,
    Preprocessing,
    ValueRules,
    encode_manifest,
    hash_manifest,
)
from exactring.errors import InputError
from exactring.files import stage_directory, sync_directory, write_durably
from exactring.ingest.encoding import build_feature_parser
from exactring.ingest.fitting.fit import fit_columns
from exactring.ingest.fitting.passes import Passes
from exactring.ingest.fitting.prepare_input import PrepareInput
from exactring.ingest.fitting.reuse import StoredFeatures
from exactring.ingest.fitting.schema import infer_schema
from exactring.ingest.fitting.writer import DatasetWriter
from exactring.ingest.options import Dialect, PrepareOptions, normalize_name
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.sources import Inputs, list_sources
from exactring.ingest.tables.text import canonicalize_text


class PrepareResult(NamedTuple):
    dataset_hash: str
    manifest: Manifest
    warnings: tuple[str, ...]
    spellings: dict[str, str]  # the first file's column names, by normalized name


def prepare_dataset(
    inputs: Inputs,
    output_directory: str | os.PathLike[str],
    options: PrepareOptions,
    dialect: Dialect | None = None,
    worker_count: int | None = None,
) -> PrepareResult:
    """Encode inputs: a path, an Arrow table or a data frame, or a sequence of those.

    output_directory appears complete or not at all. An existing dataset with another hash, or any
    other content, is never overwritten.
    """
    warnings: set[str] = set()
    sources = list_sources(inputs, warnings.add)
    rules = _build_value_rules(options)
    stored = None if options.preprocessing is None else StoredFeatures(Path(options.preprocessing))
    if stored is not None:
        options, rules = stored.adopt_options(options, rules), stored.preprocessing.rules
    names = None if stored is None else stored.preprocessing.list_feature_names()
    with (
        _stage_dataset(Path(output_directory)) as directory,
        tempfile.TemporaryDirectory(dir=directory) as spill_directory,
        OrderedPool(worker_count) as pool,
    ):
        data = PrepareInput(
            sources, options, rules, dialect or Dialect(), pool, warnings.add, names
        )
        manifest, spellings = _write_dataset(data, stored, directory, Path(spill_directory))
    return PrepareResult(hash_manifest(manifest), manifest, tuple(sorted(warnings)), spellings)


def _write_dataset(
    data: PrepareInput, stored: StoredFeatures | None, directory: Path, spill_directory: Path
) -> tuple[Manifest, dict[str, str]]:
    schema = infer_schema(data)
    if stored is None:
        parser = schema.build_feature_parser(data.rules)
    else:
        parser = build_feature_parser(stored.preprocessing)
    passes = Passes(data, parser, schema.keys, spill_directory / "rows")
    if stored is None:
        fitted = fit_columns(passes, schema.spellings, directory, spill_directory / "keys")
    else:
        fitted = stored.copy_columns(passes, directory)
    _check_exclusions(data, fitted.record_count)
    preprocessing = Preprocessing(
        label=data.label,
        positive_labels=data.positive_labels,
        weight=data.weight,
        rules=data.rules,
        numeric_columns=fitted.numeric_columns,
        categorical_columns=fitted.categorical_columns,
    )
    manifest = DatasetWriter(passes, preprocessing, fitted.record_count, directory).write_files()
    _check_label_counts(data, manifest)
    write_durably(directory / MANIFEST_NAME, encode_manifest(manifest))
    return manifest, schema.spellings


def _build_value_rules(options: PrepareOptions) -> ValueRules:
    parts = (item.rpartition("=") for item in options.missing_values)
    missing = {normalize_name(name) + sign + canonicalize_text(text) for name, sign, text in parts}
    return ValueRules(
        missing_values=tuple(sorted(missing)),
        literal_values=tuple(sorted(set(map(canonicalize_text, options.literal_values)))),
        percent=options.percent,
        date_format=options.date_format,
    )


def _check_exclusions(data: PrepareInput, record_count: int) -> None:
    for start, stop in data.options.excluded_rows:
        if stop > record_count:
            raise InputError(f"--exclude-rows {start}:{stop} is past the {record_count} records")
    for index, column_filter in enumerate(data.options.excluded_filters):
        if index not in data.selector.matched_filter_indices:
            data.warn(f"an exclusion on column {column_filter.column!r} matches no further record")


def _check_label_counts(data: PrepareInput, manifest: Manifest) -> None:
    for label in sorted(set(data.positive_labels) - data.seen_labels):
        message = f"no record has --positive-label {label!r} in column {data.options.label!r}"
        message += f"; its values include {sorted(data.seen_labels)[:20]}"
        if manifest.positive_count == 0:
            raise InputError(message)
        data.warn(message)
    if manifest.positive_count in (0, manifest.included_count):
        data.warn(f"all records have the same label in column {data.options.label!r}")


@contextmanager
def _stage_dataset(output: Path) -> Iterator[Path]:
    """Yield a temporary directory whose files become output if no exception is raised."""
    target = output.resolve()
    try:
        is_dataset = (target / MANIFEST_NAME).is_file()
        if target.exists() and not is_dataset and (target.is_file() or any(target.iterdir())):
            raise InputError(f"--output {output} exists and is not a dataset")
        with stage_directory(target) as staging:
            yield staging
            if is_dataset:
                _repair_dataset(output, target, staging)
            else:
                staging.rename(target)
            sync_directory(target)
            sync_directory(target.parent)
    except OSError as error:
        raise InputError(f"cannot write --output {output}: {error}") from error


def _repair_dataset(output: Path, target: Path, staging: Path) -> None:
    """Replace the files of target, which may be damaged, if staging has the same dataset."""
    if (target / MANIFEST_NAME).read_bytes() != (staging / MANIFEST_NAME).read_bytes():
        raise InputError(
            f"--output {output} already holds another dataset, which a run may need; "
            "choose another path, or delete it"
        )
    for path in list(staging.iterdir()):
        path.replace(target / path.name)
