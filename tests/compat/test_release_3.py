"""What users of commit 8639098 stored opens, resumes and replays to that commit's results.

Its job has a constraint, a column selection, an input rate and a packed exclusion. Its warm start
has a new key. write_release_3.py made the archive with that commit. Never regenerate it.
"""

import json
from pathlib import Path

import pytest

from exactring import api
from exactring.audit.verify import verify_bundle
from tests.compat.archives import get_hashes
from tests.support.commands import list_events, run_command, run_json_command

RELEASE = "release-3"


def test_the_bundles_verify_and_have_the_new_keys(expected):
    options = ["--expect", expected["bundle"]["bundle_hash"]]
    assert expected["bundle"].items() <= run_json_command("verify", "bundle", *options).items()
    job, warm_job = (json.loads(Path(n, "job.json").read_text()) for n in ("bundle", "warm-bundle"))
    assert job["model"].keys() >= {"monotonic", "columns"}
    assert "input_learning_rate" in job["optimizer"]
    assert "packed_ranges" in job["exclusions"][0]["records"]
    assert warm_job["model"]["parent_weights_hash"] != warm_job["model"]["warm_start_hash"]


@pytest.mark.parametrize(
    ("job", "run"), [pytest.param("job.toml", "run", marks=pytest.mark.slow), ("backup", "new-run")]
)
def test_a_half_finished_run_and_its_backup_resume(expected, job, run):
    """The run has seven machines, and spare copies."""
    options = ["--data", "loans.dataset", "--archive-interval", 4, "--backup", "backup"]
    status = run_json_command("train", job, "--run-dir", run, *options)
    assert get_hashes(status) == get_hashes(expected["finished"])
    steps = [event["step"] for event in list_events(Path(run, "coordinator"), "saved")]
    assert steps == sorted(steps) and steps.count(4) == (run == "run"), "it was recomputed"
    assert set(api.export("backup", "new-bundle").checkpoint_steps) >= {4, 8, 12}
    for name in ("model.safetensors", "ledger.jsonl", "job.json"):
        assert Path("new-bundle", name).read_bytes() == Path("bundle", name).read_bytes()


@pytest.mark.parametrize(
    ("bundle", "source"), [("bundle", "loans.csv"), ("warm-bundle", "week-2.parquet")]
)
def test_rebuild_reproduces_a_dataset(expected, bundle, source):
    result = run_json_command("rebuild", bundle, source, "--output", "rebuilt")
    assert result["dataset_hash"] == verify_bundle(Path(bundle)).dataset_hash


@pytest.mark.slow
def test_a_bundle_with_a_bitmap_of_exclusions_rebuilds_and_replays(expected):
    assert any(Path("bitmap-bundle/preprocessing").glob("excluded-*.bin"))
    run_command("rebuild", "bitmap-bundle", "scattered.parquet", "--output", "rebuilt")
    result = api.replay("bitmap-bundle", "replay", dataset="rebuilt")
    assert (result.verdict, result.chain_hash) == ("complete", expected["bitmap"]["chain_hash"])
