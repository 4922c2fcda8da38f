"""Compare the weekly job with its large-batch form, on a copy that is --scale times smaller.

The copy keeps the step counts, the epochs and the samples per key. Its batches, records and
embedding tables are divided by --scale, and its layers may be narrower.
"""

import argparse
import json
from contextlib import closing
from dataclasses import replace

from benchmarks.held_out_quality import compare_losses, score_held_out_records
from benchmarks.workloads import WORKLOADS, build_job
from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from exactring.tuning.large_batch import scale_job

MIN_CARDINALITY = 200
TARGET_WORKER_COUNT = 512


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=32, help="a power of two")
    parser.add_argument("--hidden-sizes", type=int, nargs="+", default=[256, 256, 256, 128])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--records", type=int, default=3_000_000, help="held-out records")
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    weekly, scale = WORKLOADS["weekly"], options.scale
    workload = replace(
        weekly,
        hidden_sizes=tuple(options.hidden_sizes),
        cardinalities=tuple(max(c // scale, min(c, MIN_CARDINALITY)) for c in weekly.cardinalities),
        batch_size=weekly.batch_size // scale,
        record_count=weekly.record_count // scale,
    )
    reference, reference_losses = build_job(workload, options.seed), None
    large = scale_job(reference, TARGET_WORKER_COUNT)
    with closing(ThreadPool(options.threads)) as pool:
        for job in (reference, large):
            trainer = LocalTrainer(job, open_source(job, None), pool)
            while trainer.step < job.steps:
                trainer.run_step()
            metrics, losses = score_held_out_records(job, trainer.weights, options.records, pool)
            if reference_losses is None:
                reference_losses = losses
            else:
                metrics |= compare_losses(losses, reference_losses)
            print(json.dumps({"steps": job.steps, "batch": job.global_batch_size} | metrics))


if __name__ == "__main__":
    main()
