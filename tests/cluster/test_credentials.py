import socket
import ssl
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactring.cluster.network.addresses import parse_coordinator_urls, parse_listen_address
from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import (
    check_listen_host,
    load_client_context,
    load_server_context,
)
from exactring.errors import InputError


@pytest.fixture
def credentials(tmp_path):
    create_credentials(tmp_path / "own")
    return tmp_path / "own"


def send_byte(server_context, client_context):
    """Return what the server receives from the client over a socket pair."""
    server_socket, client_socket = socket.socketpair()

    def run_client():
        with client_context.wrap_socket(client_socket, server_hostname="any-name") as connection:
            connection.sendall(b"x")
            connection.recv(1)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_client)
        with server_context.wrap_socket(server_socket, server_side=True) as connection:
            return connection.recv(1)


def test_members_connect_under_any_host_name_with_strict_verification(credentials):
    contexts = load_server_context(credentials), load_client_context(credentials)
    for context in contexts:
        context.verify_flags |= ssl.VERIFY_X509_STRICT
    assert send_byte(*contexts) == b"x"


def test_client_without_a_certificate_is_refused(credentials):
    anonymous = ssl.create_default_context(cafile=credentials / "ca.pem")
    anonymous.check_hostname = False
    with pytest.raises(ssl.SSLError, match="certificate"):
        send_byte(load_server_context(credentials), anonymous)


def test_member_of_another_cluster_is_refused(credentials, tmp_path):
    create_credentials(tmp_path / "other")
    untrusted_context = load_client_context(tmp_path / "other")
    untrusted_context.load_verify_locations(credentials / "ca.pem")
    with pytest.raises(ssl.SSLError, match="certificate"):
        send_byte(load_server_context(credentials), untrusted_context)


def test_key_is_private_and_never_overwritten(credentials):
    key = (credentials / "key.pem").read_bytes()
    assert stat.S_IMODE((credentials / "key.pem").stat().st_mode) == 0o600
    with pytest.raises(InputError, match="never overwritten"):
        create_credentials(credentials, ["another-host"])
    assert (credentials / "key.pem").read_bytes() == key


def test_missing_credentials_name_the_directory(tmp_path):
    with pytest.raises(InputError, match=str(tmp_path)):
        load_client_context(tmp_path)


def test_only_loopback_listens_without_credentials(credentials):
    for host in ("127.0.0.1", "127.0.0.9", "localhost"):
        check_listen_host(host, None)
    for host in ("0.0.0.0", "::"):
        check_listen_host(host, credentials)
        with pytest.raises(InputError, match="--credentials"):
            check_listen_host(host, None)


def test_addresses_are_parsed_or_refused():
    assert parse_listen_address("[::1]:80") == ("::1", 80)
    assert parse_coordinator_urls("http://a:1/, https://b", True) == (
        "https://a:1",
        "https://b:443",
    )
    for text in ("host", ":80", "a:99999", "a:1/path"):
        with pytest.raises(InputError):
            parse_listen_address(text)
    for text in ("a:1", "https://a:1", "http://a:1,", "http://a:1/path"):
        with pytest.raises(InputError):
            parse_coordinator_urls(text, False)
