"""A worker that is suspected in each phase of a step and returns, and faults in a patch or switch.

The failure timeout is so long that only a suspicion lets the steps go on. A paused worker keeps its
connections, so it wakes up in its old attempt, and sends that attempt's frames.
"""

import signal

import pytest

from tests.faults import faults
from tests.faults.disks import list_events
from tests.faults.planted_bugs import build_command
from tests.support.commands import wait_for_status
from tests.support.faults.failpoints import trigger_failpoint
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

OPTIONS = ("--failure-timeout", 20)
STEP_PHASES = ["sparse", "reduce", "replicate", "update", "gather", "summary", "result"]


@pytest.fixture
def recompute_options():
    return ()


def wait_for_generation(cluster, machine_count):
    """Wait until the newest generation has machine_count machines, and has finished a step."""

    def is_training():
        started = list_events(cluster, "generation_started")[-1]
        resumed = list_events(cluster, "training_resumed")[-1]
        return started["machine_count"] == machine_count and resumed["time"] >= started["time"]

    wait_until(is_training)


def start_with_fixed_suspicion_timeout(start_cluster):
    cluster = start_cluster(machine_count=5, options=OPTIONS)
    cluster.kill_hosts("coordinator-0")
    cluster.product_command = build_command("fixed-suspicion-timeout")
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_all_machines()
    return cluster


def finish_from_memory(cluster):
    cluster.finish()
    sources = [event["source"] for event in list_events(cluster, "generation_started")]
    assert set(sources[sources.index("memory") :]) == {"memory"}


@pytest.mark.parametrize("machine", ["machine-0", "machine-2", "machine-4"])
@pytest.mark.parametrize(
    "failpoints",
    [
        [f"ring.{phase}" for phase in STEP_PHASES[:4]],
        [*(f"ring.{phase}" for phase in STEP_PHASES[4:]), "step.before_commit"],
    ],
    ids=["early", "late"],
)
def test_suspect_returns_with_old_frames(start_cluster, machine, failpoints):
    """Ranks 0 and 4 are roots of summary trees, so their pause delivers a result only in part."""
    cluster = start_with_fixed_suspicion_timeout(start_cluster)
    for failpoint in failpoints:
        trigger_failpoint(cluster, f"{failpoint}@{machine}", "pause")
        wait_for_generation(cluster, 4)
        cluster.signal_hosts(signal.SIGCONT, [machine])
        wait_for_generation(cluster, 5)
    finish_from_memory(cluster)
    suspicions = [e for e in list_events(cluster, "suspected") if machine in e["machines"]]
    assert len(suspicions) >= len(failpoints) and not list_events(cluster, "quarantined")


@pytest.mark.parametrize("is_switch", [False, True], ids=["patch", "switch"])
def test_suspect_of_a_first_step_returns_with_old_frames(start_cluster, is_switch):
    """Rank 0 is paused in each phase of a repeated step, or of the first step after a switch."""
    cluster = start_with_fixed_suspicion_timeout(start_cluster)
    for phase in STEP_PHASES:
        if is_switch:
            cluster.signal_hosts(signal.SIGSTOP, ["machine-1"])
            wait_for_generation(cluster, 4)
        cluster.arm_failpoint("recovery.report@machine-3", "block")
        cluster.signal_hosts(signal.SIGCONT if is_switch else signal.SIGSTOP, ["machine-1"])
        wait_until(lambda: list_events(cluster, "state_changed")[-1]["state"] == "recovering")
        cluster.arm_failpoint(f"ring.{phase}@machine-0", "pause")
        cluster.disarm_failpoint("recovery.report@machine-3")
        cluster.wait_for_failpoint(f"ring.{phase}@machine-0")
        wait_until(lambda: list_events(cluster, "suspected")[-1]["machines"] == ["machine-0"])
        wait_for_generation(cluster, 4 if is_switch else 3)
        cluster.signal_hosts(signal.SIGCONT, ["machine-0", "machine-1"])
        wait_for_generation(cluster, 5)
    finish_from_memory(cluster)
    suspicions = [e for e in list_events(cluster, "suspected") if "machine-0" in e["machines"]]
    assert len(suspicions) >= len(STEP_PHASES) and not list_events(cluster, "quarantined")


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("machine", ["machine-0", "machine-2"])
def test_member_fails_after_the_last_step_before_a_switch(start_cluster, action, machine):
    cluster = start_cluster(machine_count=4)
    cluster.arm_failpoint(f"switch.after_last_step@{machine}", action)
    cluster.start_hosts("machine-4")
    cluster.wait_for_failpoint(f"switch.after_last_step@{machine}")
    cluster.wait_for_progress()
    cluster.signal_hosts(signal.SIGCONT, [machine])
    finish_from_memory(cluster)


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize(
    "failpoint", ["recovery.report", "recovery.connect", "ring.reduce", "step.before_commit"]
)
def test_second_worker_fails_in_a_repeated_step(start_cluster, action, failpoint):
    cluster = start_cluster(machine_count=5)
    cluster.arm_failpoint("recovery.report@machine-3", "block")
    if failpoint == "recovery.report":
        cluster.arm_failpoint(f"{failpoint}@machine-0", action)
    cluster.kill_hosts("machine-1")
    cluster.wait_for_status(state="recovering")
    if failpoint != "recovery.report":
        cluster.arm_failpoint(f"{failpoint}@machine-0", action)
    cluster.disarm_failpoint("recovery.report@machine-3")
    cluster.wait_for_failpoint(f"{failpoint}@machine-0")
    cluster.wait_for_progress()
    cluster.signal_hosts(signal.SIGCONT, ["machine-0"])
    finish_from_memory(cluster)


def test_switch_is_possible_if_every_step_is_an_archive(start_cluster):
    cluster = start_cluster(machine_count=3, options=("--archive-interval", 1))
    cluster.start_hosts("machine-3")
    finish_from_memory(cluster)


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("is_leave", [False, True], ids=["join", "leave"])
def test_member_fails_at_each_phase_of_a_switch(start_cluster, action, is_leave):
    cluster = start_cluster(machine_count=5)
    failpoints = "switch.connect", "switch.before_report", "recovery.report", "recovery.connect"
    for index, failpoint in enumerate(failpoints):
        name, machine = f"{failpoint}@machine-{index}", f"machine-{4 + index}"
        if is_leave:
            cluster.arm_failpoint(name, action)
        cluster.signal_hosts(signal.SIGTERM, [machine])
        cluster.remove_terminated_machines(machine)
        if not is_leave:
            cluster.wait_for_all_machines()
            cluster.arm_failpoint(name, action)
        cluster.start_hosts(f"machine-{5 + index}")
        cluster.wait_for_failpoint(name)
        cluster.wait_for_progress()
        cluster.signal_hosts(signal.SIGCONT, [f"machine-{index}"])
        cluster.wait_for_all_machines()
    finish_from_memory(cluster)


def test_silent_leader_is_replaced_before_its_lease_ends_once_the_steps_wait(start_cluster):
    cluster = start_cluster(machine_count=4, coordinator_count=2)
    leader = faults.find_leader(cluster)
    [follower] = set(cluster.coordinators) - {leader}
    cluster.kill_hosts(follower)
    cluster.product_command = build_command("endless-lease")
    cluster.start_hosts(follower)
    wait_for_status(cluster.get_url(follower), lambda status: status.state == "running")
    cluster.wait_for_progress()  # meanwhile, the follower's probe gets an answer
    with faults.pause_hosts(cluster, leader, "machine-1"):
        cluster.wait_for_progress(machine_count=3)
    cluster.wait_for_all_machines()
    cluster.finish()
