import os
import random
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.job.spec import Exclusion, ModelSpec
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import write_checksums
from tests.support.bundles import edit_summary, forge_checkpoint, forge_job, forge_ledger
from tests.support.commands import run_command, run_json_command

CHECKER = Path(__file__).parents[2] / "scripts" / "check_model.py"


def list_files(bundle):
    return sorted(path for path in bundle.rglob("*") if path.is_file())


def flip_bit(path, byte_index):
    content = bytearray(path.read_bytes())
    content[byte_index] ^= 1
    path.write_bytes(content)


def run_checker(bundle, *arguments):
    paths = bundle / "model.safetensors", bundle / "ledger.jsonl"
    command = [sys.executable, "-I", "-S", CHECKER, *paths, *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_every_changed_missing_or_appended_byte_is_caught(bundle):
    generator = random.Random(5)
    for path in list_files(bundle):
        original = path.read_bytes()
        variants = [original[:-1], original + b"\n", b""]
        for index in (0, len(original) - 1, *generator.sample(range(len(original)), 6)):
            changed = original[index] ^ 1 << generator.randrange(8)
            variants.append(original[:index] + bytes([changed]) + original[index + 1 :])
        for variant in variants:
            path.write_bytes(variant)
            with pytest.raises(MismatchError):
                verify_bundle(bundle)
        path.unlink()
        with pytest.raises(MismatchError):
            verify_bundle(bundle)
        path.write_bytes(original)
    assert verify_bundle(bundle).checkpoint_steps == [4, 8, 12]


@pytest.mark.parametrize(
    "create_entry", [Path.touch, os.mkfifo, lambda path: path.symlink_to("absent")]
)
def test_an_extra_entry_is_named(bundle, create_entry):
    create_entry(bundle / "checkpoints" / ".extra")
    with pytest.raises(MismatchError, match=r"\.extra"):
        verify_bundle(bundle)


@pytest.mark.parametrize(
    ("forge", "cause"),
    [
        (lambda b: flip_bit(b / "model.safetensors", -4), "tensors embedding.0 differ"),
        (lambda b: forge_checkpoint(b, 8, 0), "step 8.*tensors hidden.0.weight differ"),
        (lambda b: forge_job(b, seed=4), "step 0 .* the job differs"),
        (lambda b: forge_job(b, exclusions=()), "step 5 .* exclusions differ"),
        (
            lambda b: forge_job(b, exclusions=(Exclusion(start=0, stop=1, from_step=2),)),
            "step 2 .* exclusions differ",
        ),
        (lambda b: flip_bit(b / "preprocessing" / "vocabulary-0.txt", 0), "vocabulary-0"),
        (lambda b: edit_summary(b, weights_hash="0" * 64), "does not end with step 12"),
        (lambda b: edit_summary(b, checkpoints=[]), "must list checkpoints"),
    ],
)
def test_a_forgery_with_new_checksums_is_named(bundle, forge, cause):
    forge(bundle)
    write_checksums(bundle)
    with pytest.raises(MismatchError, match=cause):
        verify_bundle(bundle)


def test_an_edited_entry_names_its_step(bundle):
    path = bundle / "ledger.jsonl"
    lines = path.read_text().splitlines(keepends=True)
    lines[7] = lines[7].replace('"sample_count":256', '"sample_count":255')
    path.write_text("".join(lines))
    assert "breaks at step 7" in run_command("verify", bundle, exit_code=4).stderr
    assert "step 7" in run_checker(bundle).stderr


def test_an_intact_bundle_with_an_unknown_objective_is_no_mismatch(bundle):
    forge_job(bundle, model=replace(Bundle(bundle).job.model, objective="hinge"))
    forge_ledger(bundle)
    assert "model.objective = 'hinge'" in run_command("verify", bundle, exit_code=2).stderr


def test_an_invalid_job_with_a_consistent_chain_is_refused(bundle):
    forge_job(bundle, model=ModelSpec(hidden_sizes=(0,), embedding_sizes=(5,)))
    forge_ledger(bundle)
    with pytest.raises(MismatchError, match="hidden_sizes"):
        verify_bundle(bundle)


def test_only_an_expected_hash_catches_a_rebuilt_chain(bundle):
    original = verify_bundle(bundle)
    for value in (original.weights_hash, original.chain_hash.upper(), original.bundle_hash):
        assert verify_bundle(bundle, value) == original
    forge_ledger(bundle, 3, loss=0.125)
    verify_bundle(bundle)
    for value in (original.chain_hash, original.bundle_hash, ""):
        with pytest.raises(MismatchError, match="expected hash"):
            verify_bundle(bundle, value)


def test_other_directories_and_formats_are_bad_input(bundle, tmp_path):
    with pytest.raises(InputError, match="not a bundle"):
        verify_bundle(tmp_path)
    edit_summary(bundle, format_version=3)
    with pytest.raises(InputError, match="format_version 3"):
        verify_bundle(bundle)


def test_standard_tools_check_a_bundle(bundle):
    summary = Bundle(bundle).summary
    subprocess.run(["sha256sum", "--check", "--strict", "SHA256SUMS"], cwd=bundle, check=True)
    assert summary.weights_hash in run_checker(bundle, summary.chain_hash).stdout
    assert run_checker(bundle, "0" * 64).returncode == 4
    flip_bit(bundle / "model.safetensors", 5000)
    assert run_checker(bundle).returncode == 4


def test_status_and_ledger_accept_a_bundle(loan_run):
    runs = loan_run.bundle, loan_run.run_directory
    exported, stored = (run_json_command("status", run) for run in runs)
    assert exported == stored
    exported, stored = (run_command("ledger", run, "--json").stdout for run in runs)
    assert exported == stored == (loan_run.bundle / "ledger.jsonl").read_text()
