"""A Dask scheduler and its workers, as separate processes on loopback."""

import os
import signal
import subprocess
import sys
import threading

from distributed import Client

from tests.support.ports import find_free_ports

_LOOPBACK_OPTIONS = "--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0"


class DaskCluster:
    """A context manager. environment has further variables of the workers."""

    def __init__(self, directory, worker_count, environment=None):
        self._directory, self._worker_count = directory, worker_count
        self._environment = os.environ | {"PYTHONPATH": os.getcwd()} | (environment or {})
        (self._port,) = find_free_ports(1)
        self.address, self.workers = f"tcp://127.0.0.1:{self._port}", []

    def __enter__(self):
        self._directory.mkdir(parents=True, exist_ok=True)
        self.scheduler = self._start_process("dask_scheduler", "--port", str(self._port))
        try:
            self.client = Client(self.address, timeout=120, set_as_default=False)
            self.add_workers(self._worker_count)
        except BaseException:
            self._kill_processes()
            raise
        return self

    def __exit__(self, *_):
        try:
            self.client.close()
        finally:
            self._kill_processes()

    def add_workers(self, count, **environment):
        options = "--nthreads", "1", "--no-nanny", "--memory-limit", "0", "--local-directory", "."
        expected_count = len(self.client.nthreads()) + count
        for _ in range(count):
            process = self._start_process("dask_worker", self.address, *options, **environment)
            self.workers.append(process)
        if count:
            self.client.wait_for_workers(expected_count, timeout=120)

    def _start_process(self, module, *arguments, **environment):
        command = [sys.executable, "-m", f"distributed.cli.{module}", *arguments]
        with (self._directory / "dask.log").open("ab") as log:
            return subprocess.Popen(
                [*command, *_LOOPBACK_OPTIONS],
                cwd=self._directory,
                env=self._environment | environment,
                stdout=log,
                stderr=log,
            )

    def _kill_processes(self):
        for process in self.scheduler, *self.workers:
            process.kill()
            process.wait()


def signal_first_worker(marker, signal_number, value):
    """A task. The worker that creates the file marker sends itself signal_number."""
    try:
        marker.touch(exist_ok=False)
    except FileExistsError:
        return value
    os.kill(os.getpid(), signal_number)
    return value


def kill_worker():
    os.kill(os.getpid(), signal.SIGKILL)


def block_first_worker(marker, value):
    """A task. It never ends in the worker that creates the file marker."""
    try:
        marker.touch(exist_ok=False)
    except FileExistsError:
        return value
    return threading.Event().wait()


def allocate_memory(byte_count):
    """A task that fills byte_count bytes of the C heap, and frees them."""
    return len(b"1" * byte_count)
