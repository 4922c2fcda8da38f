import pytest

from tests.faults.disks import list_events
from tests.faults.processes import PRODUCT
from tests.faults.workloads import Workload
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

# As behind a NAT without hairpinning, a machine cannot connect to the address that it advertises.
NO_HAIRPIN_PRODUCT = """
import sys
from exactring.cli.main import main
from exactring.transport.connection import Connection

def connect(self, address, real_connect=Connection.connect):
    if sys.argv[sys.argv.index("--listen") + 1].startswith(f"{address[0]}:"):
        raise ConnectionRefusedError
    real_connect(self, address)

Connection.connect = connect
main()
"""


def test_joiner_that_cannot_reach_its_own_address_stops_nothing(start_cluster):
    cluster = start_cluster(machine_count=3)
    generation_count = len(list_events(cluster, "generation_started"))
    cluster.product_command = PRODUCT[0], "-c", NO_HAIRPIN_PRODUCT
    cluster.start_hosts("machine-3", options=("--workers", 2))
    [event, *_] = wait_until(lambda: list_events(cluster, "quarantined"))
    assert event["machine"] == "machine-3" and "its own workers" in event["reason"]
    assert len(list_events(cluster, "generation_started")) == generation_count
    cluster.kill_hosts("machine-3")
    cluster.finish()


def test_joiner_passes_its_probation_with_more_records_than_a_float_can_index(start_cluster):
    cluster = start_cluster(Workload(record_count=2**54), machine_count=2)
    cluster.start_hosts("machine-2")
    cluster.finish()
    assert list_events(cluster, "quarantined") == []
