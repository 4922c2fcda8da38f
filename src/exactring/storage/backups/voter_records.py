"""The commit records in a backup that leaders write before a takeover or a retirement counts."""

import logging
import re
from pathlib import Path

from exactring.storage.backups.shards import list_files, read_file, write_file
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CommitRecord, hash_content
from exactring.system.decoding import DECODE_ERRORS

VOTERS_NAME = "voters"
READ_RECORD_COUNT = 3  # of each run, the last ones; two leaders may have written at the same time
_FILE_NAME = re.compile(r"(\w+)-(\d+)-(\d+)-[0-9a-f]{16}\.json")
_logger = logging.getLogger(__name__)


class VoterRecords:
    """Its methods raise OSError for a directory, and StoreUnavailableError for an object store."""

    def __init__(self, backup_directory: Path) -> None:
        self._directory = backup_directory / VOTERS_NAME

    def write_record(self, record: CommitRecord) -> None:
        content = encode_value(record)
        name = f"{record.run_id}-{record.epoch}-{record.sequence}-{hash_content(content)[:16]}.json"
        write_file(self._directory / name, content)

    def read_records(self) -> list[CommitRecord]:
        """Return the last intact records of each run."""
        files, records = list_files(self._directory), dict[str, list[CommitRecord]]()
        matches = filter(None, map(_FILE_NAME.fullmatch, files))
        for match in sorted(matches, key=lambda m: (int(m[2]), int(m[3])), reverse=True):
            if len(run_records := records.setdefault(match[1], [])) < READ_RECORD_COUNT:
                try:
                    run_records.append(decode_value(read_file(files[match[0]]), CommitRecord))
                except DECODE_ERRORS as error:
                    _logger.warning("ignoring %s: %s", files[match[0]], error)
        return [record for run_records in records.values() for record in run_records]
