"""A job with several targets, from `init` to `rebuild`, replay and the next week."""

import itertools
import shutil
import sys
import tomllib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.run_settings import load_job_or_bundle
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter
from exactring.saved_state.bundle import Bundle
from tests.support.bundles import forge_job, forge_ledger, train_and_export
from tests.support.commands import list_events, run_command
from tests.support.guides import run_guide
from tests.support.loan_books import TARGET_NAMES, TARGET_OPTIONS, build_loan_book

pytestmark = pytest.mark.slow

JOB_TEXT = """steps = 120
global_batch_size = 1024
data.path = "dataset"
optimizer.forward_sampling = true
[model]
hidden_sizes = [300]
monotonic = { score = "decreasing", income = "decreasing", rate = "decreasing" }
monotonic_targets = ["late", "Default"]
"""
ROWS = build_loan_book(400, seed=9)


def build_book(seed):
    return build_loan_book(20_000, seed).append_column("id", [np.arange(20_000)])


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    directory = tmp_path_factory.mktemp("targets")
    pq.write_table(build_book(0), directory / "book.parquet")
    erased = [ColumnFilter(column="id", values=["5", "700"])]
    options = api.PrepareOptions(**TARGET_OPTIONS, keys=["id"], excluded_filters=erased)
    api.prepare(directory / "book.parquet", directory / "dataset", label=options)
    (directory / "job.toml").write_text(JOB_TEXT)
    return train_and_export(directory / "job.toml", directory, archive_interval=60)


@pytest.mark.parametrize(
    ("worker_count", "machine_count"), [(8, 4), pytest.param(64, 8, marks=pytest.mark.scale)]
)
def test_the_ledger_is_that_of_one_worker_under_faults(
    parent, tmp_path, monkeypatch, worker_count, machine_count
):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    faults = {"ring.reduce@machine-1.0": "kill 20", "ring.update@machine-2.1": "kill 70"}
    for name, action in faults.items():
        (tmp_path / name).write_text(action)
    layout = {"workers": worker_count, "machines": machine_count, "threads": 1}
    status = api.train(parent.job_path, tmp_path / "run", **layout)
    assert all((tmp_path / f"{name}.fired").exists() for name in faults)
    assert len(list_events(tmp_path / "run" / "coordinator", "generation_started")) > 1
    assert status.chain_hash == Bundle(parent.bundle).summary.chain_hash


def test_rebuild_without_the_erased_rows_and_replay(parent, tmp_path):
    book, kept = build_book(0), np.setdiff1d(np.arange(20_000), [5, 700])
    pq.write_table(book.take(kept), path := tmp_path / "book.parquet")
    result = rebuild_dataset(parent.bundle, path, tmp_path / "dataset")
    assert result.dataset_hash == Bundle(parent.bundle).job.data.dataset_hash
    options = {"dataset": tmp_path / "dataset", "workers": 2, "from_step": 60}
    api.replay(parent.bundle, tmp_path / "replay", **options)

    months = book["months"].to_numpy() + (np.arange(20_000) == 9000)
    edited = book.set_column(book.column_names.index("months"), "months", [months])
    pq.write_table(edited.take(kept), path)
    with pytest.raises(MismatchError, match="months"):
        rebuild_dataset(parent.bundle, path, tmp_path / "edited")


def sweep_column(bundle, name):
    """Return each prediction's changes, by row, as the column rises."""
    rows = ROWS[:30].take(np.repeat(np.arange(30), 200))
    values = pa.array(np.tile(np.linspace(-3, 3, 200), 30))
    rows = rows.set_column(rows.column_names.index(name), name, values)
    predictions = api.predict(bundle, rows, allow_unknown=rows.column_names[:5])
    return dict(zip(TARGET_NAMES, np.diff(predictions.T.reshape(-1, 30, 200)), strict=True))


def test_constraints_hold_for_the_named_targets_and_leave_the_others_free(parent):
    assert verify_bundle(parent.bundle).monotonic_targets == ("default", "late")
    changes = {name: sweep_column(parent.bundle, name) for name in ("score", "income", "rate")}
    for column, target in itertools.product(changes, ["late", *TARGET_NAMES[3::2]]):
        assert changes[column][target].max() <= 0
    assert changes["score"]["default_36"].sum(axis=1).mean() < -0.1
    assert changes["rate"]["prepaid_12"].sum(axis=1).mean() > 0.2
    assert changes["income"]["cured"].sum(axis=1).mean() > 0.2


@pytest.mark.parametrize("names", [("cured", "default", "late"), ("late", "prepaid")])
def test_a_job_that_claims_other_monotonic_targets_fails(parent, tmp_path, names):
    bundle = shutil.copytree(parent.bundle, tmp_path / "bundle")
    forge_job(bundle, model=replace(Bundle(bundle).job.model, monotonic_targets=names))
    forge_ledger(bundle)
    with pytest.raises(MismatchError, match="do not prove that column"):
        verify_bundle(bundle)


