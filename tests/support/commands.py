"""Running the command line as a user does."""

import json
import os
import subprocess
import sys
from contextlib import contextmanager

import psutil

from exactring.cluster.run_reader import open_run
from exactring.errors import ExactringError
from exactring.storage.directories.run_directory import read_cluster_info, read_event_log
from tests.support.waiting import wait_until

COMMAND = [sys.executable, "-m", "exactring"]
COMMAND_TIMEOUT_S = 900  # only ends a hang; a first run compiles the kernels
ENDLESS_STEP_COUNT = 1_000_000


def list_events(directory, name):
    events = map(json.loads, read_event_log(directory).splitlines())
    return [event for event in events if event["event"] == name]


def write_job_file(path, steps=12, seed=7, extra=""):
    path.write_text(
        f"seed = {seed}\nsteps = {steps}\nglobal_batch_size = 64\n"
        "[data.synthetic]\nrecord_count = 10_007\nnumeric_column_count = 8\n"
        "categorical_cardinalities = [50, 5000]\n"
        f"[model]\nhidden_sizes = [48, 33]\n{extra}"
    )
    return path


def run_command(*arguments, exit_code=0):
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )
    assert result.returncode == exit_code, result.stderr
    assert "Traceback" not in result.stderr
    return result


def run_json_command(*arguments, exit_code=0):
    return json.loads(run_command(*arguments, "--json", exit_code=exit_code).stdout)


@contextmanager
def start_command(*arguments):
    """Yield the process, and kill it afterwards. Its standard error goes to the test's output."""
    environment = os.environ | ({"OMP_NUM_THREADS": "1"} if arguments[0] == "worker" else {})
    command = [*COMMAND, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_status(run, is_expected, credentials=None):
    def read_expected_status():
        try:
            status = open_run(run, credentials).read_status()
        except ExactringError:
            return None
        return status if is_expected(status) else None

    return wait_until(read_expected_status, COMMAND_TIMEOUT_S, 0.05)


def wait_for_progress(run, credentials=None):
    """Return a status whose step was computed and saved after this call."""
    status = wait_for_status(run, lambda status: status.saved_step is not None, credentials)
    for _ in range(2):  # the first save may have been under way already
        status = wait_for_status(
            run, lambda later, step=status.saved_step: (later.saved_step or 0) > step, credentials
        )
    return status


def list_pids(run_directory, role):
    info = read_cluster_info(run_directory)
    return [process.pid for process in info.processes if process.role == role] if info else []


def is_alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def start_coordinator(stack, job, run_directory, *options):
    arguments = ["coordinator", job, "--run-dir", run_directory]
    arguments += [] if "--listen" in options else ["--listen", "127.0.0.1:0"]
    process = stack.enter_context(start_command(*arguments, "--json", *options))
    wait_until(lambda: read_cluster_info(run_directory) or process.poll() is not None)
    return process, read_cluster_info(run_directory).url


def start_machine(stack, urls, directory, *options):
    arguments = ["--coordinator", urls, "--data-dir", directory, "--machine", directory.name]
    return stack.enter_context(start_command("worker", *arguments, *options))


def count_terms(run_directory):
    path = run_directory / "events.jsonl"
    return path.read_text().count('"term_started"') if path.exists() else 0


def kill_processes(processes):
    trees = [[root := psutil.Process(item.pid), *root.children()] for item in processes]
    for root, *_ in trees:
        root.kill()
    psutil.wait_procs([process for tree in trees for process in tree], timeout=10)
