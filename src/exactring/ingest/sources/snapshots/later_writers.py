"""A table whose directory another format has since taken over, so that its own log is stale."""

import json
import re
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from exactring.ingest.sources.snapshots.delta_copy import DeltaLog
from exactring.ingest.sources.snapshots.delta_log import read_commit_time_ms
from exactring.ingest.sources.snapshots.iceberg_metadata import read_histories
from exactring.ingest.sources.snapshots.metadata_listing import list_metadata

_HUDI_COMMIT_NAME = re.compile(r"(\d{14})\d*(_\d+)?\.(delta|replace)?commit")
_MAX_ZONE_OFFSET = timedelta(hours=14)  # Hudi names a commit by the writer's local time
_PAIMON_SNAPSHOT_NAME = re.compile(r"snapshot-(\d+)")


def check_later_writers(root: Path, format_name: str) -> None:
    """Raise ValueError if Hudi or Paimon has committed in root after the table's last change."""
    for path, time_ms in _list_last_commits(root):
        if format_name == "iceberg":
            own_path, own_time_ms = (file := read_histories(root)[0]).path, file.updated_ms
        elif commits := DeltaLog(root).commits:
            own_time_ms = read_commit_time_ms(own_path := commits[max(commits)])
        else:
            continue
        if time_ms > own_time_ms:
            raise ValueError(
                f"it has two histories, of which {path} is later than {own_path}; pass --snapshot "
                "to read the earlier one, or export the other to plain Parquet"
            )


def _list_last_commits(root: Path) -> Iterator[tuple[Path, float]]:
    """Yield that of each format, with the earliest time at which it may have been made."""
    if paths := list_metadata(root, ".hoodie"):
        paths += list_metadata(root, ".hoodie/timeline")
    times = {path: match[1] for path in paths if (match := _HUDI_COMMIT_NAME.fullmatch(path.name))}
    if times:
        path = max(times, key=times.__getitem__)
        time = datetime.strptime(max(times[path], "19700101000000"), "%Y%m%d%H%M%S").replace(
            tzinfo=UTC
        )  # a bootstrap has zeros
        yield path, (time - _MAX_ZONE_OFFSET).timestamp() * 1000
    paths = list_metadata(root, "snapshot")
    numbers = {
        x: int(match[1]) for x in paths if (match := _PAIMON_SNAPSHOT_NAME.fullmatch(x.name))
    }
    if numbers:
        path = max(numbers, key=numbers.__getitem__)
        yield path, json.loads(path.read_bytes()).get("timeMillis", 0)
