"""A replay reaches its verdict, and releases its machines, through restarts and outages."""

import errno
import json
import shutil
from contextlib import ExitStack

import pytest

from exactring.audit.replay import replay_bundle
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.client import UnavailableError
from exactring.cluster.settings import RunOptions
from exactring.cluster.status import Status
from exactring.errors import InputError
from exactring.replay import result as replay_result
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.scheduler import Scheduler
from tests.replay.simulated_intervals import (
    SimulatedMachine,
    build_run,
    create_scheduler,
    run_ticks,
)
from tests.support.commands import list_events, start_coordinator, start_machine, wait_for_status
from tests.support.waiting import wait_until


def test_a_restarted_coordinator_waits_for_machines_that_have_not_reported_again():
    run, late = build_run(2), SimulatedMachine("late")
    first = create_scheduler(run)
    tick = run_ticks(first, [machine := SimulatedMachine("punctual"), late])
    restarted = Scheduler(run, first.progress, lambda *_: None, is_restart=True)
    machine.run_tick(restarted, tick)
    assert restarted.is_done and not restarted.is_end_delivered
    restarted.advance_clock(tick + 6 * run.options.failure_timeout_s + 1)
    assert restarted.is_end_delivered


def test_a_runner_tries_each_coordinator_url(monkeypatch):
    def send_request(_, url, *arguments):
        if url.endswith(":1"):
            raise UnavailableError("refused")
        return b"chunks"

    monkeypatch.setattr(IntervalClient, "_request", send_request)
    client = IntervalClient("http://127.0.0.1:1,http://127.0.0.1:2")
    with pytest.raises(UnavailableError):
        client.read_chunks(4, 0)
    assert client.read_chunks(4, 0) == client.read_chunks(4, 0) == b"chunks"


@pytest.mark.slow
def test_a_machine_waits_for_the_mount_of_its_dataset(bundle, dataset, tmp_path, monkeypatch):
    (failpoints := tmp_path / "failpoints").mkdir()
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(failpoints))
    (block := failpoints / "step.before_commit").write_text("block 3")  # the interval's last step
    mount, replay = shutil.copytree(dataset, tmp_path / "mount"), tmp_path / "replay"
    with ExitStack() as stack:
        options = "--data", mount, "--parallel-intervals", 2, "--exit-when-done"
        coordinator, url = start_coordinator(stack, bundle, replay, *options)
        machine = start_machine(stack, url, tmp_path / "a", "--threads", 1, "--exit-when-done")
        wait_for_status(url, lambda status: status.samples_per_second > 0)
        mount.rename(tmp_path / "unmounted")
        block.unlink()
        wait_until(lambda: len(list_events(replay, "interval_assigned")) > 1)
        wait_for_status(url, lambda x: "cannot read" in (x.reason or "") or machine.poll())
        (tmp_path / "unmounted").rename(mount)
        assert machine.wait() == 0
        assert json.loads(coordinator.stdout.read())["verdict"] == "complete"


def test_an_overflow_on_a_ring_is_a_mismatch(bundle, tmp_path):
    status = Status(state="failed", exit_code=3, reason="overflow at step 5: deltas", saved_step=4)
    options = {"parallel_interval_count": 1, "run_cluster": lambda _: status}
    result = replay_bundle(bundle, tmp_path / "replay", **options)
    assert (result.verdict, result.first_differing_step) == ("mismatch", 5)
    assert replay_result.read_replay_result(tmp_path / "replay")[0] == result


def test_an_unreadable_result_is_not_replaced(bundle, tmp_path, monkeypatch):
    def raise_io_error(_):
        raise OSError(errno.EIO, "Input/output error")

    run = load_run_settings(bundle, RunOptions(), replay := tmp_path / "replay", replay_from_step=0)
    failed = Status(state="failed", exit_code=4, reason="step 5 differs", saved_step=4)
    expected = replay_result.conclude_replay(run, replay, failed)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="Input/output"):
        patch.setattr(replay_result, "read_regular_file", raise_io_error)
        replay_result.conclude_replay(run, replay, Status(state="stopped"))
    assert replay_result.read_replay_result(replay)[0] == expected
