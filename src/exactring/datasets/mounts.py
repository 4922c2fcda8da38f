"""Telling a dataset whose file system is unmounted from a wrong path."""

from pathlib import Path

from exactring.object_store import S3Path
from exactring.system.files import find_file, list_directory


def is_unmounted(dataset: Path | None, *, was_read: bool, was_found: bool) -> bool:
    """An unmounted file system leaves an empty directory, or none.

    was_read: this machine has read dataset. was_found: another process has found it at that path.
    """
    if dataset is None or isinstance(dataset, S3Path) or list_directory(dataset):
        return False
    mount_point = next(filter(find_file, (dataset, *dataset.absolute().parents)))
    return was_read or (was_found and not list_directory(mount_point))
