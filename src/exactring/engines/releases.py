"""The check that a Dask worker has the client's source files: releases may share a version."""

import functools
from collections.abc import Callable
from typing import Any


def build_checked_call(module_name: str) -> Callable[..., Any]:
    """Return a function that calls one of module_name by name, or else raises ImportError.

    It is a closure without globals, so Dask pickles its code, which then runs in any installation.
    """

    def describe_release() -> str:
        import hashlib
        import importlib.util
        import pathlib

        if (spec := importlib.util.find_spec("exactring")) is None:
            return "no exactring"
        attributes = vars(importlib.import_module("exactring"))
        if "_release" not in attributes:  # kept, since an upgrade does not replace loaded modules
            digest = hashlib.sha256()
            for path in sorted(pathlib.Path(str(spec.origin)).parent.rglob("*.py")):
                digest.update(path.read_bytes())
            try:
                version = importlib.import_module("exactring.system.version").VERSION
            except (ImportError, AttributeError):
                version = "0.1.0"  # UNREPORTED_VERSION
            attributes["_release"] = (
                f"exactring {version} with source hash {digest.hexdigest():.12}"
            )
        return str(attributes["_release"])

    def run_checked(expected: str, function_name: str, *arguments: object) -> Any:
        import importlib
        import socket

        if (actual := describe_release()) != expected:
            raise ImportError(
                f"a Dask worker on {socket.gethostname()} has {actual}, but this command is "
                f"{expected}; install the same release on all machines, and restart the workers"
            )
        return getattr(importlib.import_module(module_name), function_name)(*arguments)

    return functools.partial(run_checked, describe_release())
