"""Checking stored files by content, once for each version of them."""

from collections.abc import Callable, Hashable, Iterable
from pathlib import Path

from exactring.object_store import S3Path


class ContentChecks:
    """Caches the checks that have passed, until one of their files is written, added or removed."""

    def __init__(self) -> None:
        self._passed: dict[Path, object] = {}

    def run_check(
        self, subject: Path, expected: Hashable, paths: Iterable[Path], check: Callable[[], bool]
    ) -> bool:
        """Return check(), which reads paths and compares subject's content with expected."""
        try:
            version = expected, [(path.name, read_file_version(path)) for path in paths]
            if self._passed.get(subject) != version and not check():
                return False
        except FileNotFoundError:
            return False
        self._passed[subject] = version
        return True

    def discard_result(self, subject: Path) -> None:
        self._passed.pop(subject, None)


def read_file_version(path: Path) -> object:
    if isinstance(path, S3Path):
        return path.stat()
    status = path.stat()
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
