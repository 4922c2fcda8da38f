"""The boto3 client of this process, and the translation of its errors.

The standard AWS_* variables and ~/.aws configure it. boto3 is imported at the first request.
"""

import errno
import functools
import os
import re
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from traceback import walk_tb
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from exactring.errors import ExactringError, InputError

MAX_ATTEMPT_COUNT = 6  # with the client's backoff, a request outlasts seconds of throttling
PENDING_ATTEMPT_KEY = "HasPendingAttempt"
_MAX_IDLE_CONNECTION_COUNT = 32
_CREDENTIAL_RELOAD_INTERVAL_S = 30.0
_AMAZON_DOMAINS = ".amazonaws.com", ".amazonaws.com.cn", ".api.aws"
_RESULT_TAGS = {
    operation: re.compile(rb"<(\w+:)?%s" % root_name)
    for operation, root_name in (
        ("ListObjectsV2", b"List"),
        ("CreateMultipartUpload", b"(Initiate|Create)"),
        ("CompleteMultipartUpload", b"Complete"),
    )
}
_LISTED_TIME = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z")
_CHECKSUM_SETTINGS = "request_checksum_calculation", "response_checksum_validation"


class RequestLimits(NamedTuple):
    connect_timeout_s: float
    read_timeout_s: float
    attempt_count: int


READ_LIMITS = RequestLimits(10.0, 10.0, MAX_ATTEMPT_COUNT)
WRITE_LIMITS = RequestLimits(10.0, 60.0, MAX_ATTEMPT_COUNT)  # a store may join parts that long
PROBE_LIMITS = RequestLimits(2.0, 3.0, 2)


class StoreUnavailableError(ExactringError):
    """A request failed although the object may exist. It says nothing about the data.

    It is no OSError, because readers take those to mean that a file is missing or damaged.
    """


class AmbiguousNotFoundError(StoreUnavailableError):
    """Status 404 without an error code: a gateway's outage, or a minimal store's missing object."""


class RequestRefusedError(StoreUnavailableError):
    """The store works, and refuses the request: for its credentials, bucket or policy."""


class AccessDeniedError(RequestRefusedError):
    """The store's policy does not allow the request."""


class UnsupportedRequestError(StoreUnavailableError):
    """The store does not implement a header of the request."""


class PreconditionError(InputError):
    """The object is not the version that the request names."""

    def __init__(self, url: str) -> None:
        super().__init__(f"{url} was replaced while it was in use; run the command again")


class _ClientCache:
    def __init__(self) -> None:
        self.clear()
        # A forked child must share neither its parent's connections nor a held lock.
        os.register_at_fork(after_in_child=self.clear)

    def clear(self) -> None:
        self._lock = threading.Lock()
        self._clients: dict[tuple[object, ...], Any] = {}
        self._creation_time = 0.0

    def get_client(self, limits: RequestLimits) -> Any:
        variables = ((name, os.environ[name]) for name in os.environ if name.startswith("AWS_"))
        key = limits, *variables
        with self._lock:
            if key not in self._clients:
                self._clients[key] = _create_client(limits)
                self._creation_time = time.monotonic()
            return self._clients[key]

    def reload_credentials(self) -> None:
        """boto3 reads a credentials file once, so a long run would not see it renewed."""
        with self._lock:
            if time.monotonic() - self._creation_time > _CREDENTIAL_RELOAD_INTERVAL_S:
                self._clients.clear()


_cache = _ClientCache()


@contextmanager
def open_client(url: str, limits: RequestLimits = READ_LIMITS) -> Iterator[Any]:
    """Yield the client for requests about url, and translate their failures.

    Raises FileNotFoundError, PreconditionError, InputError or StoreUnavailableError.
    """
    from botocore import exceptions

    try:
        yield _cache.get_client(limits)
    except exceptions.ClientError as error:
        raise _translate_response(url, error) from error
    except exceptions.ParamValidationError as error:
        raise InputError(f"{url} is not a valid object name: {error}") from error
    except get_transfer_errors() as error:
        raise StoreUnavailableError(f"a request for {url} failed: {error}") from error
    except Exception as error:
        # A credential provider raises built-in types, such as RuntimeError for expired keys.
        modules = {frame.f_globals.get("__name__") for frame, _ in walk_tb(error.__traceback__)}
        if "botocore.parsers" in modules and isinstance(error, ValueError):  # such as for a date
            raise StoreUnavailableError(f"the response for {url} is malformed: {error}") from error
        if "botocore.credentials" not in modules:
            raise
        raise StoreUnavailableError(f"there are no valid credentials for {url}: {error}") from error


def get_transfer_errors() -> tuple[type[Exception], ...]:
    """Return the errors of a request that got no complete response."""
    from botocore.exceptions import BotoCoreError
    from botocore.parsers import ResponseParserError
    from urllib3.exceptions import HTTPError  # botocore passes on a TLS error within a body

    return BotoCoreError, ResponseParserError, HTTPError


def build_missing_error(url: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "No such object", url)


def _translate_response(url: str, error: Any) -> Exception:
    code = error.response.get("Error", {}).get("Code")
    http_status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode")
    is_read = error.operation_name in ("GetObject", "HeadObject")
    # The response to HEAD has no body. Any other 404 without an S3 error code is a gateway's.
    if (is_read and code == "NoSuchKey") or (error.operation_name, code) == ("HeadObject", "404"):
        return build_missing_error(url)
    if http_status == 412:
        return PreconditionError(url)
    message = f"a request for {url} failed: {error}"
    if http_status == 501 or code == "NotImplemented":
        return UnsupportedRequestError(message)
    if http_status == 404 and code in ("404", "", None):
        return AmbiguousNotFoundError(message)
    if http_status == 401:  # some gateways answer a revoked key with it
        _cache.reload_credentials()
    if http_status not in (400, 403, 404) or code in ("RequestTimeout", "404", "", None):
        return StoreUnavailableError(message)
    _cache.reload_credentials()
    return (AccessDeniedError if code in ("AccessDenied", "403") else RequestRefusedError)(message)


