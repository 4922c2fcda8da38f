"""Predictions. They are integers, so they do not depend on the machine or the thread count."""

import numpy as np

from exactring.job.arrays import Batch, Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import TILE_ROWS
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.formats import NO_DROPOUT
from exactring.numerics.model.forward import (
    ALL_UNITS,
    build_category_error,
    check_batch_shapes,
    run_forward_units,
)
from exactring.numerics.model.level_tables import build_entries
from exactring.numerics.model.network import describe_network, find_block_starts
from exactring.numerics.model.statistics import get_statistic_count
from exactring.numerics.objectives.cross_entropy import compute_probabilities

__all__ = ["Predictor", "compute_logits", "compute_probabilities"]

_NO_POSITIONS = np.empty(0, np.int64)  # only dropout reads them


class Predictor:
    """The forward pass without dropout. weights must not change while it is used. Thread-safe."""

    def __init__(self, job: Job, layout: Layout, weights: ComputeWeights) -> None:
        self.layout, self.weights = layout, weights
        self.network = describe_network(job, layout, weights, NO_DROPOUT)
        build_entries(self.network.level_tables)

    def compute_logits(self, batch: Batch, pool: ThreadPool | None) -> Int32Array:
        """Return one unclipped logit per record at formats.LOGIT_FRACTION, or a row of several.

        Without a pool, only the calling thread computes.
        """
        layout, network = self.layout, self.network
        thread_count = pool.thread_count if pool else 1
        logits = np.empty((len(batch.levels), layout.target_count), np.int32)
        check_batch_shapes(network, batch[:2], len(logits))
        starts = find_block_starts(network, len(logits), thread_count).tolist()
        blocks = list(map(range, starts, starts[1:]))
        block_rows = round_up(max(map(len, blocks), default=0), TILE_ROWS)

        def run_thread(thread_index: int) -> None:
            shape = layout.layer_count, block_rows, network.row_stride
            activations, counts = allocate_arrays(
                [(shape, np.uint8), ((get_statistic_count(layout),), np.int64)]
            )
            for rows in blocks[thread_index::thread_count]:
                block = slice(rows.start, rows.stop)
                inputs = batch.levels[block], batch.categories[block], np.uint64(0), _NO_POSITIONS
                outputs = activations, logits[block].ravel(), counts
                if not run_forward_units(NO_THREAD_STATE, network, *inputs, *outputs, 0, ALL_UNITS):
                    raise build_category_error(network)

        if pool is None or len(blocks) == 1:
            run_thread(0)
        else:
            pool.run_tasks(run_thread, min(thread_count, len(blocks)))
        return logits.ravel() if layout.target_count == 1 else logits


def compute_logits(
    job: Job, layout: Layout, weights: ComputeWeights, batch: Batch, pool: ThreadPool
) -> Int32Array:
    """Return the logits of batch, for weights that may change between calls."""
    return Predictor(job, layout, weights).compute_logits(batch, pool)
