"""The commit records in a backup that show each takeover and each change of voters."""

import itertools
import logging
import re
from contextlib import suppress
from pathlib import Path

from exactring.errors import ExactringError
from exactring.storage.backups.shards import list_files, read_file, write_file
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CommitRecord, hash_content
from exactring.system.decoding import DECODE_ERRORS

VOTERS_NAME = "voters"
READ_RECORD_COUNT = 3  # of each run, the last ones; two leaders may have written at the same time
RETAINED_RECORD_COUNT = 8  # a reader may have listed the earlier ones
_FILE_NAME = re.compile(r"(\w+)-(\d+)-(\d+)-[0-9a-f]{16}\.json")
_FINAL_SUFFIX = "-final.json"  # after the run id
_logger = logging.getLogger(__name__)


class VoterRecords:
    """Its methods raise OSError for a directory, and StoreUnavailableError for an object store."""

    def __init__(self, backup_directory: Path) -> None:
        self._directory = backup_directory / VOTERS_NAME

    def write_record(self, record: CommitRecord, is_final: bool = False) -> None:
        """A record with the job's last step has a fixed name, which one request finds."""
        content = encode_value(record)
        if is_final:
            write_file(self._directory / (record.run_id + _FINAL_SUFFIX), content)
        name = f"{record.run_id}-{record.epoch}-{record.sequence}-{hash_content(content)[:16]}.json"
        write_file(self._directory / name, content)
        with suppress(OSError, ExactringError):  # the backup is only larger than it need be
            paths = _group_paths(list_files(self._directory)).get(record.run_id, [])
            for path in paths[RETAINED_RECORD_COUNT:]:
                path.unlink(missing_ok=True)

    def read_records(self) -> list[CommitRecord]:
        """Return the last intact records of each run."""
        files = list_files(self._directory)
        runs = (filter(None, map(_read_record, paths)) for paths in _group_paths(files).values())
        records = [record for run in runs for record in itertools.islice(run, READ_RECORD_COUNT)]
        final = (_read_record(path) for name, path in files.items() if name.endswith(_FINAL_SUFFIX))
        return list(dict.fromkeys((*records, *filter(None, final))))

    def delete_earlier_records(self) -> None:
        for path in itertools.chain(*_group_paths(list_files(self._directory)).values()):
            path.unlink(missing_ok=True)

    def has_final_record(self, run_id: str) -> bool:
        path = self._directory / (run_id + _FINAL_SUFFIX)
        return bool(read_file(path)) and _read_record(path) is not None


def _group_paths(files: dict[str, Path]) -> dict[str, list[Path]]:
    """Return the files of each run id, from the last record to the first."""
    paths: dict[str, list[Path]] = {}
    matches = filter(None, map(_FILE_NAME.fullmatch, files))
    for match in sorted(matches, key=lambda m: (int(m[2]), int(m[3])), reverse=True):
        paths.setdefault(match[1], []).append(files[match[0]])
    return paths


def _read_record(path: Path) -> CommitRecord | None:
    try:
        record: CommitRecord = decode_value(read_file(path), CommitRecord)
    except DECODE_ERRORS as error:
        _logger.warning("ignoring %s: %s", path, error)
        return None
    return record
