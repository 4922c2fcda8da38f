"""A coordinator whose errors outlive its terms exits, so that a new process can replace it."""

import signal
import subprocess
import sys
from contextlib import ExitStack, suppress

import httpx
import pytest

from exactring.storage.directories.run_directory import read_cluster_info
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    run_json_command,
    start_machine,
    write_job_file,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

IMPORTS = """
import asyncio, concurrent.futures.thread, signal, time
from exactring.cluster.control.commit import publisher, saves
from exactring.cluster.coordinator import access, candidate, http_api, server, storage
from exactring.cluster.coordinator import liveness, worker_connection
liveness.MIN_STALL_TIMEOUT_S, liveness.BLOCKED_LOOP_TIMEOUT_FACTOR = 5, 0
"""
# Each stands for a flipped bit in a class, and comes with the expected exit code.
DEFECTS = {
    "leader": (
        "saves.SaveCollector.receive_entries = lambda self, worker, f=saves.SaveCollector"
        ".receive_entries: f(self, None if self._publisher.published else worker)",
        1,
    ),
    "status": ("http_api.HttpApi._add_write_problem = None", 1),
    "workers": ("worker_connection.decode_worker_message = None", 1),
    "accept": ("asyncio.SelectorEventLoop._accept_connection = None", -signal.SIGALRM),
    "accept_task": (
        "asyncio.SelectorEventLoop._accept_connection2 = lambda *items: asyncio.sleep(3600, items)",
        -signal.SIGALRM,
    ),
    "reset": (
        "access.web.RequestHandler.data_received = lambda self, _: self.transport.abort()",
        -signal.SIGALRM,
    ),
    "middleware": ("access._is_own_host = None", -signal.SIGALRM),
    "blocked_loop": ("server._wait_for_stop = lambda *_: time.sleep(3600)", -signal.SIGALRM),
    "busy_loop": ("server._wait_for_stop = lambda *_: sum(range(1 << 60))", -signal.SIGALRM),
    "ignored_signal": (
        "server._wait_for_stop = lambda *_: ("
        "signal.signal(signal.SIGALRM, signal.SIG_IGN), time.sleep(3600))",
        -signal.SIGKILL,
    ),
    "sql": ("from exactring.cluster.store import sqlite; sqlite._TABLE = 'store_v1 )'", 1),
    "names": ("del access.check_peer_user", 1),
    "threads": ("concurrent.futures.thread._WorkItem.run = None", 1),
    "exit": (
        "server.ERROR_EXIT_TIMEOUT_S = 1; candidate.Candidate._poll = None;"
        "storage.CoordinatorStorage.close = lambda _: time.sleep(3600)",
        -signal.SIGALRM,
    ),
}


@pytest.mark.parametrize("name", DEFECTS)
def test_a_coordinator_with_a_lasting_defect_exits(tmp_path, name):
    defect, exit_code = DEFECTS[name]
    code = f"{IMPORTS}{defect}\nimport exactring.__main__"
    job, directory = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    arguments = "coordinator", job, "--run-dir", directory, "--listen", "127.0.0.1:0"
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen([sys.executable, "-c", code, *arguments]))
        stack.callback(process.kill)
        url = wait_until(lambda: read_cluster_info(directory), COMMAND_TIMEOUT_S).url
        for machine in "ab" if name in ("leader", "workers") else "":
            start_machine(stack, url, tmp_path / machine, "--threads", 1)

        def has_exited():
            with suppress(httpx.HTTPError):
                httpx.get(f"{url}/v1/status", trust_env=False)
            return process.poll() is not None

        wait_until(has_exited, 120, 0.1)
        assert process.returncode == exit_code


def test_a_coordinator_that_answers_but_never_publishes_exits(tmp_path):
    code = f"{IMPORTS}publisher.Publisher._is_stored = lambda *_: False\nimport exactring.__main__"
    job, directory = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    command = sys.executable, "-c", code, "coordinator", job, "--run-dir", directory
    options = "--listen", "127.0.0.1:0", "--failure-timeout", "1"
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen([*command, *options]))
        stack.callback(process.kill)
        url = wait_until(lambda: read_cluster_info(directory), COMMAND_TIMEOUT_S).url
        for machine in "ab":
            start_machine(stack, url, tmp_path / machine, "--threads", 1)
        assert process.wait(120) == 1  # ten terms of three failure timeouts each
    events = (directory / "events.jsonl").read_text()
    assert events.count("is not published, although all voters answer") == 10


@pytest.mark.parametrize(("damaged_term_count", "exit_code"), [(1, 0), (2, 1)])
def test_a_leader_that_loses_a_save_ends_its_term_and_then_its_process(
    tmp_path, damaged_term_count, exit_code
):
    defect = f"""
count_copies, contexts = saves.SaveCollector._count_copies, {{}}
def lose_report(self, rank):
    contexts[id(self._context)] = self._context
    if len(contexts) > {damaged_term_count}:
        count_copies(self, rank)
saves.SaveCollector._count_copies = lose_report
import exactring.__main__
"""
    job, directory = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    command = sys.executable, "-c", IMPORTS + defect, "coordinator", job, "--run-dir", directory
    options = "--listen", "127.0.0.1:0", "--failure-timeout", "1", "--exit-when-done"
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen([*command, *options]))
        stack.callback(process.kill)
        url = wait_until(lambda: read_cluster_info(directory), COMMAND_TIMEOUT_S).url
        for machine in "ab":
            start_machine(stack, url, tmp_path / machine)
        assert process.wait(180) == exit_code
    events = (directory / "events.jsonl").read_text()
    assert events.count("a complete save was not published") == damaged_term_count


