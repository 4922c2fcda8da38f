"""Categories like 2.000 and 2,0 in files whose numbers show no decimal mark."""

import itertools

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.data.test_exact_exclusions import format_table, select_rows
from tests.support.tables import assert_batches_equal

RELEASED = Dialect(reader_version=3)


def encode_first_row(preparer, cell, other_age="21", separator=";", **options):
    text = f"id;age;default\n{cell};20;0\nA;{other_age};1\n".replace(";", separator)
    return preparer.encode_inputs(preparer.write_file(text), **options).categories[0, 0]


@pytest.mark.parametrize(
    ("cell", "readings"),
    [("1.234", ["1.2340", "1234"]), ("2.000", ["2", "2000"]), ("-2.500", ["-2.5", "-2500"])],
)
def test_row_without_a_mark_has_its_category_of_every_file_or_is_refused(preparer, cell, readings):
    for count in range(3):
        for known in itertools.combinations(readings, count):
            select_rows(preparer, [*known, "A", "B"] * 2, categorical=["id"])
            expected = [encode_first_row(preparer, item) for item in readings]
            assert [encode_first_row(preparer, cell, f"21{mark}5") for mark in ".,"] == expected
            for mark, category in zip(".,", expected, strict=True):
                dialect = Dialect(decimal_mark=mark)
                assert encode_first_row(preparer, cell, dialect=dialect) == category
            assert encode_first_row(preparer, cell, separator=",") == expected[0]
            if known:
                with pytest.raises(InputError, match="could be decimal or group thousands"):
                    encode_first_row(preparer, cell)
            else:
                assert [encode_first_row(preparer, cell)] * 2 == expected


def test_shape_of_training_needs_no_mark(preparer):
    cells = ["2.000", "2000", "A"] * 2
    select_rows(preparer, cells, separator=";", categorical=["id"])
    assert encode_first_row(preparer, "2.000") == preparer.read_records().categories[0, 0]
    select_rows(preparer, cells, separator=";", preprocessing=preparer.output)


def test_next_dataset_refuses_an_undecided_known_category(preparer):
    select_rows(preparer, ["2", "2000"] * 2, categorical=["id"])
    expected = preparer.read_records().categories.tolist()
    cells, options = ["2", "2.000"] * 2, {"separator": ";", "preprocessing": preparer.output}
    with pytest.raises(InputError, match="could be decimal or group thousands"):
        select_rows(preparer, cells, **options)
    select_rows(preparer, cells, dialect=Dialect(decimal_mark=","), **options)
    assert preparer.read_records().categories.tolist() == expected


@pytest.mark.parametrize("separators", [",;", ";,"])
def test_zero_fraction_has_one_key_in_files_with_different_separators(preparer, separators):
    paths = [preparer.write_file(format_table(["2,0", "A"] * 2, item)) for item in separators]
    paths[1].write_text(paths[1].read_text().replace(";20;", ";30;"))
    result = preparer.prepare_inputs(paths, categorical=["id"])
    assert result.manifest.preprocessing.categorical_columns[0].cardinality == 4


def test_released_model_applies_a_decimal_comma_to_categories(preparer):
    select_rows(preparer, ["2", "3"] * 2, categorical=["id"], dialect=RELEASED)
    source = preparer.write_file(format_table(["2,0", "3,0"] * 2, ";"))
    actual = preparer.encode_inputs(source, dialect=Dialect(decimal_mark=","))
    assert_batches_equal(actual, preparer.read_records())


def test_released_model_keeps_known_comma_keys_and_lists_of_codes(preparer):
    cells = ["2,0", "2", "1.1", "3"] * 2
    select_rows(preparer, cells, categorical=["id"], dialect=RELEASED)
    known, unknown = preparer.read_records().categories[:4, 0], encode_first_row(preparer, "B")
    assert encode_first_row(preparer, "1,10", "21.5") == unknown
    assert encode_first_row(preparer, "1,10") == unknown
    source = preparer.write_file(format_table(["2,0", "2", "1,10", "3,0", "3"] * 2, ";"))
    actual = preparer.encode_inputs(source, dialect=Dialect(decimal_mark=",")).categories[:5, 0]
    assert actual.tolist() == [*known, known[3]]
