"""`rebuild` tells the exclusions of a bundle's dataset from those of its job."""

import json

import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.lineage_revisions import merge_lineages
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.datasets.stored_notation import read_notation
from exactring.errors import MismatchError
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import JOB, build_bundle, build_rows, edit_lineage, write_rows
from tests.support.audit.rebuilt_exclusions import collect_claims
from tests.support.bundles import train_and_export
from tests.support.exclusions import exclude_values

SECTION = '[[data.exclusions]]\ncolumn = "id"\n'


@pytest.mark.parametrize(
    ("format_version", "job_text"), [(3, JOB), (2, f'{JOB}{SECTION}values = ["L7"]')]
)
def test_a_second_rebuild_keeps_the_exclusions(tmp_path, format_version, job_text):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    options = {"format_version": format_version, "excluded_filters": [exclude_values("id", "L5")]}
    bundle = build_bundle(tmp_path, source, job_text, keys=["id"], **options)
    (directory := tmp_path / "second").mkdir()
    rebuild_dataset(bundle, source, directory / "dataset")
    (directory / "job.toml").write_text(job_text)
    bundle = train_and_export(directory / "job.toml", directory).bundle
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert expected.items and read_dataset_exclusions(tmp_path / "rebuilt") == expected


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


@pytest.mark.parametrize(
    ("reader_version", "key_format", "selection", "missed_indices"),
    [
        (3, "+2547000{:05}", 'values = ["+254700000007", "254700000008"]', [7]),
        (3, "{}0", 'minimum = 50\nmaximum = "inf"', []),
        (4, "{}0", 'minimum = 50\nmaximum = "inf"', [10]),
    ],
)
def test_a_job_value_is_checked_as_the_job_compared_it(
    tmp_path, reader_version, key_format, selection, missed_indices
):
    rows = build_rows(0)
    keys = [key_format.format(index) for index in range(len(rows))]
    source = write_rows(tmp_path / "loans.csv", rows.set_column(0, "id", pa.array(keys)))
    job_text, dialect = JOB + SECTION + selection, api.Dialect(reader_version=reader_version)
    bundle = build_bundle(tmp_path, source, job_text, dialect, keys=["id"], format_version=2)
    warnings = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    for warning, index in zip(warnings, missed_indices, strict=True):
        assert f"would select record {index} in `prepare`" in warning

    claims = collect_claims(tmp_path / "dataset", selection, f"values = [{keys[2]}]")
    edit_lineage(bundle, lambda lineage: lineage.update(exclusions=claims))
    with pytest.raises(MismatchError, match="selects record 2,"):
        rebuild_dataset(bundle, source, tmp_path / "refused")


