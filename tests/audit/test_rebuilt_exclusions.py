"""`rebuild` tells the exclusions of a bundle's dataset from those of its job."""

import json

import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.lineage_revisions import merge_lineages
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.errors import MismatchError
from tests.support.audit.rebuild import (
    JOB,
    ROW_COUNT,
    build_bundle,
    build_options,
    build_rows,
    claim_exclusions,
    define_format_fixture,
    edit_lineage,
    write_rows,
)
from tests.support.audit.rebuilt_exclusions import collect_claims
from tests.support.bundles import train_and_export
from tests.support.exclusions import exclude_values

format_version = define_format_fixture(3, 4)
SECTION = '[[data.exclusions]]\ncolumn = "id"\n'


@pytest.mark.parametrize("job_text", [JOB, f'{JOB}{SECTION}values = ["L7"]'])
def test_a_second_rebuild_keeps_the_exclusions(tmp_path, format_version, job_text):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    format_version = 2 if format_version == 3 and job_text != JOB else format_version
    options = {"format_version": format_version, "excluded_filters": [exclude_values("id", "L5")]}
    bundle = build_bundle(tmp_path, source, job_text, keys=["id"], **options)
    (directory := tmp_path / "second").mkdir()
    rebuild_dataset(bundle, source, directory / "dataset")
    (directory / "job.toml").write_text(job_text)
    bundle = train_and_export(directory / "job.toml", directory).bundle
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert expected.list_columns() and read_dataset_exclusions(tmp_path / "rebuilt") == expected


@pytest.mark.parametrize("first_selections", [[], ['values = ["L7"]']])
def test_an_exclusion_of_an_edit_is_not_the_datasets(tmp_path, first_selections):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    job_text, filters = f'{JOB}{SECTION}values = ["L7", "L8"]', [exclude_values("id", "L5")]
    bundle = build_bundle(tmp_path, source, job_text, keys=["id"], excluded_filters=filters)
    first = json.dumps({"exclusions": collect_claims(tmp_path / "dataset", *first_selections)})
    merged = merge_lineages(first.encode(), (bundle / "lineage.json").read_bytes())
    edit_lineage(bundle, lambda lineage: lineage.update(json.loads(merged)))
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert read_dataset_exclusions(tmp_path / "rebuilt") == expected


@pytest.mark.parametrize("selection", ['values = ["L2"]', 'minimum = "L2"\nmaximum = "L3"'])
def test_a_job_exclusion_that_never_happened_is_refused(tmp_path, selection):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"])
    claims = collect_claims(tmp_path / "dataset", selection)
    edit_lineage(bundle, lambda lineage: lineage.update(exclusions=claims))
    with pytest.raises(MismatchError, match="selects record 2,"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.parametrize(
    ("job_selections", "fields"),
    [
        ([], {}),
        (['values = ["L7"]'], {}),
        ([], {"format_version": 2}),
    ],
)
def test_a_job_exclusion_does_not_prove_one_of_the_dataset(tmp_path, job_selections, fields):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    job_text = JOB + "[[data.exclusions]]\nstart = 5\nstop = 6\nfrom_step = 2\n"
    job_text += "".join(SECTION + text for text in job_selections)
    bundle = build_bundle(tmp_path, source, job_text, keys=["id"], **fields)
    filters = [exclude_values("id", "L5")]
    options = build_options(keys=["id"], excluded_filters=filters, **fields)
    api.prepare(source, tmp_path / "erased", label=options)
    claims = collect_claims(tmp_path / "erased", *job_selections)
    claim_exclusions(bundle, claims, tmp_path / "erased")
    with pytest.raises(MismatchError, match="selects record 5, but only the job"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_a_filter_of_reader_3_needs_an_item_that_is_not_the_jobs(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    job_text, dialect = f'{JOB}{SECTION}values = ["L5"]', api.Dialect(reader_version=3)
    bundle = build_bundle(tmp_path, source, job_text, dialect, keys=["id"])
    edit_lineage(bundle, lambda lineage: lineage["exclusions"].pop("job_items"))
    rebuild_dataset(bundle, source, tmp_path / "true")
    assert not read_dataset_exclusions(tmp_path / "true").items
    filters = [{"column": "id", "value_count": 1}]
    edit_lineage(bundle, lambda x: x["dataset"]["options"].update(excluded_filters=filters))
    with pytest.raises(MismatchError, match="selects record 5, but only the job"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_a_lift_selects_the_same_key_in_a_rebuilt_dataset(tmp_path):
    keys = ["3", "3000", "2,5", *(f"{index},5" for index in range(10, 50))]
    lines = [f"{key};{index % 7};none;{index % 2}\n" for index, key in enumerate(keys)]
    (source := tmp_path / "loans.csv").write_text("id;income;note;default\n" + "".join(lines))
    filters = [exclude_values("id", *keys[:3])]
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_filters=filters)
    rebuild_dataset(bundle, source, rebuilt := tmp_path / "rebuilt")
    options = build_options(ignore=[], preprocessing=rebuilt, lifted_exclusions=["id=3.000"])
    result = api.prepare(source, tmp_path / "next", label=options)
    assert result.manifest.excluded_ranges == ((0, 1), (2, 3))


def test_keys_with_the_digits_of_an_excluded_one_rebuild(tmp_path, format_version):
    prefixes = ["LN", *(first + second for first in "ABCDEFGH" for second in "KLMNPQRSTU")]
    keys = [f"{prefix}{1000 + index}" for prefix in prefixes for index in range(280)]
    rows = pa.concat_tables([build_rows(0)] * (len(keys) // ROW_COUNT))
    source = write_rows(tmp_path / "loans.csv", rows.set_column(0, "id", [keys]))
    filters = [exclude_values("id", "LN1007")]
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_filters=filters)
    kinds = {item.kind for item in read_dataset_exclusions(tmp_path / "dataset").items}
    assert ("companions" in kinds) == (format_version > 3)
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []
