"""A backup store that accepts connections and never answers."""

import socket
from contextlib import ExitStack

import pytest

from tests.support.commands import (
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)


@pytest.mark.slow
def test_a_silent_store_fails_a_stop_within_two_minutes(tmp_path, monkeypatch):
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{listener.getsockname()[1]}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"):
            monkeypatch.setenv(name, "test")
        options = "--backup", "s3://loans/backup", "--failure-timeout", 2
        job = write_job_file(tmp_path / "job.toml")
        _, url = start_coordinator(stack, job, tmp_path / "run", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name, "--threads", 1)
        wait_for_status(url, lambda status: status.saved_step == 12)
        assert "has not answered" in run_command("stop", url, "--timeout", 120, exit_code=5).stderr
