"""Loopback ports for servers that cannot bind port 0 and report the result."""

import itertools
import os
import secrets
import socket
from contextlib import suppress


def _list_own_ports():
    """Each xdist worker has its own, because a port is unbound until its server starts."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    ports = range(20_000 + worker_index, 32_000, worker_count)
    return secrets.SystemRandom().sample(ports, len(ports))


_candidate_ports = itertools.cycle(_list_own_ports())


def find_free_ports(port_count):
    """Return ports below the ephemeral range, where no outgoing connection can take them."""
    ports = set()
    while len(ports) < port_count:
        port = next(_candidate_ports)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.add(port)
    return list(ports)
