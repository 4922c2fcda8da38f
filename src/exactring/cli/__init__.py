"""The command line."""

import _signal  # type: ignore[import-not-found]  # `signal` takes milliseconds to import
import sys

if sys.argv[1:2] == ["worker"]:
    # A SIGTERM during the imports stays pending until the supervisor can hand the disk over.
    _signal.pthread_sigmask(_signal.SIG_BLOCK, {_signal.SIGTERM})

import time

from exactring.cli.start_time import measure_start_duration_s

IMPORTED_AT_UNIX_S = time.time()
STARTED_AT_UNIX_S = IMPORTED_AT_UNIX_S - measure_start_duration_s()
