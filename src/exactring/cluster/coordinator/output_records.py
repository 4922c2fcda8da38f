"""The voter records of a run without --backup, in a hidden directory beside its --output.

Inside --output, a late write would add a file to another leader's bundle (journal/other-stores.md).
"""

import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from exactring.datasets.bundle_files import CHECKSUMS_NAME
from exactring.errors import ExactringError
from exactring.object_store import S3Path
from exactring.object_store.client import RequestRefusedError
from exactring.object_store.transient_errors import is_transient_error
from exactring.storage.backups.voter_records import VOTERS_NAME, VoterRecords
from exactring.storage.commit_record import CommitRecord
from exactring.system.files import find_file

_logger = logging.getLogger(__name__)


def has_bundle(output_directory: Path) -> bool:
    return find_file(output_directory / CHECKSUMS_NAME) is not None


def has_sibling(output_directory: Path) -> bool:
    """The root of a bucket or of the file system has none."""
    return len(output_directory.parts) > (2 if isinstance(output_directory, S3Path) else 1)


class OutputRecords:
    """An outage raises. A missing permission counts as no record, since no job needs it."""

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        self._directory = output_directory.parent / f".{output_directory.name}.coordination"
        self._records = VoterRecords(self._directory)
        self._is_readable = True

    def write_record(self, record: CommitRecord, is_final: bool) -> None:
        with self._suppress_refusal(logging.WARNING):
            self._records.write_record(record, is_final)

    def read_records(self) -> list[CommitRecord]:
        with self._suppress_refusal(logging.DEBUG):
            records, self._is_readable = self._records.read_records(), True
            return records
        self._is_readable = False
        return []

    def has_final_record(self, run_id: str) -> bool:
        """Every round of reads calls it, so it repeats no request that was refused."""
        with self._suppress_refusal(logging.DEBUG):
            return self._is_readable and self._records.has_final_record(run_id)
        return False

    def delete_records(self) -> None:
        """Call it once --output has the bundle. A final record stays for has_final_record."""
        with suppress(OSError, ExactringError):
            self._records.delete_earlier_records()
            if not isinstance(self._directory, S3Path):
                (self._directory / VOTERS_NAME).rmdir()
                self._directory.rmdir()

    @contextmanager
    def _suppress_refusal(self, log_level: int) -> Iterator[None]:
        try:
            yield
        except (RequestRefusedError, OSError) as error:
            if isinstance(error, OSError) and is_transient_error(error):
                raise
            has_bundle(self._output_directory)  # raises if the credentials have expired
            _logger.log(log_level, "%s cannot record the voters: %s", self._directory, error)
