"""Loopback ports for servers that cannot bind port 0 and report the result."""

import secrets
import socket
from contextlib import suppress


def find_free_ports(port_count):
    """Return ports below the ephemeral range, where no outgoing connection can take them."""
    ports = set()
    while len(ports) < port_count:
        port = 20_000 + secrets.randbelow(12_000)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.add(port)
    return list(ports)
