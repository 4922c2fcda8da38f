"""A machine's copy of its job's bitmaps of excluded records, which its workers share."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from exactring.datasets.bitmaps import Bitmaps, get_bitmap_name, open_bitmap
from exactring.errors import InputError
from exactring.job.arrays import Bytes
from exactring.job.spec import Job
from exactring.object_store import StoreUnavailableError
from exactring.system.files import create_directory, replace_durably
from exactring.system.locks import LOCK_FILE, wait_for_lock

BITMAP_DIRECTORY = "exclusions"
BITMAP_PART_BYTES = 4 << 20


def read_bitmap_part(path: Path, part_index: int) -> bytes:
    try:
        with path.open("rb") as file:
            file.seek(part_index * BITMAP_PART_BYTES)
            return file.read(BITMAP_PART_BYTES)
    except OSError as error:
        raise InputError(f"cannot read the excluded records: {error}") from error


def delete_cached_bitmaps(data_directory: Path) -> None:
    for path in (data_directory / BITMAP_DIRECTORY).glob(get_bitmap_name("[0-9a-f]" * 64)):
        path.unlink(missing_ok=True)


class BitmapCache:
    """request_part(bitmap_hash, part_index) returns read_bitmap_part of the coordinator's copy.

    count_progress is called for each stored part.
    """

    def __init__(
        self,
        data_directory: Path,
        request_part: Callable[[str, int], bytes],
        count_progress: Callable[[], None] = lambda: None,
    ) -> None:
        self._count_progress = count_progress
        self._directory, self._request_part = data_directory / BITMAP_DIRECTORY, request_part

    def load_bitmaps(self, job: Job, dataset: Path | None) -> Bitmaps:
        """Map the bitmaps of job. One worker of the machine fetches an absent or damaged one."""
        return {item: self._load_bitmap(job, dataset, item) for item in job.list_bitmap_hashes()}

    def _load_bitmap(self, job: Job, dataset: Path | None, bitmap_hash: str) -> Bytes:
        name, record_count = get_bitmap_name(bitmap_hash), job.data.record_count
        path, indices = self._directory / name, range(-(-record_count // (8 * BITMAP_PART_BYTES)))

        def store_parts(parts: Iterator[bytes]) -> Bytes:
            with replace_durably(path) as file:
                for part in parts:
                    file.write(part)
                    self._count_progress()
            return open_bitmap(path, bitmap_hash, record_count)

        with suppress(InputError):
            return open_bitmap(path, bitmap_hash, record_count)
        create_directory(self._directory)
        with wait_for_lock(self._directory / LOCK_FILE):
            with suppress(InputError):  # another worker has fetched it meanwhile
                return open_bitmap(path, bitmap_hash, record_count)
            for temporary_path in self._directory.glob(f".{name}.*"):  # of a killed worker
                temporary_path.unlink()
            if dataset is not None and bitmap_hash == job.data.bitmap_hash:
                # This spares the coordinator's link. A holder-only machine may lack the dataset.
                with suppress(InputError, StoreUnavailableError):
                    return store_parts(read_bitmap_part(dataset / name, index) for index in indices)
            return store_parts(self._request_part(bitmap_hash, index) for index in indices)
