"""Where a data directory has its runs: the current one at its root, and the others in runs/."""

import re
from pathlib import Path

from exactring.system.files import list_directory

DIRECTORY_VERSION = 2
BITMAP_DIRECTORY = "exclusions"
HISTORY_DIRECTORY = "history"
RUNS_DIRECTORY = "runs"
_RUN_NAME_PATTERN = re.compile(r"([0-9a-f]{16,}|unknown)-[0-9a-f]{8}")


def format_run_name(run_id: str | None, suffix: str) -> str:
    """Return the name of an inactive run's directory. suffix has eight hexadecimal digits."""
    name = f"{run_id}-{suffix}"
    return name if _RUN_NAME_PATTERN.fullmatch(name) else f"unknown-{suffix}"


def list_run_directories(directory: Path, prefix: str = "") -> list[Path]:
    """Return the inactive runs of directory, or raise OSError. Other files may lie beside them."""
    paths = list_directory(directory / RUNS_DIRECTORY, f"{prefix}*")
    return [path for path in paths if _RUN_NAME_PATTERN.fullmatch(path.name, len(prefix))]


def split_run_path(path: Path) -> tuple[Path, str | None]:
    """Return the data directory of the run in path, and the run's name if it is inactive."""
    if path.parent.name == RUNS_DIRECTORY and _RUN_NAME_PATTERN.fullmatch(path.name):
        return path.parent.parent, path.name
    return path, None
