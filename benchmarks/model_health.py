"""Print a run's share of active units and its final loss.

Inactive units have zero gradients, which cost no traffic, so a speed counts only beside these.
A unit is active if its activation is above zero for at least one of 4,096 training records.
"""

import argparse
import json
import statistics
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.datasets.source import RecordSource, open_source
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.formats import ACTIVATION_LIMIT, NO_DROPOUT
from exactring.numerics.model.forward import ALL_UNITS, run_forward_units
from exactring.numerics.model.level_tables import build_entries
from exactring.numerics.model.network import describe_network
from exactring.numerics.model.statistics import get_statistic_count
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.saved_model import load_model

BLOCK_COUNT, BLOCK_ROWS = 16, 256
LOSS_SAMPLE_COUNT = 1 << 17  # the final loss is the mean over the last steps with this many


class ModelHealth(NamedTuple):
    active_share: float  # in the hidden layer where it is lowest
    final_loss: float


def measure_active_shares(job: Job, weights: ComputeWeights, source: RecordSource) -> list[float]:
    return measure_activations(job, weights, source)[0]


def measure_activations(
    job: Job, weights: ComputeWeights, source: RecordSource
) -> tuple[list[float], list[float], list[float]]:
    """Return each hidden layer's share of active units, of nonzero and of saturated activations."""
    layout = Layout(job)
    network = describe_network(job, layout, weights, NO_DROPOUT)
    build_entries(network.level_tables)
    activations, counts = allocate_arrays(
        [
            ((layout.layer_count, BLOCK_ROWS, network.row_stride), np.uint8),
            ((get_statistic_count(layout),), np.int64),
        ]
    )
    blocks, logits = [], np.empty(BLOCK_ROWS, np.int32)
    shape = BLOCK_COUNT, BLOCK_ROWS
    for indices in np.random.default_rng(0).integers(job.data.record_count, size=shape):
        inputs = *source.read_batch(indices)[:2], np.uint64(0), indices
        outputs = activations, logits, counts
        run_forward_units(NO_THREAD_STATE, network, *inputs, *outputs, 0, ALL_UNITS)
        blocks.append(activations.copy())
    values = np.concatenate(blocks, axis=1)
    layers = [values[index, :, :size] for index, size in enumerate(job.model.hidden_sizes, 1)]
    return (
        [float(layer.any(axis=0).mean()) for layer in layers],
        [float((layer > 0).mean()) for layer in layers],
        [float((layer == ACTIVATION_LIMIT).mean()) for layer in layers],
    )


def average_final_losses(job: Job, losses: list[float]) -> float:
    """Return the mean of the last losses, over at most a quarter of the steps."""
    step_count = max(1, min(LOSS_SAMPLE_COUNT // job.global_batch_size, len(losses) // 4))
    return statistics.fmean(losses[-step_count:])


def measure_run_health(run: str | Path, credentials: Path | None = None) -> ModelHealth:
    """Measure the last saved step of run: a run directory, a bundle or coordinator URLs."""
    saved_run = open_saved_run(run, credentials)
    job, _, entries, weights = load_model(saved_run)
    dataset_path = job.data.dataset_hash and saved_run.read_dataset_path(job.data.dataset_hash)
    source = open_source(job, dataset_path and Path(dataset_path))
    losses = [entry.loss for entry in entries]
    return ModelHealth(
        min(measure_active_shares(job, weights, source)), average_final_losses(job, losses)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", help="a run directory, a bundle or coordinator URLs")
    parser.add_argument("--credentials", type=Path)
    options = parser.parse_args()
    print(json.dumps(measure_run_health(options.run, options.credentials)._asdict()))


if __name__ == "__main__":
    main()
