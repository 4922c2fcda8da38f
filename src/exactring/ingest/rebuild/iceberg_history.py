"""Which data file of a later Iceberg snapshot replaced which one of an earlier snapshot."""

import functools
from collections import defaultdict
from pathlib import Path

from exactring.ingest.sources.snapshots.iceberg import list_data_files
from exactring.ingest.sources.snapshots.iceberg_metadata import find_metadata, read_metadata
from exactring.ingest.sources.snapshots.values import SnapshotChoice
from exactring.object_store import is_directory


def find_original_names(path: Path, earlier_id: int, snapshot_id: int) -> dict[str, str]:
    """Like that of delta_log. path is the table's directory or one of its metadata files."""
    path = find_metadata(path, snapshot_id) if is_directory(path) else path
    snapshots = {item["snapshot-id"]: item for item in read_metadata(path).get("snapshots", ())}
    rewrites = []
    while snapshot_id != earlier_id and (snapshot := snapshots.pop(snapshot_id, None)):
        snapshot_id = snapshot.get("parent-snapshot-id")
        operation = snapshot.get("summary", {}).get("operation")
        if snapshot_id in snapshots and operation not in ("append", "delete"):
            rewrites.append((snapshot_id, snapshot["snapshot-id"]))

    @functools.lru_cache(maxsize=2)
    def list_names(chosen_id: int) -> defaultdict[tuple[str, ...], set[str]]:
        """Return the names of the snapshot's files, by partition."""
        names = defaultdict[tuple[str, ...], set[str]](set)
        for file in list_data_files(path, SnapshotChoice(chosen_id), lambda _: None):
            names[tuple(x for x in file.path.parent.parts if "=" in x)].add(file.path.name)
        return names

    original_names: dict[str, str] = {}
    for snapshot_ids in reversed(rewrites):
        try:
            before, after = map(list_names, snapshot_ids)
        except (FileNotFoundError, ValueError):  # its manifests were deleted, or are unsupported
            continue
        for partition, names in after.items():
            added, removed = names - before[partition], before[partition] - names
            if len(added) == len(removed) == 1:
                original_names[added.pop()] = original_names.get(name := removed.pop(), name)
    return original_names
