"""Fractions, long floats and durations as different tools write them to CSV."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values
from tests.support.ingest.exact_exclusions import format_table, select_rows
from tests.support.tables import assert_batches_equal

RELEASED = Dialect(reader_version=3)
BARE_FRACTIONS = [".500", "-.125", ".000", ".25"]


def build_table(cells):
    count = len(cells)
    return pa.table({"id": cells, "age": range(count), "default": [0, 1] * (count // 2)})


def test_fraction_without_a_leading_zero_is_its_number(preparer):
    typed = build_table(list(map(Decimal, BARE_FRACTIONS)) * 2)
    expected = preparer.prepare_inputs(typed, categorical=["id"])
    table = build_table(BARE_FRACTIONS * 2)
    assert preparer.prepare_inputs(table, categorical=["id"]) == expected
    assert_batches_equal(preparer.encode_inputs(table), preparer.read_records())
    row = preparer.encode_inputs(table[:1], with_labels=False)
    assert row.categories[0, 0] == preparer.read_records().categories[0, 0]


def test_released_model_keeps_its_fractions_without_a_leading_zero(preparer):
    table = build_table([".5", "0.5"] * 2)
    preparer.prepare_inputs(table, categorical=["id"], dialect=RELEASED)
    assert len(set(preparer.read_records().categories[:, 0])) == 2
    assert_batches_equal(preparer.encode_inputs(table), preparer.read_records())


def test_options_name_a_fraction_without_a_leading_zero(preparer):
    table = build_table([".5", "A"] * 2).set_column(2, "default", [[".5", ".25", ".25", ".25"]])
    options = {"categorical": ["id"], "positive_labels": [".5"], "missing_values": ["id=.5"]}
    manifest = preparer.prepare_inputs(table, **options).manifest
    assert manifest.positive_count == 1
    assert manifest.preprocessing.categorical_columns[0].cardinality == 3


@pytest.mark.parametrize("reader_version", [3, 4])
def test_excluded_fraction_without_a_leading_zero_loses_its_embedding_row(preparer, reader_version):
    dialect = Dialect(reader_version=reader_version)
    select_rows(preparer, [".5", "A", "B"] * 2, categorical=["id"], dialect=dialect)
    options = {"preprocessing": preparer.output, "excluded_filters": [exclude_values("id", ".5")]}
    manifest = preparer.prepare_text(format_table(["A", "B"] * 2), **options).manifest
    assert manifest.preprocessing.categorical_columns[0].cardinality == 4


@pytest.mark.parametrize("digit_count", [1, 9, 10, 16])
@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("others", [[], [7.0, 120.0], [7.0, 12.5], [7.0, 1e-5]])
def test_float_of_16_digits_has_one_kind_in_every_spelling(preparer, digit_count, sign, others):
    digits = np.random.default_rng(0).integers(
        10 ** (digit_count - 1), 9 * 10 ** (digit_count - 1), 20
    )
    values = [float(sign * int(item) * 10 ** (16 - digit_count)) for item in digits] + others
    expected = preparer.prepare_inputs(build_table(values))
    is_code = not others or (digit_count > 9 and others[1] == 120)
    assert len(expected.manifest.preprocessing.categorical_columns) == is_code
    for format_value in ("{:.5f}".format, "{:.18e}".format, np.format_float_scientific):
        cells = [format_value(value).replace(".e", "e") for value in values]
        assert preparer.prepare_inputs(build_table(cells)).dataset_hash == expected.dataset_hash


@pytest.mark.parametrize(
    "cells",
    [
        [f"{hours}:00:00" for hours in range(10, 400, 13)],
        [f"{months} months {months + 1} days" for months in range(2, 22)],
        [*(f"{hours:02}:30:00" for hours in range(16)), "1 day 02:00:00", "1 year 3 days"],
    ],
)
def test_many_durations_are_refused_unless_they_are_declared_as_keys(preparer, cells):
    with pytest.raises(InputError, match="--categorical"):
        preparer.prepare_text(format_table(cells))
    preparer.prepare_text(format_table(cells), categorical=["id"])
    preparer.prepare_text(format_table(cells), dialect=RELEASED)
    assert select_rows(preparer, cells, exclude_values("id", cells[3]), keys=["id"]) == [3]


@pytest.mark.parametrize(
    "cells",
    [
        [f"{hours:02}:00:00" for hours in range(1, 25)],
        [f"{code}:45:{code}" for code in range(40, 80)],
        ["720:00:00", "1440:00:00"] * 10,
        [f"{count} {unit}" for count in range(2, 8) for unit in ("days", "months", "years")],
        [f"{years} years {months} months" for years in range(2, 8) for months in (3, 6, 9)],
    ],
)
def test_times_of_day_codes_tenors_and_few_durations_are_categories(preparer, cells):
    result = preparer.prepare_text(format_table(cells))
    assert len(result.manifest.preprocessing.categorical_columns) == 1
