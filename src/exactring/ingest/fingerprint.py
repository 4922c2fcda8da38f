"""The identity of a `prepare` command, which decides whether it may resume from a checkpoint."""

from collections.abc import Sequence

from exactring.engines.serialization import hash_value
from exactring.ingest.sources.listing import Source
from exactring.system.version import VERSION

_LAYOUT_VERSION = 6  # of checkpoints


def compute_fingerprint(sources: Sequence[Source], settings: object) -> str | None:
    """Return a hash of all that determines the dataset, or None if a source is in memory."""
    if any(source.table is not None for source in sources):
        return None
    files = [
        (
            str(source.path.absolute()),
            source.version if isinstance(source.version, tuple) else repr(source.path.stat()),
            source.partition_values,
            source.snapshot_file,
        )
        for source in sources
    ]
    return hash_value((_LAYOUT_VERSION, VERSION, files, settings))
