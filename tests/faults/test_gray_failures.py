"""Machines that fail in mid-run but keep their connections: who is blamed, and progress."""

import contextlib
import resource
import signal
import threading
import time

import pytest

from tests.faults import faults
from tests.faults.disks import list_events
from tests.faults.planted_bugs import build_command
from tests.faults.processes import PRODUCT
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.scenario import FAILURE_TIMEOUT_S
from tests.faults.workloads import Workload
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

FAULTY_MACHINE = "machine-1"


def wait_for_quarantine(cluster, expected_reason, count=1):
    """Wait for count quarantines of FAULTY_MACHINE, the last with expected_reason, and progress."""
    wait_until(lambda: len(list_events(cluster, "quarantined")) >= count)
    assert expected_reason in list_events(cluster, "quarantined")[count - 1]["reason"]
    cluster.wait_for_progress(machine_count=len(cluster.machines) - 1)


def finish_and_check_blame(cluster):
    cluster.finish()
    assert {event["machine"] for event in list_events(cluster, "quarantined")} == {FAULTY_MACHINE}


def assert_quarantine_is_outlasted(cluster):
    """FAULTY_MACHINE causes no generation, also after the end of its first quarantine."""
    generation_count = len(list_events(cluster, "generation_started"))
    event = list_events(cluster, "quarantined")[0]
    time.sleep(max(0, event["time"] + event["duration_s"] - time.time()) + 2 * FAILURE_TIMEOUT_S)
    assert FAULTY_MACHINE in cluster.wait_for_status()["slow_machines"]
    assert len(list_events(cluster, "generation_started")) == generation_count


def restart_machine(cluster, machine):
    cluster.kill_hosts(machine)
    cluster.start_hosts(machine)


@contextlib.contextmanager
def run_one_tenth_of_the_time(cluster, machines):
    is_done = threading.Event()

    def send_signals():
        while not is_done.wait(0.05):
            for signal_number, delay_s in ((signal.SIGSTOP, 0.45), (signal.SIGCONT, 0)):
                for machine in machines:
                    cluster.processes[machine].send_signal(signal_number)
                time.sleep(delay_s)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


@pytest.mark.parametrize(
    ("failpoint", "action", "expected_reason"),
    [
        ("step.before_commit", "block", "training thread is blocked"),
        ("ring.update", "block", "training thread is blocked"),
        ("data.read", "block", ""),
        ("step.before_commit", "error", "failed with OSError"),
    ],
)
@repeat_with_recomputation()
def test_thread_blocks_or_fails_in_mid_run(start_cluster, failpoint, action, expected_reason):
    cluster = start_cluster(thread_count=2)
    cluster.arm_failpoint(f"{failpoint}@{FAULTY_MACHINE}", action)
    if action == "block":
        cluster.wait_for_status(quarantined_machines=[FAULTY_MACHINE])
    wait_for_quarantine(cluster, expected_reason)
    cluster.disarm_failpoint(f"{failpoint}@{FAULTY_MACHINE}")
    finish_and_check_blame(cluster)


def test_dataset_blocks_on_open_when_all_machines_start(start_cluster):
    cluster = start_cluster()
    cluster.kill_hosts(*cluster.hosts)
    cluster.arm_failpoint(f"data.open@{FAULTY_MACHINE}", "block")
    cluster.start_hosts(*cluster.hosts)
    wait_for_quarantine(cluster, "")
    cluster.disarm_failpoint(f"data.open@{FAULTY_MACHINE}")
    finish_and_check_blame(cluster)


def test_stop_returns_when_every_training_thread_is_blocked(start_cluster):
    cluster = start_cluster(machine_count=3)
    cluster.arm_failpoint("step.before_commit", "block")
    status = cluster.wait_for_status(state="paused")
    assert "blocked" in status["reason"] and status["samples_per_second"] == 0
    cluster.stop()
    cluster.check_promises()


@repeat_with_recomputation()
def test_machine_that_omits_a_frame_is_blamed(start_cluster):
    cluster = start_cluster()
    cluster.kill_hosts(FAULTY_MACHINE)
    cluster.product_command = build_command("omitted-frame")
    cluster.start_hosts(FAULTY_MACHINE)
    wait_until(lambda: list_events(cluster, "quarantined"))
    assert {event["machine"] for event in list_events(cluster, "stalled")} == {FAULTY_MACHINE}
    cluster.kill_hosts(FAULTY_MACHINE)
    finish_and_check_blame(cluster)


