"""Exits after SIGTERM that go wrong only with --backup."""

from contextlib import ExitStack

import pytest

from exactring.cluster.coordinator.followed_record import FOLLOWED_RECORD_FILE
from tests.support.cli.run_switching import weeks as weeks
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    kill_processes,
    list_events,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the leader closes before its deferred Release"
)
def test_machine_with_an_unmoved_vote_is_released_only_once(tmp_path, weeks):
    """Each reconnection can be to the coordinator of another job, and so cause a run switch."""
    leaving_machine, _, lost_machine = weeks.start_machines("--threads", 1, names="abc")
    job = write_job_file(tmp_path / "1.toml")
    weeks.run_week(job, "first", "--min-workers", 3, "--until-step", 5)
    kill_processes([lost_machine])  # so the votes of the first run cannot move
    weeks.start_machines("--threads", 1, names="de")
    job = write_job_file(tmp_path / "2.toml", ENDLESS_STEP_COUNT, seed=2)

    def count_releases():
        return len(list_events(tmp_path / "second", "handover_finished"))

    with weeks.start_week(job, "second", "--backup", tmp_path / "backup"):
        wait_for_status(weeks.url, lambda status: status.saved_step and status.worker_count == 4)
        leaving_machine.terminate()
        wait_until(lambda: count_releases() > 1 or leaving_machine.poll() is not None)
        assert count_releases() <= 1, "the machine has reconnected after its release"
        assert leaving_machine.returncode == 6


def build_store_outage(flag_path):
    """Return a prelude with which each read of the lease fails while flag_path exists."""
    return f"""
import os
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import ControlStore
read_lease = ControlStore._read_lease

def read_lease_or_fail(store):
    if os.path.exists({str(flag_path)!r}):
        raise StoreError("the store is down")
    return read_lease(store)

ControlStore._read_lease = read_lease_or_fail
ControlStore._write_lease = lambda *_: False  # it stays a follower, also if the leader is starved
"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it forgets the leader when the lease expires"
)
def test_follower_without_its_store_exits_with_0_while_the_leader_trains(tmp_path, monkeypatch):
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    options = "--store", f"sqlite://{tmp_path}/store.sqlite", "--backup", tmp_path / "backup"
    options += "--backup-interval", 3600, "--save-interval", 1
    with ExitStack() as stack:
        _, leader_url = start_coordinator(stack, job, tmp_path / "leader", *options)
        for name in "ab":
            start_machine(stack, leader_url, tmp_path / name, "--threads", 1)
        wait_for_status(
            leader_url,
            lambda status: (
                status.backup_step is not None and (status.saved_step or 0) > status.backup_step
            ),
        )
        use_prelude(monkeypatch, build_store_outage(flag_path := tmp_path / "outage"))
        follower, follower_url = start_coordinator(stack, job, tmp_path / "follower", *options)
        wait_until((tmp_path / "follower" / FOLLOWED_RECORD_FILE).exists)
        flag_path.touch()
        wait_for_status(follower_url, lambda status: status.reason == "the store is down")
        wait_for_status(leader_url, lambda status: status.state == "running")
        follower.terminate()
        assert follower.wait(COMMAND_TIMEOUT_S) == 0
