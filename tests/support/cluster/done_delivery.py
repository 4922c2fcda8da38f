"""Helpers that cluster/test_done_delivery.py shares with other tests."""

from exactring.cluster import protocol
from exactring.storage.commit_record import MachineId
from exactring.system.version import VERSION

HELLO = protocol.Hello(
    version=VERSION,
    machine=MachineId("a", "disk"),
    worker_index=0,
    machine_worker_count=1,
    host="127.0.0.1",
    port=1,
    thread_count=1,
    computes=True,
    ring_size=0,
)
