"""Decompressing a file of several xz or bzip2 streams.

Python's readers end without an error at a later stream that is padded or damaged, and Arrow's
fails at an empty one.
"""

import bz2
import io
import lzma
from typing import IO, Any

DECOMPRESSORS: dict[str, Any] = {".xz": lzma.LZMADecompressor, ".bz2": bz2.BZ2Decompressor}
_READ_BYTES = 1 << 18


class MultiStreamReader(io.RawIOBase):
    """Every byte of file must belong to an intact stream, or be zero padding between two."""

    def __init__(self, file: IO[bytes], suffix: str) -> None:
        self._file, self._suffix = file, suffix
        self._decompressor = DECOMPRESSORS[suffix]()
        self._is_empty = True

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any, /) -> int:
        while len(buffer) > 0 and (compressed := self._read_input()) is not None:
            if content := self._decompressor.decompress(compressed, len(buffer)):
                buffer[: len(content)] = content
                return len(content)
        return 0

    def _read_input(self) -> bytes | None:
        """Return the next input of the decompressor, or None after the last stream."""
        if self._decompressor.eof:
            return self._start_next_stream()
        if not self._decompressor.needs_input:
            return b""
        if not (compressed := self._file.read(_READ_BYTES)) and not self._is_empty:
            raise EOFError("the file ends inside a compressed stream")
        self._is_empty &= not compressed
        return compressed or None

    def _start_next_stream(self) -> bytes | None:
        compressed: bytes = self._decompressor.unused_data or self._file.read(_READ_BYTES)
        while compressed:
            # Only xz allows padding.
            if start := compressed.lstrip(b"\0" if self._suffix == ".xz" else b""):
                self._decompressor = DECOMPRESSORS[self._suffix]()
                return start
            compressed = self._file.read(_READ_BYTES)
        return None
