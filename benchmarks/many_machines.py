"""The control plane with many one-worker machines on one host, over TLS.

Run: python -m benchmarks.many_machines DIRECTORY --workers 512 --machines 3 512
It trains a tiny model, so that the processes fit, and reads the status ten times a second.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.run_reader import DirectoryReader
from exactring.storage.directories.run_directory import read_cluster_info, read_event_log

PRODUCT = sys.executable, "-m", "exactring"
JOB = """steps = {step_count}
global_batch_size = 4096
[data.synthetic]
record_count = 1000000
numeric_column_count = 16
categorical_cardinalities = [50]
[model]
hidden_sizes = [64, 64]
"""


def read_usage(pid: int) -> tuple[float, float]:
    """Return a process's processor time in seconds and its resident memory in MB."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    processor_time_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return processor_time_s, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def measure_run(directory: Path, worker_count: int, machine_count: int) -> str:
    run_directory, credentials = directory / "run", directory / "credentials"
    shutil.rmtree(run_directory, ignore_errors=True)
    command = [*PRODUCT, "train", directory / "job.toml", "--run-dir", run_directory]
    command += ["--workers", worker_count, "--machines", machine_count]
    command += ["--credentials", credentials]
    started_at_s, latencies_s, usages = time.monotonic(), [], []
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
    while process.poll() is None:
        time.sleep(0.1)
        if (info := read_cluster_info(run_directory)) is None:
            continue
        with suppress(UnavailableError, OSError, StopIteration):
            requested_at_s = time.monotonic()
            status = CoordinatorClient(info.url, credentials).read_status()
            if status.machine_count:
                latencies_s.append(time.monotonic() - requested_at_s)
            pid = next(item.pid for item in info.processes if item.role == "coordinator")
            usages.append((time.monotonic(), *read_usage(pid)))
    if process.returncode:
        raise RuntimeError(f"train exited with code {process.returncode}")
    total_s = time.monotonic() - started_at_s
    events = msgspec.json.Decoder().decode_lines(read_event_log(run_directory / "coordinator"))
    start_s = next(event["time"] for event in events if event["event"] == "leader_elected")
    saves = [event for event in events if event["event"] == "saved"]
    step_s = np.median([s for event in saves for s in event["step_durations_s"]])
    generation_count = sum(event["event"] == "generation_started" for event in events)
    core_share = (usages[-1][1] - usages[0][1]) / (usages[-1][0] - usages[0][0])
    chain_hash = DirectoryReader(run_directory).read_stored_status().chain_hash or ""
    return (
        f"| {worker_count} | {machine_count} | {total_s:.1f} | {step_s:.2f} "
        f"| {next(event['time'] for event in saves if event['step']) - start_s:.1f} "
        f"| {generation_count} | {core_share:.2f} | {max(usage[2] for usage in usages):.0f} "
        f"| {np.percentile(latencies_s, 99):.2f} | {chain_hash[:8]} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--workers", type=int, default=128)
    parser.add_argument("--machines", type=int, nargs="+", default=[3, 128])
    parser.add_argument("--steps", type=int, default=20)
    options = parser.parse_args()
    directory = options.directory.absolute()
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "job.toml").write_text(JOB.format(step_count=options.steps))
    if not (directory / "credentials").exists():
        command = [*PRODUCT, "credentials", "--output", str(directory / "credentials")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print(
        "| Workers | Machines | Total s | Step s | First step published, s | Generations "
        "| Coordinator cores | Coordinator MB | Status p99 s | Chain hash |\n" + "|---" * 10 + "|"
    )
    for machine_count in options.machines:
        print(measure_run(directory, options.workers, machine_count), flush=True)


if __name__ == "__main__":
    main()
