"""What other local users and the read-only certificate can reach."""

import http.client
import os
import shutil
import socket
import ssl
import stat
import subprocess
from contextlib import ExitStack, closing, contextmanager

import psutil
import pytest

from exactring.cluster.network.addresses import parse_listen_address, split_url
from exactring.cluster.network.certificates import create_credentials
from exactring.errors import InputError
from exactring.storage.directories.run_directory import read_cluster_info
from exactring.system.files import create_directory, write_durably
from exactring.transport.endpoint import TlsContexts, open_request_connection
from exactring.transport.sockets import check_peer_user, create_listener, find_peer_uid
from tests.support.cluster.access import OTHER_UID, act_as_other_user, requires_ipv6, requires_root
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    list_pids,
    run_command,
    start_command,
    wait_for_progress,
    write_job_file,
)

PRIVILEGED_REQUESTS = [
    ("POST", "/v1/stop"),
    ("POST", "/v1/retire"),
    *(("GET", f"/v1/{name}") for name in ("history", "checkpoint", "ledger", "events", "worker")),
    *(("GET", f"/v1/{name}/{'0' * 64}") for name in ("preprocessing", "dataset-path")),
]
MONITORING_REQUESTS = [("GET", "/metrics"), ("GET", "/v1/status")]


def send_request(port, method, path, tls=None):
    if tls is None:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    else:
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=tls)
    with closing(connection):
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read()


@contextmanager
def start_training(directory, *options):
    """Yield the coordinator's port and the workers' ports."""
    job, run = write_job_file(directory / "job.toml", ENDLESS_STEP_COUNT), directory / "run"
    with start_command("train", job, "--run-dir", run, "--workers", 2, *options):
        wait_for_progress(run)
        port = split_url(read_cluster_info(run).url).port
        worker_ports = {
            item.laddr.port
            for pid in list_pids(run, "worker")
            for item in psutil.Process(pid).net_connections("tcp")
            if item.status == psutil.CONN_LISTEN
        }
        assert len(worker_ports - {port}) == 2
        yield port, worker_ports - {port}
        wait_for_progress(run)  # no refused request has stopped it
        run_command("stop", run)


@requires_root
@pytest.mark.parametrize(
    ("listen_host", "connect_host"),
    [
        ("127.0.0.1", "127.0.0.1"),
        ("127.0.0.9", "127.0.0.9"),
        pytest.param("::1", "::1", marks=requires_ipv6),
        pytest.param("127.0.0.1", "::ffff:127.0.0.1", marks=requires_ipv6),
    ],
)
def test_the_peer_uid_is_the_owner_of_an_open_socket(listen_host, connect_host):
    with ExitStack() as stack:
        listener = stack.enter_context(create_listener(listen_host, 0))
        with act_as_other_user():
            client = socket.create_connection((connect_host, listener.getsockname()[1]))
        connection = stack.enter_context(listener.accept()[0])
        assert find_peer_uid(connection) == OTHER_UID
        with pytest.raises(PermissionError, match=f"uid {OTHER_UID}"):
            check_peer_user(connection)
        with act_as_other_user():
            check_peer_user(connection)
        client.close()  # the kernel now reports uid 0
        with pytest.raises(PermissionError, match="unknown"):
            check_peer_user(connection)


@requires_ipv6
def test_the_wildcard_listens_on_both_address_families():
    with create_listener(*parse_listen_address("*:0")) as listener:
        for host in ("127.0.0.1", "::1"):
            with socket.create_connection((host, listener.getsockname()[1])) as client:
                assert client.getpeername()[0] == host


@requires_root
def test_train_refuses_other_users_and_keeps_its_files_private(tmp_path):
    with start_training(tmp_path) as (port, worker_ports):
        for request in MONITORING_REQUESTS:
            assert send_request(port, *request)[0] == 200
        for worker_port in worker_ports:
            open_request_connection("127.0.0.1", worker_port, None, 30).close()
        with act_as_other_user():
            for request in PRIVILEGED_REQUESTS + MONITORING_REQUESTS:
                assert send_request(port, *request)[0] == 403
            for worker_port in worker_ports:
                with pytest.raises(OSError):
                    open_request_connection("127.0.0.1", worker_port, None, 30)
    run_command("export", tmp_path / "run", "--output", tmp_path / "bundle")
    paths = [path for path in tmp_path.rglob("*") if path.name != "job.toml"]
    assert [path for path in paths if path.stat().st_mode & 0o077] == []


def test_the_read_only_certificate_reads_only_status_and_metrics(tmp_path):
    credentials = tmp_path / "credentials"
    create_credentials(credentials)
    for path in credentials.glob("read-only-*"):
        path.unlink()
    run_command("credentials", "--output", credentials, "--add-read-only")
    tls = ssl.create_default_context(cafile=credentials / "ca.pem")
    tls.load_cert_chain(*(credentials / f"read-only-{name}.pem" for name in ("certificate", "key")))
    with start_training(tmp_path, "--credentials", credentials) as (port, worker_ports):
        for request in MONITORING_REQUESTS:
            assert send_request(port, *request, tls)[0] == 200
        for request in PRIVILEGED_REQUESTS:
            assert send_request(port, *request, tls)[0] == 403
        for worker_port in worker_ports:
            with pytest.raises(OSError):
                open_request_connection("127.0.0.1", worker_port, TlsContexts(tls, tls), 30)
        metrics = send_request(port, "GET", "/metrics", tls)[1]
    assert b"# TYPE exactring_worker_count untyped" in metrics
    if shutil.which("promtool"):
        subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)


@pytest.mark.parametrize(("umask", "modes"), [("", (0o700, 0o600)), ("027", (0o750, 0o640))])
def test_outputs_are_shared_only_on_request(tmp_path, monkeypatch, umask, modes):
    monkeypatch.setenv("EXACTRING_UMASK", umask)
    paths = tmp_path / "directory", tmp_path / "directory" / "file"
    previous_umask = os.umask(0)
    try:
        create_directory(paths[0])
        write_durably(paths[1], b"")
    finally:
        os.umask(previous_umask)
    assert tuple(stat.S_IMODE(path.stat().st_mode) for path in paths) == modes
    monkeypatch.setenv("EXACTRING_UMASK", "750")
    with pytest.raises(InputError, match="EXACTRING_UMASK=750"):
        write_durably(paths[1], b"")
