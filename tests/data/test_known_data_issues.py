"""Open bugs of exclusions and input. Each test asserts the correct behaviour."""

import contextlib
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.saved_state.checksums import write_checksums
from tests.data.test_exact_exclusions import LONG_KEYS, format_table, select_rows
from tests.data.test_training_rows import assert_accepted, build_table
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.tables import assert_batches_equal, format_csv

RELEASED = Dialect(reader_version=3)


def expect_failure(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@expect_failure("a job on a dataset of an earlier release compares as floats or as text")
@pytest.mark.parametrize(
    ("cells", "selection", "expected"),
    [
        ([*LONG_KEYS, "7"], f'values = ["{LONG_KEYS[5]}"]', [5]),
        ([100, 900, 20000, 100000], "minimum = 20000\nmaximum = inf", [2, 3]),
    ],
)
def test_job_on_a_released_dataset_compares_exactly(preparer, cells, selection, expected):
    select_rows(preparer, cells, keys=["id"], dialect=RELEASED)
    assert list_job_excluded(preparer.output, f'column = "id"\n{selection}') == expected


@expect_failure("a model of an earlier release reads 2,0 as another category than 2")
def test_released_model_applies_a_decimal_comma_to_categories(preparer):
    select_rows(preparer, ["2", "3"] * 2, categorical=["id"], dialect=RELEASED)
    source = preparer.write_file(format_table(["2,0", "3,0"] * 2, ";"))
    actual = preparer.encode_inputs(source, dialect=Dialect(decimal_mark=","))
    assert_batches_equal(actual, preparer.read_records())


@expect_failure("an earlier release did not store that two excluded keys share their variants")
def test_lifting_one_released_key_keeps_the_variants_of_another(preparer):
    select_rows(
        preparer,
        ["Ab7", "ab7", "x", "y"],
        exclude_values("id", "Ab7", "ab7"),
        keys=["id"],
        dialect=RELEASED,
    )
    path = (parent := preparer.output) / "exclusions.json"
    items = [item for item in json.loads(path.read_text())["items"] if item["kind"] != "shared"]
    path.write_text(json.dumps({"items": items}))
    options = {"preprocessing": parent, "lifted_exclusions": ["id=Ab7"]}
    assert select_rows(preparer, ["ab007", "x", "y"], **options) == [0]


@expect_failure("a released format 1 bundle has no values of its job's exclusions")
def test_job_exclusion_of_a_released_format_1_bundle_carries_over_or_is_refused(preparer):
    select_rows(preparer, cells := ["L7", "L8", "L9"], keys=["id"], format_version=1)
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = ["L7"]')
    (bundle / "lineage.json").unlink()
    write_checksums(bundle)
    with contextlib.suppress(InputError):
        assert select_rows(preparer, cells, preprocessing=bundle) == [0]


@expect_failure("a variant of an excluded key stays only if one file has both spellings")
def test_split_between_a_key_and_its_variant_keeps_the_dataset_hash(preparer):
    table = pa.table({"id": ["x", "Ab7", "ab7", "y"], "age": range(4), "default": [0, 1, 0, 1]})
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", "Ab7")]}
    whole, *parts = (
        preparer.write_file(format_csv(item.to_pydict())) for item in (table, table[:2], table[2:])
    )
    expected = preparer.prepare_inputs(whole, **options).dataset_hash
    assert preparer.prepare_inputs(parts, **options).dataset_hash == expected


@expect_failure("a Parquet copy of a CSV file is not recognized as a copy")
def test_parquet_copy_of_a_csv_file_does_not_double_the_records(preparer):
    table = build_table(age=range(20, 60))
    source = preparer.write_file(format_csv(table.to_pydict()))
    pq.write_table(table, source.with_suffix(".parquet"))
    with contextlib.suppress(InputError):
        assert preparer.prepare_inputs(source.parent).manifest.record_count == len(table)


@expect_failure("a model of an earlier release has sampled histograms and ranges", InputError)
def test_released_model_accepts_a_training_value_that_its_sample_lacks(preparer, monkeypatch):
    monkeypatch.setattr("exactring.ingest.fitting.quantiles.MAX_SAMPLE_SIZE", 100)
    rows = np.arange(60_000)
    table = build_table(score=np.where(rows % 5000 == 7, 0, 500 + rows % 347))
    preparer.prepare_inputs(table, dialect=RELEASED)
    fields = json.loads((path := preparer.output / "distributions.json").read_text())
    path.write_text(json.dumps({name: fields[name] for name in ("dataset_hash", "columns")}))
    assert_accepted(preparer, table)


@expect_failure("a --missing-value for all columns also hides an identifier from an exclusion")
def test_identifier_that_equals_a_global_missing_value_is_in_its_range(preparer):
    options = {"keys": ["id"], "missing_values": ["999"]}
    column_filter = exclude_range("id", "998", "1000")
    with contextlib.suppress(InputError):
        assert select_rows(preparer, range(997, 1002), column_filter, **options) == [1, 2, 3]


@expect_failure("t and f are no variants of the other flags")
def test_excluded_flag_carries_over_to_t_and_f(preparer):
    select_rows(preparer, ["false", "true", "false"], exclude_values("id", "true"), keys=["id"])
    with contextlib.suppress(InputError):
        assert select_rows(preparer, ["f", "t", "f"], preprocessing=preparer.output) == [1]


@expect_failure("a float from 1e16 on matches no excluded integer key")
def test_long_excluded_key_carries_over_to_floats_or_is_refused(preparer):
    keys = [20240000000000000 + 1024 * index for index in range(3)]
    select_rows(preparer, keys, exclude_values("id", str(keys[1])), keys=["id"])
    table = build_table(id=np.array(keys, np.float64), age=[20, 21, 22])
    with contextlib.suppress(InputError):
        assert list_excluded(preparer.prepare_inputs(table, preprocessing=preparer.output)) == [1]


@expect_failure("without notation.json, a job reads a dotted date with the day first")
def test_job_on_a_copy_without_notation_excludes_no_other_day(preparer):
    select_rows(preparer, ["01.02.2020", "02.01.2020"], keys=["id"], date_format="%m.%d.%Y")
    (preparer.output / "notation.json").unlink()
    with contextlib.suppress(InputError):
        assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["01.02.2020"]') == [0]


@expect_failure("the other columns of a later file decide whether the category 1,4 is 1.4")
def test_excluded_comma_category_carries_over_to_a_file_with_decimal_points(preparer):
    def write_rows(age):
        keys = ["1,6", "1,4", "petrol", "diesel"] * 10
        rows = (f"{key};{age};{index % 3 // 2}\n" for index, key in enumerate(keys))
        return preparer.write_file("id;age;default\n" + "".join(rows))

    filters = [exclude_values("id", "1,4")]
    first = preparer.prepare_inputs(
        write_rows("31,5"), categorical=["id"], excluded_filters=filters
    )
    second = preparer.prepare_inputs(
        write_rows("31.5"), preprocessing=preparer.output, allow_unknown=["id"]
    )
    assert (first.manifest.included_count, second.manifest.included_count) == (30, 30)


@expect_failure("the ends of a range are read as ISO months, whatever the column's format is")
def test_range_of_weeks_selects_weeks(preparer):
    cells, column_filter = (
        [f"2023-{week:02}" for week in range(1, 41)],
        exclude_range("id", "2023-05", "2023-08"),
    )
    table = pa.table({"id": cells, "default": [0, 1] * 20})
    result = preparer.prepare_inputs(
        table, date_format="id=%Y-%W", excluded_filters=[column_filter]
    )
    assert result.manifest.excluded_ranges == ((4, 8),)


def test_exponent_is_accepted_beside_integers(preparer):
    cells = ["1.5e+07", *(str(index * 41_237) for index in range(39))]
    result = preparer.prepare_text(format_csv({"amount": cells, "default": [0, 1] * 20}))
    assert len(result.manifest.preprocessing.numeric_columns) == 1


@expect_failure("only notation.json has the date format of a key column")
def test_job_without_the_notation_file_does_not_swap_day_and_month(preparer):
    table = pa.table(
        {"id": ["01.02.2020", "02.01.2020"] * 2, "x": [1, 2, 3, 4], "default": [0, 1] * 2}
    )
    preparer.prepare_inputs(table, keys=["id"], date_format="%m.%d.%Y")
    (preparer.output / "notation.json").unlink()
    with contextlib.suppress(InputError):
        assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["01.02.2020"]') == [
            0,
            2,
        ]
