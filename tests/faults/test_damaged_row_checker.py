"""A failed row check names no suspect, although its cause may last as long as one process."""

import pytest

from tests.faults.planted_bugs import build_command
from tests.support.faults.constant_tables import count_failed_checks, finish_after_flip
from tests.support.waiting import wait_until


@pytest.mark.slow
def test_damaged_row_checker_fails_only_one_check(start_cluster):
    cluster = start_cluster(machine_count=2)
    cluster.product_command = build_command("damaged-row-checker-once")
    cluster.start_hosts("machine-2")
    wait_until(lambda: count_failed_checks(cluster), 120)
    finish_after_flip(cluster)
    assert count_failed_checks(cluster) == 1
