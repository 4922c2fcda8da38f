"""The version of the installed package."""

import importlib.metadata


def read_version() -> str:
    try:
        return importlib.metadata.version("exactring")
    except importlib.metadata.PackageNotFoundError:
        return "not installed"
