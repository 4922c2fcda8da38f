"""Converting a data directory of version 1 when a machine opens it.

Readers need no conversion: histories and chunks are where they were.
"""

from collections.abc import Callable
from pathlib import Path

from exactring.compat.directories.cached_bitmaps import rename_cached_bitmaps
from exactring.compat.directories.marker_files import convert_marker_files
from exactring.compat.directories.vote_transfers import convert_vote_transfers


def migrate_directory(directory: Path, delete_caches: Callable[[], None]) -> None:
    """The caller has locked directory, and has started no worker. A disk fault raises OSError.

    Each step writes nothing if it finds no old data, and can be repeated after a crash.
    delete_caches is called if the disk is full.
    """
    rename_cached_bitmaps(directory)  # first, so that delete_caches finds them
    convert_marker_files(directory, delete_caches)
    convert_vote_transfers(directory)
