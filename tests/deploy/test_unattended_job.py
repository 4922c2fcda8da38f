"""From `helm install` to a signed bundle, with the pods' own commands, variables and mounts."""

import json
from contextlib import suppress

import httpx
import pyarrow.parquet
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from exactring.cluster.network.credentials import load_client_context
from exactring.saved_state.signatures import encode_public_key
from tests.faults.workloads import Workload, train_reference
from tests.support.commands import list_events, run_command
from tests.support.deploy.control_plane import (
    CHART,
    HUB_ADDRESS,
    NAMESPACE,
    OBJECT_STORE_HOST,
    PODS_PATH,
    ControlPlane,
    requires_kubernetes,
)
from tests.support.deploy.image import load_image
from tests.support.deploy.node_agent import ZONES, NodeAgent
from tests.support.loan_runs import build_loans
from tests.support.s3_server import BUCKET, S3Server, build_client_environment, requires_s3

pytestmark = [pytest.mark.slow, requires_kubernetes]

STEP_COUNT = 400
LINK_RATE = "8mbit"  # so that the job outlasts the faults on a host of any speed
JOB = f"""
seed = 3
steps = {STEP_COUNT}
global_batch_size = 768
[data]
path = "s3://{BUCKET}/dataset"
[model]
hidden_sizes = [260, 200]
"""
WORKER_SELECTOR = "app.kubernetes.io/component=worker"


class Release:
    def __init__(self, control_plane, agent, directory, values):
        self._control_plane, self._agent, self._directory = control_plane, agent, directory
        self._statuses = []
        self._create_secrets()
        values["image"] = {"repository": "exactring"}
        values.setdefault("secrets", {}).update(credentials="credentials", signingKey="signing-key")
        (directory / "values.json").write_text(json.dumps(values))

    def apply_chart(self, command, job):
        (self._directory / "job.toml").write_text(job)
        options = ["--values", self._directory / "values.json"]
        options += ["--set-file", f"job={self._directory / 'job.toml'}"]
        self._control_plane.run_helm(*command.split(), "week", CHART, *options)

    def read_status(self):
        """Return None without an answer. Every answer is checked against the earlier ones."""
        tls = load_client_context(self._directory / "credentials")
        address = self._agent.list_runtimes("coordinator")[-1].container.address
        with suppress(httpx.HTTPError):
            response = httpx.get(f"https://{address}:7400/v1/status", verify=tls, trust_env=False)
            status = response.raise_for_status().json()
            assert status["state"] not in ("finished", "failed"), status
            if status["saved_step"] is not None:
                for previous in self._statuses[-1:]:
                    assert status["run_id"] == previous["run_id"]
                    assert status["saved_step"] >= previous["saved_step"]
                self._statuses.append(status)
                return status
        return None

    def wait_for_progress(self, machine_count):
        """Return once machine_count machines have saved a new step."""

        def read_running_status(min_step=0):
            status = self.read_status()
            is_running = status and status["state"] == "running"
            is_complete = is_running and status["machine_count"] == machine_count
            return status if is_complete and status["saved_step"] >= min_step else None

        step = self._agent.wait_until(read_running_status)["saved_step"]
        self._agent.wait_until(lambda: read_running_status(step + 1))

    def evict_pod(self, name):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        return self._control_plane.client.post(f"{PODS_PATH}/{name}/eviction", json=eviction)

    def wait_for_end(self, revision):
        """Return the final condition of the coordinator's Job, once no pod runs or will run."""

        def find_condition(name):
            path = f"/apis/batch/v1/namespaces/{NAMESPACE}/jobs/week-{name}-{revision}"
            conditions = self._control_plane.get_object(path)["status"].get("conditions", [])
            return next((c for c in conditions if c["type"] in ("Complete", "Failed")), None)

        condition = self._agent.wait_until(lambda: find_condition("coordinator"))
        assert self._agent.wait_until(lambda: find_condition("scale-down"))["type"] == "Complete"
        self._agent.wait_until(lambda: not self._control_plane.list_pods(WORKER_SELECTOR))
        output = self._control_plane.run_kubectl("get", "statefulsets,deployments", "--output=json")
        assert {item["spec"]["replicas"] for item in json.loads(output)["items"]} == {0}
        assert all(pod["status"]["phase"] != "Running" for pod in self._control_plane.list_pods())
        return condition

    def check_bundle(self, bundle, step_count):
        run_command("verify", bundle, "--public-key", self._directory / "signer.pub")
        expected_ledger = train_reference(self._directory / "job.toml", step_count)
        assert run_command("ledger", bundle, "--json").stdout.encode() == expected_ledger

    def _create_secrets(self):
        directory, key = self._directory, Ed25519PrivateKey.generate()
        run_command("credentials", "--output", directory / "credentials")
        (directory / "signer.pub").write_bytes(encode_public_key(key))
        (directory / "key.pem").write_bytes(
            key.private_bytes(
                serialization.Encoding.PEM,
                serialization.PrivateFormat.PKCS8,
                serialization.BestAvailableEncryption(b"test"),
            )
        )
        create_secret(self._control_plane, "credentials", f"--from-file={directory}/credentials")
        options = f"--from-file={directory}/key.pem", "--from-literal=passphrase=test"
        create_secret(self._control_plane, "signing-key", *options)


def create_secret(control_plane, name, *options):
    control_plane.run_kubectl("create", "secret", "generic", name, *options)


@pytest.fixture
def control_plane(tmp_path):
    with ControlPlane(tmp_path / "control-plane") as control_plane:
        yield control_plane


