"""How the coordinator of a parallel replay ends, and what it refuses. Tests act as its machines."""

import http.client
import subprocess
from contextlib import closing

import pytest

from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import REPORT_PATH, MachineReport, Snapshot, TaskReport
from exactring.saved_state.bundle import Bundle
from exactring.storage.commit_record import MachineId
from tests.support.commands import start_command, wait_for_status
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until


@pytest.fixture
def coordinator(loan_run, tmp_path):
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    options = "--listen", address, "--parallel-intervals", 3, "--failure-timeout", 4
    arguments = loan_run.bundle, "--run-dir", tmp_path / "replay", "--exit-when-done", *options
    with start_command("coordinator", *arguments) as process:
        wait_for_status(url := f"http://{address}", lambda _: True)
        yield process, url


def send_report(url, name, tasks=()):
    fields = {"worker_count": 1, "thread_count": 64, "memory_bytes": 1 << 40, "tasks": list(tasks)}
    return IntervalClient(url).send_report(MachineReport(machine=MachineId(name, name), **fields))


def test_sigterm_does_not_tell_the_machines_that_the_replay_is_done(coordinator):
    process, url = coordinator
    tasks = [TaskReport(item.task) for item in send_report(url, "a").assignments]
    process.terminate()
    wait_until(lambda: send_report(url, "a", tasks).is_stopping)
    assert not send_report(url, "a").is_done
    assert process.wait(120) == 1


def test_a_paused_machine_still_learns_of_the_end(coordinator, loan_run):
    (process, url), bundle = coordinator, Bundle(loan_run.bundle)
    tasks = [item.task for item in send_report(url, "paused").assignments]
    wait_for_status(url, lambda status: status.machine_count == 0)
    reports = [
        TaskReport(
            task, task.stop_step, Snapshot(task.stop_step, bundle.read_manifest(task.stop_step))
        )
        for task in tasks
    ]
    assert send_report(url, "healthy", reports).is_done
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(2)
    assert send_report(url, "paused").is_done
    assert process.wait(120) == 0


@pytest.mark.slow
def test_bad_data_on_two_machines_fails_the_replay(coordinator, tmp_path):
    process, url = coordinator
    for name in "ab":
        assert process.poll() is None
        options = "--data-dir", tmp_path / name, "--machine", name, "--data", tmp_path
        with start_command("worker", "--coordinator", url, *options) as worker:
            assert worker.wait(120) == 2
    assert process.wait(60) == 2


@pytest.mark.parametrize(
    ("method", "path", "headers", "expected"),
    [
        ("GET", "/v1/status", {"Sec-Fetch-Site": "none"}, 200),  # from a browser's address bar
        ("GET", "/v1/status", {"Sec-Fetch-Site": "cross-site"}, 403),
        ("GET", "/v1/status", {"Referer": "http://page.example/"}, 403),
        ("POST", REPORT_PATH, {"Content-Encoding": "gzip"}, 400),
    ],
)
def test_requests_from_pages_and_broken_bodies_are_refused(
    coordinator, method, path, headers, expected
):
    with closing(http.client.HTTPConnection(coordinator[1].removeprefix("http://"))) as connection:
        connection.request(method, path, b"not gzip" if method == "POST" else None, headers)
        assert connection.getresponse().status == expected
