"""Choosing the reader: by the options for a new dataset, and by the stored format for new rows.

The stages of `prepare` and the frozen readers are imported only where they are used, which saves
other commands the time.
"""

import dataclasses
import os
from pathlib import Path
from typing import TYPE_CHECKING

from exactring.compat.reader_options import resolve_dialect
from exactring.compat.readers.original import OriginalDataset
from exactring.compat.readers.schema_conversion import convert_notation
from exactring.compat.readers.version_rules import LAST_FORMAT_VERSION, LAST_READER_VERSION
from exactring.datasets.manifest import Manifest, read_manifest
from exactring.datasets.package import read_dataset_package
from exactring.datasets.stored_notation import read_notation
from exactring.datasets.stored_schema import SCHEMA_NAME, StoredSchema, read_schema
from exactring.engines.engine import EngineUsageError
from exactring.engines.parallel import OrderedPool
from exactring.engines.selection import open_engine
from exactring.errors import InputError
from exactring.ingest.encode.encoder import get_feature_kinds
from exactring.ingest.encode.new_rows import InputEncoder
from exactring.ingest.fit.vocabularies.stored import StoredVocabularies
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.parent import ParentPackage
from exactring.ingest.parent_files import ParentFiles
from exactring.ingest.result import PrepareResult
from exactring.ingest.sources.listing import Inputs
from exactring.object_store import parse_path

if TYPE_CHECKING:
    from exactring.ingest.rebuild.verifier import RebuildVerifier


def prepare_dataset(
    inputs: Inputs,
    output_directory: str | os.PathLike[str],
    options: PrepareOptions,
    dialect: Dialect | None = None,
    worker_count: int | None = None,
    original: "OriginalDataset | RebuildVerifier | None" = None,
    scheduler: str | None = None,
) -> PrepareResult:
    """Encode inputs with the reader that dialect and options.format_version select."""
    dialect = _choose_reader(resolve_dialect(dialect, options), options.format_version)
    if options.preprocessing and not options.get_target_kinds():
        options = ParentFiles(parse_path(options.preprocessing)).adopt_targets(options)
    if dialect.reader_version <= LAST_READER_VERSION:
        from exactring.compat.readers import prepare as frozen_prepare

        if options.has_target_matrix:
            raise InputError(
                f"several labels, --fraction-label and --horizon need dataset format "
                f"{LAST_FORMAT_VERSION + 1}; remove --format-version and --reader-version"
            )
        if scheduler is not None:
            raise EngineUsageError(
                f"--scheduler needs reader version {LAST_READER_VERSION + 1} and dataset format "
                f"{LAST_FORMAT_VERSION + 1}, but this dataset has reader version "
                f"{dialect.reader_version}; run the command without it"
            )
        assert original is None or isinstance(original, OriginalDataset)
        return frozen_prepare.prepare_dataset(
            inputs, output_directory, options, dialect, worker_count, original
        )
    from exactring.ingest import prepare

    assert not isinstance(original, OriginalDataset)
    parent = open_parent(parse_path(options.preprocessing)) if options.preprocessing else None
    with open_engine(scheduler, worker_count) as engine:
        output = parse_path(output_directory)
        return prepare.prepare_dataset(inputs, output, options, dialect, engine, parent, original)


def open_parent(directory: Path) -> ParentPackage:
    """Return the dataset or bundle in directory as the parent of a dataset of format 4."""
    from exactring.compat.exclusions import read_carried_exclusions

    files = ParentFiles(directory)
    if not files.is_in_bundle:
        read_dataset_package(directory)  # refuses a lost or altered file
    stored = files.directory, files.manifest
    return ParentPackage(
        files, read_any_schema(*stored), open_vocabularies(*stored), read_carried_exclusions
    )


def open_input_encoder(
    directory: Path, dataset_hash: str | None, pool: OrderedPool, loads_vocabularies: bool = True
) -> InputEncoder:
    """Return the encoder of new rows for the package in directory."""
    manifest = read_manifest(directory, dataset_hash)
    schema = read_any_schema(directory, manifest)
    if manifest.format_version > LAST_FORMAT_VERSION:
        return InputEncoder(directory, manifest, schema, pool, loads_vocabularies)
    from exactring.compat.readers.encoding import FrozenInputEncoder

    return FrozenInputEncoder(directory, manifest, schema, pool)


def read_any_schema(directory: Path, manifest: Manifest) -> StoredSchema:
    if manifest.format_version <= LAST_FORMAT_VERSION:
        return convert_notation(read_notation(directory), manifest)
    schema = read_schema(directory)
    if [*schema.feature_kinds.items()] != sorted(get_feature_kinds(manifest.preprocessing).items()):
        raise InputError(f"{directory / SCHEMA_NAME} has other features than the manifest")
    return schema


def open_vocabularies(directory: Path, manifest: Manifest) -> StoredVocabularies:
    columns = manifest.preprocessing.categorical_columns
    return StoredVocabularies(directory, columns, are_hashed=manifest.format_version > 1)


def _choose_reader(dialect: Dialect, format_version: int | None) -> Dialect:
    """An earlier format implies a frozen reader, and the reverse."""
    if format_version is not None and format_version <= LAST_FORMAT_VERSION:
        version = min(dialect.reader_version, LAST_READER_VERSION)
        return dataclasses.replace(dialect, reader_version=version)
    if format_version is not None and dialect.reader_version <= LAST_READER_VERSION:
        raise InputError(
            f"--reader-version {dialect.reader_version} cannot write "
            f"--format-version {format_version}"
        )
    return dialect
