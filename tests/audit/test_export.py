import shutil

import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.export import export_bundle
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError
from exactring.saved_state import sources
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.chunk_reader import ChunkUnavailableError
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import read_cluster_info
from tests.support.bundles import train_and_export
from tests.support.commands import (
    run_command,
    start_command,
    wait_for_progress,
    write_job_file,
)


def read_reproducible_files(bundle):
    excluded_names = "bundle.json", "events.jsonl", "SHA256SUMS"
    return {
        path.relative_to(bundle): path.read_bytes()
        for path in bundle.rglob("*")
        if path.is_file() and path.name not in excluded_names
    }


@pytest.fixture
def run_directory(loan_run, tmp_path):
    return shutil.copytree(loan_run.run_directory, tmp_path / "run")


def test_another_worker_count_exports_the_same_bytes(loan_run, tmp_path):
    other = train_and_export(loan_run.job_path, tmp_path, worker_count=3, archive_interval=4)
    assert read_reproducible_files(other.bundle) == read_reproducible_files(loan_run.bundle)


def test_existing_data_is_never_overwritten(loan_run, bundle, tmp_path):
    (tmp_path / "file").write_text("kept")
    assert export_bundle(loan_run.run_directory, bundle) == verify_bundle(loan_run.bundle)
    (bundle / "extra").touch()
    for output in (bundle, bundle / "inner", tmp_path, tmp_path / "file", tmp_path / "file" / "a"):
        with pytest.raises(InputError):
            export_bundle(loan_run.run_directory, output)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["copy", "file"]
    assert (tmp_path / "file").read_text() == "kept"
    (bundle / "extra").unlink()
    (tmp_path / "empty").mkdir()
    assert export_bundle(bundle, tmp_path / "empty") == verify_bundle(bundle)


def test_a_damaged_copy_is_replaced_by_another_holder(loan_run, run_directory, tmp_path):
    for path in run_directory.glob("machines/machine-0/checkpoints/*/*.chunks"):
        with path.open("r+b") as file:
            file.write(b"damaged")
    export_bundle(run_directory, tmp_path / "new")
    assert read_reproducible_files(tmp_path / "new") == read_reproducible_files(loan_run.bundle)


@pytest.mark.parametrize("digits", ["8", "4", "48"])
def test_a_lost_archive_is_reported_and_recomputed(
    loan_run, run_directory, tmp_path, caplog, digits
):
    for path in run_directory.glob(f"machines/*/checkpoints/step-00000000[{digits}]/*.chunks"):
        path.unlink()
    assert export_bundle(run_directory, tmp_path / "new").checkpoint_steps == [4, 8, 12]
    assert f"archive of step {digits[0]}" in caplog.text
    assert read_reproducible_files(tmp_path / "new") == read_reproducible_files(loan_run.bundle)


@pytest.mark.parametrize("digits", ["8", "48"])
def test_a_lost_archive_of_the_selected_step_is_recomputed(run_directory, tmp_path, digits):
    export_bundle(run_directory, tmp_path / "expected", step=8)
    for path in run_directory.glob(f"machines/*/checkpoints/step-00000000[{digits}]/*.chunks"):
        path.unlink()
    assert export_bundle(run_directory, tmp_path / "new", step=8).checkpoint_steps == [4, 8]
    actual, expected = (read_reproducible_files(tmp_path / x) for x in ("new", "expected"))
    assert actual == expected


def test_an_archive_that_cannot_be_recomputed_is_an_error(run_directory, tmp_path):
    for path in run_directory.glob("machines/*/checkpoints/step-000000008/*.chunks"):
        path.unlink()
    mirror = HistoryStore(run_directory / "coordinator")
    history = mirror.read_history(is_published=True)
    record = replace(history.record, dataset_path=str(tmp_path / "moved"))
    mirror.store_published(replace(history, record=record))
    result = run_command("export", run_directory, "--output", tmp_path / "new", exit_code=5)
    assert "step 8 is lost" in result.stderr
    assert verify_bundle(tmp_path / "new").checkpoint_steps == [4, 12]
    with pytest.raises(ChunkUnavailableError, match="step 8 is lost"):
        export_bundle(run_directory, tmp_path / "selected", step=8)
    assert not (tmp_path / "selected").exists()


def test_a_lost_head_leaves_no_partial_bundle(run_directory, tmp_path):
    for path in run_directory.glob("machines/*/checkpoints/step-000000012/*.chunks"):
        path.unlink()
    with pytest.raises(ChunkUnavailableError, match="step 12"):
        export_bundle(run_directory, tmp_path / "new")
    assert list(tmp_path.iterdir()) == [run_directory]


@pytest.mark.slow
def test_a_live_run_is_exported_while_it_deletes_old_saves(tmp_path, monkeypatch):
    job, run = write_job_file(tmp_path / "job.toml", steps=1_000_000), tmp_path / "run"
    options = "--workers", 2, "--save-interval", 0.02, "--archive-interval", 25
    with start_command("train", job, "--run-dir", run, *options):
        while wait_for_progress(run).saved_step < 50:
            pass
        url = read_cluster_info(run).url
        results = [export_bundle(run, tmp_path / "a"), export_bundle(url, tmp_path / "b")]

        read_states = sources.ClusterSource.read_states

        def read_after_deletion(source, history, checkpoint):
            if checkpoint not in history.record.archives:
                wait_for_progress(run)
                wait_for_progress(run)
            return read_states(source, history, checkpoint)

        monkeypatch.setattr(sources.ClusterSource, "read_states", read_after_deletion)
        results.append(export_bundle(url, tmp_path / "c"))
        ledger = run_command("ledger", run, "--json").stdout
    assert results[2].step % 25 == 0
    for name, result in zip("abc", results, strict=True):
        assert result.step >= 50
        assert ledger.startswith((tmp_path / name / "ledger.jsonl").read_text())


@pytest.mark.slow
def test_a_url_serves_chunks_and_preprocessing_over_tls(loan_run, dataset, holdout, tmp_path):
    credentials, job, run = tmp_path / "credentials", tmp_path / "job.toml", tmp_path / "run"
    text = loan_run.job_path.read_text().replace("steps = 12", "steps = 1_000_000")
    job.write_text(text.replace("loans.dataset", str(dataset)))
    run_command("credentials", "--output", credentials)
    options = "--credentials", credentials, "--save-interval", 1, "--archive-interval", 100
    with start_command("train", job, "--run-dir", run, *options):
        wait_for_progress(run)
        url = read_cluster_info(run).url
        assert url.startswith("https://")
        exported = export_bundle(url, tmp_path / "new", credentials)
        assert api.evaluate(url, holdout, credentials=credentials).row_count == 3000
    assert verify_bundle(tmp_path / "new") == exported
    assert Bundle(tmp_path / "new").read_lineage() == Bundle(loan_run.bundle).read_lineage() != b""
    assert exported.dataset_hash == verify_bundle(loan_run.bundle).dataset_hash
