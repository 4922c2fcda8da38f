"""`rebuild` accepts every honest bundle, and checks or names each claim of a lineage."""

import gzip
import itertools
import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import (
    JOB,
    ROW_COUNT,
    build_bundle,
    build_options,
    build_rows,
    claim_exclusions,
    define_format_fixture,
    delete_record,
    edit_lineage,
    write_rows,
)
from tests.support.bundles import convert_to_format_1
from tests.support.commands import run_command

format_version = define_format_fixture(3, 4)
JOB_EXCLUSION = '[[data.exclusions]]\ncolumn = "id"\nvalues = ["L150"]\n'
SERVICERS = "Acme", "Birch", "Cedar"


def get_partition(sources, month, servicer):
    return sources / f"month=2024-0{month}" / f"servicer={servicer}" / "part.csv"


@pytest.fixture(scope="module")
def partitioned_run(tmp_path_factory, format_version):
    """Months 2 and 3 of three, without servicer Birch and one loan of month 3 at Cedar."""
    directory = tmp_path_factory.mktemp("partitioned")
    for number, location in enumerate(itertools.product((1, 2, 3), SERVICERS)):
        write_rows(get_partition(directory / "loans", *location), build_rows(number))
    inputs = [directory / "loans" / f"month=2024-0{month}" for month in (2, 3)]
    filters = [
        ColumnFilter(column="servicer", values=["Birch"]),
        ColumnFilter(column="id", values=["L325", "L-absent"]),
    ]
    build_bundle(directory, inputs, JOB + JOB_EXCLUSION, keys=["id"], excluded_filters=filters)
    return directory


@pytest.fixture
def sources(partitioned_run, tmp_path):
    return shutil.copytree(partitioned_run / "loans", tmp_path / "loans")


@pytest.fixture
def partitioned_bundle(partitioned_run, tmp_path):
    return shutil.copytree(partitioned_run / "bundle", tmp_path / "bundle")


def test_unchanged_files_prove_all_claims(partitioned_bundle, sources, tmp_path):
    shutil.copy(get_partition(sources, 2, "Acme"), get_partition(sources, 1, "Acme"))
    (other := get_partition(sources, 3, "Able")).parent.mkdir()
    shutil.copy(get_partition(sources, 3, "Cedar"), other)
    result = rebuild_dataset(partitioned_bundle, sources, tmp_path / "rebuilt")
    assert (result.unmatched_sources, result.warnings) == ([], [])


@pytest.mark.parametrize("keeps_headers", [False, True])
def test_deleted_records_and_partitions_are_accepted_and_named(
    partitioned_bundle, sources, tmp_path, keeps_headers
):
    for month in (2, 3):
        path = write_rows(get_partition(sources, month, "Birch"), build_rows(0).slice(0, 0))
        if not keeps_headers:
            shutil.rmtree(path.parent)
    delete_record(get_partition(sources, 3, "Cedar"), "L325")
    result = run_command(
        "rebuild", partitioned_bundle, sources, "--output", tmp_path / "a", "--json"
    )
    assert len(json.loads(result.stdout)["unmatched_sources"]) == 3
    assert result.stderr.count("no input has SHA-256") == 3
    with pytest.raises(InputError, match="loans"):  # an occupied output is not a mismatch
        rebuild_dataset(partitioned_bundle, sources, sources)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_file_without_excluded_records_must_have_its_hash(
    partitioned_bundle, sources, tmp_path, is_deleted
):
    shutil.rmtree(sources / "month=2024-01")
    path = get_partition(sources, 2, "Cedar")
    path.write_text(path.read_text().replace("none", "altered"))  # the dataset omits this column
    if is_deleted:
        path.unlink()
    with pytest.raises(MismatchError, match="1 of 6 source files are absent or altered"):
        rebuild_dataset(partitioned_bundle, sources, tmp_path / "rebuilt")
    assert not (tmp_path / "rebuilt").exists()


