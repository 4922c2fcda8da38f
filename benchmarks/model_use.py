"""The latency of one prediction, and the speed and accuracy of reason codes.

    python -m benchmarks.model_use latency DIRECTORY    # 300M parameters; needs 10 GB of disk
    python -m benchmarks.model_use reasons DIRECTORY    # needs torch and captum, the reference

DIRECTORY keeps the data and the trained models for the next call.
"""

import argparse
import logging
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.workloads import WORKLOADS, write_parquet
from exactring import api
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.batches import allocate_batch
from exactring.job.arrays import Batch
from exactring.job.spec import SyntheticSpec
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import Predictor
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.attribution import Explainer, select_reasons
from exactring.scoring.baseline import build_baseline
from exactring.scoring.saved_model import load_model

THREAD_COUNT = 2
REASON_COUNT = 4
LATENCY_ROW_COUNT = 6000
WIDE_TABLE = SyntheticSpec(
    record_count=100_000, categorical_cardinalities=(50, 200, 1000, 5000, 20000, *[50] * 6)
)


def train_model(directory: Path, table: SyntheticSpec, hidden_sizes: list[int], steps: int) -> Path:
    """Return the run directory, beside which loans.parquet has the rows."""
    if not (directory / "run").exists():
        directory.mkdir(parents=True, exist_ok=True)
        write_synthetic_loans(directory / "loans.parquet", table)
        api.prepare(directory / "loans.parquet", directory / "dataset", label="default")
        (directory / "job.toml").write_text(
            f'steps = {steps}\nglobal_batch_size = 512\ndata.path = "dataset"\n'
            f"model.hidden_sizes = {hidden_sizes}\n"
        )
        api.train(directory / "job.toml", directory / "run", threads=THREAD_COUNT)
    return directory / "run"


def build_weekly_model(directory: Path) -> Path:
    """Return the run of one step of the weekly model. rows.parquet beside it has its first rows."""
    if not (directory / "run").exists():
        directory.mkdir(parents=True, exist_ok=True)
        workload = replace(WORKLOADS["weekly"], record_count=max(WORKLOADS["weekly"].cardinalities))
        write_parquet(workload, source := directory / "loans.parquet")
        keys = [f"category_{index}" for index in range(len(workload.cardinalities))]
        options = api.PrepareOptions(label="default", categorical=keys, min_category_count=1)
        api.prepare(source, directory / "dataset", label=options, workers=THREAD_COUNT)
        rows = pq.ParquetFile(source).read_row_group(0)[:LATENCY_ROW_COUNT]
        pq.write_table(rows, directory / "rows.parquet")
        source.unlink()
        (directory / "job.toml").write_text(
            'steps = 1\nglobal_batch_size = 512\ndata.path = "dataset"\n'
            f"model.hidden_sizes = {list(workload.hidden_sizes)}\n"
        )
        api.train(directory / "job.toml", directory / "run", threads=THREAD_COUNT)
    return directory / "run"


def measure_latency(directory: Path) -> None:
    """Score each row once, so that its keys and embedding rows are in no cache."""
    run = build_weekly_model(directory / "weekly")
    table = pq.read_table(run.with_name("rows.parquet"))
    forms = {
        "Arrow table": lambda row: row,
        "dict of lists": lambda row: row.to_pydict(),
        "data frame": lambda row: row.to_pandas(),
    }
    with api.load_model(run, threads=THREAD_COUNT) as model:
        for offset, (name, convert_row) in enumerate(forms.items()):
            durations_s = []
            for index in range(offset, len(table), len(forms)):
                row = convert_row(table.slice(index, 1))
                started_at_s = np.array([time.perf_counter(), time.process_time()])
                model.predict(row)
                durations_s.append([time.perf_counter(), time.process_time()] - started_at_s)
            medians_ms, tails_ms = 1e3 * np.percentile(durations_s, [50, 99], axis=0)
            print(
                f"{name}: median {medians_ms[0]:.2f} ms ({medians_ms[1]:.2f} ms of processor "
                f"time), 99th percentile {tails_ms[0]:.2f} ms"
            )


def compare_with_captum(run: Path, row_count: int) -> None:
    """Captum enumerates all permutations of few columns, and else samples 1,000."""
    import torch
    from captum.attr import ShapleyValues, ShapleyValueSampling

    torch.manual_seed(0)
    torch.set_num_threads(1)
    job, layout, _, weights = load_model(open_saved_run(run))
    predictor, numeric_count = Predictor(job, layout, weights), job.data.numeric_column_count
    with api.load_model(run) as model:
        rows = pq.read_table(run.with_name("loans.parquet"))[:row_count]
        ((encoded, _),) = model.score_rows(rows, with_labels=False)
        baseline = build_baseline(
            predictor, model.preprocessing, model.training_histograms, ThreadPool(1)
        )

    def convert_batch(batch: Batch) -> torch.Tensor:
        return torch.tensor(np.hstack([batch.levels, batch.categories]), dtype=torch.float64)

    def compute_logits(values: torch.Tensor) -> torch.Tensor:
        batch = allocate_batch(len(values), numeric_count, values.shape[1] - numeric_count)
        batch.levels[:], batch.categories[:] = np.hsplit(values.numpy(), [numeric_count])
        return torch.tensor(predictor.compute_logits(batch, None) / 256)

    inputs = convert_batch(encoded.batch), convert_batch(baseline.row)
    if (column_count := inputs[0].shape[1]) <= 7:
        expected = ShapleyValues(compute_logits).attribute(*inputs).numpy()
    else:
        expected = ShapleyValueSampling(compute_logits).attribute(*inputs, n_samples=1000).numpy()
    expected -= baseline.mean_effects / 256
    explainer = Explainer(predictor, baseline)
    actual = explainer.compute_attributions(encoded.batch, ThreadPool(1))[:, 0]
    actual_reasons, expected_reasons = (select_reasons(x, REASON_COUNT) for x in (actual, expected))
    error = np.abs(actual / explainer.denominator / 256 - expected)
    shared = (actual_reasons[:, :, None] == expected_reasons[:, None]).any(axis=2).mean()
    print(
        f"{column_count} columns: error in log odds, mean {error.mean():.2g} and maximum "
        f"{error.max():.2g}; mean largest value {expected.max(axis=1).mean():.2g}; same first "
        f"reason {(actual_reasons == expected_reasons)[:, 0].mean():.1%}; shared {shared:.1%}"
    )


def measure_reasons(directory: Path) -> None:
    narrow_table = SyntheticSpec(
        record_count=100_000, numeric_column_count=4, categorical_cardinalities=(50, 200)
    )
    for name, table in (("narrow", narrow_table), ("wide", WIDE_TABLE)):
        run = train_model(directory / name, table, [64, 32], 400)
        compare_with_captum(run, 200)
        rows = pq.read_table(run.with_name("loans.parquet"))[:20_000]
        with api.load_model(run, threads=THREAD_COUNT) as model:
            model.predict_reasons(rows[:1], REASON_COUNT)
            started_at_s = time.process_time()
            model.predict_reasons(rows, REASON_COUNT)
            print(f"  {1e6 * (time.process_time() - started_at_s) / len(rows):.0f} CPU us per row")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["latency", "reasons"])
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    is_latency = arguments.measurement == "latency"
    (measure_latency if is_latency else measure_reasons)(arguments.directory)
