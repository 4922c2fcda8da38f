"""A backup store that accepts connections and never answers."""

import asyncio
import socket
import threading
from contextlib import ExitStack, suppress

import pytest

from exactring.cluster.coordinator import store_probe
from exactring.errors import ExactringError
from tests.support.commands import (
    kill_processes,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports


def test_a_probe_that_stays_blocked_does_not_prevent_later_attempts(tmp_path, monkeypatch):
    monkeypatch.setattr(store_probe, "MIN_PROBE_TIMEOUT_S", 0.5)
    probe, is_released = store_probe.StoreProbe(tmp_path, 0.01), threading.Event()

    async def run_attempts():
        with monkeypatch.context() as patch, pytest.raises(ExactringError, match="not answered"):
            patch.setattr(probe, "_stat_marker", is_released.wait)
            await probe.run_attempt(asyncio.Event().wait)
        for _ in range(20):
            with suppress(ExactringError):
                return await probe.run_attempt(lambda: asyncio.sleep(0, "written"))
        return None

    assert asyncio.run(run_attempts()) == "written"
    is_released.set()


@pytest.mark.slow
def test_a_silent_store_fails_a_stop_within_two_minutes(tmp_path, monkeypatch):
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{listener.getsockname()[1]}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"):
            monkeypatch.setenv(name, "test")
        options = "--backup", "s3://loans/backup", "--failure-timeout", 2
        job = write_job_file(tmp_path / "job.toml")
        listen = "--listen", f"127.0.0.1:{find_free_ports(1)[0]}"
        # No new run begins beside a backup that cannot be read.
        first, url = start_coordinator(stack, job, tmp_path / "run", *listen, "--until-step", 5)
        for name in "ab":
            start_machine(stack, url, tmp_path / name, "--threads", 1)
        wait_for_status(url, lambda status: status.saved_step == 5)
        kill_processes([first])
        start_coordinator(stack, job, tmp_path / "run", *listen, *options)
        wait_for_status(url, lambda status: status.saved_step == 12)
        assert "has not answered" in run_command("stop", url, "--timeout", 120, exit_code=5).stderr