@pytest.mark.parametrize(
    "claim",
    [
        ColumnFilter(column="id", values=["L130"]),
        ColumnFilter(column="servicer", values=["Acme"]),
        ColumnFilter(column="income", minimum="800"),
    ],
)
def test_an_erasure_that_never_happened_is_refused(partitioned_bundle, sources, tmp_path, claim):
    options = build_options(keys=["id"], excluded_filters=[claim])
    api.prepare(sources, tmp_path / "erased", label=options)
    exclusions = json.loads((tmp_path / "erased" / "exclusions.json").read_text())
    claim_exclusions(partitioned_bundle, exclusions, tmp_path / "erased")
    with pytest.raises(MismatchError, match=f"column '{claim.column}' that selects record"):
        rebuild_dataset(partitioned_bundle, sources, tmp_path / "rebuilt")
    assert not (tmp_path / "rebuilt").exists()


@pytest.mark.parametrize("rows", [[0, 5], [39, 80], [230, 241]])
def test_claimed_rows_must_be_excluded(partitioned_bundle, sources, tmp_path, rows):
    def claim_rows(rows):
        edit_lineage(
            partitioned_bundle, lambda x: x["dataset"]["options"].update(excluded_rows=[rows])
        )

    claim_rows([40, 80])  # those of servicer Birch
    verify_bundle(partitioned_bundle)
    claim_rows(rows)
    with pytest.raises(MismatchError, match="excluded_rows"):
        verify_bundle(partitioned_bundle)
    with pytest.raises(MismatchError, match="excluded_rows"):
        rebuild_dataset(partitioned_bundle, sources, tmp_path / "rebuilt")


def test_an_exclusion_without_stored_values_is_named(partitioned_bundle, sources, tmp_path):
    claim = {"column": "note", "value_count": 7}
    edit_lineage(
        partitioned_bundle, lambda x: x["dataset"]["options"]["excluded_filters"].append(claim)
    )
    (warning,) = rebuild_dataset(partitioned_bundle, sources, tmp_path / "rebuilt").warnings
    assert "column 'note' were not checked" in warning


def test_an_exclusion_by_a_frame_index_rebuilds(tmp_path, format_version):
    metadata = {"pandas": json.dumps({"index_columns": ["id"], "columns": []})}
    source = tmp_path / "loans.parquet"
    pyarrow.parquet.write_table(build_rows(0).replace_schema_metadata(metadata), source)
    filters, dialect = (
        [ColumnFilter(column="id", values=["L7"])],
        api.Dialect(reader_version=3 if format_version == 3 else 5),
    )
    bundle = build_bundle(tmp_path, source, dialect=dialect, excluded_filters=filters)
    result = rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    assert result.dataset_hash == verify_bundle(bundle).dataset_hash


@pytest.mark.parametrize(
    ("categorical", "expected"), [([], ["income"]), (["id"], ["income", "id"])]
)
def test_an_exclusion_does_not_make_a_frame_index_a_feature(tmp_path, categorical, expected):
    metadata = {"pandas": json.dumps({"index_columns": ["id"], "columns": []})}
    filters = [ColumnFilter(column="id", values=["L7"])]
    options = api.PrepareOptions(
        label="default", ignore=["note"], categorical=categorical, excluded_filters=filters
    )
    rows = build_rows(0).replace_schema_metadata(metadata)
    manifest = api.prepare(rows, tmp_path / "dataset", label=options).manifest
    assert manifest.preprocessing.list_feature_names() == expected
    assert manifest.excluded_ranges == ((7, 8),)


