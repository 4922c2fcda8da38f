"""What users of commit 2dec89c stored opens, resumes and replays to that commit's results.

write_fixtures.py made the archive with that commit. Never regenerate it.
"""

import json
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.data.encoding import encode_inputs
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.job.spec import SyntheticSpec
from tests.compatibility.archives import extract_archive, get_hashes, read_files
from tests.support.commands import run_command, run_json_command


@pytest.fixture
def expected(tmp_path, monkeypatch):
    """Extract the archive into the working directory, and return the release's results."""
    extract_archive("release-1", tmp_path)
    monkeypatch.chdir(tmp_path)
    return json.loads(Path("expected.json").read_text())


def test_format_version_1_reproduces_a_csv_dataset(expected):
    options = [*expected["prepare_options"], "--format-version", 1]
    run_command("prepare", "loans.csv", *options, "--output", "rebuilt")
    assert read_files("rebuilt") == read_files("loans.dataset")


def test_stored_preprocessing_reproduces_a_parquet_dataset(expected):
    run_command("prepare", "week-2.parquet", *expected["warm_options"], "--output", "rebuilt")
    assert read_files("rebuilt") == read_files("week-2.dataset")


def test_a_half_finished_run_resumes_and_exports_the_same_model(expected):
    assert run_json_command("status", "run")["saved_step"] == 6
    status = run_json_command("train", "job.toml", "--run-dir", "run", "--workers", 2)
    assert get_hashes(status) == get_hashes(expected["finished"])
    api.export("run", "new-bundle")
    old, new = (Path(name, "model.safetensors") for name in ("bundle", "new-bundle"))
    assert new.read_bytes() == old.read_bytes()


@pytest.mark.slow
def test_a_run_whose_record_has_17_members_resumes(expected, tmp_path):
    """From `train job.toml --workers 17 --machines 17 --min-workers 17 --until-step 6`."""
    extract_archive("release-1-wide-run", tmp_path)
    assert run_json_command("status", "wide-run")["saved_step"] == 6
    status = run_json_command("train", "job.toml", "--run-dir", "wide-run", "--workers", 2)
    assert get_hashes(status) == get_hashes(expected["finished"])


@pytest.mark.parametrize(("job", "name"), [("partial-bundle", "finished"), ("warm.toml", "warm")])
def test_training_from_a_bundle_gives_the_same_hashes(expected, job, name):
    options = ["--data", "loans.dataset"] if job == "partial-bundle" else []
    status = run_json_command("train", job, "--run-dir", "new-run", *options)
    assert get_hashes(status) == get_hashes(expected[name])


@pytest.mark.parametrize(
    ("bundle", "dataset", "name"),
    [("bundle", "loans.dataset", "finished"), ("warm-bundle", "week-2.dataset", "warm")],
)
def test_a_bundle_replays(expected, bundle, dataset, name):
    result = api.replay(bundle, "replay", dataset=dataset)
    assert (result.verdict, result.chain_hash) == ("complete", expected[name]["chain_hash"])


def test_scores_and_metrics_are_unchanged(expected):
    scores = pq.read_table("scores.parquet")["probability"].to_pylist()
    assert api.predict("bundle", "week-2.parquet").tolist() == scores
    metrics = run_json_command("evaluate", "bundle", "week-2.parquet", "--weighted")
    for name, value in expected["metrics"].items():  # logarithms depend on the math library
        assert metrics[name] == (pytest.approx(value) if isinstance(value, float) else value)


def test_the_documented_import_of_encode_inputs_works(expected):
    directory = Path("bundle/preprocessing")
    batches = encode_inputs(directory, "loans.csv", dataset_hash=None, with_labels=False)
    assert sum(len(batch.levels) for batch in batches) == 400


def test_the_documented_import_of_write_synthetic_loans_works(tmp_path):
    write_synthetic_loans(tmp_path / "loans.parquet", SyntheticSpec(record_count=100), 10, 30)
    assert pq.read_table(tmp_path / "loans.parquet").num_rows == 20
