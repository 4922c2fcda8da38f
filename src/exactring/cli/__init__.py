"""The command line."""

import signal
import sys
import time

STARTED_AT_UNIX_S = time.time()

if sys.argv[1:2] == ["worker"]:
    # A SIGTERM during the imports stays pending until the supervisor can hand the disk over.
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
