"""What holds for the bundles of every release: they train on, replay and score as they did."""

import runpy
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from exactring import api
from tests.compat.archives import get_hashes
from tests.support.commands import run_command, run_json_command

RELEASES = "release-1", "release-2", "release-3", "release-4", "release-5"


@pytest.mark.parametrize(
    "release", [RELEASES[0], *(pytest.param(name, marks=pytest.mark.slow) for name in RELEASES[1:])]
)
@pytest.mark.parametrize(("job", "name"), [("partial-bundle", "finished"), ("warm.toml", "warm")])
def test_training_from_a_bundle_gives_the_same_hashes(expected, job, name):
    options = ["--data", "loans.dataset"] if job == "partial-bundle" else []
    status = run_json_command("train", job, "--run-dir", "new-run", *options)
    assert get_hashes(status) == get_hashes(expected[name])


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize(
    ("bundle", "dataset", "name"),
    [("bundle", "loans.dataset", "finished"), ("warm-bundle", "week-2.dataset", "warm")],
)
def test_a_bundle_replays(expected, bundle, dataset, name):
    result = api.replay(bundle, "replay", dataset=dataset)
    assert (result.verdict, result.chain_hash) == ("complete", expected[name]["chain_hash"])


@pytest.mark.parametrize("release", RELEASES[1:])
def test_a_half_finished_replay_resumes(expected):
    """That of release 2 is one ring, and the later ones have parallel intervals."""
    result = api.replay("bundle", "partial-replay", dataset="loans.dataset")
    assert (result.verdict, result.chain_hash) == ("complete", expected["finished"]["chain_hash"])


@pytest.mark.parametrize("release", RELEASES)
def test_scores_and_metrics_are_unchanged(expected):
    scores = pq.read_table("scores.parquet")["probability"].to_pylist()
    assert api.predict("bundle", "week-2.parquet").tolist() == scores
    metrics = run_json_command("evaluate", "bundle", "week-2.parquet", "--weighted")
    for name, value in expected["metrics"].items():  # logarithms depend on the math library
        assert metrics[name] == (pytest.approx(value) if isinstance(value, float) else value)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("release", "script"),
    [
        ("release-1", Path(__file__).with_name("release-1-audit-examples.txt")),
        ("release-2", "audit.py"),
    ],
)
def test_the_documented_float_model_examples_give_the_same_scores(expected, script):
    """script has the Python examples of that release's docs/audit.md."""
    pytest.importorskip("onnxruntime")
    torch = pytest.importorskip("torch")
    shutil.copy("loans.csv", "applications.csv")
    for name in ("model.onnx", "float.safetensors"):
        run_command("export-float", "bundle", "--output", name)
    example = runpy.run_path(str(script))
    scores = pytest.approx(api.predict("bundle", "loans.csv"), abs=1e-6)
    inputs = (torch.tensor(example["inputs"][name]) for name in ("levels", "categories"))
    assert example["probabilities"].ravel() == scores
    assert example["predict"]("float.safetensors", *inputs).numpy() == scores
