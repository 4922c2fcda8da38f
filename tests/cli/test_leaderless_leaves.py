"""Machines that restart and leave between two jobs, while no coordinator runs."""

import signal
import sys
import time

import psutil
import pytest

from exactring.cluster.machine.handover.leaderless_handover import has_vote
from exactring.cluster.machine.leave import HANDOVER_TIMEOUT_S
from exactring.cluster.machine.peer_registry import read_peers
from exactring.storage.directories.history import HistoryStore
from tests.support import commands
from tests.support.cli.leaderless_leaves import terminate_machines
from tests.support.cli.run_switching import TIMEOUT_S, weeks  # noqa: F401
from tests.support.commands import wait_for_status, write_job_file
from tests.support.machine_records import has_recorded_end
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

EARLY_SIGTERM_PROGRAM = (
    "import signal; from exactring.cli.main import main;signal.raise_signal(signal.SIGTERM); main()"
)


@pytest.fixture
def cluster(tmp_path, weeks):  # noqa: F811
    """Only a and b have the first run, and all four know each other from the second."""
    machines = weeks.start_machines()
    weeks.run_week(write_job_file(tmp_path / "1.toml"), "first")
    with weeks.start_week(
        write_job_file(tmp_path / "2.toml", seed=2), "second", "--min-workers", 4
    ) as coordinator:
        machines += weeks.start_machines(names="cd")
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        disk_ids = {HistoryStore(tmp_path / name).read_disk_id() for name in "abcd"}

        def count_known_peers(name):
            return sum(p.machine.disk_id in disk_ids for p in read_peers(tmp_path / name).machines)

        wait_until(lambda: all(count_known_peers(name) == 3 for name in "abcd"), TIMEOUT_S)
        coordinator.terminate()
        coordinator.wait(TIMEOUT_S)
    return weeks, machines


def test_machines_with_new_addresses_take_the_handover(tmp_path, cluster):
    jobs, machines = cluster
    ports = find_free_ports(2)
    for name, machine, port in zip("cd", machines[2:], ports, strict=True):
        terminate_machines([machine], 6)
        jobs.start_machines("--listen", f"127.0.0.1:{port}", names=name)

    def has_new_addresses(name):
        return {peer.address[1] for peer in read_peers(tmp_path / name).machines} >= set(ports)

    wait_until(lambda: all(map(has_new_addresses, "ab")), TIMEOUT_S)
    terminate_machines(machines[:2], 6)  # they keep their votes
    for name in "cd":
        assert list((tmp_path / name).glob("runs/*/checkpoints/step-*12/*.chunks"))


@pytest.mark.parametrize("group_size", [1, 4])
def test_shutdown_without_a_coordinator_exits_with_6_without_waiting(cluster, group_size):
    machines = cluster[1]
    for start in range(0, len(machines), group_size):
        started_at_s = time.monotonic()
        terminate_machines(machines[start : start + group_size], 6)
        assert time.monotonic() - started_at_s < HANDOVER_TIMEOUT_S


def test_machine_that_starts_after_a_shutdown_exits_with_6_without_waiting(
    tmp_path,
    capfd,
    weeks,  # noqa: F811
    monkeypatch,
):
    machines = weeks.start_machines(names="abc")
    weeks.run_week(write_job_file(tmp_path / "1.toml"), "first", "--min-workers", 3)
    for machine in machines:
        machine.kill()
    monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", EARLY_SIGTERM_PROGRAM])
    assert weeks.start_machines(names="a")[0].wait(HANDOVER_TIMEOUT_S) == 6
    assert (
        f"keep {tmp_path / 'a'}, because it was not handed over: no remaining machine has "
        "confirmed the ledger of the current run, step 12 of the current run"
    ) in capfd.readouterr().err


def test_machine_that_gets_sigterm_during_its_start_asks_the_coordinator(
    tmp_path,
    weeks,  # noqa: F811
    monkeypatch,
):
    machines = weeks.start_machines()
    with weeks.start_week(write_job_file(tmp_path / "1.toml"), "first"):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        for machine in machines:
            machine.kill()
        wait_for_status(weeks.url, lambda status: len(status.missing_machines) == 2)
        weeks.start_machines(names="cd")
        wait_until(lambda: all(read_peers(tmp_path / name).machines for name in "cd"), TIMEOUT_S)
        monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", EARLY_SIGTERM_PROGRAM])
        assert weeks.start_machines(names="a")[0].wait(TIMEOUT_S) == 0
    for name in "cd":
        assert list((tmp_path / name).glob("checkpoints/step-*12/*.chunks"))


@pytest.mark.parametrize("coordinator_signal", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_machines_are_not_released_beside_replacements_that_no_leader_has_seen(
    tmp_path,
    weeks,  # noqa: F811
    coordinator_signal,
):
    machines = weeks.start_machines("--threads", 1)
    job = write_job_file(tmp_path / "1.toml", commands.ENDLESS_STEP_COUNT)
    with weeks.start_week(job, "first") as coordinator:
        commands.wait_for_progress(weeks.url)
        coordinator.send_signal(coordinator_signal)
        if coordinator_signal != signal.SIGSTOP:
            coordinator.wait(TIMEOUT_S)
        weeks.start_machines(names="cd")
        wait_until(lambda: len(list(tmp_path.glob("[cd]/history/state.json"))) == 2, TIMEOUT_S)
        for machine in machines:
            machine.terminate()
        assert [machine.wait(TIMEOUT_S) for machine in machines] == [6, 6]


def test_shutdown_after_a_recomputation_of_a_stopped_job_does_not_wait(tmp_path, weeks):  # noqa: F811
    machines = weeks.start_machines("--threads", 1)
    job = write_job_file(tmp_path / "1.toml", commands.ENDLESS_STEP_COUNT)
    with weeks.start_week(job, "first") as coordinator:
        commands.wait_for_progress(weeks.url)
        step = commands.run_json_command("stop", weeks.url)["saved_step"]
        wait_until(lambda: all(has_recorded_end(tmp_path / name) for name in "ab"), TIMEOUT_S)
        for path in tmp_path.glob(f"[ab]/checkpoints/step-{step:09d}/*.chunks"):
            path.unlink()
        commands.run_command("export", weeks.url, "--output", tmp_path / "bundle")
        machines += weeks.start_machines("--threads", 1, names="c")
        wait_until(
            lambda: all(len(read_peers(tmp_path / n).machines) == 2 for n in "abc"), TIMEOUT_S
        )
        wait_until(lambda: has_vote(tmp_path / "c"), TIMEOUT_S)  # with an empty disk, it exits 0
        terminate_machines([coordinator], 0)
    started_at_s = time.monotonic()
    terminate_machines(machines, 6)
    assert time.monotonic() - started_at_s < HANDOVER_TIMEOUT_S


def test_machine_whose_worker_is_killed_without_a_leader_exits_with_6(tmp_path, weeks):  # noqa: F811
    machines = weeks.start_machines("--workers", 1, "--threads", 1)
    job = write_job_file(tmp_path / "1.toml", commands.ENDLESS_STEP_COUNT)
    with weeks.start_week(job, "first"):
        commands.wait_for_progress(weeks.url)
    [worker] = psutil.Process(machines[0].pid).children()
    worker.suspend()  # its supervisor kills it after SIGTERM
    for machine in machines:
        machine.terminate()
    assert [machine.wait(TIMEOUT_S) for machine in machines] == [6, 6]
