"""The liveness monitor ends no healthy coordinator, and does not outlive one."""

import os
import resource
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import psutil
import pytest

from exactring.cluster.network import certificates
from tests.faults.scenario import override_options
from tests.support import hung_mount
from tests.support.commands import COMMAND_TIMEOUT_S, is_alive, run_command, write_job_file
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

STALL_TIMEOUT_S = 6
FAULT_DURATION_S = 2 * STALL_TIMEOUT_S
PRELUDE = f"""
import asyncio, os, signal, time
from exactring.cluster.coordinator import liveness, server
liveness.MIN_STALL_TIMEOUT_S = {STALL_TIMEOUT_S}
signal.signal(signal.SIGUSR1, lambda *_: time.sleep(3600))
def overload_loop():
    deadline_s = time.monotonic() + 3
    while time.monotonic() < deadline_s: pass
    asyncio.get_running_loop().call_soon(overload_loop)
"""
NAMESPACE_COMMAND = "unshare", "-Urn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"


@contextmanager
def start_monitored_coordinator(directory, *options, code="", prefix=(), stderr=None):
    """Yield the process and its monitor."""
    command = *prefix, sys.executable, "-c", f"{PRELUDE}{code}\nimport exactring.__main__"
    command += "coordinator", write_job_file(directory / "job.toml"), "--run-dir", directory / "run"
    command += "--failure-timeout", "1", "--listen", "127.0.0.1:0"
    command = override_options(command, options)
    with subprocess.Popen(command, start_new_session=True, stderr=stderr) as process:

        def find_monitor():
            assert process.poll() is None
            for child in psutil.Process(process.pid).children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    if "liveness_monitor" in " ".join(child.cmdline()) and child.num_threads() > 1:
                        return child
            return None

        try:
            yield process, wait_until(find_monitor, COMMAND_TIMEOUT_S)
        finally:
            process.kill()


def check_survival(process):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(FAULT_DURATION_S)


def check_blocked_loop_is_detected(process):
    process.send_signal(signal.SIGUSR1)
    assert process.wait(120) == -signal.SIGALRM


def require_command(*command):
    with suppress(FileNotFoundError):
        if subprocess.call(command) == 0:
            return
    pytest.skip(f"cannot run {command}")


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGKILL])
def test_the_monitor_ends_with_its_coordinator(tmp_path, capfd, number):
    code = "signal.signal(signal.SIGINT, signal.default_int_handler)"
    with start_monitored_coordinator(tmp_path, code=code) as (process, monitor):
        (os.kill if number == signal.SIGKILL else os.killpg)(process.pid, number)
        assert process.wait(120) == (-number if number == signal.SIGKILL else 0)
        wait_until(lambda: not is_alive(monitor.pid))
    assert "Traceback" not in capfd.readouterr().err


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_a_paused_coordinator_survives(tmp_path, send_signal):
    with start_monitored_coordinator(tmp_path) as (process, _):
        send_signal(process.pid, signal.SIGSTOP)
        check_survival(process)
        send_signal(process.pid, signal.SIGCONT)
        time.sleep(3)
        process.terminate()
        assert process.wait(120) == 0


@pytest.mark.parametrize(
    "fault",
    [
        "asyncio.get_running_loop().call_soon_threadsafe(overload_loop)",
        "setattr(server.ControlStore, 'poll', lambda *_: time.sleep(3600))",
        "[os.write(2, bytes(4096)) for _ in range(1000)]",
    ],
    ids=["overload", "blocked_store", "blocked_log"],
)
def test_a_delayed_coordinator_survives(tmp_path, fault):
    code = f"signal.signal(signal.SIGUSR2, lambda *_: {fault})"
    with start_monitored_coordinator(tmp_path, code=code, stderr=subprocess.PIPE) as (process, _):
        process.send_signal(signal.SIGUSR2)
        check_survival(process)


def test_a_coordinator_without_descriptors_survives(tmp_path):
    with start_monitored_coordinator(tmp_path) as (process, _):
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3, 3))
        check_survival(process)


@pytest.mark.parametrize("mode", ["interruptible", "uninterruptible"])
def test_a_coordinator_that_waits_for_a_fuse_mount_survives(tmp_path, mode):
    (mount := tmp_path / "mount").mkdir()
    prefix = "unshare", "-Urm", sys.executable, hung_mount.__file__, mount, mode
    require_command(*prefix, "true")
    code = f"signal.signal(signal.SIGUSR2, lambda *_: os.open('{mount}/log', os.O_RDONLY))"
    with start_monitored_coordinator(tmp_path, code=code, prefix=prefix) as (process, _):
        process.send_signal(signal.SIGUSR2)
        try:
            check_survival(process)
        finally:
            with suppress(ProcessLookupError):  # only the end of the mount's server ends its wait
                os.killpg(process.pid, signal.SIGKILL)


def test_a_coordinator_with_an_expired_certificate_survives(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "VALIDITY", -certificates.MAX_CLOCK_SKEW / 2)
    certificates.create_credentials(directory := tmp_path / "credentials")
    with start_monitored_coordinator(tmp_path, "--credentials", directory) as (process, _):
        check_survival(process)


@pytest.mark.parametrize(
    "rule",
    [
        "drop",
        "reject with tcp reset",
        "tcp flags & syn == 0 drop",
        "tcp flags & (syn | rst) == 0 reject with tcp reset",
        "tcp flags & psh != 0 reject with tcp reset",
    ],
)
def test_a_coordinator_behind_a_firewall_survives(tmp_path, rule):
    chain = f"type filter hook input priority 0; meta l4proto tcp {rule};"
    command = "nft", f"table inet test {{ chain input {{ {chain} }}; }}"
    require_command(*NAMESPACE_COMMAND, *command)
    code = f"signal.signal(signal.SIGUSR2, lambda *_: os.spawnvp(os.P_WAIT, 'nft', {command}))"
    with start_monitored_coordinator(tmp_path, code=code, prefix=NAMESPACE_COMMAND) as (process, _):
        process.send_signal(signal.SIGUSR2)
        check_survival(process)


@pytest.mark.parametrize("address", ["*:0", "0.0.0.0:0", "127.0.0.2:0"])
def test_a_coordinator_with_credentials_is_ended_only_when_blocked(tmp_path, capfd, address):
    run_command("credentials", "--output", tmp_path / "credentials")
    options = "--credentials", tmp_path / "credentials", "--listen", address
    with start_monitored_coordinator(tmp_path, *options) as (process, _):
        check_survival(process)
        check_blocked_loop_is_detected(process)
    log = capfd.readouterr().err
    assert f"has not answered for {STALL_TIMEOUT_S} s" in log
    assert "in run_coordinator" in log


def test_the_first_process_of_a_container_is_ended(tmp_path):
    prefix = "unshare", "-Urpf", "--mount-proc", "--kill-child"
    require_command(*prefix, "true")
    with start_monitored_coordinator(tmp_path, prefix=prefix) as (process, monitor):
        monitor.parent().send_signal(signal.SIGUSR1)
        assert process.wait(120) == signal.SIGALRM
