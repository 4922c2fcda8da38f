"""Time, peak memory and disk of train, export, verify and replay, by the number of parameters.

Run: python -m benchmarks.model_size DIRECTORY 300 1200
The model is the weekly one with scaled embedding tables. DIRECTORY needs 44 bytes a parameter.
"""

import argparse
import resource
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.observation import EXACTRING
from benchmarks.workloads import EMBEDDING_SIZE, WORKLOADS

DENSE_PARAMETER_COUNT = 10_000_000
SAMPLE_INTERVAL_S = 0.5
JOB = """numerics_version = 3
steps = {step_count}
global_batch_size = 65536
[data.synthetic]
record_count = 2000000000
numeric_column_count = 40
categorical_cardinalities = {cardinalities}
[model]
hidden_sizes = {hidden_sizes}
embedding_size = {embedding_size}
"""


def write_job(path: Path, parameter_count: int, step_count: int) -> None:
    weekly = WORKLOADS["weekly"]
    row_count = (parameter_count - DENSE_PARAMETER_COUNT) // EMBEDDING_SIZE
    counts = [count * row_count // sum(weekly.cardinalities) for count in weekly.cardinalities]
    text = JOB.format(
        step_count=step_count,
        cardinalities=counts,
        hidden_sizes=list(weekly.hidden_sizes),
        embedding_size=EMBEDDING_SIZE,
    )
    path.write_text(text)


def count_file_bytes(directory: Path) -> int:
    result = subprocess.run(["du", "-s", "-B1", directory], capture_output=True, check=False)
    return int(result.stdout.split()[0]) if result.stdout else 0


def count_memory_bytes(process: psutil.Process) -> int:
    """Return the proportional set size of process and its descendants."""
    byte_count = 0
    with suppress(psutil.Error):
        for member in (process, *process.children(recursive=True)):
            with suppress(psutil.Error):
                byte_count += member.memory_full_info().pss
    return byte_count


def measure_command(output_directory: Path, *arguments: object) -> str:
    start_s, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    process = psutil.Popen([*EXACTRING, *map(str, arguments)], stdout=subprocess.DEVNULL)
    memory_bytes = disk_bytes = 0
    while process.poll() is None:
        memory_bytes = max(memory_bytes, count_memory_bytes(process))
        disk_bytes = max(disk_bytes, count_file_bytes(output_directory))
        time.sleep(SAMPLE_INTERVAL_S)
    if process.returncode:
        raise RuntimeError(f"{arguments[0]} exited with code {process.returncode}")
    duration_s, usage = time.monotonic() - start_s, resource.getrusage(resource.RUSAGE_CHILDREN)
    processor_s = sum(usage[:2]) - sum(start_usage[:2])
    disk_bytes = max(disk_bytes, count_file_bytes(output_directory))
    return (
        f"| {arguments[0]} | {duration_s:.1f} | {processor_s:.0f} | {memory_bytes / 1e9:.2f} "
        f"| {disk_bytes / 1e9:.2f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("millions", type=int, nargs="+", help="of parameters")
    parser.add_argument("--steps", type=int, default=5)
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    job, run, bundle, replay = (
        options.directory / name for name in ("job.toml", "run", "bundle", "replay")
    )
    print("| Parameters | Command | Time, s | Processor, s | Peak memory, GB | Peak output, GB |")
    print("|---" * 6 + "|")
    for millions in options.millions:
        write_job(job, millions * 10**6, options.steps)
        for output_directory, arguments, unused_directories in (
            (run, ("train", job, "--run-dir", run), ()),
            (bundle, ("export", run, "--output", bundle), (run,)),
            (replay, ("verify", bundle), ()),
            (replay, ("replay", bundle, "--run-dir", replay), (bundle, replay)),
        ):
            print(f"| {millions}M {measure_command(output_directory, *arguments)}", flush=True)
            for directory in unused_directories:
                shutil.rmtree(directory)


if __name__ == "__main__":
    main()
