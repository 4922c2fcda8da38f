"""Time each command on a small input and on one a hundred times larger in one dimension.

Run: python -m benchmarks.commands DIRECTORY [--repeats 3]. Inputs in DIRECTORY are reused.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from exactring.job.spec import SyntheticSpec


class Size(NamedTuple):
    row_count: int = 20_000
    step_count: int = 400
    hidden_size: int = 600  # of two layers: about 0.45M parameters


SIZES = {
    "small": Size(),
    "100x rows": Size(row_count=2_000_000),
    "100x steps": Size(step_count=40_000),
    "100x parameters": Size(hidden_size=6_700),
}
TIMED_COMMANDS = [
    "--help",
    "prepare loans.parquet --label default --output out",
    "status run",
    "status bundle",
    "ledger run --json",
    "ledger bundle --json",
    "export run --output out",
    "verify bundle",
    "replay bundle --run-dir out --until-step 1",
    "evaluate bundle loans.parquet",
    "predict run loans.parquet --output out.parquet",
    "report bundle --output out.html",
    "export-float bundle --output out.safetensors",
]


def run_command(directory: Path, command: str) -> tuple[float, float]:
    """Return the wall time in seconds and the largest process's peak memory in MB."""
    started_at_s = time.perf_counter()
    with (directory / "stderr.txt").open("wb") as log_file:
        arguments = [sys.executable, "-m", "exactring", *command.split()]
        process = subprocess.Popen(
            arguments, cwd=directory, stdout=subprocess.DEVNULL, stderr=log_file
        )
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise RuntimeError(f"`{command}` failed: {(directory / 'stderr.txt').read_text()}")
    return time.perf_counter() - started_at_s, usage.ru_maxrss / 1024


def create_inputs(directory: Path, size: Size) -> None:
    from exactring.data.synthetic_files import write_synthetic_loans

    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    spec = SyntheticSpec(record_count=size.row_count, categorical_cardinalities=(50, 1000))
    write_synthetic_loans(directory / "loans.parquet", spec)
    (directory / "job.toml").write_text(
        f'steps = {size.step_count}\nglobal_batch_size = 64\n[data]\npath = "dataset"\n'
        f"[model]\nhidden_sizes = [{size.hidden_size}, {size.hidden_size}]\n"
    )
    run_command(directory, "prepare loans.parquet --label default --output dataset")
    run_command(
        directory, f"train job.toml --run-dir run --archive-interval {size.step_count // 4}"
    )
    run_command(directory, "export run --output bundle")


def time_command(directory: Path, command: str, repeat_count: int) -> str:
    measurements = []
    for _ in range(repeat_count):
        measurements.append(run_command(directory, command))
        shutil.rmtree(directory / "out", ignore_errors=True)
    durations_s, peaks_mb = zip(*measurements, strict=True)
    return f"{statistics.median(durations_s):.2f} s, {max(peaks_mb):.0f} MB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    directories = {name: options.directory / f"commands-{name.split()[-1]}" for name in SIZES}
    missing = [name for name in SIZES if not (directories[name] / "bundle").exists()]
    # In other processes, because a child's peak memory starts at that of its parent.
    with ProcessPoolExecutor() as executor:
        list(executor.map(create_inputs, map(directories.get, missing), map(SIZES.get, missing)))
    print(f"| Command | {' | '.join(SIZES)} |\n|---|{'---|' * len(SIZES)}")
    for command in TIMED_COMMANDS:
        cells = (time_command(path, command, options.repeats) for path in directories.values())
        print(f"| `{' '.join(command.split()[:2])}` | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
