"""Deleting the product's files in a directory that may also have the user's."""

import re
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from exactring.object_store import is_symbolic_link
from exactring.system.files import TEMPORARY_SUFFIX


def compile_file_pattern(name_pattern: str) -> re.Pattern[str]:
    """Return a pattern for the names that match name_pattern, and their unfinished replacements."""
    return re.compile(rf"({name_pattern})|\.({name_pattern}).*{re.escape(TEMPORARY_SUFFIX)}")


def delete_matching_files(
    directory: Path, name_pattern: str, kept_names: Container[str] = ()
) -> None:
    """Delete the files whose names match name_pattern, and their unfinished replacements.

    It follows no symbolic link at directory. A file that cannot be deleted stays.
    """
    pattern = compile_file_pattern(name_pattern)
    with suppress(OSError):
        for path in () if is_symbolic_link(directory) else directory.iterdir():
            if pattern.fullmatch(path.name) and path.name not in kept_names:
                with suppress(OSError):
                    path.unlink()
