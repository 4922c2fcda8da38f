"""Every command that reads a model, on one with labels, a fraction and hazards."""

import json
import pickle
import re
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import roc_auc_score

from benchmarks.loan_outcomes import EVENTS, HORIZONS, generate_loans
from exactring import api
from exactring.data.encoding import encode_inputs
from exactring.errors import InputError, MismatchError
from exactring.scoring.float_export import export_float_model
from tests.support.bundles import train_and_export
from tests.support.commands import run_command, run_json_command
from tests.support.dask_clusters import DaskCluster
from tests.support.scoring import use_small_tasks

NAMES = ["fraud", "hardship", "lgd", *(f"{e}_{h}" for h in HORIZONS for e in EVENTS)]
COLUMNS = [f"prediction_{name}" for name in NAMES]
HAZARD_OPTIONS = {"duration": "months", "event": "outcome", "horizons": HORIZONS}
JOB = (
    'numerics_version = 3\nsteps = 400\nglobal_batch_size = 512\ndata.path = "dataset"\n'
    "model.hidden_sizes = [32]\n"
)


def build_model(directory, rows, job=JOB, **fields):
    api.prepare(rows, directory / "dataset", label=api.PrepareOptions(**fields))
    (directory / "job.toml").write_text(job)
    return train_and_export(directory / "job.toml", directory).bundle


@pytest.fixture(scope="module")
def training():
    return generate_loans(60_000, 1)[0]


@pytest.fixture(scope="module")
def bundle(tmp_path_factory, training):
    options = {"label": ["fraud", "hardship"], "fraction_labels": ["lgd"], **HAZARD_OPTIONS}
    return build_model(tmp_path_factory.mktemp("targets"), training, **options)


@pytest.fixture(scope="module")
def rows():
    return generate_loans(6000, 2)[0]


@pytest.fixture(scope="module")
def inputs(tmp_path_factory, rows):
    directory = tmp_path_factory.mktemp("inputs")
    for start in range(0, len(rows), 2000):
        rows[start : start + 2000].to_parquet(directory / f"{start}.parquet", index=False)
    return directory


@pytest.fixture(scope="module")
def predictions(bundle, rows):
    return api.predict(bundle, rows.drop(columns=["fraud", "lgd", "months"]))


def test_mean_incidences_agree_with_lifelines(bundle, training):
    estimates = pytest.importorskip("benchmarks.several_targets").estimate_incidences(training)
    metrics = api.evaluate(bundle, training).targets
    for name, estimate in estimates.items():
        assert metrics[name].observed_rate == pytest.approx(estimate, abs=1e-9)
        assert metrics[name].predicted_rate == pytest.approx(estimate, rel=0.04)
        assert metrics[name].auc > 0.7


def test_predict_writes_each_target_and_its_reasons(bundle, inputs, rows, predictions, tmp_path):
    run_command("predict", bundle, inputs, "--reasons", 2, "--output", tmp_path / "scores.csv")
    table = pyarrow.csv.read_csv(tmp_path / "scores.csv").to_pandas()
    assert [*table] == COLUMNS + [f"reason_{name}_{rank}" for name in NAMES for rank in (1, 2)]
    assert np.array_equal(table[COLUMNS], predictions)
    assert (np.diff(predictions[:, 3:].reshape(-1, 3, 2), axis=1) > 0).all()
    for name, column, is_adverse in (
        ("default_36", "score", rows["score"] < 600),
        ("prepaid_12", "rate", rows["rate"] > 6),
        ("hardship", "dti", rows["dti"] > 55),
    ):
        reasons = table[[f"reason_{name}_1", f"reason_{name}_2"]][is_adverse]
        assert (reasons == column).any(axis=1).mean() > 0.9
    with api.load_model(bundle) as model, pickle.loads(pickle.dumps(model)) as copy:
        assert model.prediction_names == COLUMNS
        assert np.array_equal(copy.predict(rows[:1]), predictions[:1])
        assert model.predict(rows[:0]).shape == (0, len(NAMES))


def test_tasks_on_dask_give_the_results_of_one_pass(bundle, inputs, tmp_path, monkeypatch):
    def collect_results(output, **options):
        api.write_predictions(bundle, inputs, output, reasons=1, **options)
        metrics = api.evaluate(bundle, inputs, by="channel", against=bundle, **options)
        return pq.read_table(output), api.predict(bundle, inputs, **options).tolist(), metrics

    expected = collect_results(tmp_path / "single.parquet")
    use_small_tasks(monkeypatch)
    with DaskCluster(tmp_path, 2) as cluster:
        assert collect_results(tmp_path / "parts.parquet", scheduler=cluster.address) == expected
    for item in expected[2].targets.values():
        assert {difference.difference for difference in item.differences.values()} == {0}
        assert sum(segment.row_count for segment in item.segments) == item.row_count


