"""A second trainer recomputes a few rows of a slice from their records alone."""

import numpy as np
import pytest
from msgspec.structs import replace

from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.checks.checked_rows import (
    MIN_ROWS_PER_THREAD,
    count_record_bytes,
    select_rows,
)
from exactring.numerics.model.statistics import (
    BALANCE_INDEX,
    TRACE_BACKWARD_THREAD,
    TRACE_COLUMN_COUNT,
    TRACE_FORWARD_THREAD,
)
from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.network import build_reader, load_weights
from tests.support.numerics.backward_sampling import draw_case

ROW_COUNT, STEP = 900, 3


def start_checker(job, layout, tensors, step=STEP):
    """Return a trainer with an empty slice, and without the embedding tables."""
    pairs = zip(layout.tensors, tensors, strict=True)
    weights = load_weights(layout, [values * (t.kind != "embedding") for t, values in pairs])
    checker = SliceTrainer(job, layout, weights, ThreadPool(1))
    checker.start_slice(step, 0, 0, None)
    return checker


def list_positions(records, record_bytes):
    return records.reshape(-1, record_bytes)[:, 8:16].copy().view(np.int64).ravel().tolist()


@pytest.mark.parametrize("seed", range(12))
def test_correct_rows_pass_in_their_own_step_only(seed):
    job, layout, tensors, batch = draw_case(seed, ROW_COUNT)
    job = replace(job, optimizer=replace(job.optimizer, backward_sampling=seed < 8))
    pool = ThreadPool(1 + seed % 3)
    options = {"micro_batch_size": [None, 100][seed % 2], "is_layered": seed % 4 == 0}
    trainer = SliceTrainer(job, layout, load_weights(layout, tensors), pool, **options)
    trainer.start_slice(STEP, 100, ROW_COUNT, build_reader(batch))
    trainer.run_layers(0)
    records = trainer.select_checked_rows()
    positions = list_positions(records, count_record_bytes(layout, job.data.numeric_column_count))
    assert len(set(positions)) == len(positions) >= 8
    assert start_checker(job, layout, tensors).check_rows(records) == []
    assert start_checker(job, layout, tensors, STEP + 1).check_rows(records) != []
    pool.close()


def test_one_checker_follows_changing_steps_and_row_counts():
    job, layout, tensors, batch = draw_case(1, ROW_COUNT)
    trainer = SliceTrainer(job, layout, load_weights(layout, tensors), ThreadPool(1))
    record_bytes = count_record_bytes(layout, job.data.numeric_column_count)
    for step, row_count in enumerate([8, 8, 3, 3, 8], 1):
        trainer.start_slice(step, 0, ROW_COUNT, build_reader(batch))
        trainer.run_layers(0)
        records = trainer.select_checked_rows()[: row_count * record_bytes]
        assert trainer.check_rows(records) == []
        records[-record_bytes] ^= 1  # the last digest
        assert trainer.check_rows(records) == list_positions(records, record_bytes)[-1:]


def test_empty_slice_has_no_records():
    job, layout, tensors, _ = draw_case(0, 1)
    checker = start_checker(job, layout, tensors)
    assert len(checker.select_checked_rows()) == 0
    assert checker.check_rows(checker.select_checked_rows()) == []


@pytest.mark.parametrize("name", ["errors", "activations", "traces"])
def test_wrong_result_that_no_checksum_sees_fails_in_every_checked_row(name):
    job, layout, tensors, batch = draw_case(3, ROW_COUNT)
    trainer = SliceTrainer(job, layout, load_weights(layout, tensors), ThreadPool(1))
    sampler, run_forward = trainer._sampler, trainer._sampler.run_forward

    def run_faulty_forward(*arguments):
        run_forward(*arguments)
        rows = sampler.get_rows()
        arrays = {
            "errors": rows.errors,
            "activations": rows.activations[1, : sampler.row_count, 0],
            "traces": rows.traces[:, 0],  # the losses
        }
        arrays[name] += 1
        sampler._statistics[0, BALANCE_INDEX] += sampler.row_count * (name != "traces")

    sampler.run_forward = run_faulty_forward
    trainer.start_slice(STEP, 0, ROW_COUNT, build_reader(batch))
    trainer.get_statistics()
    records = trainer.select_checked_rows()
    positions = list_positions(records, count_record_bytes(layout, job.data.numeric_column_count))
    assert start_checker(job, layout, tensors).check_rows(records) == positions


def select_positions(key, thread_count, traces):
    row_count, no_tables = len(traces), np.empty(0, np.int64)
    batch = [np.zeros((row_count, 0), t) for t in (np.int8, np.int32)]
    batch += [np.zeros((row_count, 1), np.uint8), np.zeros(row_count, np.int32)]
    tables = np.empty(0, np.uint8), no_tables, no_tables
    quota = key, thread_count, MIN_ROWS_PER_THREAD
    return list_positions(select_rows(*quota, np.arange(row_count), traces, *batch, *tables), 21)


@pytest.mark.parametrize("seed", range(20))
def test_every_thread_has_its_quota_in_both_passes(seed):
    generator = np.random.default_rng(seed)
    thread_count, row_count = generator.integers(1, 30), generator.integers(1, 400)
    traces = generator.geometric(0.2, (row_count, TRACE_COLUMN_COUNT)) % thread_count
    positions = select_positions(seed, thread_count, traces)
    for threads in traces.T[[TRACE_FORWARD_THREAD, TRACE_BACKWARD_THREAD]]:
        expected = np.bincount(threads, minlength=thread_count).clip(max=MIN_ROWS_PER_THREAD)
        assert (np.bincount(threads[positions], minlength=thread_count) >= expected).all()


def test_every_row_of_a_thread_is_equally_likely_to_be_checked():
    traces = np.zeros((50, TRACE_COLUMN_COUNT), np.int64)
    counts = np.bincount([row for key in range(2500) for row in select_positions(key, 1, traces)])
    assert len(counts) == 50 and counts.min() > 330 and counts.max() < 470  # 400 +- 18
