"""Filling a cold kernel cache on several cores (journal/start-up.md).

An import compiles its kernels one after another. Here one process imports the modules without
compiling, and forks children that compile the missing kernels that no other child has locked. The
cache is only an optimization: whatever a child leaves out, the real import compiles.
"""

import gc
import hashlib
import importlib
import os
import signal
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import exactring
from exactring.cluster.processes import exit_with_parent, start_module
from exactring.errors import ExactringError
from exactring.system.locks import is_file_locked
from exactring.system.resources import count_available_cores, read_available_memory_bytes

if TYPE_CHECKING:
    from exactring.kernels.jit import PendingKernel

WORKER_MODULE = "exactring.cluster.worker.process"
MAX_PROCESS_COUNT = 12  # beyond it, the longest kernel decides
PROCESS_MEMORY_BYTES = 700 << 20  # of one compiler at its peak, with headroom
GC_THRESHOLD = 200_000  # at Python's default, collections take 8% of the compilation


def is_kernel_cache_filled(module_name: str) -> bool:
    return os.path.exists(_map_marker_paths([module_name])[module_name])


def fill_kernel_cache(module_names: Sequence[str], *, trusts_markers: bool = True) -> bool:
    """Compile the missing kernels that module_names import, and return whether that succeeded."""
    from exactring.kernels.jit import find_cache_root

    markers = _map_marker_paths(module_names)
    missing_names = [
        name for name, path in markers.items() if not (trusts_markers and os.path.exists(path))
    ]
    if not missing_names:
        return True
    environment = {"EXACTRING_CACHE_DIR": str(find_cache_root())}
    with start_module(__name__, missing_names, environment) as child:
        try:
            exit_code = child.wait()
        finally:
            child.kill()
    if exit_code == 0:
        with suppress(OSError):  # the cache is full or read-only
            for name in missing_names:
                markers[name].touch()
    return exit_code == 0


def choose_process_count() -> int:
    """Return how many compilers fit in the cores and the memory of this process's cgroup."""
    memory_bound = read_available_memory_bytes() // PROCESS_MEMORY_BYTES
    return max(1, min(MAX_PROCESS_COUNT, count_available_cores(), memory_bound))


def _map_marker_paths(module_names: Sequence[str]) -> dict[str, Path]:
    from exactring.kernels.jit import find_cache_root

    source_hash = _hash_sources()
    return {name: find_cache_root() / f"filled-{source_hash}-{name}" for name in module_names}


def _hash_sources() -> str:
    from exactring.kernels.jit import describe_compiler

    digest = hashlib.sha256(describe_compiler().encode())
    for path in sorted(Path(exactring.__file__).parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def _compile_missing_kernels(module_names: Sequence[str]) -> bool:
    """Return whether every compiler process succeeded, and every kernel is stored."""
    from exactring.cluster.launch.file_check import compare_files_with_disk
    from exactring.kernels.jit import defer_compilation

    gc.set_threshold(GC_THRESHOLD)
    kernels = defer_compilation()
    for name in module_names:
        importlib.import_module(name)
    missing_kernels = [kernel for kernel in kernels if not kernel.is_cached()]
    if missing_kernels:
        try:
            compare_files_with_disk()  # a kernel would keep a flipped constant permanently
        except ExactringError as error:
            print(error, file=sys.stderr)
            return False
    process_count = min(choose_process_count(), len(missing_kernels))
    pids = [_fork_compiler(missing_kernels) for _ in range(process_count - 1)]
    _compile_unclaimed_kernels(missing_kernels)
    statuses = [os.waitpid(pid, 0)[1] for pid in pids]
    for kernel in missing_kernels:
        if is_file_locked(kernel.lock_path):  # wait for the other command that compiles it
            _ = kernel.dispatcher
    return not any(statuses) and all(kernel.is_cached() for kernel in missing_kernels)


def _fork_compiler(kernels: "Sequence[PendingKernel]") -> int:
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    exit_code = 1  # the real import reports the error
    try:
        exit_with_parent(parent_pid)
        _compile_unclaimed_kernels(kernels)
        exit_code = 0
    finally:
        os._exit(exit_code)


def _compile_unclaimed_kernels(kernels: "Sequence[PendingKernel]") -> None:
    for kernel in kernels:
        if not kernel.is_cached() and not is_file_locked(kernel.lock_path):
            _ = kernel.dispatcher


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os._exit(0 if _compile_missing_kernels(sys.argv[2:]) else 1)  # without the teardown of LLVM
