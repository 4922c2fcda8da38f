"""Commit d4ffc713 cached a bitmap under its name in the dataset, and not in a BlobStore."""

from contextlib import suppress
from pathlib import Path

from exactring.datasets.record_set_files import get_bitmap_name
from exactring.storage.directories.run_paths import BITMAP_DIRECTORY
from exactring.system.files import list_directory


def rename_cached_bitmaps(directory: Path) -> None:
    for path in list_directory(directory / BITMAP_DIRECTORY, get_bitmap_name("[0-9a-f]" * 64)):
        with suppress(OSError):  # a worker then fetches it again
            path.rename(path.with_name(path.stem[-64:]))
