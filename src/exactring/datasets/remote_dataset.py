"""Reading pages of a dataset straight from an object store, with ranged requests."""

from contextlib import suppress
from pathlib import Path

import numpy as np

from exactring.datasets.batches import check_indices
from exactring.datasets.dataset import PageReader, PageTable
from exactring.datasets.manifest import RECORDS_NAME
from exactring.datasets.parts import PARTS_NAME, DatasetFile, check_file_size, locate_file
from exactring.errors import InputError
from exactring.job.arrays import Batch, Bytes, Int64Array
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.object_store import S3Path
from exactring.object_store.client import READ_LIMITS, RequestLimits
from exactring.object_store.operations import ObjectVersion, check_readable, read_version
from exactring.system.background import ThreadExecutor

_MAX_GAP_BYTES = 256 << 10  # reading through a smaller gap is cheaper than another request
MAX_REQUEST_BYTES = 8 << 20
_REQUEST_THREAD_COUNT = 8


class RemoteDataset:
    """The records of the dataset in directory, verified by reader. Thread-safe.

    Its methods raise InputError for a missing or altered object, and StoreUnavailableError if the
    store does not answer.
    """

    def __init__(self, directory: Path, reader: PageReader) -> None:
        self.reader, self.records_path = reader, directory / RECORDS_NAME
        self._directory = directory
        self._records: DatasetFile | None = None
        # One attribute, so that no thread pairs a table of parts with another one's version.
        self._loaded: tuple[ObjectVersion, DatasetFile] | None = None

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        layout = self.reader.layout
        page_numbers = np.unique(check_indices(indices, layout.record_count) >> layout.page_shift)
        table = PageTable(page_numbers, self.reader.allocate_pages(len(page_numbers)))
        self.fill_table(table)
        return self.reader.read_batch(table, indices, thread_state_address, self.records_path)

    def fill_table(self, table: PageTable) -> None:
        """Read and verify the pages of table. Only a page that is bad again counts as altered."""
        bad_pages: set[int] = set()
        while (bad_page := self._download_pages(table)) is not None:
            if bad_page in bad_pages:
                offset = bad_page * self.reader.layout.stored_page_bytes
                raise self.reader.build_page_error(self._get_records().get_path(offset), bad_page)
            self._records = self._loaded = None  # a repeated `prepare` writes other parts
            bad_pages.add(bad_page)

    def estimate_cost_bytes(self, page_numbers: Int64Array) -> int:
        """Return the size of a sequential download that costs as much as fill_table."""
        gaps = np.diff(page_numbers) * self.reader.layout.stored_page_bytes
        gap_bytes = int(gaps[gaps <= _MAX_GAP_BYTES].sum())
        return self.count_requests(page_numbers) * _MAX_GAP_BYTES + gap_bytes

    def count_requests(self, page_numbers: Int64Array) -> int:
        return len(self._find_request_cuts(page_numbers)) + bool(len(page_numbers))

    def _find_request_cuts(self, page_numbers: Int64Array) -> Int64Array:
        offsets = page_numbers * self.reader.layout.stored_page_bytes
        is_cut = (np.diff(offsets) > _MAX_GAP_BYTES) | (np.diff(offsets // MAX_REQUEST_BYTES) > 0)
        return np.flatnonzero(is_cut) + 1

    def _download_pages(self, table: PageTable) -> int | None:
        """Fill table, and return the first page that differs from its hash."""
        self._get_records()  # once, not in each thread
        cuts = self._find_request_cuts(table.page_numbers)
        parts = list(map(PageTable, *(np.split(array, cuts) for array in table)))
        groups = [parts[start::_REQUEST_THREAD_COUNT] for start in range(_REQUEST_THREAD_COUNT)]
        with ThreadExecutor(_REQUEST_THREAD_COUNT) as executor:
            list(executor.map(self._read_ranges, filter(None, groups) if len(table.pages) else ()))
        return self.reader.find_bad_page(table)

    def check_records(self, limits: RequestLimits = READ_LIMITS) -> DatasetFile:
        """Ask the store for the records' object, which must have the expected size, or parts."""
        loaded, self._records = self._loaded, None
        version = read_records_version(self._directory, limits)
        byte_count = self.reader.layout.file_bytes
        if version.name.key.endswith(RECORDS_NAME):
            check_file_size(self.records_path, version.st_size, byte_count)
            records = DatasetFile(self.records_path, byte_count)
        elif loaded is None or version != loaded[0]:
            records = locate_file(self.records_path, byte_count)
        else:
            records = loaded[1]
        self._records, self._loaded = records, (version, records)
        return records

    def read_pages(self, page_numbers: range) -> Bytes:
        """Return consecutive pages, with one request for each file, without verifying them."""
        page_bytes = self.reader.layout.stored_page_bytes
        byte_range = page_numbers.start * page_bytes, len(page_numbers) * page_bytes
        records = self._get_records()
        try:
            content = records.read_range(*byte_range)
        except InputError:  # a repeated `prepare` may have written other parts
            self._loaded = None
            content = self.check_records().read_range(*byte_range)
        return np.frombuffer(content, np.uint8).reshape(-1, page_bytes)

    def _get_records(self) -> DatasetFile:
        return self._records or self.check_records()

    def _read_ranges(self, parts: list[PageTable]) -> None:
        for page_numbers, pages in parts:
            span = self.read_pages(range(page_numbers[0], page_numbers[-1] + 1))
            pages[:] = span[page_numbers - page_numbers[0]]


def read_records_version(directory: Path, limits: RequestLimits) -> ObjectVersion:
    """Return that of the records or of the table of their parts.

    Raises InputError if the dataset has neither, or StoreUnavailableError.
    """
    assert isinstance(directory, S3Path)
    for name in (RECORDS_NAME, PARTS_NAME):
        if version := read_version((directory / name).object_name, limits):
            with suppress(FileNotFoundError):
                check_readable(version, limits)
                return version
    raise InputError(f"cannot read dataset file: {directory / RECORDS_NAME} does not exist")
