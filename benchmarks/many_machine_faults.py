"""Faults on many one-worker machines of one host, over TLS, against the ledger of one worker.

Run as root: unshare --net python -m benchmarks.many_machine_faults DIRECTORY --machines 1000
The model has the chunk count of the 5M model, but small layers, so that the processes fit.
"""

import argparse
import os
import random
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.group_id_launcher import get_group_id
from benchmarks.observation import EXACTRING, Event, create_credentials, wait_until
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.launch.launcher import run_local_cluster
from exactring.cluster.launch.local_cluster import LocalClusterSettings
from exactring.cluster.settings import RunOptions
from exactring.cluster.status import Status
from exactring.storage.directories.run_directory import (
    ProcessInfo,
    read_cluster_info,
    read_event_log,
)

JOB = """numerics_version = 3
steps = 40000
global_batch_size = 4096
[data.synthetic]
record_count = 100000000
numeric_column_count = 16
categorical_cardinalities = [50, 1000, 300000]
[model]
hidden_sizes = [64, 64]
"""
# Packets are dropped on input, so that the sender gets no local error.
FIREWALL = """table inet faults {
  set groups { type gid; }
  set ports { type inet_service; }
  chain output { type filter hook output priority 0; meta skgid @groups meta mark set 1; }
  chain input { type filter hook input priority 0; meta mark 1 drop; tcp dport @ports drop; }
}
"""
FAULT_DURATION_S = 30.0
DEFAULT_FAULTS = "none:20", "cut:100", "kill:1", "coordinator:1", "stall:12", "overload:32"


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class FaultDriver:
    def __init__(self, settings: LocalClusterSettings, seed: int) -> None:
        self._settings, self._generator = settings, random.Random(seed)
        url = wait_until(lambda: read_cluster_info(settings.run_directory)).url
        self._client = CoordinatorClient(url, settings.credentials)
        self.statuses: list[Status] = []
        self.is_finished = threading.Event()
        threading.Thread(target=self._record_statuses, daemon=True).start()

    def _record_statuses(self) -> None:
        while not self.is_finished.wait(0.2):
            with suppress(UnavailableError):
                self.statuses.append(self._client.read_status())

    def read_events(self, name: str, after_unix_s: float = 0) -> list[Event]:
        log = read_event_log(self._settings.run_directory / "coordinator")
        events = msgspec.json.Decoder().decode_lines(log)
        return [item for item in events if item["event"] == name and item["time"] > after_unix_s]

    def list_processes(self, role: str) -> list[ProcessInfo]:
        processes = read_cluster_info(self._settings.run_directory).processes
        return [process for process in processes if process.role == role]

    def wait_for_publication(self, after_unix_s: float) -> None:
        """Wait until the newest generation has published a step after after_unix_s."""

        def has_published() -> bool:
            started = self.read_events("generation_started")
            resumed = started and self.read_events("training_resumed", started[-1]["time"])
            return bool(
                resumed and self.read_events("saved", max(after_unix_s, resumed[0]["time"]))
            )

        wait_until(has_published)

    def read_processor_time_s(self) -> float:
        """Return the user and system time of the launcher's children, the ended ones included."""
        (launcher,) = (item for item in psutil.Process().children() if "-P" in item.cmdline())
        duration_s = sum(launcher.cpu_times()[2:4])
        for worker in self.list_processes("worker"):
            with suppress(psutil.NoSuchProcess):
                duration_s += sum(psutil.Process(worker.pid).cpu_times()[:2])
        return duration_s

    def inject_fault(self, kind: str, count: int) -> float:
        """Return its time. count is in machines, busy loops (overload) or seconds (stall)."""
        workers = self.list_processes("worker")
        victims = self._generator.sample(workers, min(count, len(workers)))
        rules = build_partition_rules(victims) if kind == "cut" else ""
        start_unix_s = time.time()
        if kind == "kill":
            send_signal(victims, signal.SIGKILL)
        elif kind == "coordinator":
            send_signal(self.list_processes("coordinator"), signal.SIGKILL)
        elif kind == "cut":
            run_nft(rules)
            start_unix_s = time.time()
            time.sleep(FAULT_DURATION_S)
            run_nft("flush set inet faults groups\nflush set inet faults ports\n")
        elif kind == "stall":
            processes = [*self.list_processes("coordinator"), *workers]
            send_signal(processes, signal.SIGSTOP)
            time.sleep(count)
            send_signal(processes, signal.SIGCONT)
        elif kind == "overload":
            command = ["timeout", str(FAULT_DURATION_S), sys.executable, "-c", "while True: pass"]
            for process in [subprocess.Popen(command) for _ in range(count)]:
                process.wait()
        elif kind == "none":
            time.sleep(count)
        else:
            raise ValueError(f"unknown fault kind {kind!r}")
        return start_unix_s

    def measure_fault(self, fault: str) -> str:
        """Inject fault right after a publication, and observe until the first one after its end."""
        kind, count = fault.split(":")
        previous_step, start_processor_s = (
            self.read_events("saved")[-1]["step"],
            self.read_processor_time_s(),
        )
        start_unix_s = self.inject_fault(kind, int(count))
        self.wait_for_publication(time.time() + 1)
        core_count = (self.read_processor_time_s() - start_processor_s) / (
            time.time() - start_unix_s
        )
        saves = self.read_events("saved", start_unix_s)
        step_s = np.median([value for save in saves for value in save["step_durations_s"]])
        delays_s = [
            [round(event["time"] - start_unix_s, 1) for event in events]
            for events in (
                self.read_events("suspected", start_unix_s),
                self.read_events("training_resumed", start_unix_s),
                [save for save in saves if save["step"] > previous_step],
            )
        ]
        sizes = [e["machine_count"] for e in self.read_events("generation_started", start_unix_s)]
        at_s = start_unix_s - self.read_events("term_started")[0]["time"]
        return (
            f"| {fault} | {at_s:.0f} | {' | '.join(map(str, delays_s))} | {sizes} | {step_s:.2f} "
            f"| {core_count:.1f} |"
        )


