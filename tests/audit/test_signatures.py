"""Signed bundles and replay results, with keys and checks from the `openssl` command."""

import shutil

import pytest

from exactring import api
from exactring.audit.report.page import write_report
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.saved_state.checksums import write_checksums
from exactring.saved_state.signatures import load_fingerprints
from tests.support.audit.signatures import create_key_pair, run_openssl
from tests.support.commands import run_command

pytestmark = pytest.mark.skipif(not shutil.which("openssl"), reason="openssl is not installed")


def verify_with_openssl(path, public_path):
    arguments = "-pubin", "-inkey", public_path, "-rawin", "-in", path, "-sigfile", f"{path}.sig"
    run_openssl("pkeyutl", "-verify", *arguments)


@pytest.fixture
def signed(loan_run, tmp_path):
    """A signed bundle and its signer's public key."""
    private_path, public_path = create_key_pair(tmp_path, "lender")
    api.export(loan_run.run_directory, tmp_path / "signed", signing_key=private_path)
    return tmp_path / "signed", public_path


def test_an_encrypted_key_signs_with_its_passphrase(loan_run, tmp_path, monkeypatch):
    private_path, public_path = create_key_pair(tmp_path, "lender")
    encrypted_path, output = tmp_path / "encrypted.key", tmp_path / "signed"
    options = "-aes256", "-passout", "pass:pässphrase", "-out", encrypted_path
    run_openssl("pkey", "-in", private_path, *options)
    for passphrase, message in (("", "is encrypted; set EXACTRING_"), ("x", "does not decrypt")):
        monkeypatch.setenv("EXACTRING_SIGNING_KEY_PASSPHRASE", passphrase)
        with pytest.raises(InputError, match=message):
            api.export(loan_run.run_directory, output, signing_key=encrypted_path)
    monkeypatch.setenv("EXACTRING_SIGNING_KEY_PASSPHRASE", "pässphrase")
    api.export(loan_run.run_directory, output, signing_key=encrypted_path)
    verify_with_openssl(output / "SHA256SUMS", public_path)


def test_a_signed_bundle_verifies_only_with_its_signers_key(signed, bundle, tmp_path):
    directory, public_path = signed
    verify_with_openssl(directory / "SHA256SUMS", public_path)
    assert "NOT" not in run_command("verify", directory, "--public-key", public_path).stdout
    assert "reasons and events are NOT verified" in run_command("verify", directory).stdout
    other_signers = load_fingerprints([create_key_pair(tmp_path, "other")[1]])
    with pytest.raises(MismatchError, match="is signed by key"):
        verify_bundle(directory, None, other_signers)
    with pytest.raises(MismatchError, match="is not signed"):
        verify_bundle(bundle, None, other_signers)


@pytest.mark.parametrize(
    "removed_names", [[], ["SHA256SUMS.sig"], ["SHA256SUMS.sig", "signer.pem"]]
)
def test_an_edit_with_rebuilt_checksums_is_refused(signed, removed_names):
    directory, public_path = signed
    (directory / "events.jsonl").write_text("")
    for name in removed_names:
        (directory / name).unlink()
    write_checksums(directory)
    with pytest.raises(MismatchError, match=r"SHA256SUMS\.sig|not signed"):
        verify_bundle(directory, None, load_fingerprints([public_path]))


def test_a_damaged_or_stray_signature_is_noticed_without_a_key(signed, bundle):
    for directory in (signed[0], bundle):
        (directory / "SHA256SUMS.sig").write_bytes(bytes(64))
        with pytest.raises(MismatchError, match=r"SHA256SUMS\.sig"):
            verify_bundle(directory)


def test_exporting_a_bundle_keeps_or_replaces_its_signature(signed, tmp_path):
    directory, public_path = signed
    assert {api.export(directory, tmp_path / "kept").signer} == load_fingerprints([public_path])
    private_path, other_path = create_key_pair(tmp_path, "other")
    api.export(directory, tmp_path / "replaced", signing_key=private_path)
    verify_bundle(tmp_path / "replaced", None, load_fingerprints([other_path]))


def test_other_kinds_of_key_are_refused(loan_run, tmp_path):
    private_path, public_path = create_key_pair(tmp_path, "curve448", "ed448")
    for path in (private_path, public_path, tmp_path / "absent"):
        with pytest.raises(InputError, match="--signing-key"):
            api.export(loan_run.run_directory, tmp_path / "bundle", signing_key=path)
        with pytest.raises(InputError, match="--public-key"):
            load_fingerprints([path])


@pytest.mark.slow
def test_the_report_names_the_signer_of_a_replay(signed, tmp_path):
    directory, lender_path = signed
    private_path, auditor_path = create_key_pair(tmp_path, "auditor")
    api.replay(directory, tmp_path / "replay", signing_key=private_path)
    result_path = tmp_path / "replay" / "replay-result.json"
    verify_with_openssl(result_path, auditor_path)

    def render_report(*public_key_paths):
        options = {
            "replay_directories": [tmp_path / "replay"],
            "public_key_paths": public_key_paths,
        }
        write_report(directory, tmp_path / "report.html", **options)
        return (tmp_path / "report.html").read_text()

    (auditor,) = load_fingerprints([auditor_path])
    assert f"{auditor}, which was given" in render_report(lender_path, auditor_path)
    assert f"{auditor}, which was NOT given" in render_report(lender_path)
    result_path.write_text(result_path.read_text().replace("every hash", "each hash"))
    with pytest.raises(MismatchError, match=r"replay-result\.json\.sig"):
        render_report(lender_path)
