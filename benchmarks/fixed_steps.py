"""Time `train` for a fixed number of steps, and print the chain hash, to compare two commits.

python -m benchmarks.fixed_steps dense:4096:150 weekly:65536:40 --checkout ../older

A case is WORKLOAD:BATCH:STEPS. Goodput counts from the end of the first step to the last save. The
mean, median and 99th percentile leave out the first third of the steps. A step overlaps the next
one, so the goodput and the mean of a case with fewer than 20 steps are too favorable.
"""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.observation import EXACTRING, create_credentials
from benchmarks.workloads import (
    add_directory_option,
    add_job_options,
    get_job_settings,
    write_job_file,
)


class RunTiming(NamedTuple):
    samples_per_second: float
    mean_step_s: float
    median_step_s: float
    p99_step_s: float
    first_step_unix_s: float
    event_counts: Counter[str]
    chain_hash: str

    def format_columns(self) -> str:
        return (
            f"{self.samples_per_second:.0f} samples/s, step mean {self.mean_step_s * 1e3:.2f}"
            f" median {self.median_step_s * 1e3:.2f} p99 {self.p99_step_s * 1e3:.2f} ms,"
            f" {self.event_counts['saved']} saves, {self.chain_hash[:8]}"
        )


def summarize_run(run_directory: Path, batch_size: int, status_json: str | bytes) -> RunTiming:
    """run_directory has the coordinator's events; status_json is its output with --json."""
    events = list(map(json.loads, (run_directory / "events.jsonl").read_text().splitlines()))
    start_s = next(event["time"] for event in events if event["event"] == "training_resumed")
    saves = [event for event in events if event["event"] == "saved"]
    durations_s = [duration_s for save in saves for duration_s in save["step_durations_s"]]
    durations_s = durations_s[len(durations_s) // 3 :]
    return RunTiming(
        samples_per_second=(saves[-1]["step"] - 1) * batch_size / (saves[-1]["time"] - start_s),
        mean_step_s=statistics.mean(durations_s),
        median_step_s=statistics.median(durations_s),
        p99_step_s=float(np.percentile(durations_s, 99)),
        first_step_unix_s=start_s,
        event_counts=Counter(event["event"] for event in events),
        chain_hash=json.loads(status_json)["chain_hash"],
    )


def run_command(arguments: list[object], environment: dict[str, str] | None = None) -> str:
    """Run exactring with the additional variables of environment, and return its output."""
    command, variables = [*EXACTRING, *map(str, arguments)], os.environ | (environment or {})
    process = subprocess.run(command, env=variables, capture_output=True, text=True)
    if process.returncode:
        raise RuntimeError(f"{arguments[0]} exited with {process.returncode}: {process.stderr}")
    return process.stdout


def time_training(
    job_path: Path,
    batch_size: int,
    step_count: int,
    train_options: list[str],
    environment: dict[str, str] | None = None,
) -> RunTiming:
    """Train step_count steps with TLS in a temporary run directory beside job_path."""
    arguments = ["train", job_path, "--until-step", step_count, "--json", *train_options]
    arguments += ["--credentials", create_credentials(job_path.parent)]
    with tempfile.TemporaryDirectory(dir=job_path.parent) as name:
        status_json = run_command([*arguments, "--run-dir", Path(name, "run")], environment)
        return summarize_run(Path(name, "run/coordinator"), batch_size, status_json)


def parse_case(case: str) -> tuple[str, int, int]:
    workload, batch_size, step_count = case.split(":")
    return workload, int(batch_size), int(step_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", type=parse_case)
    parser.add_argument("--checkout", type=Path, help="run its sources, not the installed package")
    parser.add_argument("--train-options", default="", help="passed to `exactring train`")
    add_directory_option(parser)
    add_job_options(parser)
    options = parser.parse_args()
    train_options = shlex.split(options.train_options)
    environment = options.checkout and {"PYTHONPATH": str(options.checkout.resolve() / "src")}
    for workload, batch_size, step_count in options.cases:
        settings = get_job_settings(options)
        job_path = write_job_file(workload, options.directory, batch_size, **settings)
        create_credentials(options.directory)  # not part of the time to the first step
        start_unix_s = time.time()
        timing = time_training(job_path, batch_size, step_count, train_options, environment)
        first_step = f"first step after {timing.first_step_unix_s - start_unix_s:.1f} s"
        print(f"{workload} {batch_size}: {timing.format_columns()}, {first_step}", flush=True)


if __name__ == "__main__":
    main()
