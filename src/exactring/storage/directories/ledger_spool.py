"""Ledger entries on their way to a history. As objects, a long ledger takes gigabytes."""

import bisect
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from tempfile import SpooledTemporaryFile
from typing import overload

import msgspec

from exactring.storage.ledger.entry import LedgerEntry

MAX_MEMORY_BYTES = 4 << 20  # beyond it, the pages go to an unnamed file

_decode_page = msgspec.msgpack.Decoder(list[LedgerEntry]).decode
encode_page = msgspec.msgpack.encode


class LedgerSpool(Sequence[LedgerEntry]):
    """A sequence that decodes one page at a time. Use it from one thread, and close it."""

    def __init__(self, directory: Path) -> None:
        self._file = SpooledTemporaryFile(MAX_MEMORY_BYTES, dir=str(directory))  # noqa: SIM115
        self._byte_offsets, self._entry_offsets = [0], [0]
        self._error: OSError | None = None
        self.record_progress: Callable[[], None] = lambda: None  # called for each page that is read

    def append_page(self, content: bytes, entry_count: int) -> None:
        """Add the result of encode_page. If the write fails, the next read raises its OSError."""
        try:
            self._file.seek(self._byte_offsets[-1])
            self._file.write(content)
        except OSError as error:
            self._error = error
        self._byte_offsets.append(self._byte_offsets[-1] + len(content))
        self._entry_offsets.append(self._entry_offsets[-1] + entry_count)

    def close(self) -> None:
        with suppress(OSError):  # from flushing what nobody will read
            self._file.close()

    def __len__(self) -> int:
        return self._entry_offsets[-1]

    def __iter__(self) -> Iterator[LedgerEntry]:
        for page_index in range(len(self._byte_offsets) - 1):
            yield from self._read_page(page_index)

    @overload
    def __getitem__(self, index: int) -> LedgerEntry: ...
    @overload
    def __getitem__(self, index: slice) -> list[LedgerEntry]: ...
    def __getitem__(self, index: int | slice) -> LedgerEntry | list[LedgerEntry]:
        if isinstance(index, slice):
            return list(self)[index]
        index = range(len(self))[index]
        page_index = bisect.bisect_right(self._entry_offsets, index) - 1
        return self._read_page(page_index)[index - self._entry_offsets[page_index]]

    def _read_page(self, page_index: int) -> list[LedgerEntry]:
        if self._error:
            raise self._error
        self.record_progress()
        start, stop = self._byte_offsets[page_index : page_index + 2]
        self._file.seek(start)
        return _decode_page(self._file.read(stop - start))
