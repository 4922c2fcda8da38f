"""Whether input files are source files of the model, in which drift is only a warning."""

from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from exactring.compat.readers.version_rules import LAST_FORMAT_VERSION
from exactring.datasets.manifest import Manifest, ValueRules, hash_manifest
from exactring.datasets.package import COMPARED_DIALECT_FIELDS, TrainingFiles, decode_source_lineage
from exactring.datasets.stored_exclusions import BundleLineage, StoredExclusion
from exactring.errors import ExactringError
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.listing import Inputs, Source
from exactring.system.decoding import DECODE_ERRORS


def are_training_files(inputs: Inputs, dialect: Dialect, files: TrainingFiles) -> bool:
    """Return whether each of inputs is a source file of the dataset, and is read as it was."""
    if not files.hashes or any(
        getattr(dialect, name) not in (getattr(Dialect(), name), files.dialect.get(name))
        for name in COMPARED_DIALECT_FIELDS
    ):
        return False
    return {item.sha256 for item in hash_sources(inputs)}.issubset(files.hashes)


def is_known_partition(source: Source, column: str, files: TrainingFiles) -> bool:
    """No file hash covers a partition value, and the package has only those of periods.

    No model has learned the value of a file without an included record.
    """
    parts = {f"{k}={v}" for k, v in source.partition_values.items() if normalize_name(k) == column}
    if not parts.isdisjoint(files.periods):
        return True
    return bool(files.excluded_hashes) and hash_sources([source])[0].sha256 in files.excluded_hashes


def has_excluded_value(
    source: Source, column: str, items: Sequence[StoredExclusion], rules: ValueRules
) -> bool:
    """Return whether items, from list_released_exclusions, select the partition value of source."""
    from exactring.compat.readers.exclusions.partition_values import is_excluded_value

    texts = (x for key, x in source.partition_values.items() if normalize_name(key) == column)
    return any(is_excluded_value(column, text, items, rules) for text in texts)


def list_released_exclusions(
    manifest: Manifest, read_lineage: Callable[[], bytes]
) -> Sequence[StoredExclusion]:
    """Return the exclusions by value or range of a model of readers 1 to 4."""
    exclusions = None
    if manifest.format_version <= LAST_FORMAT_VERSION and manifest.excluded_ranges:
        with suppress(ExactringError, OSError, *DECODE_ERRORS):  # as in list_excluded_ends
            exclusions = msgspec.json.decode(read_lineage(), type=BundleLineage).exclusions
    return exclusions.items if exclusions else ()


def list_excluded_ends(manifest: Manifest, read_lineage: Callable[[], bytes]) -> dict[str, int]:
    """Return, by the hash of the first or last file, the excluded records at that end of manifest.

    Readers 1 to 3 stored no file's row count, so only there can a file be shown to be excluded.
    """
    ranges, lineage = manifest.excluded_ranges, None
    if manifest.format_version <= LAST_FORMAT_VERSION and ranges:
        with suppress(ExactringError, OSError):  # such a file is then refused like any other
            lineage = decode_source_lineage(read_lineage())
    if not (lineage and lineage.sources and lineage.dataset_hash == hash_manifest(manifest)):
        return {}
    hashes = [item.sha256 for item in lineage.sources]
    counts = (
        (hashes[0], ranges[0][1] * (ranges[0][0] == 0)),
        (hashes[-1], (ranges[-1][1] - ranges[-1][0]) * (ranges[-1][1] == manifest.record_count)),
    )
    return {name: count for name, count in counts if name and count and hashes.count(name) == 1}
