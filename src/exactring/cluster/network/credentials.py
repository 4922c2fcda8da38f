"""A cluster's TLS credentials, and the rule that plaintext stays on loopback.

Machines are reached by any name or address, so a peer is authenticated by the cluster's own
certificate authority and not by its host name.
"""

import ipaddress
import socket
import ssl
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from exactring.errors import InputError
from exactring.transport.sockets import check_peer_user, create_listener

if TYPE_CHECKING:
    from exactring.transport.endpoint import TlsContexts

AUTHORITY_FILE = "ca.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"
# The read-only certificate has its own authority, which only a coordinator's HTTP port trusts. So
# worker ports and etcd, which trust AUTHORITY_FILE alone, refuse it in the handshake.
READ_ONLY_PREFIX = "read-only-"
READ_ONLY_NAME = "exactring read-only"


def load_server_context(directory: Path) -> ssl.SSLContext:
    context = _load_context(directory, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
    context.num_tickets = 0  # no client resumes a session, and tickets slow each handshake
    return context


def load_http_server_context(directory: Path) -> ssl.SSLContext:
    """Also admit the read-only certificate. The caller must restrict it with is_read_only."""
    context, path = load_server_context(directory), directory / (READ_ONLY_PREFIX + AUTHORITY_FILE)
    try:
        with suppress(FileNotFoundError):  # a directory need not have a read-only certificate
            context.load_verify_locations(path)
    except OSError as error:
        raise InputError(f"cannot load {path}: {error}") from error
    return context


def is_read_only(certificate: Mapping[str, Any]) -> bool:
    """Return whether a verified certificate, as getpeercert gives it, is the read-only one."""
    return (("organizationName", READ_ONLY_NAME),) in certificate["subject"]


def load_client_context(directory: Path) -> ssl.SSLContext:
    return _load_context(directory, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))


def load_tls_contexts(directory: Path | None) -> "TlsContexts | None":
    # Imported here because the transport loads NumPy, which `status` has no time for.
    from exactring.transport.endpoint import TlsContexts

    if directory is None:
        return None
    return TlsContexts(load_server_context(directory), load_client_context(directory))


def check_listen_host(host: str, credentials: Path | None) -> None:
    """Without credentials, refuse a listener that could not keep out other hosts and users."""
    if credentials is not None:
        return
    if not is_loopback(host):
        raise InputError(
            f"cannot listen on {host} without --credentials: unauthenticated listeners bind to "
            "loopback only; create credentials with `exactring credentials --output DIR`"
        )
    try:
        with (
            create_listener(host, 0) as listener,
            socket.create_connection(listener.getsockname()[:2]),
            listener.accept()[0] as connection,
        ):
            check_peer_user(connection)
    except OSError as error:
        raise InputError(f"cannot listen on {host} without --credentials: {error}") from error


def is_loopback(host: str) -> bool:
    """Return whether every address of host is a loopback address."""
    try:
        addresses = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return False
    return all(ipaddress.ip_address(address[4][0]).is_loopback for address in addresses)


def _load_context(directory: Path, context: ssl.SSLContext) -> ssl.SSLContext:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(directory / AUTHORITY_FILE)
        context.load_cert_chain(directory / CERTIFICATE_FILE, directory / KEY_FILE)
    except OSError as error:
        raise InputError(
            f"cannot load {AUTHORITY_FILE}, {CERTIFICATE_FILE} and {KEY_FILE} from the "
            f"credentials directory {directory}: {error}"
        ) from error
    return context
