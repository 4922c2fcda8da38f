"""What users of commit 2dec89c stored opens, resumes and replays to that commit's results.

write_fixtures.py made the archive with that commit. Never regenerate it.
"""

from pathlib import Path

import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.data.encoding import encode_inputs
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.job.spec import SyntheticSpec
from tests.compat.archives import extract_archive, get_hashes, read_files
from tests.support.commands import run_command, run_json_command

RELEASE = "release-1"
# From that commit's README, docs/audit.md and docs/data.md, with the names of the archive's files.
# --missing-value is the upgrade step of CHANGELOG.md for a sentinel, which used to be a warning.
# So is --lift-exclusion for a bundle that lacks the values of its exclusions.
DOCUMENTED_COMMANDS = """
prepare loans.csv --label status --positive-label default --key loan_id --categorical zip \
    --missing-value score=-999 --output a
prepare week-2.parquet --label status --positive-label default --preprocessing bundle --output b \
    --lift-exclusion *
samples job.toml --step 3
samples job.toml --record 47
train job.toml --run-dir run --workers 2 --validate week-2.parquet
ledger run --json
evaluate run week-2.parquet
predict run loans.csv --output scores.csv
export run --output new-bundle
verify new-bundle --expect {chain_hash}
replay new-bundle --run-dir replay --data loans.dataset --workers 2
report new-bundle week-2.parquet --replay replay --output report.html
"""


def test_format_version_1_reproduces_a_csv_dataset(expected):
    options = [*expected["prepare_options"], "--format-version", 1]
    run_command("prepare", "loans.csv", *options, "--output", "rebuilt")
    assert read_files("rebuilt") == read_files("loans.dataset")


def test_stored_preprocessing_reproduces_a_parquet_dataset(expected):
    options = [*expected["warm_options"], "--reader-version", 1]
    run_command("prepare", "week-2.parquet", *options, "--output", "rebuilt")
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


@pytest.mark.slow
def test_the_documented_commands_run(expected):
    for line in DOCUMENTED_COMMANDS.format(**expected["finished"]).strip().splitlines():
        run_command(*line.split())
    assert "all 12 steps replayed" in Path("report.html").read_text()


def test_the_documented_import_of_encode_inputs_works(expected):
    directory = Path("bundle/preprocessing")
    batches = encode_inputs(directory, "loans.csv", dataset_hash=None, with_labels=False)
    assert sum(len(batch.levels) for batch in batches) == 400


def test_the_documented_import_of_write_synthetic_loans_works(tmp_path):
    write_synthetic_loans(tmp_path / "loans.parquet", SyntheticSpec(record_count=100), 10, 30)
    assert pq.read_table(tmp_path / "loans.parquet").num_rows == 20
