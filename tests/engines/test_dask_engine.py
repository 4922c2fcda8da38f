"""Tasks on a real scheduler and real workers."""

import math
import operator
import shutil
import signal
import socket
import subprocess
import sys
from collections import Counter
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from distributed.core import Status

import exactring
from exactring.engines import dask_engine, dask_stage
from exactring.engines.engine import ClusterError
from exactring.engines.phases import record_phases
from exactring.engines.selection import open_engine
from exactring.engines.shared_files import fetch_shared_file
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.sources.arrow_reader import read_parquet_schema
from exactring.ingest.sources.listing import Source
from exactring.system.version import VERSION
from tests.support.dask_clusters import (
    DaskCluster,
    block_first_worker,
    kill_worker,
    signal_first_worker,
)
from tests.support.ports import find_free_ports


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with DaskCluster(tmp_path_factory.mktemp("dask"), 2) as cluster:
        yield cluster


def test_results_and_errors_keep_the_order_of_the_tasks(cluster):
    with open_engine(cluster.address, None) as engine:
        results = engine.map_tasks(operator.floordiv, [(60, x) for x in (1, 2, 3, 0, "text")])
        assert [next(results) for _ in range(3)] == [60, 30, 20]
        with pytest.raises(ZeroDivisionError):
            next(results)


def test_error_keeps_its_cause(cluster, tmp_path):
    source = Source(str(tmp_path / "absent.parquet"), "parquet")
    with open_engine(cluster.address, None) as engine, pytest.raises(InputError) as raised:
        list(engine.map_tasks(read_parquet_schema, [(source,)]))
    assert is_io_error(raised.value)


def test_large_argument_and_shared_file_bypass_the_scheduler(cluster, tmp_path):
    values = np.random.default_rng(0).integers(1 << 62, size=1 << 17)
    (path := tmp_path / "table").write_bytes(b"rows")
    (exchange := tmp_path / "exchange").mkdir()
    with open_engine(cluster.address, None) as engine:
        engine.set_exchange_directory(exchange)
        engine.share_file(path)
        path.unlink()
        assert next(engine.map_tasks(fetch_shared_file, [(path,)])).read_bytes() == b"rows"
        results = engine.map_tasks(operator.getitem, [(values, index) for index in range(9)])
        assert list(results) == values[:9].tolist()
    assert max(item.stat().st_size for item in exchange.iterdir()) > values.nbytes / 2


