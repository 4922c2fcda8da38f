"""Random reads of a prepared dataset. Each page is verified every time that it is read."""

import errno
import hashlib
import os
import weakref
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.datasets.batches import allocate_batch, check_indices
from exactring.datasets.manifest import INDEX_NAME, RECORDS_NAME, read_manifest, read_verified_file
from exactring.datasets.page_kernels import NO_FAILURE, load_pages, read_records, verify_pages
from exactring.datasets.pages import plan_pages
from exactring.datasets.parts import check_file_size, locate_file
from exactring.datasets.regular_files import check_regular_file
from exactring.datasets.targets import locate_targets
from exactring.errors import CorruptionError, InputError
from exactring.job.arrays import Batch, Bytes, Int64Array
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.system.resources import raise_open_file_limit


class PageTable(NamedTuple):
    """Stored pages in memory."""

    page_numbers: Int64Array  # ascending
    pages: Bytes  # one row for each of page_numbers


_NO_PAGES = PageTable(np.empty(0, np.int64), np.empty((0, 0), np.uint8))
_NO_EXTENTS = np.empty((0, 3), np.int64)


class PageReader:
    """Verifies and unpacks the pages of the dataset in directory, wherever they come from.

    The dataset must have dataset_hash. Thread-safe.
    """

    def __init__(self, directory: Path, dataset_hash: str | None) -> None:
        manifest = read_manifest(directory, dataset_hash)
        layout = self.layout = plan_pages(
            manifest.preprocessing, manifest.record_count, manifest.format_version
        )
        index_bytes = layout.group_count * DIGEST_BYTES
        roots = read_verified_file(directory / INDEX_NAME, manifest.index_hash, index_bytes)
        check_file_size(directory / INDEX_NAME, len(roots), index_bytes)
        self._roots = np.frombuffer(roots, np.uint8).reshape(-1, DIGEST_BYTES).copy()
        self._index_hash = manifest.index_hash
        self._target_codes = locate_targets(layout.targets)
        self._widths = np.array(layout.category_widths, np.int64)
        columns = manifest.preprocessing.categorical_columns
        self._cardinalities = np.array([column.cardinality for column in columns], np.int64)

    def export_index(self) -> bytes:
        return self._roots.tobytes()

    def allocate_pages(self, page_count: int) -> Bytes:
        return np.empty((page_count, self.layout.stored_page_bytes), np.uint8)

    def load_pages(self, descriptor: int, first_page: int, table: PageTable) -> bool:
        """Fill table from a file that starts with first_page. Returns whether it has all.

        The pages are not verified.
        """
        extents = np.array([[first_page, descriptor, 0]], np.int64)
        return load_pages(extents, table.page_numbers, table.pages) == NO_FAILURE

    def find_bad_page(self, table: PageTable) -> int | None:
        """Return the first page of table that does not match the dataset hash."""
        page_numbers = table.page_numbers
        assert table.pages.shape == (len(page_numbers), self.layout.stored_page_bytes)
        assert np.all((page_numbers >= 0) & (page_numbers < self.layout.page_count))
        bad_page = verify_pages(page_numbers, table.pages, self.layout.tree_depth, self._roots)
        return None if bad_page == NO_FAILURE else bad_page

    def read_batch(
        self,
        pages: Int64Array | PageTable,
        indices: Int64Array,
        thread_state_address: int,
        records_path: Path,
    ) -> Batch:
        """Return the records with these global indices.

        pages has the extents of load_pages, or is a table with the pages of all these records.
        If the dataset has a target matrix, that is the batch's labels.
        """
        layout = self.layout
        indices = check_indices(indices, layout.record_count)
        batch = allocate_batch(len(indices), layout.numeric_count, len(self._widths))
        labels = np.empty((len(indices), 2 * len(layout.targets) or 1), np.uint8)
        is_table = isinstance(pages, PageTable)
        file = (
            *((_NO_EXTENTS, tuple(pages)) if is_table else (pages, tuple(_NO_PAGES))),
            self._roots,
            layout.record_bytes,
            layout.page_shift,
            layout.tree_depth,
            self._widths,
            self._cardinalities,
            self._target_codes,
        )
        outputs = tuple(batch._replace(labels=labels))
        if (bad_page := read_records(thread_state_address, file, indices, outputs)) != NO_FAILURE:
            raise self.build_page_error(records_path, bad_page)
        return batch._replace(labels=labels.view("<u2") if layout.targets else labels.ravel())

    def describe_page(self, page_number: int) -> str:
        first = page_number << self.layout.page_shift
        return f"records {first} to {first + (1 << self.layout.page_shift) - 1}"

    def build_page_error(self, records_path: Path, bad_page: int) -> Exception:
        if hashlib.sha256(self._roots.data).hexdigest() != self._index_hash:
            return CorruptionError("the hashes of the dataset's pages changed in memory")
        return InputError(
            f"dataset file {records_path} was altered or is unreadable: "
            f"{self.describe_page(bad_page)} do not match the dataset hash; "
            "copy the dataset again, or run `prepare` again"
        )


