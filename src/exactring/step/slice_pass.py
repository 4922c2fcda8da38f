"""A worker's slice of one step: reading its records, running it, and accounting for them."""

from collections.abc import Callable, Sequence

import numpy as np

from exactring.job.arrays import Batch, Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.numerics.checksummed_arrays import ChecksummedArrays
from exactring.numerics.model.early_blocks import WaitForUnits
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.model.statistics import GRADIENT_CHECKSUM_INDEX
from exactring.numerics.pilot.selection import ChosenRecords
from exactring.numerics.sampling.step_samples import StepSamples, compute_index_digest
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.rows.codec import checksum_row_sums
from exactring.step.rows.requests import RowRequest, renumber_categories, restore_row_numbers

ReadRecords = Callable[[Int64Array], Batch]  # by their global indices

_MAX_PREFETCHED_COUNT = 65_536


class SlicePass:
    def __init__(
        self,
        trainer: SliceTrainer,
        step: int,
        samples: StepSamples,
        positions: range,
        read_records: ReadRecords,
        raise_if_aborted: Callable[[], None] = lambda: None,
    ) -> None:
        self._raise_if_aborted = raise_if_aborted
        self._trainer, self._step, self._read_indexed_records = trainer, step, read_records
        self.samples, self.positions = samples, positions
        self._indices = samples.get_indices(positions.start, positions.stop)
        self._prefetched: Batch | None = None
        self._chosen: ChosenRecords | None = None  # under forward sampling, with _prefetched
        self._request: RowRequest | None = None  # if the categories refer to its rows
        self._checksummed_prefetch = self._checksummed_batch = ChecksummedArrays("records")
        self._read_indices = [self._indices[:0]]

    def prefetch_records(self, max_count: int | None = _MAX_PREFETCHED_COUNT) -> Batch | None:
        """Read and return the first records, or all chosen ones under forward sampling.

        It may run on any thread while the trainer runs an earlier step.
        """
        if self.positions and (selector := self._trainer.selector):
            self._chosen = selector.select_records(self._step, self.positions, self._read_batch)
            self._set_prefetched(self._chosen.batch)
            self._checksummed_batch.verify_checksums()
            self._checksummed_batch = ChecksummedArrays("records")
        elif self.positions:
            self._set_prefetched(self._read_records(self.positions[:max_count]))
        return self._prefetched

    def replace_categories(self, categories: Int32Array, request: RowRequest) -> None:
        """Make the prefetched records refer to the rows of request."""
        assert self._prefetched is not None
        earlier, self._request = self._checksummed_prefetch, request
        self._set_prefetched(self._prefetched._replace(categories=categories), *request)
        earlier.verify_checksums()

    def start_slice(self, wait_for_units: WaitForUnits) -> None:
        start, stop, chosen = self.positions.start, self.positions.stop, self._chosen
        self._trainer.start_slice(
            self._step,
            start,
            stop,
            self._read_batch,
            wait_for_units,
            chosen,
            self._raise_if_aborted,
        )

    def compute_statistics(self) -> Int64Array:
        """Run the slice through all layers. Its statistics depend on all its results."""
        self.start_slice(lambda _: ALL_UNITS)
        self._trainer.run_layers(0)
        self.verify_checksums()
        return self.get_statistics()

    def get_statistics(self) -> Int64Array:
        """Return the trainer's statistics, with the embedding rows in their gradient checksum."""
        layout, statistics = self._trainer.layout, self._trainer.get_statistics()
        sums = self._trainer.get_embedding_gradients()
        if self._request:
            sums = restore_row_numbers(layout, self._request, sums)
        checksums = statistics.view(np.uint64)
        checksums[[GRADIENT_CHECKSUM_INDEX]] += np.uint64(checksum_row_sums(layout, sums))
        return statistics

    def verify_checksums(self) -> None:
        """After the backward pass, raise CorruptionError if a checksummed array has changed."""
        self._checksummed_prefetch.verify_checksums()
        self._checksummed_batch.verify_checksums()

    def summarize_reads(self) -> tuple[int, int]:
        """Return the count and the digest of the indices that the trainer really asked for."""
        indices = np.concatenate(self._read_indices)
        return len(indices), compute_index_digest(indices)

    def _set_prefetched(self, batch: Batch, *other_arrays: Int64Array | Int32Array) -> None:
        self._prefetched = batch
        if self._chosen:
            self._chosen = self._chosen._replace(batch=batch)
            other_arrays += self._chosen.positions, self._chosen.pilot_categories
        self._checksummed_prefetch = ChecksummedArrays("records", *batch, *other_arrays)

    def _read_batch(self, start: int, stop: int) -> Batch:
        self._raise_if_aborted()  # the pilot's selection reads outside the trainer's loop
        self._read_indices.append(self._get_indices(range(start, stop)))
        rows = slice(start - self.positions.start, stop - self.positions.start)
        if self._prefetched is not None and rows.stop <= len(self._prefetched.labels):
            return Batch._make(array[rows] for array in self._prefetched)
        self._checksummed_batch.verify_checksums()  # the trainer has finished with the previous one
        batch = self._read_records(range(start, stop))
        self._checksummed_batch = ChecksummedArrays("records", *batch)
        return batch

    def _read_records(self, positions: range) -> Batch:
        return self._read_indexed_records(self._get_indices(positions))

    def _get_indices(self, positions: range) -> Int64Array:
        start = positions.start - self.positions.start
        return self._indices[start : start + len(positions)]


def build_row_request(layout: Layout, slices: Sequence[SlicePass]) -> RowRequest | None:
    """Read all records of slices, and return one request for their embedding rows."""
    batches = {item: batch for item in slices if (batch := item.prefetch_records(None))}
    if not batches:
        return None
    parts = [batch.categories for batch in batches.values()]
    categories, request = renumber_categories(layout, np.concatenate(parts))
    for item, part in zip(batches, parts, strict=True):
        item.replace_categories(categories[: len(part)], request)
        categories = categories[len(part) :]
    return request