@pytest.mark.parametrize("selection", ['values = ["L2"]', 'minimum = "L2"\nmaximum = "L3"'])
def test_a_job_exclusion_that_never_happened_is_refused(tmp_path, selection):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"])
    claims = collect_claims(tmp_path / "dataset", selection)
    edit_lineage(bundle, lambda lineage: lineage.update(exclusions=claims))
    with pytest.raises(MismatchError, match="selects record 2,"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_a_rebuilt_dataset_keeps_the_readings_of_its_exclusions(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    filters = [exclude_values("id", "5,6")]
    bundle = build_bundle(tmp_path, source, JOB, keys=["id"], excluded_filters=filters)
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected, actual = (read_notation(tmp_path / name) for name in ("dataset", "rebuilt"))
    assert actual.cell_readings == expected.cell_readings


@pytest.mark.parametrize(
    ("key_format", "selection"),
    [
        ("L-{}", 'values = ["L-17", "L-18", "L-15"]'),
        ("L{}", 'minimum = "L20"\nmaximum = "L22"'),
        ("{}", "values = [17, 15]"),
        ("+{}", 'values = ["17"]'),  # it selects the stored key, but not the cell
        ("9000000{}", "values = [900000016]"),  # as a float32 it equals the dataset's value
        ("19{}-03-01", "values = [1917-03-01]"),
    ],
)
def test_a_job_exclusion_of_a_released_bundle_is_not_the_datasets(tmp_path, key_format, selection):
    rows = build_rows(0)
    keys = [key_format.format(10 + index) for index in range(len(rows))]
    source = write_rows(tmp_path / "loans.csv", rows.set_column(0, "id", pa.array(keys)))
    filters = [
        exclude_values("id", keys[5]),
        ColumnFilter(column="id", minimum=keys[30], maximum=keys[32]),
    ]
    job_text, dialect = JOB + SECTION + selection, api.Dialect(reader_version=3)
    bundle = build_bundle(
        tmp_path, source, job_text, dialect, keys=["id"], excluded_filters=filters
    )
    edit_lineage(bundle, lambda lineage: lineage["exclusions"].pop("job_items"))
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert read_dataset_exclusions(tmp_path / "rebuilt") == expected


@pytest.mark.parametrize(
    ("job_selections", "format_version"),
    [
        ([], 3),
        (['values = ["L7"]'], 3),
        pytest.param(
            [],
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="the item may be the job's"
            ),
        ),
    ],
)
def test_a_job_exclusion_does_not_prove_one_of_the_dataset(
    tmp_path, job_selections, format_version
):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    job_text = JOB + "[[data.exclusions]]\nstart = 5\nstop = 6\nfrom_step = 2\n"
    job_text += "".join(SECTION + text for text in job_selections)
    bundle = build_bundle(tmp_path, source, job_text, keys=["id"], format_version=format_version)
    filters = [exclude_values("id", "L5")]
    options = api.PrepareOptions(label="default", keys=["id"], excluded_filters=filters)
    api.prepare(source, tmp_path / "erased", label=options)
    claims = collect_claims(tmp_path / "erased", *job_selections)
    edit_lineage(bundle, lambda lineage: lineage.update(exclusions=claims))
    with pytest.raises(MismatchError, match="selects record 5, but only the job"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_a_lift_selects_the_same_key_in_a_rebuilt_dataset(tmp_path):
    keys = ["3", "3000", "2,5", *(f"{index},5" for index in range(10, 50))]
    lines = [f"{key};{index % 7};none;{index % 2}\n" for index, key in enumerate(keys)]
    (source := tmp_path / "loans.csv").write_text("id;income;note;default\n" + "".join(lines))
    filters = [exclude_values("id", *keys[:3])]
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_filters=filters)
    rebuild_dataset(bundle, source, rebuilt := tmp_path / "rebuilt")
    options = api.PrepareOptions(
        label="default", preprocessing=rebuilt, lifted_exclusions=["id=3.000"]
    )
    result = api.prepare(source, tmp_path / "next", label=options)
    assert result.manifest.excluded_ranges == ((0, 1), (2, 3))


@pytest.mark.parametrize(
    ("column_filter", "section"),
    [
        (ColumnFilter(column="rate", minimum="1,50", maximum="4,25"), f'{SECTION}values = ["L12"]'),
        (ColumnFilter(column="rate", minimum="1,25"), f'{SECTION}values = ["L12"]'),
        (exclude_values("phone", "4915100007"), f'{SECTION}values = ["L12"]'),
        pytest.param(
            exclude_values("phone", "4915100007"),
            "[[data.exclusions]]\nstart = 12\nstop = 13",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the item may be the job's"
            ),
        ),
    ],
)
def test_an_item_that_selects_a_key_but_not_its_cell_is_the_datasets(
    tmp_path, column_filter, section
):
    phones = ["+4915100007" if index == 12 else 4915100000 + index for index in range(60)]
    lines = [
        f"L{index};{phone};{index // 10},{index % 10}0;{index % 7};none;{index % 2}\n"
        for index, phone in enumerate(phones)
    ]
    source = tmp_path / "loans.csv"
    source.write_text("id;phone;rate;income;note;default\n" + "".join(lines))
    job_text, dialect = JOB + section, api.Dialect(reader_version=3)
    options = {"keys": ["id", "phone", "rate"], "excluded_filters": [column_filter]}
    bundle = build_bundle(tmp_path, source, job_text, dialect, **options)
    edit_lineage(bundle, lambda lineage: lineage["exclusions"].pop("job_items", None))
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert expected.items and read_dataset_exclusions(tmp_path / "rebuilt") == expected
