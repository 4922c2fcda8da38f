"""Shorter imports (journal/start-up.md)."""

import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager

# No command needs them, but Numba and PyArrow import them if they are installed.
_UNUSED_PACKAGES = ("scipy", "pandas")


class _UnusedPackageFinder:
    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name in _UNUSED_PACKAGES:
            raise ModuleNotFoundError(f"this command does not use package {name!r}", name=name)


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Imports create many objects and little garbage."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@contextmanager
def shorten_imports() -> Iterator[None]:
    """Hide _UNUSED_PACKAGES permanently, and exempt imported objects from garbage collection.

    Only for a command that has the process to itself.
    """
    sys.meta_path.insert(0, _UnusedPackageFinder())
    with pause_garbage_collection():
        yield
        gc.freeze()
