"""The events of several coordinators in one bundle."""

import json

import pytest

from tests.faults import faults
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
