"""What deltalake does not tell about a log: truncated files, and the origins of rewritten ones."""

import itertools
import json
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.compute as pc

_LOG_FILE_NAME = re.compile(r"(\d{20})\.(json|crc|checkpoint\.(?:\d{10}\.(\d{10})\.parquet|.+))")
_COMPACTION_NAME = re.compile(r"(\d{20})\.(\d{20})\.compacted\.json")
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
_READER_THREAD_COUNT = 8


def check_log(root: Path, version: int, read_actions: Callable[[int], pa.Table]) -> None:
    """Raise ValueError for a truncated file. read_actions returns a version's live add actions."""
    paths = {path.name: path for path in (root / "_delta_log").iterdir()}
    matches = [x for x in map(_LOG_FILE_NAME.fullmatch, sorted(paths)) if x]
    matches = [x for x in matches if int(x[1]) <= version]
    start = _find_checkpoint(matches)
    replayed = [x[0] for x in matches if x[2] == "json" and int(x[1]) > start]
    checkpoints = [x[0] for x in matches if int(x[1]) == start and x[2].endswith(".json")]
    with ThreadPoolExecutor(_READER_THREAD_COUNT) as executor:
        sidecars = [paths.get(f".{name}.crc") for name in replayed]
        list(executor.map(_check_commit, map(paths.__getitem__, replayed), sidecars))
    for match in filter(None, map(_COMPACTION_NAME.fullmatch, paths)):
        if start < int(match[1]) and int(match[2]) <= version:
            names = [name for name in replayed if match[1] <= name[:20] <= match[2]]
            _check_compaction(paths[match[0]], [paths[name] for name in names])
    for path, count in Counter(read_actions(version)["path"].to_pylist()).most_common(1):
        if count > 1:
            raise ValueError(f"its log adds {path} {count} times, so a remove action is missing")
    summaries = [(int(x[1]), paths[x[0]]) for x in matches if x[2] == "crc" and int(x[1]) >= start]
    summaries = summaries[-1:]
    if checkpoints and "_last_checkpoint" in paths:  # a Parquet checkpoint has a footer
        summaries.append((start, paths["_last_checkpoint"]))
    for summary_version, summary_path in summaries:
        _check_summary(summary_path, summary_version, read_actions)


def find_original_names(root: Path, earlier_version: int, version: int) -> dict[str, str]:
    """Return, by the name of each data file that replaced one other file, the name it first had.

    A commit tells that only for a partition in which it removes one file and adds one.
    """
    original_names: dict[str, str] = {}
    for commit_version in range(earlier_version + 1, version + 1):
        try:
            actions = _parse_actions((root / f"_delta_log/{commit_version:020}.json").read_bytes())
        except FileNotFoundError:  # it has expired
            continue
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


def _find_checkpoint(matches: Iterable[re.Match[str]]) -> int:
    """Return the version of the last checkpoint that has all its parts, or -1."""
    counts = Counter((int(x[1]), int(x[3] or 1)) for x in matches if x[2].startswith("checkpoint"))
    return max((key[0] for key, count in counts.items() if count >= key[1]), default=-1)


def _check_commit(path: Path, sidecar: Path | None) -> None:
    content = path.read_bytes()
    problem = None if content.strip() else f"has {len(content)} bytes"
    problem = problem or _find_missing_actions(content)
    if not problem and sidecar and not _matches_hadoop_checksum(content, sidecar.read_bytes()):
        problem = f"does not match its checksum file {sidecar.name}"
    if problem:
        raise ValueError(
            f"its commit file {path} {problem}, as after an interrupted write or copy; "
            f"restore that file, or pass --snapshot with a version below {int(path.stem)}"
        )


def _parse_actions(content: bytes) -> list[dict[str, Any]]:
    return [json.loads(line) for line in content.splitlines() if line.strip()]


def _list_file_actions(path: Path) -> Iterator[tuple[tuple[object, ...], str]]:
    """Yield the identity of the file of each add and remove action, and its kind."""
    for action in _parse_actions(path.read_bytes()):
        for kind in filter(action.get, ("add", "remove")):
            vector = action[kind].get("deletionVector") or {}
            yield (action[kind]["path"], vector.get("pathOrInlineDv"), vector.get("offset")), kind


def _check_compaction(path: Path, commits: Iterable[Path]) -> None:
    """deltalake reads path instead of commits. A file that they add and remove needs no action."""
    expected: dict[tuple[object, ...], str] = {}
    for key, kind in itertools.chain.from_iterable(map(_list_file_actions, commits)):
        if expected.pop(key, kind) == kind or kind == "add":
            expected[key] = kind
    for key, kind in expected.items() - set(_list_file_actions(path)):
        raise ValueError(
            f"its log compaction file {path} lacks the {kind} action of {key[0]}, as after an "
            "interrupted write or copy; restore or delete that file"
        )


def _find_missing_actions(content: bytes) -> str | None:
    actions = _parse_actions(content)
    info: dict[str, Any] = next((x["commitInfo"] for x in actions if x.get("commitInfo")), {})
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


def _check_summary(path: Path, version: int, read_actions: Callable[[int], pa.Table]) -> None:
    """path is a version checksum file or _last_checkpoint. Both are optional, like their fields."""
    try:
        summary = json.loads(path.read_bytes())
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
