"""A run of an earlier release gets the package of its own stored files."""

from pathlib import Path

import pytest

from exactring import api
from exactring.audit.verify import verify_bundle
from exactring.cluster.client import CoordinatorClient
from exactring.cluster.run_reader import open_run
from exactring.compat.directories.cached_bitmaps import rename_cached_bitmaps
from exactring.datasets.package import hash_package, read_dataset_package
from exactring.errors import InputError, MismatchError
from exactring.saved_state.run_files import RunFiles
from exactring.storage.backups.store import BackupStore
from exactring.storage.blob_store import BlobStore
from exactring.storage.commit_record import hash_content
from tests.support.backups import flip_bit, train_job

RELEASES = [f"release-{number}" for number in range(1, 6)]


@pytest.mark.parametrize("release", RELEASES)
def test_dataset_run_and_bundle_have_one_package_hash(expected):
    package_hash = hash_package(read_dataset_package(Path("loans.dataset")))
    assert verify_bundle(Path("bundle")).package_hash == package_hash
    assert open_run("run").read_status().package_hash == package_hash
    assert api.export("run", "new-bundle").package_hash == package_hash


@pytest.mark.slow
@pytest.mark.parametrize("release", RELEASES[3:])
@pytest.mark.parametrize("notation", [None, b'{"date_orders":{},"decimal_mark":","}\n'])
def test_resumed_run_takes_no_notation_from_the_dataset(expected, notation):
    path = Path("loans.dataset/notation.json")
    path.write_bytes(notation) if notation else path.unlink()
    status = train_job("job.toml", "run", "--validate", "loans.csv")
    assert status["package_hash"] == verify_bundle(Path("bundle")).package_hash
    for path in Path("run/coordinator/preprocessing").glob("*.*"):
        path.unlink()
    assert api.export("run", "new-bundle").package_hash == status["package_hash"]


@pytest.mark.parametrize("release", RELEASES[1:])
def test_dataset_without_its_notation_is_refused(expected):
    Path("loans.dataset/notation.json").unlink()
    with pytest.raises(InputError, match=r"notation\.json is missing"):
        read_dataset_package(Path("loans.dataset"))


@pytest.mark.parametrize("release", RELEASES[4:])
@pytest.mark.parametrize("source", ["backup", "run"])
def test_damaged_sidecar_is_never_exported(expected, source):
    package_hash = open_run(source).read_status().package_hash
    (path,) = Path(source).rglob("*.notation")
    copy_path = path.with_name(hash_content(path.read_bytes()))
    for damaged in (path, copy_path, path.with_suffix(".notation.sha256")):
        flip_bit(damaged, 20)
        assert open_run(source).read_status().package_hash == package_hash
        flip_bit(damaged, 20)
    path.unlink()
    assert api.export(source, "first").package_hash == package_hash
    flip_bit(copy_path)
    with pytest.raises(MismatchError, match="preprocessing is missing or damaged"):
        api.export(source, "second")
    assert source == "run" or "notation" in open_run(source).read_status().backup_error


@pytest.mark.parametrize("release", RELEASES[4:])
def test_cached_bitmap_becomes_a_blob(expected):
    rename_cached_bitmaps(directory := Path("bitmap-run/machines/machine-0"))
    hashes = open_run("bitmap-run").read_history(0).job.list_bitmap_hashes()
    (actual,) = BlobStore(directory / "exclusions").list_intact_hashes()
    assert actual in hashes


@pytest.mark.parametrize("release", RELEASES[4:])
def test_running_coordinator_without_a_package_is_refused_by_its_release(expected):
    record = BackupStore(Path("backup")).read_history().record  # as that coordinator serves it
    with pytest.raises(InputError, match=r"release before 0\.2\.0"):
        RunFiles(CoordinatorClient("http://127.0.0.1:1"), record).read_package()
    with pytest.raises(MismatchError, match="damaged"):
        RunFiles(open_run("backup"), record).read_package()
