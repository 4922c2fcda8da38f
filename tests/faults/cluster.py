"""A scenario on separately started `coordinator`, `worker` and etcd processes."""

import shutil
import signal

import pytest

from tests.faults import faults
from tests.faults.handover_audit import count_fewest_copies
from tests.faults.hosts import IsolatedNetwork, LoopbackNetwork
from tests.faults.processes import PRODUCT, run_command
from tests.faults.scenario import RUN_OPTIONS, Scenario, override_options
from tests.faults.traffic import append_event
from tests.support.etcd_servers import build_etcd_command

COORDINATOR_PORT, WORKER_PORT, ETCD_CLIENT_PORT, ETCD_PEER_PORT = 14_700, 14_800, 14_379, 14_380


class Cluster(Scenario):
    """Every coordinator, etcd member and machine is a host with one directory of the same name.

    Several coordinators use etcd. is_isolated selects namespaces and TLS instead of loopback.
    """

    def __init__(
        self,
        directory,
        references,
        workload,
        *,
        machine_count=4,
        workers_per_machine=1,
        thread_count=1,
        holder_only_machines=(),
        zones=None,
        stable_count=None,
        coordinator_count=1,
        min_workers=1,
        options=(),
        is_isolated=False,
        uses_tls=False,
        mounts_disks=False,
    ):
        if coordinator_count > 1 and not shutil.which("etcd"):
            pytest.skip("etcd is not installed")
        directory.mkdir()
        network = IsolatedNetwork(directory) if is_isolated else LoopbackNetwork()
        super().__init__(directory, references, workload, network, min_workers)
        self.machines = [f"machine-{index}" for index in range(machine_count)]
        self.coordinators = [f"coordinator-{index}" for index in range(coordinator_count)]
        self.etcd_members = [f"etcd-{index}" for index in range(3 if coordinator_count > 1 else 0)]
        self.workers_per_machine = workers_per_machine
        self.worker_counts = {}  # of the machines that do not have workers_per_machine
        self._thread_count = thread_count
        self._holder_only_machines = set(holder_only_machines)
        self.options, self._zones = options, zones or {}
        self._mounts_disks, self._stable_count = mounts_disks, stable_count
        self.credentials = directory / "credentials" if is_isolated or uses_tls else None
        if self.credentials:
            run_command(*PRODUCT, "credentials", "--output", self.credentials)
            self.credential_options = ["--credentials", self.credentials]
        self.urls = ",".join(map(self.get_url, self.coordinators))

    @property
    def hosts(self):
        return self.etcd_members + self.coordinators + self.machines

    def get_url(self, coordinator):
        scheme = "https" if self.credentials else "http"
        return f"{scheme}://{self.network.get_address(coordinator)}:{COORDINATOR_PORT}"

    def get_directory(self, host):
        """Return the host's run directory or data directory, as this process sees it."""
        return self.network.resolve_path(host, self.directory / host / "data")

    def start(self):
        for host in self.hosts if self._mounts_disks else ():
            self.network.mount_disk(host, self.directory / host)
        self.start_readers(self.urls)
        self.start_hosts(*self.hosts)
        self.wait_for_all_machines()

    def start_hosts(self, *hosts, options=()):
        for host in hosts:
            self.log_fault(f"start {host}")
            if host.startswith("machine") and host not in self.machines:
                self.machines.append(host)
            builders = {
                "etcd": self._build_etcd_command,
                "coordinator": self._build_coordinator_command,
                "machine": self._build_worker_command,
            }
            build_command = builders[host.partition("-")[0]]
            address, directory = self.network.get_address(host), self.directory / host / "data"
            self.start_process(
                host, host, override_options(build_command(host, address, directory), options)
            )

    def wait_for_all_machines(self):
        """Wait until every worker of every started machine trains and saves."""
        machines = self.processes.keys() & self.machines
        worker_count = sum(map(self._get_worker_count, machines - self._holder_only_machines))
        return self.wait_for_progress(
            state="running", worker_count=worker_count, machine_count=len(machines)
        )

    def signal_hosts(self, signal_number, hosts):
        self.log_fault(f"{signal_number.name} {' '.join(hosts)}")
        for host in hosts:
            self.processes[host].send_signal(signal_number)

    def kill_hosts(self, *hosts):
        self.signal_hosts(signal.SIGKILL, hosts)
        for host in hosts:
            self.processes.pop(host).wait_for_exit()

    def remove_terminated_machines(self, *machines):
        """Wait for their exits after SIGTERM, audit the remaining disks, and wipe theirs."""
        for machine in machines:
            assert self.processes.pop(machine).wait_for_exit() == 0
        self._audit_copies(machines, [name for name in self.machines if name not in machines])
        for machine in machines:
            faults.wipe_disk(self, machine)

    def _audit_copies(self, sources, holders):
        directories = ([*map(self.get_directory, names)] for names in (sources, holders))
        counts = count_fewest_copies(*directories)
        append_event(self._record_path, "handover_audit", copy_counts=counts)

    def stop(self):
        """Save and stop, then read the whole ledger and audit the disks."""
        self.run_product("stop", self.urls)
        self.wait_for_status(state="stopped")
        assert self.read_with_commands(self.urls)["step"] == self.find_highest_step()
        self.kill_hosts(*self.processes.keys() & self.hosts)
        self.audit_machines()
        if any(event["kind"] == "handover_audit" for event in self.read_record()):
            self._audit_copies(self.machines, self.machines)

    def audit_machines(self):
        directories = {machine: self.get_directory(machine) for machine in self.machines}
        self.audit_disks(directories, self._zones)

    def finish(self):
        """The liveness phase that ends every scenario, and the check of the record."""
        self.wait_for_all_machines()
        self.stop()
        self.check_promises()

    def _get_worker_count(self, machine):
        return self.worker_counts.get(machine, self.workers_per_machine)

    def _build_coordinator_command(self, host, address, directory):
        command = [*self.product_command, "coordinator", self.job_path, "--run-dir", directory]
        command += ["--listen", f"{address}:{COORDINATOR_PORT}", "--min-workers", self.min_workers]
        if self.etcd_members:
            addresses = map(self.network.get_address, self.etcd_members)
            endpoints = ",".join(f"{address}:{ETCD_CLIENT_PORT}" for address in addresses)
            command += ["--store", f"etcd://{endpoints}"]
        command += [*RUN_OPTIONS, *self.recompute_options, *self.credential_options]
        return override_options(command, self.options)

    def _build_worker_command(self, host, address, directory):
        command = [*self.product_command, "worker", "--coordinator", self.urls, "--machine", host]
        command += ["--data-dir", directory, "--listen", f"{address}:{WORKER_PORT}"]
        command += ["--workers", self._get_worker_count(host), "--threads", self._thread_count]
        command += ["--holder-only"] * (host in self._holder_only_machines)
        command += ["--zone", self._zones[host]] if host in self._zones else []
        if self._stable_count is not None and self.machines.index(host) >= self._stable_count:
            command.append("--preemptible")
        return command + self.credential_options

    def _build_etcd_command(self, host, address, directory):
        peer_urls = {
            member: f"http://{self.network.get_address(member)}:{ETCD_PEER_PORT}"
            for member in self.etcd_members
        }
        client_url = f"http://{address}:{ETCD_CLIENT_PORT}"
        return build_etcd_command(host, directory, client_url, peer_urls)
