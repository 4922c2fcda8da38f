"""A TCP proxy on loopback, which a test closes to cut a link."""

import socket
import threading
from contextlib import suppress

from exactring.cluster.network.addresses import split_url


class TcpProxy:
    def __init__(self, target_url):
        self._target = "127.0.0.1", split_url(target_url).port
        self._listener, self._sockets = socket.create_server(("127.0.0.1", 0)), []
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self._thread = threading.Thread(target=self._accept_connections, daemon=True)
        self._thread.start()

    def close(self):
        _close_socket(self._listener)
        self._thread.join()
        for item in self._sockets:
            _close_socket(item)

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                self._sockets.append(client := self._listener.accept()[0])
                self._sockets.append(server := socket.create_connection(self._target))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=_copy_bytes, args=pair, daemon=True).start()


def _copy_bytes(source, target):
    with suppress(OSError):
        while content := source.recv(1 << 16):
            target.sendall(content)
        target.shutdown(socket.SHUT_RDWR)


def _close_socket(item):
    with suppress(OSError):
        item.shutdown(socket.SHUT_RDWR)
    item.close()