def send_signal(processes: list[ProcessInfo], signal_number: int) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)


def build_partition_rules(workers: list[ProcessInfo]) -> str:
    """Return the rules that drop the packets from workers, and those to their listeners."""
    pids = {worker.pid for worker in workers}
    listeners = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    matches = re.findall(r"127\.0\.0\.1:(\d+) .*?pid=(\d+)", listeners)
    ports = ", ".join(port for port, pid in matches if int(pid) in pids)
    groups = ", ".join(str(get_group_id(worker.machine)) for worker in workers)
    return (
        f"add element inet faults groups {{ {groups} }}\n"
        f"add element inet faults ports {{ {ports} }}\n"
    )


def run_faults(settings: LocalClusterSettings, options: argparse.Namespace) -> FaultDriver:
    driver = FaultDriver(settings, options.seed)
    try:
        driver.wait_for_publication(0)
        print(
            "| Fault | At, s | Suspicions after, s | Resumed after, s | Published after, s "
            "| Machines of each generation | Median step, s | Cores used |\n" + "|---" * 8 + "|",
            flush=True,
        )
        for fault in options.faults:
            print(driver.measure_fault(fault), flush=True)
    finally:
        driver.is_finished.set()
        os.kill(os.getpid(), signal.SIGTERM)  # run_local_cluster saves and stops
    return driver


def read_ledger(run_directory: Path) -> list[bytes]:
    command = [*EXACTRING, "ledger", run_directory, "--json"]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()


def check_run(directory: Path, statuses: list[Status]) -> None:
    """Compare the ledger and every status that was read with a run on one worker."""
    ledger = read_ledger(directory / "run")
    command = [*EXACTRING, "train", directory / "job.toml", "--run-dir", directory / "reference"]
    subprocess.run(
        [*command, "--until-step", str(len(ledger) - 1)], check=True, capture_output=True
    )
    if ledger != read_ledger(directory / "reference"):
        raise RuntimeError("the ledger differs from that of one worker")
    chain_hashes = [msgspec.json.decode(line)["chain_hash"] for line in ledger]
    heads = [(item.saved_step, item.chain_hash) for item in statuses if item.saved_step is not None]
    if heads != sorted(heads) or any(chain_hashes[step] != value for step, value in heads):
        raise RuntimeError("a status moved back, or differs from the ledger")
    print(f"{len(ledger)} ledger entries and {len(heads)} statuses equal those of one worker")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--machines", type=int, default=1000)
    parser.add_argument("--faults", nargs="+", default=DEFAULT_FAULTS, metavar="KIND:COUNT")
    parser.add_argument("--failure-timeout", type=float, default=5.0, help="as on real machines")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))]:
        parser.error("the firewall rules need an empty network namespace; use `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_nft(FIREWALL)
    directory = options.directory.absolute()
    directory.mkdir(parents=True)
    (directory / "job.toml").write_text(JOB)
    execution = RunOptions(failure_timeout_s=options.failure_timeout)
    settings = LocalClusterSettings(
        run=load_run_settings(directory / "job.toml", execution, directory / "run"),
        run_directory=directory / "run",
        worker_count=options.machines,
        machine_count=options.machines,
        credentials=create_credentials(directory),
        is_failure_timeout_fixed=True,
        launcher_module="benchmarks.group_id_launcher",
    )
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_faults, settings, options)
        run_local_cluster(settings, handles_signals=True)
    check_run(directory, future.result().statuses)


if __name__ == "__main__":
    main()
