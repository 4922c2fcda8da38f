"""Telling whether a directory's state is a copy or was restored from a file-level backup.

The state names an empty file and its ctime, which no copy can keep. The file is replaced at each
change of voters, so a restore of an earlier state either lacks its file or must create it again.
"""

import secrets
from pathlib import Path

from exactring.storage.commit_record import RestoreMarker
from exactring.system.files import list_directory, sync_directory, write_durably

_NAME_FORMAT = "restore-{}.marker"
_DIGIT_COUNT = 16


def create_marker(directory: Path) -> RestoreMarker:
    """Store the result in the state before calling delete_markers, so that a crash is harmless."""
    path = directory / _NAME_FORMAT.format(secrets.token_hex(_DIGIT_COUNT // 2))
    write_durably(path, b"")
    return RestoreMarker(path.name, path.stat().st_ctime_ns)


def list_markers(directory: Path) -> list[Path]:
    return list_directory(directory, _NAME_FORMAT.format("[0-9a-f]" * _DIGIT_COUNT))


def delete_markers(directory: Path, kept: RestoreMarker | None) -> None:
    for path in list_markers(directory):
        if kept is None or path.name != kept.name:
            path.unlink(missing_ok=True)
    sync_directory(directory)


def is_restored(directory: Path, marker: RestoreMarker | None) -> bool:
    """marker is that of the state in directory. Earlier releases stored none."""
    try:
        return (
            marker is not None and (directory / marker.name).stat().st_ctime_ns != marker.ctime_ns
        )
    except FileNotFoundError:
        return True
