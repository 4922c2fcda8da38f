"""One machine's share of a dataset from an object store, as files in its data directory.

A shard is a range of consecutive pages. The files are never trusted: each page is
verified before it is used, and a shard that is absent or damaged is downloaded again.
"""

import logging
import os
import shutil
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np

from exactring.datasets.dataset import PageReader, PageTable
from exactring.datasets.manifest import INDEX_NAME, MANIFEST_NAME
from exactring.datasets.remote_dataset import MAX_REQUEST_BYTES, RemoteDataset
from exactring.datasets.shard_kernels import read_shards
from exactring.errors import InputError
from exactring.job.arrays import Bytes, Int64Array
from exactring.object_store import is_present
from exactring.system.files import create_directory, open_output, write_durably
from exactring.system.locks import wait_for_lock
from exactring.system.resources import read_available_memory_bytes

# A request for pages opens the file of each shard, so the count of shards is bounded.
MAX_SHARD_COUNT = 2048
MIN_SHARD_BYTES = 256 << 10
METADATA_NAMES: dict[Literal["index", "manifest"], str] = {
    "index": INDEX_NAME,
    "manifest": MANIFEST_NAME,
}
_MEMORY_DIVISOR = 3  # of a host's memory, for the shards that do not fit the disk
_LOCK_COUNT = 16  # also the most downloads at a time on one machine
_SHARD_SUFFIX = ".shard"
_METADATA_LOCK_NAME = "metadata.lock"  # it precedes all other files of a cache

_logger = logging.getLogger(__name__)


def read_cached_metadata(directory: Path, dataset_hash: str) -> PageReader | None:
    """Return a reader if directory has the dataset's manifest and index. It needs no store."""
    try:
        return PageReader(directory, dataset_hash)
    except InputError:
        return None


def cache_metadata(directory: Path, source: Path, dataset_hash: str) -> PageReader:
    """Copy the verified manifest and index from source, and delete another dataset's shards."""
    create_directory(directory)
    for path in (directory / name for name in METADATA_NAMES.values()):
        if is_present(path) and not is_present(directory / _METADATA_LOCK_NAME):
            raise InputError(f"the shard cache would overwrite {path}; use another --data-dir")
    with wait_for_lock(directory / _METADATA_LOCK_NAME):
        if reader := read_cached_metadata(directory, dataset_hash):
            return reader
        reader = PageReader(source, dataset_hash)
        with suppress(OSError):
            delete_cached_shards(directory)
            write_durably(directory / INDEX_NAME, reader.export_index())
            write_durably(directory / MANIFEST_NAME, (source / MANIFEST_NAME).read_bytes())
        return reader


def delete_cached_shards(directory: Path) -> None:
    """Delete the shards and the metadata of a cache in directory, and no other file."""
    if is_present(directory / _METADATA_LOCK_NAME):
        for path in list(directory.iterdir()):
            is_shard = path.stem.isdecimal() and path.suffix in (_SHARD_SUFFIX, ".part")
            if is_shard or path.name in METADATA_NAMES.values():
                path.unlink(missing_ok=True)


class _MemoryShard(NamedTuple):
    pages: Bytes
    address: int


