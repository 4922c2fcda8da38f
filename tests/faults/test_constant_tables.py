"""Errors that no checksum covers, such as a flipped bit in a kernel's constant table."""

import contextlib
import math
import os
import re
import struct
from pathlib import Path

import pytest

from tests.faults.planted_bugs import build_command
from tests.faults.workloads import Workload
from tests.support.faults.constant_tables import count_failed_checks, finish_after_flip
from tests.support.faults.wrong_values import prepare_dataset
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

WORKLOAD = Workload(batch_size=16_384, record_count=1_000_003, cardinalities=(), hidden_sizes=(32,))
SIGMOID_ENTRIES = struct.pack(
    "<64q", *(round(16384 / (1 + math.exp(-logit / 256))) for logit in range(-700, -636))
)
HOLDERS = ("machine-1", "machine-2")


@pytest.fixture
def recompute_options():
    return ()


def flip_table_bit(cluster, table, offset, mask, pid=None):
    """Flip a bit in each read-only copy of table in pid, or the worker of machine-0."""
    group = cluster.processes["machine-0"]
    [pid] = [pid] if pid else set(group.list_pids()) - {group.leader.pid}
    addresses = []
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for fields in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            if fields[1].startswith("r-") and not fields[5:]:
                start, stop = (int(text, 16) for text in fields[0].split("-"))
                content = os.pread(memory.fileno(), stop - start, start)
                addresses += [
                    start + item.start() for item in re.finditer(re.escape(table), content)
                ]
        assert addresses
        for address in addresses:
            with contextlib.suppress(OSError):  # the first flip may have ended the process
                os.pwrite(memory.fileno(), bytes([table[offset] ^ mask]), address + offset)


@pytest.mark.parametrize(
    "shape",
    [
        {"machine_count": 2, "min_workers": 2},
        {"machine_count": 3, "min_workers": 3},
        {"machine_count": 3, "holder_only_machines": HOLDERS},
    ],
    ids=["two-machines", "three-machines", "lone-worker"],
)
def test_flipped_sigmoid_entry_publishes_no_wrong_hash_and_stops_nothing(start_cluster, shape):
    cluster = start_cluster(WORKLOAD, **shape)
    flip_table_bit(cluster, SIGMOID_ENTRIES, 1, 0x02)
    wait_until(lambda: count_failed_checks(cluster), 60)
    finish_after_flip(cluster)
    assert count_failed_checks(cluster) == 1


def test_flipped_bit_in_the_supervisor_reaches_no_restarted_worker(start_cluster):
    cluster = start_cluster(WORKLOAD, machine_count=2, min_workers=2)
    for pid in (cluster.processes["machine-0"].leader.pid, None):
        flip_table_bit(cluster, SIGMOID_ENTRIES, 1, 0x02, pid)
    wait_until(lambda: count_failed_checks(cluster), 60)
    finish_after_flip(cluster)
    assert count_failed_checks(cluster) == 1


@pytest.mark.parametrize("options", [(), ("--recompute-fraction", 0)], ids=["default", "rows-only"])
def test_false_overflow_is_not_stored(start_cluster, options):
    cluster = start_cluster(WORKLOAD, machine_count=3, options=options)
    flip_table_bit(cluster, SIGMOID_ENTRIES, 3, 0x10)
    finish_after_flip(cluster)
    assert count_failed_checks(cluster)


def test_holder_without_the_dataset_checks_a_lone_worker(start_cluster, tmp_path):
    workload = Workload(dataset=prepare_dataset(tmp_path), batch_size=2048)
    cluster = start_cluster(workload, machine_count=2, holder_only_machines=HOLDERS)
    cluster.kill_hosts("machine-1")
    cluster.start_hosts("machine-1", options=["--data", tmp_path])
    cluster.wait_for_sustained_progress(worker_count=1)
    assert count_failed_checks(cluster) == 0
    cluster.kill_hosts("machine-0")
    cluster.product_command = build_command("wrong-row-once")
    cluster.start_hosts("machine-0")
    wait_until(lambda: count_failed_checks(cluster), 60)
    cluster.finish()


@pytest.mark.parametrize("bug", ["wrong-digest-once", "wrong-count-once"])
def test_no_single_holder_decides_a_chunk_digest_or_an_overflow(start_cluster, bug):
    cluster = start_cluster(machine_count=2)
    cluster.product_command = build_command(bug)
    cluster.start_hosts("machine-2")
    wait_until(lambda: count_failed_checks(cluster), 60)
    cluster.finish()
