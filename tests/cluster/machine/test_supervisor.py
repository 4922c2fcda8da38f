"""A Supervisor with real processes, whose programs only exit."""

import subprocess
import sys

PROGRAM = """
import os, sys
from pathlib import Path
from exactring.cluster.machine.events import ProcessExit, Role
from exactring.cluster.machine.supervisor import Programs, Supervisor
from exactring.cluster.processes import ProcessGroup
from exactring.cluster.settings import WorkerSettings
from exactring.system.locks import DirectoryLock

def wait_for_all_exits(group, *arguments, wait_for_exits=ProcessGroup.wait_for_exits):
    for pid in filter(None, (child.pid for child in group.children)):
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    return wait_for_exits(group, *arguments)

ProcessGroup.wait_for_exits = wait_for_all_exits
by_role = dict.fromkeys(Role, lambda *_: ProcessExit.DONE)
by_role[Role.WORKER] = lambda *_: ProcessExit.NEEDS_AGENT
directory = Path(sys.argv[1])
settings = WorkerSettings(
    coordinator_urls=(), data_directory=directory, machine="a", machine_worker_count=3
)
supervisor = Supervisor(settings, Programs(by_role, None, lambda: None), DirectoryLock(directory))
sys.exit(supervisor.run_machine().exit_code)
"""


def test_simultaneous_exits_change_the_phase_once(tmp_path):
    assert subprocess.run([sys.executable, "-c", PROGRAM, tmp_path], timeout=60).returncode == 0
