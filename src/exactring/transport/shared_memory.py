"""Memory that the workers of one machine share for one generation.

A region is an anonymous file. Its creator passes the descriptor over an abstract Unix socket, to
processes of the same user only. So a region has no name in any file system, and the kernel frees it
with its last mapping, however the processes end. Each generation uses new regions: a worker that
was paused during an older one can only write into memory that nobody else reads any more.

A machine's workers are forks of one supervisor, so they have the same user and network namespace.
"""

import ctypes
import hashlib
import mmap
import os
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress

from exactring.job.arrays import Bytes

_CREDENTIALS = struct.Struct("iII")  # struct ucred: process, user, group
_CANCELLATION_INTERVAL_S = 0.02
_CONNECT_INTERVAL_S = 0.002
_MAP_FIXED = 0x10  # from linux/mman.h; the mmap module cannot map at a given address

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long
_libc.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


def open_region(
    name: str,
    content: Bytes,
    local_index: int,
    local_count: int,
    raise_if_cancelled: Callable[[], None],
) -> int:
    """Return a descriptor of the region that local_count workers open under the same name.

    name must be unique to the run, the generation, the machine and the purpose. The worker with
    local_index 0 creates the region, as a copy of its content, and returns once all others have
    it. There is no deadline, because the links notice a worker that is missing:
    raise_if_cancelled is polled, and ends the wait by raising. The caller closes the descriptor.
    """
    address = b"\0exactring-" + hashlib.sha256(name.encode()).hexdigest().encode()
    if local_index:
        return _receive_descriptor(address, raise_if_cancelled)
    descriptor = os.memfd_create("exactring")
    try:
        os.fchmod(descriptor, 0o600)
        with open(descriptor, "wb", closefd=False) as region:
            region.write(content.data)
        _send_descriptor(address, descriptor, local_count - 1, raise_if_cancelled)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def map_region_over(pages: Bytes, descriptor: int) -> None:
    """Make pages show the region. Their addresses stay, so kernels need no new arguments.

    pages must be whole pages of an mmap object, which unmaps the region when it is freed.
    """
    _map_fixed(pages, mmap.MAP_SHARED, descriptor)


def map_zeros_over(pages: Bytes) -> None:
    """Undo map_region_over: pages become private, and zero."""
    _map_fixed(pages, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)
    _libc.madvise(pages.ctypes.data, len(pages), mmap.MADV_HUGEPAGE)  # a hint, which may fail


def _map_fixed(pages: Bytes, flags: int, descriptor: int) -> None:
    address, protection = pages.ctypes.data, mmap.PROT_READ | mmap.PROT_WRITE
    assert address % mmap.PAGESIZE == len(pages) % mmap.PAGESIZE == 0, (address, len(pages))
    if _libc.mmap(address, len(pages), protection, flags | _MAP_FIXED, descriptor, 0) != address:
        code = ctypes.get_errno()
        raise OSError(code, f"cannot map {len(pages)} bytes: {os.strerror(code)}")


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
