"""Voters whose disks have no free block hand their votes over to new machines."""

import errno

import pytest

from tests.faults.disks import list_events
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def write_until_full(path):
    with path.open("ab", buffering=0) as file:
        for size in (1 << 20, 4096, 1):
            with pytest.raises(OSError) as raised:
                while True:
                    file.write(bytes(size))
            assert raised.value.errno == errno.ENOSPC


@pytest.mark.parametrize("leaving_count", [1, 3])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_voters_with_full_disks_hand_over_to_new_machines(start_cluster, is_stopped, leaving_count):
    cluster = start_cluster(machine_count=3, is_isolated=True, mounts_disks=True)
    voters = list(cluster.machines)
    if is_stopped:
        cluster.run_product("stop", cluster.urls)
        cluster.wait_for_status(state="stopped")

    def fill_disks():
        """A running job frees blocks when it deletes a save."""
        for voter in voters:
            write_until_full(cluster.get_directory(voter).with_name("filler"))
        return is_stopped or cluster.wait_for_status()["state"] == "paused"

    wait_until(fill_disks)
    cluster.start_hosts("machine-3", "machine-4", "machine-5")
    wait_until(lambda: len({e["machine"] for e in list_events(cluster, "quarantined")}) >= 2)
    leaving = voters[:leaving_count]
    for voter in leaving:
        cluster.processes[voter].leader.terminate()
    assert {cluster.processes.pop(voter).wait_for_exit() for voter in leaving} == {0}
    cluster.machines = cluster.machines[leaving_count:]
    step = cluster.find_highest_step()
    cluster.kill_hosts("coordinator-0")
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_step(step + 1)
