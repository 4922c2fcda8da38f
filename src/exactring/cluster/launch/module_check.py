"""Checking the Python code and constants that a restarted worker inherits from its parent.

After a flip in that parent, every worker that it forks would fail the checks of its steps
(journal/bugs/KB14-single-deciders.md).
"""

import marshal
import sys
import zlib
from collections.abc import Iterator
from decimal import Decimal
from functools import cached_property
from types import CodeType, FunctionType

import numpy as np

_PACKAGES = ("data", "datasets", "job", "kernels", "numerics", "step", "storage", "cluster.worker")
_PREFIXES = tuple(f"exactring.{name}." for name in _PACKAGES)
_LITERAL_TYPES = int, float, str, bytes, Decimal


class ModuleCheck:
    """Covers the loaded modules that compute a step. The caller must change none of them."""

    def __init__(self) -> None:
        self._module_names = [name for name in sys.modules if name.startswith(_PREFIXES)]
        values = list(self._list_values())
        self._checksum = _compute_checksum(values)
        # Running code changes its bytes, but not its equality with a copy.
        self._code_copies = marshal.loads(marshal.dumps(_select_code(values)))

    def is_intact(self) -> bool:
        values = list(self._list_values())
        has_constants = _compute_checksum(values) == self._checksum
        return has_constants and _select_code(values) == self._code_copies

    def _list_values(self) -> Iterator[object]:
        for name in self._module_names:
            for key, value in vars(sys.modules[name]).items():
                if isinstance(value, type) and value.__module__ == name:
                    for member in vars(value).values():
                        yield from _list_code(member)
                elif key.isupper():
                    yield from _list_constants(value)
                else:
                    yield from _list_code(value)


def _list_code(value: object) -> Iterator[object]:
    if isinstance(value, property | cached_property):
        value = value.fget if isinstance(value, property) else value.func
    function = getattr(value, "__wrapped__", value)  # of a cache, or of a static or class method
    if isinstance(function, FunctionType):
        yield function.__code__
        yield from _list_constants((function.__code__.co_consts, function.__defaults__))


def _list_constants(value: object) -> Iterator[object]:
    if isinstance(value, CodeType | tuple):
        for item in value.co_consts if isinstance(value, CodeType) else value:
            yield from _list_constants(item)
    elif isinstance(value, np.ndarray):
        yield zlib.crc32(value.tobytes())
    elif isinstance(value, _LITERAL_TYPES):
        yield value


def _select_code(values: list[object]) -> list[CodeType]:
    return [value for value in values if isinstance(value, CodeType)]


def _compute_checksum(values: list[object]) -> int:
    return zlib.crc32(ascii([item for item in values if not isinstance(item, CodeType)]).encode())
