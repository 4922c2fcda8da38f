"""Standard error as a log whose failure neither ends a command nor changes its exit code."""

import io
import sys
from typing import Any


class _LossyFile(io.FileIO):
    def write(self, content: Any, /) -> int:
        try:
            return super().write(content)
        except OSError:  # a full disk or a closed pipe
            return len(content)


def ignore_log_write_errors() -> None:
    if (stream := sys.__stderr__) is not None and sys.stderr is stream:
        file = io.BufferedWriter(_LossyFile(stream.fileno(), "w", closefd=False))
        sys.stderr = io.TextIOWrapper(file, stream.encoding, stream.errors, line_buffering=True)
