"""A coordinator's blobs, which it repairs from its inputs. Every method but is_input blocks."""

import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from exactring.cluster.control.events import BlobsLoaded, LoadBlobs
from exactring.cluster.run_blobs import list_input_copies, list_input_hashes
from exactring.cluster.settings import CoordinatorSettings
from exactring.compat.run_packages import RecordConverter
from exactring.datasets.lineage_revisions import decode_exclusions
from exactring.datasets.record_set_files import get_exclusion_list_name, list_exclusion_hashes
from exactring.errors import ExactringError
from exactring.storage.backups.store import BackupStore
from exactring.storage.blob_store import read_verified, request_parts, write_verified
from exactring.storage.commit_record import CommitRecord, History
from exactring.storage.referenced_blobs import list_referenced_blobs


class CoordinatorBlobs:
    """A failed read or write raises OSError, also in an object store."""

    def __init__(self, settings: CoordinatorSettings) -> None:
        self.store, self._run = settings.blob_store, settings.run
        self._input_hashes = list_input_hashes(settings.run)

    def is_input(self, blob_hash: str) -> bool:
        return blob_hash in self._input_hashes

    def read_part(self, blob_hash: str, part_index: int) -> bytes:
        """Raises FileNotFoundError if the blob has no intact copy."""
        with suppress(OSError):
            if (part := self.store.read_part(blob_hash, part_index)) is not None:
                return part
        self._restore_blob(blob_hash)
        if (part := self.store.read_part(blob_hash, part_index)) is None:
            raise FileNotFoundError(f"{self.store.get_path(blob_hash)} is missing or damaged")
        return part

    def read_blob(self, blob_hash: str) -> bytes | None:
        return read_verified(blob_hash, [request_parts(partial(self.read_part, blob_hash))])

    def copy_to_backup(self, backup: BackupStore, history: History) -> None:
        """Raises ExactringError unless backup then has every blob of history."""
        hashes = list_referenced_blobs(history.record, history.job, self.read_blob)
        import_blobs = partial(backup.import_blobs, self.store, hashes, history.record.file_hashes)
        for blob_hash in (missing_hashes := import_blobs()):
            self._restore_blob(blob_hash)
        for blob_hash in missing_hashes and import_blobs():
            path = self.store.get_path(blob_hash)
            raise ExactringError(f"{path} is missing or damaged; restart the coordinator")

    def load_blobs(self, action: LoadBlobs) -> BlobsLoaded:
        if part := action.part:
            self.store.store_part(part.file_hash, part.part_index, part.content)
        intact_hashes, documents = set(), {}
        for blob_hash in action.hashes:
            if action.searches_inputs:
                self._restore_blob(blob_hash)
            with suppress(*() if action.searches_inputs else (OSError,)):  # a machine may have it
                if blob_hash in action.document_hashes and (
                    blob := self.store.read_blob(blob_hash)
                ):
                    documents[blob_hash] = blob
                if self.store.has_blob(blob_hash):
                    intact_hashes.add(blob_hash)
        return BlobsLoaded(frozenset(intact_hashes), documents)

    def convert_record(self, record: CommitRecord) -> CommitRecord:
        """Return record with the hashes that an earlier release omitted, and store their blobs."""
        converter = RecordConverter(self.store.directory, self.store.read_blob)
        record = converter.convert_record(record, self._run.job, self._run.package)
        for blob_hash in converter.blobs.keys() & record.file_hashes:
            self.store.add_blob(converter.blobs[blob_hash])
        return record

    def collect_garbage(self, history: History) -> None:
        """Delete the blobs that neither history nor a restart with the same inputs needs."""
        with suppress(OSError):
            package_hash = history.record.package_hash
            hashes = list_referenced_blobs(history.record, history.job, self.store.read_blob)
            if package_hash is None or self.store.has_blob(package_hash):
                self.store.collect_garbage(self._input_hashes.union(hashes))

    def _restore_blob(self, blob_hash: str) -> None:
        try:
            self.store.restore_blob(blob_hash, list_input_copies(self._run, blob_hash))
        except ExactringError as error:
            raise OSError(str(error)) from error


def has_all_values(backup: BackupStore, expected: bytes, lineage: bytes) -> bool:
    """Return whether lineage has digest tables, and excludes all that the lineage expected does."""
    if not (hashes := list_exclusion_hashes(lineage)):
        return False
    from exactring.compat.exclusions import find_dropped_column  # loads PyArrow

    old, new = map(decode_exclusions, (expected, lineage))
    new = replace(new, lifted_columns=(), lifted_items=UNSET)
    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        for blob_hash in {*hashes, *list_exclusion_hashes(expected)}:
            path = Path(name, get_exclusion_list_name(blob_hash))
            if not write_verified(blob_hash, backup.list_blob_copies(blob_hash), path):
                return True  # like a lost lineage, a lost table must not prevent a new backup
        return find_dropped_column(old, Path(name), new, Path(name)) is None
