"""A cluster's TLS credentials, and the rule that plaintext stays on loopback.

Machines are reached by any name or address, so a peer is authenticated by the cluster's own
certificate authority and not by its host name.
"""

import ipaddress
import socket
import ssl
from pathlib import Path
from typing import TYPE_CHECKING

from exactring.errors import InputError

if TYPE_CHECKING:
    from exactring.transport.endpoint import TlsContexts

AUTHORITY_FILE = "ca.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"


def load_server_context(directory: Path) -> ssl.SSLContext:
    context = _load_context(directory, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
    context.num_tickets = 0  # no client resumes a session, and tickets slow each handshake
    return context


def load_client_context(directory: Path) -> ssl.SSLContext:
    return _load_context(directory, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))


def load_tls_contexts(directory: Path | None) -> "TlsContexts | None":
    # Imported here because the transport loads NumPy, which `status` has no time for.
    from exactring.transport.endpoint import TlsContexts

    if directory is None:
        return None
    return TlsContexts(load_server_context(directory), load_client_context(directory))


def check_listen_host(host: str, credentials: Path | None) -> None:
    """Refuse to listen beyond loopback without credentials."""
    if credentials is None and not is_loopback(host):
        raise InputError(
            f"cannot listen on {host} without --credentials: unauthenticated listeners bind to "
            "loopback only; create credentials with `exactring credentials --output DIR`"
        )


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