def test_numpy_options_rebuild_also_as_earlier_releases_stored_them(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    numbers = {"weight_scale": np.float32(0.002), "min_category_count": np.int64(1)}
    dialect = api.Dialect(header_rows=np.int64(1))
    rows = [(np.int64(3), np.int64(5))]
    bundle = build_bundle(
        tmp_path, source, dialect=dialect, weight="income", excluded_rows=rows, **numbers
    )
    expected = verify_bundle(bundle).dataset_hash
    assert rebuild_dataset(bundle, source, tmp_path / "first").dataset_hash == expected
    texts = {name: str(value) for name, value in numbers.items()} | {"excluded_rows": [["3", "5"]]}
    edit_lineage(bundle, lambda lineage: lineage["dataset"]["options"].update(texts))
    assert rebuild_dataset(bundle, source, tmp_path / "second").dataset_hash == expected


def test_a_source_is_found_under_any_name(tmp_path):
    content = write_rows(tmp_path / "plain.csv", build_rows(0)).read_bytes()
    (archive := tmp_path / "archive").mkdir()
    (source := archive / "loans.csv.gz").write_bytes(gzip.compress(content))
    (extra := archive / "notes.json").write_text("{}")
    bundle = build_bundle(tmp_path, source, keys=["id"])
    expected = verify_bundle(bundle).dataset_hash
    for name in (
        "loans.csv.gz.2027-01",
        "loans.txt",
        "loans.parquet",
        "loans.tmp.csv.gz",
        "loans.json",
    ):
        source = source.rename(archive / name)
        for index, inputs in enumerate(([extra, source], archive)):
            output_directory = tmp_path / f"{name}-{index}"
            assert rebuild_dataset(bundle, inputs, output_directory).dataset_hash == expected


@pytest.mark.parametrize("copy_name", ["a.csv.bak", "a-copy.csv"])
def test_an_unedited_copy_does_not_hide_the_edited_file(tmp_path, copy_name, format_version):
    sources = tmp_path / "sources"
    paths = [write_rows(sources / f"{name}.csv", build_rows(i)) for i, name in enumerate("ab")]
    bundle = build_bundle(tmp_path, sources, keys=["id"], excluded_rows=[(5, 6), (45, 46)])
    shutil.copy(paths[0], sources / copy_name)
    for path, key in zip(paths, ("L5", "L45"), strict=True):
        delete_record(path, key)
    result = rebuild_dataset(bundle, sources, tmp_path / "rebuilt")
    assert result.dataset_hash == verify_bundle(bundle).dataset_hash
    assert len(result.unmatched_sources) == (2 if format_version == 3 else 1)  # 4 reads the copy


def test_a_drift_that_prepare_accepted_is_not_refused(tmp_path, monkeypatch):
    rows, first = build_rows(0), tmp_path / "first"
    api.prepare(rows, first, label=build_options(ignore=["id", "note"]))
    incomes = [9999] * 12 + rows["income"].to_pylist() * 50
    rows = pa.concat_tables([rows] * 51)[: len(incomes)].set_column(1, "income", [incomes])
    source = write_rows(tmp_path / "loans.csv", rows)
    with monkeypatch.context() as patch:  # a release without this check and distributions.json
        patch.setattr(DriftCheck, "_find_new_sentinels", lambda _: ())
        bundle = build_bundle(tmp_path, source, preprocessing=first)
    (bundle / "preprocessing" / "distributions.json").unlink()
    convert_to_format_1(bundle)
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []


@pytest.mark.parametrize("deleted_indices", [[3], [1, 3, 20]])
def test_deleted_rows_are_reported_by_their_count(tmp_path, deleted_indices):
    rows = build_rows(0)
    labels = [None if index == 20 else index % 2 for index in range(ROW_COUNT)]
    source = write_rows(tmp_path / "loans.csv", rows := rows.set_column(3, "default", [labels]))
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(3, 4), (20, 21)])
    write_rows(source, rows.take(np.delete(np.arange(ROW_COUNT), deleted_indices)))
    row_count = ROW_COUNT - len(deleted_indices)
    with pytest.raises(MismatchError, match=f"{row_count} rows, but .* 40 records, .* excluded 2;"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")
