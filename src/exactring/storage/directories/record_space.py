"""A file that reserves the space in which a full disk stores the record that ends its vote."""

import os
from contextlib import suppress
from pathlib import Path

from exactring.storage.directories.run_directory import is_local_machine
from exactring.storage.directories.run_paths import HISTORY_DIRECTORY
from exactring.system.files import open_output

MIN_BYTE_COUNT = 256 << 10
STATE_COPY_COUNT = 3  # the next state.json is written beside the current one, and may be larger
_FILE_NAME = "reserved-space"


def reserve_record_space(directory: Path) -> None:
    """Extend the file as far as the disk allows. Random bytes defeat a compressing file system."""
    with suppress(OSError):
        if is_local_machine(directory):  # it never leaves
            return
        state_byte_count = (directory / HISTORY_DIRECTORY / "state.json").stat().st_size
        byte_count = max(MIN_BYTE_COUNT, STATE_COPY_COUNT * state_byte_count)
        with open_output(directory / _FILE_NAME, "ab") as file:
            file.write(os.urandom(max(0, byte_count - file.tell())))


def release_record_space(directory: Path) -> None:
    with suppress(OSError):
        os.truncate(directory / _FILE_NAME, 0)
