"""The gradient sums of the pilot's chunks, from the chosen records of one slice."""

from collections.abc import Callable
from typing import Protocol

import numpy as np

from exactring.job.arrays import Bytes, Int64Array, SparseRows
from exactring.job.layout import Layout
from exactring.job.pilot import build_pilot_job
from exactring.job.spec import Job
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model import statistics
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.gradients.weight_gradients import GradientInputs, store_all_gradients
from exactring.numerics.pilot.selection import ChosenRecords
from exactring.numerics.pilot.weights import PilotWeights


class _Trainer(Protocol):
    """The part of SliceTrainer that the pilot needs."""

    def start_records(self, step: int, records: ChosenRecords) -> None: ...
    def run_layers(self, layer_index: int) -> None: ...
    def describe_gradients(self, layer_index: int) -> GradientInputs: ...
    def get_embedding_gradients(self) -> SparseRows: ...
    def get_statistics(self) -> Int64Array: ...


class PilotTrainer:
    """Trains the pilot as a network of its own, with the kernels and checks of the main one."""

    def __init__(
        self,
        job: Job,
        layout: Layout,
        pool: ThreadPool,
        create_trainer: Callable[[Job, Layout, ComputeWeights, ThreadPool], _Trainer],
    ) -> None:
        assert job.optimizer.pilot and layout.pilot
        self._layout, self._pool = layout.pilot, pool
        self._embedding_size = job.optimizer.pilot.embedding_size
        self._statistic_count = statistics.get_statistic_count(layout)
        self._weights = PilotWeights(layout.pilot)
        self._trainer = create_trainer(build_pilot_job(job), layout.pilot, self._weights, pool)
        self.sums = np.zeros(layout.pilot_value_count, np.int64)  # of layout.pilot_chunks

    def compute_sums(
        self, step: int, packed_pilots: Bytes, records: ChosenRecords, is_first_slice: bool
    ) -> Int64Array:
        """Overwrite self.sums, and return the pilot's terms of the main network's statistics.

        packed_pilots is from load_pilots. The total of the history is its next content, which the
        slice with position 0 contributes. So the history needs no route of its own.
        """
        self.sums.fill(0)
        terms = np.zeros(self._statistic_count, np.int64)
        if len(records.positions):
            self._run_records(step, packed_pilots[-1], records)
            statistics.store_pilot_terms(self._trainer.get_statistics(), terms)
        if is_first_slice:
            history = packed_pilots[1:].ravel().view("<i4")
            self.sums[self._layout.parameter_count :] = history
            terms[[statistics.DENSE_TOTAL_INDEX]] += history.sum(dtype=np.int64)
        return terms

    def _run_records(self, step: int, packed: Bytes, records: ChosenRecords) -> None:
        layout, trainer, batch = self._layout, self._trainer, records.batch
        self._weights.load_packed(packed)
        batch = batch._replace(categories=records.pilot_categories)
        trainer.start_records(step, records._replace(batch=batch))
        trainer.run_layers(0)
        self._weights.checksummed_arrays.verify_checksums()
        address = self._pool.get_thread_state_address()
        store_all_gradients(address, trainer.describe_gradients(0), self.sums)
        rows, values = trainer.get_embedding_gradients()
        tables = self.sums[layout.dense_parameter_count : layout.parameter_count]
        width = self._embedding_size
        tables.reshape(-1, width)[rows] = values.reshape(-1, width)
