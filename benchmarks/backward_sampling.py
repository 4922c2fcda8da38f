"""Compare the holdout log loss of jobs with and without backward sampling.

Each job trains in one process on one thread, on the version 2 synthetic source. Both sides of a
seed have the same initial weights and records.
"""

import argparse
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks import workloads
from benchmarks.model_health import measure_active_shares
from benchmarks.workloads import Workload
from exactring.datasets.synthetic import SyntheticSource
from exactring.job.arrays import Batch, Int64Array
from exactring.job.spec import Job, SyntheticSpec
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.step.local_trainer import LocalTrainer

HOLDOUT_COUNT = 1 << 21
CARDINALITIES = (50, 1000, 100_000)


class Case(NamedTuple):
    default_rate: str
    batch_size: int
    step_count: int
    record_count: int = 2_000_000_000
    class_weights: tuple[int, int] | None = None  # the mean Q8 weights of negatives and positives
    hidden_sizes: tuple[int, ...] = (256, 128)


CASES = {
    "batch-100": Case("0.03", 100, 10_000),
    "batch-512-epochs": Case("0.2", 512, 2000, record_count=100_000),
    "batch-4096": Case("0.03", 4096, 3000),
    "batch-65536": Case("0.03", 65_536, 600),
    "batch-2097152": Case("0.03", 2_097_152, 60, hidden_sizes=(64, 64)),
    "batch-2097152-long": Case("0.03", 2_097_152, 200, hidden_sizes=(64, 64)),
    "rate-0.001": Case("0.001", 65_536, 600),
    "rate-0.001-batch-4096": Case("0.001", 4096, 3000),
    "rate-0.2": Case("0.2", 4096, 3000),
    "rate-0.5": Case("0.5", 4096, 3000),
    "light-weights": Case("0.03", 4096, 3000, class_weights=(16, 16)),
    "heavy-negatives": Case("0.3", 4096, 3000, class_weights=(3072, 256)),
    "heavy-positives": Case("0.01", 4096, 3000, class_weights=(256, 2560)),
}


class Result(NamedTuple):
    log_loss: float
    backward_share: float
    active_share: float
    processor_s: float


class WeightedSource:
    """Synthetic records whose weights are 1/4 to 7/4 of their class's mean."""

    def __init__(self, spec: SyntheticSpec, class_weights: tuple[int, int] | None) -> None:
        self._source = SyntheticSource(replace(spec, record_count=2**40), 2)
        self._class_weights = class_weights

    def read_batch(self, indices: Int64Array, *thread_state_address: int) -> Batch:
        batch = self._source.read_batch(indices, *thread_state_address)
        if self._class_weights is None:
            return batch
        weights = np.array(self._class_weights)[batch.labels] * (indices % 7 + 1) // 4
        return batch._replace(weights=weights.astype(np.int32))


def build_job(case: Case, seed: int, is_sampled: bool) -> Job:
    workload = Workload(
        case.hidden_sizes, 40, CARDINALITIES, case.batch_size, case.default_rate, case.record_count
    )
    job = workloads.build_job(workload, seed, case.step_count)
    if case.class_weights:
        counts = job.data.record_count - job.data.positive_count, job.data.positive_count
        sums = tuple(count * w for count, w in zip(counts, case.class_weights, strict=True))
        job = replace(job, data=replace(job.data, has_weights=True, weight_sums=sums))
    return replace(job, optimizer=replace(job.optimizer, backward_sampling=is_sampled))


def train_case(case: Case, seed: int, is_sampled: bool) -> Result:
    job, pool = build_job(case, seed, is_sampled), ThreadPool(1)
    source = WeightedSource(job.synthetic, case.class_weights)
    trainer, start_s = LocalTrainer(job, source, pool), time.process_time()
    counts = [trainer.run_step().backward_count or case.batch_size for _ in range(job.steps)]
    processor_s = time.process_time() - start_s
    holdout = source.read_batch(case.record_count + np.arange(HOLDOUT_COUNT))
    logits = compute_logits(job, trainer.layout, trainer.weights, holdout, pool)
    probabilities = compute_probabilities(logits)
    losses = -np.log(np.where(holdout.labels, probabilities, 1 - probabilities))
    return Result(
        float(np.average(losses, weights=holdout.weights)),
        statistics.fmean(counts) / case.batch_size,
        min(measure_active_shares(job, trainer.weights, source)),
        processor_s,
    )


def format_row(name: str, full_runs: list[Result], sampled_runs: list[Result]) -> str:
    full, sampled = (Result(*np.mean(runs, axis=0)) for runs in (full_runs, sampled_runs))
    pairs = zip(full_runs, sampled_runs, strict=True)
    changes = " ".join(f"{after.log_loss / before.log_loss - 1:+.2%}" for before, after in pairs)
    return (
        f"{name:<22}{full.log_loss:9.5f}{sampled.log_loss:9.5f}"
        f"{sampled.log_loss / full.log_loss - 1:+9.3%}{sampled.backward_share:7.1%}"
        f"{sampled.active_share:7.1%}{full.processor_s / sampled.processor_s:6.2f}x  {changes}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    print(f"{'case':<22}     full  sampled   change   kept active  speed  change by seed")
    with ProcessPoolExecutor(options.processes) as executor:
        futures = {
            name: [
                [executor.submit(train_case, CASES[name], s, is_sampled) for s in options.seeds]
                for is_sampled in (False, True)
            ]
            for name in options.cases
        }
        for name, sides in futures.items():
            runs = ([future.result() for future in side] for side in sides)
            print(format_row(name, *runs), flush=True)


if __name__ == "__main__":
    main()