@pytest.fixture
def store_secret(control_plane, tmp_path, monkeypatch):
    """The name of a Secret for an object store that has the dataset. Pods reach it through DNS."""
    with S3Server(tmp_path / "objects", HUB_ADDRESS) as server:
        server.configure_clients(monkeypatch)
        pyarrow.parquet.write_table(build_loans(20_000, 0), tmp_path / "loans.parquet")
        pyarrow.parquet.write_table(build_loans(2000, 1), tmp_path / "holdout.parquet")
        server.write_object("holdout.parquet", (tmp_path / "holdout.parquet").read_bytes())
        options = "--label", "default", "--output", f"s3://{BUCKET}/dataset"
        run_command("prepare", tmp_path / "loans.parquet", *options)
        variables = build_client_environment(f"http://{OBJECT_STORE_HOST}:{server.proxy_port}")
        options = (f"--from-literal={name}={value}" for name, value in variables.items())
        create_secret(control_plane, "object-store", *options)
        yield "object-store"


@requires_s3
def test_install_ends_with_a_signed_bundle_through_faults(control_plane, store_secret, tmp_path):
    values = {
        "backup": f"s3://{BUCKET}/backup",
        "output": f"s3://{BUCKET}/bundle",
        "secrets": {"environment": store_secret},
        "zones": ZONES,
        "coordinator": {"retireAfterSeconds": 10, "validate": [f"s3://{BUCKET}/holdout.parquet"]},
        "workers": {"threads": 1, "stable": {"count": 3}, "preemptible": {"count": 3}},
    }
    with NodeAgent(control_plane, load_image(tmp_path), tmp_path / "nodes", LINK_RATE) as agent:
        release = Release(control_plane, agent, tmp_path, values)
        release.apply_chart("install", JOB)

        # Without DNS, the workers find no coordinator, and the coordinator no dataset.
        agent.wait_until(lambda: any(r.exit_codes for r in agent.list_runtimes("coordinator")))
        options = "--for=jsonpath={.status.currentHealthy}=3", "--timeout=200s"
        control_plane.run_kubectl("wait", "poddisruptionbudget/week-stable", *options)
        control_plane.start_dns_server()
        release.wait_for_progress(6)

        first_workers = {runtime.name: runtime for runtime in agent.list_runtimes("worker")}
        evicted_names = ["week-stable-0-0", min(first_workers)]
        assert "preemptible" in evicted_names[1]
        assert all(release.evict_pod(name).is_success for name in evicted_names)
        assert release.evict_pod("week-stable-1-0").status_code == 429  # the disruption budget
        agent.wait_until(lambda: len(agent.list_runtimes("worker")) == 8)
        for name in evicted_names:
            assert agent.wait_until(lambda name=name: first_workers[name].exit_codes) == [0]
        release.wait_for_progress(6)

        coordinator = agent.list_runtimes("coordinator")[-1]
        agent.wait_until(lambda: coordinator.probe_results["livenessProbe", True])
        control_plane.run_kubectl("delete", "pod", coordinator.name)
        release.wait_for_progress(6)

        # No voter survives: two return with empty volumes, and the third one's zone stays down.
        control_plane.run_kubectl("cordon", f"--selector=topology.kubernetes.io/zone={ZONES[2]}")
        agent.destroy_pods("app.kubernetes.io/component in (coordinator, worker)")
        agent.remove_link_limits()
        assert release.wait_for_end(1)["type"] == "Complete"

    exit_codes = [runtime.exit_codes for runtime in agent.list_runtimes("coordinator")]
    assert exit_codes[0] == [1] and exit_codes[-3:] == [[1], [], [0]]
    retirements = list_events(tmp_path / "nodes/week-coordinator", "retired")
    assert any("week-stable-2-0" in event["machines"] for event in retirements)
    assert "best_step" in agent.list_runtimes("coordinator")[-1].container.log_path.read_text()
    workers = agent.list_runtimes("worker")
    assert len(workers) == 12 and all(len(worker.exit_codes) <= 1 for worker in workers)
    assert all(set(worker.exit_codes) <= {0, 6} for worker in workers)
    release.check_bundle(values["output"], STEP_COUNT)


def test_bad_job_fails_once_and_an_upgrade_runs_the_corrected_one(control_plane, tmp_path):
    """Without zones, preemptible workers or an object store."""
    resources = {"requests": {"storage": "1Gi"}}
    control_plane.create_object(
        f"/api/v1/namespaces/{NAMESPACE}/persistentvolumeclaims",
        {
            "metadata": {"name": "shared"},
            "spec": {"accessModes": ["ReadWriteMany"], "resources": resources},
        },
    )
    values = {
        "backup": "/shared/backup",
        "output": "/shared/bundle",
        "extraVolumes": [{"name": "shared", "persistentVolumeClaim": {"claimName": "shared"}}],
        "extraVolumeMounts": [{"name": "shared", "mountPath": "/shared"}],
        "workers": {"threads": 1, "stable": {"count": 2}},
    }
    job = Workload(steps=20).format_job_file()
    control_plane.start_dns_server()
    with NodeAgent(control_plane, load_image(tmp_path), tmp_path / "nodes") as agent:
        release = Release(control_plane, agent, tmp_path, values)
        release.apply_chart("install", job.replace("seed", "sed"))
        assert release.wait_for_end(1)["reason"] == "PodFailurePolicy"
        release.apply_chart("upgrade", job)
        assert release.wait_for_end(2)["type"] == "Complete"
    assert [runtime.exit_codes for runtime in agent.list_runtimes("coordinator")] == [[2], [0]]
    release.check_bundle(tmp_path / "nodes/shared/bundle", 20)
