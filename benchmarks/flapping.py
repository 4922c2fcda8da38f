"""Measure the goodput that a machine which freezes after each admission leaves to the others.

    python -m benchmarks.flapping [--workload small-step] [--machines 4] [--seconds 120]

The baseline is the same job without that machine. It runs at the same time, so the host's load
changes both rates alike. training_share is the time outside stalls, which no step time enters.
"""

import argparse
import itertools
import json
import signal
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil

from benchmarks.observation import Event, read_events, start_command, wait_until
from benchmarks.workloads import WORKLOADS, write_job_file
from exactring.cluster.client import CoordinatorClient
from exactring.storage.directories.run_directory import read_cluster_info

FREEZE_DELAY_S = 0.3  # after the machine's first step
WARM_UP_S = 20.0
POLL_INTERVAL_S = 0.05


def start_cluster(
    stack: ExitStack, job: Path, directory: Path, machine_count: int
) -> tuple[CoordinatorClient, subprocess.Popen]:
    """Return once all machines train, with the process of the last one."""
    log_path = directory.with_suffix(".log")
    arguments = "coordinator", job, "--run-dir", directory / "run", "--listen", "127.0.0.1:0"
    stack.enter_context(start_command(arguments, log_path))
    client = CoordinatorClient(wait_until(lambda: read_cluster_info(directory / "run")).url)
    for name in (f"machine-{index}" for index in range(machine_count)):
        options = "--coordinator", client.urls[0], "--machine", name, "--data-dir", directory / name
        process = stack.enter_context(start_command(["worker", *options], log_path))
    wait_until(lambda: is_training(client, machine_count))
    return client, process


def is_training(client: CoordinatorClient, machine_count: int) -> bool:
    status = client.read_status()
    return (status.state, status.machine_count) == ("running", machine_count)


def freeze_machine(client: CoordinatorClient, process: subprocess.Popen) -> None:
    """Stop the workers of process until the job trains without them."""
    workers = psutil.Process(process.pid).children(recursive=True)
    machine_count = client.read_status().machine_count
    for worker in workers:
        worker.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_training(client, machine_count - 1))
    for worker in workers:
        worker.send_signal(signal.SIGCONT)


def measure_rate(client: CoordinatorClient, start_unix_s: float, stop_unix_s: float) -> float:
    """Return the steps per second between the nearest saves around the two times."""
    last = wait_until(lambda: read_events(client, "saved", stop_unix_s))[0]
    first = [save for save in read_events(client, "saved") if save["time"] <= start_unix_s][-1]
    return float((last["step"] - first["step"]) / (last["time"] - first["time"]))


def measure_median_step_s(client: CoordinatorClient, start_unix_s: float) -> float:
    saves = read_events(client, "saved", start_unix_s)
    return float(statistics.median(item for save in saves for item in save["step_durations_s"]))


def list_stalls_s(events: list[Event], frozen_at_unix_s: list[float]) -> list[float]:
    """Return the time from each freeze or end of a generation to the end of the next first step."""
    ends_s = [event["time"] for event in events if event["event"] == "generation_ended"]
    starts_s = sorted([*frozen_at_unix_s, *ends_s])
    resumed_s = [event["time"] for event in events if event["event"] == "training_resumed"]
    return [
        stop_s - next((start_s for start_s in starts_s if previous_s < start_s < stop_s), stop_s)
        for previous_s, stop_s in itertools.pairwise([0.0, *resumed_s])
    ]


def measure_flapping(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    job = write_job_file(arguments.workload, directory, arguments.batch_size, step_count=10**6)
    machine_count, frozen_at_unix_s = arguments.machines + 1, []
    with ExitStack() as stack:
        baseline, _ = start_cluster(stack, job, directory / "baseline", arguments.machines)
        client, faulty = start_cluster(stack, job, directory / "flapping", machine_count)
        time.sleep(WARM_UP_S)
        start_unix_s = time.time()
        while time.time() < start_unix_s + arguments.seconds:
            time.sleep(POLL_INTERVAL_S)
            baseline.read_status()  # so that both coordinators serve the same readers
            if is_training(client, machine_count):
                time.sleep(FREEZE_DELAY_S)
                frozen_at_unix_s.append(time.time())
                freeze_machine(client, faulty)
        stop_unix_s = time.time()
        rates = [measure_rate(item, start_unix_s, stop_unix_s) for item in (client, baseline)]
        medians_s = [measure_median_step_s(item, start_unix_s) for item in (client, baseline)]
        events = [json.loads(line) for line in client.read_events().splitlines()]
    events = [event for event in events if start_unix_s < event["time"] <= stop_unix_s]
    stalls_s = list_stalls_s(events, frozen_at_unix_s)
    return {
        "freeze_count": len(frozen_at_unix_s),
        "quarantined": sorted({e["machine"] for e in events if e["event"] == "quarantined"}),
        "stalls_s": [round(stall_s, 2) for stall_s in stalls_s],
        "training_share": round(1 - sum(stalls_s) / (stop_unix_s - start_unix_s), 3),
        "median_step_ratio": round(medians_s[0] / medians_s[1], 3),
        "steps_per_second": round(rates[0], 1),
        "baseline_steps_per_second": round(rates[1], 1),
        "goodput_share": round(rates[0] / rates[1], 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=WORKLOADS, default="small-step")
    parser.add_argument("--batch-size", type=int)
    parser.add_argument("--machines", type=int, default=4, help="the healthy ones")
    parser.add_argument("--seconds", type=float, default=120)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(measure_flapping(arguments, Path(name))))


if __name__ == "__main__":
    main()
