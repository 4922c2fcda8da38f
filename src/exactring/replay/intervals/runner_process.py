"""The process of one assignment: a fork of the Agent, or a new interpreter after a mismatch.

All forks share the Agent's kernels, so a flipped bit in those would confirm its own mismatch.
"""

import os
import sys
import threading
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from exactring.cluster.settings import WorkerSettings
from exactring.errors import InputError
from exactring.object_store import parse_path
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import Assignment, TaskReport
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.system import failpoints

MAX_SILENT_TIME_S = 60.0  # of a runner's heartbeats
IMPORT_HEARTBEAT_INTERVAL_S = 1.0


class RunnerArguments(msgspec.Struct, frozen=True):
    settings: WorkerSettings
    assignment: Assignment
    urls: str  # comma-separated
    snapshot_directory: Path
    has_read_dataset: bool  # whether this machine has computed a step of the replay


def run_assignment(arguments: RunnerArguments, sender: Connection, thread_count: Any = None) -> int:
    """thread_count is a shared ctypes integer that replaces that of the assignment."""
    from exactring.replay.intervals.runner import IntervalRunner

    settings, assignment, lock = arguments.settings, arguments.assignment, threading.Lock()

    def send_message(message: TaskReport | str) -> None:
        with lock:
            sender.send_bytes(msgspec.msgpack.encode(message))

    def get_thread_count() -> int:
        return assignment.thread_count if thread_count is None else int(thread_count.value)

    failpoints.set_scope(settings.machine, 0)
    client = IntervalClient(arguments.urls, settings.credentials, MAX_SILENT_TIME_S)
    store = CheckpointStore(arguments.snapshot_directory)
    try:
        runner = IntervalRunner(assignment, client, store, send_message, get_thread_count)
        runner.run_interval(settings, arguments.has_read_dataset)
    except InputError as error:
        send_message(str(error))
    return 0


def execute_new_interpreter(arguments: RunnerArguments, sender: Connection) -> NoReturn:
    """Replace this process by one that loads the kernels again, and calls run_assignment."""
    os.set_inheritable(sender.fileno(), True)
    content = msgspec.msgpack.encode(arguments, enc_hook=lambda path: os.fsencode(str(path)))
    command = [sys.executable, "-P", "-m", __name__, str(sender.fileno()), content.hex()]
    os.execve(sys.executable, command, os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


def _import_kernels(report: TaskReport, sender: Connection) -> None:
    """Send report as a heartbeat meanwhile, because without a cache the kernels are compiled."""
    is_imported = threading.Event()

    def send_heartbeats() -> None:
        while not is_imported.wait(IMPORT_HEARTBEAT_INTERVAL_S):
            sender.send_bytes(msgspec.msgpack.encode(report))

    (thread := threading.Thread(target=send_heartbeats, daemon=True)).start()
    import exactring.replay.intervals.runner  # noqa: F401
    from exactring.kernels.backend import run_known_answer_test

    run_known_answer_test()
    is_imported.set()
    thread.join()


def main() -> NoReturn:
    sender, content = Connection(int(sys.argv[1]), readable=False), bytes.fromhex(sys.argv[2])
    arguments = msgspec.msgpack.decode(
        content, type=RunnerArguments, dec_hook=lambda _, name: parse_path(os.fsdecode(name))
    )
    _import_kernels(TaskReport(arguments.assignment.task), sender)
    os._exit(run_assignment(arguments, sender))


if __name__ == "__main__":
    main()
