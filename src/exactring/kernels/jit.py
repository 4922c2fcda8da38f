"""Numba decorators with a cache that notices edits in other files.

Numba invalidates a cached function only when its own file changes. The cache directory here is
named after the source of the function's module and of every module that it imports, transitively.
It also names the processor and the compiler, but no path or modification time: another
installation or another machine with the same processor uses a copy of the cache as it is.
"""

import functools
import hashlib
import os
import re
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, TypeVar, cast

import llvmlite
import numba
from numba.core import registry, typeinfer

from exactring.errors import InputError
from exactring.kernels.kernel_file import KernelFile
from exactring.system.locks import wait_for_lock

Function = TypeVar("Function", bound=Callable[..., Any])

_PACKAGE_ROOT = Path(__file__).parent.parent
_OPTIONS = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True}
_IMPORT_PATTERN = re.compile(rb"^from exactring([\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
_pending_kernels: "list[PendingKernel] | None" = None


class PendingKernel:
    """An entry point that is compiled when Python calls it or another kernel refers to it."""

    def __init__(self, function: Callable[..., Any], signature: object) -> None:
        self._function = function
        self._signatures = signature if isinstance(signature, list) else [signature]
        directory = _find_cache_directory(Path(function.__code__.co_filename))
        assert function.__closure__ is None, f"the cache key of {function} omits its closure"
        # Loading an entry imports its module, so a module that has moved needs a new entry.
        name = f"{function.__module__}.{function.__name__}-{function.__code__.co_firstlineno}"
        self._paths = [directory / f"{name}-{i}.kernel" for i in range(len(self._signatures))]
        self.lock_path = directory / f"{name}.lock"

    def is_cached(self) -> bool:
        return all(map(os.path.exists, self._paths))  # Path.exists raises PermissionError

    @functools.cached_property
    def dispatcher(self) -> Any:
        dispatcher = numba.njit(**_OPTIONS)(self._function)
        with ExitStack() as stack:
            if not self.is_cached():
                with suppress(OSError):  # the cache is full or read-only
                    stack.enter_context(wait_for_lock(self.lock_path))
            # As in numba.njit with a signature: a recursive kernel resolves its own name.
            with typeinfer.register_dispatcher(dispatcher):
                for signature, path in zip(self._signatures, self._paths, strict=True):
                    dispatcher._cache = KernelFile(path)
                    dispatcher.compile(signature)
        dispatcher.disable_compile()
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
    digest = hashlib.sha256(describe_compiler().encode())
    digest.update(b"".join(sorted(_read_module(path)[0] for path in paths)))
    directory = find_cache_root() / f"{module_path.stem}-{digest.hexdigest()[:16]}"
    with suppress(OSError):  # then the kernels compile without a cache
        directory.mkdir(exist_ok=True)
    return directory


@functools.cache
def describe_compiler() -> str:
    """Return all that determines a kernel's machine code, besides its source."""
    processor = registry.cpu_target.target_context.codegen().magic_tuple()
    versions = (sys.implementation.cache_tag, numba.__version__, llvmlite.__version__)
    return f"{versions} {processor} {numba.config.BOUNDSCHECK} {int(numba.config.OPT)}"


@functools.cache
def find_cache_root() -> Path:
    user_cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    root = Path(os.environ.get("EXACTRING_CACHE_DIR") or Path(user_cache, "exactring"))
    try:
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:  # a service account without a home directory compiles at each start
        with suppress(OSError):
            return Path(tempfile.mkdtemp(prefix="exactring-cache-"))
        raise InputError(
            f"cannot create the kernel cache {root} ({error.strerror}) or a temporary directory; "
            "set EXACTRING_CACHE_DIR to a writable directory, or to one that `compile` has filled"
        ) from error
    return root
