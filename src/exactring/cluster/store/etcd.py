"""The etcd back end, through the JSON gateway of API version 3."""

import logging
import ssl
import time
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import httpx
import msgspec
from msgspec import Struct

from exactring.cluster.store.backend import StoreError
from exactring.system.decoding import DECODE_ERRORS

# A request to a member whose leader is dying blocks for 7 s; another member answers sooner.
REQUEST_TIMEOUT_S = 1.0
COMPACTION_INTERVAL_S = 300.0

Response = TypeVar("Response")
_logger = logging.getLogger(__name__)


class EtcdUser(NamedTuple):
    name: str
    password: str


class _AuthenticateResponse(Struct):
    token: str


class _Header(Struct):
    revision: str  # the gateway encodes 64-bit integers as strings


class _KeyValue(Struct):
    value: bytes = b""  # the gateway omits fields that have their default value


class _RangeResponse(Struct):
    kvs: tuple[_KeyValue, ...] = ()


class _TransactionResponse(Struct):
    header: _Header
    succeeded: bool = False


class EtcdBackend:
    """Sends each request to the endpoint that answered last, then to the others in turn."""

    def __init__(
        self,
        endpoints: Sequence[str],
        key_prefix: str,
        tls: ssl.SSLContext | None,
        compaction_interval_s: float = COMPACTION_INTERVAL_S,
        user: EtcdUser | None = None,
    ) -> None:
        self._user = user
        self._tokens: dict[str, str] = {}  # by endpoint
        self._endpoints = list(endpoints)
        self._key_prefix = key_prefix
        self._client = httpx.Client(verify=tls or True, timeout=REQUEST_TIMEOUT_S, trust_env=False)
        self._compaction_interval_s = compaction_interval_s
        self._next_compaction_s = 0.0
        self._compactable_revision: str | None = None

    def read(self, key: str) -> bytes | None:
        response = self._call_method("range", {"key": self._encode_key(key)}, _RangeResponse)
        return response.kvs[0].value if response.kvs else None

    def write_if(self, key: str, expected: bytes | None, updates: Mapping[str, bytes]) -> bool:
        comparison: dict[str, Any] = {"key": self._encode_key(key), "result": "EQUAL"}
        if expected is None:
            comparison |= {"target": "CREATE", "create_revision": 0}
        else:
            comparison |= {"target": "VALUE", "value": expected}
        puts = [
            {"request_put": {"key": self._encode_key(name), "value": value}}
            for name, value in updates.items()
        ]
        request = {"compare": [comparison], "success": puts}
        response = self._call_method("txn", request, _TransactionResponse)
        self._compact_when_due(response.header.revision)
        return response.succeeded

    def close(self) -> None:
        self._client.close()

    def _encode_key(self, key: str) -> bytes:
        return f"{self._key_prefix}/{key}".encode()

    def _compact_when_due(self, revision: str) -> None:
        """Drop history older than one interval: by default etcd keeps it all, up to its quota."""
        if time.monotonic() < self._next_compaction_s:
            return
        self._next_compaction_s = time.monotonic() + self._compaction_interval_s
        old_revision, self._compactable_revision = self._compactable_revision, revision
        if old_revision is not None:
            try:
                self._call_method("compaction", {"revision": old_revision}, dict)
            except StoreError as error:  # another client may have compacted further
                _logger.debug("compaction to revision %s failed: %s", old_revision, error)

    def _call_method(self, method: str, request: object, response_type: type[Response]) -> Response:
        failures = []
        for _ in range(len(self._endpoints)):
            endpoint = self._endpoints[0]
            try:
                response = self._post_request(endpoint, method, msgspec.json.encode(request))
                if response.is_success:
                    return msgspec.json.decode(response.content, type=response_type)
                failures.append(f"{endpoint}: {response.status_code} {response.text[:200].strip()}")
            except (httpx.HTTPError, ssl.SSLError, *DECODE_ERRORS) as error:
                failures.append(f"{endpoint}: {error!r}")
            self._endpoints.append(self._endpoints.pop(0))
        raise StoreError(f"no etcd endpoint answered: {'; '.join(failures)}")

    def _post_request(self, endpoint: str, method: str, body: bytes) -> httpx.Response:
        url = f"{endpoint}/v3/kv/{method}"
        if self._user is None:
            return self._client.post(url, content=body)
        if token := self._tokens.get(endpoint):
            response = self._client.post(url, content=body, headers={"Authorization": token})
            # An expired token gives 401, and one older than a change of roles 400. Neither
            # request has been applied, so it is safe to repeat.
            if response.status_code not in (HTTPStatus.UNAUTHORIZED, HTTPStatus.BAD_REQUEST):
                return response
        response = self._client.post(f"{endpoint}/v3/auth/authenticate", json=self._user._asdict())
        if not response.is_success:
            return response
        token = msgspec.json.decode(response.content, type=_AuthenticateResponse).token
        self._tokens[endpoint] = token
        return self._client.post(url, content=body, headers={"Authorization": token})
