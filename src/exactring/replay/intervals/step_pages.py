"""An interval's records from an object store, requested one step ahead (journal/cold-caches.md)."""

import copy
from concurrent.futures import Future
from contextlib import suppress

import numpy as np

from exactring.datasets.dataset import PageTable
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.errors import InputError
from exactring.job.arrays import Batch, Int64Array
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.numerics.sampling.schedule import Schedule
from exactring.system.background import start_daemon_call


class StepPages:
    """A RecordSource for the step of the latest load_step. An interval reads a page about once."""

    def __init__(self, dataset: RemoteDataset, schedule: Schedule, last_step: int) -> None:
        self._dataset, self._schedule, self._last_step = dataset, schedule, last_step
        self._table: PageTable | None = None
        self._prefetches: dict[tuple[int, int], Future[tuple[PageTable, int]]] = {}

    def load_step(self, step: int, cursor: int) -> None:
        """cursor is that of the step before. After an error, the call can be repeated."""
        self._table, future = None, self._prefetches.pop((step, cursor), None)
        self._table, next_cursor = future.result() if future else self._fetch_pages(step, cursor)
        if step < self._last_step and (key := (step + 1, next_cursor)) not in self._prefetches:
            self._prefetches[key] = start_daemon_call(lambda: self._fetch_pages(*key), "pages")

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        reader, path = self._dataset.reader, self._dataset.records_path
        assert self._table is not None
        with suppress(InputError):  # a verified page has changed in memory
            return reader.read_batch(self._table, indices, thread_state_address, path)
        return self._dataset.read_batch(indices, thread_state_address)

    def _fetch_pages(self, step: int, cursor: int) -> tuple[PageTable, int]:
        reader, samples = (
            self._dataset.reader,
            copy.copy(self._schedule).select_samples(step, cursor),
        )
        pages = samples.get_indices(0, samples.sample_count) >> reader.layout.page_shift
        pages = np.unique(pages[np.diff(pages, prepend=-1) != 0])
        self._dataset.fill_table(table := PageTable(pages, reader.allocate_pages(len(pages))))
        return table, samples.next_cursor