def test_init_tunes_all_targets_and_lists_them(parent, tmp_path):
    dataset, path = parent.job_path.parent / "dataset", tmp_path / "job.toml"
    output = run_command("init", dataset, "--output", path, "--trials=2", "--increasing=ltv")
    assert "trial 2: log loss" in output.stderr and "AUC 0.7" in output.stderr
    assert all(f"# target {name!r} (" in path.read_text() for name in TARGET_NAMES)
    table = tomllib.loads(path.read_text())
    assert table["model"]["monotonic_targets"] == ["cured", "default", "late", "lgd"]
    assert load_job_or_bundle(path)[0].numerics_version == 3
    for names, message in (["default", "prepaid"], "only one"), (["default_12"], "neither one"):
        with pytest.raises(InputError, match=message):
            api.init(dataset, tmp_path / "other.toml", increasing=["ltv"], monotonic_targets=names)


def test_init_selects_the_columns_of_every_target(tmp_path):
    generator = np.random.default_rng(0)
    features = generator.normal(size=(60, 1500))
    columns = {f"x{index:02}": values for index, values in enumerate(features)}
    columns["a"] = features[7] + generator.logistic(size=1500) / 2 > 1
    columns["loss"] = pa.array(1 / (1 + np.exp(-features[41])), mask=features[7] < 0.5)
    options = api.PrepareOptions(label="a", fraction_labels=["loss"])
    api.prepare(pa.table(columns), tmp_path / "dataset", label=options)
    api.init(tmp_path / "dataset", tmp_path / "job.toml", trials=2)
    selected = tomllib.loads((tmp_path / "job.toml").read_text())["model"]["columns"]
    assert {"x07", "x41"} <= {*selected} and len(selected) == 16


def start_from(bundle, directory, **options):
    """Return the bundle of a warm start's step 1, whose low rates change no prediction."""
    directory.mkdir()
    book = build_book(1).slice(0, 5000)
    book = book.append_column("fraud", [book["ltv"].to_numpy() > 1.5])
    book = book.set_column(book.column_names.index("late"), "late", book["late"].fill_null(0))
    options = api.PrepareOptions(preprocessing=bundle, **options)
    api.prepare(book, directory / "dataset", label=options)
    api.init(directory / "dataset", path := directory / "job.toml", warm_start=bundle)
    lines = [x for x in path.read_text().splitlines() if not x.startswith(("steps", "warmup"))]
    text = "\n".join(lines).replace("[optimizer]", "[optimizer]\nwarmup_steps = 1000000")
    path.write_text(f"steps = 1\n{text}")
    result = train_and_export(path, directory, worker_count=2).bundle
    verify_bundle(result)
    return result


def test_warm_starts_keep_add_reorder_and_remove_targets(parent, tmp_path):
    expected = api.predict(parent.bundle, ROWS)
    same = start_from(parent.bundle, tmp_path / "same")
    assert not Bundle(same).job.model.parent_targets
    np.testing.assert_allclose(api.predict(same, ROWS), expected, atol=0.002)

    # 219 outputs of 300 weights have two chunks, and the parent's have one.
    horizons = [12, *np.linspace(12.1, 36, 107)]
    options = {"label": ["fraud", "cured", "late"], "fraction_labels": [], "horizons": horizons}
    changed = start_from(parent.bundle, tmp_path / "changed", **TARGET_OPTIONS | options)
    assert Bundle(changed).job.model.parent_targets[:6] == (-1, 1, 0, 3, 4, -1)
    actual = api.predict(changed, ROWS)
    np.testing.assert_allclose(actual[:, 1:5], expected[:, [1, 0, 3, 4]], atol=0.002)
    np.testing.assert_allclose(actual[:, 0], 0.067, atol=0.01)
    api.replay(changed, tmp_path / "replay")

    single = start_from(changed, tmp_path / "single", label="late")
    np.testing.assert_allclose(api.predict(single, ROWS), expected[:, 0], atol=0.002)
    several = start_from(single, tmp_path / "several", label=["fraud", "late"])
    np.testing.assert_allclose(api.predict(several, ROWS)[:, 1], expected[:, 0], atol=0.002)


def test_the_guide_runs(tmp_path):
    run_guide("several-targets.md", tmp_path, Path(sys.executable).parent)
    header = (tmp_path / "predictions.csv").read_text().partition("\n")[0]
    assert header.count("prediction_") == 8 and "prediction_default_24" in header
    assert Bundle(tmp_path / "next.bundle").job.model.parent_targets == (*range(1, 8), -1, -1)
