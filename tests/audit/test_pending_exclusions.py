"""`verify --expect` on an unfinished run, whose ledger lacks the exclusions of later steps."""

import json
import shutil

import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.saved_state.bundle import Bundle
from tests.support.audit.rebuild import JOB, build_bundle, build_rows
from tests.support.bundles import forge_job, train_and_export
from tests.support.commands import run_command

EXCLUSION = "[[data.exclusions]]\nstart = 0\nstop = 5\nfrom_step = 3\n"


def export_first_step(directory, exclusion):
    rows = build_rows(0).select(["income", "default"])
    api.prepare(rows, directory / "dataset", label="default")
    (directory / "job.toml").write_text(JOB.replace("steps = 1", "steps = 4") + exclusion)
    return train_and_export(directory / "job.toml", directory, until_step=1).bundle


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    return Bundle(export_first_step(tmp_path_factory.mktemp("pending"), EXCLUSION))


@pytest.mark.parametrize("fields", [{"stop": 4}, {"start": 1}, {"from_step": 2}, {"from_step": 4}])
def test_altered_pending_exclusion_never_passes_the_chain_hash(original, tmp_path, fields):
    bundle, summary = shutil.copytree(original.directory, tmp_path / "copy"), original.summary
    forge_job(bundle, exclusions=(replace(original.job.exclusions[0], **fields),))
    with pytest.raises(InputError, match="also pass the job hash"):
        verify_bundle(bundle, summary.chain_hash)
    with pytest.raises(MismatchError, match="expected hash"):
        verify_bundle(bundle, [summary.chain_hash, summary.job_hash])


def test_job_hash_detects_a_removed_pending_exclusion(original, tmp_path):
    bundle, summary = shutil.copytree(original.directory, tmp_path / "copy"), original.summary
    options = "--expect", summary.chain_hash, "--expect", summary.job_hash
    assert "Exclusions after" not in run_command("verify", bundle, *options).stdout
    for value in (summary.weights_hash, original.compute_hash()):
        assert verify_bundle(bundle, value).job_hash == summary.job_hash
    forge_job(bundle, exclusions=())
    run_command("verify", bundle, *options, exit_code=4)


def test_removing_every_pending_exclusion_gives_the_bundle_of_another_job(original, tmp_path):
    forged = shutil.copytree(original.directory, tmp_path / "copy")
    forge_job(forged, exclusions=())
    other = export_first_step(tmp_path, "")
    assert Bundle(forged).job == Bundle(other).job
    for name in ("ledger.jsonl", "model.safetensors"):
        assert (forged / name).read_bytes() == (other / name).read_bytes()
    verify_bundle(other, original.summary.chain_hash)
    forge_job(other, exclusions=original.job.exclusions)
    with pytest.raises(InputError, match="also pass the job hash"):
        verify_bundle(other, original.summary.chain_hash)


def test_chain_hash_verifies_a_finished_bundle_with_a_later_exclusion(tmp_path):
    job_text = f"{JOB}\n[[data.exclusions]]\nstart = 5\nstop = 9\nfrom_step = 2\n"
    bundle = build_bundle(tmp_path, build_rows(0), job_text, keys=["id"])
    expected = verify_bundle(bundle)
    assert verify_bundle(bundle, expected.chain_hash) == expected
    result = run_command("verify", bundle, "--expect", expected.chain_hash)
    assert "from_step = 2 applies to no step of this job, and is NOT verified" in result.stdout


def test_only_an_unfinished_bundle_may_lack_later_exclusions(original, tmp_path):
    assert "after step 1 are NOT verified" in run_command("verify", original.directory).stdout
    job_text = f"{JOB}\n[[data.exclusions]]\nstart = 5\nstop = 9\n"
    bundle = build_bundle(tmp_path, build_rows(0), job_text, keys=["id"])
    assert "NOT verified either" not in run_command("verify", bundle).stdout


def test_result_names_the_first_step_whose_exclusions_are_unconfirmed(original, tmp_path):
    bundle, summary = shutil.copytree(original.directory, tmp_path / "copy"), original.summary
    for value in (summary.job_hash, original.compute_hash()):
        assert verify_bundle(bundle, [summary.chain_hash, value]).unconfirmed_from_step is None
    forge_job(bundle, exclusions=())
    result = run_command("verify", bundle, "--expect", summary.chain_hash, "--json")
    assert json.loads(result.stdout)["unconfirmed_from_step"] == 2
    assert "exclusions from step 2 on are NOT verified" in result.stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it equals an honest bundle")
def test_the_chain_hash_detects_the_removal_of_every_pending_exclusion(original, tmp_path):
    forge_job(bundle := shutil.copytree(original.directory, tmp_path / "copy"), exclusions=())
    with pytest.raises((InputError, MismatchError)):
        verify_bundle(bundle, original.summary.chain_hash)
