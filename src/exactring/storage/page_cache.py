"""Making the next read of a file come from its device."""

import os
from contextlib import suppress
from pathlib import Path


def evict_cached_pages(path: Path) -> None:
    """The cache hides damage on the device, and keeps the pages whose writeback has failed.

    An error is left to that read.
    """
    with suppress(OSError), path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
