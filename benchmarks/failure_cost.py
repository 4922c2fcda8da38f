"""Time what one failure costs a running job, and goodput under periodic kills.

Recovery time runs from the fault to the end of the first step on the new ring. The scenario
`membership` crashes, adds and removes whole machines; `recurring` crashes one after another.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks import observation
from benchmarks.generation_changes import print_changes
from benchmarks.observation import read_events, wait_until
from benchmarks.workloads import WORKLOADS, get_workload, write_job_file
from exactring.cluster.client import CoordinatorClient
from tests.support.etcd_servers import EtcdServers
from tests.support.ports import find_free_ports

SETTLED_AFTER_S = 1.5
COORDINATOR_COUNT = 3
KILL_PERIODS_S = (60, 15)
# At the default rate units become inactive, and steps get faster during the measurement.
LEARNING_RATE = "0.00001"


def wait_until_settled(client: CoordinatorClient, worker_count: int) -> None:
    """Wait until every worker has been training for a while."""

    def is_settled() -> bool:
        status = client.read_status()
        if (status.state, status.worker_count) != ("running", worker_count):
            return False
        started = read_events(client, "generation_started")
        resumed = read_events(client, "training_resumed", started[-1]["time"] if started else 0)
        return not started or (bool(resumed) and time.time() - resumed[0]["time"] > SETTLED_AFTER_S)

    wait_until(is_settled)


def print_times(name: str, times_s: list[float]) -> None:
    print(
        f"{name}: median {statistics.median(times_s):.2f} s, worst {max(times_s):.2f} s "
        f"of {len(times_s)}",
        flush=True,
    )


@contextlib.contextmanager
def start_job(job_path: Path, options: argparse.Namespace) -> Iterator[CoordinatorClient]:
    arguments = ["--workers", options.workers, "--machines", options.machines]
    with observation.start_training(job_path, job_path.with_name("run"), arguments) as (client, _):
        wait_until_settled(client, options.workers)
        yield client


def signal_random_worker(job_path: Path, signal_number: int) -> int:
    pid = random.choice(observation.list_worker_pids(job_path.with_name("run")))
    os.kill(pid, signal_number)
    return pid


def time_recovery(client: CoordinatorClient, job_path: Path, signal_number: int) -> float:
    fault_unix_s = time.time()
    pid = signal_random_worker(job_path, signal_number)
    resumed = wait_until(lambda: read_events(client, "training_resumed", fault_unix_s))
    if signal_number == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)
    return resumed[0]["time"] - fault_unix_s


def measure_worker_faults(job_path: Path, options: argparse.Namespace) -> None:
    signal_number = signal.SIGKILL if options.scenario == "kill" else signal.SIGSTOP
    times_s = []
    with start_job(job_path, options) as client:
        for _ in range(options.trials):
            times_s.append(time_recovery(client, job_path, signal_number))
            wait_until_settled(client, options.workers)
        saves = wait_until(
            lambda: [s for s in read_events(client, "saved") if s["step_durations_s"]]
        )
    step_s = statistics.median(saves[-1]["step_durations_s"])
    print_times(f"{options.scenario}, with steps of {step_s:.3f} s", times_s)


def measure_window(
    client: CoordinatorClient, job_path: Path, seconds: float, kill_period_s: int | None
) -> tuple[int, float]:
    """Return the steps saved and the time taken, between two saves at least seconds apart."""

    def wait_for_save() -> observation.Event:
        now_unix_s = time.time()
        return wait_until(lambda: read_events(client, "saved", now_unix_s))[0]

    first = wait_for_save()
    for index in range(int(seconds // kill_period_s) if kill_period_s else 0):
        time.sleep(max(0, first["time"] + (index + 0.25) * kill_period_s - time.time()))
        signal_random_worker(job_path, signal.SIGKILL)
    time.sleep(max(0, first["time"] + seconds - time.time()))
    last = wait_for_save()
    return last["step"] - first["step"], last["time"] - first["time"]


def measure_goodput(job_path: Path, options: argparse.Namespace) -> None:
    """Alternate the kill periods between fault-free windows, so that a drift in speed cancels."""
    batch_size = get_workload(options.workload, options.batch_size).batch_size
    rates: dict[int | None, list[float]] = {period: [] for period in (None, *KILL_PERIODS_S)}
    with start_job(job_path, options) as client:
        for period_s in [*rates] * options.rounds + [None]:
            step_count, seconds = measure_window(client, job_path, 60, period_s)
            rates[period_s].append(step_count * batch_size / seconds)
            print(f"kill period {period_s}: {step_count} steps in {seconds:.1f} s", flush=True)
            wait_until_settled(client, options.workers)
    for period_s, period_rates in rates.items():
        share = statistics.mean(period_rates) / statistics.mean(rates[None])
        name = f"one kill per {period_s} s" if period_s else "no faults"
        print(f"{name}: {[round(rate) for rate in period_rates]} samples/s, {share:.1%}")


class ReplicatedCluster:
    """Three coordinators on three etcd members, and the workers of a job."""

    def __init__(self, job_path: Path, options: argparse.Namespace, stack: contextlib.ExitStack):
        self._job_path, self._stack = job_path, stack
        self._credentials = observation.create_credentials(job_path.parent)
        self.etcd = EtcdServers(job_path.with_name("etcd"), 3, self._credentials)
        self._store_url = stack.enter_context(self.etcd).store_url
        self._ports = find_free_ports(COORDINATOR_COUNT)
        urls = ",".join(f"https://127.0.0.1:{port}" for port in self._ports)
        self.client = CoordinatorClient(urls, self._credentials)
        self.coordinators = [self.start_coordinator(index) for index in range(COORDINATOR_COUNT)]
        for index in range(options.machines):
            name, count = f"machine-{index}", (options.workers + index) // options.machines
            arguments = ["--coordinator", urls, "--data-dir", job_path.with_name(name)]
            arguments += ["--machine", name, "--workers", count, "--listen", "127.0.0.1:0"]
            self._start(name, ["worker", *arguments])

    def start_coordinator(self, index: int) -> subprocess.Popen:
        name = f"coordinator-{index}"
        arguments = [self._job_path, "--run-dir", self._job_path.with_name(name)]
        arguments += ["--listen", f"127.0.0.1:{self._ports[index]}", "--store", self._store_url]
        return self._start(name, ["coordinator", *arguments])

    def read_events(self, name: str, after_unix_s: float = 0) -> list[observation.Event]:
        """Return the events of all coordinators in time order, each with its coordinator index."""
        events = [
            json.loads(line) | {"index": int(path.parent.name.removeprefix("coordinator-"))}
            for path in self._job_path.parent.glob("coordinator-*/events.jsonl")
            for line in path.read_text().split("\n")[:-1]
        ]
        events.sort(key=lambda event: event["time"])
        return [item for item in events if item["event"] == name and item["time"] > after_unix_s]

    def _start(self, name: str, arguments: list[object]) -> subprocess.Popen:
        arguments = [*arguments, "--credentials", self._credentials]
        log_path = self._job_path.with_name(f"{name}.log")
        return self._stack.enter_context(observation.start_command(arguments, log_path))


def time_leader_loss(cluster: ReplicatedCluster, scenario: str) -> float:
    """Kill or pause the leader, and return the time until another one publishes a later step."""
    index = cluster.read_events("leader_elected")[-1]["index"]
    leader, etcd_index = cluster.coordinators[index], cluster.etcd.find_leader_index()
    fault_unix_s = time.time()
    leader.send_signal(signal.SIGSTOP if scenario == "leader-pause" else signal.SIGKILL)
    if scenario == "leader-and-etcd":
        cluster.etcd.kill_member(etcd_index)
    old_step = cluster.read_events("saved")[-1]["step"]
    saves = wait_until(
        lambda: [s for s in cluster.read_events("saved", fault_unix_s) if s["step"] > old_step]
    )
    observation.kill_process_tree(leader)
    cluster.coordinators[index] = cluster.start_coordinator(index)
    if scenario == "leader-and-etcd":
        cluster.etcd.start_member(etcd_index)
    return saves[0]["time"] - fault_unix_s


def measure_leader_loss(job_path: Path, options: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        cluster = ReplicatedCluster(job_path, options, stack)
        wait_until_settled(cluster.client, options.workers)
        start_unix_s, times_s = time.time(), []
        for _ in range(options.trials):
            times_s.append(time_leader_loss(cluster, options.scenario))
            time.sleep(2 * SETTLED_AFTER_S)
        restarts = cluster.read_events("generation_started", start_unix_s)
        restart_times_s = [
            resumed[0]["time"] - restart["time"]
            for restart in restarts
            if (resumed := cluster.read_events("training_resumed", restart["time"]))
        ]
    print_times(f"{options.scenario}, until a later step is published", times_s)
    print(f"{len(restarts)} ring restarts")
    if restart_times_s:
        print_times("from a restart to the end of its first step", restart_times_s)


class MachineCluster:
    """One coordinator, and machines that are started and ended one by one."""

    def __init__(self, job_path: Path, options: argparse.Namespace, stack: contextlib.ExitStack):
        self._job_path, self._stack = job_path, stack
        self._credentials = observation.create_credentials(job_path.parent)
        address = f"127.0.0.1:{find_free_ports(1)[0]}"
        self._url, self._worker_count = f"https://{address}", options.workers // options.machines
        self.client = CoordinatorClient(self._url, self._credentials)
        arguments = ["--run-dir", job_path.with_name("run"), "--listen", address]
        self._start_process("coordinator", "coordinator", job_path, *arguments)
        self.machines: dict[int, subprocess.Popen] = {}
        for index in range(options.machines):
            self.start_machine(index)
        self.wait_for_machines(options.machines)

    def start_machine(self, index: int) -> None:
        name = f"machine-{index}"
        arguments = ["--coordinator", self._url, "--data-dir", self._job_path.with_name(name)]
        arguments += ["--machine", name, "--workers", self._worker_count, "--threads", 1]
        arguments += ["--listen", "127.0.0.1:0"]
        self.machines[index] = self._start_process(name, "worker", *arguments)

    def wait_for_machines(self, machine_count: int) -> None:
        wait_until_settled(self.client, machine_count * self._worker_count)
        wait_until(lambda: is_placement_final(self.client))

    def _start_process(self, name: str, *arguments: object) -> subprocess.Popen:
        command = [*arguments, "--credentials", self._credentials]
        log_path = self._job_path.with_name(f"{name}.log")
        return self._stack.enter_context(observation.start_command(command, log_path))


def measure_membership_changes(job_path: Path, options: argparse.Namespace) -> None:
    """Crash a machine and start it again, then make it leave and join, options.trials times."""
    with contextlib.ExitStack() as stack:
        cluster = MachineCluster(job_path, options, stack)
        for trial in range(2 * options.trials):
            index = random.randrange(options.machines)
            if trial % 2:
                cluster.machines[index].terminate()
                cluster.machines[index].wait()
            else:
                observation.kill_process_tree(cluster.machines[index])
            cluster.wait_for_machines(options.machines - 1)
            cluster.start_machine(index)
            cluster.wait_for_machines(options.machines)
        print_changes(cluster.client)


def measure_recurring_crashes(job_path: Path, options: argparse.Namespace) -> None:
    """Crash and restart another machine every options.interval seconds."""
    with contextlib.ExitStack() as stack:
        cluster, start_unix_s = MachineCluster(job_path, options, stack), time.time()
        indices = random.Random(0).sample(range(options.machines), options.trials)
        for count, index in enumerate(indices, 1):
            observation.kill_process_tree(cluster.machines[index])
            cluster.start_machine(index)
            time.sleep(max(0, start_unix_s + count * options.interval - time.time()))
        print_changes(cluster.client)
        for event in read_events(cluster.client, "slowest_phases", start_unix_s):
            print(json.dumps(event))


def is_placement_final(client: CoordinatorClient) -> bool:
    """Return whether the newest generation has trained for a while, and prepares no successor."""
    started_unix_s = read_events(client, "generation_started")[-1]["time"]
    is_settled = time.time() > started_unix_s + 2 * SETTLED_AFTER_S
    return is_settled and not read_events(client, "preparation_started", started_unix_s)


SCENARIOS = {
    "membership": measure_membership_changes,
    "recurring": measure_recurring_crashes,
    "kill": measure_worker_faults,
    "pause": measure_worker_faults,
    "leader": measure_leader_loss,
    "leader-pause": measure_leader_loss,
    "leader-and-etcd": measure_leader_loss,
    "goodput": measure_goodput,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--workload", choices=WORKLOADS, default="5m")
    parser.add_argument("--batch-size", type=int)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3, help="of the goodput scenario, 3 min each")
    parser.add_argument("--interval", type=float, default=15, help="of the recurring scenario")
    parser.add_argument("--keep", action="store_true", help="keep the run directory and its logs")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        if options.keep:
            print(name := tempfile.mkdtemp())
        else:
            name = stack.enter_context(tempfile.TemporaryDirectory())
        job_path = write_job_file(
            options.workload, Path(name), options.batch_size, learning_rate=LEARNING_RATE
        )
        SCENARIOS[options.scenario](job_path, options)


if __name__ == "__main__":
    main()
