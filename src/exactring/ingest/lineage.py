"""The record of the files and options that a dataset was made from. The dataset hash omits it."""

import dataclasses
import hashlib
import itertools
import json
import numbers
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from exactring.datasets.stored_lineage import (
    LINEAGE_NAME,
    DatasetLineage,
    SourceRecord,
    TableSnapshot,
    redact_source,
)
from exactring.ingest.options import MATRIX_OPTION_NAMES, ColumnFilter, Dialect, PrepareOptions
from exactring.ingest.packed_texts import BLOCK_TEXT_COUNT
from exactring.ingest.sources.file_hashes import SourceHasher
from exactring.ingest.sources.listing import Inputs, Source, list_sources
from exactring.system.files import write_durably
from exactring.system.version import VERSION


def build_lineage(
    dataset_hash: str, sources: Sequence[SourceRecord], options: PrepareOptions, dialect: Dialect
) -> DatasetLineage:
    filters = list(map(describe_filter, options.excluded_filters))
    lifted = [text.partition("=")[0] for text in options.lifted_exclusions]
    unused = () if options.has_target_matrix else MATRIX_OPTION_NAMES
    fields = {name: value for name, value in vars(options).items() if name not in unused}
    return DatasetLineage(
        dataset_hash=dataset_hash,
        exactring_version=VERSION,
        sources=list(sources),
        options=fields | {"excluded_filters": filters, "lifted_exclusions": lifted},
        dialect=dataclasses.asdict(dialect),
    )


def list_snapshots(sources: Sequence[Source]) -> tuple[TableSnapshot, ...]:
    snapshots, first_source = [], 0
    for snapshot, group in itertools.groupby(
        source.snapshot_file.snapshot if source.snapshot_file else None for source in sources
    ):
        source_count = len(list(group))
        if snapshot:
            names = "format", "location", "snapshot_id", "schema_id"
            fields = {name: getattr(snapshot, name) for name in names}
            snapshots.append(
                TableSnapshot(**fields, first_source=first_source, source_count=source_count)
            )
        first_source += source_count
    return tuple(snapshots)


def write_lineage(directory: Path, lineage: DatasetLineage) -> None:
    document = msgspec.to_builtins(lineage, enc_hook=_encode_option)
    text = json.dumps(document, indent=2, ensure_ascii=False)
    # A path in the options may not be UTF-8.
    write_durably(directory / LINEAGE_NAME, f"{text}\n".encode(errors="replace"))


def hash_sources(inputs: Inputs) -> list[SourceRecord]:
    """Return the records of the files and tables of inputs, without partition values."""
    with SourceHasher(list_sources(inputs, lambda _: None)) as hasher:
        return list(map(redact_source, hasher.list_records()))


def _encode_option(value: object) -> object:
    """Convert what API callers pass for a number or a list, so that `rebuild` can read it."""
    if isinstance(value, np.generic):
        return float(value) if isinstance(value, np.floating) else value.item()
    if isinstance(value, numbers.Real):
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    if isinstance(value, Mapping):
        return dict(value)
    return list(value) if isinstance(value, Iterable) and not isinstance(value, str) else str(value)


def describe_filter(column_filter: ColumnFilter) -> dict[str, object]:
    """Values are often erasure requests, so only their count and their hash are kept."""
    if column_filter.values is None:
        return {name: value for name, value in vars(column_filter).items() if value is not None}
    digest, texts = hashlib.sha256(), map(str.strip, column_filter.values)
    while block := list(itertools.islice(texts, BLOCK_TEXT_COUNT)):
        digest.update("\n".join([*block, ""]).encode(errors="surrogateescape"))
    return {
        "column": column_filter.column,
        "value_count": len(column_filter.values),
        "values_sha256": digest.hexdigest(),
    }