class ShardCache:
    """Caches shards of dataset in directory. Processes may share directory.

    max_bytes limits the shards' total size; None is half of the disk space that is free for them,
    and a quarter for the sake of second copies. With None, the rest of the share stays in this
    process's memory, since an uncached page costs a request (journal/cold-caches.md).
    """

    def __init__(self, directory: Path, dataset: RemoteDataset, max_bytes: int | None) -> None:
        self.directory, self.dataset, self.reader = directory, dataset, dataset.reader
        layout = self.reader.layout
        min_page_count = -(-MIN_SHARD_BYTES // layout.stored_page_bytes)
        self.shard_page_count = max(min_page_count, -(-layout.page_count // MAX_SHARD_COUNT))
        self.shard_count = -(-layout.page_count // self.shard_page_count)
        self.request_page_count = max(1, MAX_REQUEST_BYTES // layout.stored_page_bytes)
        self.shard_bytes = shard_bytes = self.shard_page_count * layout.stored_page_bytes
        paths = [os.fsencode(self._get_path(shard)) for shard in range(self.shard_count)]
        self._paths = np.array(paths, f"S{len(paths[-1]) + 1}")[:, None].view(np.uint8)
        spare_divisor = 1 if max_bytes is not None else 2
        self._memory_share, self._memory_shards = frozenset[int](), dict[int, _MemoryShard]()
        self._max_memory_count = 0
        if max_bytes is None:
            cached_bytes = len(self._list_shard_files()) * shard_bytes
            max_bytes = (shutil.disk_usage(directory).free + cached_bytes) // 2
            self._max_memory_count = read_available_memory_bytes() // _MEMORY_DIVISOR // shard_bytes
        self._max_shard_count = max_bytes // shard_bytes
        self._max_count_with_spares = self._max_shard_count // spare_divisor
        self.share: frozenset[int] = frozenset()
        self.spare_share: frozenset[int] = frozenset()  # second copies of other machines' shards
        self._verified_times_ns: dict[int, int] = {}  # the files' change times, by shard
        self.assigned_at_s: dict[int, float] = {}  # since when a shard is in its present share
        self._delete_cut_files()

    def set_share(
        self, shards: list[int], spare_shards: Iterable[int] = (), process_count: int = 1
    ) -> None:
        """Cache as many of shards, then of spare_shards, as fit. Others stay if there is room.

        process_count is that of the workers among which this host's memory is divided.
        """
        cached, previous_share = self._list_shard_files(), self.share
        preferred = sorted(shards, key=lambda x: (x not in cached, x in self._memory_shards))
        disk_share, rest = preferred[: self._max_shard_count], preferred[self._max_shard_count :]
        self._memory_share = frozenset(rest[::-1][: self._max_memory_count // process_count])
        self.share = self._memory_share.union(disk_share)
        self.delete_shards({*self._memory_shards} - self._memory_share)
        if len(self.share) < len(shards):
            _logger.warning(
                "only %d of this machine's %d dataset shards fit its cache; steps will wait for "
                "the object store unless --cache-size or the count of machines is raised",
                len(self.share),
                len(shards),
            )
        preferred = sorted(spare_shards, key=lambda shard: shard not in cached)
        spare_count = max(0, self._max_count_with_spares - len(self.share))
        self.spare_share = frozenset(preferred[:spare_count])
        now_s = time.monotonic()
        earlier = self.assigned_at_s | dict.fromkeys(self.share ^ previous_share, now_s)
        self.assigned_at_s = {x: earlier.get(x, now_s) for x in self.share | self.spare_share}
        kept = (self.spare_share & cached).union(disk_share)  # another may have no other copy
        self.delete_shards(sorted(cached - kept)[self._max_shard_count - len(kept) :])

    def count_free_shards(self) -> int:
        """Return how many more second copies fit beside the cached shards and the share."""
        return max(0, self._max_shard_count - len(self.list_cached_shards() | self.share))

    def is_deleted(self) -> bool:
        """Return whether directory was deleted or emptied since cache_metadata."""
        names = _METADATA_LOCK_NAME, *METADATA_NAMES.values()
        return not any(is_present(self.directory / name) for name in names)

    def delete_if_damaged(self, shard: int) -> None:
        """Verify all pages of shard, unless its file is absent or was verified as it is."""
        try:
            changed_at_ns = os.stat(self._get_path(shard)).st_ctime_ns
        except OSError:
            return
        if self._verified_times_ns.get(shard) == changed_at_ns:
            return
        for pages in self._split_shard(shard):
            table = self.allocate_table(np.array(pages, np.int64))
            if not self._read_shard(table) or self.reader.find_bad_page(table) is not None:
                _logger.warning("deleting %s, which is damaged", self._get_path(shard))
                self.delete_shards([shard])
                return
        self._verified_times_ns[shard] = changed_at_ns

    def list_cached_shards(self) -> set[int]:
        return self._list_shard_files().union(self._memory_shards)

    def _list_shard_files(self) -> set[int]:
        try:
            names = os.listdir(self.directory)
        except OSError:
            return set()
        stems = (name[: -len(_SHARD_SUFFIX)] for name in names if name.endswith(_SHARD_SUFFIX))
        return {int(stem) for stem in stems if stem.isdecimal() and int(stem) < self.shard_count}

    def delete_shards(self, shards: Iterable[int]) -> None:
        for shard in shards:
            self._memory_shards.pop(shard, None)
            with suppress(OSError):
                os.unlink(self._get_path(shard))

    def allocate_table(self, page_numbers: Int64Array) -> PageTable:
        return PageTable(page_numbers, self.reader.allocate_pages(len(page_numbers)))

    def split_pages(self, page_numbers: Int64Array) -> list[tuple[int, slice]]:
        """Return each shard of the ascending page_numbers, with its part of them."""
        shards = page_numbers // self.shard_page_count
        starts = np.flatnonzero(np.diff(shards, prepend=-1))
        edges = [*starts.tolist(), len(shards)]
        return list(zip(shards[starts].tolist(), map(slice, edges, edges[1:]), strict=True))

    def read_cached_pages(self, page_numbers: Int64Array) -> tuple[list[int], Bytes]:
        """Return the shards that are not cached, and the other pages, which are not verified."""
        table = self.allocate_table(page_numbers)
        missing_shards, page_count = self._read_shards(table)
        return missing_shards, table.pages[:page_count]

    def load_pages(self, page_numbers: Int64Array, check_store: Callable[[], None]) -> Bytes:
        """Return verified pages of one shard, which is downloaded if it is absent or damaged.

        check_store is called before the store is used, and raises if it is not available.
        """
        table, shard = self.allocate_table(page_numbers), page_numbers[0] // self.shard_page_count
        for is_downloaded in (False, True):
            if self._read_shard(table) and self.reader.find_bad_page(table) is None:
                return table.pages
            if self._has_shard(shard):
                # Another thread may have finished its download since the read.
                if self._read_shard(table) and self.reader.find_bad_page(table) is None:
                    return table.pages
                _logger.warning("deleting %s, which is damaged", self._get_path(shard))
                self.delete_shards([shard])
            check_store()
            if is_downloaded or shard not in self.share:
                break
            try:
                self.download_shard(shard, self.dataset.read_pages)
            except OSError as error:
                _logger.warning("cannot cache dataset shard %d: %s", shard, error)
        self.dataset.fill_table(table)
        return table.pages

    def download_shard(self, shard: int, read_pages: Callable[[range], Bytes]) -> None:
        """Store shard unless it is there. Raises OSError if the disk refuses."""
        path, lock_path = self._get_path(shard), self.directory / f"{shard % _LOCK_COUNT}.lock"
        self.directory.mkdir(exist_ok=True)
        with wait_for_lock(lock_path):
            if self._has_shard(shard):
                return
            if shard in self._memory_share:
                content = np.vstack([*map(read_pages, self._split_shard(shard))])
                self._memory_shards[shard] = _MemoryShard(content, content.ctypes.data)
                return
            partial_path = lock_path.with_suffix(".part")
            try:
                with open_output(partial_path, "wb") as file:
                    for pages in self._split_shard(shard):
                        file.write(read_pages(pages).data)
                os.replace(partial_path, path)  # without a sync, which would delay those of saves
            finally:
                partial_path.unlink(missing_ok=True)

    def get_shard_pages(self, shard: int) -> range:
        first_page, page_count = shard * self.shard_page_count, self.reader.layout.page_count
        return range(first_page, min(first_page + self.shard_page_count, page_count))

    def _has_shard(self, shard: int) -> bool:
        return shard in self._memory_shards or os.path.exists(self._get_path(shard))

    def _split_shard(self, shard: int) -> list[range]:
        """Return the page numbers of shard, in parts of one request."""
        pages, size = self.get_shard_pages(shard), self.request_page_count
        return [pages[start : start + size] for start in range(0, len(pages), size)]

    def _read_shard(self, table: PageTable) -> bool:
        return not self._read_shards(table)[0]

    def _read_shards(self, table: PageTable) -> tuple[list[int], int]:
        """Return the shards that are not cached, and the count of the pages that start table."""
        numbers, size = table.page_numbers, self.shard_page_count
        assert not len(numbers) or 0 <= numbers[0] <= numbers[-1] < self.reader.layout.page_count
        memory_shards = self._memory_shards.copy()  # it keeps them alive during the call
        addresses, missing_shards = np.zeros((2, self.shard_count), np.int64)
        for shard, (_, address) in memory_shards.items():
            addresses[shard] = address
        counts = read_shards(self._paths, addresses, size, numbers, table.pages, missing_shards)
        return missing_shards[: counts[1]].tolist(), counts[0]

    def _delete_cut_files(self) -> None:
        """The files are not synced, so a power loss may have cut some."""
        page_bytes = self.reader.layout.stored_page_bytes
        for shard in self._list_shard_files():
            with suppress(OSError):
                byte_count = len(self.get_shard_pages(shard)) * page_bytes
                if os.stat(self._get_path(shard)).st_size != byte_count:
                    self.delete_shards([shard])

    def _get_path(self, shard: int) -> str:
        return f"{self.directory}/{shard}{_SHARD_SUFFIX}"
