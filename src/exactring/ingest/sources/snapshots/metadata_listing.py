"""Listing the directory in which a table keeps its metadata."""

import fnmatch
from pathlib import Path

from exactring.object_store import AccessDeniedError, S3Path
from exactring.system.files import list_directory


def list_metadata(root: Path, directory_name: str, pattern: str = "*") -> list[Path]:
    """Return the matching children of root / directory_name; none only if that is absent."""
    directory = root / directory_name
    try:
        return list_directory(directory, pattern)
    except AccessDeniedError:  # a policy may allow only the exact prefix of the table
        assert isinstance(root, S3Path)
        children = (path for path in root.rglob("*") if path.parent == directory)
        return sorted(path for path in children if fnmatch.fnmatchcase(path.name, pattern))
