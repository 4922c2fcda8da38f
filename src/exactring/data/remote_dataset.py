"""Reading pages of a dataset straight from an object store, with ranged requests."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import numpy as np

from exactring.data.batches import check_indices
from exactring.data.dataset import PageReader, PageTable
from exactring.data.manifest import RECORDS_NAME
from exactring.errors import InputError
from exactring.job.arrays import Batch, Int64Array
from exactring.kernels.task_queue import NO_THREAD_STATE

_MAX_GAP_BYTES = 256 << 10  # reading through a smaller gap is cheaper than another request
_MAX_REQUEST_BYTES = 8 << 20
_REQUEST_THREAD_COUNT = 8


class RemoteDataset:
    """The records of the dataset in directory, verified by reader. Thread-safe.

    Its methods raise InputError for a missing or altered object, and StoreUnavailableError if the
    store does not answer.
    """

    def __init__(self, directory: Path, reader: PageReader) -> None:
        self.reader, self.records_path = reader, directory / RECORDS_NAME

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        layout = self.reader.layout
        page_numbers = np.unique(check_indices(indices, layout.record_count) >> layout.page_shift)
        table = PageTable(page_numbers, self.reader.allocate_pages(len(page_numbers)))
        self.fill_table(table)
        return self.reader.read_batch(table, indices, thread_state_address, self.records_path)

    def fill_table(self, table: PageTable) -> None:
        """Read and verify the pages of table."""
        offsets = table.page_numbers * self.reader.layout.stored_page_bytes
        is_cut = (np.diff(offsets) > _MAX_GAP_BYTES) | (np.diff(offsets // _MAX_REQUEST_BYTES) > 0)
        cuts = np.flatnonzero(is_cut) + 1
        parts = list(map(PageTable, *(np.split(array, cuts) for array in table)))
        groups = [parts[start::_REQUEST_THREAD_COUNT] for start in range(_REQUEST_THREAD_COUNT)]
        with ThreadPoolExecutor(_REQUEST_THREAD_COUNT) as executor:
            list(executor.map(self._read_ranges, filter(None, groups) if len(offsets) else ()))
        if (bad_page := self.reader.find_bad_page(table)) is not None:
            raise self.reader.build_page_error(self.records_path, bad_page)

    def copy_pages(self, page_numbers: range, target: BinaryIO) -> None:
        """Write consecutive pages to target, without verifying them."""
        page_bytes = self.reader.layout.stored_page_bytes
        start, stop = page_numbers.start * page_bytes, page_numbers.stop * page_bytes
        for offset in range(start, stop, _MAX_REQUEST_BYTES):
            with self._open_records() as file:
                file.seek(offset)
                content = file.read(min(_MAX_REQUEST_BYTES, stop - offset))
            target.write(content)

    def _read_ranges(self, parts: list[PageTable]) -> None:
        with self._open_records() as file:
            for page_numbers, pages in parts:
                span = self.reader.allocate_pages(page_numbers[-1] + 1 - page_numbers[0])
                file.seek(int(page_numbers[0]) * span.shape[1])
                file.readinto(span.reshape(-1).data)  # type: ignore[attr-defined]
                pages[:] = span[page_numbers - page_numbers[0]]

    @contextmanager
    def _open_records(self) -> Iterator[BinaryIO]:
        try:
            with self.records_path.open("rb", buffering=0) as file:
                yield file
        except OSError as error:
            raise InputError(f"cannot read dataset file: {error}") from error
