"""One machine's share of a dataset from an object store, as files in its data directory.

A shard is a range of consecutive pages. The files are never synced or trusted: each page is
verified when it is read, and a shard that is absent or damaged is downloaded again.
"""

import logging
import os
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np

from exactring.data.dataset import PageReader, PageTable
from exactring.data.manifest import INDEX_NAME, MANIFEST_NAME
from exactring.data.remote_dataset import RemoteDataset
from exactring.errors import InputError
from exactring.files import create_directory, open_output, write_durably
from exactring.job.arrays import Int64Array
from exactring.locks import wait_for_lock

# Each worker asks for the pages of each shard separately, so the count of shards is bounded.
_MAX_SHARD_COUNT = 2048
MIN_SHARD_BYTES = 256 << 10
_LOCK_COUNT = 16  # also the most downloads at a time on one machine
_SHARD_SUFFIX = ".shard"

_logger = logging.getLogger(__name__)


class ShardCache:
    """Caches shards of the dataset at location in directory. Processes may share directory.

    max_bytes limits the shards' total size; None is half of the disk space that is free for them.
    """

    def __init__(
        self, directory: Path, location: Path, dataset_hash: str, max_bytes: int | None
    ) -> None:
        self._directory = directory
        create_directory(directory)
        self.reader = self._open_reader(location, dataset_hash)
        self.dataset = RemoteDataset(location, self.reader)
        layout = self.reader.layout
        min_page_count = -(-MIN_SHARD_BYTES // layout.stored_page_bytes)
        self.shard_page_count = max(min_page_count, -(-layout.page_count // _MAX_SHARD_COUNT))
        self.shard_count = -(-layout.page_count // self.shard_page_count)
        shard_bytes = self.shard_page_count * layout.stored_page_bytes
        if max_bytes is None:
            cached_bytes = len(self._list_cached_shards()) * shard_bytes
            max_bytes = (shutil.disk_usage(directory).free + cached_bytes) // 2
        self._max_shard_count = max_bytes // shard_bytes
        self.share: frozenset[int] = frozenset()

    def set_share(self, shards: list[int]) -> None:
        """Keep as many of shards as fit, and delete all others. shards is ordered by preference."""
        self.share = frozenset(shards[: self._max_shard_count])
        if len(self.share) < len(shards):
            _logger.warning(
                "only %d of this machine's %d dataset shards fit its cache; steps will wait for "
                "the object store unless --cache-size or the count of machines is raised",
                len(self.share),
                len(shards),
            )
        for shard in self._list_cached_shards() - self.share:
            self._get_path(shard).unlink(missing_ok=True)

    def split_table(self, table: PageTable) -> dict[int, PageTable]:
        """Return the rows of table by shard, as views."""
        shards, starts = np.unique(table.page_numbers // self.shard_page_count, return_index=True)
        parts = map(PageTable, *(np.split(array, starts[1:]) for array in table))
        return dict(zip(shards.tolist(), parts, strict=False))

    def allocate_table(self, page_numbers: Int64Array) -> PageTable:
        return PageTable(page_numbers, self.reader.allocate_pages(len(page_numbers)))

    def fill_table(self, shard: int, table: PageTable) -> None:
        """Read and verify the pages of table, which all belong to shard."""
        for _ in range(2 if shard in self.share else 0):
            try:
                self.download_shard(shard)
                with self._get_path(shard).open("rb", buffering=0) as file:
                    if self.reader.load_pages(file.fileno(), shard * self.shard_page_count, table):
                        return
                _logger.warning("deleting %s, which is damaged", self._get_path(shard))
                self._get_path(shard).unlink(missing_ok=True)
            except OSError as error:
                _logger.warning("cannot cache dataset shard %d: %s", shard, error)
                break
        self.dataset.fill_table(table)

    def download_shard(self, shard: int) -> None:
        """Store shard unless it is there. Raises OSError if the disk refuses."""
        path, lock_path = self._get_path(shard), self._directory / f"{shard % _LOCK_COUNT}.lock"
        if path.exists():
            return
        with wait_for_lock(lock_path):
            if path.exists():
                return
            first_page, partial_path = shard * self.shard_page_count, lock_path.with_suffix(".part")
            stop_page = min(first_page + self.shard_page_count, self.reader.layout.page_count)
            try:
                with open_output(partial_path, "wb") as file:
                    self.dataset.copy_pages(range(first_page, stop_page), file)
                os.replace(partial_path, path)
            finally:
                partial_path.unlink(missing_ok=True)

    def _open_reader(self, location: Path, dataset_hash: str) -> PageReader:
        """Use the cached manifest and index, so that a worker can restart during an outage."""
        with suppress(InputError):
            return PageReader(self._directory, dataset_hash)
        reader = PageReader(location, dataset_hash)
        with suppress(OSError):
            for name in (INDEX_NAME, MANIFEST_NAME):
                write_durably(self._directory / name, (location / name).read_bytes())
        return reader

    def _list_cached_shards(self) -> set[int]:
        return {int(path.stem) for path in self._directory.glob(f"[0-9]*{_SHARD_SUFFIX}")}

    def _get_path(self, shard: int) -> Path:
        return self._directory / f"{shard}{_SHARD_SUFFIX}"
