"""The S3 requests. Each one either succeeds or raises; see client.open_client for the errors."""

import functools
import hashlib
import re
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from exactring.object_store.client import (
    MAX_ATTEMPT_COUNT,
    PENDING_ATTEMPT_KEY,
    READ_LIMITS,
    WRITE_LIMITS,
    AmbiguousNotFoundError,
    PreconditionError,
    RequestLimits,
    RequestRefusedError,
    StoreUnavailableError,
    UnsupportedRequestError,
    build_missing_error,
    get_transfer_errors,
    open_client,
)

_FIRST_BACKOFF_S = 0.2
# boto3 enlarges the parts of a file that would need more than 10,000, and streams them from disk.
_PART_BYTES = 16 << 20
_UPLOAD_THREAD_COUNT = 8
_PAGE_SIZE = 1000
MAX_COPY_BYTES = 5 * 10**9  # S3's limit for one CopyObject
_S3_ETAG = re.compile(r"[0-9a-fA-F]{32}(-\d+)?")  # a web server's has the file's time and size
WRITER_KEY = "exactring-writer"


class ObjectName(NamedTuple):
    bucket: str
    key: str

    def __str__(self) -> str:
        return f"s3://{self.bucket}/{self.key}"


class ObjectVersion(NamedTuple):
    """One version of an object. The st_ fields are those of os.stat_result."""

    name: ObjectName
    etag: str  # without quotes; empty if the store reports none
    st_size: int
    st_mtime_ns: int
    writer: str = ""  # that of upload_file; a listing has none

    @property
    def st_ctime_ns(self) -> int:
        return self.st_mtime_ns


def read_version(name: ObjectName, limits: RequestLimits = READ_LIMITS) -> ObjectVersion | None:
    """Return the current version of the object, or None if it does not exist."""
    try:
        with open_client(str(name), limits) as client:
            response = client.head_object(Bucket=name.bucket, Key=name.key)
    except FileNotFoundError:
        return _confirm_absence(name, limits)
    except RequestRefusedError:
        # A refusal of HEAD names no cause. Under a policy that is limited to a prefix, it is
        # also the answer for a missing object. A listing tells both.
        if _find_listed_version(name):
            raise
        return None
    return _confirm_version(name, response)


def check_readable(version: ObjectVersion, limits: RequestLimits) -> None:
    """Read one byte. HEAD succeeds for an archived object, and without the key that decrypts it."""
    name = version.name
    if version.st_size > 0:
        with open_client(str(name), limits) as client:
            response = client.get_object(Bucket=name.bucket, Key=name.key, Range="bytes=0-0")
            with response["Body"]:
                response["Body"].read(1)


def _may_be_gateway_page(response: dict[str, Any]) -> bool:
    """A gateway may answer every request with status 200 and a maintenance page."""
    is_html = str(response.get("ContentType", "")).startswith("text/html")
    has_request_id = bool(response.get("ResponseMetadata", {}).get("RequestId"))
    return is_html or not (has_request_id or _S3_ETAG.fullmatch(_get_etag(response)))


def _confirm_version(name: ObjectName, response: dict[str, Any]) -> ObjectVersion:
    version = _build_version(name, response.get("ContentLength", -1), response)
    if _may_be_gateway_page(response):
        with suppress(RequestRefusedError):  # only the store itself refuses a listing
            listed = _find_listed_version(name)
            if listed is None or listed.st_size != version.st_size:
                raise StoreUnavailableError(f"the response for {name} differs from its listing")
    return version


def _find_listed_version(name: ObjectName) -> ObjectVersion | None:
    for _ in range(2):  # a key that was damaged in transit must not count as absence
        if (first := find_first_object(name)) is None or first.name == name:
            return first
    return None


def _confirm_absence(name: ObjectName, limits: RequestLimits) -> ObjectVersion | None:
    """Repeat a HEAD that got 404 as a GET, whose body shows whether the store itself answers."""
    try:
        with open_client(str(name), limits) as client:
            response = client.get_object(Bucket=name.bucket, Key=name.key)
            response["Body"].close()
    except (FileNotFoundError, RequestRefusedError):
        return None
    except AmbiguousNotFoundError:
        return _find_listed_version(name)  # a gateway without a store fails this too
    return _confirm_version(name, response)


def find_first_object(prefix: ObjectName) -> ObjectVersion | None:
    """Return the first object whose key starts with prefix.key, from one request."""
    first = next(_request_listing(prefix, "", 1), None)
    return first if isinstance(first, ObjectVersion) else None


