"""A machine's copy of its job's bitmaps of excluded records, which its workers share."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from exactring.datasets.bitmaps import Bitmaps, open_bitmap, read_compressed_bitmap
from exactring.datasets.record_set_files import get_bitmap_name
from exactring.errors import InputError
from exactring.job.arrays import Bytes
from exactring.job.spec import Job
from exactring.object_store import StoreUnavailableError
from exactring.storage.blob_store import BlobStore, Copy, ListCopies, list_file_copies
from exactring.storage.directories.run_paths import BITMAP_DIRECTORY
from exactring.system.files import create_directory
from exactring.system.locks import LOCK_FILE, wait_for_lock


def delete_cached_bitmaps(data_directory: Path) -> None:
    BlobStore(data_directory / BITMAP_DIRECTORY).collect_garbage(())


def load_cached_bitmaps(
    data_directory: Path,
    job: Job,
    dataset: Path | None,
    list_coordinator_copies: ListCopies,
    count_progress: Callable[[], None] = lambda: None,
) -> Bitmaps:
    """Map the bitmaps of job. One worker of the machine fetches an absent or damaged one."""
    store, record_count = BlobStore(data_directory / BITMAP_DIRECTORY), job.data.record_count

    def count_parts(copy: Copy) -> Iterator[bytes]:
        for part in copy:
            yield part
            count_progress()

    def load_bitmap(bitmap_hash: str) -> Bytes:
        with suppress(InputError):
            return open_bitmap(store.get_path(bitmap_hash), bitmap_hash, record_count)
        create_directory(store.directory)
        with wait_for_lock(store.directory / LOCK_FILE):
            if dataset is not None and bitmap_hash == job.data.bitmap_hash:
                # This spares the coordinator's link. A holder-only machine may lack the dataset.
                path, byte_count = dataset / get_bitmap_name(bitmap_hash), -(-record_count // 8)
                own_copies = (
                    read_compressed_bitmap(path, byte_count),
                    *list_file_copies(path, byte_count),
                )
                with suppress(OSError, InputError, StoreUnavailableError):
                    store.restore_blob(bitmap_hash, map(count_parts, own_copies))
            copies = map(count_parts, list_coordinator_copies(bitmap_hash))
            if not store.restore_blob(bitmap_hash, copies):
                raise InputError(f"the coordinator's {get_bitmap_name(bitmap_hash)} was altered")
            store.collect_garbage(job.list_bitmap_hashes())
        return open_bitmap(store.get_path(bitmap_hash), bitmap_hash, record_count)

    return {item: load_bitmap(item) for item in job.list_bitmap_hashes()}
