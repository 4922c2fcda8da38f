"""A scenario on `train`, which starts and supervises its own cluster."""

import json
import os
import signal

from tests.faults.hosts import LoopbackNetwork
from tests.faults.processes import TIMEOUT_S
from tests.faults.scenario import RUN_OPTIONS, Scenario, override_options
from tests.support.waiting import wait_until


class TrainRun(Scenario):
    def __init__(self, directory, references, workload):
        super().__init__(directory, references, workload, LoopbackNetwork())
        self.run_directory = directory / "run"

    def start(self, worker_count, *options, environment=None):
        """Start or resume the run. Later options override RUN_OPTIONS."""
        command = [*self.product_command, "train", self.job_path, "--run-dir", self.run_directory]
        defaults = ["--workers", worker_count, *RUN_OPTIONS, *self.recompute_options]
        options = override_options(defaults, options)
        self.log_fault(f"train {' '.join(map(str, options))}")
        self.start_process("train", "hub", command + options, environment)
        train = self.processes["train"]
        wait_until(lambda: train.leader.poll() is not None or self.list_pids("worker"), TIMEOUT_S)
        if train.leader.poll() is None:
            self.start_readers(self._read_cluster_file()["url"])

    def list_pids(self, role, machine=None):
        """Return the processes in cluster.json that belong to the running `train`."""
        own_pids = self.processes["train"].list_pids()
        return [
            process["pid"]
            for process in self._read_cluster_file()["processes"]
            if process["role"] == role and process["pid"] in own_pids
            if machine in (None, process.get("machine"))
        ]

    def kill_process(self, role, machine=None):
        pid = wait_until(lambda: self.list_pids(role, machine))[0]
        self.log_fault(f"kill {role} {pid} of {machine}")
        os.kill(pid, signal.SIGKILL)

    def kill_all_processes(self):
        self.log_fault("kill all processes")
        for name in ("train", "readers"):
            self.processes.pop(name).kill()

    def crash(self):
        self.kill_all_processes()
        return self._inspect_run_directory()

    def terminate(self):
        """Send SIGTERM, which saves and stops."""
        self.processes["train"].leader.terminate()
        status = self.wait_for_exit()
        assert status["step"] == self.find_highest_step()
        return status

    def wait_for_exit(self, expected_exit_code=0, timeout_s=TIMEOUT_S):
        assert self.processes["train"].wait_for_exit(timeout_s) == expected_exit_code
        del self.processes["train"]
        if readers := self.processes.pop("readers", None):
            readers.kill()
        return self._inspect_run_directory()

    def train_to_exit(self, worker_count, *options, expected_exit_code=0, environment=None):
        self.start(worker_count, *options, environment=environment)
        return self.wait_for_exit(expected_exit_code)

    def _inspect_run_directory(self):
        """Audit the disks, and return the status of the run directory."""
        status = self.read_with_commands(self.run_directory)
        self.audit_disks({path.name: path for path in self.run_directory.glob("machines/*/")})
        return status

    def _read_cluster_file(self):
        try:
            return json.loads((self.run_directory / "cluster.json").read_bytes())
        except FileNotFoundError:  # a starting launcher deletes the file of a killed one
            return {"processes": []}
