import threading
import time

import numpy as np
import pytest

from exactring.engines.engine import LocalEngine, load_shared, map_chunks
from exactring.engines.task_files import open_task_file, write_task_file


def test_one_task_runs_its_chunks_on_all_threads():
    barrier = threading.Barrier(4, timeout=60)

    def run_task():
        return list(map_chunks(lambda index: (barrier.wait(), index)[1], range(8)))

    with LocalEngine(4) as engine:
        assert list(engine.map_tasks(run_task, [()])) == [list(range(8))]


def test_first_error_ends_the_running_tasks():
    running_indices, has_started = set(), threading.Event()

    def run_task(index):
        if index == 0:
            has_started.wait(60)
            raise ValueError("task 0")
        running_indices.add(index)
        has_started.set()
        try:
            list(map_chunks(time.sleep, [0.01] * 100_000))
        finally:
            running_indices.remove(index)

    with LocalEngine(3) as engine:
        with pytest.raises(ValueError, match="task 0"):
            list(engine.map_tasks(run_task, zip(range(10))))
        assert not running_indices


def test_tasks_share_a_value_until_their_engine_is_closed():
    values = []
    for _ in range(2):
        with LocalEngine(3) as engine:
            values += engine.map_tasks(load_shared, [(object,)] * 5)
    assert len(set(values)) == 2


def test_repeated_task_does_not_change_an_open_task_file(tmp_path):
    arrays = [np.arange(3, dtype=np.uint8), np.zeros((0, 2)), np.eye(3)[:, :2]]
    with write_task_file(path := tmp_path / "task") as writer:
        writer.add_entries({"first": arrays, "empty": [np.zeros(0)]})
    with open_task_file(path) as reader:
        with write_task_file(path) as writer:
            writer.add_entries({"first": [np.ones(100)]})
        (actual,) = reader.read_section("first")
        assert [len(item) for (item,) in reader.read_section("empty")] == [0]
    for pair in zip(actual, arrays, strict=True):
        np.testing.assert_array_equal(*pair, strict=True)
    assert list(tmp_path.iterdir()) == [path]
