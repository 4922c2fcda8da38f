"""Categories like 2.000 and 2,0 in files whose numbers show no decimal mark."""

import io
import itertools

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from tests.support.ingest.exact_exclusions import format_table, select_rows
from tests.support.tables import assert_batches_equal, format_csv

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
            for separator in ",;\t":
                is_respelled = cell.endswith("0") and readings[0] in known and separator != ","
                if readings[1] in known or is_respelled:
                    with pytest.raises(InputError, match="could be decimal or group thousands"):
                        encode_first_row(preparer, cell, separator=separator)
                else:
                    assert encode_first_row(preparer, cell, separator=separator) == expected[0]


def encode_cells(preparer, cells, ages, separator, **options):
    """Return the categories of cells, each of which has one of ages."""
    rows = [f'"{cell}"{separator}"{age}"\n' for cell, age in zip(cells, ages, strict=True)]
    source = preparer.write_file(f"id{separator}age\n{''.join(rows)}")
    return preparer.encode_inputs(source, with_labels=False, **options).categories[:, 0].tolist()


def prepare_keys(preparer, keys, training_mark, **options):
    """Return the category of each of keys, which are typed, so that training has no shape."""
    ages = [f"2{index}{training_mark}5" if training_mark else "21" for index in range(len(keys))]
    table = pa.table({"id": keys * 2, "age": ages * 2, "default": [0, 1] * len(keys)})
    preparer.prepare_inputs(table, categorical=["id"], **options)
    return preparer.read_records().categories[: len(keys), 0].tolist()


@pytest.mark.parametrize("training_mark", [None, ".", ","])
@pytest.mark.parametrize("keys", [[1.125, 7], [1125, 7], [1.125, 1125], [2, 2000], [2000, 7]])
def test_known_category_scores_alike_in_every_batch_or_is_refused(preparer, keys, training_mark):
    categories = prepare_keys(preparer, keys, training_mark)
    for (key, category), mark, separator in itertools.product(
        zip(keys, categories, strict=True), ".,", ",;\t"
    ):
        is_grouped = key > 999 and mark == ","
        cell = str(key) if key > 999 else f"{key:.3f}".replace(".", mark)
        cell = f"{key:,}".replace(",", ".") if is_grouped else cell
        assert encode_cells(preparer, [cell] * 2, ["20", f"21{mark}5"], separator) == [category] * 2
        try:
            assert encode_cells(preparer, [cell], ["20"], separator) == [category]
        except InputError as error:
            assert "could be decimal or group thousands" in str(error)
            may_group = separator == ";" or (separator == "\t" and not training_mark)
            has_two_readings = keys in ([1.125, 1125], [2, 2000]) or (may_group and cell == "7.000")
            assert mark != (training_mark or ".") or has_two_readings


@pytest.mark.parametrize("training_mark", [None, "."])
def test_unknown_category_whose_other_reading_is_known_is_refused(preparer, training_mark):
    prepare_keys(preparer, [2, 7], training_mark)
    assert encode_cells(preparer, ["2.000", "7"], ["20", "21,5"], ";")[0] == OTHER_CATEGORY
    with pytest.raises(InputError, match="could be decimal or group thousands"):
        encode_cells(preparer, ["2.000"], ["20"], ";")


@pytest.mark.parametrize("separator", ",;\t|")
@pytest.mark.parametrize("pattern", ["{:g}", "{:.3f}"])
@pytest.mark.parametrize("keys", [[1.125, 2.25, 2.0], [0.5, 1.125, 1125.0]])
def test_float_categories_need_a_mark_only_if_numbers_do(preparer, separator, pattern, keys):
    expected = prepare_keys(preparer, keys, None)
    cells = list(map(pattern.format, keys))
    options = {}
    if "2.000" in cells and separator != ",":  # as in a column of numbers, no cell shows the mark
        with pytest.raises(InputError, match="could be decimal or group thousands"):
            encode_cells(preparer, cells, ["21"] * 3, separator)
        options = {"dialect": Dialect(decimal_mark=".")}
    assert encode_cells(preparer, cells, ["21"] * 3, separator, **options) == expected
    select_rows(preparer, cells * 2, separator=separator, preprocessing=preparer.output, **options)
    assert preparer.read_records().categories[:3, 0].tolist() == expected


@pytest.mark.parametrize("training_mark", [None, "."])
def test_released_model_reads_grouped_categories_with_decimal_commas(preparer, training_mark):
    keys, cells = [2, 2000, 1234, 2500, 1234567], ["2", "2.000", "1.234", "2.500", "1.234.567"]
    expected = prepare_keys(preparer, keys, training_mark, dialect=RELEASED)
    for dialect in Dialect(decimal_mark=","), Dialect(column_decimal_marks={"ID": ","}):
        assert encode_cells(preparer, cells, ["21,5"] * 5, ";", dialect=dialect) == expected
    actual = encode_cells(preparer, cells, ["21,5"] * 5, ";")
    assert actual == [expected[0], expected[1 if training_mark else 0], *expected[2:]]
    assert any("--decimal-mark id=," in text for text in preparer.warnings) == (not training_mark)
    for age, separator in itertools.product(["21.5", "21"], ",;"):  # as the release read them
        actual = encode_cells(preparer, cells, [age] * 5, separator)
        assert actual == [expected[0]] * 2 + [OTHER_CATEGORY] * 3


