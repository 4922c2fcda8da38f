"""A local copy of the log files of one Delta version.

deltalake's own S3 client checks neither listings nor downloads, so it replays only this copy.
That has no log compaction files, which deltalake prefers to the commits, and may write wrongly.
"""

import json
import re
import shutil
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import unquote

import pyarrow.parquet as pq

from exactring.ingest.sources.snapshots.metadata_listing import list_metadata
from exactring.object_store import parse_path
from exactring.system.files import open_output

LOG_NAME, LAST_CHECKPOINT_NAME = "_delta_log", "_last_checkpoint"
LOG_FILE_NAME = re.compile(
    r"(\d{20})\.(json|crc|checkpoint\.(?:\d{10}\.(\d{10})\.parquet|(?:[\w-]{36}\.)?parquet"
    r"|[\w-]{36}\.json))"
)
_READER_THREAD_COUNT = 8
_READ_BYTES = 16 << 20


class DeltaLog:
    """One listing of the log of the table root. Raises ValueError if that has no version."""

    def __init__(self, root: Path) -> None:
        self.root, self._paths = root, {path.name: path for path in list_metadata(root, LOG_NAME)}
        self._matches = [
            match
            for match in map(LOG_FILE_NAME.fullmatch, self._paths)
            if match and (match[2] in ("json", "crc") or self._paths[match[0]].stat().st_size)
        ]
        self._checkpoints = _list_checkpoints(self._matches)  # the file names, by version
        self.commits = {int(x[1]): self._paths[x[0]] for x in self._matches if x[2] == "json"}
        if not (self.commits or self._checkpoints):
            raise ValueError(f"{root / LOG_NAME} has no commit file")
        self.latest_version = max(*self.commits, *self._checkpoints, 0)
        self.first_version = 0 if 0 in self.commits else min(self._checkpoints, default=0)

    def find_checkpoint(self, version: int) -> int:
        """Return the version of the last complete checkpoint up to version, or -1."""
        return max((item for item in self._checkpoints if item <= version), default=-1)

    def read_last_checkpoint(self) -> bytes:
        """Writers replace this file, so any version of it is read."""
        if LAST_CHECKPOINT_NAME not in self._paths:
            return b""
        return parse_path(str(self._paths[LAST_CHECKPOINT_NAME])).read_bytes()

    def check_latest_version(self) -> None:
        """Raise ValueError if _last_checkpoint shows that the last commits are missing."""
        try:
            version = int(json.loads(self.read_last_checkpoint())["version"])
        except (ValueError, LookupError, TypeError):
            return
        # The second listing has the commits of a concurrent writer.
        if version > self.latest_version and version > DeltaLog(self.root).latest_version:
            raise ValueError(
                f"its {LAST_CHECKPOINT_NAME} has version {version}, but its log ends at version "
                f"{self.latest_version}; restore the log's files, or pass --snapshot"
            )

    def copy_files(self, version: int, target: Path) -> None:
        """Make target a table with the log up to version. Checksum files go beside that log."""
        if version > self.latest_version:
            raise ValueError(f"its latest version is {self.latest_version}")
        start, log_directory = self.find_checkpoint(version), target / LOG_NAME
        for missing in (x for x in range(start + 1, version + 1) if x not in self.commits):
            raise ValueError(f"its commit file {missing:020}.json has expired or is missing")
        commits = [self.commits[item].name for item in range(start + 1, version + 1)]
        checkpoints = self._checkpoints.get(start, [])
        summaries = [x[0] for x in self._matches if x[2] == "crc" and start <= int(x[1]) <= version]
        checksums = {*summaries[-1:], *(f".{name}.crc" for name in commits)} & self._paths.keys()
        (log_directory / "_sidecars").mkdir(parents=True)
        _copy_files((self._paths[name], log_directory / name) for name in (*checkpoints, *commits))
        _copy_files((self._paths[name], target / name) for name in checksums)
        sidecars = {x for name in checkpoints for x in _list_sidecars(log_directory / name)}
        _copy_files(
            (self.root / LOG_NAME / "_sidecars" / name, log_directory / "_sidecars" / name)
            for name in sidecars
        )


def _list_checkpoints(matches: Iterable[re.Match[str]]) -> dict[int, list[str]]:
    """Return the checkpoints that have all their parts."""
    groups = defaultdict[tuple[int, int], list[str]](list)
    for match in (item for item in matches if item[2].startswith("checkpoint")):
        groups[int(match[1]), int(match[3] or 1)].append(match[0])
    return {version: names for (version, count), names in groups.items() if len(names) >= count}


def _list_sidecars(checkpoint: Path) -> Iterator[str]:
    """Yield their file names. An absolute URI in checkpoint is replaced by its name."""
    if is_json := checkpoint.suffix == ".json":
        actions = [json.loads(x) for x in checkpoint.read_bytes().splitlines() if x.strip()]
    else:
        with pq.ParquetFile(checkpoint) as file:
            column = file.read(["sidecar"]).columns
            has_sidecars = any(item.null_count < len(item) for item in column)
            actions = (table := file.read()).to_pylist() if has_sidecars else []
    sidecars = [action["sidecar"] for action in actions if action.get("sidecar")]
    is_absolute = any("/" in sidecar["path"] for sidecar in sidecars)
    for sidecar in sidecars:
        sidecar["path"] = sidecar["path"].rpartition("/")[2]
        yield unquote(sidecar["path"]).rpartition("/")[2]
    if is_absolute and is_json:
        checkpoint.write_text("\n".join(map(json.dumps, actions)))
    elif is_absolute:
        pq.write_table(table.from_pylist(actions, table.schema), checkpoint)


def _copy_files(pairs: Iterable[tuple[Path, Path]]) -> None:
    def copy_file(pair: tuple[Path, Path]) -> None:
        with pair[0].open("rb") as source, open_output(pair[1], "xb") as target:
            shutil.copyfileobj(source, target, _READ_BYTES)

    with ThreadPoolExecutor(_READER_THREAD_COUNT) as executor:
        list(executor.map(copy_file, pairs))
