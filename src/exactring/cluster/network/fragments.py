"""Control messages as bounded fragments, each with a checksum.

A fragment is its payload, one byte that is 1 in a message's last fragment, and the CRC-32 of both.
Peers agree on this format as a WebSocket subprotocol. Without it a frame is a whole message, so
that a peer of any release can be told that its protocol version differs.
"""

import zlib
from collections.abc import Iterator

import msgspec

SUBPROTOCOL = "exactring-fragments"
FRAGMENT_BYTES = 256 << 10
MAX_ASSEMBLED_BYTES = 1 << 32
_CHECKSUM_BYTES = 4


def append_checksum(content: bytes) -> bytes:
    return content + zlib.crc32(content).to_bytes(_CHECKSUM_BYTES)


def remove_checksum(frame: bytes | bytearray | memoryview) -> memoryview:
    """Return the content of frame, or raise msgspec.DecodeError if it is empty or damaged."""
    content = memoryview(frame)[:-_CHECKSUM_BYTES]
    if not content or zlib.crc32(content) != int.from_bytes(frame[-_CHECKSUM_BYTES:]):
        raise msgspec.DecodeError("a message does not match its checksum")
    return content


class MessageFraming:
    """One connection's conversion between messages and frames."""

    def __init__(self, subprotocol: str | None) -> None:
        self._has_fragments = subprotocol == SUBPROTOCOL
        self._received = bytearray()

    def split_message(self, content: bytes) -> Iterator[bytes]:
        if not self._has_fragments:
            yield content
            return
        for start in range(0, len(content), FRAGMENT_BYTES):
            stop = start + FRAGMENT_BYTES
            yield append_checksum(content[start:stop] + bytes([stop >= len(content)]))

    def receive_frame(self, frame: bytes) -> bytes | bytearray | None:
        """Return the message that frame completes, if any. Raises msgspec.DecodeError."""
        if not self._has_fragments:
            return frame
        fragment = remove_checksum(frame)
        if len(self._received) + len(fragment) > MAX_ASSEMBLED_BYTES:
            raise msgspec.DecodeError(f"a message exceeds {MAX_ASSEMBLED_BYTES} bytes")
        self._received += fragment[:-1]
        if not fragment[-1]:
            return None
        content, self._received = self._received, bytearray()
        return content