def test_task_of_a_paused_worker_is_repeated(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(dask_stage, "MIN_STRAGGLER_TIMEOUT_S", 0.5)
    monkeypatch.setattr(dask_engine, "BROADCAST_TIMEOUT_S", 0.5)
    tasks = [(tmp_path / "marker", signal.SIGSTOP, index) for index in range(6)]
    try:
        with open_engine(cluster.address, None) as engine:
            assert list(engine.map_tasks(signal_first_worker, tasks)) == list(range(6))
            assert len(cluster.client.nthreads()) == 2  # Dask itself has not removed it
    finally:
        for worker in cluster.workers:
            worker.send_signal(signal.SIGCONT)


@pytest.mark.slow
def test_losses_of_a_worker_of_all_workers_and_of_the_scheduler(tmp_path, monkeypatch):
    tasks = [(tmp_path / "marker", signal.SIGKILL, index) for index in range(6)]
    with DaskCluster(tmp_path, 2) as cluster, open_engine(cluster.address, None) as engine:
        assert list(engine.map_tasks(signal_first_worker, tasks)) == list(range(6))
        with monkeypatch.context() as patch, pytest.raises(ClusterError, match="no worker for"):
            patch.setattr(dask_engine, "WORKER_TIMEOUT_S", 0.1)
            list(engine.map_tasks(kill_worker, [()]))
        cluster.scheduler.kill()
        with pytest.raises(ClusterError, match="scheduler"):
            list(engine.map_tasks(abs, [(1,)]))


@pytest.mark.slow
def test_worker_of_another_release_is_refused_whenever_it_joins(tmp_path):
    ignore = shutil.ignore_patterns("__pycache__")
    copy = shutil.copytree(Path(exactring.__file__).parent, tmp_path / "a/exactring", ignore=ignore)
    (copy / "engines" / "dask_worker.py").unlink()
    (copy / "system" / "version.py").write_text('VERSION = "7.8.9"')
    with DaskCluster(tmp_path, 1) as cluster:
        with open_engine(cluster.address, None) as engine:
            cluster.add_workers(1, PYTHONPATH=str(copy.parent))
            cluster.workers[0].kill()
            with pytest.raises(InputError, match="install the same release"):
                list(engine.map_tasks(abs, [(1,)]))
        with (
            pytest.raises(InputError, match=f"7.8.9 with source hash .* {VERSION} with"),
            open_engine(cluster.address, None) as x,
        ):
            list(x.map_tasks(abs, [(1,)]))


def test_unusable_scheduler_options_are_named(monkeypatch):
    monkeypatch.setattr(dask_engine, "CONNECT_TIMEOUT_S", 0.2)
    address = f"tcp://127.0.0.1:{find_free_ports(1)[0]}"
    with pytest.raises(ClusterError, match=f"cannot connect to --scheduler {address}"):
        open_engine(address, None)
    for invalid in "", "127.0.0.1", "http://127.0.0.1:1", "tcp://127.0.0.1:port":
        with pytest.raises(InputError, match="like tcp://HOST:PORT"):
            open_engine(invalid, None)
    with pytest.raises(InputError, match="--workers"):
        open_engine(address, 2)
    monkeypatch.setattr("exactring.engines.selection.find_spec", lambda _: None)
    with pytest.raises(InputError, match=r"exactring\[dask\]"):
        open_engine(address, None)


@pytest.mark.slow
def test_all_tasks_of_a_paused_worker_are_repeated_by_one_other(tmp_path, monkeypatch):
    monkeypatch.setattr(dask_stage, "MIN_STRAGGLER_TIMEOUT_S", 0.5)
    monkeypatch.setattr(dask_engine, "BROADCAST_TIMEOUT_S", 0.5)
    environment = {"DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf"}  # it gets half of them
    tasks = [(tmp_path / "marker", signal.SIGSTOP, index) for index in range(12)]
    with (
        DaskCluster(tmp_path, 2, environment) as cluster,
        open_engine(cluster.address, None) as engine,
    ):
        assert list(engine.map_tasks(signal_first_worker, tasks)) == list(range(12))
        assert len(cluster.client.nthreads()) == 2  # Dask itself has not removed it


@pytest.mark.slow
def test_late_task_gets_a_copy_before_any_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(dask_stage, "MIN_STRAGGLER_TIMEOUT_S", math.inf)
    monkeypatch.setattr(dask_stage, "MIN_BACKUP_WORKER_COUNT", 2)
    monkeypatch.setattr(dask_stage, "_BACKUP_DIVISOR", 1)
    tasks = [(tmp_path / "marker", index) for index in range(9)]
    with DaskCluster(tmp_path, 2) as cluster, open_engine(cluster.address, None) as engine:
        with record_phases() as phases:
            assert list(engine.map_tasks(block_first_worker, tasks)) == list(range(9))
        assert phases[0].tasks[0].submission_count > 1
        # The scheduler still knows that the first copy occupies its worker.
        assert any(cluster.client.processing().values())


def test_few_tasks_go_to_distinct_fast_hosts():
    processing = {f"tcp://10.0.0.{host}:{port}": () for host in range(6) for port in range(4)}
    workers = {
        address: Mock(status=Status.running, last_seen=math.inf, nthreads=1, processing=tasks)
        for address, tasks in (processing | {"tcp://10.0.0.5:0": ("busy",)}).items()
    }
    client = Mock(sync=lambda call, **_: call())
    client.run_on_scheduler = lambda function, *x: function(*x, Mock(workers=workers))
    client.map.side_effect = lambda _, calls, **options: [Mock() for _ in calls]
    counts = Counter({f"10.0.0.{host}": host for host in range(6)})
    dask_stage.Stage(client, Mock(), "fit", [b""] * 4, len(processing), counts).start_tasks()
    expected = ["tcp://10.0.0.5:1", "tcp://10.0.0.4:0", "tcp://10.0.0.3:0", "tcp://10.0.0.5:2"]
    assert client.map.call_args.kwargs["workers"] == expected


@pytest.mark.parametrize("address", ["127.0.0.1", "http://127.0.0.1:1", "tcp://127.0.0.1:port"])
def test_failed_start_leaves_no_client_for_the_garbage_collector_to_close(address):
    """A collection can occur while the next client's start holds LoopRunner._lock."""
    script = f"""
import gc, os, signal
from distributed.utils import LoopRunner
from exactring.engines.selection import open_engine
from exactring.errors import InputError
gc.disable()
try:
    open_engine({address!r}, None)
except InputError:
    pass
signal.alarm(30)
with LoopRunner._lock:
    gc.collect()
os._exit(7)
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=300).returncode == 7


@pytest.mark.timeout(120)
def test_scheduler_that_accepts_but_never_answers_ends_the_start(monkeypatch):
    """The kernel accepts connections for a paused scheduler."""
    monkeypatch.setattr(dask_engine, "SCHEDULER_TIMEOUT_S", 0.5, raising=False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(ClusterError, match=f"--scheduler {address}: it does not answer"):
            open_engine(address, None)
