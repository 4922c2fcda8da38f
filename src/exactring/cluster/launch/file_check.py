"""Checking the page cache's copy of the program, which all machines of `train` share.

A flipped bit there reaches a worker and its checker alike, and stays after the command has ended
(journal/bugs/KB14-shared-launcher.md).
"""

import ctypes
import fcntl
import importlib.util
import mmap
import os
import struct
import sys
import time
import tomllib  # noqa: F401  # only the command loads the job file
from contextlib import suppress
from pathlib import Path

import numpy as np

import exactring
from exactring.errors import ExactringError
from exactring.system.files import walk_files

# Four fifths of the mapped bytes. No step calls them.
_UNUSED_LIBRARIES = ("libllvmlite", "openblas", "libgfortran")
_BLOCK_BYTES = 1 << 20
_WORD_BYTES = 8
_MAX_START_TIME_S = 600  # from a command's first import to the comparison
_MAP_FAILED = ctypes.c_void_p(-1).value
_mmap = ctypes.CDLL(None).mmap  # the module mmap would keep a descriptor for each library
_mmap.restype = ctypes.c_void_p
_mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long


class LibraryCheck:
    """Covers the interpreter and the libraries that this process has loaded."""

    def __init__(self) -> None:
        """It maps the files again, because a debugger or a profiler may patch their code."""
        self._libraries: list[tuple[str, np.ndarray, int]] = []
        for path, byte_count in _map_library_sizes().items():
            with suppress(OSError), open(path, "rb") as file:
                byte_count = min(byte_count, os.fstat(file.fileno()).st_size)
                address = _mmap(None, byte_count, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
                if address != _MAP_FAILED:
                    array_type = ctypes.c_uint64 * (byte_count // _WORD_BYTES)
                    words = np.ctypeslib.as_array(array_type.from_address(address))
                    self._libraries.append((path, words, int(words.sum())))

    def verify_libraries(self) -> None:
        for path, words, checksum in self._libraries:
            if int(words.sum()) != checksum:
                raise _build_error(path)


def compare_files_with_disk() -> None:
    """Raise ExactringError if the cached copy of a library or a module is not the disk's.

    The damaged page stays, because other processes that have read it must find it too.
    """
    bytecode_paths = {path: importlib.util.cache_from_source(path) for path in _list_sources()}
    sources = (path for path in bytecode_paths if _may_have_read(path, bytecode_paths[path]))
    module_paths = *sources, *bytecode_paths.values()
    sizes = dict.fromkeys(module_paths, sys.maxsize) | _map_library_sizes()
    with mmap.mmap(-1, _BLOCK_BYTES) as buffer:  # aligned, as O_DIRECT requires
        for path, byte_count in sizes.items():
            with suppress(OSError), open(path, "rb", buffering=0) as file:  # tmpfs has one copy
                if not _equals_disk(file.fileno(), byte_count, buffer):
                    if path in bytecode_paths:
                        with suppress(OSError):  # it may have been compiled from that page
                            os.unlink(bytecode_paths[path])
                    raise _build_error(path)


def _may_have_read(source_path: str, bytecode_path: str) -> bool:
    """Return False if an import uses the bytecode, and that is older than this command."""
    with suppress(OSError), open(bytecode_path, "rb", buffering=0) as file:
        source, age_s = os.stat(source_path), time.time() - os.fstat(file.fileno()).st_mtime
        header = struct.pack("<III", 0, int(source.st_mtime) % 2**32, source.st_size)  # PEP 552
        return age_s < _MAX_START_TIME_S or file.read(16) != importlib.util.MAGIC_NUMBER + header
    return True


def _equals_disk(descriptor: int, byte_count: int, buffer: mmap.mmap) -> bool:
    for offset in range(0, min(byte_count, os.fstat(descriptor).st_size), _BLOCK_BYTES):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        read_count = os.preadv(descriptor, [buffer], offset)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
        if not buffer[:read_count].startswith(os.pread(descriptor, read_count, offset)):
            return False
    return True


def _build_error(path: str) -> ExactringError:
    return ExactringError(
        f"{path} has changed in this host's memory, so no further step is saved. Reinstall that "
        "file or restart the host, and repeat the command to resume"
    )


def _list_sources() -> list[str]:
    """Return the loaded modules, and all of this package, since the command has loaded others."""
    package_paths = walk_files(Path(exactring.__file__).parent)
    paths = {str(path) for path in package_paths if path.suffix == ".py"}
    for module in list(sys.modules.values()):
        spec = getattr(module, "__spec__", None)
        if spec is not None and spec.has_location and spec.cached:
            paths.add(spec.origin)
    return sorted(paths)


def _map_library_sizes() -> dict[str, int]:
    """Return the end of the mapped part of each file that has mapped code."""
    sizes: dict[str, int] = {}
    code_paths = set()
    for line in os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines():
        addresses, permissions, offset, _, _, *name = line.split(maxsplit=5)
        if name and name[0].startswith("/"):
            start, stop = (int(text, 16) for text in addresses.split("-"))
            sizes[name[0]] = max(sizes.get(name[0], 0), int(offset, 16) + stop - start)
            if "x" in permissions:
                code_paths.add(name[0])
    return {
        path: sizes[path]
        for path in sorted(code_paths)
        if not any(part in os.path.basename(path) for part in _UNUSED_LIBRARIES)
    }
