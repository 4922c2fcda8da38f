import json
import re
from pathlib import Path

import numpy as np
import pytest
from safetensors import safe_open

from exactring.data.source import open_source
from exactring.ingest.encoding import encode_inputs
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.float_export import export_float_model
from exactring.scoring.saved_model import load_model, score_batches
from tests.support.bundles import train_and_export

DOCUMENT = Path(__file__).parents[2] / "docs" / "audit.md"
TOLERANCE = 1e-6  # of a probability: the float32 sigmoid


@pytest.fixture
def scored_rows(bundle, holdout):
    source = open_saved_run(bundle)
    model = load_model(source)
    batches = encode_inputs(bundle / "preprocessing", holdout, dataset_hash=None, with_labels=False)
    return list(score_batches(model, batches))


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
    ((batch, expected),) = score_batches(model, [rows])
    actual = run_onnx(tmp_path / "model.onnx", batch)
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
