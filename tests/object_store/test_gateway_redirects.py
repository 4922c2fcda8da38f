"""A gateway that redirects every request to its maintenance page is an outage of the store."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.support.commands import run_command


@pytest.mark.parametrize("http_status", [301, 302, 307])
def test_redirect_without_a_region_is_an_outage(monkeypatch, http_status):
    class RedirectHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(http_status)
            self.send_header("Location", "/maintenance.html")
            self.send_header("Content-Length", "0")
            self.end_headers()

        def do_HEAD(self):
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), RedirectHandler) as server:
        for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"):
            monkeypatch.setenv(name, "test")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            result = run_command("status", "s3://loans/backup", exit_code=1)
        finally:
            server.shutdown()
    assert f"status {http_status}" in result.stderr
