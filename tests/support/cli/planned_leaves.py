"""Helpers that cli/test_planned_leaves.py shares with other tests."""

import shutil

from exactring.storage.directories.history import HistoryStore
from tests.faults.handover_audit import count_fewest_copies
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    run_json_command,
    start_command,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until


class ProcessCluster:
    def __init__(self, directory, stack):
        self.directory, self._stack, [self._port] = directory, stack, find_free_ports(1)
        self.url, self.machines = f"http://127.0.0.1:{self._port}", {}

    def start_coordinator(self, *options, seed=1):
        job = write_job_file(self.directory / f"job-{seed}.toml", ENDLESS_STEP_COUNT, seed)
        arguments = ["--run-dir", job.with_suffix(""), "--listen", f"127.0.0.1:{self._port}"]
        return self._stack.enter_context(start_command("coordinator", job, *arguments, *options))

    def start_machines(self, names, *options):
        """Return once each has the ledger."""
        for name in names:
            self.machines[name] = start_machine(
                self._stack, self.url, self.directory / name, *options
            )
        for name in names:
            wait_until(HistoryStore(self.directory / name).read_published_record, COMMAND_TIMEOUT_S)

    def train_until_step(self, step, names="", seed=1):
        options = "--until-step", step, "--archive-interval", 10, "--min-workers", len(names) or 1
        coordinator = self.start_coordinator(*options, "--spare-copies", 0, seed=seed)
        self.start_machines(names)
        status = wait_for_status(
            self.url,
            lambda item: (
                (item.state, item.saved_step) == ("stopped", step)
                or (
                    item.state == "paused"
                    and not self.machines.keys() >= set(item.missing_machines)
                )
            ),
        )
        assert status.state == "stopped", status.reason
        return coordinator

    def terminate_machines(self, names, exit_code=0):
        for name in names:
            self.machines[name].terminate()
        assert {self.machines.pop(name).wait(COMMAND_TIMEOUT_S) for name in names} == {exit_code}

    def remove_machines(self, names, exit_code=0):
        """With exit_code 6 they keep their votes, but their data must have copies too."""
        self.terminate_machines(names, exit_code)
        paths = [self.directory / name for name in names]
        counts = count_fewest_copies(paths, [self.directory / name for name in self.machines])
        assert min(counts.values()) >= 2, counts
        for path in paths:
            shutil.rmtree(path)

    def export_steps(self):
        bundle = self.directory / "bundle"
        return run_json_command("export", self.url, "--output", bundle)["checkpoint_steps"]


def terminate_process(process):
    process.terminate()
    assert process.wait(COMMAND_TIMEOUT_S) == 0
