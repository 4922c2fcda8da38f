"""`coordinator` and `worker` as separate commands, on loopback."""

import asyncio
import json
import shutil
import signal
import ssl
from contextlib import ExitStack

import aiohttp
import httpx
import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from exactring.cluster.client import CoordinatorClient
from exactring.cluster.network.addresses import split_url
from exactring.cluster.protocol import MAX_MESSAGE_BYTES
from exactring.system.locks import is_directory_locked
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    count_terms,
    is_alive,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.etcd_servers import EtcdServers, requires_etcd
from tests.support.waiting import wait_until


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


async def send_frame(url, frame):
    """Return the type of the coordinator's answer to frame."""
    async with aiohttp.ClientSession() as session, session.ws_connect(f"{url}/v1/worker") as socket:
        await (socket.send_str if isinstance(frame, str) else socket.send_bytes)(frame)
        return (await socket.receive()).type


async def announce_oversized_frame(url):
    """Send only the header of a frame, and return the close code of the answer."""
    parts = split_url(url)
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
    writer.write(
        b"GET /v1/worker HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\n"
        b"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    )
    await reader.readuntil(b"\r\n\r\n")
    writer.write(b"\x82\xff" + (MAX_MESSAGE_BYTES + 1).to_bytes(8) + bytes(4))
    close_frame = await reader.readexactly(4)
    writer.close()
    return int.from_bytes(close_frame[2:])


def test_http_api_from_before_the_first_machine_to_after_the_last_step(tmp_path, stack):
    job, run = write_job_file(tmp_path / "job.toml"), tmp_path / "coordinator"
    coordinator, url = start_coordinator(stack, job, run)
    client = stack.enter_context(httpx.Client(base_url=url, trust_env=False, timeout=60))
    assert client.get("/v1/status").json()["saved_step"] is None
    assert client.get("/healthz").status_code == 200
    assert [client.get(f"/v1/{name}").status_code for name in ("ledger", "checkpoint")] == [503] * 2
    assert client.post("/v1/stop", headers={"Origin": "null"}).status_code == 403
    assert client.get("/v1/worker", headers={"Origin": "null"}).status_code == 403
    assert client.get("/v1/status", headers={"Host": "rebound.invalid"}).status_code == 403
    assert client.get("/v1/stop").status_code == 405
    assert client.get("/v1/ledger?from_step=-1").status_code == 400
    assert client.post("/v1/retire", content=b"[").status_code == 400
    for frame in (b"", b"\xc1", b"\x81\xa4type\xa9Heartbeat", "text"):
        assert asyncio.run(send_frame(url, frame)) == aiohttp.WSMsgType.CLOSE
    assert asyncio.run(announce_oversized_frame(url)) == aiohttp.WSCloseCode.MESSAGE_TOO_BIG

    machines = [start_machine(stack, url, tmp_path / name) for name in ("a", "b")]
    status = wait_for_status(url, lambda status: status.state == "finished")
    entries = list(map(json.loads, client.get("/v1/ledger?from_step=11").text.splitlines()))
    assert [entry["step"] for entry in entries] == [11, 12]
    assert entries[-1]["chain_hash"] == status.chain_hash
    holders = CoordinatorClient(url).read_checkpoint_holders()
    assert [machine.machine for machine in holders.machines] == ["a", "b"]
    metrics = {
        m.name: m.samples for m in text_string_to_metric_families(client.get("/metrics").text)
    }
    assert metrics["exactring_saved_step"][0].value == 12
    assert "unknown machines ['c']" in run_command("retire", url, "c", exit_code=2).stderr
    assert count_terms(run) == 1

    for process in (coordinator, *machines):
        process.terminate()
        assert process.wait() == (0 if process is coordinator else 6)
    assert run_json_command("status", run)["chain_hash"] == status.chain_hash


@pytest.mark.slow
def test_supervisor_locks_restarts_and_takes_its_workers_with_it(tmp_path, stack):
    job = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)
    _, url = start_coordinator(stack, job, tmp_path / "coordinator")
    machines = [start_machine(stack, url, tmp_path / name) for name in ("a", "b", "c")]
    wait_for_status(url, lambda status: status.state == "running" and status.machine_count == 3)
    wait_for_progress(url)
    second_start = ["worker", "--coordinator", url, "--data-dir", tmp_path / "a"]
    assert "in use" in run_command(*second_start, exit_code=2).stderr

    supervisor = psutil.Process(machines[0].pid)
    (worker,) = supervisor.children()
    worker.suspend()
    wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
    shutil.rmtree(tmp_path / "a")
    worker.kill()
    wait_until(lambda: (tmp_path / "a" / "checkpoints").exists())
    assert is_directory_locked(tmp_path / "a")

    (worker,) = supervisor.children()
    supervisor.kill()
    wait_until(lambda: not is_alive(worker.pid))
    wait_for_progress(url)
    other_job = write_job_file(tmp_path / "other.toml", seed=8)
    _, other_url = start_coordinator(stack, other_job, tmp_path / "other")
    wrong_start = ["worker", "--coordinator", other_url, "--data-dir", tmp_path / "a"]
    assert "belongs to run" in run_command(*wrong_start, exit_code=2).stderr


@pytest.mark.slow
def test_worker_that_is_disconnected_at_the_end_of_the_job_exits(tmp_path, stack):
    job = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)
    coordinator, url = start_coordinator(stack, job, tmp_path / "run", "--exit-when-done")
    machines = [start_machine(stack, url, tmp_path / name, "--exit-when-done") for name in "abcd"]
    wait_for_status(url, lambda status: status.state == "running" and status.machine_count == 4)
    wait_for_progress(url)
    (worker,) = psutil.Process(machines[3].pid).children()
    worker.suspend()
    try:
        wait_for_status(url, lambda status: status.machine_count == 3)
        assert run_json_command("stop", url)["state"] == "stopped"
        assert [process.wait(120) for process in machines[:3]] == [0] * 3
    finally:
        worker.resume()
    assert [process.wait(60) for process in (machines[3], coordinator)] == [0, 0]


@requires_etcd
@pytest.mark.slow
def test_three_coordinators_with_mutual_tls_fail_over_stop_and_exit(tmp_path, stack):
    job = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)
    credentials = tmp_path / "credentials"
    run_command("credentials", "--output", credentials)
    etcd = stack.enter_context(EtcdServers(tmp_path / "etcd", 3, credentials))
    options = ["--credentials", credentials, "--exit-when-done"]
    coordinators = {
        directory: start_coordinator(stack, job, directory, "--store", etcd.store_url, *options)
        for directory in (tmp_path / f"coordinator-{index}" for index in range(3))
    }
    urls = ",".join(url for _, url in coordinators.values())
    listen = ["--listen", "127.0.0.1:0"]
    machines = [start_machine(stack, urls, tmp_path / name, *listen, *options) for name in "abc"]
    for _, url in coordinators.values():  # followers forward to the leader
        step = wait_for_progress(url, credentials).saved_step
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname = False
    anonymous.load_verify_locations(credentials / "ca.pem")
    with pytest.raises(httpx.TransportError):
        httpx.get(f"{url}/v1/status", verify=anonymous, trust_env=False)

    leader, _ = coordinators.pop(max(coordinators, key=count_terms))
    leader.send_signal(signal.SIGKILL)
    etcd.kill_member(etcd.find_leader_index())
    assert wait_for_progress(urls, credentials).saved_step > step

    status = run_json_command("stop", urls, "--credentials", credentials)
    assert status["state"] == "stopped"
    for process in (*machines, *(process for process, _ in coordinators.values())):
        assert process.wait(120) == 0
