"""Own sums that are packed before the others' arrive, on a thread beside the frames' tasks."""

import threading

import pytest

from exactring.step.collective.dataflow import Dataflow
from exactring.step.dense import flow, waves
from exactring.transport.errors import ChecksumError
from tests.support.rings import start_cluster
from tests.support.step.exchange import JOBS, check_training


@pytest.fixture(autouse=True)
def treat_steps_as_large(monkeypatch):
    monkeypatch.setattr(flow, "MIN_EARLY_SUM_ROW_COUNT", 0)
    monkeypatch.setattr(waves, "MIN_FORWARD_WAVE_PRODUCT_COUNT", 1)


@pytest.mark.parametrize(
    ("job_name", "machines", "options"),
    [
        ("deep", ["c"] * 9, {"check_mode": "paired", "replica_count": 3}),
        ("piloted", ["c", "hc", "h", "c", "c"], {"check_mode": "paired"}),
        ("deep", ["cc", "c", "ccc", "h"], {"check_mode": "overlapped", "factor_group_size": 0}),
        ("deep", ["c"] * 6, {"factor_group_size": 2, "recompute_fraction": 0.5}),
        ("deep", ["c"] * 4, {"replica_count": "all", "recompute_fraction": 0}),
    ],
    ids=str,
)
def test_early_sums_equal_one_process(job_name, machines, options):
    options = {"recompute_fraction": 1, "thread_count": 4} | options
    check_training(job_name, machines, **options)


def test_only_long_tasks_leave_the_task_thread(monkeypatch):
    run_task, placements = Dataflow._run_task, set()

    def record_task(dataflow, indices, values):
        group = dataflow._graph.groups.get(indices[0])
        is_helper = threading.current_thread().name.startswith("compute")
        placements.add((bool(group and group.is_long), is_helper))
        run_task(dataflow, indices, values)

    monkeypatch.setattr(Dataflow, "_run_task", record_task)
    check_training("deep", ["c"] * 6, thread_count=4, recompute_fraction=1, check_mode="paired")
    assert placements == {(False, False), (True, True)}


def test_flipped_bit_in_early_sums_fails_the_step(monkeypatch):
    process_chunks, remaining_flips = flow.process_chunks, iter([1])

    def process_and_flip(thread_state_address, batch, *arguments):
        totals, digests, parts = process_chunks(thread_state_address, batch, *arguments)
        for part, byte_count in zip(parts[::2], batch.byte_counts, strict=True):
            if byte_count == 0 and len(part) > 10_000:  # only early sums have no differences
                part[len(part) // 2] ^= next(remaining_flips, 0)
        return totals, digests, parts

    monkeypatch.setattr(flow, "process_chunks", process_and_flip)
    options = {"thread_count": 4, "recompute_fraction": 1, "check_mode": "paired"}
    with start_cluster(JOBS["deep"], ["c"] * 6, **options) as ring:
        for future in ring.submit_all(lambda worker: worker.run_step(1)):
            with pytest.raises(ChecksumError):
                future.result(timeout=120)