def list_objects(prefix: ObjectName, delimiter: str = "") -> list[ObjectVersion | ObjectName]:
    """Return the objects whose key starts with prefix.key, and with a delimiter, the prefixes.

    No hash covers a listing, so two must agree. If they differ, by damage in transit or because
    of a writer, a third one decides those entries.
    """

    def request_entries() -> dict[ObjectName, ObjectVersion | ObjectName]:
        items = _request_listing(prefix, delimiter, _PAGE_SIZE)
        return {item.name if isinstance(item, ObjectVersion) else item: item for item in items}

    if (entries := request_entries()) != (second := request_entries()):
        entries = request_entries() | {
            x: item for x, item in entries.items() if second.get(x) == item
        }
    for name in (item for item in entries if not item.key.startswith(prefix.key)):
        raise StoreUnavailableError(f"the listing of {prefix} is damaged: it has {name}")
    return list(entries.values())


def _request_listing(
    prefix: ObjectName, delimiter: str, page_size: int
) -> Iterator[ObjectVersion | ObjectName]:
    options = {"Delimiter": delimiter} if delimiter else {}
    with open_client(str(prefix)) as client:
        for page in client.get_paginator("list_objects_v2").paginate(
            Bucket=prefix.bucket, Prefix=prefix.key, MaxKeys=page_size, **options
        ):
            if page.get("IsTruncated") and not page.get("NextContinuationToken"):
                raise StoreUnavailableError(f"the listing of {prefix} is incomplete")
            for item in page.get("Contents", ()):
                yield _build_version(ObjectName(prefix.bucket, item["Key"]), item["Size"], item)
            for item in page.get("CommonPrefixes", ()):
                yield ObjectName(prefix.bucket, item["Prefix"])


def read_range(version: ObjectVersion, offset: int, byte_count: int) -> bytes:
    """Return exactly byte_count bytes of version. Raises PreconditionError if it was replaced."""
    try:
        return _request_range(version, offset, byte_count)
    except PreconditionError as error:
        if read_version(version.name) is None:  # SeaweedFS answers 412 for a deleted object too
            raise build_missing_error(str(version.name)) from error
        raise


def _request_range(version: ObjectVersion, offset: int, byte_count: int) -> bytes:
    name, byte_range = version.name, f"{offset}-{offset + byte_count - 1}"
    options = {"IfMatch": f'"{version.etag}"'} if version.etag else {}
    with open_client(str(name)) as client:
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            response = client.get_object(
                Bucket=name.bucket, Key=name.key, Range=f"bytes={byte_range}", **options
            )
            with response["Body"]:
                if version.etag and _get_etag(response) not in ("", version.etag):
                    if "ContentRange" not in response:
                        _confirm_version(name, response)
                    raise PreconditionError(str(name))  # the store ignores If-Match
                _check_total_size(version, response)
                try:
                    content = bytes(response["Body"].read())
                    break
                except get_transfer_errors():  # boto3 does not retry once the body has begun
                    if attempt == MAX_ATTEMPT_COUNT:
                        raise
            time.sleep(_FIRST_BACKOFF_S * 2 ** (attempt - 1))
    if len(content) != byte_count:
        raise StoreUnavailableError(f"{name} returned {len(content)} bytes for range {byte_range}")
    return content


def _check_total_size(version: ObjectVersion, response: dict[str, Any]) -> None:
    """With too small a size, a reader would miss the end of the object. 0 means any size."""
    total = str(response.get("ContentRange", "")).rpartition("/")[2]
    if version.st_size and total.isdecimal() and int(total) != version.st_size:
        if not version.etag:
            raise PreconditionError(str(version.name))
        raise StoreUnavailableError(
            f"{version.name} has {total} bytes in one response, but {version.st_size} in another"
        )


def read_confirmed_range(version: ObjectVersion, offset: int, byte_count: int) -> bytes:
    """Like read_range, for bytes that no hash covers: two downloads must agree."""
    previous = read_range(version, offset, byte_count)
    for _ in range(MAX_ATTEMPT_COUNT):
        if (content := read_range(version, offset, byte_count)) == previous:
            return content
        previous = content
    raise StoreUnavailableError(f"the downloads of {version.name} at {offset=} keep differing")


class _ConditionalClient:
    """boto3's transfer manager accepts no conditions, so its client adds them."""

    def __init__(self, client: Any, conditions: dict[str, str]) -> None:
        self._client, self._conditions = client, conditions

    def __getattr__(self, name: str) -> Any:
        if name in ("put_object", "complete_multipart_upload"):
            return functools.partial(getattr(self._client, name), **self._conditions)
        return getattr(self._client, name)


