"""Faults of networks and disks. Each is logged in the record."""

import contextlib
import errno
import json
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.faults.disks import inspect_disk
from tests.support.waiting import wait_until


def partition_network(cluster, side, other_side=None, is_one_way=False):
    """Drop what side sends to other_side, and the reverse unless is_one_way. Readers reach all."""
    other_side = other_side or [host for host in cluster.hosts if host not in side]
    cluster.log_fault(f"partition {side} {'->' if is_one_way else '<->'} {other_side}")
    cluster.network.drop_packets(side, other_side)
    if not is_one_way:
        cluster.network.drop_packets(other_side, side)


def heal_network(cluster):
    cluster.log_fault("heal the network")
    cluster.network.remove_filters()


def cut_power(cluster, *hosts):
    """Kill the hosts' processes and drop what they have not synced. Needs mounts_disks."""
    cluster.kill_hosts(*hosts)
    cluster.log_fault(f"drop unsynced writes of {' '.join(hosts)}")
    for host in hosts:
        cluster.network.drop_unsynced_writes(host, cluster.directory / host)


@contextlib.contextmanager
def fill_disk(cluster, host):
    """Leave the host's file system without a free block. Needs mounts_disks."""
    cluster.log_fault(f"fill the disk of {host}")
    path = cluster.get_directory(host).with_name("filler")
    is_over = threading.Event()

    def refill():  # the host frees blocks when it deletes an old checkpoint
        while not is_over.wait(0.05):
            _allocate_free_blocks(path)

    _allocate_free_blocks(path)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(refill)
        try:
            yield
        finally:
            is_over.set()
    future.result()
    cluster.log_fault(f"free the disk of {host}")
    path.unlink()


def _allocate_free_blocks(path):
    with path.open("ab", buffering=0) as file:
        for size in (16 << 20, 1 << 20, 4096):
            try:
                while True:
                    os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), size)
            except OSError as error:
                assert error.errno == errno.ENOSPC


@contextlib.contextmanager
def pause_hosts(cluster, *hosts):
    cluster.signal_hosts(signal.SIGSTOP, hosts)
    wait_until(lambda: all(cluster.processes[host].is_stopped() for host in hosts))
    yield
    cluster.signal_hosts(signal.SIGCONT, hosts)


def snapshot_disk(cluster, host):
    with pause_hosts(cluster, host):
        shutil.copytree(cluster.get_directory(host), cluster.directory / f"{host}.snapshot")


def restore_disk(cluster, host):
    """Replace the stopped host's directory by its snapshot."""
    wipe_disk(cluster, host)
    cluster.log_fault(f"restore the old disk of {host}")
    shutil.copytree(cluster.directory / f"{host}.snapshot", cluster.get_directory(host))


def wipe_disk(cluster, host):
    cluster.log_fault(f"wipe the disk of {host}")
    shutil.rmtree(cluster.get_directory(host))


def corrupt_files(cluster, host, pattern, stride_bytes):
    paths = list(cluster.get_directory(host).glob(pattern))
    assert paths, f"{host} has no {pattern}"
    cluster.log_fault(f"corrupt {pattern} of {host}")
    for path in paths:
        flip_bits(path, stride_bytes)


def force_recomputation(cluster, product_command):
    """Restart every host with product_command, after damaging every copy of every checkpoint."""
    cluster.kill_hosts(*cluster.hosts)
    for machine in cluster.machines:
        corrupt_files(cluster, machine, "checkpoints/*/*.chunks", stride_bytes=100_000)
    cluster.product_command = product_command
    cluster.start_hosts(*cluster.hosts)


def flip_bits(path, stride_bytes):
    """Flip one bit in every stride_bytes of the file, and at least one."""
    content = bytearray(path.read_bytes())
    for offset in range(min(stride_bytes, len(content)) // 2, len(content), stride_bytes):
        content[offset] ^= 1
    path.write_bytes(content)


def inspect_running_machines(cluster):
    machines = [machine for machine in cluster.machines if machine in cluster.processes]
    with pause_hosts(cluster, *machines):
        return [inspect_disk(machine, cluster.get_directory(machine)) for machine in machines]


def find_holders(cluster, step=None):
    """Return the running machines that have each chunk of step; by default, of the newest save."""
    disks = inspect_running_machines(cluster)
    step = step or max(disk["record"]["step"] for disk in disks)
    holders = [[] for _ in range(sum(tensor[-1] for tensor in disks[0]["tensors"]))]
    for disk in disks:
        for checkpoint in (item for item in disk["checkpoints"] if item["step"] == step):
            for key in checkpoint["chunks"]:
                holders[int(key.partition(":")[0])].append(disk["machine"])
    return holders


def find_leader(cluster):
    """Return the coordinator that has published most recently, by its copy of the history."""

    def read_order(host):
        path = cluster.get_directory(host) / "history/state.json"
        record = path.exists() and json.loads(path.read_bytes())["state"]["record"]
        return (record["epoch"], record["sequence"]) if record else (-1, -1)

    return max(cluster.coordinators, key=read_order)


def list_voters(cluster):
    path = cluster.get_directory(find_leader(cluster)) / "history/state.json"
    members = json.loads(path.read_bytes())["state"]["record"]["members"]
    return [member["name"] for member in members]


@contextlib.contextmanager
def crash_hosts(cluster, *hosts):
    cluster.kill_hosts(*hosts)
    yield
    cluster.start_hosts(*hosts)


@contextlib.contextmanager
def power_off_hosts(cluster, *hosts):
    cut_power(cluster, *hosts)
    yield
    cluster.start_hosts(*hosts)


@contextlib.contextmanager
def isolate_hosts(cluster, *hosts):
    partition_network(cluster, list(hosts))
    yield
    heal_network(cluster)


@contextlib.contextmanager
def cut_links(cluster, *hosts):
    partition_network(cluster, hosts, cluster.machines[-2:], is_one_way=True)
    yield
    heal_network(cluster)


TRANSIENT_FAULTS = [crash_hosts, power_off_hosts, pause_hosts, isolate_hosts, cut_links]
