"""A process of another release is refused, and the message names both versions."""

import subprocess
import sys
from contextlib import ExitStack

from exactring.system.version import VERSION
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    write_job_file,
)

OTHER_RELEASE_MAIN = (
    "import exactring.system.version as module; module.VERSION = '7.8.9'; "
    "from exactring.cli.main import main; main()"
)


def test_the_version_option_prints_the_version():
    assert run_command("--version").stdout == f"exactring {VERSION}\n"


def test_a_worker_and_a_standby_of_another_version_are_refused(tmp_path):
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    store_options = "--store", f"sqlite://{tmp_path}/store.sqlite"
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "leader", *store_options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_progress(url)
        for arguments in (
            ("worker", "--coordinator", url, "--data-dir", "c", "--machine", "c"),
            ("coordinator", job, "--run-dir", "standby", "--listen", "127.0.0.1:0", *store_options),
        ):
            result = subprocess.run(
                [sys.executable, "-c", OTHER_RELEASE_MAIN, *arguments],
                cwd=tmp_path,
                capture_output=True,
                text=True,
                timeout=COMMAND_TIMEOUT_S,
            )
            assert result.returncode == 2, result.stderr
            assert "has exactring 7.8.9" in result.stderr
            assert f"has exactring {VERSION}" in result.stderr
        assert wait_for_progress(url).machine_count == 2
