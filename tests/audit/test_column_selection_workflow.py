"""A selection of columns from `init` to the served model, on a table of mostly useless columns."""

import shutil
import tomllib

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.report.page import write_report
from exactring.audit.verify import verify_bundle
from exactring.compat.job_loading import load_job
from exactring.errors import InputError, MismatchError
from exactring.job.hashes import hash_job
from exactring.saved_state.bundle import Bundle
from exactring.scoring.float_export import export_float_model
from tests.support.bundles import forge_job, forge_ledger, train_and_export

pytestmark = pytest.mark.slow


def build_rows(row_count, seed):
    generator = np.random.default_rng(seed)
    columns = {f"X{index:02}": generator.normal(size=row_count) for index in range(90)}
    columns["region"] = generator.choice(["north", "south"], row_count)
    logits = columns["X40"] + 2 * (abs(columns["X70"]) < 0.5) + 2 * (columns["region"] == "north")
    return pa.table(columns | {"default": generator.logistic(size=row_count) < logits - 3})


@pytest.fixture(scope="module")
def selected(tmp_path_factory):
    directory = tmp_path_factory.mktemp("selection")
    api.prepare(build_rows(1500, 0), directory / "dataset", label="default")
    result = api.init(directory / "dataset", directory / "job.toml", trials=9, increasing=["X89"])
    assert hash_job(load_job(directory / "job.toml")[0]) == result.job_hash
    return train_and_export(directory / "job.toml", directory)


def read_columns(job_path):
    return tomllib.loads(job_path.read_text())["model"]["columns"]


def test_init_selects_the_useful_and_the_constrained_columns(selected, tmp_path):
    names = read_columns(selected.job_path)
    assert set(names) >= {"x40", "x70", "x89", "region"} and len(names) <= 13
    assert api.evaluate(selected.bundle, build_rows(5000, 1)).auc > 0.8
    assert verify_bundle(selected.bundle).monotonic == {"x89": "increasing"}
    write_report(selected.bundle, tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert "x70: not constrained" in page and "SelectedColumn" not in page


def test_onnx_equals_predict_whatever_the_omitted_columns_hold(selected, tmp_path):
    onnxruntime, names = pytest.importorskip("onnxruntime"), read_columns(selected.job_path)
    rows, others = build_rows(300, 1), build_rows(300, 2)
    rows = rows.set_column(90, "region", pa.nulls(len(rows), pa.string()))
    export_float_model(selected.bundle, tmp_path / "raw.onnx", has_raw_columns=True)
    inputs = {
        f"column:{name.lower()}": (rows if name.lower() in names else others)[name].to_numpy()
        for name in rows.column_names[:90]
    }
    session = onnxruntime.InferenceSession(tmp_path / "raw.onnx")
    (actual,) = session.run(None, inputs | {"column:region": np.full(len(rows), "", object)})
    expected = api.predict(selected.bundle, rows, allow_unknown=["region"])
    np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-6)


def test_the_ledger_is_the_same_on_other_workers_with_a_crash(selected, tmp_path, monkeypatch):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    (tmp_path / "ring.update").write_text("kill 40")
    status = api.train(selected.job_path, tmp_path / "run", workers=3, threads=1)
    assert (tmp_path / "ring.update.fired").exists()
    assert status.chain_hash == Bundle(selected.bundle).summary.chain_hash


def test_a_warm_start_keeps_the_selection(selected, tmp_path):
    options = api.PrepareOptions(label="default", preprocessing=selected.bundle)
    api.prepare(build_rows(500, 2), tmp_path / "dataset", label=options)
    api.init(tmp_path / "dataset", job_path := tmp_path / "job.toml", warm_start=selected.bundle)
    assert read_columns(job_path) == read_columns(selected.job_path)
    job_path.write_text(job_path.read_text().replace('"x40"', '"X40"'))
    verify_bundle(train_and_export(job_path, tmp_path).bundle)
    job_path.write_text(job_path.read_text().replace('"X40", ', ""))
    with pytest.raises(InputError, match=r"differ in \['x40'\]"):
        api.train(job_path, tmp_path / "other")


def test_a_job_that_claims_another_column_fails(selected, tmp_path):
    bundle = shutil.copytree(selected.bundle, tmp_path / "bundle")
    model = Bundle(bundle).job.model
    columns = [replace(c, column="x41") if c.column == "x40" else c for c in model.columns]
    forge_job(bundle, model=replace(model, columns=tuple(columns)))
    forge_ledger(bundle)
    with pytest.raises(MismatchError, match="is 'x40', not 'x41'"):
        verify_bundle(bundle)
