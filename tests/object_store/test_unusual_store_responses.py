"""Responses that Amazon's store never sends, but another store or a gateway may."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactring.object_store import client


@contextmanager
def serve_responses(monkeypatch, directory, build_response):
    """Yield a function that writes the key. build_response maps a signature to status and date."""

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            http_status, modified = build_response(self.headers["Authorization"])
            self.send_response(http_status)
            self.send_header("Last-Modified", modified)
            self.send_header("Content-Length", "7")
            self.end_headers()

    def write_key(key):
        path.write_text(f"[default]\naws_access_key_id = {key}\naws_secret_access_key = test\n")

    path = directory / "credentials"
    write_key("first")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_PROFILE"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path))
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield write_key
        finally:
            server.shutdown()


def read_size():
    with client.open_client("s3://loans/file") as store:
        return store.head_object(Bucket="loans", Key="file")["ContentLength"]


def test_a_malformed_date_is_an_error_that_names_it(monkeypatch, tmp_path):
    with (
        serve_responses(monkeypatch, tmp_path, lambda _: (200, "no date")),
        pytest.raises(client.StoreUnavailableError, match="no date"),
    ):
        read_size()


def test_renewed_credentials_are_read_after_status_401(monkeypatch, tmp_path):
    def check_signature(signature):
        return 200 if "renewed" in signature else 401, "Wed, 01 Jan 2025 00:00:00 GMT"

    monkeypatch.setattr(client, "_CREDENTIAL_RELOAD_INTERVAL_S", 0.0)
    with serve_responses(monkeypatch, tmp_path, check_signature) as write_key:
        with client.open_client("s3://loans/file"):
            write_key("renewed")
        with pytest.raises(client.StoreUnavailableError, match="401"):
            read_size()
        assert read_size() == 7
