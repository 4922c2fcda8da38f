"""Standard streams that are closed at the start, or cannot be flushed at the end."""

import os
import sys


def replace_closed_streams() -> None:
    """Open the null device for each, so that no other file gets its descriptor."""
    for descriptor, name in enumerate(("stdin", "stdout", "stderr")):
        if getattr(sys, name) is None:
            null_descriptor = os.open(os.devnull, os.O_RDWR)  # the lowest that is free
            os.set_inheritable(null_descriptor, null_descriptor == descriptor)
            mode = "w" if descriptor else "r"
            stream = os.fdopen(null_descriptor, mode, errors="backslashreplace", closefd=False)
            setattr(sys, name, stream)


def discard_unwritable_output() -> None:
    """Otherwise the interpreter fails to flush it at its exit, and changes the exit code to 120."""
    try:
        sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
