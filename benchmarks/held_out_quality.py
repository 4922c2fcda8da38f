"""Print the held-out log loss, AUC, calibration and active units of a run on the synthetic source.

The held-out records have the job's synthetic seed and the indices from its record_count on, so no
job with that record_count trains on them. Two runs with equal [data.synthetic] tables get the same
records, and --against compares their per-record losses. Calibration is the sum of the predicted
probabilities over that of the true ones.
"""

import argparse
import json
import math
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.model_health import measure_activations
from benchmarks.true_probabilities import LabelledSource
from exactring.datasets.synthetic_terms import FIRST_COUNT_COLUMN
from exactring.job.layout import Layout
from exactring.job.numerics import get_numerics
from exactring.job.spec import Job, hash_json
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.inference import Predictor, compute_probabilities
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.metrics import ScoreHistogram
from exactring.scoring.saved_model import load_model
from exactring.system.resources import count_available_cores

DEFAULT_RECORD_COUNT = 10_000_000
BATCH_SIZE = 1 << 17


def score_held_out_records(
    job: Job, weights: ComputeWeights, record_count: int, pool: ThreadPool
) -> tuple[dict[str, Any], NDArray[np.float32]]:
    """Return the metrics of weights on record_count held-out records, and each record's loss."""
    if job.synthetic is None:
        raise ValueError("the job reads a dataset; use `exactring evaluate` on held-out rows")
    first_index = job.synthetic.record_count
    extended_spec = msgspec.structs.replace(job.synthetic, record_count=first_index + record_count)
    source = LabelledSource(extended_spec, job.numerics_version)
    predictor, histogram = Predictor(job, Layout(job), weights), ScoreHistogram()
    predicted, true = np.empty((2, record_count))
    labels, levels = np.zeros((2, record_count), np.int8)
    for start in range(0, record_count, BATCH_SIZE):
        rows = np.arange(start, min(start + BATCH_SIZE, record_count))
        batch, true[rows] = source.read_batch(first_index + rows)
        predicted[rows] = compute_probabilities(predictor.compute_logits(batch, pool))
        histogram.add_rows(predicted[rows], batch.labels)
        labels[rows] = batch.labels
        if source.source.version > 1 and job.data.numeric_column_count > FIRST_COUNT_COLUMN:
            levels[rows] = batch.levels[:, FIRST_COUNT_COLUMN]

    def compute_ratios(groups: Iterable[NDArray]) -> list[float]:
        return [round(predicted[rows].sum() / true[rows].sum(), 4) for rows in groups]

    losses = _compute_losses(predicted, labels)
    loss_ratio = _compute_losses(predicted, true).sum() / _compute_losses(true, true).sum()
    shares = np.round(measure_activations(job, weights, source.source), 5).tolist()
    metrics = {
        "log_loss": losses.mean(),
        "bayes_log_loss": _compute_losses(true, labels).mean(),
        "expected_percent_above_bayes": round(100 * (loss_ratio - 1), 4),
        "auc": histogram.compute_evaluation(job.steps, "").metrics.auc,
        **dict(zip(("active_shares", "nonzero_shares", "saturated_shares"), shares, strict=True)),
        "decile_ratios": compute_ratios(np.array_split(predicted.argsort(kind="stable"), 10)),
        # By the value of the first count column, from 0 (94% of the records) to 5 (0.4%).
        "count_ratios": compute_ratios(levels == level for level in np.unique(levels)),
    }
    return metrics, losses.astype(np.float32)


def _compute_losses(probabilities: NDArray, targets: NDArray) -> NDArray[np.float64]:
    return -targets * np.log(probabilities) - (1 - targets) * np.log1p(-probabilities)


def compare_losses(losses: NDArray, reference_losses: NDArray) -> dict[str, float]:
    """Return the mean excess of losses and its paired standard error, in % of the reference."""
    differences = losses.astype(np.float64) - reference_losses
    scale = 100 / float(reference_losses.mean(dtype=np.float64))
    return {
        "excess_percent": float(differences.mean()) * scale,
        "standard_error_percent": float(differences.std()) / math.sqrt(len(losses)) * scale,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", help="a run directory, a bundle, coordinator URLs or a saved .npz")
    parser.add_argument("--credentials", type=Path)
    parser.add_argument("--step", type=int, help="an archive step; by default the saved step")
    parser.add_argument("--records", type=int, default=DEFAULT_RECORD_COUNT)
    parser.add_argument("--threads", type=int, default=count_available_cores())
    parser.add_argument("--save", type=Path, help="write the per-record losses to this .npz file")
    parser.add_argument("--against", type=Path, help="the .npz file of the reference run")
    options = parser.parse_args()
    if options.run.endswith(".npz"):
        saved = np.load(options.run)
        metrics, losses = json.loads(str(saved["metrics"])), saved["losses"]
    else:
        model = load_model(open_saved_run(options.run, options.credentials, options.step))
        with closing(ThreadPool(options.threads)) as pool:
            metrics, losses = score_held_out_records(
                model.job, model.weights, options.records, pool
            )
        metrics["step"] = model.entries[-1].step
        metrics["weights_hash"] = model.entries[-1].weights_hash
        version = get_numerics(model.job.numerics_version).model.synthetic_version
        identity = model.job.synthetic, version, options.records
        metrics["records_hash"] = hash_json(identity)
    if options.save:
        np.savez_compressed(options.save, losses=losses, metrics=json.dumps(metrics))
    if options.against:
        reference = np.load(options.against)
        if json.loads(str(reference["metrics"]))["records_hash"] != metrics["records_hash"]:
            print(json.dumps(metrics))
            raise SystemExit(f"{options.against} has another [data.synthetic] table or --records")
        metrics |= compare_losses(losses, reference["losses"])
    print(json.dumps(metrics))


if __name__ == "__main__":
    main()
