import itertools
import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.launch import local_cluster
from exactring.cluster.launch.local_cluster import (
    LocalClusterSettings,
    choose_failure_timeout_s,
    decode_settings,
    encode_settings,
    plan_machines,
)
from exactring.cluster.launch.machine_programs import lock_data_directory
from exactring.cluster.machine.supervisor import select_worker_settings
from exactring.cluster.processes import MAX_BACKOFF_S, compute_backoff_s
from exactring.cluster.settings import Origin, RunOptions, RunSettings
from exactring.errors import InputError
from exactring.storage.directories.run_directory import read_event_log
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.locks import DirectoryLock, is_directory_locked
from tests.support.jobs import build_job


@pytest.fixture
def settings(tmp_path):
    return LocalClusterSettings(run=RunSettings(job=build_job()), run_directory=tmp_path)


def test_workers_are_spread_evenly_and_every_machine_is_served(settings):
    (settings.run_directory / "machines" / "machine-7").mkdir(parents=True)
    for worker_count, machine_count in itertools.product((1, 2, 7, 64), (None, 2, 5)):
        sized = replace(settings, worker_count=worker_count, machine_count=machine_count)
        *machines, old_machine = plan_machines(sized, "url")
        counts = [machine.machine_worker_count * machine.computes for machine in machines]
        assert len(machines) == (machine_count or min(3, max(2, worker_count)))
        assert sum(counts) == worker_count
        assert max(counts) - min(counts) <= 1
        assert all(machine.machine_worker_count >= 1 for machine in machines)
        assert (old_machine.machine, old_machine.computes) == ("machine-7", False)


def test_each_worker_has_its_own_port_unless_the_system_chooses(settings):
    machine = replace(plan_machines(settings, "url")[0], machine_worker_count=3)
    assert [select_worker_settings(machine, index).port for index in range(3)] == [0, 0, 0]
    workers = [select_worker_settings(replace(machine, port=7000), index) for index in range(3)]
    assert [(w.worker_index, w.port) for w in workers] == [(0, 7000), (1, 7001), (2, 7002)]


def test_only_the_default_failure_timeout_grows_on_an_oversubscribed_host(settings):
    crowded = replace(settings, worker_count=512)
    run = replace(settings.run, options=RunOptions(failure_timeout_s=2))
    assert choose_failure_timeout_s(crowded, core_count=32) == 5
    assert choose_failure_timeout_s(crowded, core_count=8) == 20
    assert choose_failure_timeout_s(replace(crowded, is_failure_timeout_fixed=True), 8) == 5
    assert choose_failure_timeout_s(replace(crowded, run=run), 8) == 2


def test_settings_reach_the_launcher_unchanged(settings):
    run = replace(
        settings.run,
        options=RunOptions(replicas="all", save_interval_s=0.5),
        expected_ledger=(LedgerEntry(step=0, weights_hash="0" * 64, tensor_hashes=("a",)),),
        origin=Origin(0, b"\xff", Path("/bundle")),
    )
    expected = replace(settings, run=run)
    assert decode_settings(encode_settings(expected), LocalClusterSettings) == expected


def test_sigterm_while_a_machine_loads_its_worker_is_a_clean_exit(tmp_path):
    program = (
        "import signal; from exactring.cluster.launch import machine_programs as module;"
        "module.load_kernels = lambda: signal.raise_signal(signal.SIGTERM);"
        "del module.run_worker;"
        "from exactring.cli.main import main; main()"
    )
    arguments = ["worker", "--coordinator", "http://127.0.0.1:1", "--data-dir", tmp_path]
    assert subprocess.run([sys.executable, "-c", program, *arguments], timeout=120).returncode == 0


def test_first_restarts_are_immediate_and_a_crash_loop_backs_off():
    delays_s = [compute_backoff_s(count) for count in range(1, 2000)]
    assert delays_s[:3] == [0, 0, 0.1]
    assert delays_s == sorted(delays_s)
    assert delays_s[-1] == MAX_BACKOFF_S


def test_lock_follows_a_replaced_directory(tmp_path):
    lock = DirectoryLock(tmp_path / "data")
    with pytest.raises(InputError, match="in use"):
        DirectoryLock(tmp_path / "data", timeout_s=0)
    (tmp_path / "data").rename(tmp_path / "old")
    lock.refresh()
    assert (is_directory_locked(tmp_path / "data"), is_directory_locked(tmp_path / "old")) == (
        True,
        False,
    )
    lock.close()
    assert not is_directory_locked(tmp_path / "data")


def test_only_unfinished_checkpoint_files_are_deleted(tmp_path):
    step_directory = tmp_path / "checkpoints" / "step-000000001"
    step_directory.mkdir(parents=True)
    paths = [step_directory / ".a.chunks.0123abcd.tmp", step_directory / "a.chunks"]
    paths.append(tmp_path / ".notes.tmp")
    for path in paths:
        path.touch()
    lock_data_directory(tmp_path).close()
    assert [path.exists() for path in paths] == [False, True, True]


def test_event_log_is_durable_after_a_failure_event(tmp_path, monkeypatch):
    synced_sizes = {}

    def record_size(descriptor):
        synced_sizes[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    monkeypatch.setattr(os, "fsync", record_size)
    event_log = EventLog(tmp_path)
    for event in ("saved", "generation_ended"):
        event_log.append(event, {})
    event_log.close()
    file_status = (tmp_path / "events.jsonl").stat()
    assert synced_sizes[file_status.st_ino] == file_status.st_size > 0
    assert tmp_path.stat().st_ino in synced_sizes


def test_event_log_drops_a_line_that_a_crash_cut_short(tmp_path):
    (tmp_path / "events.jsonl").write_bytes(b'{"event":"first"}\n{"eve')
    assert read_event_log(tmp_path) == b'{"event":"first"}\n'
    event_log = EventLog(tmp_path)
    event_log.append("second", {"machine": "a\nb"})
    event_log.close()
    first, second = (tmp_path / "events.jsonl").read_bytes().splitlines()
    assert first == b'{"event":"first"}'
    assert second.startswith(b'{"time":') and second.endswith(b'"second","machine":"a\\nb"}')


@pytest.mark.parametrize(
    ("hidden_sizes", "batch_size", "options", "expected_count"),
    [
        ((256, 128), 256, {}, 1),
        ((2048,) * 6, 100, {}, 6),  # the worker and its checker
        ((2048,) * 6, 4096, {"worker_count": 5}, 2),
        ((2048,) * 6, 4096, {"worker_count": 64}, 1),
        ((2048,) * 6, 4096, {"thread_count": 3}, 3),
    ],
)
def test_default_threads_fill_the_cores_unless_the_job_is_small(
    hidden_sizes, batch_size, options, expected_count, tmp_path, monkeypatch
):
    monkeypatch.setattr(local_cluster, "count_available_cores", lambda: 12)
    run = RunSettings(job=build_job(hidden_sizes=hidden_sizes, global_batch_size=batch_size))
    settings = LocalClusterSettings(run=run, run_directory=tmp_path, **options)
    machines = local_cluster.plan_machines(settings, url="")
    assert {machine.thread_count for machine in machines} == {expected_count}
