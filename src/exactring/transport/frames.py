"""The frames of a ring link; docs/internals/ring.md has the format."""

import struct
import time
import zlib
from enum import IntEnum
from typing import NamedTuple

from exactring.job.arrays import Bytes
from exactring.transport.endpoint import GenerationKey
from exactring.transport.errors import MalformedFrame

# run digest, generation, step, collective number, kind, item, payload bytes, send time
_FIELDS = struct.Struct("<8sQQQBQQQ")
# With a CRC-32, because a link waits forever for a frame whose length or name is damaged.
HEADER = struct.Struct(f"<{_FIELDS.size}sI")


class Kind(IntEnum):
    PING = 0
    GOODBYE = 1
    READY = 2
    DENSE_PARTIAL = 3
    DENSE_TOTAL = 4
    DENSE_DIFFERENCES = 5
    SPARSE_PARTIAL = 6
    SPARSE_TOTAL = 7
    SPARSE_RETURN = 8
    SUMMARY = 9
    RESULT = 10
    REPAIR = 11
    CHECKED_ROWS = 12
    FACTORS = 20


class FrameKey(NamedTuple):
    """Names a frame inside one collective. peer is the rank at the link's other end."""

    kind: int
    item: int
    peer: int


class Header(NamedTuple):
    step: int
    collective: int  # counts the collectives of a generation from 1
    key: FrameKey
    payload_bytes: int
    sent_at_ns: int = 0  # on the sender's monotonic clock; encode_header sets it


class Frame(NamedTuple):
    header: Header
    payload: Bytes


def encode_header(generation_key: GenerationKey, header: Header) -> bytes:
    step, collective, (kind, item, _), payload_bytes, _ = header
    fields = _FIELDS.pack(
        *generation_key, step, collective, kind, item, payload_bytes, time.monotonic_ns()
    )
    return HEADER.pack(fields, zlib.crc32(fields))


def decode_header(generation_key: GenerationKey, peer: int, buffer: memoryview) -> Header:
    fields, crc = HEADER.unpack(buffer)
    if zlib.crc32(fields) != crc:
        raise MalformedFrame("a header does not match its CRC-32")
    run_digest, generation, step, collective, kind, item, payload_bytes, sent_at_ns = (
        _FIELDS.unpack(fields)
    )
    if (run_digest, generation) != generation_key:
        raise MalformedFrame(f"the frame is of generation {generation} or of another run")
    return Header(step, collective, FrameKey(kind, item, peer), payload_bytes, sent_at_ns)
