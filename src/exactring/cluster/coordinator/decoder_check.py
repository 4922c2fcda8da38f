"""Telling a worker's invalid message from a flipped bit in this process's decoder.

A damaged decoder closes every worker's connection, and its error blames the message. A new process
has an intact decoder, and accepts no invalid message, so no peer can end a healthy coordinator.
"""

import logging
import os
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial

import msgspec

from exactring.cluster import protocol
from exactring.cluster.processes import FAILURE_EXIT_CODE, exit_with_parent, start_module
from exactring.system.background import start_daemon_call
from exactring.system.version import VERSION

MIN_CHECK_INTERVAL_S = 10.0
_logger = logging.getLogger(__name__)


class DecoderCheck:
    def __init__(self) -> None:
        self._due_at_s = 0.0

    def check_message(self, content: bytes) -> None:
        """In the background, end this process if only a new one can decode content."""
        if (now_s := time.monotonic()) >= self._due_at_s:
            self._due_at_s = now_s + MIN_CHECK_INTERVAL_S
            with suppress(RuntimeError):  # no thread can start
                start_daemon_call(partial(_compare_decoders, content), "decoder")


def _compare_decoders(content: bytes) -> None:
    process = start_module(__name__, [], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    # The installation may have been upgraded since this process started.
    if process.communicate(content)[0] == VERSION.encode() and not _is_decodable(content):
        _logger.error("ending the coordinator: it cannot decode a message that a new process can")
        os._exit(FAILURE_EXIT_CODE)


def _is_decodable(content: bytes) -> bool:
    """Raises RecursionError, which depends on the depth of the caller's stack."""
    try:
        protocol.decode_worker_message(content)
    except (msgspec.DecodeError, UnicodeError):
        return False
    return True


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    with suppress(RecursionError):
        sys.stdout.write(VERSION if _is_decodable(sys.stdin.buffer.read()) else "")