def test_released_model_keeps_the_categories_of_its_training_file(preparer):
    cells = ["2.000", "2000", "1.234", "1234", "3.000", "2.500", "2500"] * 2
    source = preparer.write_file(format_table(cells, ";", rate=["1,5", "2,5"] * 7))
    preparer.prepare_inputs(source, categorical=["id"], dialect=RELEASED)
    assert_batches_equal(preparer.encode_inputs(source), preparer.read_records())


def test_released_model_keeps_the_categories_of_training_files_with_both_marks(preparer):
    sources = [
        preparer.write_file(format_table([cell, "500"] * 2, separator, rate=[rate] * 4))
        for cell, separator, rate in [("2000", ",", "1.5"), ("2.000", ";", "1,5")]
    ]
    preparer.prepare_inputs(sources, categorical=["id"], dialect=RELEASED)
    assert_batches_equal(preparer.encode_inputs(sources), preparer.read_records())


def test_released_model_keeps_a_known_code_beside_decimal_commas(preparer):
    cells = ["100.000", "100.010", "A10"]
    expected = prepare_keys(preparer, cells, ".", dialect=RELEASED)
    assert encode_cells(preparer, cells, ["21,5"] * 3, ";") == expected


def test_model_of_reader_4_refuses_a_grouped_category_that_would_be_a_known_one(preparer):
    expected = prepare_keys(preparer, [2, 7], ".", dialect=Dialect(reader_version=4))
    with pytest.raises(InputError, match="could be decimal or group thousands"):
        encode_cells(preparer, ["2.000"], ["21"], ";")
    assert encode_cells(preparer, ["2.000"], ["21.5"], ";") == expected[:1]
    assert encode_cells(preparer, ["2.000"], ["21"], ",") == expected[:1]


def test_model_of_reader_3_names_a_grouped_category_that_it_reads_as_a_known_one(preparer):
    expected = prepare_keys(preparer, [2, 7], ".", dialect=RELEASED)
    assert encode_cells(preparer, ["2.000"], ["21,5"], ";") == expected[:1]
    assert "--decimal-mark id=," in str(preparer.warnings)
    dialect = Dialect(column_decimal_marks={"id": ","})
    assert encode_cells(preparer, ["2.000"], ["21,5"], ";", dialect=dialect) == [OTHER_CATEGORY]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its key 2 may be the code 2.000")
def test_model_of_reader_3_reads_an_unknown_grouped_category_as_unknown(preparer):
    results = [
        preparer.prepare_text(format_table([key, "A"] * 2), categorical=["id"], dialect=RELEASED)
        for key in ("2.000", "2")
    ]
    if results[0].dataset_hash != results[1].dataset_hash:
        pytest.fail("the datasets of the code and of the number differ")
    assert encode_cells(preparer, ["2.000"], ["21,5"], ";") == [OTHER_CATEGORY]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a decimal 2.000 has the same bytes")
def test_grouped_category_in_a_comma_separated_file_is_unknown(preparer):
    prepare_keys(preparer, [2, 7], ".")
    assert encode_cells(preparer, ["2.000"], ["21"], ",") == [OTHER_CATEGORY]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a decimal 2.000 has the same bytes")
def test_grouped_category_in_a_parquet_file_is_unknown(preparer):
    prepare_keys(preparer, [2, 7], ".")
    pq.write_table(
        pa.table({"id": ["2.000"], "age": [21]}), path := preparer.directory / "a.parquet"
    )
    assert preparer.encode_inputs(path, with_labels=False).categories[0, 0] == OTHER_CATEGORY


def test_grouped_category_has_the_bytes_of_a_decimal_type(preparer):
    expected = prepare_keys(preparer, [2, 7], ".")
    numbers = pa.array([2]).cast(pa.decimal128(22, 3))
    pyarrow.csv.write_csv(pa.table({"id": numbers, "age": [21]}), sink := io.BytesIO())
    assert sink.getvalue().decode() == f'"id","age"\n{2000:_},21\n'.replace("_", ".")
    table = pa.table({"id": numbers.cast(pa.string()), "age": [21]})
    assert table["id"].to_pylist() == [f"{2000:_}".replace("_", ".")]
    pq.write_table(table, path := preparer.directory / "texts.parquet")
    for source in preparer.write_file(sink.getvalue()), path:
        batch = preparer.encode_inputs(source, with_labels=False)
        assert batch.categories[:, 0].tolist() == expected[:1]


