"""JSON objects whose last member is a checksum, such as the values of the control store."""

import re
import zlib
from typing import Any

import msgspec

_MEMBER = b',"crc32":'
_CHECKSUMMED = re.compile(rb"(.*)" + _MEMBER + rb"([0-9]{1,10})\}", re.DOTALL)


def encode_value(value: msgspec.Struct) -> bytes:
    content = msgspec.json.encode(value)[:-1]
    return b"%b%b%d}" % (content, _MEMBER, zlib.crc32(content))


def decode_value(content: bytes, value_type: object) -> Any:
    """Raise one of DECODE_ERRORS for a damaged value. Earlier releases wrote no checksum."""
    if _MEMBER in content:
        match = _CHECKSUMMED.fullmatch(content)
        if match is None or zlib.crc32(match[1]) != int(match[2]):
            raise msgspec.DecodeError("the value does not match its checksum")
    return msgspec.json.decode(content, type=value_type)
