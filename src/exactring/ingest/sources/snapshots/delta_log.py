"""What deltalake does not tell about a log: truncated files, and the origins of rewritten ones."""

import contextlib
import json
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from exactring.ingest.sources.snapshots.delta_copy import (
    LAST_CHECKPOINT_NAME,
    LOG_NAME,
    DeltaLog,
)
from exactring.system.files import list_directory, walk_files

# The operationMetrics of Spark and delta-rs, in lower case and without underscores. Each is a lower
# bound: a new deletion vector also has an add and a remove action, which not all writers count.
_METRIC_NAMES = {
    "add": (
        *("numfiles", "numaddedfiles", "numfilesadded", "numtargetfilesadded"),
        *("numrestoredfile", "numrestoredfiles", "numconvertedfiles"),
    ),
    "remove": ("numremovedfile", "numremovedfiles", "numfilesremoved", "numtargetfilesremoved"),
    "deletionVector": ("numdeletionvectorsadded", "numtargetdeletionvectorsadded"),
}
_HADOOP_MAGIC = b"crc\0"
_VECTOR_FIELD = re.compile(rb'"deletionVector"\s*:\s*\{')
# Not those "AS SELECT": Spark gives that name also to the overwrite of a few partitions.
_REPLACING_OPERATIONS = "CREATE OR REPLACE TABLE", "REPLACE TABLE"
_SCHEMA_OPERATIONS = {
    *("ADD COLUMN", "ADD COLUMNS", "CHANGE COLUMN", "CHANGE COLUMNS", "DROP COLUMNS"),
    *(
        "RENAME COLUMN",
        "REPLACE COLUMNS",
    ),
    *_REPLACING_OPERATIONS,
}
_OVERWRITE_PARAMETERS = {"mode", "partitionBy", "statsOnLoad"}  # another may limit what it replaces
_MAX_COMMIT_DURATION_MS = 600_000
_REWRITING_OPERATIONS = "DELETE", "UPDATE", "OPTIMIZE", "REORG"


def check_log(
    log: DeltaLog,
    version: int,
    copy: Path,
    read_actions: Callable[[int], pa.Table],
    read_schema: Callable[[int], str],
) -> None:
    """Raise ValueError for a truncated file. read_actions returns a version's live add actions.

    copy has the result of log.copy_files.
    """
    start, paths = log.find_checkpoint(version), list_directory(copy / LOG_NAME)
    commits = {x: copy / LOG_NAME / f"{x:020}.json" for x in range(start + 1, version + 1)}
    _check_commits(commits, copy)
    for name, count in Counter(read_actions(version)["path"].to_pylist()).most_common(1):
        if count > 1:
            raise ValueError(f"its log adds {name} {count} times, so a remove action is missing")
    _check_overwrite(commits, read_actions(version))
    _check_restorations(commits, read_schema)
    for path in list_directory(copy, "[0-9]*.crc"):
        _check_summary(copy / LOG_NAME / path.name, path.read_bytes(), int(path.stem), read_actions)
    if any(path.match("*.checkpoint.*.json") for path in paths):  # a Parquet one has a footer
        path = copy / LOG_NAME / LAST_CHECKPOINT_NAME
        _check_summary(path, log.read_last_checkpoint(), start, read_actions)


def has_deletion_vectors(copy: Path) -> bool:
    """Return whether any action in the result of DeltaLog.copy_files has one."""
    for path in walk_files(copy / LOG_NAME):
        if path.suffix == ".json":
            if _VECTOR_FIELD.search(path.read_bytes()):
                return True
            continue
        with contextlib.suppress(pa.ArrowInvalid), pq.ParquetFile(path) as file:
            table = file.read(["add.deletionVector.pathOrInlineDv"]).flatten().flatten()
            if any(column.null_count < len(column) for column in table.columns):
                return True
    return False


