"""`rebuild` of what readers 1 to 4 prepared. An expected failure is a limit of that data."""

import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.verify import verify_bundle
from exactring.compat.readers.exclusions import exact_selection
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.datasets.stored_notation import read_notation
from exactring.errors import MismatchError
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import (
    JOB,
    ROW_COUNT,
    build_bundle,
    build_options,
    build_rows,
    define_format_fixture,
    delete_record,
    edit_lineage,
    erase_with_notes,
    write_rows,
)
from tests.support.audit.rebuilt_exclusions import collect_claims
from tests.support.exclusions import exclude_values

format_version = define_format_fixture(3)
SECTION = '[[data.exclusions]]\ncolumn = "id"\n'


def test_lineage_without_cell_hashes_accepts_an_erasure(tmp_path):
    source = write_rows(tmp_path / "a.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    edit_lineage(bundle, lambda item: item["dataset"]["sources"][0].pop("cell_hashes", None))
    write_rows(source, build_rows(0)[1:])
    (warning,) = rebuild_dataset(bundle, source, tmp_path / "out").warnings
    assert warning.endswith("gives the same encoded records")


@pytest.mark.xfail(strict=True, reason="the edit cannot be told from a conversion by a tool")
def test_edit_outside_the_stable_forms_is_refused(tmp_path):
    with pytest.raises(MismatchError):
        erase_with_notes(tmp_path, ["09:30", "10:30"], ["09:30", "11:30"])


@pytest.mark.xfail(strict=True, reason="an earlier release stored no hash of the included cells")
def test_lineage_without_cell_hashes_refuses_an_edit(tmp_path):
    def remove_hashes(document):
        del document["dataset"]["sources"][0]["cell_hashes"]

    with pytest.raises(MismatchError):
        erase_with_notes(tmp_path, ["L1", "L2"], ["L1", "L3"], remove_hashes)


def test_the_date_order_outlasts_the_only_record_that_showed_it(tmp_path):
    dates = [f"{1 + index % 12:02d}/{1 + index % 7:02d}/2021" for index in range(ROW_COUNT)]
    rows = build_rows(0).append_column("opened", pa.array(["25/03/2021", *dates[1:]]))
    source = write_rows(tmp_path / "loans.csv", rows)
    bundle = build_bundle(
        tmp_path, source, dialect=api.Dialect(reader_version=3), keys=["id"], excluded_rows=[(0, 1)]
    )
    delete_record(source, "L0")
    result = rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    assert result.dataset_hash == verify_bundle(bundle).dataset_hash


@pytest.mark.parametrize(
    ("key", "other_key"),
    [("41005678", "4100-5678"), ("LN/2020/4100", "LN20204100"), ("123456789012", "1.23457E+11")],
)
def test_released_bundle_rebuilds_with_a_key_that_became_a_variant(tmp_path, key, other_key):
    for index, first_key in enumerate([key, other_key]):
        keys = pa.array([first_key, *map(str, range(1, ROW_COUNT))])
        write_rows(tmp_path / "in" / f"{index}.csv", build_rows(index).set_column(0, "id", keys))
    options = {"ignore": ["id", "note"], "dialect": api.Dialect(reader_version=3)}
    filters = [ColumnFilter(column="id", values=[key])]
    bundle = build_bundle(tmp_path, tmp_path / "in", excluded_filters=filters, **options)
    result = rebuild_dataset(bundle, tmp_path / "in", tmp_path / "rebuilt")
    assert (list(result.manifest.excluded_ranges), result.warnings) == ([(0, 1)], [])


@pytest.mark.parametrize("is_carried", [False, True])
def test_days_beside_local_midnights_rebuild(tmp_path, is_carried):
    for index, suffix in enumerate(["", "T00:00:00+01:00"]):
        days = [f"2020-03-{15 - row % 10:02}{suffix}" for row in range(ROW_COUNT)]
        write_rows(
            tmp_path / "in" / f"{index}.csv", build_rows(index).set_column(2, "note", [days])
        )
    fields = {"ignore": ["id", "note"]}
    if is_carried:
        options = build_options(**fields)
        api.prepare(tmp_path / "in" / "0.csv", tmp_path / "first", label=options)
        fields = {"ignore": [], "preprocessing": tmp_path / "first"}
    filters = [ColumnFilter(column="note", values=["2020-03-15"])]
    bundle = build_bundle(tmp_path, tmp_path / "in", excluded_filters=filters, **fields)
    assert rebuild_dataset(bundle, tmp_path / "in", tmp_path / "rebuilt").warnings == []


@pytest.mark.parametrize(
    ("reader_version", "key_format", "selection", "missed_indices"),
    [
        (3, "+2547000{:05}", 'values = ["+254700000007", "254700000008"]', [7]),
        (3, "{}0", 'minimum = 50\nmaximum = "inf"', []),
        (4, "{}0", 'minimum = 50\nmaximum = "inf"', [10]),
    ],
)
def test_a_job_value_is_checked_as_the_job_compared_it(
    tmp_path, monkeypatch, reader_version, key_format, selection, missed_indices
):
    # An earlier release began such a run.
    monkeypatch.setattr(exact_selection, "describe_wrong_selection", lambda *_: None)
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


@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize(
    ("column_filter", "section"),
    [
        (ColumnFilter(column="rate", minimum="1,50", maximum="4,25"), f'{SECTION}values = ["L12"]'),
        (ColumnFilter(column="rate", minimum="1,25"), f'{SECTION}values = ["L12"]'),
        (exclude_values("phone", "4915100007"), f'{SECTION}values = ["L12"]'),
        (exclude_values("phone", "4915100007"), "[[data.exclusions]]\nstart = 12\nstop = 13"),
    ],
)
def test_an_item_that_selects_a_key_but_not_its_cell_is_the_datasets(
    tmp_path, column_filter, section, is_erased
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
    if is_erased and column_filter.values:
        source.write_text(source.read_text().replace(lines[7], ""))
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert expected.items and read_dataset_exclusions(tmp_path / "rebuilt") == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="either may have had that value")
def test_a_job_value_without_a_record_is_not_the_datasets(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    job_text, dialect = f'{JOB}{SECTION}values = ["L7", "L70"]', api.Dialect(reader_version=3)
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", "L5", "L50")]}
    bundle = build_bundle(tmp_path, source, job_text, dialect, **options)
    edit_lineage(bundle, lambda lineage: lineage["exclusions"].pop("job_items"))
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert read_dataset_exclusions(tmp_path / "rebuilt") == expected
