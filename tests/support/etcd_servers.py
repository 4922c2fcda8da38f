"""An etcd cluster on loopback."""

import shutil
import subprocess

import httpx
import pytest

from exactring.cluster.network.credentials import load_client_context
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

requires_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")


def build_etcd_command(name, data_directory, client_url, peer_urls):
    """peer_urls maps the name of each member, this one included, to its URL."""
    return [
        "etcd",
        f"--name={name}",
        f"--data-dir={data_directory}",
        f"--listen-client-urls={client_url}",
        f"--advertise-client-urls={client_url}",
        f"--listen-peer-urls={peer_urls[name]}",
        f"--initial-advertise-peer-urls={peer_urls[name]}",
        f"--initial-cluster={','.join(map('='.join, peer_urls.items()))}",
    ]


class EtcdServers:
    """A context manager. With credentials, clients and peers use mutual TLS."""

    def __init__(self, directory, member_count=1, credentials=None):
        self.directory = directory
        self.processes = {}
        self._credentials = credentials
        scheme = "https" if credentials else "http"
        urls = [f"{scheme}://127.0.0.1:{port}" for port in find_free_ports(2 * member_count)]
        self.client_urls, self.peer_urls = urls[:member_count], urls[member_count:]
        self.store_url = ",".join(self.client_urls)
        tls = load_client_context(credentials) if credentials else True
        self._client = httpx.Client(verify=tls, trust_env=False, timeout=2)

    def __enter__(self):
        self.directory.mkdir(parents=True, exist_ok=True)
        try:
            for index in range(len(self.client_urls)):
                self.start_member(index)
            wait_until(lambda: self.find_leader_index() is not None)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for index in list(self.processes):
            self.kill_member(index)
        self._client.close()

    def start_member(self, index, cluster_state="new"):
        name = f"member-{index}"
        peer_urls = {f"member-{i}": url for i, url in enumerate(self.peer_urls)}
        client_url = self.client_urls[index]
        command = build_etcd_command(name, self.directory / name, client_url, peer_urls)
        command.append(f"--initial-cluster-state={cluster_state}")
        for prefix in ("", "peer-") if self._credentials else ():
            command += [
                f"--{prefix}client-cert-auth",
                f"--{prefix}trusted-ca-file={self._credentials / 'ca.pem'}",
                f"--{prefix}cert-file={self._credentials / 'certificate.pem'}",
                f"--{prefix}key-file={self._credentials / 'key.pem'}",
            ]
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_member(self, index):
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def post(self, index, path, request):
        return self._client.post(f"{self.client_urls[index]}/v3/{path}", json=request).json()

    def find_leader_index(self):
        for index in self.processes:
            try:
                status = self.post(index, "maintenance/status", {})
            except httpx.HTTPError:
                continue
            if "leader" in status and status["leader"] == status["header"]["member_id"]:
                return index
        return None
