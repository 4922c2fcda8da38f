"""A multipart upload of bytes that no local file holds (journal/streamed-export.md)."""

import base64
import hashlib
from contextlib import suppress
from typing import NamedTuple

from exactring.errors import ExactringError
from exactring.object_store.client import (
    MAX_ATTEMPT_COUNT,
    PROBE_LIMITS,
    WRITE_LIMITS,
    PreconditionError,
    RequestRefusedError,
    open_client,
)
from exactring.object_store.operations import WRITER_KEY, ObjectName, ObjectVersion, read_range

MAX_PART_COUNT = 10_000
MIN_PART_BYTES = 5 << 20  # of all parts but the last
_DIGEST_ERROR_CODES = "BadDigest", "InvalidDigest", "XAmzContentSHA256Mismatch"


class _Part(NamedTuple):
    etag: str
    md5: str
    byte_count: int


class StreamedUpload:
    """The object is invisible until complete_upload. Parts may be uploaded concurrently."""

    def __init__(self, name: ObjectName, writer: str) -> None:
        self._name, self._parts = name, dict[int, _Part]()
        self._has_opaque_etags = False  # as under a KMS key
        self._fields = {"Bucket": name.bucket, "Key": name.key}
        with open_client(str(name), WRITE_LIMITS) as client:
            response = client.create_multipart_upload(**self._fields, Metadata={WRITER_KEY: writer})
        self._fields["UploadId"] = response["UploadId"]

    def upload_part(self, part_index: int, content: bytes) -> None:
        """A part that was damaged in transit is sent again."""
        digest = hashlib.md5(content, usedforsecurity=False).digest()
        fields = {"PartNumber": part_index + 1, "ContentMD5": base64.b64encode(digest).decode()}
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            try:
                with open_client(str(self._name), WRITE_LIMITS) as client:
                    etag = client.upload_part(**self._fields, **fields, Body=content).get(
                        "ETag", ""
                    )
            except RequestRefusedError as error:
                is_damaged = any(code in str(error) for code in _DIGEST_ERROR_CODES)
                if attempt == MAX_ATTEMPT_COUNT or not is_damaged:
                    raise
                continue
            self._parts[part_index] = _Part(etag.strip('"'), digest.hex(), len(content))
            if etag.strip('"') == digest.hex() or self._has_opaque_etags:
                return
        self._has_opaque_etags = True

    def complete_upload(self, conditions: dict[str, str] | None) -> None:
        """conditions has IfMatch or IfNoneMatch."""
        parts = [
            {"PartNumber": index + 1, "ETag": f'"{part.etag}"'}
            for index, part in sorted(self._parts.items())
        ]
        try:
            with open_client(str(self._name), WRITE_LIMITS) as client:
                client.complete_multipart_upload(
                    **self._fields, **(conditions or {}), MultipartUpload={"Parts": parts}
                )
        except RequestRefusedError as error:
            # A repeated request gets this code if the first succeeded. has_content then decides.
            if "NoSuchUpload" not in str(error):
                raise

    def abort_upload(self) -> None:
        """Delete the parts, if the store is reachable."""
        with suppress(ExactringError), open_client(str(self._name), PROBE_LIMITS) as client:
            client.abort_multipart_upload(**self._fields)

    def has_content(self, version: ObjectVersion) -> bool:
        """Check the result of complete_upload. A part is read back unless its ETag was its MD5."""
        parts, offset = [part for _, part in sorted(self._parts.items())], 0
        if version.st_size != sum(part.byte_count for part in parts):
            return False
        with suppress(PreconditionError, FileNotFoundError):
            for part in parts:
                if part.etag != part.md5 or not version.writer:  # it may be an older object
                    content = read_range(version, offset, part.byte_count)
                    if hashlib.md5(content, usedforsecurity=False).hexdigest() != part.md5:
                        return False
                offset += part.byte_count
            return True
        return False
