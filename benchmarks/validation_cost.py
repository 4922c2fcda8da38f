"""Time `train` without validation, with only its archives, and with --validate, alternately.

python -m benchmarks.validation_cost DIRECTORY --repeats 3 --train-options="--threads 4"

Goodput counts from the end of the first step to the last save. The tail is the time from that save
to the coordinator's exit. DIRECTORY keeps the dataset for the next call.
"""

import argparse
import json
import shlex
import shutil
import subprocess
from pathlib import Path

from benchmarks.fixed_steps import summarize_run
from benchmarks.observation import EXACTRING
from exactring import api
from exactring.cluster.settings import list_validation_steps
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.job.spec import SyntheticSpec

BATCH_SIZE, TRAINING_ROW_COUNT, VALIDATION_ROW_COUNT = 8192, 500_000, 100_000


def prepare_inputs(directory: Path) -> None:
    loans = SyntheticSpec(
        record_count=TRAINING_ROW_COUNT + VALIDATION_ROW_COUNT,
        numeric_column_count=40,
        categorical_cardinalities=(50, 1000, 100_000),
    )
    directory.mkdir(parents=True, exist_ok=True)
    write_synthetic_loans(directory / "loans.parquet", loans, 0, TRAINING_ROW_COUNT)
    write_synthetic_loans(directory / "validation.parquet", loans, TRAINING_ROW_COUNT)
    api.prepare(directory / "loans.parquet", directory / "dataset", label="default")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--train-options", default="")
    arguments = parser.parse_args()
    directory, run = arguments.directory, arguments.directory / "run"
    if not (directory / "dataset").exists():
        prepare_inputs(directory)
    (job := directory / "job.toml").write_text(
        f"steps = {arguments.steps}\nglobal_batch_size = {BATCH_SIZE}\n"
        'data.path = "dataset"\nmodel.hidden_sizes = [1024, 512, 256]\n'
    )
    variants = {
        "default": [],
        "archives": ["--archive-interval", str(list_validation_steps(arguments.steps)[0])],
        "validate": ["--validate", directory / "validation.parquet"],
    }
    for name, options in [*variants.items()] * arguments.repeats:
        shutil.rmtree(run, ignore_errors=True)
        command = [*EXACTRING, "train", job, "--run-dir", run, "--json", *options]
        command += shlex.split(arguments.train_options)
        status = subprocess.run(command, check=True, capture_output=True).stdout
        lines = (run / "coordinator/events.jsonl").read_text().splitlines()
        times_s = {event["event"]: event["time"] for event in map(json.loads, lines)}
        print(
            f"{name:<8} {summarize_run(run / 'coordinator', BATCH_SIZE, status).format_columns()}, "
            f"tail {times_s['term_ended'] - times_s['saved']:.1f} s",
            flush=True,
        )


if __name__ == "__main__":
    main()
