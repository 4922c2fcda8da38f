"""The launcher of `train`, with one group ID for each machine, which a firewall rule can match."""

import os

from exactring.cluster.coordinator.server import run_coordinator
from exactring.cluster.launch.launcher_process import run_launcher
from exactring.cluster.launch.machine_programs import run_worker
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.processes import exit_with_parent
from exactring.cluster.settings import WorkerSettings

FIRST_GROUP_ID = 20_000


def get_group_id(machine: str) -> int:
    return FIRST_GROUP_ID + int(machine.removeprefix("machine-"))


def run_worker_in_group(settings: WorkerSettings, link: SupervisorLink) -> int:
    parent_pid = os.getppid()
    os.setgid(get_group_id(settings.machine))
    exit_with_parent(parent_pid)  # setgid clears the parent-death signal
    return run_worker(settings, link)


if __name__ == "__main__":
    run_launcher(run_coordinator, run_worker_in_group)
