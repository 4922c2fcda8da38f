"""The start time with which a standby compares the time of a stop."""

import subprocess
import sys


def test_start_time_precedes_a_stop_during_the_start_of_the_interpreter():
    code = "import time; t = time.time(); import exactring.cli as c; print(t - c.STARTED_AT_UNIX_S)"
    assert float(subprocess.check_output([sys.executable, "-c", code])) >= 0


def test_start_time_includes_a_wait_for_the_disk():
    code = (
        "import time; time.sleep(0.02); t = time.time(); time.sleep(0.5);"
        "import exactring.cli as c; print(t - c.STARTED_AT_UNIX_S)"
    )
    assert float(subprocess.check_output([sys.executable, "-c", code])) >= 0


def test_start_time_follows_the_commands_of_a_shell_that_it_replaces():
    code = "import exactring.cli as c; print(c.STARTED_AT_UNIX_S)"
    command = "sh", "-c", 'date +%s.%N; sleep 1; exec "$@"', "sh", sys.executable, "-c", code
    stopped_at_unix_s, started_at_unix_s = map(float, subprocess.check_output(command).split())
    assert started_at_unix_s > stopped_at_unix_s
