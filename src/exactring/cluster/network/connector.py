"""The connector of every aiohttp client that talks to a coordinator."""

from typing import Any

import aiohttp
from aiohttp.connector import Connection

from exactring.transport.sockets import check_server_user


class UserCheckingConnector(aiohttp.TCPConnector):
    """Without TLS, it sends no request to a listener of another user of this host."""

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:
        connection = await super().connect(req, *args, **kwargs)
        try:
            if connection.transport is None:
                raise ConnectionResetError("the server closed the connection")
            if not req.is_ssl():
                check_server_user(connection.transport.get_extra_info("socket"))
        except OSError:
            connection.close()
            raise
        return connection
