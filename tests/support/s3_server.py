"""A SeaweedFS S3 server on loopback, behind a proxy that counts requests and injects faults."""

import json
import secrets
import select
import shutil
import socket
import socketserver
import subprocess
import threading
from contextlib import suppress

import pytest
from pyarrow import fs

from tests.support.waiting import wait_until

requires_s3 = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
BUCKET = "loans"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
_ERROR = b"<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>"
_SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nContent-Length: %d\r\n\r\n%s" % (len(_ERROR), _ERROR)


class _ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        server = self.server.s3_server
        with suppress(OSError), socket.create_connection(("127.0.0.1", server.s3_port)) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            for stream in peers:
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                stream = select.select(peers, [], [])[0][0]
                data = stream.recv(1 << 20)
                if not data or server.is_down:
                    return
                if stream is self.request and data.startswith(b"GET /"):
                    server.read_requests.append(data.decode())
                    interval = server.throttle_interval
                    if interval and len(server.read_requests) % interval == 0:
                        stream.sendall(_SLOW_DOWN)
                        continue
                peers[stream].sendall(data)


class _Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 256


def _find_unused_ports(port_count):
    """Return ports below the ephemeral range, where no outgoing connection can take them."""
    ports = set()
    while len(ports) < port_count:
        port = 20_000 + secrets.randbelow(12_000)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.add(port)
    return list(ports)


class S3Server:
    """A context manager. Clients that use self.environment go through the proxy."""

    def __init__(self, directory):
        self._directory = directory
        self.is_down = False
        self.throttle_interval = 0  # each GET with a multiple of this number gets SlowDown
        self.read_requests = []  # the head of each GET

    def __enter__(self):
        self._directory.mkdir(parents=True, exist_ok=True)
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
        (self._directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        services = ("s3", "master", "volume", "filer")
        names = [f"{service}.port{suffix}" for suffix in ("", ".grpc") for service in services]
        ports = _find_unused_ports(len(names))
        self.s3_port = ports[0]
        command = ["weed", "server", "-s3", "-s3.config=s3.json", "-dir=.", "-ip=127.0.0.1"]
        command += ["-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"]
        command += ["-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0"]
        command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        command += [f"-{name}={port}" for name, port in zip(names, ports, strict=True)]
        with (self._directory / "weed.log").open("ab") as log:
            self._process = subprocess.Popen(command, cwd=self._directory, stdout=log, stderr=log)
        self._proxy = _Proxy(("127.0.0.1", 0), _ProxyHandler)
        self._proxy.s3_server = self
        threading.Thread(target=self._proxy.serve_forever, daemon=True).start()
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self._proxy.server_address[1]}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        try:
            wait_until(self._create_bucket, 120, 0.2)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._proxy.shutdown()
        self._proxy.server_close()
        self._process.kill()
        self._process.wait()

    def _create_bucket(self):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
            self.file_system = fs.S3FileSystem(
                access_key=ACCESS_KEY,
                secret_key=SECRET_KEY,
                region="us-east-1",
                endpoint_override=f"http://127.0.0.1:{self.s3_port}",
                allow_bucket_creation=True,
            )
        try:
            self.file_system.create_dir(BUCKET)
            self.write_object("ready", b"1")
        except OSError:
            return False
        return True

    def write_object(self, key, content):
        """Store content under key in BUCKET, without the proxy."""
        with self.file_system.open_output_stream(f"{BUCKET}/{key}", compression=None) as file:
            file.write(content)

    def read_object(self, key):
        with self.file_system.open_input_file(f"{BUCKET}/{key}") as file:
            return file.read()