def read_commit_time_ms(path: Path) -> int:
    info = _find_commit_info(_parse_actions(path.read_bytes()))
    time_ms = info.get("inCommitTimestamp") or info.get("timestamp")
    return int(time_ms or path.stat().st_mtime_ns // 10**6)


def find_original_names(root: Path, earlier_version: int, version: int) -> dict[str, str]:
    """Return, by the name of each data file that replaced one other file, the name it first had.

    A commit tells that only for a partition in which it removes one file and adds one.
    """
    original_names: dict[str, str] = {}
    for actions in _read_later_commits(root, earlier_version, version):
        names = defaultdict[tuple[str, str], set[str]](set)
        for action in actions:
            for kind in filter(action.get, ("add", "remove")):
                partition = json.dumps(action[kind].get("partitionValues") or {}, sort_keys=True)
                names[partition, kind].add(unquote(action[kind]["path"]).rpartition("/")[2])
        for partition in {key[0] for key in names}:
            added, removed = names[partition, "add"], names[partition, "remove"]
            added, removed = added - removed, removed - added  # a deletion vector keeps its file
            if len(added) == len(removed) == 1:
                original_names[added.pop()] = original_names.get(name := removed.pop(), name)
    return original_names


def read_appended_row_counts(root: Path, earlier_version: int, version: int) -> dict[str, int]:
    """Return, by path, those of the files that the later commits added without removing one."""
    return {
        unquote(action["add"]["path"]): json.loads(action["add"].get("stats") or "{}").get(
            "numRecords"
        )
        or 0
        for actions in _read_later_commits(root, earlier_version, version)
        if not any(action.get("remove") for action in actions)
        for action in actions
        if action.get("add")
    }


def _read_later_commits(
    root: Path, earlier_version: int, version: int
) -> Iterator[list[dict[str, Any]]]:
    for commit_version in range(earlier_version + 1, version + 1):
        try:
            content = (root / f"_delta_log/{commit_version:020}.json").read_bytes()
        except FileNotFoundError:  # it has expired
            continue
        yield _parse_actions(content)


def _check_commits(commits: Mapping[int, Path], checksum_directory: Path) -> None:
    checksums = {path.name: path for path in list_directory(checksum_directory, ".*.crc")}
    is_info_last = False  # in the previous commit
    for path in commits.values():
        if not (content := path.read_bytes()).strip():
            raise _build_commit_error(path, f"has {len(content)} bytes")
        actions, checksum = _parse_actions(content), checksums.get(f".{path.name}.crc")
        if problem := _find_missing_actions(actions) or _find_incomplete_operation(actions):
            raise _build_commit_error(path, problem)
        if checksum and not _matches_hadoop_checksum(content, checksum.read_bytes()):
            raise _build_commit_error(path, f"does not match its checksum file {checksum.name}")
        if is_info_last and not any("commitInfo" in action for action in actions):
            raise _build_commit_error(path, "lacks the commitInfo that ends the previous commit")
        if len(actions) > 1:
            is_info_last = "clientVersion" in (actions[-1].get("commitInfo") or {})  # of delta-rs


def _build_commit_error(path: Path, problem: str) -> ValueError:
    return ValueError(
        f"its commit file {path} {problem}, as after an interrupted write or copy; "
        f"restore that file, or pass --snapshot with a version below {int(path.stem)}"
    )


def _find_commit_info(actions: Iterable[dict[str, Any]]) -> dict[str, Any]:
    return next((action["commitInfo"] for action in actions if action.get("commitInfo")), {})


def _find_incomplete_operation(actions: list[dict[str, Any]]) -> str | None:
    """Return the action that the commit's operation implies, and that it lacks."""
    operation = _find_commit_info(actions).get("operation")
    kinds = {kind for action in actions for kind, value in action.items() if value}
    if operation in _SCHEMA_OPERATIONS and "metaData" not in kinds:
        return f"has no metaData action for its operation {operation}"
    if operation in _REWRITING_OPERATIONS and "add" in kinds and "remove" not in kinds:
        return f"has add actions for its operation {operation}, but no remove action"
    return None


def _check_overwrite(commits: Mapping[int, Path], live_actions: pa.Table) -> None:
    """A replacement leaves no earlier file, and a plain overwrite none in a partition it writes.

    Their metrics often lack the count of removed files.
    """
    live_names = [*map(unquote, live_actions["path"].to_pylist())]
    added_versions: dict[str, int] = {}  # the last, by file name
    overwrites: list[tuple[Path, object, set[str] | None]] = []  # the last of either kind
    for version, path in commits.items():
        info = _find_commit_info(actions := _parse_actions(path.read_bytes()))
        added_versions |= dict.fromkeys(names := _list_added_names(actions), version)
        parameters, operation = info.get("operationParameters") or {}, info.get("operation")
        is_overwrite = operation == "WRITE" and parameters.get("mode") == "Overwrite"
        if operation in _REPLACING_OPERATIONS:
            overwrites = [(path, info.get("readVersion", version - 1), None)]
        elif is_overwrite and not parameters.keys() - _OVERWRITE_PARAMETERS:
            overwrites = [
                *(x for x in overwrites if x[2] is None),
                (path, info.get("readVersion"), names),
            ]
    for path, read_version, written_names in overwrites:
        if not (isinstance(read_version, int) and read_version + 1 in commits):
            continue
        partitions = dict.fromkeys(live_names, "")
        if written_names is not None and "partition" in live_actions.column_names:
            partitions = dict(zip(live_names, map(repr, live_actions["partition"]), strict=True))
        written = {""} if written_names is None else {*map(partitions.get, written_names)}
        for name, partition in partitions.items():
            # It need not remove the files of a concurrent append.
            if partition in written and added_versions.get(name, -1) <= read_version:
                raise _build_commit_error(
                    path, f"overwrites {name}, but has no remove action for it"
                )


def _check_restorations(commits: Mapping[int, Path], read_schema: Callable[[int], str]) -> None:
    """Early releases of delta-rs, which end a commit with its commitInfo, restored no schema."""
    for version, path in commits.items():
        if b"RESTORE" not in (content := path.read_bytes()):
            continue
        info = _find_commit_info((actions := _parse_actions(content))[:1])
        if info.get("operation") != "RESTORE" or any("metaData" in action for action in actions):
            continue
        candidates = _list_restored_versions(
            info.get("operationParameters") or {}, commits, version
        )
        is_replayed = candidates and all(item + 1 in commits for item in candidates)
        if is_replayed and read_schema(version) not in map(read_schema, candidates):
            raise _build_commit_error(
                path, f"has no metaData action to restore version {candidates[0]}"
            )


def _list_restored_versions(
    parameters: Mapping[str, Any], commits: Mapping[int, Path], version: int
) -> list[int]:
    """A writer resolves a time by modification times, which are later than those of commitInfo."""
    if (text := str(parameters.get("version"))).isdecimal():
        return [int(text)]
    if not (text := str(parameters.get("datetime"))).isdecimal():
        return []
    times_ms = {item: read_commit_time_ms(path) for item, path in commits.items() if item < version}
    for last in sorted((item for item in times_ms if times_ms[item] <= int(text)), reverse=True)[
        :1
    ]:
        is_uncertain = last > 0 and int(text) - times_ms[last] < _MAX_COMMIT_DURATION_MS
        return [last, last - 1] if is_uncertain else [last]
    return []


def _parse_actions(content: bytes) -> list[dict[str, Any]]:
    return [json.loads(line) for line in content.splitlines() if line.strip()]


def _list_added_names(actions: Iterable[dict[str, Any]]) -> set[str]:
    return {unquote(action["add"]["path"]) for action in actions if action.get("add")}


def _find_missing_actions(actions: list[dict[str, Any]]) -> str | None:
    info = _find_commit_info(actions)
    metrics = {
        name.replace("_", "").lower(): (name, int(value))
        for name, value in (info.get("operationMetrics") or {}).items()
        if str(value).isdecimal()
    }
    adds = [action["add"] for action in actions if action.get("add")]
    counts = Counter(kind for action in actions for kind, value in action.items() if value)
    counts["deletionVector"] = sum(bool(item.get("deletionVector")) for item in adds)
    counts["add"] += counts["cdc"]  # some operations count change data files as added files
    if "numfiles" in metrics and "numoutputrows" in metrics:
        # Spark's numFiles also counts empty files, which have no action.
        row_count = sum(json.loads(x.get("stats") or "{}").get("numRecords") or 0 for x in adds)
        if row_count >= metrics["numoutputrows"][1]:
            del metrics["numfiles"]
    for kind, keys in _METRIC_NAMES.items():
        for name, expected in filter(None, map(metrics.get, keys)):
            if counts[kind] < expected:
                return f"has {counts[kind]} {kind} actions, but its metric {name} is {expected}"
    return None


def _matches_hadoop_checksum(content: bytes, sidecar: bytes) -> bool:
    """After a magic number and a block size, sidecar has the CRC-32 of each block."""
    if not sidecar.startswith(_HADOOP_MAGIC) or not (size := int.from_bytes(sidecar[4:8])):
        return True
    blocks = (content[start : start + size] for start in range(0, len(content), size))
    return sidecar[8:] == b"".join(zlib.crc32(block).to_bytes(4) for block in blocks)


def _check_summary(
    path: Path, content: bytes, version: int, read_actions: Callable[[int], pa.Table]
) -> None:
    """path is a version checksum file or _last_checkpoint. Both are optional, like their fields."""
    try:
        summary = json.loads(content)
    except ValueError:
        return
    if summary.get("version", version) != version:
        return
    actions = read_actions(version)
    vectors = actions["deletion_vector"] if "deletion_vector" in actions.column_names else None
    totals = {
        "numFiles": actions.num_rows,
        "numOfAddFiles": actions.num_rows,
        "tableSizeBytes": pc.sum(actions["size_bytes"]).as_py(),
        "numDeletedRecordsOpt": vectors and pc.sum(pc.struct_field(vectors, "cardinality")).as_py(),
    }
    for name, total in totals.items():
        if summary.get(name) not in (None, total or 0):
            raise ValueError(
                f"{path} has {name} {summary[name]}, but the log up to version {version} gives "
                f"{total or 0}, as after an interrupted write or copy; restore the log's files"
            )
