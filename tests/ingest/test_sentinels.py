"""An undeclared code for a missing value is refused, unless it may be an ordinary value."""

import shlex

import numpy as np
import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.tables import assert_batches_equal, format_csv

GENERATOR = np.random.default_rng(0)
SCORES = GENERATOR.normal(690, 70, 500).clip(300, 850).round().tolist()
INCOMES = GENERATOR.lognormal(11, 0.7, 500).round().tolist()
COUNTS = GENERATOR.poisson(1, 500).tolist()
MONTHS = GENERATOR.integers(0, 120, 500).tolist()


def build_table(**columns):
    return pa.table(columns | {"default": [index % 2 for index in range(512)]})


def add_codes(values, *codes):
    return [*values, *codes * (12 // len(codes))]


@pytest.mark.parametrize(
    ("values", "codes"),
    [
        (SCORES, [999]),
        (SCORES, [-1]),
        (SCORES, [9999, 9998, -999]),
        (INCOMES, [9999999]),
        (INCOMES, [999999999]),
        (INCOMES, [2147483647]),
        (INCOMES, [-999]),
        (COUNTS, [998, 997]),
        ([value / 10 for value in MONTHS], [999.9]),
        ([value - 60 for value in MONTHS], [-9999]),
    ],
    ids=lambda item: str(item[0]),
)
def test_isolated_code_is_refused_with_the_options_that_make_it_missing(preparer, values, codes):
    clean = preparer.prepare_inputs(build_table(X=add_codes(values, None)))
    table = build_table(X=add_codes(values, *codes))
    with pytest.raises(InputError, match=r"column 'X' often has.*--numeric COLUMN") as error:
        preparer.prepare_inputs(table)
    declared = shlex.split(str(error.value).partition("suggested options:")[2])[1::2]
    assert sorted(declared) == sorted(f"X={code}" for code in codes)
    result = preparer.prepare_inputs(table, missing_values=declared)
    assert result.manifest.index_hash == clean.manifest.index_hash
    released = preparer.prepare_inputs(table, dialect=Dialect(reader_version=2), format_version=3)
    expected = preparer.read_records()
    accepted = preparer.prepare_inputs(table, numeric=["x"])
    assert accepted.manifest.preprocessing == released.manifest.preprocessing
    assert_batches_equal(preparer.read_records(), expected)
    assert preparer.prepare_inputs(table, preprocessing=preparer.output)[0] == accepted[0]


@pytest.mark.parametrize(
    ("cells", "is_named"),
    [
        (add_codes([min(value, 99999) for value in INCOMES], 99999), True),
        (add_codes([9, 19, 29, 49, 79, 99, 129, 149, 179, 199] * 50, 999), True),
        (add_codes(MONTHS, -1), True),
        (add_codes(INCOMES, 999), True),
        (add_codes(SCORES, -9, -8, -7), True),
        (add_codes(COUNTS, 98, 96), True),
        (add_codes(COUNTS, -2, -1), False),
        (add_codes(MONTHS, -1, -2, -3), False),
        (add_codes([value % 90 for value in MONTHS], 99), False),
        (add_codes([0, 10, 25, 50] * 125, 99), False),
        ([*SCORES, *SCORES[:11], 999], False),
    ],
    ids=["cap", "prices", "-1", "low", "-9", "98", "delays", "degrees", "ages", "fees", "outlier"],
)
def test_value_that_may_be_real_is_accepted(preparer, cells, is_named):
    warnings = preparer.prepare_inputs(build_table(x=cells)).warnings
    assert any("often has the extreme value" in text for text in warnings) == is_named


def test_code_that_is_declared_for_one_column_is_a_value_in_another(preparer):
    table = build_table(score=add_codes(SCORES, -999), months=add_codes(MONTHS, -999))
    result = preparer.prepare_inputs(table, missing_values=["score=-999"])
    assert result.manifest.preprocessing.numeric_columns[0].value_range[0] == -999
    assert result.warnings[0].startswith("column 'months' often has the extreme value -999;")


def test_one_run_names_codes_and_invalid_cells(preparer):
    columns = build_table(
        score=add_codes(list(map(str, SCORES)), "9999", "unknown"), months=add_codes(MONTHS, -999)
    )
    expected = "score=unknown --missing-value months=-999 --missing-value score=9999$"
    with pytest.raises(InputError, match=f"(?s)^the input has 3 problems.*{expected}"):
        preparer.prepare_text(format_csv(columns.to_pydict()))
