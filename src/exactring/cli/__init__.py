"""The command line."""

import signal
import sys

if sys.argv[1:2] == ["worker"]:
    # A SIGTERM during the imports stays pending until the supervisor can hand the disk over.
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
