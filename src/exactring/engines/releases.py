"""The check that a Dask worker has the client's source files: releases may share a version."""

import functools
import socket
from collections.abc import Callable
from typing import Any

import exactring
from exactring.system.source_files import hash_source_files


def check_source_files() -> None:
    """Raise ImportError after an upgrade, since a later import would mix two releases."""
    if hash_source_files() != exactring.source_hash:
        raise ImportError(
            f"exactring was upgraded after the start of a Dask worker on {socket.gethostname()}; "
            "install the same release on all machines, and restart the workers"
        )


def build_checked_call(module_name: str) -> Callable[..., Any]:
    """Return a function that calls one of module_name by name, or else raises ImportError.

    It is a closure without globals, so Dask pickles its code, which then runs in any installation.
    """

    def describe_release() -> str:
        import importlib.util

        if importlib.util.find_spec("exactring") is None:
            return "no exactring"
        attributes = vars(importlib.import_module("exactring"))
        try:
            version = importlib.import_module("exactring.system.version").VERSION
        except (ImportError, AttributeError):
            version = "0.1.0"  # UNREPORTED_VERSION
        if "source_hash" not in attributes:
            return f"exactring {version} with the source files of an earlier release"
        if attributes["source_hash"] is None:  # exactring was imported before Dask
            module = importlib.import_module("exactring.system.source_files")
            attributes["source_hash"] = module.hash_source_files()
        return f"exactring {version} with source hash {attributes['source_hash']:.12}"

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
