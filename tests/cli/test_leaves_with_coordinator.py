"""Machines that get SIGTERM together with the coordinator of a stopped job."""

from contextlib import ExitStack

import pytest

from exactring.cluster.run_reader import open_run
from exactring.storage.directories.history import HistoryStore
from tests.support.cli.next_job import Coordinators
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    start_machine,
    wait_for_progress,
)
from tests.support.waiting import wait_until


@pytest.mark.slow
def test_replacements_take_the_votes_before_the_coordinator_exits(tmp_path):
    coordinators = Coordinators(tmp_path)

    def read_voter_names():
        record = HistoryStore(tmp_path / "d").read_stored_record()
        return "".join(member.name for member in record.members) if record else ""

    with ExitStack() as stack:

        def start_machines(names):
            url = coordinators.url
            return [start_machine(stack, url, tmp_path / name, "--workers", 1) for name in names]

        coordinator = stack.enter_context(coordinators.start_job(1, ENDLESS_STEP_COUNT, 3))
        processes = [*start_machines("abc"), coordinator]
        wait_for_progress(coordinators.url)
        open_run(coordinators.url).stop_job(COMMAND_TIMEOUT_S)
        start_machines("def")
        wait_until(lambda: read_voter_names() == "abcdef", COMMAND_TIMEOUT_S)
        for process in processes:
            process.terminate()
        assert [process.wait(COMMAND_TIMEOUT_S) for process in processes] == [0] * 4
        assert read_voter_names() == "def"