def test_evaluate_compares_and_gates_each_target(bundle, rows, predictions, tmp_path):
    table = rows.assign(old=rows["lgd"] * 0 + 0.3, own=predictions[:, 3])
    table.to_csv(path := tmp_path / "rows.csv", index=False)
    options = "--against-column", "LGD=old", "--against-column", "default_12=own"
    conditions = "auc>0.55", "lgd.squared_error.high<0", "default_12.auc.difference>=0"
    options += tuple(x for condition in conditions for x in ("--require", condition))
    targets = run_json_command("evaluate", bundle, path, *options)["targets"]
    is_known, losses = rows["hardship"].notna(), rows["lgd"].dropna()
    expected = roc_auc_score(rows["hardship"][is_known], predictions[is_known, 1])
    assert [*targets] == NAMES and targets["hardship"]["auc"] == pytest.approx(expected)
    difference = targets["lgd"]["differences"]["squared_error"]
    assert difference["against"] == pytest.approx(((losses - 0.3) ** 2).mean(), rel=1e-4)
    assert [name for name in NAMES if targets[name]["differences"]] == ["lgd", "default_12"]
    options += "--by", "channel", "--require", "r_squared>0.99"
    result = run_command("evaluate", bundle, path, *options, exit_code=4)
    assert result.stderr.count("fails") == 1 and "for target 'lgd'" in result.stderr
    assert re.search(r"'prepaid_36' +'channel' +'web'", result.stdout)
    with pytest.raises(MismatchError, match=r"'default_36'.*undefined"):
        api.evaluate(bundle, rows[rows["months"] < 30], require="default_36.auc>0")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"require": "default_48.auc>0.5"}, "no target 'default_48'"),
        ({"require": "lgd.auc>0.5"}, "'lgd' has no such metric"),
        ({"against_column": "score"}, "TARGET=COLUMN"),
        ({"against_column": ["lgd=a", "lgd=b"]}, "twice"),
        ({"against_column": {"default_12": "lgd"}}, "needs a probability"),
    ],
)
def test_unusable_comparison_or_condition_is_refused(bundle, rows, options, message):
    with pytest.raises(InputError, match=message):
        api.evaluate(bundle, rows, **options)


def test_models_of_one_target_are_compared_by_name(bundle, training, rows, tmp_path):
    job, paths = JOB.replace("400", "20"), {}
    for name, fields in ("fraud", {"label": "fraud"}), ("lgd", {"fraction_labels": ["lgd"]}):
        (tmp_path / name).mkdir()
        paths[name] = build_model(tmp_path / name, training[["ltv", name]][:9000], job, **fields)
    assert api.predict(paths["lgd"], rows).shape == (len(rows), 1)
    several = api.evaluate(bundle, rows, against=paths["fraud"])
    fraud = api.evaluate(paths["fraud"], rows, against=bundle)
    assert several.targets["fraud"].differences["auc"].against == pytest.approx(fraud.auc)
    assert fraud.differences["auc"].against == pytest.approx(several.targets["fraud"].auc)
    assert api.evaluate(paths["lgd"], rows, against=bundle, require="squared_error.low>0")
    with pytest.raises(InputError, match="none of"):
        api.evaluate(paths["lgd"], rows, against=paths["fraud"])


def test_float_exports_give_the_predictions(bundle, rows, predictions, tmp_path):
    torch, namespace = pytest.importorskip("torch"), {}
    document = (Path(__file__).parents[2] / "docs/reference/float-export.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", document, re.DOTALL)
    exec("".join(block for block in blocks if "torch" in block), namespace)
    table = pa.Table.from_pandas(rows[:500])
    (batch,) = encode_inputs(bundle / "preprocessing", table, dataset_hash=None, with_labels=False)
    for name in "model.onnx", "float.safetensors":
        export_float_model(bundle, tmp_path / name)
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx")
    outputs = session.run(COLUMNS, {"levels": batch.levels, "categories": batch.categories})
    assert abs(np.transpose(outputs) - predictions[:500]).max() < 1e-6
    metadata = json.loads(session.get_modelmeta().custom_metadata_map["exactring"])
    assert metadata["targets"][-1]["horizon"] == 36
    arrays = map(torch.from_numpy, (batch.levels, batch.categories))
    outputs = namespace["predict"](tmp_path / "float.safetensors", *arrays)
    assert abs(outputs.numpy() - predictions[:500]).max() < 1e-6


@pytest.mark.parametrize("has_holdout", [False, True])
def test_report_shows_each_target(bundle, inputs, tmp_path, has_holdout):
    run_command("report", bundle, *[inputs] * has_holdout, "--output", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert all(f"<td>{name}</td>" in page and f"<h3>{name}</h3>" in page for name in NAMES)
    assert ("<h3>channel, lgd</h3>" in page) == has_holdout


def test_validation_selects_the_best_step(bundle, inputs, tmp_path):
    job, run = bundle.with_name("job.toml"), tmp_path / "run"
    result = run_command("train", job, "--run-dir", run, "--validate", inputs, "--until-step", 60)
    metrics = api.evaluate(run, inputs, step="best")
    assert f"step {metrics.step}: log_loss {metrics.log_loss:.5f}" in result.stderr
    run_command("report", run, "--output", tmp_path / "report.html")
    assert "<td>prepaid_24</td>" in (tmp_path / "report.html").read_text()
