"""A bundle's lineage, and the dataset that `rebuild` makes from it."""

import json
import shutil

import pyarrow as pa
import pyarrow.csv
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.verify import verify_bundle
from exactring.cluster.client import merge_event_logs
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter
from exactring.saved_state.checksums import write_checksums
from exactring.system.files import hash_file
from tests.support.bundles import train_and_export
from tests.support.commands import run_json_command
from tests.support.loan_runs import build_loans

JOB = 'steps = 2\nglobal_batch_size = 64\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'


def write_partitions(directory, seed):
    for index, servicer in enumerate(("AcmeCorp", "ZenithCorp")):
        rows = build_loans(300, seed + index)
        rows = rows.append_column("id", pa.array(range(7_654_000, 7_654_300)))
        (partition := directory / f"servicer={servicer}").mkdir(parents=True)
        pyarrow.csv.write_csv(rows, partition / "part.csv")
    return directory


def prepare_and_export(directory, seed, job_text, **options):
    sources = write_partitions(directory / "sources", seed)
    filters = [
        ColumnFilter(column="<b>region</b>", values=["region 5"]),
        ColumnFilter(column="id", minimum="7654021", maximum="7654021"),
    ]
    options = api.PrepareOptions(label="default", keys=["id"], excluded_filters=filters, **options)
    dataset_hash = api.prepare(sources, directory / "dataset", label=options).dataset_hash
    (directory / "job.toml").write_text(job_text)
    return train_and_export(directory / "job.toml", directory).bundle, dataset_hash


@pytest.mark.slow
def test_a_warm_started_bundle_names_its_parent_and_rebuilds_without_it(tmp_path):
    parent, parent_dataset_hash = prepare_and_export(tmp_path / "old", 0, JOB)
    job_text = f'{JOB}model.warm_start = "{parent}"\n'
    bundle, dataset_hash = prepare_and_export(tmp_path / "new", 2, job_text, preprocessing=parent)
    text = (bundle / "lineage.json").read_text()
    assert json.loads(text)["parent"]["bundle_hash"] == verify_bundle(parent).bundle_hash
    assert not [key for key in ("Acme", "region 5", "7654021", "values_sha256") if key in text]
    moved = (tmp_path / "old" / "sources").rename(tmp_path / "moved")
    assert rebuild_dataset(parent, moved, tmp_path / "first").dataset_hash == parent_dataset_hash
    shutil.rmtree(tmp_path / "old")
    sources = tmp_path / "new" / "sources"
    assert rebuild_dataset(bundle, sources, tmp_path / "second").dataset_hash == dataset_hash
    (sources / "servicer=AcmeCorp").rename(sources / "servicer=Other")
    with pytest.raises((InputError, MismatchError), match=r"servicer|dataset hash"):
        rebuild_dataset(bundle, sources, tmp_path / "third")


def test_source_files_are_found_by_hash(bundle, holdout, tmp_path):
    source = holdout.with_name("loans.parquet")
    (record,) = json.loads((bundle / "lineage.json").read_text())["dataset"]["sources"]
    assert (record["name"], record["sha256"]) == (str(source), hash_file(source))
    with pytest.raises(MismatchError, match=r"1 of 1 source files are absent.*loans\.parquet"):
        rebuild_dataset(bundle, holdout, tmp_path / "dataset")
    renamed = shutil.copy(source, tmp_path / "renamed.parquet")
    result = run_json_command("rebuild", bundle, holdout, renamed, "--output", tmp_path / "dataset")
    assert result["dataset_hash"] == verify_bundle(bundle).dataset_hash


def test_the_lineage_is_optional_but_must_be_that_of_the_job(bundle, holdout, tmp_path):
    path = bundle / "lineage.json"
    path.write_text(path.read_text().replace(verify_bundle(bundle).dataset_hash, "0" * 64))
    write_checksums(bundle)
    with pytest.raises(MismatchError, match=r"lineage\.json has dataset hash 0000"):
        verify_bundle(bundle)
    path.unlink()
    write_checksums(bundle)
    verify_bundle(bundle)
    with pytest.raises(InputError, match="records no source files"):
        rebuild_dataset(bundle, holdout, tmp_path / "dataset")


@pytest.mark.slow
def test_a_bundle_without_a_reader_version_rebuilds_its_misread_dataset(tmp_path):
    rows = "".join(f"{amount},2024H1,{n % 2}\n" for n, amount in enumerate(["950", "1.200"] * 20))
    (source := tmp_path / "loans.csv").write_text(f"amount,half,default\n{rows}0,Subtotal,0\n")
    dialect = api.Dialect(reader_version=1, footer_rows=0)
    expected = api.prepare(source, tmp_path / "dataset", label="default", dialect=dialect)
    lineage = json.loads((path := tmp_path / "dataset" / "lineage.json").read_text())
    path.write_text(json.dumps(lineage | {"dialect": {"separator": None}}))
    (tmp_path / "dataset" / "checksums.json").unlink()  # that release wrote none
    (tmp_path / "job.toml").write_text(JOB)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").manifest == expected.manifest


def test_event_logs_merge_by_time_without_repeats():
    first, second, third, earlier = (b'{"time":%d}\n' % time for time in (1, 2, 5, 4))
    logs = [first + third, second + b'{"ti\n', first + third + earlier]
    assert merge_event_logs(logs) == first + second + b'{"ti\n' + third + earlier
