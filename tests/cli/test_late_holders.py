"""A finished run waits for its holders if the other machines cannot recompute their chunks."""

from contextlib import ExitStack

import pytest

from tests.support.cli.run_switching import write_dataset_job
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.waiting import wait_until


@pytest.mark.slow
@pytest.mark.parametrize("machine_count", [3, 2])
def test_finished_run_does_not_fail_on_the_next_dataset_while_chunks_are_absent(
    tmp_path, machine_count
):
    jobs, link = [write_dataset_job(tmp_path, week) for week in (0, 1)], tmp_path / "current"
    run_command("train", jobs[0], "--run-dir", tmp_path / "run", "--workers", 3, "--threads", 1)
    link.symlink_to("data-1")
    with ExitStack() as stack:
        run_directory, options = tmp_path / "run/coordinator", ("--failure-timeout", 2)
        (run_directory / "cluster.json").unlink()  # it has the URL of `train`
        coordinator, url = start_coordinator(stack, jobs[0], run_directory, *options)
        for directory in sorted(tmp_path.glob("run/machines/*"))[:machine_count]:
            for path in list(directory.rglob("*.chunks")):
                path.unlink()
            start_machine(stack, url, directory, "--data", link, "--threads", 1)

        def has_second_error():
            return len({item["machine"] for item in list_events(run_directory, "quarantined")}) > 1

        wait_until(has_second_error, COMMAND_TIMEOUT_S)
        link.unlink()
        link.symlink_to("data-0")
        wait_until(
            lambda: coordinator.poll() or any(directory.rglob("*.chunks")), COMMAND_TIMEOUT_S
        )
        assert coordinator.poll() is None
        wait_for_status(url, lambda status: status.state == "finished")
