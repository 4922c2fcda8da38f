"""Loopback ports for servers that cannot bind port 0 and report the result."""

import itertools
import secrets
import socket
from collections import deque

_PORTS = range(20_000, 32_000)  # below the ephemeral range, so no outgoing connection takes one
_MAX_RESERVATION_COUNT = 128
_candidate_ports = itertools.cycle(secrets.SystemRandom().sample(_PORTS, len(_PORTS)))
_reservations = deque()


def find_free_ports(port_count):
    """A TCP port is unbound while its server is down, so its UDP twin keeps other tests away."""
    ports = []
    while len(_reservations) > _MAX_RESERVATION_COUNT:
        _reservations.popleft().close()
    while len(ports) < port_count:
        address = "127.0.0.1", next(_candidate_ports)
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            reservation.bind(address)
            socket.create_server(address).close()
        except OSError:
            reservation.close()
        else:
            _reservations.append(reservation)
            ports.append(address[1])
    return ports
