"""Helpers that cli/test_next_job.py shares with other tests."""

from exactring.cluster.run_reader import open_run
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    start_command,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports


class Coordinators:
    """Starts the coordinators of successive jobs at one URL."""

    def __init__(self, directory):
        self._directory, [self._port] = directory, find_free_ports(1)
        self.url = f"http://127.0.0.1:{self._port}"

    def start_job(self, seed, steps, min_workers):
        """With fewer than all workers, a short job may finish before the last machine joins."""
        job = write_job_file(self._directory / f"job-{seed}.toml", steps=steps, seed=seed)
        arguments = ["--run-dir", job.with_suffix(""), "--listen", f"127.0.0.1:{self._port}"]
        return start_command("coordinator", job, *arguments, "--min-workers", min_workers)

    def stop_first_job(self, lost_machine, min_workers):
        """Return the last status of a job on three machines, of which one misses its end."""
        with self.start_job(1, ENDLESS_STEP_COUNT, min_workers):
            wait_for_status(self.url, lambda status: status.machine_count == 3)
            wait_for_progress(self.url)
            lost_machine.kill()
            return open_run(self.url).stop_job(600)
