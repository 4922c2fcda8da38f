"""Which metadata file in the directory of an Iceberg table is the latest.

Each file names its predecessors, so the files form histories. Version numbers compare only within
one naming scheme: a catalog that adopts vN.metadata.json numbers its own files from 00000.
"""

import gzip
import json
import re
from pathlib import Path
from typing import Any, NamedTuple

from exactring.ingest.sources.snapshots.metadata_listing import list_metadata

_METADATA_NAME = re.compile(r"(v?)(\d+)(-[^.]*)?(\.gz)?\.metadata\.json(\.gz)?")
# A Hadoop catalog commits by renaming such a file. Its name may begin with 8 decimal digits.
_TEMPORARY_NAME = re.compile(r"\w{8}(-\w{4}){3}-\w{12}\..*")
_GZIP_MAGIC = b"\x1f\x8b"
_ADVICE = "name the metadata file that the catalog has for this table, or pass --snapshot"


class _Version(NamedTuple):
    scheme: str
    number: int


class MetadataFile(NamedTuple):
    path: Path
    version: _Version
    table_uuid: str | None
    updated_ms: int
    predecessors: dict[str, int]  # the updated_ms of each, by its name
    snapshot_ids: set[int]
    changed_ms: int  # when its snapshot became the current one
    earliest_source_ms: int  # that snapshot cannot mirror another table's state before this time
    properties: dict[str, str]


def read_metadata(path: Path) -> dict[str, Any]:
    if (content := path.read_bytes()).startswith(_GZIP_MAGIC):
        try:
            content = gzip.decompress(content)
        except (gzip.BadGzipFile, EOFError) as error:
            raise ValueError(f"{path} is damaged: {error}") from None
    try:
        return dict(json.loads(content))
    except ValueError as error:
        raise ValueError(f"{path} is no valid JSON: {error}") from None


def find_metadata(root: Path, snapshot_id: int | None) -> Path:
    """Return the latest file that has snapshot_id. Without one, the files must be one history."""
    files = read_histories(root)
    if snapshot_id is not None:
        return next((x for x in files if snapshot_id in x.snapshot_ids), files[0]).path
    latest, *others = _list_heads(files)
    for other in others:
        names = f"{latest.path.name} and {other.path.name}"
        if other.table_uuid != latest.table_uuid:
            raise ValueError(f"its metadata files are those of several tables, {names}; {_ADVICE}")
    for other in (item for item in others if not _is_superseded(item, latest)):
        names = f"{latest.path.name} and {other.path.name}"
        if other.version == latest.version:
            number = latest.version.number
            raise ValueError(
                f"several metadata files have the version {number}, {names}; {_ADVICE}"
            )
        raise ValueError(f"its metadata files have two histories, which end in {names}; {_ADVICE}")
    return latest.path


def read_histories(root: Path) -> list[MetadataFile]:
    """Return the last file of each history, and some earlier ones. The latest head is first."""
    paths = list_metadata(root, "metadata")
    versions = {path: version for path in paths if (version := _parse_version(path.name))}
    if not versions:
        raise ValueError(f"no metadata file has a version number; {_ADVICE}")
    files, known_names = list[MetadataFile](), set[str]()
    for path, version in sorted(versions.items(), key=lambda item: item[1], reverse=True):
        if path.name in known_names:
            continue
        try:
            files.append(file := _read_summary(path, version))
        except (ValueError, FileNotFoundError):  # the leftover of a failed commit, or it expired
            if not any(x.version.scheme == version.scheme and x.version > version for x in files):
                raise
            continue
        known_names |= file.predecessors.keys()
    files.sort(key=lambda x: (x.path.name not in known_names, x.updated_ms, x.version.number))
    return files[::-1]


def _parse_version(name: str) -> _Version | None:
    match = None if _TEMPORARY_NAME.fullmatch(name) else _METADATA_NAME.fullmatch(name)
    return _Version(match[1], int(match[2])) if match else None


def _read_summary(path: Path, version: _Version) -> MetadataFile:
    metadata = read_metadata(path)
    predecessors = {
        item["metadata-file"].rpartition("/")[2]: item["timestamp-ms"]
        for item in metadata.get("metadata-log") or ()
    }
    predecessors.pop(path.name, None)  # some writers list the file itself
    return MetadataFile(
        path,
        version,
        metadata.get("table-uuid"),
        metadata.get("last-updated-ms") or 0,
        predecessors,
        {item["snapshot-id"] for item in metadata.get("snapshots") or ()},
        *_date_last_change(metadata),
        metadata.get("properties") or {},
    )


def _date_last_change(metadata: dict[str, Any]) -> tuple[int, int]:
    """Return changed_ms and earliest_source_ms.

    A mirror may lag, but not behind its own previous change. An expiry deletes entries of the log,
    so that change counts only if it made the parent current. Otherwise an append takes the time of
    the metadata file before it. Without that time, it has no lag.
    """
    if not (log := metadata.get("snapshot-log")):
        updated_ms = metadata.get("last-updated-ms") or 0
        return updated_ms, updated_ms if metadata.get("snapshots") else 0
    snapshots = {item["snapshot-id"]: item for item in metadata.get("snapshots") or ()}
    changed_ms, current = log[-1]["timestamp-ms"], snapshots.get(log[-1]["snapshot-id"], {})
    if changed_ms > current.get("timestamp-ms", 0):  # a rollback
        return changed_ms, changed_ms
    if len(log) > 1 and log[-2]["snapshot-id"] == current.get("parent-snapshot-id"):
        return changed_ms, log[-2]["timestamp-ms"]
    summary = current.get("summary") or {}
    adds_files = summary.get("operation") == "append" and int(summary.get("added-data-files", 0))
    if not adds_files:
        return changed_ms, changed_ms
    times_ms = [item["timestamp-ms"] for item in metadata.get("metadata-log") or ()]
    if not times_ms and current.get("sequence-number") == 1:  # the table was created with it
        return changed_ms, 0
    return changed_ms, max((item for item in times_ms if item < changed_ms), default=changed_ms)


def _list_heads(files: list[MetadataFile]) -> list[MetadataFile]:
    known_names = {name for file in files for name in file.predecessors}
    return [files[0], *(file for file in files[1:] if file.path.name not in known_names)]


def _is_superseded(other: MetadataFile, latest: MetadataFile) -> bool:
    """Return whether the history of latest continues past other, which is not newer."""
    if other.version.scheme == latest.version.scheme:
        return other.version < latest.version
    versions = filter(None, map(_parse_version, latest.predecessors))
    if any(x.scheme == other.version.scheme and x >= other.version for x in versions):
        return True
    times_ms = {latest.updated_ms, *latest.predecessors.values()}
    # It is a renamed copy of a file of that history, or older than all that latest remembers.
    return other.updated_ms in times_ms or (len(times_ms) > 1 and other.updated_ms < min(times_ms))
