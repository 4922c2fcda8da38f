"""Length-prefixed frames on one TCP socket, with or without TLS."""

import contextlib
import ipaddress
import socket
import ssl
import struct
import threading

import numpy as np

from exactring.job.arrays import Bytes

Buffer = bytes | bytearray | memoryview | Bytes

_FRAME_LENGTH = struct.Struct("<Q")
_SEND_SLICE_BYTES = 1 << 20


class Connection:
    """A blocking connection. Transfers take turns, because an SSL object is not thread-safe."""

    def __init__(self, stream: socket.socket) -> None:
        self.socket = stream
        self._transfer_lock = threading.Lock()
        self._close_lock = threading.Lock()

    def send_frame(self, buffer: Buffer) -> None:
        view = memoryview(np.frombuffer(buffer, np.uint8).data)
        with self._transfer_lock:
            self.socket.sendall(_FRAME_LENGTH.pack(len(view)))
            # The timeout covers one sendall call, and a large frame may take longer than that.
            for start in range(0, len(view), _SEND_SLICE_BYTES):
                self.socket.sendall(view[start : start + _SEND_SLICE_BYTES])

    def receive_frame(self, max_bytes: int) -> memoryview:
        (byte_count,) = _FRAME_LENGTH.unpack(self.receive_bytes(_FRAME_LENGTH.size).data)
        if byte_count > max_bytes:
            raise ConnectionError(f"a frame of {byte_count} bytes exceeds max_bytes={max_bytes}")
        return self.receive_bytes(byte_count).data

    def receive_bytes(self, byte_count: int) -> Bytes:
        buffer = np.empty(byte_count, np.uint8)
        view, offset = buffer.data, 0
        with self._transfer_lock:
            while offset < byte_count:
                received_count = self.socket.recv_into(view[offset:])
                if not received_count:
                    raise ConnectionResetError("the peer closed the connection")
                offset += received_count
        return buffer

    def close(self) -> None:
        """Close from any thread. A blocked transfer raises OSError."""
        with self._close_lock, contextlib.suppress(OSError):
            # SSLSocket.shutdown would switch a concurrent sender to plaintext.
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)
        with self._transfer_lock, self._close_lock:
            self.socket.close()

    def connect(self, address: tuple[str, int]) -> None:
        with self._transfer_lock:
            self.socket.connect(address)

    def start_tls(self, context: ssl.SSLContext, server_hostname: str | None) -> None:
        """Run the handshake, as the server if server_hostname is None."""
        with self._transfer_lock:
            with self._close_lock:
                self.socket = stream = context.wrap_socket(
                    self.socket,
                    server_side=server_hostname is None,
                    server_hostname=server_hostname if context.check_hostname else None,
                    do_handshake_on_connect=False,
                )
            stream.do_handshake()

    def drop_tls(self) -> None:
        """Continue in plaintext. No TLS record may be in flight toward this end."""
        with self._transfer_lock, self._close_lock:
            timeout_s = self.socket.gettimeout()
            if self.socket.fileno() < 0:
                raise ConnectionAbortedError("the connection is closed")
            self.socket = socket.socket(fileno=self.socket.detach())
            self.socket.settimeout(timeout_s)

    def is_within_host(self) -> bool:
        try:
            local_host, peer_host = self.socket.getsockname()[0], self.socket.getpeername()[0]
        except OSError:  # the connection was reset, which its next transfer reports
            return False
        return bool(local_host == peer_host) or ipaddress.ip_address(peer_host).is_loopback
