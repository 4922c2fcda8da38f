"""Over TLS, against a mock server with the defects that are reported of some S3 servers."""

import base64
import hashlib
import os
import random
import ssl
import threading
import zlib
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.object_store import StoreUnavailableError, operations, parse_path
from exactring.object_store.client import MAX_ATTEMPT_COUNT, open_client
from tests.support.s3_server import build_client_environment

CONTENT = random.Random(1).randbytes(100_000)
PATH = parse_path("s3://loans/object")
DAMAGED_TLS_RECORD = b"\x17\x03\x03\x00\x20" + bytes(32)


class Handler(BaseHTTPRequestHandler):
    """Holds one object, ignores aws-chunked framing, and sends the whole object's checksum."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_PUT(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.headers.get("Transfer-Encoding") == "chunked":
            while byte_count := int(self.rfile.readline(), 16):
                content += self.rfile.read(byte_count + 2)[:-2]
            self.rfile.readline()
        self.server.content, self.server.upload_headers = content, self.headers
        self.send_headers(0)

    def do_HEAD(self):
        self.send_headers(len(self.server.content))

    def do_GET(self):
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        content = self.server.content[first : last + 1]
        self.send_headers(len(content))
        if self.server.damaged_response_count:
            self.server.damaged_response_count -= 1
            self.wfile.write(content[: len(content) // 2])
            os.write(self.connection.fileno(), DAMAGED_TLS_RECORD)
            with suppress(OSError):
                self.rfile.read()  # until the client closes the connection
            self.close_connection = True
        else:
            self.wfile.write(content)

    def send_headers(self, byte_count):
        checksum = base64.b64encode(zlib.crc32(self.server.content).to_bytes(4))
        self.send_response(200)
        self.send_header("Content-Length", byte_count)
        self.send_header("x-amz-request-id", "1")
        self.send_header("x-amz-checksum-crc32", checksum.decode())
        self.end_headers()


@pytest.fixture
def server(tmp_path, monkeypatch):
    create_credentials(directory := tmp_path / "credentials", ["127.0.0.1"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.content, server.damaged_response_count = CONTENT, 0
        environment = build_client_environment(f"https://127.0.0.1:{server.server_address[1]}")
        for name, value in (environment | {"AWS_CA_BUNDLE": str(directory / "ca.pem")}).items():
            monkeypatch.setenv(name, value)
        monkeypatch.setattr(operations, "_FIRST_BACKOFF_S", 0)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("is_file", [False, True])
def test_an_upload_is_sent_as_it_is_with_a_signed_hash(server, tmp_path, is_file):
    (tmp_path / "source").write_bytes(content := CONTENT[::-1])
    if is_file:
        PATH.upload_file(tmp_path / "source")
    else:
        PATH.write_bytes(content)
    assert server.content == content
    assert server.upload_headers["x-amz-content-sha256"] == hashlib.sha256(content).hexdigest()


def test_the_checksum_variable_overrides_the_default(server, monkeypatch):
    monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_supported")
    PATH.write_bytes(CONTENT)
    assert server.upload_headers["Content-Encoding"] == "aws-chunked"


def test_a_client_for_amazon_keeps_its_checksums(server, monkeypatch):
    """It sends no request. A bucket with Object Lock refuses an upload without a checksum."""
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    with open_client(str(PATH)) as client:
        assert client.meta.config.request_checksum_calculation == "when_supported"


def test_a_range_is_not_compared_with_the_checksum_of_the_object(server):
    with PATH.open("rb", buffering=0) as file:
        assert file.read(10) == CONTENT[:10]


def test_a_tls_error_within_a_body_is_retried_and_then_reported(server):
    server.damaged_response_count = MAX_ATTEMPT_COUNT - 1
    assert PATH.read_bytes() == CONTENT
    server.damaged_response_count = MAX_ATTEMPT_COUNT
    with pytest.raises(StoreUnavailableError, match="SSL"):
        PATH.read_bytes()
