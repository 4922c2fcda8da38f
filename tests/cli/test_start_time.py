"""The start time with which a standby compares the time of a stop."""

import subprocess
import sys

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is read at the first import")
def test_start_time_precedes_a_stop_during_the_start_of_the_interpreter():
    code = "import time; t = time.time(); import exactring.cli as c; print(t - c.STARTED_AT_UNIX_S)"
    assert float(subprocess.check_output([sys.executable, "-c", code])) >= 0
