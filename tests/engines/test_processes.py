"""The tasks of a large local input, in child processes."""

import operator
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.engines import processes
from exactring.engines.engine import ClusterError, LocalEngine
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.sources.arrow_reader import read_parquet_schema
from exactring.ingest.sources.listing import Source
from tests.support.exclusions import exclude_values
from tests.support.tables import build_loan_columns
from tests.support.waiting import wait_until

KILLED_PARENT = """
import os, sys, time
from pathlib import Path
from exactring.engines.processes import ProcessPool
pool = ProcessPool(1, "os", Path())
print(pool.bind_call(os.getpid, {})[0](), flush=True)
pool.bind_call(time.sleep, {})[0](600)
"""


@pytest.fixture(autouse=True)
def allow_two_processes(monkeypatch):
    monkeypatch.setattr("exactring.engines.engine._MIN_PROCESS_COUNT", 2)


@pytest.fixture
def engine(tmp_path):
    with LocalEngine(2) as engine, engine.use_processes("os", tmp_path):
        yield engine


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def test_results_and_errors_keep_their_order_and_cause(engine, tmp_path):
    assert os.getpid() not in engine.map_tasks(os.getpid, [()] * 2)
    assert list(engine.map_tasks(os.getpid, [()])) == [os.getpid()]
    results = engine.map_tasks(operator.floordiv, [(60, x) for x in (1, 2, 3, 0, "text")])
    assert [next(results) for _ in range(3)] == [60, 30, 20]
    with pytest.raises(ZeroDivisionError):
        next(results)
    source = Source(str(tmp_path / "absent.parquet"), "parquet")
    with pytest.raises(InputError) as raised:
        list(engine.map_tasks(read_parquet_schema, [(source,)] * 2))
    assert is_io_error(raised.value)


def test_cancelled_and_killed_processes_are_replaced(engine):
    with pytest.raises(ValueError, match="non-negative"):
        list(engine.map_tasks(time.sleep, [(-1,), (3600,)]))
    with pytest.raises(ClusterError, match="ended with code -9"):
        list(engine.map_tasks(signal.raise_signal, [(signal.SIGKILL,)] * 2))
    assert list(engine.map_tasks(abs, [(-1,), (-2,), (-3,)])) == [1, 2, 3]


def test_busy_process_ends_with_its_parent():
    with subprocess.Popen([sys.executable, "-c", KILLED_PARENT], stdout=subprocess.PIPE) as parent:
        pid = int(parent.stdout.readline())
        assert is_running(pid)
        parent.kill()
    wait_until(lambda: not is_running(pid))


@pytest.mark.slow
def test_two_weeks_equal_those_of_threads(tmp_path, monkeypatch):
    employers = [f"E{key}" for key in np.random.default_rng(0).zipf(1.3, 9000)]
    table = pa.table(build_loan_columns(9000) | {"employer": employers})
    (inputs := tmp_path / "in").mkdir()
    for index in range(3):
        pq.write_table(table.slice(3000 * index, 3000), inputs / f"{index}.parquet")
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 1)
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)
    calls, request_call = [], processes._request_call
    monkeypatch.setattr(processes, "_request_call", lambda *x: calls.append(x) or request_call(*x))

    def prepare_weeks(name):
        results, parent = [], None
        for value in "E2", "E3":
            filters, output = [exclude_values("employer", value)], tmp_path / f"{name}-{value}"
            options = api.PrepareOptions(
                label="default", preprocessing=parent, excluded_filters=filters
            )
            result, parent = api.prepare(inputs, output, label=options, workers=2), output
            results.append((result.dataset_hash, result.package_hash, result.warnings))
        return results

    expected = prepare_weeks("threads")
    assert not calls
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_PROCESS_CELL_COUNT", 0)
    assert prepare_weeks("processes") == expected
    assert len(calls) >= 2 * 2 * 3  # weeks, passes and files
