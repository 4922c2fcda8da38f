import shutil

import pyarrow.parquet
import pytest

from exactring.audit.replay import replay_bundle
from exactring.audit.run_settings import load_run_settings
from exactring.audit.verify import verify_bundle
from exactring.cluster.settings import RunOptions
from exactring.compat.dispatch import prepare_dataset
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import PrepareOptions
from exactring.saved_state.bundle import Bundle
from tests.support.bundles import edit_summary, forge_checkpoint, forge_ledger, train_and_export
from tests.support.commands import run_command, run_json_command
from tests.support.replay.replay import write_warm_job


def test_a_replay_is_complete_only_after_its_last_step(bundle, tmp_path):
    first = replay_bundle(bundle, tmp_path / "replay", until_step=5)
    assert (first.verdict, first.complete, first.checked_step_count) == ("partial", False, 5)
    second = run_json_command("replay", bundle, "--run-dir", tmp_path / "replay", "--workers", 3)
    assert (second["verdict"], second["checked_step_count"]) == ("complete", 12)
    assert second["chain_hash"] == Bundle(bundle).summary.chain_hash


def test_an_interval_is_never_reported_as_complete(bundle, tmp_path):
    result = replay_bundle(bundle, tmp_path / "replay", from_step=4)
    assert (result.verdict, result.complete) == ("partial", False)
    assert "steps 5 to 12 of 12" in result.message
    with pytest.raises(InputError, match="another bundle or --from-step"):
        replay_bundle(bundle, tmp_path / "replay")
    with pytest.raises(InputError, match="holds a replay"):
        load_run_settings(bundle, RunOptions(), tmp_path / "replay")


def test_the_original_run_does_not_count_as_a_replay(loan_run):
    with pytest.raises(InputError, match="neither empty nor an earlier replay"):
        replay_bundle(loan_run.bundle, loan_run.run_directory)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"from_step": 3}, r"no checkpoint at step 3; it has steps \[4, 8, 12\]"),
        ({"from_step": 12}, "must be below"),
        ({"until_step": 13}, "past the bundle's last step"),
    ],
)
def test_an_impossible_interval_is_refused(bundle, tmp_path, options, cause):
    with pytest.raises(InputError, match=cause):
        replay_bundle(bundle, tmp_path / "replay", **options)
    assert not (tmp_path / "replay").exists()


@pytest.mark.parametrize("interval_count", [1, 3])
def test_the_first_differing_step_and_tensor_are_named(bundle, tmp_path, interval_count):
    hashes = list(list(Bundle(bundle).read_entries())[6].tensor_hashes)
    hashes[2] = "0" * 8
    forge_ledger(bundle, 6, tensor_hashes=tuple(hashes))
    options = "--run-dir", tmp_path / "replay", "--parallel-intervals", interval_count
    result = run_json_command("replay", bundle, *options, exit_code=4)
    assert (result["verdict"], result["first_differing_step"]) == ("mismatch", 6)
    assert "hidden.1.weight" in result["message"]


@pytest.mark.slow
def test_differing_samples_are_named_on_every_attempt(bundle, tmp_path):
    forge_ledger(bundle, 9, samples_hash="0" * 64)
    for _ in range(2):
        result = replay_bundle(bundle, tmp_path / "replay", from_step=8)
        assert result.message == "step 9 does not match the ledger: the samples differ"


@pytest.mark.slow
def test_forged_moments_fail_the_interval_that_ends_there(bundle, tmp_path):
    forge_checkpoint(bundle, 8, -1)
    verify_bundle(bundle)
    result = replay_bundle(bundle, tmp_path / "replay", from_step=4, until_step=8)
    assert (result.verdict, result.first_differing_step) == ("mismatch", 8)
    assert "moments" in result.message


def test_other_data_is_a_mismatch_and_absent_data_is_bad_input(bundle, holdout, tmp_path):
    prepare_dataset(holdout, tmp_path / "other", PrepareOptions(label="default"))
    with pytest.raises(MismatchError, match="the data differs"):
        replay_bundle(bundle, tmp_path / "replay", dataset=tmp_path / "other")
    edit_summary(bundle, dataset_path=str(tmp_path / "absent"))
    with pytest.raises(InputError, match="--data"):
        replay_bundle(bundle, tmp_path / "replay")


@pytest.mark.slow
def test_training_resumes_from_a_bundle_alone(loan_run, tmp_path):
    stopped = train_and_export(loan_run.job_path, tmp_path / "first", until_step=7)
    shutil.rmtree(stopped.run_directory)
    resumed = train_and_export(stopped.bundle, tmp_path / "second", worker_count=2)
    for name in ("ledger.jsonl", "model.safetensors"):
        assert (resumed.bundle / name).read_bytes() == (loan_run.bundle / name).read_bytes()


@pytest.mark.slow
def test_a_warm_started_bundle_replays_on_its_own(loan_run, holdout, tmp_path):
    dataset = tmp_path / "next.dataset"
    options = "--label", "default", "--preprocessing", loan_run.bundle
    run_command("prepare", holdout, *options, "--output", dataset)
    warm = train_and_export(write_warm_job(loan_run, tmp_path, dataset), tmp_path)
    first_entry = next(Bundle(warm.bundle).read_entries())
    assert first_entry.weights_hash == Bundle(loan_run.bundle).summary.weights_hash
    assert replay_bundle(warm.bundle, tmp_path / "replay").complete
    forge_checkpoint(warm.bundle, 0, -1)
    with pytest.raises(MismatchError, match="moments that are not zero"):
        verify_bundle(warm.bundle)


def test_an_incompatible_warm_start_is_refused(loan_run, dataset, holdout, tmp_path):
    job_path = write_warm_job(loan_run, tmp_path, dataset, "[300, 24]")
    with pytest.raises(InputError, match=r"model\.hidden_sizes is \(300, 24\)"):
        load_run_settings(job_path, RunOptions(), tmp_path / "run")
    table = pyarrow.parquet.read_table(holdout)
    prepare_dataset(table, tmp_path / "refitted", PrepareOptions(label="default"))
    job_path = write_warm_job(loan_run, tmp_path, tmp_path / "refitted")
    with pytest.raises(InputError, match=r"quantiles of 'debt'.*--preprocessing"):
        load_run_settings(job_path, RunOptions(), tmp_path / "run")


@pytest.mark.slow
def test_a_replay_does_not_adopt_the_disks_of_the_original_run(loan_run, tmp_path):
    run_directory = tmp_path / "replay"
    load_run_settings(loan_run.bundle, RunOptions(), run_directory, replay_from_step=0)
    shutil.copytree(loan_run.run_directory / "machines", run_directory / "machines")
    with pytest.raises(InputError, match="data directory belongs to run"):
        replay_bundle(loan_run.bundle, run_directory)
