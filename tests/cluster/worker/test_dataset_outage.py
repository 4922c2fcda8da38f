"""A dataset whose file system is unmounted is no bad data."""

from contextlib import ExitStack

import pytest

from tests.support.commands import (
    kill_processes,
    list_events,
    start_coordinator,
    start_machine,
    wait_for_progress,
)
from tests.support.faults.wrong_values import prepare_dataset
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_stray_file", [False, True])
def test_training_survives_crashes_while_its_dataset_is_unmounted(tmp_path, has_stray_file):
    (mount := tmp_path / "mount").mkdir()
    job, run = tmp_path / "job.toml", tmp_path / "run"
    job.write_text(
        f'steps = 1000000\nglobal_batch_size = 64\n[data]\npath = "{prepare_dataset(mount)}"\n'
        "[model]\nhidden_sizes = [16]\n"
    )
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, run, "--min-workers", 2)

        def start_machines(names):
            return [start_machine(stack, url, tmp_path / name, "--threads", 1) for name in names]

        def count_machines():
            assert coordinator.poll() is None
            return sum(e["machine_count"] for e in list_events(run, "generation_started")[-1:])

        machines = start_machines("abc")
        wait_until(lambda: count_machines() == 3)
        wait_for_progress(url)
        mount.rename(tmp_path / "export")
        mount.mkdir()
        if has_stray_file:
            (mount / "NOT_MOUNTED").touch()
        kill_processes(machines[2:])
        wait_until(lambda: count_machines() == 2)
        wait_for_progress(url)  # the survivors have the dataset open
        kill_processes(machines[:2])
        start_machines("ab")
        wait_until(lambda: count_machines() and len(list_events(run, "quarantined")) >= 2)
        (mount / "NOT_MOUNTED").unlink(missing_ok=True)
        (tmp_path / "export").replace(mount)
        wait_for_progress(url)
