"""Compare the integer model's held-out AUC and log loss with those of its float32 twin."""

import argparse
import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from benchmarks.float_twin import FloatTwin
from benchmarks.public_data import HMEQ_PATH
from exactring.compat.dispatch import prepare_dataset
from exactring.compat.job_loading import load_job
from exactring.data.encoding import encode_inputs
from exactring.datasets.source import open_source
from exactring.ingest.options import PrepareOptions
from exactring.job.arrays import Batch
from exactring.job.spec import Job
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.formats import LOGIT_FRACTION
from exactring.numerics.model.inference import compute_logits
from exactring.step.local_trainer import LocalTrainer

SEEDS = (1, 2, 3)
MAX_AUC_LOSS = 0.002
MAX_LOG_LOSS_RATIO = 1.005
SYNTHETIC_RECORD_COUNT = 2_000_000_000
HOLDOUT_RECORD_COUNT = 400_000


@dataclass(frozen=True)
class Case:
    hidden_sizes: tuple[int, ...]
    batch_size: int
    steps: int
    learning_rate: str = "0.001"
    residual: bool = False
    default_rate: str = "0.03"
    is_hmeq: bool = False


_SYNTHETIC = Case((256, 128, 128), 1024, 2000)
CASES = {
    "synthetic": _SYNTHETIC,
    "hmeq": Case((128, 64), 128, 1500, is_hmeq=True),
    "residual": Case((128,) * 5, 1024, 2000, residual=True),
    "high-default-rate": replace(_SYNTHETIC, default_rate="0.2"),
    "wide": Case((2048, 1024, 1024), 1024, 1000),
    "deep": Case((1024,) * 6, 512, 600),
    "huge-batch": Case((64, 64), 2_097_152, 60, learning_rate="0.01"),
    "long": Case((256, 128), 256, 40_000),
}


class Score(NamedTuple):
    auc: float
    log_loss: float


class Comparison(NamedTuple):
    """One score per seed."""

    integer_scores: list[Score]
    float_scores: list[Score]

    def is_acceptable(self) -> bool:
        """Whether each mean is within its tolerance of the twin's, or inside the twin's range."""
        auc, log_loss = np.mean(self.integer_scores, axis=0)
        float_aucs, float_losses = np.transpose(self.float_scores)
        min_auc = min(float_aucs.mean() - MAX_AUC_LOSS, float_aucs.min())
        max_log_loss = max(float_losses.mean() * MAX_LOG_LOSS_RATIO, float_losses.max())
        return bool(auc >= min_auc and log_loss <= max_log_loss)


def score_logits(logits: NDArray, labels: NDArray) -> Score:
    logits, is_positive = logits.astype(np.float64), labels == 1
    negatives, positives = np.sort(logits[~is_positive]), logits[is_positive]
    rank_sum = sum(np.searchsorted(negatives, positives, side).sum() for side in ("left", "right"))
    auc = rank_sum / (2 * len(negatives) * len(positives))
    return Score(float(auc), float(np.mean(np.logaddexp(0, logits) - logits * is_positive)))


def write_hmeq(directory: Path) -> str:
    """Hold out every fifth row, prepare the others, and return the job's data section."""
    header, *rows = HMEQ_PATH.read_text().splitlines()
    (directory / "holdout.csv").write_text("\n".join([header, *rows[::5]]))
    del rows[::5]
    (directory / "train.csv").write_text("\n".join([header, *rows]))
    prepare_dataset(directory / "train.csv", directory / "dataset", PrepareOptions(label="BAD"))
    return '[data]\npath = "dataset"'


def describe_synthetic_data(case: Case) -> str:
    """Return a data section whose first HOLDOUT_RECORD_COUNT records are never trained on."""
    return (
        f"[data.synthetic]\nrecord_count = {SYNTHETIC_RECORD_COUNT}\nnumeric_column_count = 16\n"
        f"categorical_cardinalities = [50, 1000, 100_000]\ndefault_rate = {case.default_rate}\n"
        f"[[data.exclusions]]\nstart = 0\nstop = {HOLDOUT_RECORD_COUNT}"
    )


def read_holdout(job: Job, dataset_path: Path | None) -> Batch:
    if dataset_path is None:
        return open_source(job, None).read_batch(np.arange(HOLDOUT_RECORD_COUNT))
    holdout_path = dataset_path.with_name("holdout.csv")
    batches = encode_inputs(dataset_path, holdout_path, dataset_hash=None, with_labels=True)
    return Batch._make(map(np.concatenate, zip(*batches, strict=True)))


def train_and_score(case: Case, seed: int, is_integer: bool) -> Score:
    with tempfile.TemporaryDirectory() as name:
        job_path = Path(name, "job.toml")
        job_path.write_text(
            f"numerics_version = 1\nseed = {seed}\n"
            f"steps = {case.steps}\nglobal_batch_size = {case.batch_size}\n"
            f"{write_hmeq(Path(name)) if case.is_hmeq else describe_synthetic_data(case)}\n"
            f"[model]\nhidden_sizes = {list(case.hidden_sizes)}\n"
            f"residual = {str(case.residual).lower()}\n"
            f"[optimizer]\nlearning_rate = {case.learning_rate}\n"
        )
        job, paths = load_job(job_path)
        source, holdout = open_source(job, paths.dataset), read_holdout(job, paths.dataset)
        if is_integer:
            pool = ThreadPool(1)
            trainer = LocalTrainer(job, source, pool)
            for _ in range(job.steps):
                trainer.run_step()
            logits = compute_logits(job, trainer.layout, trainer.weights, holdout, pool)
            return score_logits(logits / 2**LOGIT_FRACTION, holdout.labels)
        torch.set_num_threads(1)
        torch.set_flush_denormal(True)
        twin = FloatTwin(job, source)
        twin.run_steps()
        return score_logits(twin.compute_logits(holdout), holdout.labels)


def compare_quality(case: Case) -> Comparison:
    process_count = min(2 * len(SEEDS), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        futures = [
            [executor.submit(train_and_score, case, seed, is_integer) for seed in SEEDS]
            for is_integer in (True, False)
        ]
        return Comparison._make([future.result() for future in side] for side in futures)


def format_scores(scores: list[Score]) -> str:
    aucs, losses = np.transpose(scores)
    return (
        f"AUC {aucs.mean():.4f} ({aucs.min():.4f}-{aucs.max():.4f}) "
        f"log loss {losses.mean():.5f} ({losses.min():.5f}-{losses.max():.5f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    verdicts = []
    for name in parser.parse_args().cases:
        comparison = compare_quality(CASES[name])
        verdicts.append(comparison.is_acceptable())
        print(f"{name}: {'met' if verdicts[-1] else 'MISSED'}")
        print(f"  integer {format_scores(comparison.integer_scores)}")
        print(f"  float32 {format_scores(comparison.float_scores)}", flush=True)
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
