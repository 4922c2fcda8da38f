"""A follower's requests to the leader."""

import errno

import aiohttp
from aiohttp import hdrs, web

from exactring.cluster.network.connector import UserCheckingConnector
from exactring.cluster.network.credentials import load_client_context
from exactring.cluster.settings import CoordinatorSettings

FORWARDED_HEADER = "Exactring-Forwarded"  # the hash of the follower's settings
CONNECT_TIMEOUT_S = 1.0
READ_TIMEOUT_S = 5.0


class Forwarder:
    def __init__(self, settings: CoordinatorSettings) -> None:
        credentials = settings.credentials
        self._session = aiohttp.ClientSession(
            connector=UserCheckingConnector(
                ssl=load_client_context(credentials) if credentials else True
            ),
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S),
            headers={FORWARDED_HEADER: settings.run.hash_settings()},
        )

    async def forward(self, request: web.Request, leader_url: str) -> web.Response | None:
        """Return the leader's response to request, or None if it does not answer."""
        if FORWARDED_HEADER in request.headers:  # two followers may each take the other as leader
            return None
        url, body = leader_url + request.path_qs, await request.read()
        if self._session.closed:  # a handler may outlive the server's shutdown
            return None
        try:
            async with self._session.request(
                request.method, url, data=body or None, allow_redirects=False
            ) as response:
                headers = {hdrs.CONTENT_TYPE: response.headers.get(hdrs.CONTENT_TYPE, "text/plain")}
                content = await response.read()
                return web.Response(status=response.status, body=content, headers=headers)
        except (aiohttp.ClientError, OSError):
            return None

    async def fetch(self, url: str) -> bytes:
        """Return the body of a successful GET, and else no bytes."""
        if self._session.closed:
            return b""
        try:
            async with self._session.get(url, allow_redirects=False) as response:
                return await response.read() if response.ok else b""
        except (aiohttp.ClientError, OSError):
            return b""

    async def deliver_content(self, url: str, content: bytes, timeout_s: float) -> bool:
        """POST content. Return False if a process at url may be running, and has not answered."""
        if self._session.closed:
            return False
        timeout = aiohttp.ClientTimeout(total=timeout_s)
        try:
            async with self._session.post(
                url, data=content, allow_redirects=False, timeout=timeout
            ) as response:
                return response.status < web.HTTPInternalServerError.status_code
        except (aiohttp.ClientError, OSError) as error:
            return isinstance(error, OSError) and error.errno == errno.ECONNREFUSED

    async def probe_port(self, url: str) -> bool | None:
        """Return True if url answers, False if it refuses the connection, and otherwise None."""
        try:
            async with self._session.get(url + "/healthz", allow_redirects=False) as response:
                await response.read()
                return True
        except (aiohttp.ClientError, OSError) as error:
            is_refused = isinstance(error, OSError) and error.errno == errno.ECONNREFUSED
            return False if is_refused else None

    async def close(self) -> None:
        await self._session.close()
