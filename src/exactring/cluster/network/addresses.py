"""Parsing listen addresses and coordinator URLs."""

import errno
import ipaddress
import socket
from collections.abc import Sequence
from contextlib import suppress
from urllib.parse import SplitResult, urlsplit

from exactring.errors import ExactringError, InputError
from exactring.transport.sockets import choose_address_family, create_listener


def parse_listen_address(text: str) -> tuple[str, int]:
    """Return the host and port of HOST:PORT. Port 0 lets the system choose.

    The host * is every interface: of IPv4 and, where the kernel has it, of IPv6.
    """
    parts = split_url(f"//{text}")
    if not parts.hostname or parts.port is None or parts.path:
        raise InputError(f"listen address {text!r} must have the form HOST:PORT or *:PORT")
    if parts.hostname == "*":
        return "::" if socket.has_dualstack_ipv6() else "0.0.0.0", parts.port
    return parts.hostname, parts.port


def parse_coordinator_urls(text: str, has_credentials: bool) -> tuple[str, ...]:
    """Return comma-separated URLs in canonical form. Credentials always select TLS."""
    urls = []
    for item in map(str.strip, text.split(",")):
        parts = split_url(item)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise InputError(f"coordinator URL {item!r} must have the form http[s]://HOST:PORT")
        if parts.scheme == "https" and not has_credentials:
            raise InputError(f"coordinator URL {item} needs --credentials")
        default_port = 443 if parts.scheme == "https" else 80
        urls.append(format_url(parts.hostname, parts.port or default_port, has_credentials))
    return tuple(dict.fromkeys(urls))


def split_url(url: str) -> SplitResult:
    try:
        parts = urlsplit(url)
        _ = parts.port  # validated on access
    except ValueError as error:
        raise InputError(f"address {url.removeprefix('//')!r}: {error}") from error
    return parts


def format_url(host: str, port: int, uses_tls: bool) -> str:
    bracketed_host = f"[{host}]" if ":" in host else host
    return f"{'https' if uses_tls else 'http'}://{bracketed_host}:{port}"


def is_wildcard(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return False


def choose_advertised_host(listen_host: str, peer_urls: Sequence[str] = ()) -> str:
    """Return the host under which peers reach a listener on listen_host.

    For a wildcard that is the address that routes to the peers, or else this host's name.
    """
    return find_routed_host(listen_host, peer_urls) or socket.gethostname()


def find_routed_host(listen_host: str, peer_urls: Sequence[str]) -> str | None:
    """Return None for a wildcard if no URL resolves to a route outside this host."""
    if not is_wildcard(listen_host):
        return listen_host
    families = dict.fromkeys([socket.AF_INET, choose_address_family(listen_host)])
    for parts in map(split_url, peer_urls):
        for family in families:
            with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect((parts.hostname, parts.port))  # selects a route and sends nothing
                if not ipaddress.ip_address(host := probe.getsockname()[0]).is_loopback:
                    return str(host)
    return None


def is_local_address(host: str) -> bool:
    """Return whether an interface of this machine has the IP address host."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.bind((host, 0))
        return True
    return False


def open_listener(host: str, port: int) -> socket.socket:
    try:
        return create_listener(host, port)
    except OSError as error:
        # host may be assigned later, as during a boot, so a restart can succeed.
        error_type = ExactringError if error.errno == errno.EADDRNOTAVAIL else InputError
        raise error_type(f"cannot listen on {host}:{port}: {error}") from error
