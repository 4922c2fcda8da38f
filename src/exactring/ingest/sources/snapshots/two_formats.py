"""A directory with both a Delta log and Iceberg metadata.

The Delta log is current if the Iceberg metadata only mirrors one of its versions, as with UniForm
or after a conversion to Delta. After a migration to Iceberg it is stale, and nothing marks that.
"""

import bisect
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from exactring.ingest.sources.snapshots import delta
from exactring.ingest.sources.snapshots.deletions import read_deleted_rows
from exactring.ingest.sources.snapshots.delta_copy import LOG_NAME, DeltaLog
from exactring.ingest.sources.snapshots.delta_log import read_commit_time_ms
from exactring.ingest.sources.snapshots.iceberg_metadata import MetadataFile, read_histories
from exactring.ingest.sources.snapshots.values import DataFile, SnapshotChoice, decode_schema

_MAX_LAG_COUNT = 16  # of the Delta versions that are replayed for a comparison


def list_data_files(
    root: Path, choice: SnapshotChoice, warn: Callable[[str], None]
) -> Iterable[DataFile]:
    """Raises ValueError if choice names no snapshot, and the two histories disagree."""
    log = DeltaLog(root)
    if choice.snapshot_id is not None:
        if choice.schema_id is None and choice.snapshot_id <= log.latest_version:
            return delta.read_version(log, choice.snapshot_id)
        return _list_iceberg_files(root, choice)
    log.check_latest_version()
    files, latest = delta.read_version(log, log.latest_version), read_histories(root)[0]
    advice = (
        f"pass --snapshot {log.latest_version} for the Delta table, or name the catalog's metadata "
        "file for the Iceberg table"
    )
    histories = f"version {log.latest_version} in {root / LOG_NAME} and {latest.path}"
    try:
        if _is_mirror(latest, log, files):
            return files
    except (ValueError, FileNotFoundError, ImportError) as error:
        cause = "run pip install 'exactring[iceberg]'" if isinstance(error, ImportError) else error
        raise ValueError(
            f"it has two histories, {histories}, which cannot be compared ({cause}); {advice}"
        ) from None
    raise ValueError(f"it has two histories that disagree, {histories}; {advice}")


def _list_iceberg_files(path: Path, choice: SnapshotChoice) -> list[DataFile]:
    from exactring.ingest.sources.snapshots import iceberg  # the extra may be missing

    return list(iceberg.list_data_files(path, choice, lambda _: None))


def _is_mirror(metadata: MetadataFile, log: DeltaLog, latest_files: list[DataFile]) -> bool:
    """Not every version counts: Iceberg may have deleted the files of Delta's last append."""
    versions = range(log.first_version, log.latest_version + 1)
    versions = range(min(log.commits.keys() & versions, default=versions.stop), versions.stop)

    def find_index(time_ms: int) -> int:
        """Return that of the version which was current at time_ms, or -1."""
        return (
            bisect.bisect(versions, time_ms, key=lambda x: read_commit_time_ms(log.commits[x])) - 1
        )

    first_index, index = find_index(metadata.earliest_source_ms), find_index(metadata.changed_ms)
    # Without the version that it may mirror, only a later creation shows that Delta is current.
    has_expired = bool(versions) and index < 0 < versions[0]
    if has_expired and delta.read_creation_time_ms(log) > metadata.updated_ms:
        return True
    candidates = [*versions[max(0, first_index) : max(0, index) + 1][::-1][:_MAX_LAG_COUNT]]
    if (text := metadata.properties.get("delta-version", "")).isdecimal():  # of UniForm
        candidates.insert(0, int(text))

    def list_delta_files() -> Iterator[list[DataFile]]:
        yield latest_files
        for version in candidates:
            if log.first_version <= version < log.latest_version:
                yield delta.read_version(log, version)

    content = _describe_content(_list_iceberg_files(metadata.path, SnapshotChoice()))
    return content in map(_describe_content, list_delta_files())


def _describe_content(files: list[DataFile]) -> tuple[set[str], dict[Path, bytes]]:
    """Return the column names, and the deleted rows of each data file."""
    schemas = (decode_schema(file.snapshot_file.snapshot) for file in files[:1])
    names = {name.casefold() for schema in schemas for name in schema.names}
    return names, {x.path.resolve(): read_deleted_rows(x.snapshot_file).tobytes() for x in files}
