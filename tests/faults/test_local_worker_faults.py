"""One worker of a machine is killed or paused while it relays weights and fetches rows."""

import signal

import pytest

from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.workloads import Workload
from tests.support.faults.failpoints import trigger_failpoint

pytestmark = pytest.mark.slow
# A high rate changes compute weights in every step, so a stale one changes the ledger.
# With more than MAX_BROADCAST_KEY_COUNT keys a step, five or six workers fetch their rows.
WORKLOAD = Workload(
    batch_size=420, cardinalities=(50,) * 8 + (4200,) * 2, optimizer="learning_rate = 0.01"
)


@pytest.mark.parametrize("action", ["kill", "pause"])
@repeat_with_recomputation()
def test_one_worker_fails_while_the_others_of_its_machine_continue(start_cluster, action):
    """A paused worker resumes in the middle of its step, after the others have moved on."""
    cluster = start_cluster(
        WORKLOAD, machine_count=3, workers_per_machine=2, options=("--replicas", 2)
    )
    for failpoint in [
        "recovery.connect@machine-1.0",
        "recovery.connect@machine-1.1",
        "ring.update@machine-1.1",
        "ring.gather@machine-1.0",
        "ring.sparse@machine-1.1",
    ]:
        cluster.arm_failpoint(failpoint, action)
        if failpoint.startswith("recovery.connect"):  # it runs only when a generation starts
            trigger_failpoint(cluster, "step.before_commit@machine-0.0")
        cluster.wait_for_failpoint(failpoint)
        cluster.wait_for_progress()
        cluster.signal_hosts(signal.SIGCONT, ["machine-1"])
        cluster.wait_for_all_machines()
    cluster.finish()
