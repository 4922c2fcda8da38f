"""Start the product through its public commands, and measure it from outside."""

import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
import psutil

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.storage.directories.run_directory import read_cluster_info

EXACTRING = (sys.executable, "-m", "exactring")
POLL_INTERVAL_S = 0.25
WAIT_TIMEOUT_S = 300.0

Event = dict[str, Any]
Result = TypeVar("Result")


class Throughput(NamedTuple):
    samples_per_second: float
    median_step_s: float
    p99_step_s: float
    step_count: int
    sent_bytes_per_step: float | None = None  # between machines, summed over all of them
    memory_bytes: int | None = None  # of the largest worker
    processor_s_per_step: float | None = None  # summed over all workers
    active_share: float | None = None  # these two are those of benchmarks.model_health
    final_loss: float | None = None


def wait_until(
    get_result: Callable[[], Result | None], timeout_s: float = WAIT_TIMEOUT_S
) -> Result:
    """Poll get_result until it returns a true value, also while no coordinator answers."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(UnavailableError):
            if result := get_result():
                return result
        time.sleep(POLL_INTERVAL_S)
    raise TimeoutError(f"{get_result.__qualname__} was still false after {timeout_s} s")


def create_credentials(directory: Path) -> Path:
    path = directory / "credentials"
    if not path.exists():
        command = [*EXACTRING, "credentials", "--output", str(path)]
        subprocess.run(command, check=True, capture_output=True)
    return path


def kill_process_tree(process: subprocess.Popen) -> None:
    """End process and its descendants, paused ones included, without waiting for a last save."""
    if process.poll() is None:
        descendants = psutil.Process(process.pid).children(recursive=True)
        for member in (process, *descendants):
            with contextlib.suppress(psutil.NoSuchProcess):
                member.kill()
    process.wait()


@contextlib.contextmanager
def start_command(arguments: Sequence[object], log_path: Path) -> Iterator[subprocess.Popen]:
    if arguments[0] == "worker" and "--threads" not in arguments:  # the machines share this host
        arguments = [*arguments, "--threads", 1]
    with log_path.open("ab") as log:
        process = subprocess.Popen([*EXACTRING, *map(str, arguments)], stdout=log, stderr=log)
    try:
        yield process
    finally:
        kill_process_tree(process)


@contextlib.contextmanager
def start_training(
    job_path: Path, run_directory: Path, options: Sequence[object], source: str | None = None
) -> Iterator[tuple[CoordinatorClient, subprocess.Popen]]:
    """Run `train` with TLS and options, and otherwise with default settings.

    source is a backup or bundle from which the job of job_path resumes.
    """
    credentials, log_path = create_credentials(job_path.parent), run_directory.with_suffix(".log")
    arguments = ["train", source or job_path, "--run-dir", run_directory]
    arguments += ["--credentials", credentials]
    with start_command([*arguments, *options], log_path) as process:

        def check_process() -> None:
            if process.poll() is not None:
                raise RuntimeError(
                    f"train exited with {process.returncode}: {log_path.read_text()}"
                )

        class CheckedClient(CoordinatorClient):
            """Fails at once when train has ended, where a poll would wait for its timeout."""

            def read_events(self) -> bytes:
                check_process()
                return super().read_events()

        def find_client() -> CoordinatorClient | None:
            check_process()
            info = read_cluster_info(run_directory)
            return info and CheckedClient(info.url, credentials)

        yield wait_until(find_client), process


def list_worker_pids(run_directory: Path) -> list[int]:
    processes = read_cluster_info(run_directory).processes
    return [process.pid for process in processes if process.role == "worker"]


def measure_worker_memory(run_directory: Path, sample_count: int = 32) -> list[int]:
    """Return the proportional set size, in bytes, of about sample_count workers."""
    pids = list_worker_pids(run_directory)
    pids = pids[:: max(1, len(pids) // sample_count)]
    return [psutil.Process(pid).memory_full_info().pss for pid in pids]


def read_processor_time_s(run_directory: Path) -> float:
    """Return the user and system time of all workers so far."""
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in list_worker_pids(run_directory))


def read_events(client: CoordinatorClient, name: str, after_unix_s: float = 0) -> list[Event]:
    events = map(json.loads, client.read_events().splitlines())
    return [event for event in events if event["event"] == name and event["time"] > after_unix_s]


def measure_throughput(client: CoordinatorClient, batch_size: int, seconds: float) -> Throughput:
    """Time whole save intervals that last at least seconds, from the next save past step 0."""
    start_unix_s = max([0, *(save["time"] for save in read_events(client, "saved"))])

    def find_saves() -> list[Event] | None:
        saves = [save for save in read_events(client, "saved", start_unix_s) if save["step"] > 0]
        return saves if saves and saves[-1]["time"] - saves[0]["time"] >= seconds else None

    first, *saves = wait_until(find_saves, seconds + WAIT_TIMEOUT_S)
    step_count = saves[-1]["step"] - first["step"]
    durations_s = np.concatenate([save["step_durations_s"] for save in saves])
    return Throughput(
        samples_per_second=step_count * batch_size / (saves[-1]["time"] - first["time"]),
        median_step_s=float(np.median(durations_s)),
        p99_step_s=float(np.percentile(durations_s, 99)),
        step_count=step_count,
        sent_bytes_per_step=sum(save["sent_byte_count"] for save in saves) / len(durations_s),
    )