@pytest.mark.parametrize("limit", ["descriptors", "memory"])
def test_machine_reaches_a_resource_limit_in_mid_run(start_cluster, limit):
    cluster = start_cluster(Workload(cardinalities=(50, 100_000)), machine_count=5)
    kind = resource.RLIMIT_NOFILE if limit == "descriptors" else resource.RLIMIT_AS
    for pid in cluster.processes[FAULTY_MACHINE].list_pids():
        resource.prlimit(pid, kind, (3, resource.prlimit(pid, kind)[1]))
    cluster.kill_hosts("machine-3")  # the next generation needs new links and more memory
    cluster.wait_for_sustained_progress(machine_count=3)
    assert {event["machine"] for event in list_events(cluster, "quarantined")} <= {FAULTY_MACHINE}
    restart_machine(cluster, FAULTY_MACHINE)
    cluster.finish()


def test_machine_in_a_crash_loop_does_not_keep_the_job_from_starting(start_cluster):
    cluster = start_cluster()
    cluster.kill_hosts(*cluster.hosts)
    cluster.product_command = build_command("no-threads")
    cluster.start_hosts(FAULTY_MACHINE)
    cluster.product_command = PRODUCT
    cluster.start_hosts(*sorted(set(cluster.hosts) - {FAULTY_MACHINE}))
    wait_for_quarantine(cluster, "was lost")
    cluster.wait_for_sustained_progress(machine_count=3)
    cluster.kill_hosts(FAULTY_MACHINE)
    finish_and_check_blame(cluster)


def test_machine_whose_port_refuses_is_blamed_instead_of_its_peers(start_cluster):
    cluster = start_cluster(min_workers=3)
    cluster.kill_hosts(*cluster.hosts)
    cluster.start_hosts(
        FAULTY_MACHINE, options=("--advertise", cluster.network.get_address("no-listener"))
    )
    cluster.start_hosts("coordinator-0", "machine-0", "machine-2", "machine-3")
    wait_for_quarantine(cluster, "")
    restart_machine(cluster, FAULTY_MACHINE)
    finish_and_check_blame(cluster)


@repeat_with_recomputation()
def test_machine_that_runs_a_tenth_of_the_time_stays_out_until_it_recovers(start_cluster):
    cluster = start_cluster()
    with run_one_tenth_of_the_time(cluster, [FAULTY_MACHINE]):
        wait_for_quarantine(cluster, "of the time")
        assert_quarantine_is_outlasted(cluster)
    finish_and_check_blame(cluster)


@pytest.mark.parametrize(
    ("slow_count", "min_workers"), [(1, 3), (3, 1)], ids=["it-is-needed", "all-are-slow"]
)
def test_slow_machines_are_kept(start_cluster, slow_count, min_workers):
    cluster = start_cluster(machine_count=3, min_workers=min_workers)
    with run_one_tenth_of_the_time(cluster, cluster.machines[:slow_count]):
        time.sleep(4 * FAILURE_TIMEOUT_S)
        status = cluster.wait_for_progress(machine_count=3)
        assert slow_count > 1 or "machine-0" in status["slow_machines"]
    cluster.finish()
    assert not list_events(cluster, "quarantined")


@pytest.mark.parametrize("is_disk_wiped", [True, pytest.param(False, marks=pytest.mark.scale)])
def test_machine_with_a_capped_link_is_evicted_for_twice_as_long_each_time(
    start_cluster, is_disk_wiped
):
    cluster = start_cluster(Workload(hidden_sizes=(512, 512)), is_isolated=True)
    with cluster.network.cap_link(FAULTY_MACHINE, "4mbit"):
        wait_for_quarantine(cluster, "its links delay the job")
        wait_for_quarantine(cluster, "its links delay the job", count=2)
        first, second = (event["duration_s"] for event in list_events(cluster, "quarantined"))
        assert second >= 2 * first >= 20 * FAILURE_TIMEOUT_S
    if is_disk_wiped:  # the documented way to end a quarantine early
        with faults.crash_hosts(cluster, FAULTY_MACHINE):
            faults.wipe_disk(cluster, FAULTY_MACHINE)
    finish_and_check_blame(cluster)
