"""The events of several generations and coordinators."""

import json

import pytest

from tests.faults import faults
from tests.faults.disks import list_events
from tests.support.faults.failpoints import trigger_failpoint
from tests.support.waiting import wait_until


@pytest.mark.slow
def test_a_bundle_has_the_events_of_a_former_leader(start_cluster):
    cluster = start_cluster(machine_count=3, coordinator_count=3)
    cluster.wait_for_progress()
    former_leader = faults.find_leader(cluster)
    cluster.kill_hosts(former_leader)
    cluster.wait_for_progress()
    (info_path := cluster.get_directory(former_leader) / "cluster.json").unlink()
    cluster.start_hosts(former_leader)
    wait_until(info_path.exists, 60)  # it is written once the coordinator listens
    cluster.run_product("stop", cluster.urls)
    cluster.run_product("export", cluster.urls, "--output", cluster.directory / "bundle")
    lines = (cluster.directory / "bundle" / "events.jsonl").read_text().splitlines()
    assert len(set(lines)) == len(lines)
    assert [json.loads(line)["event"] for line in lines].count("term_started") >= 2
    cluster.stop()
    cluster.check_promises()


@pytest.mark.slow
@pytest.mark.parametrize("machine", ["machine-0", "machine-1"])
def test_each_saved_step_has_one_duration(start_cluster, machine):
    """The crash abandons a save. Rank 0 is on machine-0, which returns without any duration."""
    cluster = start_cluster(machine_count=2)
    cluster.wait_for_all_machines()
    for _ in range(2):
        trigger_failpoint(cluster, f"save.before_report@{machine}")
        cluster.wait_for_all_machines()
        cluster.wait_for_progress()
    cluster.finish()
    assert len(list_events(cluster, "generation_ended")) >= 2
    duration_count = 0
    for event in list_events(cluster, "saved"):
        duration_count += len(event["step_durations_s"])
        assert duration_count == event["step"]
