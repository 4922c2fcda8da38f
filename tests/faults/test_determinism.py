"""The ledger does not depend on workers, threads, kernels, ring shape or restarts."""

from dataclasses import replace

import pytest

from exactring.kernels.backend import list_backend_names
from tests.faults.disks import read_event_log
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.workloads import Workload

MODEL_5M = Workload(
    steps=12,
    batch_size=512,
    record_count=1_000_003,
    numeric_column_count=40,
    cardinalities=(50, 1000, 100_000),
    hidden_sizes=(2048, 1024, 1024),
)
VERSION_2 = Workload(
    numerics_version=2,
    steps=30,
    batch_size=1024,
    numeric_column_count=20,
    model="level_table_width = 3\ncolumn_dropout = 0.1\ndropout = 0.1",
    optimizer="learning_rate = 0.02",
)
VERSION_3 = replace(VERSION_2, numerics_version=3, batch_size=4096, optimizer="algorithm = 'muon'")
# Large runs share few cores, where a process may wait long for its turn.
LONG_TIMEOUT = ("--failure-timeout", 30)


def read_processor_flags():
    with open("/proc/cpuinfo") as file:
        return set(file.read().split())


def finish_run(run, worker_count, *options, **keywords):
    status = run.train_to_exit(worker_count, *options, **keywords)
    assert (status["state"], status["step"]) == ("finished", run.workload.steps)
    run.check_promises()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("worker_count", "options"),
    [
        (7, ()),
        (8, ()),
        (64, ()),
        (1, ("--threads", 4)),
        (3, ("--threads", 3)),
        (7, ("--flat-ring",)),
        (5, ("--replicas", "all")),
        (6, ("--machines", 6, "--replicas", 2)),
    ],
    ids=str,
)
def test_5m_model_has_the_one_worker_ledger(create_train_run, worker_count, options):
    finish_run(create_train_run(MODEL_5M), worker_count, *options, *LONG_TIMEOUT)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("backend", "flag"), [("vnni", "avx512_vnni"), ("avx2", "avx2"), ("portable", None)]
)
def test_5m_model_has_the_same_ledger_on_every_backend(create_train_run, backend, flag):
    if flag and flag not in read_processor_flags():
        pytest.skip(f"the processor lacks {flag}")
    environment = {"EXACTRING_KERNEL": backend}
    finish_run(create_train_run(MODEL_5M), 2, *LONG_TIMEOUT, environment=environment)


@pytest.mark.slow
@pytest.mark.parametrize(
    "workload",
    [replace(MODEL_5M, steps=1_000), *(replace(x, steps=100_000) for x in (VERSION_2, VERSION_3))],
    ids=["5m", "version_2", "version_3"],
)
def test_model_is_killed_and_resumed_on_8_3_and_5_workers(create_train_run, workload):
    run = create_train_run(workload)
    for worker_count in (8, 3):
        run.start(worker_count)
        run.wait_for_progress(worker_count=worker_count)
        run.crash()
    run.start(5)
    run.wait_for_progress(worker_count=5)
    run.terminate()
    run.check_promises()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("worker_count", "backend"), [(7, "portable"), (8, "avx2"), (64, None)], ids=str
)
@repeat_with_recomputation()
def test_version_2_has_the_one_worker_ledger(create_train_run, worker_count, backend):
    environment = {"EXACTRING_KERNEL": backend} if backend in list_backend_names() else {}
    finish_run(create_train_run(VERSION_2), worker_count, *LONG_TIMEOUT, environment=environment)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("worker_count", "backend", "collective"),
    [(7, "portable", "flat-ring"), (8, "avx2", "direct"), (64, None, "ring")],
)
def test_version_3_has_the_one_worker_ledger(create_train_run, worker_count, backend, collective):
    environment = {"EXACTRING_KERNEL": backend} if backend in list_backend_names() else {}
    options = *LONG_TIMEOUT, "--collective", collective
    finish_run(create_train_run(VERSION_3), worker_count, *options, environment=environment)


@pytest.mark.slow
@pytest.mark.parametrize(("record_count", "batch_size"), [(3, 3), (3, 8), (101, 1)])
@repeat_with_recomputation()
def test_fewer_samples_than_workers(create_train_run, record_count, batch_size):
    workload = Workload(steps=20, batch_size=batch_size, record_count=record_count, exclusions=())
    finish_run(run := create_train_run(workload), 7)
    events = read_event_log(run.run_directory / "coordinator")
    assert [event["event"] for event in events].count("generation_started") == 1


@pytest.mark.slow
def test_restart_at_every_step_of_three_epochs(create_train_run):
    workload = Workload(steps=10, batch_size=8, record_count=29, exclusions=((3, 7, 1), (5, 9, 4)))
    run = create_train_run(workload)
    for step in range(1, workload.steps):
        assert run.train_to_exit(1 + step % 4, "--until-step", step)["step"] == step
    finish_run(run, 2)
