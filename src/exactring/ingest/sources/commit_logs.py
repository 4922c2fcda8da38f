"""Finding the files that a failed or running writer left among those that it committed."""

import functools
import re
from collections import defaultdict
from pathlib import Path
from typing import TypeVar
from urllib.parse import unquote

import msgspec

from exactring.errors import InputError
from exactring.ingest.sources.table_formats import Listings, list_children
from exactring.object_store import AccessDeniedError, is_directory
from exactring.system.decoding import DECODE_ERRORS

_SPARK_LOG_NAME = "_spark_metadata"
_SPARK_BATCH_NAME = re.compile(r"(\d+)(\.compact)?")
_SPARK_FILE_NAME = re.compile(r"part-\d{5}-.+")
_HADOOP_FILE_NAME = re.compile(r"part-([mr]-)?\d{5}\b.*")
_HADOOP_STAGING_NAME = "_temporary"
_TASK_PATH = re.compile(rf".*?/({_HADOOP_STAGING_NAME}(?=/\d+/)|\.(spark|hive)-staging[^/]*(?=/))")
_TRANSACTION_ID = re.compile(r"-tid-(\d+)-")
# Writers such as Flume, Flink and `hadoop fs -put` rename a file when they commit it.
_TEMPORARY_NAME = re.compile(
    r".+\.(tmp|pending|in-?progress(\.[\w-]+)?|_COPYING_)"
    r"|(.+\.(te?mp|in-?progress)\.|~\$).+",  # part.tmp.parquet, or the lock file of Excel
    re.IGNORECASE,
)
# Editors add a suffix to the name of a previous version, and download tools to an unfinished file.
# The AWS CLI's suffix is 8 hexadecimal digits; a date like 20240131 is not taken for it.
_COPY_NAME = re.compile(
    r".+\.(parquet|parq|pq)(~|\.(bak|backup|old|orig|temp|(file)?part|partial|(cr)?download"
    r"|(?!\d+$)[0-9a-f]{8}))",
    re.IGNORECASE,
)

Entry = TypeVar("Entry")


class _SparkEntry(msgspec.Struct):
    path: str  # the URI at which the file was written
    action: str = "add"


class _Transaction(msgspec.Struct):
    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


class CommitLogs:
    """Reads the markers of Spark's batch jobs and streaming sink, and of Databricks' writes."""

    def __init__(self, listings: Listings) -> None:
        self._listings = listings
        self._check_batch_job = functools.cache(self._check_batch_job)  # type: ignore[method-assign]
        self._read_spark_log = functools.cache(self._read_spark_log)  # type: ignore[method-assign]
        self._read_markers = functools.cache(self._read_markers)  # type: ignore[method-assign]

    def explain_uncommitted_file(self, path: Path, input_path: Path) -> str | None:
        """Return why path is not part of its table, or None. input_path is or contains it."""
        names = path.parts[len(input_path.parts) :]
        if any(
            _TEMPORARY_NAME.fullmatch(name)
            for name in names
            if "=" not in name or name == path.name
        ):
            return "its name marks it as not committed by its writer"
        if names and _COPY_NAME.fullmatch(path.name):
            return "its name marks it as a backup or an unfinished download"
        if names and path.name.startswith("_") and "=" not in path.name:
            return "its name starts with an underscore, which hides it from Spark and Hive"
        file = path.parent.resolve() / path.name
        if staging := _TASK_PATH.match(str(file)):
            raise _build_unfinished_job_error(staging[0])
        if match := _TRANSACTION_ID.search(path.name):
            started_ids, transactions, removed_names = self._read_markers(file.parent)
            transaction = transactions.get(match[1])
            if path.name in removed_names:
                return "a later transaction removed it"
            if path.name not in transaction.added if transaction else match[1] in started_ids:
                return f"transaction {match[1]} did not commit it"
        for root in file.parents:
            if _HADOOP_FILE_NAME.fullmatch(path.name):
                self._check_batch_job(root)
            try:
                if (uris := self._read_spark_log(root)) is not None:
                    suffix = f"/{file.relative_to(root).as_posix()}"  # the table may have moved
                    if any(uri.endswith(suffix) for uri in uris.get(path.name, ())):
                        return None
                    return f"{root / _SPARK_LOG_NAME} does not list it as committed"
            except AccessDeniedError:
                if root != file.parent and _SPARK_FILE_NAME.fullmatch(path.name):
                    raise InputError(
                        f"{path} may be uncommitted output of a streaming writer; allow "
                        f"s3:ListBucket for {root / _SPARK_LOG_NAME}/, so that this can be checked"
                    ) from None
            if "=" not in root.name:  # only partitions lie between a sink's root and its files
                break
        return None

    def _check_batch_job(self, root: Path) -> None:
        """Hadoop's committer moves files into root one by one, and then deletes _temporary."""
        staging = root / _HADOOP_STAGING_NAME
        try:
            if not list_children(staging, "[0-9]*", self._listings):  # one for each attempt
                return
        except AccessDeniedError:  # root is outside the prefix that the policy allows
            return
        raise _build_unfinished_job_error(str(staging))

    def _read_spark_log(self, root: Path) -> dict[str, set[str]] | None:
        """Return the URIs of the committed files by their name, or None if root has no log."""
        directory = root / _SPARK_LOG_NAME
        if root in self._listings and directory not in self._listings[root]:
            return None
        if not (paths := list_children(directory, "*", self._listings)) and not (
            directory in self._listings or is_directory(directory)
        ):
            return None
        matches = ((_SPARK_BATCH_NAME.fullmatch(path.name), path) for path in paths)
        batches = sorted((int(match[1]), path) for match, path in matches if match)
        first_id = max((batch_id for batch_id, path in batches if path.suffix), default=0)
        batches = [item for item in batches if item[0] >= first_id]
        if [item[0] for item in batches] != list(range(first_id, first_id + len(batches))):
            raise InputError(f"the commit log {directory} lacks a batch after {first_id}")
        uris: dict[str, set[str]] = defaultdict(set)
        for _, path in batches:
            version, *lines = path.read_bytes().splitlines() or [b""]
            if version != b"v1":
                raise InputError(f"the commit log {path} has version {version[:20]!r}, not v1")
            for entry in (_decode_entry(path, line, _SparkEntry) for line in lines if line):
                uri = f"/{unquote(entry.path)}"
                same_name = uris[uri.rpartition("/")[2]]
                (same_name.discard if entry.action == "delete" else same_name.add)(uri)
        return uris

    def _read_markers(self, directory: Path) -> tuple[set[str], dict[str, _Transaction], set[str]]:
        """Return the IDs of started transactions, the committed ones, and the removed files."""
        started_ids, transactions = set(), {}
        for path in self._listings.get(directory) or directory.iterdir():
            if path.name.startswith("_started_"):
                started_ids.add(path.name.removeprefix("_started_"))
            elif match := re.fullmatch(r"_committed_(\w+)", path.name):
                transactions[match[1]] = _decode_entry(path, path.read_bytes(), _Transaction)
        return started_ids, transactions, {n for t in transactions.values() for n in t.removed}


def _build_unfinished_job_error(staging_directory: str) -> InputError:
    return InputError(
        f"{staging_directory} shows that a Spark or Hadoop job is writing there or has failed, so "
        "rows may be missing; let the job finish or run it again, or delete that directory if the "
        "other files are complete"
    )


def _decode_entry(path: Path, content: bytes, entry_type: type[Entry]) -> Entry:
    try:
        return msgspec.json.decode(content, type=entry_type)
    except DECODE_ERRORS as error:
        raise InputError(f"the commit log {path} is malformed: {error}") from error
