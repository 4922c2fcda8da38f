"""The blobs that a run's record names, from its coordinators, directories or backup."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.run_reader import RunReader, find_client
from exactring.datasets.package import (
    PACKAGE_NAME,
    Package,
    decode_package,
    encode_package,
    read_dataset_package,
)
from exactring.datasets.record_set_files import get_bitmap_name, get_exclusion_list_name
from exactring.datasets.stored_lineage import LINEAGE_NAME
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.job.spec import Job, JobPaths
from exactring.object_store import parse_path
from exactring.storage.blob_store import (
    Copy,
    consume_first_intact,
    read_parts,
    read_verified,
    write_verified,
)
from exactring.storage.commit_record import EMPTY_HASH, CommitRecord
from exactring.storage.stored_paths import decode_paths


class RunFiles:
    """The last copy of each is that of dataset, which by default is where the run last found it.

    The methods raise MismatchError for a blob without an intact copy.
    """

    def __init__(
        self, reader: RunReader, record: CommitRecord, dataset: Path | None = None
    ) -> None:
        self._reader, self._record = reader, record
        self.dataset = dataset or (parse_path(path) if (path := record.dataset_path) else None)

    def read_paths(self) -> JobPaths:
        """They are only hints, so lost ones are no error."""
        blob_hash = self._record.paths_hash
        content = blob_hash and read_verified(blob_hash, self._reader.list_blob_copies(blob_hash))
        return replace(decode_paths(content or b""), dataset=self.dataset)

    def read_lineage(self) -> bytes:
        blob_hash = self._record.lineage_hash or EMPTY_HASH
        return b"" if blob_hash == EMPTY_HASH else self.read_file(LINEAGE_NAME, blob_hash)

    def read_package(self) -> Package:
        return decode_package(self.read_file(PACKAGE_NAME, self._require_package_hash()))

    def read_file(self, name: str, blob_hash: str, max_bytes: int | None = None) -> bytes:
        copies = self._list_copies(name, blob_hash)
        if (content := read_verified(blob_hash, copies, max_bytes)) is None:
            raise _build_missing_error(f"{name}, file {blob_hash},")
        return content

    def copy_package(self, directory: Path) -> None:
        self._copy_files(self._list_package_files(), directory)

    def copy_bitmaps(self, job: Job, directory: Path) -> None:
        self._copy_files(_list_bitmaps(job), directory)

    def list_bundle_files(self, job: Job) -> dict[str, str]:
        """Return the name and hash of each file of a bundle's preprocessing directory."""
        lists = {get_exclusion_list_name(item): item for item in self._record.exclusion_hashes}
        return self._list_package_files() | lists | _list_bitmaps(job)

    def stream_file(self, name: str, blob_hash: str, consume: Callable[[Copy], None]) -> None:
        if not consume_first_intact(blob_hash, self._list_copies(name, blob_hash), consume):
            raise _build_missing_error(f"{name}, file {blob_hash},")

    def _list_package_files(self) -> dict[str, str]:
        return self.read_package().files | {PACKAGE_NAME: self._require_package_hash()}

    def _copy_files(self, files: dict[str, str], directory: Path) -> None:
        for name, blob_hash in files.items():
            if not write_verified(blob_hash, self._list_copies(name, blob_hash), directory / name):
                raise _build_missing_error(f"{name}, file {blob_hash},")

    def _require_package_hash(self) -> str:
        if self._record.package_hash is None:
            # Since 0.2.0, a leader records the path. Readers of files convert earlier records.
            if self._record.dataset_path is None and find_client(self._reader):
                raise InputError(
                    "the run's coordinator has a release before 0.2.0, which does not serve the "
                    "preprocessing package; stop the job and pass its directory, pass its backup, "
                    "or use that release"
                )
            raise _build_missing_error("preprocessing")
        return self._record.package_hash

    def _list_copies(self, name: str, blob_hash: str) -> list[Copy]:
        return [*self._reader.list_blob_copies(blob_hash), self._read_dataset_file(name)]

    def _read_dataset_file(self, name: str) -> Iterator[bytes]:
        """The dataset may be gone, or on another host, so its errors are not reported."""
        with suppress(OSError, ExactringError):
            if (dataset := self.dataset) is None:
                return
            if name == PACKAGE_NAME:
                yield encode_package(read_dataset_package(dataset))
            else:
                yield from read_parts(dataset / name)


def _list_bitmaps(job: Job) -> dict[str, str]:
    return {get_bitmap_name(item): item for item in job.list_bitmap_hashes()}


def _build_missing_error(subject: str) -> MismatchError:
    return MismatchError(
        f"the run's {subject} is missing or damaged; running the job again copies it from the "
        "dataset or the machines"
    )
