"""Memory that the workers of one machine share for one generation.

A region is an anonymous file. Its creator passes the descriptor over an abstract Unix socket, to
processes of the same user only. So a region has no name in any file system, and the kernel frees it
with its last mapping, however the processes end. Each generation uses new regions: a worker that
was paused during an older one can only write into memory that nobody else reads any more.

A machine's workers are forks of one supervisor, so they have the same user and network namespace.
"""

import hashlib
import mmap
import os
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from exactring.job.arrays import Bytes

_CREDENTIALS = struct.Struct("iII")  # struct ucred: process, user, group
_CANCELLATION_INTERVAL_S = 0.02
_CONNECT_INTERVAL_S = 0.002


def open_region(
    name: str,
    byte_count: int,
    local_index: int,
    local_count: int,
    raise_if_cancelled: Callable[[], None],
    content: Bytes | None = None,
) -> int:
    """Return a descriptor of the region that local_count workers open under the same name.

    name must be unique to the run, the generation, the machine and the purpose. The worker with
    local_index 0 creates the region, which starts with its content and is zero after that, and
    returns once all others have it. There is no deadline, because a worker may be loading state:
    raise_if_cancelled is polled, and ends the wait by raising. The caller closes the descriptor.
    """
    address = b"\0exactring-" + hashlib.sha256(name.encode()).hexdigest().encode()
    if local_index:
        return _receive_descriptor(address, raise_if_cancelled)
    descriptor = os.memfd_create("exactring")
    try:
        os.fchmod(descriptor, 0o600)
        os.ftruncate(descriptor, byte_count)
        if content is not None:
            _map_descriptor(descriptor, byte_count)[: len(content)] = content
        _send_descriptor(address, descriptor, local_count - 1, raise_if_cancelled)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def share_buffer(
    name: str,
    byte_count: int,
    local_index: int,
    local_count: int,
    raise_if_cancelled: Callable[[], None],
) -> Bytes:
    """Return a zeroed, page-aligned region as an array; the arguments are those of open_region.

    The region stays mapped as long as the array or a view of it exists. It has no locks: a writer
    sends a frame after writing, and the readers wait for that frame.
    """
    descriptor = open_region(name, byte_count, local_index, local_count, raise_if_cancelled)
    try:
        return _map_descriptor(descriptor, byte_count)
    finally:
        os.close(descriptor)


def _map_descriptor(descriptor: int, byte_count: int) -> Bytes:
    return np.frombuffer(mmap.mmap(descriptor, byte_count), np.uint8)


def _is_same_user(stream: socket.socket) -> bool:
    credentials = stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return bool(_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def _send_descriptor(
    address: bytes, descriptor: int, receiver_count: int, raise_if_cancelled: Callable[[], None]
) -> None:
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(address)
        listener.listen()
        listener.settimeout(_CANCELLATION_INTERVAL_S)
        while receiver_count:
            raise_if_cancelled()
            # A receiver that died is reported by its links.
            with suppress(TimeoutError, ConnectionError), listener.accept()[0] as stream:
                if _is_same_user(stream):
                    socket.send_fds(stream, [b"\0"], [descriptor])
                    receiver_count -= 1


def _receive_descriptor(address: bytes, raise_if_cancelled: Callable[[], None]) -> int:
    while True:
        raise_if_cancelled()
        with suppress(BlockingIOError, ConnectionError), socket.socket(socket.AF_UNIX) as stream:
            stream.settimeout(_CANCELLATION_INTERVAL_S)
            stream.connect(address)
            if not _is_same_user(stream):
                raise PermissionError(f"another user listens on the Unix socket {address!r}")
            if descriptors := _wait_for_descriptors(stream, raise_if_cancelled):
                os.set_inheritable(descriptors[0], False)
                return descriptors[0]
        time.sleep(_CONNECT_INTERVAL_S)


def _wait_for_descriptors(
    stream: socket.socket, raise_if_cancelled: Callable[[], None]
) -> list[int]:
    """Return no descriptor if the creator closed the connection."""
    while True:
        with suppress(TimeoutError):
            message, descriptors, _, _ = socket.recv_fds(stream, 1, 1)
            if message and not descriptors:
                raise OSError("no file descriptor is free for the machine's shared memory")
            return descriptors
        raise_if_cancelled()
