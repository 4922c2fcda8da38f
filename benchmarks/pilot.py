"""Rate pilots by the share of records that they choose and by the variance that this adds.

A trial has keys of [optimizer] in TOML, and may set steps and batch_size. The errors are those of a
main network that predicts the true probability. The cost, share times variance, is proportional to
the arithmetic for a given gradient noise. "oracle" is a pilot that knows the true probability.

    python -m benchmarks.pilot "" "pilot.hidden_sizes=[32] pilot.max_row_count=256"
"""

import argparse
import tomllib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from benchmarks.true_probabilities import LabelledSource
from benchmarks.workloads import WORKLOADS, build_job
from exactring.datasets.source import open_source
from exactring.job.layout import ERROR_FRACTION
from exactring.job.pilot import build_pilot_job
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.gradients.keep_probability import compute_thresholds
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.numerics.pilot.weights import PilotWeights
from exactring.step.local_trainer import LocalTrainer

RECORD_COUNT, MEASUREMENT_COUNT, MAX_CARDINALITY = 300_000, 10, 100_000


def rate_predictions(predicted: NDArray, true: NDArray, threshold: float) -> tuple[float, float]:
    """Return the chosen share, and the variance of an error relative to that without sampling."""
    errors, frequencies = np.array([predicted, 1 - predicted]), np.array([1 - true, true])
    shares = 2 ** np.ceil(np.log2(errors / threshold)).clip(-6, 0)
    squares = frequencies * frequencies[::-1] ** 2
    return (shares * frequencies).sum(axis=0).mean(), (squares / shares).sum() / squares.sum()


def run_trial(trial: str) -> str:
    optimizer = tomllib.loads("\n".join(trial.split()), parse_float=Decimal)
    step_count, weekly = optimizer.pop("steps", 1250), WORKLOADS["weekly"]
    workload = replace(
        weekly,
        hidden_sizes=(1,),
        cardinalities=tuple(min(count, MAX_CARDINALITY) for count in weekly.cardinalities),
        batch_size=optimizer.pop("batch_size", 16_384),
    )
    job, pool = build_job(workload, 1, step_count, 3, optimizer), ThreadPool(1)
    trainer, pilot_job = LocalTrainer(job, open_source(job, None), pool), build_pilot_job(job)
    batch, true = LabelledSource(job.synthetic, 3).read_batch(np.arange(RECORD_COUNT))
    batch = batch._replace(categories=batch.categories % job.optimizer.pilot.max_row_count)
    layout, threshold = trainer.layout, compute_thresholds(job)[0] / 2**ERROR_FRACTION
    weights, ratings = PilotWeights(layout.pilot), []
    for index in range(MEASUREMENT_COUNT):
        while trainer.step < (index + 0.5) * step_count / MEASUREMENT_COUNT:
            trainer.run_step()
        weights.load_packed(trainer.weights.get_chunks(layout.pilot_chunks))
        logits = compute_logits(pilot_job, layout.pilot, weights, batch, pool)
        ratings.append(rate_predictions(compute_probabilities(logits), true, threshold))
    results = {"pilot": np.mean(ratings, axis=0), "oracle": rate_predictions(true, true, threshold)}
    texts = (f"{name} {s:.2%} x {v:.3f} = {s * v:.4f}" for name, (s, v) in results.items())
    return f"{', '.join(texts)}: {trial}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="+")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as executor:
        for line in executor.map(run_trial, options.trials):
            print(line, flush=True)


if __name__ == "__main__":
    main()
