"""What the control plane needs of kubelets and of a volume provisioner, for all nodes at once."""

import itertools
import math
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil

from tests.faults.processes import TIMEOUT_S
from tests.support.deploy.containers import Container
from tests.support.deploy.control_plane import NAMESPACE, PODS_PATH
from tests.support.waiting import wait_until

ZONES = ["zone-a", "zone-b", "zone-c"]
_NODES_PER_ZONE = 3
_SYNC_INTERVAL_S = 0.25
_RESTART_DELAY_S = 10
# What the controller manager reports for the pods of a deleted node, but only after a minute.
_DISRUPTED_STATUS = {
    "phase": "Failed",
    "conditions": [{"type": "DisruptionTarget", "status": "True", "reason": "DeletionByPodGC"}],
}


class PodRuntime:
    """One pod's container, probes and status."""

    def __init__(self, pod, host, container):
        self.name, self.labels = pod["metadata"]["name"], pod["metadata"]["labels"]
        self.host, self.container = host, container
        self.exit_codes = []
        self.reported_status = None
        self.probe_results = Counter()  # by the probe's kind and its result
        self._kill_at_s = math.inf
        self._start_container()

    def synchronize_container(self, pod, executor):
        """Return the pod's status."""
        now_s, process = time.monotonic(), self.container.process
        grace_period_s = pod["metadata"].get("deletionGracePeriodSeconds")
        is_restartable = pod["spec"]["restartPolicy"] == "Always" and grace_period_s is None
        if self._exited_at_s is None and process.leader.poll() is not None:
            exit_code = process.leader.returncode
            self.exit_codes.append(exit_code if exit_code >= 0 else 128 - exit_code)
            self._exited_at_s, self._is_ready = now_s, False
        if self._exited_at_s is not None:
            if is_restartable and now_s > self._exited_at_s + _RESTART_DELAY_S:
                self._start_container()
        elif now_s > self._kill_at_s:
            process.kill()
        elif grace_period_s is None:
            self._run_due_probes(now_s, executor)
        elif self._kill_at_s == math.inf and (init := self.container.find_init_process()):
            with suppress(psutil.NoSuchProcess):
                init.terminate()
            self._kill_at_s = now_s + grace_period_s
        return self._build_status(is_restartable)

    def _start_container(self):
        self.container.start_process()
        self._exited_at_s, self._is_ready = None, False
        self._has_started = "startupProbe" not in self.container.spec
        self._probes, self._probe_due_at_s, self._failure_counts = {}, {}, Counter()

    def _run_due_probes(self, now_s, executor):
        spec = self.container.spec
        if "readinessProbe" not in spec:
            self._is_ready = self._has_started
        kinds = {"readinessProbe", "livenessProbe"} if self._has_started else {"startupProbe"}
        for kind in kinds & spec.keys():
            if kind in self._probes:
                if self._probes[kind].done():
                    self._record_probe(kind, self._probes.pop(kind).result())
            elif now_s >= self._probe_due_at_s.get(kind, 0):
                self._probe_due_at_s[kind] = now_s + spec[kind]["periodSeconds"]
                self._probes[kind] = executor.submit(self.container.run_probe, spec[kind])

    def _record_probe(self, kind, is_success):
        self.probe_results[kind, is_success] += 1
        self._failure_counts[kind] = 0 if is_success else self._failure_counts[kind] + 1
        has_failed = self._failure_counts[kind] >= self.container.spec[kind]["failureThreshold"]
        if kind == "readinessProbe":
            self._is_ready = is_success or (self._is_ready and not has_failed)
        elif has_failed:
            self.container.process.kill()
        elif is_success:
            self._has_started = True

    def _build_status(self, is_restartable):
        phase, state = "Running", {"running": {}}
        if self._exited_at_s is not None:
            state = {"terminated": {"exitCode": self.exit_codes[-1]}}
            if not is_restartable:
                phase = "Failed" if self.exit_codes[-1] else "Succeeded"
        spec = self.container.spec
        container_status = {"name": spec["name"], "image": spec["image"], "ready": self._is_ready}
        return {
            "phase": phase,
            "podIP": self.container.address,
            "podIPs": [{"ip": self.container.address}],
            "conditions": [{"type": "Ready", "status": str(self._is_ready)}],
            "containerStatuses": [container_status | {"state": state}],
        }