def run_damaged_coordinator(tmp_path, defect, step_count=12):
    """Return the exit code and the standard error of a coordinator with two machines."""
    job, directory = write_job_file(tmp_path / "job.toml", steps=step_count), tmp_path / "run"
    code = f"{IMPORTS}{defect}\nimport exactring.__main__"
    command = sys.executable, "-c", code, "coordinator", job, "--run-dir", directory
    options = "--listen", "127.0.0.1:0", "--failure-timeout", "1", "--exit-when-done"
    with ExitStack() as stack:
        log = stack.enter_context((tmp_path / "coordinator.log").open("w+"))
        process = stack.enter_context(subprocess.Popen([*command, *options], stderr=log))
        stack.callback(process.kill)
        url = wait_until(lambda: read_cluster_info(directory), COMMAND_TIMEOUT_S).url
        for machine in "ab":
            start_machine(stack, url, tmp_path / machine, "--threads", 1)
        return process.wait(180), (tmp_path / "coordinator.log").read_text()


def test_periodic_listings_do_not_hide_that_a_later_save_is_lost(tmp_path):
    defect = """
from exactring.cluster.control.copies import repair
repair.RETRY_INTERVAL = 2
count_copies, contexts = saves.SaveCollector._count_copies, []
def lose_report(self, rank):
    contexts.append(self._context)
    if self.published_step < 0 or self._context is not contexts[0]:
        count_copies(self, rank)
saves.SaveCollector._count_copies = lose_report
"""
    exit_code, log = run_damaged_coordinator(tmp_path, defect, step_count=2000)
    assert exit_code == 0 and "a complete save was not published" in log


def test_a_leader_whose_publication_misses_one_worker_ends_its_term(tmp_path):
    defect = """
from exactring.cluster import protocol
from exactring.cluster.control.context import Context
send, publications = Context.send, []
def lose_first_publication(self, connection_id, message):
    publications.extend([message] * isinstance(message, protocol.Published))
    if not (isinstance(message, protocol.Published) and len(publications) == 1):
        send(self, connection_id, message)
Context.send = lose_first_publication
"""
    exit_code, log = run_damaged_coordinator(tmp_path, defect)
    assert exit_code == 0 and "a complete save was not published" in log


def test_a_coordinator_whose_decoder_refuses_valid_messages_exits(tmp_path):
    defect = """
import msgspec
from exactring.cluster import protocol
decode = msgspec.msgpack.Decoder(protocol.Hello | protocol.Heartbeat).decode
protocol.decode_worker_message = worker_connection.decode_worker_message = decode
"""
    exit_code, log = run_damaged_coordinator(tmp_path, defect)
    assert exit_code == 1 and "cannot decode a message that a new process can" in log


@pytest.mark.parametrize(
    "name",
    [
        "protocol.Survey.__struct_config__.tag",
        "protocol.Start.__struct_encode_fields__[-1]",
        "protocol.FirstSave.__args__[0]",
    ],
    ids=["tag", "field", "literal"],
)
def test_a_coordinator_with_a_flipped_name_in_its_own_messages_exits(tmp_path, name):
    defect = f"""
import ctypes, sys
from exactring.cluster import protocol
run = candidate.Candidate.run
def flip_and_run(self):
    ctypes.c_uint8.from_address(id({name}) + sys.getsizeof("") - 1).value ^= 1
    return run(self)
candidate.Candidate.run = flip_and_run
"""
    exit_code, log = run_damaged_coordinator(tmp_path, defect)
    assert exit_code == 1 and "changed in memory" in log


@pytest.mark.parametrize("name", ["workers", "blocked_loop"])
def test_train_replaces_a_coordinator_with_a_lasting_defect(tmp_path, monkeypatch, name):
    marker = tmp_path / "damaged"
    (tmp_path / "sitecustomize.py").write_text(
        f"{IMPORTS}import os\n"
        "def open_backend(settings, real=server._open_backend):\n"
        f"    if not os.path.exists({str(marker)!r}):\n"
        f"        os.mkdir({str(marker)!r})\n"
        f"        {DEFECTS[name][0]}\n"
        "    return real(settings)\n"
        "server._open_backend = open_backend\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    job, options = write_job_file(tmp_path / "job.toml"), ("--run-dir", tmp_path / "run")
    assert run_json_command("train", job, *options, "--threads", 1)["state"] == "finished"
    assert marker.exists()


def test_a_coordinator_with_a_damaged_revision_file_exits(tmp_path):
    defect = """
start_term = candidate.Candidate._start_term
async def start_term_and_damage_lineage(self, term_id):
    driver = await start_term(self, term_id)
    object.__setattr__(self._settings.run, "lineage", b"damaged")
    driver.end_term("injected")
    return driver
candidate.Candidate._start_term = start_term_and_damage_lineage
"""
    code = f"{IMPORTS}{defect}\nimport exactring.__main__"
    job, directory = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    command = sys.executable, "-c", code, "coordinator", job, "--run-dir", directory
    result = subprocess.run(
        [*command, "--listen", "127.0.0.1:0"], capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 1
    assert "exclusions in memory are damaged" in result.stderr
