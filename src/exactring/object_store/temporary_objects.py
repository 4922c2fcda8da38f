"""The objects that the tasks of one command exchange, which must not outlast that command.

The command's directory has a marker while it runs. Its end removes the marker before it lists the
directory, and a task looks for the marker after its upload, so one of them discards a late object.
"""

import logging
from collections.abc import Callable, Iterable, Set
from pathlib import Path

from exactring.errors import ExactringError
from exactring.object_store.client import AccessDeniedError
from exactring.object_store.exclusive_upload import upload_checked_file
from exactring.object_store.paths import S3Path
from exactring.system.background import ThreadExecutor

_MARKER_NAME = ".running"
_DELETION_THREAD_COUNT = 16

_logger = logging.getLogger(__name__)


def is_deletion_allowed(directory: S3Path) -> bool:
    try:
        (directory / ".deletion-probe").unlink()
    except AccessDeniedError:
        return False
    return True


def open_temporary_directory(directory: S3Path) -> None:
    (directory / _MARKER_NAME).write_bytes(b"1")


def upload_temporary_file(path: S3Path, source: Path) -> None:
    """Upload into a directory of open_temporary_directory. After its end, nothing stays."""
    try:
        upload_checked_file(path, source)
    finally:
        if not is_directory_open(path.parent):
            discard_object(path)


def is_directory_open(directory: S3Path) -> bool:
    try:
        return bool((directory / _MARKER_NAME).stat().st_size)
    except FileNotFoundError:
        return False


def discard_object(path: S3Path) -> bool:
    """Return False if the policy denies the deletion. The object is then emptied."""
    try:
        path.unlink()
    except AccessDeniedError:
        path.write_bytes(b"")
        return False
    return True


def list_temporary_objects(directory: S3Path) -> list[S3Path]:
    """Return the objects below directory, without those that were emptied."""
    paths = (path for path in directory.rglob("*") if path.is_file())
    return [path for path in paths if path.stat().st_size > 0]


def discard_objects(paths: Iterable[S3Path]) -> int:
    """Return how many of paths were only emptied."""
    with ThreadExecutor(_DELETION_THREAD_COUNT, "delete") as executor:
        return list(executor.map(discard_object, paths)).count(False)


def discard_directories(root: S3Path, list_kept: Callable[[], Set[S3Path]] = frozenset) -> None:
    """Discard root, or all directories below it but list_kept(). Raises other errors of the store.

    list_kept is called again once the others are closed. So a command that adds its directory to
    that result, and then finds it open, keeps its objects.
    """

    def list_paths() -> list[S3Path]:
        paths = list_temporary_objects(root)
        kept = list_kept()
        return [path for path in paths if path.parent not in kept]

    try:
        paths = list_paths()
    except AccessDeniedError:  # no command of this policy uses root
        return
    if markers := [path for path in paths if path.name == _MARKER_NAME]:
        discard_objects(markers)
        paths = list_paths()
        opened = {
            path.parent for path in paths if path.name == _MARKER_NAME and path not in markers
        }
        paths = [path for path in paths if path.parent not in opened]
    if emptied_count := discard_objects(paths):
        _logger.warning(
            "%d intermediate objects below %s/ were emptied, because s3:DeleteObject is denied",
            emptied_count,
            root,
        )


def discard_directories_or_warn(root: S3Path) -> None:
    """For the end of a command, whose outcome a failure of the store no longer changes."""
    try:
        discard_directories(root)
    except ExactringError as error:
        _logger.warning("intermediate objects may remain below %s/: %s", root, error)
