"""No command waits without a deadline for a silent, paused or outdated Dask worker."""

import os
import shutil
import signal
from pathlib import Path

import pytest

import exactring
from exactring.engines import dask_engine, dask_stage
from exactring.engines.engine import ClusterError
from exactring.engines.selection import open_engine
from exactring.errors import InputError
from tests.support.dask_clusters import DaskCluster, allocate_memory

pytestmark = [pytest.mark.slow, pytest.mark.timeout(240)]  # Dask itself waits for 300 s


def test_tasks_of_many_silent_workers_go_to_the_healthy_one(tmp_path, monkeypatch):
    monkeypatch.setattr(dask_stage, "MIN_STRAGGLER_TIMEOUT_S", 2)
    monkeypatch.setattr(dask_stage, "_MAX_COPY_COUNT", 2)
    monkeypatch.setattr(dask_engine, "BROADCAST_TIMEOUT_S", 0.5)
    with DaskCluster(tmp_path, 4) as cluster, open_engine(cluster.address, None) as engine:
        process_ids = cluster.client.run(os.getpid)
        *silent_addresses, _ = cluster.client.processing()  # in the order of their preference
        for address in silent_addresses:
            os.kill(process_ids[address], signal.SIGSTOP)
        for _ in range(4):
            assert list(engine.map_tasks(abs, [(-1,)])) == [1]


def test_worker_releases_memory_near_its_limit_and_a_paused_one_does_not_count(
    tmp_path, monkeypatch
):
    def set_memory_limit(dask_worker):
        dask_worker.memory_manager.memory_limit = dask_worker.monitor.get_process_memory()

    def read_memory(dask_worker):
        return dask_worker.monitor.get_process_memory()

    def pause_worker(dask_worker):
        dask_worker.status = type(dask_worker.status).paused

    monkeypatch.setattr(dask_engine, "WORKER_TIMEOUT_S", 0.5)
    with DaskCluster(tmp_path, 1) as cluster, open_engine(cluster.address, None) as engine:
        list(engine.map_tasks(allocate_memory, [(1,)]))
        cluster.client.run(set_memory_limit)
        (before,) = cluster.client.run(read_memory).values()
        list(engine.map_tasks(allocate_memory, [(40 << 20,)]))
        (after,) = cluster.client.run(read_memory).values()
        assert after - before < 20 << 20
        cluster.client.run(pause_worker)
        with pytest.raises(ClusterError, match="no worker for"):
            while True:
                list(engine.map_tasks(abs, [(1,)]))


@pytest.mark.parametrize("is_first_outdated", [True, False])
def test_worker_that_was_upgraded_after_its_start_is_refused(tmp_path, is_first_outdated):
    ignore = shutil.ignore_patterns("__pycache__")
    copy = shutil.copytree(Path(exactring.__file__).parent, tmp_path / "a/exactring", ignore=ignore)
    texts = [text := (path := copy / "errors.py").read_text(), f"{text}# another release\n"]
    path.write_text(texts[is_first_outdated])
    with DaskCluster(tmp_path, 0) as cluster:
        preload = '["exactring.errors"]'
        cluster.add_workers(
            1, PYTHONPATH=str(copy.parent), DASK_DISTRIBUTED__WORKER__PRELOAD=preload
        )
        path.write_text(texts[not is_first_outdated])
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(dask_engine, "BROADCAST_TIMEOUT_S", 120)
            with pytest.raises(InputError, match="restart the workers"):
                open_engine(cluster.address, None).close()


def test_paused_scheduler_ends_the_command(tmp_path, monkeypatch):
    with DaskCluster(tmp_path, 1) as cluster:
        with open_engine(cluster.address, None) as engine:
            monkeypatch.setattr(dask_stage, "SCHEDULER_TIMEOUT_S", 0.5, raising=False)
            cluster.scheduler.send_signal(signal.SIGSTOP)
            with pytest.raises(ClusterError, match="lost the connection"):
                list(engine.map_tasks(abs, [(1,)]))
        cluster.scheduler.send_signal(signal.SIGCONT)
