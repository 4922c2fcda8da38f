"""The main job from end to end: two weeks on 12 machines, which are all replaced and then lost."""

import contextlib
import shutil

import httpx
import pytest

from benchmarks.public_data import HMEQ_PATH
from exactring.cluster.run_reader import open_run
from exactring.errors import ExactringError
from tests.support.commands import (
    list_events,
    run_command,
    run_json_command,
    start_command,
    start_machine,
)
from tests.support.etcd_servers import EtcdServers, requires_etcd
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

pytestmark = [
    pytest.mark.slow,
    requires_etcd,
    pytest.mark.skipif(not HMEQ_PATH.exists(), reason="hmeq.csv is absent"),
]

MACHINE_COUNT, ARCHIVE_INTERVAL, TIMEOUT_S = 12, 100, 300


class Site:
    def __init__(self, directory, stack):
        self._directory, self._stack, self._ports = directory, stack, find_free_ports(3)
        self._etcd = stack.enter_context(EtcdServers(directory / "etcd"))
        self.urls = ",".join(f"http://127.0.0.1:{port}" for port in self._ports)
        self.machines, self.coordinators = {}, {}

    def start_machines(self, indices):
        for index in indices:
            directory, zone = self._directory / f"machine-{index}", f"zone-{index % 3}"
            self.machines[index] = start_machine(self._stack, self.urls, directory, "--zone", zone)

    def start_coordinators(self, job, indices=range(3)):
        for index in indices:
            directory = self._directory / f"{job.stem}-{index}"
            options = ["--run-dir", directory, "--listen", f"127.0.0.1:{self._ports[index]}"]
            options += ["--store", self._etcd.store_url.replace("http", "etcd")]
            options += ["--backup", job.with_suffix(".backup"), "--save-interval", 0.5]
            options += ["--archive-interval", ARCHIVE_INTERVAL, "--min-workers", MACHINE_COUNT]
            process = self._stack.enter_context(start_command("coordinator", job, *options))
            self.coordinators[index] = directory, process
        for port in self._ports:
            wait_until(lambda port=port: is_serving(port), TIMEOUT_S, 0.2)

    def find_leader_index(self):
        def find_last_term_start(index):
            events = list_events(self.coordinators[index][0], "term_started")
            return max((event["time"] for event in events), default=0)

        return max(self.coordinators, key=find_last_term_start)

    def stop_coordinators(self):
        terminate_processes([self.coordinators.pop(index)[1] for index in range(3)])

    def wait_for_status(self, is_expected):
        def read_expected_status():
            with contextlib.suppress(ExactringError):
                status = open_run(self.urls).read_status()
                return status.saved_step is not None and is_expected(status) and status

        return wait_until(read_expected_status, TIMEOUT_S, 0.2)

    def replace_machines(self, indices, other_processes=()):
        self.start_machines(index + MACHINE_COUNT for index in indices)
        self.wait_for_status(lambda status: status.machine_count == len(self.machines))
        terminate_processes([*other_processes, *map(self.machines.pop, indices)])
        for index in indices:
            shutil.rmtree(self._directory / f"machine-{index}")


def is_serving(port):
    with contextlib.suppress(httpx.HTTPError):
        return httpx.get(f"http://127.0.0.1:{port}/healthz", trust_env=False).is_success


def terminate_processes(processes):
    for process in processes:
        process.terminate()
    assert [process.wait(TIMEOUT_S) for process in processes] == [0] * len(processes)


def check_bundle(bundle, last_step):
    steps = {int(path.name.removeprefix("step-")) for path in bundle.glob("checkpoints/step-*")}
    assert steps >= {*range(ARCHIVE_INTERVAL, last_step, ARCHIVE_INTERVAL), last_step}
    options = "--run-dir", bundle.with_suffix(".audit"), "--workers", 5
    assert run_json_command("replay", bundle, *options)["verdict"] == "complete"


def test_both_weeks_replay_after_every_machine_is_replaced_and_the_cluster_is_lost(tmp_path):
    run_command("prepare", HMEQ_PATH, "--label", "BAD", "--output", tmp_path / "dataset")
    first, second = jobs = [tmp_path / f"week-{week}.toml" for week in (1, 2)]
    for job, step_count in zip(jobs, (250, 150_000), strict=True):
        job.write_text(
            f"steps = {step_count}\nglobal_batch_size = 256\n"
            'data.path = "dataset"\nmodel.hidden_sizes = [64, 32]\n'
        )
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path / "site", stack)
        site.start_coordinators(first)
        site.start_machines(range(MACHINE_COUNT))
        site.wait_for_status(lambda status: status.state == "finished")
        site.stop_coordinators()

        site.start_coordinators(second)
        site.wait_for_status(lambda status: status.saved_step > ARCHIVE_INTERVAL)
        site.replace_machines(range(6))
        leader_index = site.find_leader_index()
        site.replace_machines(range(6, 12), [site.coordinators[leader_index][1]])
        site.start_coordinators(second, [leader_index])
        step = site.wait_for_status(lambda status: status.state == "running").saved_step
        site.wait_for_status(lambda status: status.saved_step > step + ARCHIVE_INTERVAL)
        site.stop_coordinators()

        site.start_coordinators(first)
        site.wait_for_status(lambda status: status.state == "finished")
        run_command("export", site.urls, "--output", first.with_suffix(".bundle"))
        site.stop_coordinators()

        site.start_coordinators(second)
        step = site.wait_for_status(lambda status: status.state == "running").saved_step
        site.stop_coordinators()
    shutil.rmtree(tmp_path / "site", ignore_errors=True)
    backup, directory = second.with_suffix(".backup"), tmp_path / "resumed"
    backup_step = run_json_command("status", backup)["saved_step"]
    assert backup_step >= step
    options = "--until-step", backup_step + 150, "--archive-interval", ARCHIVE_INTERVAL
    run_command("train", backup, "--run-dir", directory, *options)
    run_command("export", directory, "--output", second.with_suffix(".bundle"))
    check_bundle(first.with_suffix(".bundle"), 250)
    check_bundle(second.with_suffix(".bundle"), backup_step + 150)
