"""A real Kubernetes control plane and CoreDNS, in a network namespace with no route out."""

import ctypes
import json
import os
import secrets
import shutil
import ssl
import subprocess
from contextlib import ExitStack, closing, contextmanager, suppress

import httpx
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from tests.faults.hosts import IsolatedNetwork
from tests.faults.processes import REPOSITORY_ROOT, TIMEOUT_S, ProcessGroup
from tests.support.etcd_servers import EtcdServers
from tests.support.waiting import wait_until

CHART = REPOSITORY_ROOT / "deploy/chart"
NAMESPACE = "training"
PODS_PATH = f"/api/v1/namespaces/{NAMESPACE}/pods"
HUB_ADDRESS, API_PORT = "10.0.0.1", 6443
OBJECT_STORE_HOST = "objects.test"
_SERVERS = ("kube-apiserver", "kube-controller-manager", "kube-scheduler", "coredns", "etcd")
_CLONE_NEWNET = 0x40000000


def require_programs(*names):
    missing_names = [name for name in names if not shutil.which(name)]
    return pytest.mark.skipif(bool(missing_names), reason=f"not installed: {missing_names}")


requires_kubernetes = require_programs(*_SERVERS, "helm", "kubectl", "bwrap", "tini", "tc")


@contextmanager
def _enter_network_namespace(pid):
    """Move this thread, and so the threads and processes that it starts, into that of pid."""
    library = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original, open(f"/proc/{pid}/ns/net") as target:
        assert library.setns(target.fileno(), _CLONE_NEWNET) == 0, ctypes.get_errno()
        try:
            yield
        finally:
            assert library.setns(original.fileno(), _CLONE_NEWNET) == 0, ctypes.get_errno()


class ControlPlane:
    """A context manager, inside which the calling thread is in the namespace "hub"."""

    def __init__(self, directory):
        self._directory = directory
        self._kubeconfig, self._certificate = directory / "kubeconfig", directory / "apiserver.crt"

    def __enter__(self):
        self._directory.mkdir()
        with ExitStack() as self._stack:
            self.network = self._stack.enter_context(closing(IsolatedNetwork(self._directory)))
            self._stack.enter_context(_enter_network_namespace(self.network.get_pid("hub")))
            self._start_api_server(self._stack.enter_context(EtcdServers(self._directory)))
            options = [
                f"--kubeconfig={self._kubeconfig}",
                "--leader-elect=false",
                "--secure-port=0",
            ]
            self._start_server("kube-scheduler", *options)
            self._start_server(
                "kube-controller-manager",
                *options,
                "--controllers=*,-node-lifecycle-controller",  # the nodes send no heartbeats
                f"--root-ca-file={self._certificate}",
                f"--flex-volume-plugin-dir={self._directory / 'plugins'}",
                "--pvclaimbinder-sync-period=1s",
            )
            self.run_kubectl("create", "namespace", NAMESPACE)
            label = "pod-security.kubernetes.io/enforce=restricted"
            self.run_kubectl("label", "namespace", NAMESPACE, label)
            for name in ("serviceaccounts/default", "configmaps/kube-root-ca.crt"):
                path = f"/api/v1/namespaces/{NAMESPACE}/{name}"
                wait_until(lambda path=path: self.client.get(path).is_success, TIMEOUT_S, 0.2)
            self._stack = self._stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def start_dns_server(self):
        path = self._directory / "Corefile"
        path.write_text(
            f"cluster.local {{\n kubernetes {{\n kubeconfig {self._kubeconfig} test\n }}\n}}\n"
            f"test {{\n hosts /dev/null {{\n {HUB_ADDRESS} {OBJECT_STORE_HOST}\n }}\n}}\n"
        )
        self._start_server("coredns", "-conf", path)

    def run_kubectl(self, *arguments):
        return self._run_client("kubectl", *arguments)

    def run_helm(self, *arguments):
        return self._run_client("helm", *arguments)

    def get_object(self, path, **parameters):
        return self.client.get(path, params=parameters).raise_for_status().json()

    def create_object(self, path, body):
        return self.client.post(path, json=body).raise_for_status().json()

    def list_pods(self, selector=""):
        return self.get_object(PODS_PATH, labelSelector=selector)["items"]

    def _run_client(self, name, *arguments):
        environment = {"PATH": os.environ["PATH"], "HOME": str(self._directory)}
        command = [name, f"--kubeconfig={self._kubeconfig}", *map(str, arguments)]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert result.returncode == 0, result.stderr
        return result.stdout

    def _start_server(self, name, *arguments):
        log_path = self._directory / f"{name}.log"
        process = ProcessGroup([name, *arguments], log_path, {"GOMAXPROCS": "2"})
        self._stack.callback(process.kill)
        return process

    def _start_api_server(self, etcd):
        directory, token = self._directory, secrets.token_hex()
        (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        (directory / "accounts.key").write_bytes(
            ec.generate_private_key(ec.SECP256R1()).private_bytes(
                serialization.Encoding.PEM,
                serialization.PrivateFormat.TraditionalOpenSSL,
                serialization.NoEncryption(),
            )
        )
        url = f"https://{HUB_ADDRESS}:{API_PORT}"
        server = self._start_server(
            "kube-apiserver",
            f"--etcd-servers={etcd.store_url}",
            f"--advertise-address={HUB_ADDRESS}",
            f"--secure-port={API_PORT}",
            f"--cert-dir={directory}",
            f"--token-auth-file={directory / 'tokens.csv'}",
            "--authorization-mode=RBAC",
            f"--service-account-issuer={url}",
            f"--service-account-key-file={directory / 'accounts.key'}",
            f"--service-account-signing-key-file={directory / 'accounts.key'}",
            "--service-cluster-ip-range=10.96.0.0/24",
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        cluster = {"server": url, "certificate-authority": str(self._certificate)}
        context = {"cluster": "test", "user": "admin", "namespace": NAMESPACE}
        configuration = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "admin", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": context}],
            "current-context": "test",
        }
        self._kubeconfig.write_text(json.dumps(configuration))

        def connect_client():
            assert server.leader.poll() is None, server.log_path.read_text()[-3000:]
            with suppress(OSError, httpx.HTTPError), ExitStack() as stack:
                client = httpx.Client(
                    base_url=url,
                    headers={"Authorization": f"Bearer {token}"},
                    verify=ssl.create_default_context(cafile=self._certificate),
                    trust_env=False,
                    timeout=TIMEOUT_S,
                )
                stack.enter_context(client).get("/readyz").raise_for_status()
                self._stack.push(stack.pop_all())
                return client
            return None

        self.client = wait_until(connect_client, TIMEOUT_S, 0.2)
