"""Measures the bandwidth and latency of a cluster over plain TCP, for the roofline.

Run it on every machine at once. The machine of index 0 prints the results:

    python -m benchmarks.network --index INDEX --hosts HOST_0 HOST_1 ...

All machines send at the same time, each to the --peer-counts machines that follow it. It has no
authentication, so use it on a private network only.
"""

import argparse
import json
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

CONNECT_TIMEOUT_S = 120.0
BLOCK_BYTES = 1 << 18
PING_COUNT = 20
_LENGTH = struct.Struct("<I")


def receive_bytes(stream: socket.socket, byte_count: int) -> bytes:
    data = stream.recv(byte_count, socket.MSG_WAITALL)
    if len(data) != byte_count:
        raise ConnectionResetError(f"received {len(data)} of {byte_count} bytes")
    return data


def send_message(stream: socket.socket, data: bytes) -> None:
    stream.sendall(_LENGTH.pack(len(data)) + data)


def receive_message(stream: socket.socket) -> bytes:
    return receive_bytes(stream, _LENGTH.unpack(receive_bytes(stream, _LENGTH.size))[0])


def connect_with_retries(host: str, port: int) -> socket.socket:
    deadline_s = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.2)


class Mesh:
    """A connection to and from each machine. Both are keyed by the distance between indices."""

    def __init__(self, hosts: list[str], index: int, port: int) -> None:
        self.index, self.count = index, len(hosts)
        self.outgoing, self.incoming = {}, {}
        with socket.create_server(("", port), backlog=self.count) as listener:
            for distance in range(1, self.count):
                stream = connect_with_retries(hosts[(index + distance) % self.count], port)
                send_message(stream, str(distance).encode())
                self.outgoing[distance] = stream
            for _ in self.outgoing:
                stream = listener.accept()[0]
                self.incoming[int(receive_message(stream))] = stream
        for stream in (*self.outgoing.values(), *self.incoming.values()):
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def gather_values(self, value: object) -> list:
        """Return the value of every machine, by index. It is a barrier."""
        for stream in self.outgoing.values():
            send_message(stream, json.dumps(value).encode())
        values = {d: json.loads(receive_message(stream)) for d, stream in self.incoming.items()}
        return [values.get((self.index - index) % self.count, value) for index in range(self.count)]


def measure_round_trip_s(mesh: Mesh, distance: int) -> float:
    def answer_pings() -> None:
        for _ in range(PING_COUNT):
            send_message(mesh.incoming[distance], receive_message(mesh.incoming[distance]))

    times_s = [time.perf_counter()]
    with ThreadPoolExecutor(1) as executor:
        executor.submit(answer_pings)
        for _ in range(PING_COUNT):
            send_message(mesh.outgoing[distance], b"")
            receive_message(mesh.outgoing[distance])
            times_s.append(time.perf_counter())
    return float(np.median(np.diff(times_s)))


def measure_receive_rate(mesh: Mesh, peer_count: int, seconds: float) -> float:
    """Return the bytes per second that this machine receives while all machines send."""
    block, deadline_s = np.random.default_rng(0).bytes(BLOCK_BYTES), time.monotonic() + seconds

    def send_blocks(distance: int) -> None:
        while time.monotonic() < deadline_s:
            send_message(mesh.outgoing[distance], block)
        send_message(mesh.outgoing[distance], b"")

    def count_received_bytes(distance: int) -> int:
        byte_count = 0
        while data := receive_message(mesh.incoming[distance]):
            byte_count += len(data) * (time.monotonic() < deadline_s)
        return byte_count

    distances = range(1, 1 + peer_count)
    with ThreadPoolExecutor(2 * peer_count) as executor:
        executor.map(send_blocks, distances)
        return sum(executor.map(count_received_bytes, distances)) / seconds


def time_exchanges(mesh: Mesh, peer_count: int, byte_count: int, repeat_count: int) -> float:
    """Return the median time until every machine has received byte_count bytes and said so."""
    block, times_s = np.random.default_rng(0).bytes(byte_count // peer_count), [time.perf_counter()]
    with ThreadPoolExecutor(peer_count) as senders, ThreadPoolExecutor(peer_count) as receivers:
        for _ in range(repeat_count):
            distances = range(1, 1 + peer_count)
            sends = senders.map(lambda d: send_message(mesh.outgoing[d], block), distances)
            list(receivers.map(lambda d: receive_message(mesh.incoming[d]), distances))
            list(sends)
            mesh.gather_values(None)
            times_s.append(time.perf_counter())
    return float(np.median(np.diff(times_s)))


def format_range(values: list[float], scale: float) -> str:
    low, median, high = np.percentile(values, [0, 50, 100]) * scale
    return f"{median:.1f} ({low:.1f}-{high:.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    parser.add_argument("--port", type=int, default=7300)
    parser.add_argument("--peer-counts", nargs="+", type=int, default=[1, 7])
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--exchange-mb", type=float, default=10, help="sent by each machine")
    parser.add_argument("--verbose", action="store_true", help="print each machine's rate")
    options = parser.parse_args()
    mesh, lines = Mesh(options.hosts, options.index, options.port), []
    mesh.gather_values(None)
    round_trips_s = mesh.gather_values(measure_round_trip_s(mesh, 1))
    lines.append(f"round trip {format_range(round_trips_s, 1e3)} ms")
    for peer_count in sorted({min(count, mesh.count - 1) for count in options.peer_counts}):
        rates = mesh.gather_values(measure_receive_rate(mesh, peer_count, options.seconds))
        exchange_s = time_exchanges(mesh, peer_count, int(options.exchange_mb * 1e6), 10)
        lines.append(
            f"{peer_count} peers: {format_range(rates, 1e-6)} MB/s a machine; "
            f"{options.exchange_mb} MB and a barrier take {exchange_s * 1e3:.0f} ms"
        )
        lines += [" ".join(f"{rate * 1e-6:.0f}" for rate in rates)] * options.verbose
    if options.index == 0:
        print("\n".join(lines))


if __name__ == "__main__":
    main()
