"""A small JSON value that is checksummed, sequenced and stored in two files.

The copies are overwritten in place, one after the other, in space that is reserved ahead. So an
update needs no free space, and a crash or one damaged copy leaves the previous or the new value.
"""

import os
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from exactring.system import failpoints
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import open_output, sync_directory, sync_file
from exactring.system.locks import wait_for_lock, wait_for_shared_lock

RESERVED_BYTE_COUNT = 4096  # by which the content can grow once the disk is full
_BLOCK_BYTE_COUNT = 4096
_ABSENCE_ERRORS = FileNotFoundError, NotADirectoryError


class _Envelope(msgspec.Struct, frozen=True):
    sequence: int  # counts the durable updates, from 1
    checksum: int
    value: msgspec.Raw


class _Copy(NamedTuple):
    sequence: int = 0  # 0 unless the copy is intact
    value: bytes | None = None
    read_error: OSError | None = None


class MirroredFile:
    """NAME-0.json and NAME-1.json in a directory. Any number of processes may use them."""

    def __init__(self, directory: Path, name: str) -> None:
        self.paths = directory / f"{name}-0.json", directory / f"{name}-1.json"
        self._lock_path = directory / f"{name}.lock"

    def read_value(self) -> bytes | None:
        """Return None if both copies are absent or damaged.

        A failed read raises OSError, unless the other copy is intact.
        """
        copies = self._read_copies()
        if not any(copy.sequence for copy in copies):  # an update may have overlapped both reads
            with suppress(*_ABSENCE_ERRORS), wait_for_shared_lock(self._lock_path):
                copies = self._read_copies()
        return _choose_copy(copies).value

    def update_value(
        self, update: Callable[[bytes | None], bytes], *, is_durable: bool = True
    ) -> None:
        """Store update(value), which is called under the lock, and repair a defective copy.

        Without is_durable, only copy 0 is written and nothing is synced. A power loss or damage
        then reverts to the last durable value.
        """
        with wait_for_lock(self._lock_path):
            copies = self._read_copies()
            newest = _choose_copy(copies)
            value = update(newest.value)
            is_mirrored = copies[0].sequence == copies[1].sequence > 0
            if is_mirrored and value == newest.value:
                return
            if is_mirrored and not is_durable:
                self._write_copies(self.paths[:1], _encode_copy(newest.sequence, value), 0)
                return
            paths = self.paths
            if copies[1].sequence < newest.sequence:  # the only current copy is overwritten last
                with paths[0].open("r+b") as file:
                    sync_file(file)
                paths = paths[1], paths[0]
            self._write_copies(paths, _encode_copy(newest.sequence + 1, value), os.O_DSYNC)

    def _read_copies(self) -> list[_Copy]:
        return [_read_copy(path) for path in self.paths]

    def _write_copies(self, paths: tuple[Path, ...], line: bytes, flags: int) -> None:
        """A full disk raises OSError before any copy has changed."""
        for path in paths:
            _reserve_space(path, len(line))
        for path in paths:
            with suppress(OSError):
                _reserve_space(path, len(line) + RESERVED_BYTE_COUNT)
            _overwrite_file(path, line.ljust(path.stat().st_size), flags)


def _choose_copy(copies: list[_Copy]) -> _Copy:
    """Of equal sequences, copy 0 is chosen: it has the updates that are not durable."""
    newest = max(copies, key=lambda copy: copy.sequence)
    for copy in copies:
        if copy.read_error and not newest.sequence:
            raise copy.read_error
    return newest


def _read_copy(path: Path) -> _Copy:
    try:
        line = path.read_bytes().partition(b"\n")[0]
        envelope = msgspec.json.decode(line, type=_Envelope)
    except (*_ABSENCE_ERRORS, *DECODE_ERRORS):
        return _Copy()
    except OSError as error:
        return _Copy(read_error=error)
    copy = _Copy(envelope.sequence, value := bytes(envelope.value))
    return copy if _compute_checksum(copy.sequence, value) == envelope.checksum else _Copy()


def _encode_copy(sequence: int, value: bytes) -> bytes:
    envelope = _Envelope(sequence, _compute_checksum(sequence, value), msgspec.Raw(value))
    return msgspec.json.encode(envelope) + b"\n"


def _compute_checksum(sequence: int, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(b"%d" % sequence))


def _reserve_space(path: Path, byte_count: int) -> None:
    """Create path, and extend it to the blocks that byte_count needs."""
    block_count = -(-byte_count // _BLOCK_BYTE_COUNT)
    with open_output(path, "ab") as file:
        if file.tell() == 0:
            sync_directory(path.parent)
        file.write(b" " * (block_count * _BLOCK_BYTE_COUNT - file.tell()))


def _overwrite_file(path: Path, content: bytes, flags: int) -> None:
    """With O_DSYNC in flags, no writer dies between its write and its sync."""
    if flags & os.O_DSYNC:
        failpoints.hit("disk.fsync")
    with open(path, "r+b", opener=lambda name, mode: os.open(name, mode | flags)) as file:
        file.write(content)
