"""A run keeps its notation and distributions, whatever a dataset with the same hash has."""

import shutil

import pytest

from exactring import api
from exactring.cluster.run_reader import open_run
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.datasets.stored_notation import StoredNotation, encode_notation
from exactring.storage.directories.preprocessing_files import SIDECAR_NAMES
from tests.support.audit.rebuild import JOB, build_rows, write_rows
from tests.support.backups import train_job
from tests.support.cli.job_edits import prepare_customers, write_customer_job
from tests.support.commands import run_command

pytestmark = pytest.mark.slow


def read_sidecars(directory):
    reader = open_run(directory)
    dataset_hash = reader.read_history().job.data.dataset_hash
    return {name: reader.read_sidecar(dataset_hash, kind) for kind, name in SIDECAR_NAMES.items()}


def replace_sidecars(dataset):
    (dataset / "notation.json").write_bytes(encode_notation(StoredNotation(decimal_mark=",")))
    (dataset / "distributions.json").unlink()


@pytest.fixture
def expected_sidecars(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    write_customer_job(tmp_path / "job.toml")
    return {name: (tmp_path / "dataset" / name).read_bytes() for name in SIDECAR_NAMES.values()}


@pytest.mark.parametrize(
    ("source", "run_name"),
    [
        ("backup", "restored"),
        ("bundle", "restored"),
        ("job.toml", "run"),
        ("job.toml", "restored"),
    ],
)
def test_a_resumed_run_keeps_its_sidecars(expected_sidecars, tmp_path, source, run_name):
    options = "--backup", tmp_path / "backup"
    train_job(tmp_path / "job.toml", tmp_path / "run", *options, "--until-step", 6)
    if source == "bundle":
        run_command("export", tmp_path / "run", "--output", tmp_path / "bundle")
    elif (source, run_name) == ("job.toml", "restored"):
        shutil.rmtree((tmp_path / "run").rename(tmp_path / run_name) / "coordinator")
    replace_sidecars(tmp_path / "dataset")
    train_job(tmp_path / source, tmp_path / run_name, *options)
    assert read_sidecars(tmp_path / run_name) == expected_sidecars
    assert read_sidecars(tmp_path / "backup") == expected_sidecars


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no commit record names the sidecars")
def test_a_new_coordinator_without_a_backup_keeps_the_sidecars(expected_sidecars, tmp_path):
    train_job(tmp_path / "job.toml", tmp_path / "run", "--until-step", 6)
    shutil.rmtree(tmp_path / "run/coordinator")
    replace_sidecars(tmp_path / "dataset")
    train_job(tmp_path / "job.toml", tmp_path / "run")
    assert read_sidecars(tmp_path / "run") == expected_sidecars


@pytest.mark.parametrize("damage", ["both copies", "no checksum", "incomplete dataset"])
def test_a_restart_repairs_the_sidecars_from_the_dataset(expected_sidecars, tmp_path, damage):
    for name in expected_sidecars if damage == "incomplete dataset" else ():
        (tmp_path / "dataset" / name).unlink()
    train_job(tmp_path / "job.toml", tmp_path / "run")
    for name, content in expected_sidecars.items():
        (tmp_path / "dataset" / name).write_bytes(content)
    for path in (tmp_path / "run/coordinator/preprocessing").iterdir():
        if path.read_bytes() in expected_sidecars.values():
            path.write_bytes(b"{")
        elif path.suffix == ".sha256" and damage == "no checksum":
            path.unlink()
    train_job(tmp_path / "job.toml", tmp_path / "run")
    assert read_sidecars(tmp_path / "run") == expected_sidecars


def test_an_empty_notation_yields_to_that_of_a_format_2_dataset(tmp_path):
    api.prepare(
        write_rows(tmp_path / "loans.csv", build_rows(0)),
        tmp_path / "dataset",
        label=api.PrepareOptions(label="default", format_version=2),
    )
    (tmp_path / "job.toml").write_text(JOB)
    (tmp_path / "dataset/notation.json").unlink()
    train_job(tmp_path / "job.toml", tmp_path / "run")
    expected = encode_notation(StoredNotation(decimal_mark=","))
    (tmp_path / "dataset/notation.json").write_bytes(expected)
    train_job(tmp_path / "job.toml", tmp_path / "run")
    assert read_sidecars(tmp_path / "run")["notation.json"] == expected


@pytest.mark.parametrize(("source", "run_name"), [("backup", "restored"), ("job.toml", "run")])
@pytest.mark.parametrize("is_flipped", [True, False])
def test_the_dataset_only_repairs_a_notation_without_a_checksum(
    tmp_path, source, run_name, is_flipped
):
    dataset = tmp_path / "dataset"
    api.prepare(write_rows(tmp_path / "loans.csv", build_rows(0)), dataset, label="default")
    (tmp_path / "job.toml").write_text(JOB)
    expected, flipped = (encode_notation(StoredNotation(decimal_mark=mark)) for mark in ",.")
    (tmp_path / "dataset/notation.json").write_bytes(expected)
    train_job(tmp_path / "job.toml", tmp_path / "run", "--backup", tmp_path / "backup")
    for name in "run/coordinator", "backup":
        (path,) = (tmp_path / name / "preprocessing").glob("*.notation")
        path.with_suffix(".notation.sha256").unlink()
        path.write_bytes(flipped if is_flipped else expected)
    if not is_flipped:  # the dataset was prepared again from a file with decimal points
        (tmp_path / "dataset/notation.json").write_bytes(flipped)
        (record,), path = read_dataset_lineage(dataset).sources, dataset / "lineage.json"
        path.write_text(path.read_text().replace(record.sha256, "0" * 64))
    train_job(tmp_path / source, tmp_path / run_name)
    assert read_sidecars(tmp_path / run_name)["notation.json"] == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a missing file")
def test_a_run_keeps_a_validly_empty_notation(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    options = api.PrepareOptions(label="default", format_version=2)
    api.prepare(source, tmp_path / "dataset", label=options)
    (tmp_path / "job.toml").write_text(JOB)
    (tmp_path / "dataset/notation.json").write_bytes(expected := encode_notation(StoredNotation()))
    train_job(tmp_path / "job.toml", tmp_path / "run")
    replace_sidecars(tmp_path / "dataset")
    train_job(tmp_path / "job.toml", tmp_path / "run")
    assert read_sidecars(tmp_path / "run")["notation.json"] == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no commit record names the sidecars")
def test_a_new_coordinator_adopts_no_sidecars_of_another_run(expected_sidecars, tmp_path):
    job, options = tmp_path / "job.toml", ("--backup", tmp_path / "backup")
    train_job(job, tmp_path / "run", *options, "--until-step", 6)
    replace_sidecars(tmp_path / "dataset")
    train_job(job, tmp_path / "other", *options, "--until-step", 2)
    for name, content in expected_sidecars.items():
        (tmp_path / "dataset" / name).write_bytes(content)
    shutil.rmtree(tmp_path / "run/coordinator")
    train_job(job, tmp_path / "run", *options)
    assert read_sidecars(tmp_path / "run") == expected_sidecars
