"""A killed worker keeps its port for a moment after its command has exited."""

import socket
from contextlib import ExitStack

import pytest

from exactring.system.locks import DirectoryLock, is_directory_locked
from tests.support.commands import (
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until


@pytest.mark.slow
def test_a_restarted_worker_waits_for_its_port(tmp_path):
    with ExitStack() as stack:
        _, url = start_coordinator(stack, write_job_file(tmp_path / "job.toml"), tmp_path / "run")
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        option = "--listen", f"127.0.0.1:{listener.getsockname()[1]}"
        arguments = "worker", "--coordinator", url, "--data-dir", tmp_path / "new", *option
        assert "cannot listen" in run_command(*arguments, exit_code=2).stderr

        DirectoryLock(directory := tmp_path / "used").close()
        machine = start_machine(stack, url, directory, *option)
        wait_until(lambda: is_directory_locked(directory) or machine.poll())
        listener.close()
        wait_for_status(url, lambda status: status.machine_count or machine.poll())
        assert machine.poll() is None
