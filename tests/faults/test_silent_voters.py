"""A paused voter does not stop the archive steps until the failure timeout."""

import pytest

from tests.faults import faults

pytestmark = pytest.mark.slow


def test_archives_are_published_without_a_paused_voter(start_cluster):
    options = "--archive-interval", 5, "--failure-timeout", 40
    cluster = start_cluster(machine_count=3, options=options)
    with faults.pause_hosts(cluster, "machine-1"):
        cluster.wait_for_progress(machine_count=2, missing_machines=[])
    cluster.finish()
