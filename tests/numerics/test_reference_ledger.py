"""Bundles that the command line wrote, against the implementation from the manual."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.commands import run_command
from tests.support.loan_books import TARGET_ARGUMENTS, build_loan_book
from tests.support.reference.bundles import recompute_bundle

ROW_COUNT = 6000
LABEL_ARGUMENTS = [
    *("--label=late", "--exclude-value=late=", "--ignore=cured", "--ignore=lgd"),
    *("--ignore=months", "--ignore=status"),
]
MATRIX_JOB = f"""
steps = 8
global_batch_size = 300
[data]
path = "../dataset"
block_size = 7
exclusions = [
    {{start = 10, stop = 500}},
    {{column = "id", values = {list(range(1000, 5000, 3))}, from_step = 4}},
]
[model]
hidden_sizes = [260, 260, 9]
residual = true
dropout = 0.1
monotonic = {{score = "decreasing", ltv = "increasing"}}
[optimizer]
algorithm = "muon"
warmup_steps = 2
"""
SMALL_JOB = """
global_batch_size = 64
data.path = "../dataset"
model.hidden_sizes = [12, 5]
model.embedding_size = 2
"""


def prepare_dataset(directory, arguments):
    weights = np.random.default_rng(0).choice([0, 0.5, 8, 64], ROW_COUNT)
    table = build_loan_book(ROW_COUNT).append_column("exposure", pa.array(weights))
    pq.write_table(table.append_column("id", pa.array(range(ROW_COUNT))), directory / "x.parquet")
    options = "--weight=exposure", "--key=id", "--output", directory / "dataset"
    run_command("prepare", directory / "x.parquet", *arguments, *options)
    return directory / "dataset"


def train_bundle(directory, job_text, *options, exit_code=0):
    directory.mkdir()
    (directory / "job.toml").write_text(job_text)
    arguments = directory / "job.toml", "--run-dir", directory / "run", "--threads=1", *options
    run_command("train", *arguments, exit_code=exit_code)
    run_command("export", directory / "run", "--output", directory / "bundle")
    return directory / "bundle"


def test_the_reference_does_not_import_the_product():
    code = "import sys, tests.support.reference.bundles; assert 'exactring' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)


@pytest.mark.slow
def test_a_target_matrix_with_weights_constraints_and_exclusions(tmp_path):
    dataset = prepare_dataset(tmp_path, TARGET_ARGUMENTS)
    bundle = train_bundle(tmp_path / "job", MATRIX_JOB, "--workers=3")
    assert recompute_bundle(bundle, dataset)["step"] == 8

    # A warm start with kept, new and unconstrained targets.
    arguments = (
        "--label=cured",
        "--fraction-label=late",
        "--ignore=lgd",
        *TARGET_ARGUMENTS[3:6],
        "--horizon=30",
    )
    (tmp_path / "next").mkdir()
    dataset = prepare_dataset(tmp_path / "next", [*arguments, f"--preprocessing={bundle}"])
    keys = f"[model]\nwarm_start = '{bundle}'\nmonotonic_targets = ['late', 'default']"
    next_bundle = train_bundle(tmp_path / "next" / "job", MATRIX_JOB.replace("[model]", keys))
    assert recompute_bundle(next_bundle, dataset, bundle)["step"] == 8


@pytest.mark.slow
def test_a_ledger_past_the_bias_correction(tmp_path):
    dataset = prepare_dataset(tmp_path, LABEL_ARGUMENTS)
    job_text = f"numerics_version = 3\nsteps = 2100\noptimizer.algorithm = 'muon'{SMALL_JOB}"
    assert recompute_bundle(train_bundle(tmp_path / "job", job_text), dataset)["step"] == 2100


@pytest.mark.slow
def test_warm_starts_from_version_2_and_from_a_pilot(tmp_path):
    dataset, parent = prepare_dataset(tmp_path, LABEL_ARGUMENTS), None
    for index, version in enumerate([2, 3, 3]):
        job_text = f"numerics_version = {version}\nsteps = 6{SMALL_JOB}"
        job_text += f"model.warm_start = '{parent}'" if parent else ""
        bundle = train_bundle(tmp_path / f"job-{index}", job_text)
        assert recompute_bundle(bundle, dataset, parent)["step"] == 6
        parent = bundle
