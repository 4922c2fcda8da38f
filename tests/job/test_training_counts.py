"""Records that step 1 skips influence neither the prior, nor a rate, nor the sampling threshold."""

import decimal

import numpy as np
import pyarrow as pa
import pytest
from msgspec import UNSET

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.errors import InputError
from exactring.job.layout import Layout
from exactring.job.revision import find_revision_problem
from exactring.numerics.model.gradients.keep_probability import compute_thresholds
from exactring.numerics.optimizers.coefficients import CoefficientTables
from exactring.numerics.optimizers.initialization import initialize_master
from tests.support.commands import run_command

JOB_TEXT = (
    'steps = 300\nglobal_batch_size = 256\nmodel.hidden_sizes = [8]\n[data]\npath = "dataset"\n'
)
INCLUDED_COUNT = 1000


def write_job(directory, seed, excluded_count, route, **options):
    """Append excluded_count rows with other labels and weights to the same included rows."""
    included, excluded = np.random.default_rng(seed), np.random.default_rng(seed + 1)
    row_count = INCLUDED_COUNT + excluded_count
    labels = included.random(INCLUDED_COUNT) < 0.05, excluded.random(excluded_count) < 0.8
    weights = included.integers(1, 3, INCLUDED_COUNT), excluded.integers(30, 65, excluded_count)
    columns = {"label": np.append(*labels), "weight": np.append(*weights)}
    table = pa.table({"amount": included.random(row_count), **columns})
    rows = [(INCLUDED_COUNT, row_count)] * (route == "prepare")
    directory.mkdir()
    label = api.PrepareOptions(label="label", weight="weight", excluded_rows=rows, **options)
    api.prepare(table, directory / "dataset", label=label, workers=1)
    exclusion = f"[[data.exclusions]]\nstart = {INCLUDED_COUNT}\nstop = {row_count}\n"
    (directory / "job.toml").write_text(JOB_TEXT + exclusion * (route == "job"))
    return directory / "job.toml"


def list_derived_values(job_path):
    job = load_job(job_path)[0]
    layout = Layout(job)
    masters = [initialize_master(job, layout, i).tolist() for i in range(layout.chunk_count)]
    coefficients = CoefficientTables(job, layout).build_table(30).tolist()
    return masters, coefficients, compute_thresholds(job)[0], job.optimizer


@pytest.mark.parametrize("route", ["prepare", "job"])
@pytest.mark.parametrize(("seed", "excluded_count"), [(1, 300), (3, 70_000)])
def test_excluded_rows_change_no_initial_weight_or_rate(tmp_path, route, seed, excluded_count):
    expected = list_derived_values(write_job(tmp_path / "clean", seed, 0, None))
    assert list_derived_values(write_job(tmp_path / route, seed, excluded_count, route)) == expected


@pytest.mark.parametrize("route", ["prepare", "job"])
def test_job_on_a_format_2_dataset_has_no_new_key(tmp_path, route):
    job_path = write_job(tmp_path / route, 1, 300, route, format_version=2)
    assert load_job(job_path)[0].training_counts is UNSET


def test_edit_at_step_1_is_refused_and_a_later_one_is_accepted(tmp_path):
    job_path = write_job(tmp_path / "job", 1, 300, "job")
    stored = load_job(job_path)[0]
    text = job_path.read_text() + "[[data.exclusions]]\nstart = 0\nstop = 500\n"
    job_path.write_text(text)
    assert "from_step = 1" in find_revision_problem(stored, load_job(job_path)[0], 5)
    assert "training_counts" in find_revision_problem(stored, load_job(job_path)[0], 0)
    job_path.write_text(text + "from_step = 6\n")
    assert find_revision_problem(stored, load_job(job_path)[0], 5) is None


def test_moved_dataset_replaces_the_path_of_the_job_file(tmp_path):
    job_path, options = write_job(tmp_path / "job", 1, 300, "job"), api.RunOptions(until_step=3)
    expected = api.train(job_path, tmp_path / "first", options=options)
    moved = (tmp_path / "job" / "dataset").rename(tmp_path / "moved")
    with pytest.raises(InputError, match="is not a dataset"):
        api.train(job_path, tmp_path / "second", options=options)
    actual = api.train(job_path, tmp_path / "second", options=options, dataset=moved)
    assert actual.chain_hash == expected.chain_hash


def test_decimal_context_of_the_caller_changes_no_hash(tmp_path):
    job_path, options = write_job(tmp_path / "job", 1, 0, None), api.RunOptions(until_step=3)
    job_path.write_text(job_path.read_text() + "[optimizer]\nlearning_rate = 0.00000012345\n")
    expected = api.train(job_path, tmp_path / "first", options=options)
    with decimal.localcontext(
        prec=3, capitals=0, traps=[decimal.Inexact, decimal.InvalidOperation]
    ):
        actual = api.train(job_path, tmp_path / "second", options=options)
    assert actual.chain_hash == expected.chain_hash


def test_samples_accepts_the_keys_of_a_warm_start_of_any_version(tmp_path):
    job_path = write_job(tmp_path / "job", 1, 0, None)
    keys = 'model.warm_start = "bundle"\nmodel.monotonic = { amount = "increasing" }\n'
    job_path.write_text(keys + job_path.read_text())
    assert len(run_command("samples", job_path, "--step", 1).stdout.split()) == 256
