"""Restoring objects in a forked child, which inherits their state but none of their threads."""

import os
import weakref
from collections.abc import Callable
from types import MethodType
from typing import Any

_functions: weakref.WeakKeyDictionary[object, Callable[[Any], None]] = weakref.WeakKeyDictionary()


def call_after_fork(method: Callable[[], None]) -> None:
    """Call the bound method in each forked child, while its object is alive. One per object."""
    assert isinstance(method, MethodType)
    _functions[method.__self__] = method.__func__


def _call_methods() -> None:
    for instance, function in list(_functions.items()):
        function(instance)


os.register_at_fork(after_in_child=_call_methods)
