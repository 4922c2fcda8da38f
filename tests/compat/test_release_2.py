"""What users of commit 38c67b3 stored opens, resumes and replays to that commit's results.

write_release_2.py made the archive with that commit. Never regenerate it.
"""

import runpy
import shlex
from pathlib import Path

import pytest

from exactring import api
from tests.compat.archives import get_hashes, read_files
from tests.faults.disks import read_event_log
from tests.support.commands import run_command, run_json_command

RELEASE = "release-2"
# From that commit's README, docs/audit.md and docs/data.md, with the names of the archive's files.
# --missing-value is the upgrade step of CHANGELOG.md for a sentinel, which used to be a warning.
DOCUMENTED_COMMANDS = """
prepare week-2.parquet --label status --positive-label default --key loan_id \
    --missing-value score=-999 --output new.dataset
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


def test_a_signed_bundle_verifies(expected):
    options = ["--expect", expected["bundle"]["bundle_hash"], "--public-key", "lender.pub"]
    assert expected["bundle"].items() <= run_json_command("verify", "bundle", *options).items()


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
