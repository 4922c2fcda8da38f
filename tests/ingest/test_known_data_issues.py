"""Former known issues of exclusions and input."""

import contextlib
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_job_excluded,
)
from tests.support.ingest.exact_exclusions import format_table, select_rows
from tests.support.ingest.training_rows import assert_accepted, build_table
from tests.support.tables import format_csv

RELEASED = Dialect(reader_version=3)


def test_parquet_copy_of_a_csv_file_does_not_double_the_records(preparer):
    table = build_table(age=range(20, 60))
    source = preparer.write_file(format_csv(table.to_pydict()))
    pq.write_table(table, source.with_suffix(".parquet"))
    with contextlib.suppress(InputError):
        assert preparer.prepare_inputs(source.parent).manifest.record_count == len(table)


def test_released_model_accepts_a_training_value_that_its_sample_lacks(preparer, monkeypatch):
    monkeypatch.setattr("exactring.ingest.fit.quantiles.MAX_SAMPLE_SIZE", 100)
    rows = np.arange(60_000)
    table = build_table(score=np.where(rows % 5000 == 7, 0, 500 + rows % 347))
    preparer.prepare_inputs(table, dialect=RELEASED)
    fields = json.loads((path := preparer.output / "distributions.json").read_text())
    path.write_text(json.dumps({name: fields[name] for name in ("dataset_hash", "columns")}))
    assert_accepted(preparer, table)


def test_exponent_is_accepted_beside_integers(preparer):
    cells = ["1.5e+07", *(str(index * 41_237) for index in range(39))]
    result = preparer.prepare_text(format_csv({"amount": cells, "default": [0, 1] * 20}))
    assert len(result.manifest.preprocessing.numeric_columns) == 1


def test_split_between_a_key_and_its_variant_keeps_the_dataset_hash(preparer):
    table = pa.table({"id": ["x", "Ab7", "ab7", "y"], "age": range(4), "default": [0, 1, 0, 1]})
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", "Ab7")]}
    whole, *parts = (
        preparer.write_file(format_csv(item.to_pydict())) for item in (table, table[:2], table[2:])
    )
    expected = preparer.prepare_inputs(whole, **options).dataset_hash
    assert preparer.prepare_inputs(parts, **options).dataset_hash == expected


@pytest.mark.parametrize("reader_version", [3, 4])
def test_job_reports_an_empty_value_that_selects_no_record(preparer, caplog, reader_version):
    dialect = Dialect(reader_version=reader_version)
    select_rows(preparer, ["A", "B", "C", "D"], keys=["id"], dialect=dialect)
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["A"]') == [0]
    assert "empty value" not in caplog.text
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["A", ""]') == [0]
    assert "empty value, which matches no record" in caplog.text


def test_range_refuses_an_undeclared_key_that_is_a_missing_value(preparer):
    options, bounds = (
        {"ignore": ["id"], "missing_values": ["999"]},
        exclude_range("id", "998", "1000"),
    )
    with pytest.raises(InputError, match="'999', which is a --missing-value of all columns"):
        select_rows(preparer, range(997, 1003), bounds, **options)
    value = exclude_values("id", "999")
    assert select_rows(preparer, range(997, 1003), bounds, value, **options) == [1, 2, 3]


def test_zero_fraction_of_a_comma_separated_file_is_its_integer(preparer):
    result = preparer.prepare_text(format_table(["2,0", "2", "A"] * 2), categorical=["id"])
    assert result.manifest.preprocessing.categorical_columns[0].cardinality == 4


def test_job_on_a_dataset_of_format_1_excludes_a_range_of_weeks(preparer):
    select_rows(
        preparer, [f"2019-W{week}" for week in range(37, 43)], keys=["id"], format_version=1
    )
    selection = 'column = "id"\nminimum = "2019-W38"\nmaximum = "2019-W40"'
    assert list_job_excluded(preparer.output, selection) == [1, 2, 3]
