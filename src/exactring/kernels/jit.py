"""Numba decorators with a cache that notices edits in other files.

Numba invalidates a cached function only when its own file changes. The cache directory here is
named after the source of the function's module and of every module that it imports, transitively.
Numba neither syncs nor verifies its cache files, so each kernel's files get a checksum here.
"""

import functools
import hashlib
import os
import re
import tempfile
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar, cast

import llvmlite
import numba

from exactring.locks import wait_for_lock

Function = TypeVar("Function", bound=Callable[..., Any])

_PACKAGE_ROOT = Path(__file__).parent.parent
_OPTIONS = {"nogil": True, "error_model": "numpy"}
_IMPORT_PATTERN = re.compile(rb"^from exactring([\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
_pending_kernels: "list[PendingKernel] | None" = None


class PendingKernel:
    """An entry point that is compiled when Python calls it or another kernel refers to it."""

    def __init__(self, function: Callable[..., Any], signature: object) -> None:
        self._function, self._signature = function, signature
        self._directory = _find_cache_directory(Path(function.__code__.co_filename))
        self.lock_path = self._directory / f"{function.__module__}.{function.__name__}.lock"

    @functools.cached_property
    def dispatcher(self) -> Any:
        previous_directory = numba.config.CACHE_DIR
        numba.config.CACHE_DIR = str(self._directory)
        try:
            with wait_for_lock(self.lock_path):
                return self._load_or_compile()
        except OSError:  # the cache is full or read-only
            return numba.njit(self._signature, **_OPTIONS)(self._function)
        finally:
            numba.config.CACHE_DIR = previous_directory

    def _load_or_compile(self) -> Any:
        dispatcher = numba.njit(cache=True, **_OPTIONS)(self._function)
        directory = Path(dispatcher.stats.cache_path)
        module_name = Path(self._function.__code__.co_filename).stem
        pattern = f"{module_name}.{re.sub('[<>]', '', self._function.__qualname__)}-*.nb[ic]"
        checksum_path = directory / f"{self.lock_path.stem}.crc"
        expected = checksum_path.read_bytes() if checksum_path.exists() else None
        if _checksum_files(directory, pattern) != expected:
            for path in list(directory.glob(pattern)):
                path.unlink()
        dispatcher = numba.njit(self._signature, cache=True, **_OPTIONS)(self._function)
        if dispatcher.stats.cache_misses:
            checksum_path.write_bytes(_checksum_files(directory, pattern))
        return dispatcher

    @property
    def _numba_type_(self) -> Any:
        return numba.typeof(self.dispatcher)

    def __call__(self, *arguments: Any) -> Any:
        return self.dispatcher(*arguments)


def compile_kernel(signature: object) -> Callable[[Function], Function]:
    """Compile an entry point now, once per machine. It releases the GIL while it runs."""

    def decorate(function: Function) -> Function:
        kernel = PendingKernel(function, signature)
        if _pending_kernels is None:
            return cast(Function, kernel.dispatcher)
        _pending_kernels.append(kernel)
        return cast(Function, kernel)

    return decorate


def defer_compilation() -> list[PendingKernel]:
    """Collect the entry points of later imports uncompiled, for processes that fill the cache."""
    global _pending_kernels
    _pending_kernels = []
    return _pending_kernels


def helper_kernel(function: Function) -> Function:
    """Mark a function that only other kernels call. LLVM decides whether to inline it."""
    return cast(Function, numba.njit(no_cpython_wrapper=True, **_OPTIONS)(function))


def inline_kernel(function: Function) -> Function:
    """Mark a small function that is inlined into its callers, so that their loops vectorize."""
    return cast(Function, numba.njit(forceinline=True, **_OPTIONS)(function))


def _checksum_files(directory: Path, pattern: str) -> bytes:
    paths = sorted(directory.glob(pattern))
    return "".join(f"{zlib.crc32(path.read_bytes()):08x} {path.name}\n" for path in paths).encode()


@functools.cache
def _read_module(path: Path) -> tuple[bytes, frozenset[Path]]:
    """Return the SHA-256 of the file at path, and the paths of the project's modules it imports."""
    source = path.read_bytes()
    candidates: set[Path] = set()
    for module_name, names in _IMPORT_PATTERN.findall(source):
        base = _PACKAGE_ROOT.joinpath(*module_name.decode().split("."))
        if base.is_dir():
            candidates.update(base / f"{name}.py" for name in re.findall(r"\w+", names.decode()))
        else:
            candidates.add(base.with_suffix(".py"))
    return hashlib.sha256(source).digest(), frozenset(filter(Path.exists, candidates))


@functools.cache
def _find_cache_directory(module_path: Path) -> Path:
    paths, unvisited_paths = set(), {module_path}
    while unvisited_paths:
        path = unvisited_paths.pop()
        paths.add(path)
        unvisited_paths |= _read_module(path)[1] - paths
    digest = hashlib.sha256(f"{numba.__version__} {llvmlite.__version__}".encode())
    digest.update(b"".join(_read_module(path)[0] for path in sorted(paths)))
    directory = find_cache_root() / f"{module_path.stem}-{digest.hexdigest()[:16]}"
    with suppress(OSError):  # then the kernels compile without a cache
        directory.mkdir(exist_ok=True)
    return directory


@functools.cache
def find_cache_root() -> Path:
    user_cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    root = Path(os.environ.get("EXACTRING_CACHE_DIR") or Path(user_cache, "exactring"))
    try:
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError:  # a service account without a home directory compiles at each start
        return Path(tempfile.mkdtemp(prefix="exactring-cache-"))
    return root
