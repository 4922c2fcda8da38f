"""A run keeps the package of its first start, whatever a dataset with the same hash has."""

import shutil
import urllib.request
from contextlib import ExitStack

import pyarrow.parquet
import pytest

from exactring import api
from exactring.audit.verify import verify_bundle
from exactring.cluster.run_reader import open_run
from exactring.datasets.package import SIDECAR_NAMES
from exactring.errors import MismatchError
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import write_checksums
from exactring.storage.commit_record import hash_content
from tests.support.backups import flip_bit, train_job
from tests.support.bundles import convert_to_format_1
from tests.support.cli.job_edits import DATASET_JOB
from tests.support.commands import (
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)

pytestmark = pytest.mark.slow


def prepare_loans(directory, decimal_mark):
    """Both marks give one dataset hash. 85.000 is 85000 with the comma, and 85 with the point."""
    amounts = (f"{20 + i % 80}{'.' * (decimal_mark == ',')}000" for i in range(400))
    rows = (f"{a};{i % 9}{decimal_mark}5;{int(i % 80 < 30)}\n" for i, a in enumerate(amounts))
    (directory / "loans.csv").write_text("amount;rate;default\n" + "".join(rows))
    return api.prepare(directory / "loans.csv", directory / "dataset", label="default").package_hash


def list_sidecars(directory):
    return [directory / name for name in SIDECAR_NAMES if (directory / name).exists()]


def damage_package(directory, bundle):
    """Damage each copy in directory of the files that only the package hash covers."""
    files = bundle / "preprocessing"
    for path in (files / "package.json", *list_sidecars(files)):
        copies = list(directory.rglob(hash_content(path.read_bytes())))
        assert copies
        for copy in copies:
            flip_bit(copy)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package") / "week"
    directory.mkdir()
    package_hash = prepare_loans(directory, ",")
    (directory / "job.toml").write_text(DATASET_JOB)
    (directory / "new.csv").write_text("amount,rate\n85000,3\n")
    options = "--backup", directory / "backup", "--until-step", 6
    train_job(directory / "job.toml", directory / "run", *options)
    api.export(directory / "run", directory / "bundle")
    return directory.rename(directory.with_name("original")), package_hash


@pytest.fixture
def directory(original):
    """It has the path under which the run has recorded its dataset."""
    yield (copy := shutil.copytree(original[0], original[0].with_name("week")))
    shutil.rmtree(copy)


@pytest.fixture
def package_hash(original):
    return original[1]


def test_every_command_shows_the_hash_of_prepare(directory, package_hash):
    for name in ("run", "backup", "bundle"):
        assert run_json_command("status", directory / name)["package_hash"] == package_hash
    verification = run_json_command("verify", directory / "bundle", "--expect", package_hash)
    output = directory / "scores.parquet"
    result = run_json_command(
        "predict", directory / "run", directory / "new.csv", "--output", output
    )
    assert verification["package_hash"] == result["package_hash"] == package_hash
    assert pyarrow.parquet.read_schema(output).metadata[b"package_hash"].decode() == package_hash
    assert (
        hash_content((directory / "bundle/preprocessing/package.json").read_bytes()) == package_hash
    )
    with pytest.raises(MismatchError, match="nor the package hash"):
        verify_bundle(directory / "bundle", prepare_loans(directory, "."))


@pytest.mark.parametrize("source", ["backup", "bundle", "run", "machines"])
def test_resumed_run_keeps_its_package(directory, package_hash, source):
    assert prepare_loans(directory, ".") != package_hash
    is_new = source in ("backup", "bundle")
    if source != "run":
        shutil.rmtree(directory / ("run" if is_new else "run/coordinator"))
    job, backup = directory / (source if is_new else "job.toml"), directory / "next-backup"
    assert train_job(job, directory / "run", "--backup", backup)["package_hash"] == package_hash
    for run in directory / "run", backup:
        assert api.export(run, run.with_suffix(".bundle")).package_hash == package_hash


