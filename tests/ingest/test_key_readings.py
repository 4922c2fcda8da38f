"""A key and its exclusion do not depend on other cells, on missing values or on a file's types."""

import numpy as np
import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import format_table, select_rows

LONG_KEYS = [20240000000000001 + 1024 * index for index in range(3)]


def write_export(preparer, cells, mark):
    """Write a file whose other column shows the decimal mark."""
    return preparer.write_file(format_table(cells, ";", rate=[f"31{mark}5"] * len(cells)))


def select_export(preparer, cells, mark, *filters, **options):
    path = write_export(preparer, cells, mark)
    return list_excluded(preparer.prepare_inputs(path, excluded_filters=filters, **options))


def build_table(keys):
    rows = np.arange(len(keys))
    return pa.table({"id": keys, "age": 20 + rows, "default": rows % 2})


def test_amount_stays_excluded_once_most_of_its_column_is_text(preparer):
    assert select_rows(preparer, ["$7.50", "$8"], exclude_values("id", "7.5"), keys=["id"]) == [0]
    for _ in range(2):
        cells = ["$7.50", "waived", "pending", "free"]
        assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]
    options = {"preprocessing": preparer.output, "lifted_exclusions": ["id=$7.50"]}
    assert select_rows(preparer, cells, **options) == []


def test_new_spelling_of_a_category_does_not_depend_on_other_columns(preparer):
    select_export(preparer, ["1.4", "1.6"] * 2, ".", categorical=["id"])
    expected = preparer.read_records().categories[:2].tolist()
    for mark in ".,":
        actual = preparer.encode_inputs(write_export(preparer, ["1,4", "1,60"], mark))
        assert actual.categories.tolist() == expected


def test_key_that_is_a_global_missing_value_is_excluded_on_every_route(preparer):
    cells, options = [998, 999, "", 1000], {"keys": ["id"], "missing_values": ["999"]}
    assert select_rows(preparer, cells, exclude_values("id", "999"), **options) == [1]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]
    select_rows(preparer, cells, **options)
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = [999, 1000]') == [1, 3]


def test_range_around_a_key_that_is_a_global_missing_value_is_refused(preparer):
    cells, bounds = range(997, 1002), exclude_range("id", "998", "1000")
    options = {"keys": ["id"], "missing_values": ["999"]}
    with pytest.raises(InputError, match="'999', which is a --missing-value of all columns"):
        select_rows(preparer, cells, bounds, **options)
    assert select_rows(preparer, cells, bounds, exclude_values("id", "999"), **options) == [1, 2, 3]
    assert select_rows(preparer, cells, bounds, numeric=["id"], **options) == [1, 3]
    assert select_rows(preparer, cells, bounds, keys=["id"], missing_values=["id=999"]) == [1, 3]
    select_rows(preparer, cells, **options)
    with pytest.raises(InputError, match="'999', which is a --missing-value of all columns"):
        list_job_excluded(preparer.output, 'column = "id"\nminimum = 998')


@pytest.mark.parametrize("reader_version", [3, 4])
def test_long_excluded_key_is_refused_as_a_float(preparer, reader_version):
    filters, dialect = (
        [exclude_values("id", str(LONG_KEYS[1]))],
        Dialect(reader_version=reader_version),
    )
    select_rows(preparer, LONG_KEYS, *filters, keys=["id"], dialect=dialect)
    parent, floats = preparer.output, np.array(LONG_KEYS, np.float64)
    for keys in (floats, list(map(repr, floats.tolist()))):
        for options in ({"preprocessing": parent}, {"excluded_filters": filters, "keys": ["id"]}):
            with pytest.raises(InputError, match="each stands for several integers"):
                preparer.prepare_inputs(build_table(keys), **options)
    preparer.prepare_inputs(build_table([*floats, 7.0]), keys=["id"])
    with pytest.raises(InputError, match="each stands for several integers"):
        list_job_excluded(preparer.output, f'column = "id"\nvalues = [7, {LONG_KEYS[1]}]')


def test_key_that_a_job_excluded_is_refused_as_a_float32(preparer):
    select_rows(preparer, keys := [100_000_001, 100_000_101], keys=["id"])
    bundle = write_bundle_preprocessing(preparer.output, f'column = "id"\nvalues = [{keys[0]}]')
    result = preparer.prepare_inputs(build_table(np.float64(keys)), preprocessing=bundle)
    assert list_excluded(result) == [0]
    with pytest.raises(InputError, match="each stands for several integers"):
        preparer.prepare_inputs(build_table(np.float32(keys)), preprocessing=bundle)


@pytest.mark.parametrize(("dtype", "value"), [(np.float32, "100000000"), (np.float64, "1e+17")])
def test_key_that_was_a_float_from_the_start_carries_over(preparer, dtype, value):
    table = build_table(np.array([1, 2, 3], dtype) * dtype(value))
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", value)]}
    for _ in range(3):
        assert list_excluded(preparer.prepare_inputs(table, **options)) == [0]
        options = {"preprocessing": preparer.output}


@pytest.mark.parametrize("role", ["keys", "numeric"])
def test_range_of_one_missing_value_selects_the_same_records_next_week(preparer, role):
    cells, options = [0, 1, 2], {role: ["id"], "missing_values": ["1"]}
    assert select_rows(preparer, cells, exclude_range("id", "1", "1"), **options) == [1]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


def test_excluded_packed_day_carries_over_to_iso_dates(preparer):
    select_rows(preparer, [20200514, 20200515], exclude_values("id", "20200515"), keys=["id"])
    assert select_rows(preparer, ["2020-05-14", "2020-05-15"], preprocessing=preparer.output) == [1]


def test_excluded_fraction_covers_its_comma_spelling_if_no_column_shows_a_mark(preparer):
    erased, options = exclude_values("id", "2.5", "1,1"), {"categorical": ["id"]}
    cells = ["1", "2,5", "2,50", "1,10"]
    assert select_rows(preparer, cells, erased, **options) == [1, 2]
    assert select_rows(preparer, ["1", "2.5"], erased, **options) == [1]
    assert select_rows(preparer, cells, separator=";", preprocessing=preparer.output) == [1, 2]
    assert select_rows(preparer, ["1", "2.5", "2,5"], erased, **options) == [1]
