import json
import re
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from safetensors import safe_open

from exactring import api
from exactring.data.encoding import encode_inputs
from exactring.datasets.source import open_source
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.float_export import export_float_model
from exactring.scoring.saved_model import Scorer, load_model
from tests.support.bundles import train_and_export
from tests.support.commands import run_command
from tests.support.loan_runs import build_loans

DOCUMENT = Path(__file__).parents[2] / "docs" / "reference" / "float-export.md"
TOLERANCE = 1e-6  # of a probability: the float32 sigmoid


@pytest.fixture
def scored_rows(bundle, holdout):
    source = open_saved_run(bundle)
    model = load_model(source)
    batches = encode_inputs(bundle / "preprocessing", holdout, dataset_hash=None, with_labels=False)
    return [(batch, Scorer(model, 1).score_batch(batch)) for batch in batches]


def run_onnx(path, batch):
    session = pytest.importorskip("onnxruntime").InferenceSession(path)
    inputs = {item.name: getattr(batch, item.name) for item in session.get_inputs()}
    return session.run(["probability"], inputs)[0]


def test_onnx_runtime_reproduces_the_probabilities(bundle, scored_rows, tmp_path):
    onnx = pytest.importorskip("onnx")
    export_float_model(bundle, tmp_path / "model.onnx")
    onnx.checker.check_model(tmp_path / "model.onnx", full_check=True)
    (metadata,) = onnx.load(tmp_path / "model.onnx").metadata_props
    assert json.loads(metadata.value)["weights_hash"] == Bundle(bundle).summary.weights_hash
    for batch, expected in scored_rows:
        actual = run_onnx(tmp_path / "model.onnx", batch)
        np.testing.assert_allclose(actual, expected, rtol=0, atol=TOLERANCE)


@pytest.mark.slow
@pytest.mark.parametrize(("numeric_count", "cardinalities"), [(0, [9, 70_000]), (5, [])])
def test_onnx_with_one_kind_of_column(tmp_path, numeric_count, cardinalities):
    pytest.importorskip("onnx")
    (tmp_path / "job.toml").write_text(
        "steps = 3\nglobal_batch_size = 64\n[model]\nhidden_sizes = [1, 9]\n[data.synthetic]\n"
        f"record_count = 500\nnumeric_column_count = {numeric_count}\n"
        f"categorical_cardinalities = {cardinalities}\n"
    )
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    export_float_model(bundle, tmp_path / "model.onnx")
    model = load_model(open_saved_run(bundle))
    rows = open_source(model.job, None).read_batch(np.arange(500))
    expected, actual = Scorer(model, 1).score_batch(rows), run_onnx(tmp_path / "model.onnx", rows)
    np.testing.assert_allclose(actual, expected, rtol=0, atol=TOLERANCE)


def test_the_documented_pytorch_code_reproduces_the_probabilities(bundle, scored_rows, tmp_path):
    torch = pytest.importorskip("torch")
    path = tmp_path / "float.safetensors"
    assert export_float_model(bundle, path) == export_float_model(bundle, path)
    with safe_open(path, "np") as file:
        metadata = json.loads(file.metadata()["exactring"])
    assert metadata["weights_hash"] == Bundle(bundle).summary.weights_hash
    example = {}
    exec(re.search(r"```python\n(import json\n.*?)```", DOCUMENT.read_text(), re.S)[1], example)
    for batch, expected in scored_rows:
        actual = example["predict"](
            path, torch.tensor(batch.levels), torch.tensor(batch.categories)
        )
        np.testing.assert_allclose(actual, expected, rtol=0, atol=TOLERANCE)


@pytest.mark.slow
@pytest.mark.parametrize("version", [1, 2])
def test_the_documented_code_scores_raw_columns_like_predict(tmp_path, version):
    onnx = pytest.importorskip("onnx")
    pytest.importorskip("onnxruntime")
    rows, days = build_loans(2000, 0), np.arange(2000, dtype=np.int32) + 17_000
    rows = rows.append_column("Levels", pa.array([-999, 1, 2, 3] * 500))
    rows = rows.append_column("opened", pa.array(days, pa.date32()))
    rows = rows.append_column("constant", pa.array([5] * 2000))
    options = api.PrepareOptions(label="default", missing_values=["-999"], format_version=version)
    api.prepare(rows[:1000], tmp_path / "dataset", label=options)
    (tmp_path / "job.toml").write_text(
        f'numerics_version = {version}\nsteps = 5\nglobal_batch_size = 64\ndata.path = "dataset"\n'
        "model.hidden_sizes = [16]\n"
    )
    bundle, path = train_and_export(tmp_path / "job.toml", tmp_path).bundle, tmp_path / "raw.onnx"
    run_command("export-float", bundle, "--output", path, "--raw-columns")
    onnx.checker.check_model(path, full_check=True)
    regions = [None, "NA", "-999", "new", *rows["<b>region</b>"].to_pylist()[4:]]
    rows = rows.set_column(2, "<b>region</b>", pa.array(regions))
    blocks = re.findall(r"```python\n(.*?)```", DOCUMENT.read_text(), re.DOTALL)
    exec(next(block for block in blocks if "def score_columns" in block), namespace := {})
    if version == 1:
        namespace["hash_key"] = lambda _, key: key or ""
    numbers = {n.lower(): rows[n].to_numpy() for n in ("income", "debt", "Levels", "constant")}
    actual = namespace["score_columns"](
        path, numbers | {"opened": days}, {"<b>region</b>": regions}
    )
    np.testing.assert_allclose(actual, api.predict(bundle, rows), rtol=0, atol=TOLERANCE)


def test_code_for_format_1_cannot_read_level_tables_wrongly(tmp_path):
    path = tmp_path / "float.safetensors"
    for name, expected_layer in (("loans", "output"), ("version-2", "logit")):
        export_float_model(Path(__file__).parents[1] / "audit" / "golden" / name / "bundle", path)
        with safe_open(path, "np") as file:
            names = {"output.weight", "logit.weight"} & set(file.keys())
        assert names == {f"{expected_layer}.weight"}