def test_run_takes_no_package_from_a_shared_backup(directory, package_hash):
    job, options = directory / "job.toml", ("--backup", directory / "backup")
    other_hash = prepare_loans(directory, ".")
    status = train_job(job, directory / "other", *options, "--until-step", 8)
    assert status["package_hash"] == other_hash
    shutil.rmtree(directory / "run/coordinator")
    assert train_job(job, directory / "run", *options)["package_hash"] == package_hash
    assert api.export(directory / "backup", directory / "last").package_hash == package_hash


def test_dataset_without_a_sidecar_starts_no_run_but_continues_one(directory, package_hash):
    (path := list_sidecars(directory / "dataset")[0]).unlink()
    arguments = "train", directory / "job.toml", "--run-dir", directory / "other"
    assert f"{path.name} is missing" in run_command(*arguments, exit_code=2).stderr
    options = "--validate", directory / "loans.csv"
    assert train_job(directory / "job.toml", directory / "run", *options)["saved_step"] == 12
    assert api.export(directory / "run", directory / "last").package_hash == package_hash


@pytest.mark.parametrize("source", ["backup", "run"])
def test_damaged_package_is_taken_only_from_the_original_dataset(directory, package_hash, source):
    run, job = directory / source, directory / ("job.toml" if source == "run" else source)
    run_directory = directory / ("run" if source == "run" else "resumed")
    damage_package(run, directory / "bundle")
    prepare_loans(directory, ".")
    with pytest.raises(MismatchError, match=f"package.json, file {package_hash}, is missing or"):
        api.load_model(run)
    arguments = "train", job, "--run-dir", run_directory, "--threads", 1
    assert package_hash in run_command(*arguments, exit_code=2 if source == "run" else 4).stderr
    prepare_loans(directory, ",")
    assert api.export(run, directory / "first").package_hash == package_hash
    train_job(job, run_directory, "--backup", directory / "backup")
    shutil.rmtree(directory / "dataset")
    assert api.export(run, directory / "second").package_hash == package_hash


def test_coordinator_repairs_its_package_from_the_machines(directory, package_hash):
    with ExitStack() as stack:
        _, url = start_coordinator(stack, directory / "job.toml", directory / "coordinator")
        for name in "ab":
            start_machine(stack, url, directory / name)
        status = wait_for_status(url, lambda item: item.state == "finished")
        prepare_loans(directory, ".")
        damage_package(directory / "coordinator", directory / "bundle")
        assert api.export(url, directory / "last").package_hash == package_hash
        for path, name in {
            f"preprocessing/{package_hash}": "preprocessing/package.json",
            f"distributions/{status.job_hash}": "preprocessing/distributions.json",
            f"lineage/{status.job_hash}": "lineage.json",
        }.items():
            with urllib.request.urlopen(f"{url}/v1/{path}") as response:
                assert response.read() == (directory / "bundle" / name).read_bytes()


def test_bundle_with_another_sidecar_is_refused(directory):
    bundle = directory / "bundle"
    for name in ("package.json", *SIDECAR_NAMES):
        path = bundle / "preprocessing" / name
        original = path.read_bytes() if path.exists() else None
        for content in ({None, (original or b"{}") + b"\n"} - {original}), {original}:
            for item in content:
                path.write_bytes(item) if item else path.unlink()
                write_checksums(bundle)
                for open_bundle in (verify_bundle, api.load_model) if item != original else ():
                    with pytest.raises(MismatchError, match="package"):
                        open_bundle(bundle)


def test_bundle_of_format_1_has_the_hash_of_its_files(directory, package_hash):
    convert_to_format_1(bundle := directory / "bundle")
    assert verify_bundle(bundle, package_hash).package_hash == package_hash
    list_sidecars(bundle / "preprocessing")[0].unlink()
    write_checksums(bundle)
    assert verify_bundle(bundle).package_hash != package_hash


def test_backup_survives_one_damaged_copy_of_each_file_outside_the_dataset_hash(directory):
    shutil.rmtree(directory / "dataset")
    for blob_hash in open_run(directory / "backup").read_history().record.file_hashes:
        flip_bit(directory / "backup/preprocessing" / blob_hash)
    api.export(directory / "backup", directory / "last")
    actual, expected = (Bundle(directory / name) for name in ("last", "bundle"))
    assert actual.read_package() == expected.read_package()
    assert actual.read_lineage() == expected.read_lineage() != b""
