"""A SeaweedFS S3 server on loopback, behind a proxy that counts requests and injects faults."""

import json
import shutil
import subprocess
import threading
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

requires_s3 = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
BUCKET = "loans"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


class Request(NamedTuple):
    kind: str  # HEAD, GET, LIST, PUT, CREATE, PART, COMPLETE, ABORT or DELETE
    bucket: str
    key: str  # the prefix, for LIST
    byte_count: int  # of a GET's range


def build_client_environment(endpoint_url):
    """Return variables with which a client contacts nothing but endpoint_url."""
    return {
        "AWS_ENDPOINT_URL": endpoint_url,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": "/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
    }


def _parse_request(method, target, headers):
    url = urlsplit(target)
    bucket, _, key = unquote(url.path)[1:].partition("/")
    query = dict(parse_qsl(url.query, keep_blank_values=True))
    kind = {"POST": "CREATE"}.get(method, method)
    if "uploadId" in query:
        kind = {"PUT": "PART", "POST": "COMPLETE", "DELETE": "ABORT"}[method]
    elif "list-type" in query:
        kind, key = "LIST", query.get("prefix", "")
    first, _, last = headers.get("Range", "bytes=1-0").removeprefix("bytes=").partition("-")
    return Request(kind, bucket, key, int(last) + 1 - int(first))


class _ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self._upstream = HTTPConnection("127.0.0.1", self.server.s3_server.s3_port)
        with suppress(OSError, HTTPException), closing(self._upstream):
            super().handle()

    def log_message(self, *_):
        pass

    def forward_request(self):
        server = self.server.s3_server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = _parse_request(self.command, self.path, self.headers)
        fault = server.choose_fault(request)
        if isinstance(fault, tuple):
            content = f"<Error><Code>{fault[1]}</Code><Message>Injected.</Message></Error>".encode()
            content = content if fault[1] else b"page not found"  # as from a gateway
            return self._send_response(fault[0], {"Content-Length": len(content)}, content)
        if fault == "maintenance_page":
            content = b"<html>Down for maintenance</html>"
            headers = {"Content-Type": "text/html", "Content-Length": len(content), "ETag": '"1"'}
            return self._send_response(200, headers, content)
        if isinstance(fault, bytes):
            headers = {"Content-Type": "application/json", "Content-Length": len(fault)}
            return self._send_response(200, headers, fault)
        headers = {name: value for name, value in self.headers.items() if name != "Expect"}
        if fault == "empty_response":  # the connection closes after headers without a length
            self._send_response(200, {"Connection": "close"}, b"")
        elif fault == "defer_request":
            server.deferred_requests.append((self.command, self.path, body, headers))
        elif fault != "drop_request":
            self._upstream.request(self.command, self.path, body, headers)
            response = self._upstream.getresponse()
            content, headers = response.read(), dict(response.getheaders())
            if headers.pop("Transfer-Encoding", None):
                headers["Content-Length"] = len(content)
            if request.kind == "HEAD" and response.status == 404 and server.allowed_prefix:
                response.status = 403  # the policy's ListBucket has a condition that HEAD lacks
            if callable(fault):
                content, fault = fault(content), None
            if fault != "drop_response":
                stop = len(content) // 2 if fault == "truncate_body" else None
                self._send_response(response.status, headers, content[:stop])
        self.close_connection = fault is not None
        return None

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    def _send_response(self, http_status, headers, content):
        self.send_response_only(http_status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)


class _Proxy(ThreadingHTTPServer):
    request_queue_size = 256


class S3Server:
    """A context manager. Clients that use self.environment go through the proxy."""

    def __init__(self, directory, proxy_host="127.0.0.1"):
        self._directory, self._proxy_host = directory, proxy_host
        self.deferred_requests = []
        self.reset_faults()

    def reset_faults(self):
        self.is_down = False
        self.throttle_interval = 0  # each request with a multiple of this number gets SlowDown
        self.allowed_prefix = ""  # as in a policy: other keys and listings are denied
        # From a Request to None, (HTTP status, error code), "drop_request", "drop_response",
        # "defer_request", "truncate_body", "empty_response", "maintenance_page", the bytes of a
        # gateway's JSON page, or a function that alters the response's body.
        self.inject_fault = lambda request: None
        self.requests = []

    def choose_fault(self, request):
        if self.is_down:
            return "drop_request"
        self.requests.append(request)
        if self.throttle_interval and len(self.requests) % self.throttle_interval == 0:
            return 503, "SlowDown"
        if not request.key.startswith(self.allowed_prefix):
            return 403, "AccessDenied"
        return self.inject_fault(request)

    def send_deferred_requests(self):
        """Forward the requests of "defer_request", which got no response. Returns their count."""
        requests, self.deferred_requests = self.deferred_requests, []
        for request in requests:
            with closing(HTTPConnection("127.0.0.1", self.s3_port, timeout=60)) as upstream:
                upstream.request(*request)
                upstream.getresponse().read()
        return len(requests)

    def count_read_bytes(self, file_name):
        """A request for one byte is a probe of the store, and no download."""
        counts = (item.byte_count for item in self.requests if item.key.endswith(file_name))
        return sum(count for count in counts if count > 1)

    def configure_clients(self, monkeypatch):
        """Direct this process and its children to the proxy, and remove all faults."""
        for name, value in self.environment.items():
            monkeypatch.setenv(name, value)
        self.reset_faults()
        return self

    def __enter__(self):
        self._directory.mkdir(parents=True, exist_ok=True)
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
        (self._directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        services = ("s3", "master", "volume", "filer")
        names = [f"{service}.port{suffix}" for suffix in ("", ".grpc") for service in services]
        ports = find_free_ports(len(names))
        self.s3_port = ports[0]
        command = ["weed", "server", "-s3", "-s3.config=s3.json", "-dir=.", "-ip=127.0.0.1"]
        command += ["-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"]
        command += ["-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0"]
        command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        command += [f"-{name}={port}" for name, port in zip(names, ports, strict=True)]
        with (self._directory / "weed.log").open("ab") as log:
            self._process = subprocess.Popen(command, cwd=self._directory, stdout=log, stderr=log)
        self._proxy = _Proxy((self._proxy_host, 0), _ProxyHandler)
        self._proxy.s3_server = self
        threading.Thread(target=self._proxy.serve_forever, daemon=True).start()
        self.proxy_port = self._proxy.server_port
        self.environment = build_client_environment(f"http://{self._proxy_host}:{self.proxy_port}")
        with pytest.MonkeyPatch.context() as patch:
            self.configure_clients(patch)
            self.client = boto3.Session().client(
                "s3",
                endpoint_url=f"http://127.0.0.1:{self.s3_port}",
                config=Config(retries={"total_max_attempts": 1}),
            )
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
        with suppress(BotoCoreError, ClientError):
            self.client.create_bucket(Bucket=BUCKET)
        try:
            self.write_object("ready", b"1")
        except (BotoCoreError, ClientError):
            return False
        return True

    def write_object(self, key, content):
        """Store content under key in BUCKET, without the proxy."""
        self.client.put_object(Bucket=BUCKET, Key=key, Body=bytes(content))

    def read_object(self, key):
        return self.client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
