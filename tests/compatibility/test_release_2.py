"""What users of commit 38c67b3 stored opens, resumes and replays to that commit's results.

write_release_2.py made the archive with that commit. Never regenerate it.
"""

import json
import runpy
import shlex
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from exactring import api
from tests.compatibility.archives import extract_archive, get_hashes, read_files
from tests.faults.disks import read_event_log
from tests.support.commands import run_command, run_json_command

# From that commit's README, docs/audit.md and docs/data.md, with the names of the archive's files.
DOCUMENTED_COMMANDS = """
prepare week-2.parquet --label status --positive-label default --key loan_id --output new.dataset
init new.dataset --output new.toml --trials 0
plan new.toml --workers 4
samples job.toml --step 3
samples job.toml --record 47
train job.toml --run-dir run --validate week-2.parquet --threads 1
ledger run --from-step 2 --until-step 9
evaluate run week-2.parquet --by region --step best
predict bundle week-2.parquet --key loan_id --reasons 4 --output reasons.parquet
export-float run --output float.safetensors
replay bundle --run-dir part-2 --from-step 4 --until-step 8 --data loans.dataset
report bundle week-2.parquet --replay part-2 --output report.html --public-key lender.pub
"""


@pytest.fixture
def expected(tmp_path, monkeypatch):
    """Extract the archive into the working directory, and return the release's results."""
    extract_archive("release-2", tmp_path)
    monkeypatch.chdir(tmp_path)
    return json.loads(Path("expected.json").read_text())


def read_hashed_files(dataset):
    files = read_files(dataset)
    return {name: files[name] for name in files if name == "manifest.json" or ".json" not in name}


def test_reader_version_1_reproduces_a_csv_dataset(expected):
    options = [*expected["prepare_options"], "--reader-version", 1, "--footer-rows", 0]
    run_command("prepare", "loans.csv", *options, "--output", "rebuilt")
    assert read_hashed_files("rebuilt") == read_hashed_files("loans.dataset")


def test_rebuild_reproduces_a_dataset_with_stored_preprocessing(expected):
    run_command("rebuild", "warm-bundle", "week-2.parquet", "--output", "rebuilt")
    assert read_hashed_files("rebuilt") == read_hashed_files("week-2.dataset")


@pytest.mark.parametrize("run", ["run", pytest.param("wide-run", marks=pytest.mark.slow)])
def test_a_half_finished_run_resumes_and_exports_the_same_files(expected, run):
    """wide-run has 17 machines, of which 15 are voters."""
    assert run_json_command("status", run)["saved_step"] == 6
    options = ["--workers", 2, "--archive-interval", 4]
    status = run_json_command("train", "job.toml", "--run-dir", run, *options)
    assert get_hashes(status) == get_hashes(expected["finished"])
    events = read_event_log(Path(run, "coordinator"))
    steps = [event["step"] for event in events if event["event"] == "saved"]
    assert steps == sorted(steps), "the run was recomputed, not resumed"
    api.export(run, "new-bundle")
    for name in ("model.safetensors", "ledger.jsonl", "checkpoints/step-000000004/all.chunks"):
        assert Path("new-bundle", name).read_bytes() == Path("bundle", name).read_bytes()


@pytest.mark.slow
@pytest.mark.parametrize(("job", "name"), [("partial-bundle", "finished"), ("warm.toml", "warm")])
def test_training_from_a_bundle_gives_the_same_hashes(expected, job, name):
    options = ["--data", "loans.dataset"] if job == "partial-bundle" else []
    status = run_json_command("train", job, "--run-dir", "new-run", *options)
    assert get_hashes(status) == get_hashes(expected[name])


@pytest.mark.parametrize(
    ("bundle", "run", "dataset", "name"),
    [
        ("bundle", "replay", "loans.dataset", "finished"),
        ("bundle", "partial-replay", "loans.dataset", "finished"),
        ("warm-bundle", "replay", "week-2.dataset", "warm"),
    ],
)
def test_a_bundle_replays(expected, bundle, run, dataset, name):
    result = api.replay(bundle, run, dataset=dataset)
    assert (result.verdict, result.chain_hash) == ("complete", expected[name]["chain_hash"])


def test_a_signed_bundle_verifies(expected):
    options = ["--expect", expected["bundle"]["bundle_hash"], "--public-key", "lender.pub"]
    assert expected["bundle"].items() <= run_json_command("verify", "bundle", *options).items()


def test_scores_and_metrics_are_unchanged(expected):
    scores = pq.read_table("scores.parquet")["probability"].to_pylist()
    assert api.predict("bundle", "week-2.parquet").tolist() == scores
    metrics = run_json_command("evaluate", "bundle", "week-2.parquet", "--weighted")
    assert {name: metrics[name] for name in expected["metrics"]} == pytest.approx(
        expected["metrics"]
    )


@pytest.mark.slow
def test_the_documented_commands_run(expected):
    for line in DOCUMENTED_COMMANDS.strip().splitlines():
        run_command(*shlex.split(line))
    assert expected["finished"]["weights_hash"] in Path("report.html").read_text()


@pytest.mark.slow
def test_the_documented_python_api_example_runs(expected, tmp_path, monkeypatch, capsys):
    Path("empty").mkdir()
    monkeypatch.chdir("empty")
    runpy.run_path(str(tmp_path / "python-api.py"))
    assert capsys.readouterr().out.startswith("finished (2000,)\ncomplete True\n[{'probability'")


@pytest.mark.slow
def test_the_documented_float_model_examples_give_the_same_scores(expected):
    pytest.importorskip("onnxruntime")
    torch = pytest.importorskip("torch")
    shutil.copy("loans.csv", "applications.csv")
    for name in ("model.onnx", "float.safetensors"):
        run_command("export-float", "bundle", "--output", name)
    example = runpy.run_path("audit.py")
    scores = pytest.approx(api.predict("bundle", "loans.csv"), abs=1e-6)
    inputs = (torch.tensor(example["inputs"][name]) for name in ("levels", "categories"))
    assert example["probabilities"].ravel() == scores
    assert example["predict"]("float.safetensors", *inputs).numpy() == scores