def upload_file(
    name: ObjectName,
    source: Path,
    writer: str = "",
    conditions: dict[str, str] | None = None,
    has_other_etag: bool = False,
) -> None:
    """Replace the object by the local file source. A failed multipart upload is aborted.

    writer is stored as metadata. conditions has IfMatch or IfNoneMatch. has_other_etag uses other
    parts, and so gives the same bytes another ETag than that of compute_etag.
    """
    from boto3.s3.transfer import TransferConfig, create_transfer_manager

    config = TransferConfig(
        multipart_threshold=1 if has_other_etag else _PART_BYTES,
        multipart_chunksize=2 * _PART_BYTES if has_other_etag else _PART_BYTES,
        max_concurrency=_UPLOAD_THREAD_COUNT,
        preferred_transfer_client="classic",
        use_threads=threading.main_thread().is_alive(),  # afterwards boto3 can start none
    )
    with (
        open_client(str(name), WRITE_LIMITS) as client,
        create_transfer_manager(_ConditionalClient(client, conditions or {}), config) as manager,
    ):
        options = {"Metadata": {WRITER_KEY: writer}} if writer else {}
        manager.upload(str(source), name.bucket, name.key, options).result()


def compute_etag(source: Path) -> str:
    """Return the ETag that S3 derives from the bytes that upload_file sends for source."""
    with source.open("rb") as file:
        parts = iter(lambda: file.read(_PART_BYTES), b"")
        digests = [hashlib.md5(part, usedforsecurity=False).digest() for part in parts]
        if file.tell() < _PART_BYTES:
            return (digests or [hashlib.md5(usedforsecurity=False).digest()])[0].hex()
    return f"{hashlib.md5(b''.join(digests), usedforsecurity=False).hexdigest()}-{len(digests)}"


def write_object(
    name: ObjectName, content: bytes, conditions: dict[str, str] | None = None
) -> None:
    with open_client(str(name), WRITE_LIMITS) as client:
        client.put_object(Bucket=name.bucket, Key=name.key, Body=content, **(conditions or {}))


def copy_object(source: ObjectVersion, target: ObjectName, conditions: dict[str, str]) -> bool:
    """Copy inside the store, in parts if one request may not. conditions are those on target.

    Return whether no earlier attempt can still be under way.
    """
    from boto3.s3.transfer import TransferConfig, create_transfer_manager

    with open_client(str(target), WRITE_LIMITS) as client:
        origin = {"Bucket": source.name.bucket, "Key": source.name.key}
        if source.st_size <= MAX_COPY_BYTES:
            fields = {"Bucket": target.bucket, "Key": target.key, **conditions}
            return _is_only_attempt(client.copy_object(**fields, CopySource=origin))
        config = TransferConfig(
            multipart_threshold=MAX_COPY_BYTES,
            multipart_chunksize=MAX_COPY_BYTES // 8,
            preferred_transfer_client="classic",
            use_threads=False,
        )
        with create_transfer_manager(_ConditionalClient(client, conditions), config) as manager:
            manager.copy(origin, target.bucket, target.key).result()
        return False


def is_first_attempt_refused(error: Exception) -> bool:
    """Return whether the request that raised error has certainly had no effect."""
    response = getattr(error.__cause__, "response", {})
    refusals = RequestRefusedError | PreconditionError | UnsupportedRequestError
    return isinstance(error, refusals) and _is_only_attempt(response)


def _is_only_attempt(response: dict[str, Any]) -> bool:
    """The throttled attempts of a copy do not count."""
    is_retry = response.get("ResponseMetadata", {}).get("RetryAttempts") != 0
    return not response.get(PENDING_ATTEMPT_KEY, is_retry)


def delete_object(name: ObjectName, conditions: dict[str, str] | None = None) -> None:
    with open_client(str(name)) as client:
        client.delete_object(Bucket=name.bucket, Key=name.key, **(conditions or {}))


def _get_etag(response: dict[str, Any]) -> str:
    return str(response.get("ETag", "")).strip('"')


def _build_version(name: ObjectName, byte_count: int, response: dict[str, Any]) -> ObjectVersion:
    modified = response.get("LastModified")
    time_ns = int(modified.timestamp()) * 10**9 if modified else 0
    metadata = {key.lower(): value for key, value in response.get("Metadata", {}).items()}
    writer = metadata.get(WRITER_KEY, "")
    return ObjectVersion(name, _get_etag(response), byte_count, time_ns, writer)