def test_later_dataset_of_reader_3_keeps_the_list_and_the_number_that_it_trained(preparer):
    """Numbers and the lists of the same bytes are one input, so a model may have both keys."""
    source = preparer.write_file(format_table(["2,0", "2"] * 2, ";", rate=["1,5", "2,5"] * 2))
    preparer.prepare_inputs(source, categorical=["id"], dialect=RELEASED)
    expected = preparer.read_records()
    preparer.prepare_inputs(source, preprocessing=preparer.output)
    assert_batches_equal(preparer.read_records(), expected)


@pytest.mark.parametrize("cell", ["2.000", "2,0"])
def test_later_dataset_of_reader_3_names_the_categories_that_ignore_the_mark(preparer, cell):
    source = preparer.write_file(format_table([cell, "2"] * 2, ";", rate=["1,5", "2,5"] * 2))
    preparer.prepare_inputs(source, categorical=["id"], dialect=RELEASED)
    result = preparer.prepare_inputs(source, preprocessing=preparer.output)
    preparer.encode_inputs(source)
    for warnings in result.warnings, preparer.warnings:
        assert "make a cold start" in str(warnings)
    assert "cold start" not in str(preparer.prepare_inputs(source, categorical=["id"]).warnings)


@pytest.mark.xfail(strict=True, reason="training stored one key for 2.000 and 2")
def test_released_training_with_decimal_commas_keeps_2000_apart_from_2(preparer):
    source = preparer.write_file(format_table(["2.000", "2"] * 2, ";", rate=["1,5", "2,5"] * 2))
    preparer.prepare_inputs(source, categorical=["id"], dialect=RELEASED)
    assert len(set(preparer.encode_inputs(source).categories[:, 0])) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it applies no mark to keys")
def test_released_training_with_decimal_commas_has_one_key_for_a_whole_number(preparer):
    source = preparer.write_file(format_table(["2,0", "2"] * 2, ";", rate=["1,5", "2,5"] * 2))
    preparer.prepare_inputs(source, categorical=["id"], dialect=RELEASED)
    assert len(set(preparer.encode_inputs(source).categories[:, 0])) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it applies no mark to keys")
def test_later_dataset_of_reader_3_has_one_key_for_a_whole_number(preparer):
    first, second = (
        preparer.write_file(format_table(keys * 2, ";", rate=["1,5", "2,5"] * 2))
        for keys in (["7", "2"], ["2,0", "2"])
    )
    preparer.prepare_inputs(first, categorical=["id"], dialect=RELEASED)
    preparer.prepare_inputs(second, preprocessing=preparer.output, allow_unknown=["id"])
    assert len(set(preparer.read_records().categories[:, 0])) == 1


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


@pytest.mark.parametrize(
    ("rates", "third_key"), [([1.5, 2.25], "A"), ([1.5, 2.25], "1,2"), ([15, 22], "1,2,3")]
)
def test_list_that_ends_in_zero_is_its_own_category_in_every_format(preparer, rates, third_key):
    columns = {"rate": rates * 3, "id": ["2", "2,0", third_key] * 2, "default": [0, 1] * 3}
    results = [
        preparer.prepare_inputs(inputs, categorical=["id"])
        for inputs in (preparer.write_file(format_csv(columns)), pa.table(columns))
    ]
    assert results[0].dataset_hash == results[1].dataset_hash
    assert len(set(preparer.read_records().categories[:, 0])) == 3


@pytest.mark.parametrize("decimal_mark", [".", None])
@pytest.mark.parametrize("filters", [[], [ColumnFilter(column="id", values=("2",))]])
@pytest.mark.parametrize(
    "rates", [["21", "22"], ["21.0", "22.0"], ["1.125", "2.375"], ["1.500", "2.500"], ["1.5", "2"]]
)
def test_zero_fraction_beside_floats_ignores_the_format(preparer, rates, filters, decimal_mark):
    columns = {"rate": rates * 3, "id": ["2", "2,0", "A"] * 2, "default": [0, 1] * 3}
    table = pa.table(columns | {"rate": [*map(float, columns["rate"])]})
    csv_result, typed_result = (
        preparer.prepare_inputs(
            inputs,
            categorical=["id"],
            excluded_filters=filters,
            dialect=Dialect(decimal_mark=decimal_mark),
        )
        for inputs in (preparer.write_file(format_csv(columns)), table)
    )
    assert csv_result.dataset_hash == typed_result.dataset_hash


def test_new_list_that_ends_in_zero_is_not_a_known_integer(preparer):
    select_rows(preparer, ["2", "1,2", "1,2,3"] * 2, categorical=["id"])
    assert encode_first_row(preparer, "2,0") == OTHER_CATEGORY
    select_rows(preparer, ["2", "2,0"] * 2, preprocessing=preparer.output, allow_unknown=["id"])
    assert len(set(preparer.read_records().categories[:, 0])) == 2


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
