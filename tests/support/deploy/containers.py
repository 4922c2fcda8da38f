"""A pod's only container as processes in namespaces, built from the API server's pod alone."""

import base64
import os
import re
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil

from tests.faults.processes import ProcessGroup
from tests.support.deploy.control_plane import API_PORT, HUB_ADDRESS, NAMESPACE

_NAMESPACE_PATH = f"/api/v1/namespaces/{NAMESPACE}"
_SHARED_MEMORY_BYTES = 64 << 20  # as in container runtimes


class Container:
    def __init__(self, control_plane, image, pod, host, directory):
        self._control_plane, self._pod, self._directory = control_plane, pod, directory
        (self.spec,) = pod["spec"]["containers"]
        self._host, self.address = host, control_plane.network.get_address(host)
        self.log_path = directory / "log"
        directory.mkdir()
        security = pod["spec"]["securityContext"] | self.spec["securityContext"]
        assert security["readOnlyRootFilesystem"] and security["capabilities"]["drop"] == ["ALL"]
        self._group_id = security["fsGroup"]
        variables = image.environment | self._resolve_variables()
        self._user_prefix = [
            *("setpriv", f"--reuid={security['runAsUser']}", f"--regid={security['runAsGroup']}"),
            *(f"--groups={self._group_id}", "--no-new-privs", "--bounding-set=-all"),
            *("--inh-caps=-all", "--pdeathsig=KILL", "env", "--ignore-environment"),
            *map("=".join, variables.items()),
        ]
        command = [*self.spec.get("command", image.entrypoint), *self.spec["args"]]
        command = [re.sub(r"\$\((\w+)\)", lambda m: variables[m[1]], item) for item in command]
        self._command = [*self._build_sandbox(image), *self._user_prefix, *command]

    def start_process(self):
        command = self._control_plane.network.wrap_command(self._host, self._command)
        self.process = ProcessGroup(command, self.log_path)

    def find_init_process(self):
        """Return the container's process 1, or None until it runs the image's entry point."""
        with suppress(psutil.Error):
            children = psutil.Process(self.process.leader.pid).children()
            return next((child for child in children if child.name() == "tini"), None)
        return None

    def run_probe(self, probe):
        timeout_s = probe["timeoutSeconds"]
        with suppress(OSError, subprocess.SubprocessError):
            if "tcpSocket" in probe:
                ports = {port["name"]: port["containerPort"] for port in self.spec["ports"]}
                address = self.address, ports[probe["tcpSocket"]["port"]]
                socket.create_connection(address, timeout_s).close()
                return True
            if init := self.find_init_process():
                command = ["nsenter", f"--target={init.pid}", "--mount", "--net", "--pid", "--uts"]
                command += [*self._user_prefix, *probe["exec"]["command"]]
                with self.log_path.open("ab") as log:
                    return subprocess.run(command, stderr=log, timeout=timeout_s).returncode == 0
        return False

    def _resolve_variables(self):
        variables = {
            "HOME": "/tmp",
            "KUBERNETES_SERVICE_HOST": HUB_ADDRESS,
            "KUBERNETES_SERVICE_PORT": str(API_PORT),
        }
        for source in self.spec.get("envFrom", []):
            secret = self._read_secret(source["secretRef"]["name"])
            variables |= {key: value.decode() for key, value in secret.items()}
        for variable in self.spec.get("env", []):
            match variable.get("valueFrom"):
                case None:
                    variables[variable["name"]] = variable["value"]
                case {"fieldRef": {"fieldPath": path}}:
                    variables[variable["name"]] = self._read_field(path)
                case source:
                    reference = source["secretKeyRef"]
                    secret = self._read_secret(reference["name"])
                    if reference["key"] in secret or not reference.get("optional"):
                        variables[variable["name"]] = secret[reference["key"]].decode()
        return variables

    def _read_field(self, path):
        fields = {f"metadata.{key}": value for key, value in self._pod["metadata"].items()}
        return (fields | {"status.podIP": self.address})[path]

    def _read_secret(self, name):
        data = self._control_plane.get_object(f"{_NAMESPACE_PATH}/secrets/{name}")["data"]
        return {key: base64.b64decode(value) for key, value in data.items()}

    def _build_sandbox(self, image):
        name = self._pod["metadata"]["name"]
        command = ["bwrap", "--unshare-pid", "--unshare-ipc", "--unshare-uts", "--as-pid-1"]
        command += ["--hostname", name, "--die-with-parent", "--cap-add", "ALL", "--chdir", "/"]
        command += ["--proc", "/proc", "--dev", "/dev", "--ro-bind", "/sys", "/sys"]
        command += ["--perms", "1777", "--size", _SHARED_MEMORY_BYTES, "--tmpfs", "/dev/shm"]
        volumes = {volume["name"]: volume for volume in self._pod["spec"]["volumes"]}
        mounts = {path: ("--ro-bind", source) for path, source in image.mounts.items()}
        for mount in self.spec["volumeMounts"]:
            option = "--ro-bind" if mount.get("readOnly") else "--bind"
            mounts[mount["mountPath"]] = option, self._prepare_volume(volumes[mount["name"]])
        domains = f"{NAMESPACE}.svc.cluster.local svc.cluster.local cluster.local"
        for file_name, content in {
            "resolv.conf": f"search {domains}\nnameserver {HUB_ADDRESS}\noptions ndots:5\n",
            "hosts": f"127.0.0.1 localhost\n{self.address} {name}\n",
        }.items():
            (self._directory / file_name).write_text(content)
            mounts[f"/etc/{file_name}"] = "--ro-bind", self._directory / file_name
        for path, (option, source) in sorted(mounts.items()):
            command += ["--dir", os.path.dirname(path), option, source, path]
        return [*command, "--remount-ro", "/"]

    def _prepare_volume(self, volume):
        """Return its directory, with the owners, modes and links that a kubelet gives it."""
        if claim := volume.get("persistentVolumeClaim"):
            path = f"{_NAMESPACE_PATH}/persistentvolumeclaims/{claim['claimName']}"
            name = self._control_plane.get_object(path)["spec"]["volumeName"]
            spec = self._control_plane.get_object(f"/api/v1/persistentvolumes/{name}")["spec"]
            directory = Path(spec["hostPath"]["path"])
            (directory / "lost+found").mkdir(0o700, parents=True, exist_ok=True)
        else:
            (directory := self._directory / volume["name"]).mkdir()
        os.chown(directory, 0, self._group_id)
        directory.chmod(0o2775 if claim else 0o2777)
        if not claim and "emptyDir" not in volume:
            (kind,) = volume.keys() - {"name"}
            (directory / "..1").mkdir()
            (directory / "..data").symlink_to("..1")
            for name, content in self._read_files(volume).items():
                (directory / "..1" / name).write_bytes(content)
                (directory / "..1" / name).chmod(volume[kind]["defaultMode"])
                (directory / name).symlink_to(f"..data/{name}")
        return directory

    def _read_files(self, source):
        match source:
            case {"secret": {"secretName": name}}:
                return self._read_secret(name)
            case {"configMap": {"name": name}}:
                data = self._control_plane.get_object(f"{_NAMESPACE_PATH}/configmaps/{name}")
                return {key: value.encode() for key, value in data["data"].items()}
            case {"downwardAPI": {"items": [{"path": path, "fieldRef": field}]}}:
                return {path: self._read_field(field["fieldPath"]).encode()}
            case {"serviceAccountToken": {"path": path}}:
                account = self._pod["spec"]["serviceAccountName"]
                request_path = f"{_NAMESPACE_PATH}/serviceaccounts/{account}/token"
                response = self._control_plane.create_object(request_path, {"spec": {}})
                return {path: response["status"]["token"].encode()}
        parts = map(self._read_files, source["projected"]["sources"])
        return {name: content for files in parts for name, content in files.items()}
