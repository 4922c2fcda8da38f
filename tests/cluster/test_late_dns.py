"""Workers that start before their coordinator's name resolves, as pods do."""

import socket
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from exactring.cluster.network.addresses import find_routed_host
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.leader import connection
from exactring.cluster.worker.resources import Resources
from tests.support.commands import (
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until

# All traffic stays on loopback, which the workers are made to take for a routed address.
SITE_CODE = """
import os, socket, types
from exactring.cluster.network import addresses
resolve = socket.getaddrinfo
def resolve_late(host, *arguments, **options):
    if host == "pod.invalid" or (host == "head.invalid" and not os.path.exists({marker!r})):
        open({failure!r} + str(os.getpid()), "w").close()
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
    return resolve("127.0.0.1" if host == "head.invalid" else host, *arguments, **options)
class RouteProbe(socket.socket):
    def connect(self, address):
        super().connect(resolve_late(*address, self.family)[0][4])
    def bind(self, address):
        super().bind(resolve_late(*address, self.family)[0][4])
socket.getaddrinfo, socket.gethostname = resolve_late, lambda: "pod.invalid"
addresses.socket = types.SimpleNamespace(**vars(socket) | dict(socket=RouteProbe))
addresses.ipaddress = types.SimpleNamespace(ip_address=lambda host: types.SimpleNamespace(
    is_loopback=False, is_unspecified=host == "0.0.0.0"))
"""


def test_a_route_inside_this_host_is_not_advertised():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}"]
        assert find_routed_host("0.0.0.0", urls) is None
        assert find_routed_host("127.0.0.1", urls) == "127.0.0.1"


def test_a_leader_on_another_network_does_not_change_the_advertised_address(tmp_path):
    settings = WorkerSettings(
        coordinator_urls=(), data_directory=tmp_path, machine="a", follows_route=True
    )
    resources = Resources(settings, None, None, None, routed_host="127.0.0.2")
    assert resources.advertised_host == "127.0.0.1"


@pytest.mark.parametrize("is_local", [True, False])
def test_the_first_routed_address_is_advertised_while_it_is_local(tmp_path, monkeypatch, is_local):
    settings = WorkerSettings(
        coordinator_urls=(), data_directory=tmp_path, machine="a", advertised_host=None
    )
    resources = Resources(settings, None, None, None)
    leader_socket = SimpleNamespace(get_extra_info=lambda _: ("127.0.0.1", 1))
    monkeypatch.setattr("exactring.cluster.worker.resources.is_local_address", lambda _: is_local)
    for host in ("127.0.0.2", "127.0.0.3"):
        monkeypatch.setattr(connection, "find_routed_host", lambda *_, host=host: host)
        connection._update_routed_host(resources, leader_socket)
    assert resources.advertised_host == ("127.0.0.2" if is_local else "127.0.0.3")


@pytest.mark.slow
@pytest.mark.timeout(240)
def test_workers_advertise_the_address_of_their_first_connection(tmp_path, monkeypatch):
    credentials, marker = tmp_path / "credentials", tmp_path / "resolves"
    run_command("credentials", "--output", credentials)
    with ExitStack() as stack:
        job = write_job_file(tmp_path / "job.toml")
        _, url = start_coordinator(stack, job, tmp_path / "run", "--credentials", credentials)
        code = SITE_CODE.format(marker=str(marker), failure=str(tmp_path / "failure-"))
        (tmp_path / "sitecustomize.py").write_text(code)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        options = "--credentials", credentials, "--listen", "0.0.0.0:0"
        for name in "ab":
            start_machine(
                stack, url.replace("127.0.0.1", "head.invalid"), tmp_path / name, *options
            )
        wait_until(lambda: len(list(tmp_path.glob("failure-*"))) >= 4)  # supervisors and workers
        marker.touch()
        status = wait_for_status(url, lambda status: status.state == "finished", credentials)
        assert status.saved_step == 12


@pytest.mark.slow
@pytest.mark.timeout(240)
def test_workers_do_not_keep_the_address_that_they_had_at_their_start(tmp_path, monkeypatch):
    run_command("credentials", "--output", credentials := tmp_path / "credentials")
    with ExitStack() as stack:
        job = write_job_file(tmp_path / "job.toml")
        _, url = start_coordinator(stack, job, tmp_path / "run", "--credentials", credentials)
        code = SITE_CODE.format(marker="", failure=str(tmp_path / "failure-"))
        code += 'RouteProbe.getsockname = lambda _: ("pod.invalid", 0)\n'  # only in the supervisor
        code += 'os.register_at_fork(after_in_child=lambda: delattr(RouteProbe, "getsockname"))\n'
        (tmp_path / "sitecustomize.py").write_text(code)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        options = "--credentials", credentials, "--listen", "0.0.0.0:0"
        for name in "ab":
            start_machine(stack, url, tmp_path / name, *options)
        status = wait_for_status(
            url, lambda x: x.state == "finished" or "pod.invalid" in (x.reason or ""), credentials
        )
        assert status.state == "finished"