class DatasetSource:
    """Reads the dataset in the local directory, which must have dataset_hash. Thread-safe."""

    def __init__(self, directory: Path, dataset_hash: str | None) -> None:
        self.directory, self.reader = directory, PageReader(directory, dataset_hash)
        self._path = directory / RECORDS_NAME
        self._files = _OpenFiles(directory, self.reader)

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        reader, files = self.reader, self._files
        try:
            return reader.read_batch(files.extents, indices, thread_state_address, self._path)
        except InputError:  # the kernel does not tell a failed read from an altered page
            table = self._reread_pages(np.unique(indices >> reader.layout.page_shift))
        return reader.read_batch(table, indices, thread_state_address, self._path)

    def load_pages(self, table: PageTable) -> bool:
        """Fill table without verifying it. Returns whether all pages could be read."""
        files = self._files
        return load_pages(files.extents, table.page_numbers, table.pages) == NO_FAILURE

    def reopen_files(self) -> None:
        """A descriptor outlasts neither an outage of its mount nor a repair of its file."""
        self._files = _OpenFiles(self.directory, self.reader)

    def _reread_pages(self, page_numbers: Int64Array) -> PageTable:
        reader, page_bytes = self.reader, self.reader.layout.stored_page_bytes
        table = PageTable(page_numbers.astype(np.int64), reader.allocate_pages(len(page_numbers)))
        records = locate_file(self._path, reader.layout.file_bytes)
        for page_number, page in zip(page_numbers.tolist(), table.pages, strict=True):
            try:
                content = records.read_range(page_number * page_bytes, page_bytes)
            except InputError as error:
                raise InputError(f"{error} ({reader.describe_page(page_number)})") from error
            page[:] = np.frombuffer(content, np.uint8)
        if (bad_page := reader.find_bad_page(table)) is not None:
            raise reader.build_page_error(records.get_path(bad_page * page_bytes), bad_page)
        self.reopen_files()
        return table


class _OpenFiles:
    """The extents of load_pages. Their descriptors stay open while a caller holds this object."""

    def __init__(self, directory: Path, reader: PageReader) -> None:
        records = locate_file(directory / RECORDS_NAME, reader.layout.file_bytes)
        descriptors: dict[str, int] = {}
        close_descriptors = weakref.finalize(self, _close_descriptors, descriptors)
        if len(records.file_sizes) > 1:
            raise_open_file_limit()
        for name, byte_count in records.file_sizes.items():
            try:
                check_regular_file(directory / name)
                descriptors[name] = descriptor = os.open(directory / name, os.O_RDONLY)
            except OSError as error:
                close_descriptors()  # the error's traceback would keep them open
                advice = (
                    f"; the dataset has {len(records.file_sizes)} files of records, so raise the "
                    "hard limit of open files (ulimit -Hn) by twice that count"
                ) * (error.errno == errno.EMFILE)
                raise InputError(f"cannot read dataset file: {error}{advice}") from error
            check_file_size(directory / name, os.fstat(descriptor).st_size, byte_count)
            # Read-ahead would only evict pages that are needed.
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        page_bytes = reader.layout.stored_page_bytes
        if any(offset % page_bytes for offset in records.offsets):
            raise InputError(f"dataset {directory} was altered: a part starts within a page")
        rows = [
            (offset // page_bytes, descriptors[extent.name], extent.file_offset)
            for offset, extent in zip(records.offsets, records.extents, strict=True)
        ]
        self.extents = np.array(rows, np.int64)


def _close_descriptors(descriptors: dict[str, int]) -> None:
    for descriptor in descriptors.values():
        os.close(descriptor)
