"""Who may send which request to a coordinator's port."""

import ipaddress
import socket

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware

from exactring.cluster.network.credentials import is_read_only
from exactring.cluster.settings import CoordinatorSettings
from exactring.transport.sockets import check_peer_user

READ_ONLY_PATHS = ("/metrics", "/v1/status", "/healthz")


def build_access_middleware(settings: CoordinatorSettings) -> Middleware:
    """Check each request before it is handled or forwarded with the member certificate."""

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        # A browser sends Origin with every POST and WebSocket, and a rebound name as Host.
        # The other two headers show a page's plain GET, as for an image.
        headers = request.headers
        is_embedded = hdrs.REFERER in headers or headers.get("Sec-Fetch-Site", "none") != "none"
        if hdrs.ORIGIN in headers or is_embedded:
            raise web.HTTPForbidden(text="requests from web pages are refused")
        if settings.credentials is not None:
            _check_certificate(request)
        elif not _is_own_host(request, settings.host):
            raise web.HTTPForbidden(text="without credentials, Host must name this machine")
        else:
            _check_local_user(request)
        try:
            return await handler(request)
        except web.RequestPayloadError as error:
            raise web.HTTPBadRequest(text=f"cannot decode the request body: {error}") from error

    return check_access


def _check_certificate(request: web.Request) -> None:
    certificate = request.get_extra_info("peercert")
    if not certificate:
        raise web.HTTPForbidden(text="the connection is closed")
    if is_read_only(certificate) and request.path not in READ_ONLY_PATHS:
        raise web.HTTPForbidden(
            text=f"the read-only certificate may only read {', '.join(READ_ONLY_PATHS)}"
        )


def _check_local_user(request: web.Request) -> None:
    if (connection := request.get_extra_info("socket")) is None:
        raise web.HTTPForbidden(text="the connection is closed")
    try:
        check_peer_user(connection)
    except PermissionError as error:
        raise web.HTTPForbidden(text=str(error)) from error


def _is_own_host(request: web.Request, listen_host: str) -> bool:
    try:
        host = request.url.host or ""
        own_names = ("localhost", listen_host, socket.gethostname().lower())
        return host in own_names or bool(ipaddress.ip_address(host))
    except ValueError:
        return False
