"""Monotonic constraints from `init` to the served model, on data that contradicts them."""

import json
import re
import shutil
import tomllib

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.report.page import write_report
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.saved_state.bundle import Bundle
from exactring.scoring.float_export import export_float_model
from tests.support.bundles import forge_job, forge_ledger, train_and_export
from tests.support.commands import run_command

pytestmark = pytest.mark.slow

CONSTRAINTS = {"ltv": "increasing", 'score "a"': "decreasing"}


def build_rows(row_count, seed):
    generator = np.random.default_rng(seed)
    ltv, score, age = generator.normal(size=(3, row_count))
    logits = ltv + 1.5 * np.sin(4 * ltv) - score * (1 + 2 * age) + age**2 - 2
    return pa.table(
        {
            "LTV": pa.array(ltv, mask=generator.random(row_count) < 0.1),
            'Score "A"': score,
            "age": age,
            "region": generator.choice(["north", "south"], row_count),
            "default": generator.random(row_count) < 1 / (1 + np.exp(-logits)),
        }
    )


@pytest.fixture(scope="module")
def constrained(tmp_path_factory):
    directory = tmp_path_factory.mktemp("monotonic")
    api.prepare(build_rows(5000, 0), directory / "dataset", label="default")
    options = "--increasing", "LTV", "--decreasing", 'Score "A"', "--increasing", "ltv"
    job_path = directory / "job.toml"
    run_command("init", directory / "dataset", "--output", job_path, "--trials", 1, *options)
    job_path.write_text(re.sub(r"(?m)^steps = \d+", "steps = 150", job_path.read_text()))
    return train_and_export(job_path, directory, archive_interval=50)


def build_sweep(name):
    """Return 40 rows, each with 400 increasing values in the column name."""
    rows = build_rows(40, 1).take(np.repeat(np.arange(40), 400))
    values = np.tile([-np.inf, *np.linspace(-5, 5, 398), np.inf], 40)
    return rows.set_column(rows.schema.get_field_index(name), name, pa.array(values))


@pytest.mark.parametrize(("name", "sign"), [("LTV", 1), ('Score "A"', -1)])
def test_predict_and_onnx_are_monotonic_in_raw_values(constrained, tmp_path, name, sign):
    onnxruntime, rows = pytest.importorskip("onnxruntime"), build_sweep(name)
    expected = api.predict(constrained.bundle, rows, allow_unknown=[name])
    export_float_model(constrained.bundle, tmp_path / "raw.onnx", has_raw_columns=True)
    inputs = {f"column:{item.lower()}": rows[item].to_numpy() for item in rows.column_names[:3]}
    session = onnxruntime.InferenceSession(tmp_path / "raw.onnx")
    (actual,) = session.run(None, inputs | {"column:region": np.full(len(rows), "", object)})
    for probabilities in (expected, actual):
        changes = sign * np.diff(probabilities.reshape(40, -1))
        assert changes.min() >= 0
        assert changes.sum(axis=1).mean() > 0.2
    rows = rows.set_column(3, "region", pa.nulls(len(rows), pa.string()))
    expected = api.predict(constrained.bundle, rows, allow_unknown=[name, "region"])
    np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-6)


def test_verify_and_the_report_state_the_constraints(constrained, tmp_path):
    assert tomllib.loads(constrained.job_path.read_text())["model"]["monotonic"] == CONSTRAINTS
    assert verify_bundle(constrained.bundle).monotonic == CONSTRAINTS
    assert "proved from the weights" in run_command("verify", constrained.bundle).stdout
    for run in (constrained.bundle, constrained.run_directory):
        write_report(run, tmp_path / "report.html")
        page = (tmp_path / "report.html").read_text()
        assert all(text in page for text in ("ltv: increasing", "age: not constrained"))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"direction": "decreasing"}, "do not prove that column 'ltv' is decreasing"),
        ({"index": 0}, "numeric column 0 is 'age', not 'ltv'"),
        ({"index": 3}, "invalid column indices"),
    ],
)
def test_a_job_that_claims_another_constraint_fails(constrained, tmp_path, fields, message):
    bundle = shutil.copytree(constrained.bundle, tmp_path / "bundle")
    model = Bundle(bundle).job.model
    first, second = model.monotonic
    forge_job(bundle, model=replace(model, monotonic=(replace(first, **fields), second)))
    forge_ledger(bundle)
    with pytest.raises(MismatchError, match=message):
        verify_bundle(bundle)


@pytest.mark.parametrize(("worker_count", "thread_count"), [(2, 2), (5, 1)])
def test_the_ledger_is_the_same_on_other_workers_with_a_crash(
    constrained, tmp_path, monkeypatch, worker_count, thread_count
):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    (tmp_path / "ring.update").write_text("kill 70")
    options = {"workers": worker_count, "threads": thread_count}
    status = api.train(constrained.job_path, tmp_path / "run", **options)
    assert (tmp_path / "ring.update.fired").exists()
    assert status.chain_hash == Bundle(constrained.bundle).summary.chain_hash
    lines = (tmp_path / "run" / "coordinator" / "events.jsonl").read_text().splitlines()
    assert [json.loads(line)["event"] for line in lines].count("generation_started") > 1


def test_a_warm_start_keeps_the_constraints(constrained, tmp_path):
    options = api.PrepareOptions(label="default", preprocessing=constrained.bundle)
    api.prepare(build_rows(500, 2), dataset := tmp_path / "dataset", label=options)
    with pytest.raises(InputError, match="other constraints need a cold start"):
        api.init(dataset, tmp_path / "job.toml", warm_start=constrained.bundle, increasing=["age"])
    api.init(dataset, tmp_path / "job.toml", warm_start=constrained.bundle)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    assert verify_bundle(bundle).monotonic == CONSTRAINTS


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"increasing": ["region"]}, "not one of the numeric columns"),
        ({"increasing": ["age"], "decreasing": ["Age"]}, "both increasing and decreasing"),
        ({"increasing": "age"}, "must not be a single string"),
    ],
)
def test_init_refuses_invalid_constraints(constrained, tmp_path, options, message):
    with pytest.raises(InputError, match=message):
        api.init(constrained.job_path.with_name("dataset"), tmp_path / "job.toml", **options)
