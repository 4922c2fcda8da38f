"""The hosts of a test cluster: loopback addresses, or private namespaces with their own disks."""

import contextlib
import functools
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.processes import ProcessGroup, run_command
from tests.support.waiting import wait_until

DISK_BYTES = 256 << 20
# EXT4_IOC_SHUTDOWN with NOLOGFLUSH: the file system stops without writing anything more.
_SHUT_DOWN = (
    "import fcntl, os, struct, sys;"
    "fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack('I', 2))"
)


@functools.cache
def _can_isolate():
    if os.geteuid() != 0 or not all(map(shutil.which, ("ip", "nft", "nsenter", "mkfs.ext4"))):
        return False
    probe = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True)
    return probe.returncode == 0 and Path("/dev/loop-control").exists()


class LoopbackNetwork:
    """Each cluster has its own addresses, so a restarted process always finds its port free."""

    def __init__(self):
        generator = random.SystemRandom()
        self._prefix = f"127.{generator.randrange(1, 255)}.{generator.randrange(255)}"
        self._addresses = {}

    def get_address(self, host):
        return self._addresses.setdefault(host, f"{self._prefix}.{len(self._addresses) + 1}")

    def wrap_command(self, host, command):
        return list(command)

    def resolve_path(self, host, path):
        return path

    def close(self):
        """Nothing was set up."""


class IsolatedNetwork:
    """One unnamed network and mount namespace per host, on a bridge in the namespace "hub".

    Addresses, filter rules and mounts exist only there, and vanish with the processes.
    """

    def __init__(self, directory):
        if not _can_isolate():
            pytest.skip("needs root, namespaces, loop devices, iproute2, nftables and e2fsprogs")
        self._directory = directory
        self._holders = {}
        self._addresses = {"hub": "10.0.0.1"}
        self._create_namespace("hub")
        self._run_script("hub", "ip link add name switch type bridge", *self._set_up("hub"))

    def get_address(self, host):
        if host not in self._addresses:
            self._addresses[host] = f"10.0.0.{len(self._addresses) + 1}"
            pid = self._create_namespace(host)
            self._run_script(
                "hub",
                f"ip link add name {host} type veth peer name switch netns {pid}",
                f"ip link set dev {host} master switch up",
            )
            self._run_script(host, *self._set_up(host))
        return self._addresses[host]

    def get_pid(self, host):
        """Return the process that keeps the host's namespaces."""
        self.get_address(host)
        return self._holders[host].leader.pid

    def wrap_command(self, host, command):
        return ["nsenter", "--target", self.get_pid(host), "--net", "--mount", "--wd", *command]

    def resolve_path(self, host, path):
        """Return the path under which this process sees the host's path."""
        return Path(f"/proc/{self._holders[host].leader.pid}/root{path}")

    def drop_packets(self, sources, destinations):
        addresses = ", ".join(map(self.get_address, sources))
        for host in destinations:
            self._run_script(host, f"nft 'add rule ip test input ip saddr {{ {addresses} }} drop'")

    @contextlib.contextmanager
    def cap_link(self, host, rate):
        """Limit what host sends, and what it receives, to rate in the notation of tc(8)."""
        ends = (("hub", host), (host, "switch"))
        for namespace, device in ends:
            shaper = f"tbf rate {rate} burst 16kb latency 200ms"
            self._run_script(namespace, f"tc qdisc add dev {device} root {shaper}")
        yield
        for namespace, device in ends:
            self._run_script(namespace, f"tc qdisc del dev {device} root")

    def limit_sending(self, host, rate):
        """Delay what host sends above rate, which is in the notation of tc(8). None ends that."""
        shaper = f"add dev switch root tbf rate {rate} burst 16kb limit 64mb"
        self._run_script(host, f"tc qdisc {shaper if rate else 'del dev switch root'}")

    def disconnect_host(self, host):
        self._run_script("hub", f"ip link set dev {host} down")

    def remove_filters(self):
        for host in self._holders:
            self._run_script(host, "nft flush chain ip test input")

    def mount_disk(self, host, path):
        image = self._directory / f"{host}.ext4"
        if not image.exists():
            with image.open("wb") as file:
                file.truncate(DISK_BYTES)
            run_command("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image)
        path.mkdir(exist_ok=True)
        # Without these options, ext4 writes unsynced data on a rename and every five seconds.
        options = "loop,noauto_da_alloc,commit=600"
        run_command(*self.wrap_command(host, ["mount", "-o", options, image, path]))

    def drop_unsynced_writes(self, host, path):
        run_command(*self.wrap_command(host, [sys.executable, "-c", _SHUT_DOWN, path]))
        run_command(*self.wrap_command(host, ["umount", path]))
        self.mount_disk(host, path)

    def close(self):
        for holder in self._holders.values():
            holder.kill()
        for image in self._directory.glob("*.ext4"):
            image.unlink()

    def _create_namespace(self, host):
        command = ["unshare", "--net", "--mount", "sleep", "infinity"]
        self._holders[host] = ProcessGroup(command, self._directory / "namespaces.log")
        pid = self._holders[host].leader.pid
        # Before the exec of sleep, entering the process could reach this host's own namespaces.
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n")
        return pid

    def _set_up(self, host):
        return [
            "ip link set dev lo up",
            f"ip address add {self._addresses[host]}/24 dev switch",
            "ip link set dev switch up",
            "nft add table ip test",
            "nft 'add chain ip test input { type filter hook input priority 0; }'",
        ]

    def _run_script(self, host, *commands):
        run_command(*self.wrap_command(host, ["sh", "-ec", "\n".join(commands)]))
