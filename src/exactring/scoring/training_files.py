"""Whether input files are source files of the model, in which drift is only a warning."""

from exactring.datasets.package import COMPARED_DIALECT_FIELDS, TrainingFiles
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.listing import Inputs, Source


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