def _record_pending_attempt(request_dict: dict[str, Any], response: Any, **_: Any) -> None:
    """Note in the response whether an earlier attempt, which was not throttled, may still end."""
    context, parsed = request_dict["context"], response[1] if response else {}
    parsed[PENDING_ATTEMPT_KEY] = context.get(PENDING_ATTEMPT_KEY, False)
    if parsed.get("Error", {}).get("Code") != "SlowDown":
        context[PENDING_ATTEMPT_KEY] = True


def _reject_cut_response(operation_model: Any, response_dict: dict[str, Any], **_: Any) -> None:
    """Make a 200 response without its XML result a server error, which boto3 retries.

    Without a Content-Length, a connection that closes after the headers gives an empty body.
    """
    pattern = _RESULT_TAGS.get(operation_model.name)
    if (
        pattern
        and response_dict["status_code"] == 200
        and not pattern.search(response_dict["body"])
    ):
        response_dict["status_code"] = 500


def _reject_gateway_page(response_dict: dict[str, Any], **_: Any) -> None:
    """Make a gateway's own page with status 200 a server error, and not an object or a receipt."""
    headers = {name.lower(): value for name, value in response_dict["headers"].items()}
    if response_dict["status_code"] != 200 or any(name.startswith("x-amz-") for name in headers):
        return
    content_type = headers.get("content-type", "").partition(";")[0].lower()
    is_message = content_type in ("text/plain", "application/json")
    is_message &= not headers.keys() & {"etag", "last-modified"}
    body = response_dict["body"]
    is_result = isinstance(body, bytes) and any(tag.search(body) for tag in _RESULT_TAGS.values())
    is_empty = headers.get("content-length") == "0"
    if (is_message or content_type == "text/html") and not (is_result or is_empty):
        if not isinstance(body, bytes):
            body.close()
        response_dict.update(status_code=500, body=b"")


def _reject_gateway_redirect(operation_model: Any, response_dict: dict[str, Any], **_: Any) -> None:
    """After a redirect without a region, boto3 sends HeadBucket, and would recurse without end."""
    http_status = response_dict["status_code"]
    has_region = "x-amz-bucket-region" in map(str.lower, response_dict["headers"])
    if operation_model.name == "HeadBucket" and http_status in (301, 302, 307) and not has_region:
        from botocore.parsers import ResponseParserError

        raise ResponseParserError(f"a redirect with status {http_status} names no region")


def _choose_retry_delay_s(attempt_count: int, **event: Any) -> float | None:
    """Retry where botocore does not: beyond its quota, and after a conflict of two writes.

    A client's requests share the quota, so a few failures would leave the others no retry. S3
    answers ConditionalRequestConflict while another write is under way, and expects a repetition.
    """
    from botocore.retries import standard

    context = standard.RetryEventAdapter().create_retry_context(**event)
    is_conflict = context.get_error_code() == "ConditionalRequestConflict"
    is_retryable = is_conflict or standard.StandardRetryConditions(attempt_count).is_retryable(
        context
    )
    if is_retryable and context.attempt_number < attempt_count:
        return float(standard.ExponentialBackoff().delay_amount(context))
    return None


def _parse_time(text: str) -> datetime:
    """botocore's own parser takes most of the time of a listing."""
    from botocore.utils import parse_timestamp

    parse_text = datetime.fromisoformat if _LISTED_TIME.fullmatch(str(text)) else parse_timestamp
    return parse_text(text)


def _create_client(limits: RequestLimits) -> Any:
    import boto3
    from botocore import UNSIGNED
    from botocore.config import Config
    from botocore.session import get_session

    core = get_session()
    core.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=_parse_time)
    session = boto3.Session(region_name=os.environ.get("AWS_REGION") or None, botocore_session=core)
    session.events.register("before-parse.s3", _reject_cut_response)
    session.events.register("before-parse.s3", _reject_gateway_page)
    session.events.register("before-parse.s3", _reject_gateway_redirect)
    session.events.register("needs-retry.s3.CopyObject", _record_pending_attempt)
    choose_delay_s = functools.partial(_choose_retry_delay_s, limits.attempt_count)
    session.events.register_last("needs-retry.s3", choose_delay_s)
    config = Config(
        connect_timeout=limits.connect_timeout_s,
        read_timeout=limits.read_timeout_s,
        retries={"mode": "standard", "total_max_attempts": limits.attempt_count},
        max_pool_connections=_MAX_IDLE_CONNECTION_COUNT,
        signature_version=None if session.get_credentials() else UNSIGNED,  # a public bucket
    )
    try:
        client = session.client("s3", config=config)
    except ValueError as error:  # a malformed endpoint
        raise StoreUnavailableError(f"the AWS_* variables are invalid: {error}") from error
    if (urlsplit(client.meta.endpoint_url).hostname or "").endswith(_AMAZON_DOMAINS):
        return client
    # Over TLS, boto3 appends a checksum to each upload, which some other servers store as part of
    # the object. Some also answer a ranged read with the checksum of the whole object. Without
    # these checksums, the request's signature covers the SHA-256 of the upload.
    names = (name for name in _CHECKSUM_SETTINGS if f"AWS_{name.upper()}" not in os.environ)
    checksum_config = Config(**dict.fromkeys(names, "when_required"))
    return session.client("s3", config=config.merge(checksum_config))