class NodeAgent:
    """A context manager. Each pod gets a new address, and at first a link of link_rate."""

    def __init__(self, control_plane, image, directory, link_rate=None):
        self._control_plane, self._image, self._directory = control_plane, image, directory
        self._link_rate = link_rate
        self.runtimes = {}  # of all pods so far, by uid
        self._live_uids, self._claim_uids = set(), set()
        self._lock, self._is_stopped = threading.Lock(), threading.Event()
        self._executor = ThreadPoolExecutor(8)

    def __enter__(self):
        self._directory.mkdir()
        resources = {"cpu": "8", "memory": "32Gi", "pods": "110"}
        for zone, index in itertools.product(ZONES, range(_NODES_PER_ZONE)):
            name = f"{zone}-{index}"
            labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
            node = {"metadata": {"name": name, "labels": labels}, "status": {"capacity": resources}}
            self._control_plane.create_object("/api/v1/nodes", node)
        self._loop = self._executor.submit(self._run_loop)
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._executor.shutdown()
        for runtime in self.runtimes.values():
            runtime.container.process.kill()
            print(f"--- {runtime.name} at {runtime.container.address}: {runtime.exit_codes}")
            print(runtime.container.log_path.read_text()[-3000:])

    def wait_until(self, get_value):
        """Also raise the error that has ended the agent."""

        def poll_value():
            if self._loop.done():
                self._loop.result()
            return get_value()

        return wait_until(poll_value, TIMEOUT_S, _SYNC_INTERVAL_S)

    def list_runtimes(self, component):
        """Return those of all pods so far, oldest first."""
        runtimes = list(self.runtimes.values())
        return [r for r in runtimes if r.labels["app.kubernetes.io/component"] == component]

    def remove_link_limits(self):
        with self._lock:
            for uid in self._live_uids:
                self._control_plane.network.limit_sending(self.runtimes[uid].host, None)
            self._link_rate = None

    def destroy_pods(self, selector):
        """As when nodes vanish: no signal and no closed socket. Workers also lose their volumes."""
        with self._lock:
            pods = self._control_plane.list_pods(selector)
            pods = [pod for pod in pods if _get_uid(pod) in self._live_uids]
            for pod in pods:
                self._control_plane.network.disconnect_host(self.runtimes[_get_uid(pod)].host)
            for pod in pods:
                self._remove_runtime(_get_uid(pod))
                if pod["metadata"]["labels"].get("exactring/class") == "stable":
                    shutil.rmtree(self._directory / f"data-{pod['metadata']['name']}")
                self._patch_status(pod, _DISRUPTED_STATUS)
                self._delete_pod(pod)

    def _run_loop(self):
        while not self._is_stopped.wait(_SYNC_INTERVAL_S):
            with self._lock:
                self._provision_volumes()
                pods = [pod for pod in self._control_plane.list_pods() if "nodeName" in pod["spec"]]
                for uid in self._live_uids - set(map(_get_uid, pods)):
                    self._remove_runtime(uid)
                for pod in pods:
                    self._synchronize_pod(pod)

    def _provision_volumes(self):
        path = f"/api/v1/namespaces/{NAMESPACE}/persistentvolumeclaims"
        for claim in self._control_plane.get_object(path)["items"]:
            if (uid := _get_uid(claim)) not in self._claim_uids:
                self._claim_uids.add(uid)
                name = claim["metadata"]["name"]
                spec = {
                    "accessModes": claim["spec"]["accessModes"],
                    "capacity": claim["spec"]["resources"]["requests"],
                    "claimRef": {"namespace": NAMESPACE, "name": name},
                    "hostPath": {"path": str(self._directory / name)},
                }
                volume = {"metadata": {"name": uid}, "spec": spec}
                self._control_plane.create_object("/api/v1/persistentvolumes", volume)

    def _synchronize_pod(self, pod):
        uid, is_deleted = _get_uid(pod), "deletionTimestamp" in pod["metadata"]
        if uid not in self.runtimes and not is_deleted:
            host, network = f"pod{len(self.runtimes)}", self._control_plane.network
            directory = self._directory / f"{host}-{pod['metadata']['name']}"
            container = Container(self._control_plane, self._image, pod, host, directory)
            if self._link_rate:
                network.limit_sending(host, self._link_rate)
            self.runtimes[uid] = PodRuntime(pod, host, container)
            self._live_uids.add(uid)
        if uid in self._live_uids:
            runtime = self.runtimes[uid]
            status = runtime.synchronize_container(pod, self._executor)
            if status != runtime.reported_status:
                runtime.reported_status = status
                self._patch_status(pod, status)
            if status["phase"] != "Running":
                self._remove_runtime(uid)
        if is_deleted and uid not in self._live_uids:
            self._delete_pod(pod)

    def _patch_status(self, pod, status):
        response = self._control_plane.client.patch(
            f"{PODS_PATH}/{pod['metadata']['name']}/status",
            json={"status": status},
            headers={"Content-Type": "application/strategic-merge-patch+json"},
        )
        assert response.is_success or response.status_code == 404, response.text

    def _remove_runtime(self, uid):
        self._live_uids.remove(uid)
        self.runtimes[uid].container.process.kill()
        self._control_plane.network.disconnect_host(self.runtimes[uid].host)

    def _delete_pod(self, pod):
        options = {"gracePeriodSeconds": 0, "preconditions": {"uid": _get_uid(pod)}}
        path = f"{PODS_PATH}/{pod['metadata']['name']}"
        response = self._control_plane.client.request("DELETE", path, json=options)
        assert response.is_success or response.status_code in (404, 409), response.text


def _get_uid(resource):
    return resource["metadata"]["uid"]
