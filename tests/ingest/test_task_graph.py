"""The dataset is the same for any executor, any order of its tasks and any split of the rows."""

import pickle
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.compat.dispatch import open_parent
from exactring.compat.reader_options import resolve_dialect
from exactring.engines.engine import Engine
from exactring.ingest.fit import numeric_stage
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.prepare import prepare_dataset
from tests.support.exclusions import exclude_values
from tests.support.tables import assert_batches_equal, build_loan_columns, format_csv

ROW_COUNT = 1200
OPTIONS = {
    "weight": "w",
    "keys": ["loan"],
    "excluded_rows": [(40, 190)],
    "excluded_filters": [exclude_values("loan", "L3", "L700")],
}


def build_table(seed):
    """Only the last rows have a bureau score, and only one late row shows that zip is a code."""
    generator, indices = np.random.default_rng(seed), np.arange(ROW_COUNT)
    return pa.table(
        build_loan_columns(ROW_COUNT, seed)
        | {
            "loan": [f"L{index}" for index in indices],
            "w": generator.choice([0.5, 1, 2.25], ROW_COUNT),
            "employer": [f"E{key}" for key in generator.zipf(1.3, ROW_COUNT)],
            "bureau": pa.array(generator.integers(300, 850, ROW_COUNT), mask=indices < 1000),
            "zip": [str(10_000 + index % 7) if index != 900 else "07030" for index in indices],
        }
    )


def write_random_files(directory, table, seed):
    generator = random.Random(seed)
    bounds = [0, *sorted(generator.sample(range(1, len(table)), 5)), len(table)]
    directory.mkdir()
    for index in range(len(bounds) - 1):
        rows = table[bounds[index] : bounds[index + 1]]
        if generator.random() < 0.5:
            (directory / f"{index}.csv").write_text(format_csv(rows.to_pydict()))
        else:
            pq.write_table(rows, directory / f"{index}.parquet", generator.randrange(30, 200))
    return directory


class RepeatingExecutor(ThreadPoolExecutor):
    """Runs a copy of each task twice, after a random delay, and returns either result."""

    def __init__(self, seed):
        super().__init__(4)
        self._generator = random.Random(seed)

    def submit(self, function, *arguments):
        delay_s, result_index = self._generator.random() / 50, self._generator.randrange(2)

        def run_copies(content):
            time.sleep(delay_s)
            copies = [pickle.loads(content) for _ in range(2)]
            return pickle.loads(
                pickle.dumps([call(*items) for call, items in copies][result_index])
            )

        return super().submit(run_copies, pickle.dumps((function, arguments)))


def assert_engine_gives_the_local_results(preparer, engine, seed):
    """Compare a cold start and the next week with those of the whole tables on one thread."""
    for week, is_cold in enumerate([True, False]):
        fields = OPTIONS if is_cold else {"preprocessing": preparer.output}
        parent = None if is_cold else open_parent(preparer.output)
        expected = preparer.prepare_inputs(table := build_table(seed + week), None, 1, **fields)
        inputs = write_random_files(preparer.directory / f"week-{week}", table, seed)
        options, output = PrepareOptions(label="default", **fields), inputs.with_suffix(".dataset")
        dialect = resolve_dialect(None, options)
        actual = prepare_dataset(inputs, output, options, dialect, engine, parent)
        assert actual.manifest == expected.manifest
        assert [x for x in actual.warnings if str(inputs) not in x] == list(expected.warnings)
        contents = {
            (path / "distributions.json").read_bytes() for path in (output, preparer.output)
        }
        assert len(contents) == 1


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("seed", range(3))
def test_reordered_and_repeated_tasks_change_nothing(preparer, seed):
    with Engine(RepeatingExecutor(seed), 4) as engine:
        assert_engine_gives_the_local_results(preparer, engine, seed)


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("seed", range(2))
def test_shuffles_of_two_levels_change_nothing(preparer, seed, monkeypatch):
    monkeypatch.setattr("exactring.engines.task_runner.MAX_READ_FILE_COUNT", 3 + seed)
    with Engine(ThreadPoolExecutor(2), 2) as engine:
        engine.is_distributed = True
        assert_engine_gives_the_local_results(preparer, engine, seed)


def test_tasks_run_in_other_processes(preparer, monkeypatch):
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 1)
    with Engine(ProcessPoolExecutor(2, get_context("spawn")), 2) as engine:
        assert_engine_gives_the_local_results(preparer, engine, 0)


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("max_cache_bytes", [0, 1 << 30])
def test_merged_samples_and_counts_equal_those_of_one_sequential_pass(
    preparer, seed, monkeypatch, max_cache_bytes
):
    sample_again = mock.create_autospec(numeric_stage._sample_again)
    sample_again.side_effect = numeric_stage._sample_again
    monkeypatch.setattr(numeric_stage, "_sample_again", sample_again)
    options = OPTIONS | {"max_categories": 12}
    expected = preparer.prepare_inputs(
        table := build_table(seed), Dialect(reader_version=4), **options
    )
    expected_records = preparer.read_records()
    inputs = write_random_files(preparer.directory / "loans", table, seed)
    monkeypatch.setattr("exactring.ingest.scan.parsed_rows.MAX_CACHE_BYTES", max_cache_bytes)
    actual = preparer.prepare_inputs(inputs, **options)
    assert actual.manifest.preprocessing == expected.manifest.preprocessing
    assert_batches_equal(preparer.read_records(), expected_records)
    assert sample_again.called  # for the bureau score


def test_the_sizes_of_stacks_and_blocks_change_no_hash(preparer, monkeypatch):
    excluded = exclude_values("loan", *(f"L{index}" for index in range(0, ROW_COUNT, 50)))
    options = OPTIONS | {"excluded_filters": [excluded]}
    expected = preparer.prepare_inputs(table := build_table(0), None, 1, **options)
    monkeypatch.setattr("exactring.ingest.features.worker_files", mock.Mock())  # as in a process
    monkeypatch.setattr("exactring.ingest.features._MAX_STACK_CELL_COUNT", 2 * ROW_COUNT)
    monkeypatch.setattr("exactring.ingest.keys.forms._BLOCK_VALUE_COUNT", 5)
    monkeypatch.setattr("exactring.ingest.fit.vocabularies.stage._HASHED_BLOCK_KEY_COUNT", 7)
    monkeypatch.setattr("exactring.ingest.scan.parsed_rows.MAX_CACHE_BYTES", 0)
    assert preparer.prepare_inputs(table, None, 1, **options) == expected
