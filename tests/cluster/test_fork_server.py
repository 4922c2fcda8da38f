"""Which exits of a starting fork server end the job, and when a server is replaced."""

import subprocess
import sys

import pytest

# In its own process, because ProcessGroup collects every child and takes over signals.
LAUNCHER_CODE = """
import os, signal, sys
from contextlib import suppress
from exactring.cluster.launch.fork_server import MAX_FAILED_START_COUNT, ForkServer
from exactring.cluster.processes import Child, ProcessGroup
server = ForkServer("failing_server", {})
group = ProcessGroup([Child("idle", signal.pause)], server.record_exit)
group.start_due_children()
for _ in range(2 * MAX_FAILED_START_COUNT):
    os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
    if sys.argv[1] == "True":
        group.wait_for_exits(0)
    with suppress(OSError):
        server.fork_worker(b"request")
"""


@pytest.mark.parametrize("is_collected_by_group", [False, True])
@pytest.mark.parametrize(
    ("statement", "is_failure"), [("os.kill(os.getpid(), 9)", False), ("os._exit(1)", True)]
)
def test_a_death_by_signal_is_not_a_failed_start(
    tmp_path, statement, is_failure, is_collected_by_group
):
    (tmp_path / "failing_server.py").write_text(f"import os\n{statement}\n")
    command = sys.executable, "-c", LAUNCHER_CODE, str(is_collected_by_group)
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.returncode == is_failure, result.stderr
    assert ("fails at every start" in result.stderr) == is_failure


PAUSING_CODE = """
from exactring.cluster.launch import fork_server
fork_server.REPLY_TIMEOUT_S = 3600
server = fork_server.ForkServer("pausing_server", {})
server.wait_until_ready()
try:
    server.fork_worker(b"request")
except OSError as error:
    print(error)
server.stop_process()
"""


def test_paused_server_is_replaced_before_the_reply_timeout(tmp_path):
    code = "import os, signal\nos.write(0, b'0')\nos.kill(os.getpid(), signal.SIGSTOP)\n"
    (tmp_path / "pausing_server.py").write_text(code)
    command = sys.executable, "-c", PAUSING_CODE
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=60)
    assert "its fork server has ended" in output
