"""Train forms of the weekly job, on a copy that is `scale` times smaller, and print their quality.

The copy keeps the step count, the epochs and the samples per key. Its batch, records and embedding
tables are divided by scale. A trial overrides DEFAULTS and the keys of [optimizer], in TOML:

    python -m benchmarks.large_batch "version=2 steps=40000" "algorithm='adamw' beta1=0.9375"
"""

import argparse
import json
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import replace
from decimal import Decimal
from typing import Any

from benchmarks.held_out_quality import score_held_out_records
from benchmarks.workloads import WORKLOADS, build_job
from exactring.datasets.source import open_source
from exactring.errors import OverflowRefusal
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from exactring.tuning.large_batch import scale_job

MIN_CARDINALITY = 200
SAMPLE_COUNT = 40_000 * 65_536
DEFAULTS = {
    "version": 3,
    "steps": 1250,
    "scale": 32,
    "hidden_sizes": [256, 256, 256, 128],
    "seed": 1,
    "target_workers": 1,
    "held_out_records": 1_000_000,
    "threads": 1,
}


def run_trial(trial: str) -> dict[str, Any]:
    """If trial repeats a key, the last value counts."""
    optimizer: dict[str, Any] = {}
    for assignment in trial.split():
        optimizer |= tomllib.loads(assignment, parse_float=Decimal)
    settings = {name: optimizer.pop(name, default) for name, default in DEFAULTS.items()}
    weekly, scale = WORKLOADS["weekly"], settings["scale"]
    workload = replace(
        weekly,
        hidden_sizes=tuple(settings["hidden_sizes"]),
        cardinalities=tuple(max(c // scale, min(c, MIN_CARDINALITY)) for c in weekly.cardinalities),
        batch_size=SAMPLE_COUNT // scale // settings["steps"],
        record_count=weekly.record_count // scale,
    )
    job = build_job(workload, settings["seed"], settings["steps"], settings["version"], optimizer)
    job, start_s = scale_job(job, settings["target_workers"]), time.process_time()
    with closing(ThreadPool(settings["threads"])) as pool:
        trainer = LocalTrainer(job, open_source(job, None), pool)
        try:
            counts = [trainer.run_step().backward_count for _ in range(job.steps)]
        except OverflowRefusal as error:
            return {"trial": trial, "error": str(error)}
        result = {"trial": trial, "processor_s": round(time.process_time() - start_s)}
        if all(isinstance(count, int) for count in counts):
            result["backward_share"] = round(sum(counts) / job.steps / job.global_batch_size, 4)
        record_count = settings["held_out_records"]
        return result | score_held_out_records(job, trainer.weights, record_count, pool)[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="+")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as executor:
        for result in executor.map(run_trial, options.trials):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
