"""Real coordinators and workers that must resign, continue or exit."""

import shutil
import subprocess
import sys
from contextlib import ExitStack, closing

import httpx
import psutil
import pytest

from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    count_terms,
    list_events,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.machine_records import has_recorded_end
from tests.support.proxies import TcpProxy
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def start_two_coordinators(stack, directory, step_count, *options):
    """Return the process and the URL of the leader, and then of the follower."""
    job = write_job_file(directory / "job.toml", steps=step_count)
    options += "--store", f"sqlite://{directory}/store.sqlite", "--failure-timeout", 2
    leader = start_coordinator(stack, job, directory / "leader", *options)
    wait_until(lambda: count_terms(directory / "leader"))
    return leader, start_coordinator(stack, job, directory / "follower", *options)


def find_leader_index(directory):
    saves = [list_events(directory / name, "saved") for name in ("leader", "follower")]
    return max((0, 1), key=lambda index: saves[index][-1]["time"] if saves[index] else 0)


@pytest.mark.parametrize("is_finished", [False, True])
def test_leader_gives_way_to_a_follower_that_the_needed_machines_reach(
    tmp_path, stack, is_finished
):
    step_count = 12 if is_finished else ENDLESS_STEP_COUNT
    urls = [
        url for _, url in start_two_coordinators(stack, tmp_path, step_count, "--min-workers", 3)
    ]
    proxies = [stack.enter_context(closing(TcpProxy(url))) for url in urls]
    for name in "abc":
        routes = [proxy.url for proxy in proxies] if is_finished or name == "a" else urls
        start_machine(stack, ",".join(routes), tmp_path / name, "--threads", 1)
    state = "finished" if is_finished else "running"
    wait_for_status(urls[0], lambda status: status.state == state and status.saved_step)
    index = find_leader_index(tmp_path)
    directory = tmp_path / ("follower", "leader")[index]
    term_count = count_terms(directory)
    proxies[index].close()
    wait_until(lambda: count_terms(directory) > term_count, 60)
    if is_finished:
        wait_for_status(urls[1 - index], lambda status: status.state == "finished")
        run_command("export", urls[1 - index], "--output", tmp_path / "bundle")
    else:
        wait_for_progress(urls[1 - index])


def test_follower_exits_although_the_leader_dies_at_the_end(tmp_path, stack):
    processes, urls = zip(
        *start_two_coordinators(stack, tmp_path, 12, "--exit-when-done"), strict=True
    )
    for name in "ab":
        start_machine(stack, ",".join(urls), tmp_path / name, "--threads", 1, "--exit-when-done")
    wait_until(lambda: has_recorded_end(tmp_path / "a"), 900, interval_s=0.001)
    processes[index := find_leader_index(tmp_path)].kill()
    assert processes[1 - index].wait(60) == 0


def test_clone_of_a_machine_is_reported_and_disconnects_nobody(tmp_path, stack):
    job = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)
    _, url = start_coordinator(stack, job, tmp_path / "coordinator")
    start_machine(stack, url, tmp_path / "a", "--threads", 1)
    wait_for_status(url, lambda status: status.machine_count == 1)
    shutil.copytree(tmp_path / "a", tmp_path / "clone" / "a")
    start_machine(stack, url, tmp_path / "b", "--threads", 1)
    wait_for_progress(url)
    start_machine(stack, url, tmp_path / "clone" / "a", "--threads", 1)
    with httpx.Client(base_url=url, trust_env=False, timeout=60) as client:
        wait_until(lambda: "name a is taken" in client.get("/v1/status").text, 60, 0.1)
    wait_for_progress(url)


def test_worker_that_missed_the_end_learns_of_it_from_a_peer(tmp_path, stack):
    job = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)
    options = "--exit-when-done", "--failure-timeout", 2
    coordinator, url = start_coordinator(stack, job, tmp_path / "run-1", *options)
    for name in "ab":
        start_machine(stack, url, tmp_path / name, "--threads", 1)
    with closing(TcpProxy(url)) as proxy:
        worker = start_machine(stack, proxy.url, tmp_path / "c", "--threads", 1, "--exit-when-done")
        wait_for_status(url, lambda status: (status.state, status.machine_count) == ("running", 3))
        wait_for_progress(url)
    run_command("stop", url)
    assert worker.wait(60) == 0
    coordinator.wait()
    # The same disk and peers must not end a worker that starts before the next job's coordinator.
    worker = start_machine(stack, url, tmp_path / "c", "--threads", 1, "--exit-when-done")
    wait_until(psutil.Process(worker.pid).children)
    with pytest.raises(subprocess.TimeoutExpired):
        worker.wait(1.5 * DEFAULT_FAILURE_TIMEOUT_S)


def test_machine_exits_although_one_of_its_workers_missed_the_end(tmp_path, stack):
    job = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)
    options = "--exit-when-done", "--failure-timeout", 2
    coordinator, url = start_coordinator(stack, job, tmp_path / "run", *options)
    options = "--threads", 1, "--workers", 2, "--exit-when-done"
    machines = [start_machine(stack, url, tmp_path / name, *options) for name in "ab"]
    wait_for_status(url, lambda status: status.worker_count == 4 and status.saved_step)
    (supervisor := psutil.Process(machines[0].pid)).suspend()  # so that the restart is too late
    supervisor.children()[-1].kill()
    run_command("stop", url)
    coordinator.wait()
    supervisor.resume()
    assert [machine.wait(90) for machine in machines] == [0, 0]


def test_worker_that_starts_after_the_end_exits_at_its_deadline(
    tmp_path, stack, monkeypatch, capfd
):
    job = write_job_file(tmp_path / "job.toml")
    coordinator, url = start_coordinator(stack, job, tmp_path / "coordinator", "--exit-when-done")
    for name in "ab":
        start_machine(stack, url, tmp_path / name, "--threads", 1, "--exit-when-done")
    coordinator.wait()
    program = (
        "from exactring.cli.main import main; from exactring.cluster.machine import lifecycle;"
        "lifecycle.COORDINATOR_TIMEOUT_S, lifecycle.COORDINATOR_TIMEOUT_FACTOR = 2, 0; main()"
    )
    monkeypatch.setattr("tests.support.commands.COMMAND", [sys.executable, "-c", program])
    assert start_machine(stack, url, tmp_path / "c", "--exit-when-done").wait(60) == 1
    assert "no coordinator has answered for" in capfd.readouterr().err
