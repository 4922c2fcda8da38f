"""Choosing a back end from the --store URL."""

import logging
import os
from pathlib import Path

from exactring.cluster.network.addresses import format_url, split_url
from exactring.cluster.network.credentials import is_loopback, load_client_context
from exactring.cluster.store.backend import Backend
from exactring.cluster.store.sqlite import SqliteBackend, claim_store_file
from exactring.errors import InputError

ETCD_PORT = 2379
USER_VARIABLE = "EXACTRING_ETCD_USER"
PASSWORD_VARIABLE = "EXACTRING_ETCD_PASSWORD"
_SQLITE_PREFIX = "sqlite://"
_USES_TLS = {"etcd": False, "http": False, "etcds": True, "https": True}
_logger = logging.getLogger(__name__)


def find_sqlite_path(url: str) -> Path | None:
    is_sqlite = url.startswith(_SQLITE_PREFIX) and url != _SQLITE_PREFIX
    return Path(url.removeprefix(_SQLITE_PREFIX)).absolute() if is_sqlite else None


def normalize_store_url(url: str) -> str:
    """Return one spelling for the URLs of a store. open_backend must have accepted url."""
    if path := find_sqlite_path(url):
        return _SQLITE_PREFIX + os.path.realpath(path)
    scheme, addresses, name = url.partition("://")[0], set(), ""
    for item in url.split(","):
        parts = split_url("//" + item.removeprefix(f"{scheme}://"))
        endpoint = format_url(parts.hostname or "", parts.port or ETCD_PORT, uses_tls=False)
        addresses.add(endpoint.partition("://")[2])
        name = parts.path.strip("/") or name
    scheme = "etcds" if _USES_TLS[scheme] else "etcd"
    return f"{scheme}://{','.join(sorted(addresses))}/{name}".rstrip("/")


def open_backend(url: str, default_name: str, credentials: Path | None) -> Backend:
    """Open sqlite://PATH or etcd[s]://HOST:PORT[,HOST:PORT...][/NAME].

    NAME separates the runs that share an etcd cluster, and defaults to default_name.
    """
    if path := find_sqlite_path(url):
        claim_store_file(path)
        return SqliteBackend(path)
    if "@" in url.rpartition(":")[0] or "@" in url.partition("://")[2].partition("/")[0]:
        raise InputError(
            f"every local user can read a command line: set {USER_VARIABLE} and "
            f"{PASSWORD_VARIABLE} instead of naming a user in the store URL"
        )
    user_name, password = os.environ.get(USER_VARIABLE), os.environ.get(PASSWORD_VARIABLE)
    if bool(user_name) != bool(password):
        raise InputError(f"{USER_VARIABLE} and {PASSWORD_VARIABLE} must be set together")
    scheme = url.partition("://")[0]
    if scheme not in _USES_TLS:
        raise InputError(f"store URL {url!r} must start with sqlite://, etcd:// or etcds://")
    tls = None
    if _USES_TLS[scheme]:
        if credentials is None:
            raise InputError(f"store URL {url} needs --credentials")
        tls = load_client_context(credentials)
    endpoints, name = [], default_name
    for item in url.split(","):
        parts = split_url("//" + item.removeprefix(f"{scheme}://"))
        if not parts.hostname or parts.path.startswith("//"):
            raise InputError(f"store endpoint {item!r} must have the form [{scheme}://]HOST:PORT")
        if tls is None and not is_loopback(parts.hostname):
            if password:
                raise InputError(f"the password would reach {item} unencrypted; use etcds://")
            _logger.warning("traffic to etcd at %s is not encrypted; use etcds://", parts.hostname)
        endpoints.append(format_url(parts.hostname, parts.port or ETCD_PORT, tls is not None))
        name = parts.path.strip("/") or name
    # Imported here because httpx adds start-up time and memory to every process of `train`.
    from exactring.cluster.store.etcd import EtcdBackend, EtcdUser

    user = EtcdUser(user_name, password) if user_name and password else None
    return EtcdBackend(endpoints, f"exactring/v1/{name}", tls, user=user)
