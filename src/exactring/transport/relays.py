"""Connections that pass through a third worker, because the direct link is broken.

The relay copies bytes between two sockets, so TLS still runs from end to end.
"""

import select
import socket
import threading
from collections.abc import Iterable, Mapping

Address = tuple[str, int]

_BUFFER_BYTES = 256 << 10


class RelayTable:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._relays: Mapping[Address, Address] = {}
        self._allowed_targets: frozenset[Address] = frozenset()

    def set_routes(self, relays: Mapping[Address, Address], targets: Iterable[Address]) -> None:
        """Reach each key of relays through its value, and relay for others only to targets."""
        with self._changed:
            self._relays, self._allowed_targets = relays, frozenset(targets)
            self._changed.notify_all()

    def get_relay(self, target: Address) -> Address | None:
        return self._relays.get(target)

    def find_allowed_target(self, name: bytes, timeout_s: float) -> Address | None:
        """Return the target that encode_address calls name. A dialer may get its plan first."""
        with self._changed:
            return self._changed.wait_for(
                lambda: next((t for t in self._allowed_targets if encode_address(t) == name), None),
                timeout_s,
            )


# Like the kernel's routing table, it applies to every connection that this process dials.
RELAY_TABLE = RelayTable()


def encode_address(address: Address) -> bytes:
    return f"{address[0]}:{address[1]}".encode()


def forward_bytes(left: socket.socket, right: socket.socket) -> None:
    """Copy in both directions until one end closes. The two ends take turns at sending."""
    ends = {left.fileno(): (left, right), right.fileno(): (right, left)}
    poller, buffer = select.poll(), memoryview(bytearray(_BUFFER_BYTES))
    for descriptor in ends:
        poller.register(descriptor, select.POLLIN)
    while True:
        for descriptor, _ in poller.poll():
            source, target = ends[descriptor]
            if not (byte_count := source.recv_into(buffer)):
                return
            target.sendall(buffer[:byte_count])
