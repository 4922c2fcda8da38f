"""An exclusion selects exactly the named records, in `prepare`, in a job and in later weeks."""

import shutil

import pyarrow as pa
import pytest

from exactring.compat.dispatch import prepare_dataset
from exactring.compat.exclusions import find_dropped_column
from exactring.datasets.stored_exclusions import (
    read_bundle_exclusions,
    read_dataset_exclusions,
)
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions
from exactring.saved_state.checksums import write_checksums
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import LONG_KEYS, format_table, select_rows

COMMA = Dialect(decimal_mark=",")


def find_column_dropped_by(dataset, bundle):
    parent = read_bundle_exclusions(bundle), bundle / "preprocessing"
    return find_dropped_column(*parent, read_dataset_exclusions(dataset), dataset)


def test_unhashed_exclusions_do_not_change_the_records_of_a_job(preparer):
    cells = ["L1", "L2", "L3", "L4", "L5"]
    select_rows(preparer, cells, exclude_values("id", "L2"), exclude_range("id", "L4", "L5"))
    other = preparer.output
    select_rows(preparer, cells, keys=["id"])
    shutil.copy(other / "exclusions.json", preparer.output)
    sections = 'values = ["L2"]', 'values = ["L1", "L2"]', 'minimum = "L4"\nmaximum = "L5"'
    actual = [list_job_excluded(preparer.output, f'column = "id"\n{item}') for item in sections]
    assert actual == [[1], [0, 1], [3, 4]]


@pytest.mark.parametrize(
    ("cells", "bounds", "options", "expected"),
    [
        (
            [900, 1000, 5000, 20000],
            ("1,000", "5,000"),
            {"dialect": Dialect(decimal_mark=".")},
            [1, 2],
        ),
        ([2, 1000, 5000, 20000], ("1.000", "5.000"), {"dialect": COMMA}, [1, 2]),
        ([900, 1000, 20000, 100000], ("20000", "inf"), {}, [2, 3]),
        (["$90", "$100", "$2000"], ("$100", "$500"), {}, [1]),
        (["3%", "20%", "100%"], ("20%", None), {"percent": "points"}, [1, 2]),
        (["9.5%", "10.1%", "12.5%"], ("0.101", None), {"percent": "fraction"}, [1, 2]),
        (["9.5%", "10.1%", "12.5%"], (None, "10.1%"), {"percent": "fraction"}, [0, 1]),
        (["9,5", "10,5", "100,5"], ("10,5", "99,5"), {}, [1]),
        (LONG_KEYS, (LONG_KEYS[3], LONG_KEYS[3]), {"keys": ["id"]}, [3]),
    ],
)
def test_range_ends_are_read_like_cells(preparer, cells, bounds, options, expected):
    assert select_rows(preparer, cells, exclude_range("id", *bounds), **options) == expected
    assert select_rows(preparer, cells, preprocessing=preparer.output) == expected
    lifted = {"lifted_exclusions": [f"id={bounds[0] or ''}..{bounds[1] or ''}"]}
    assert not select_rows(preparer, cells, preprocessing=preparer.output, **lifted)


@pytest.mark.parametrize("role", ["numeric", "keys", "ignore"])
@pytest.mark.parametrize(
    ("cells", "bounds", "message"),
    [
        (["25-01-2020", "02-04-2020"], ("01-03-2020", "30-06-2020"), "ISO dates"),
        (["2020-01-25", "2020-04-02"], ("Feb-20", "Jun-20"), "ISO dates"),
        ([900, 2000], ("1k", "5k"), "plain numbers"),
        ([900, 2000], ("1,000", "5,000"), "decimal or group thousands"),
    ],
)
def test_numbers_and_dates_are_never_compared_as_text(preparer, cells, bounds, message, role):
    with pytest.raises(InputError, match=message):
        select_rows(preparer, cells, exclude_range("id", *bounds), **{role: ["id"]})


@pytest.mark.parametrize(
    ("cells", "selection", "expected"),
    [
        (["+254700000006", "+254700000007"], "values = [254700000007]", [1]),
        (["+254700000006", "+254700000007"], 'values = ["+254700000007"]', [1]),
        (["20.000.006", "20.000.007", "999.000", "999"], 'values = ["20.000.007", 999000]', [1, 2]),
        (["$1200", "$12.50", "$7"], "values = [1200]", [0]),
        (LONG_KEYS, f'values = ["{LONG_KEYS[5]}"]', [5]),
        ([900, 20000, 100000], "minimum = 20000\nmaximum = inf", [1, 2]),
        (["1.125", "1.5", "1125.5"], "values = [1.125]", [0]),
        (["2020Q1", "2020Q2", "2020Q3"], 'values = ["2020Q2"]', [1]),
        (["2020-03", "2020-04", "2020-05"], 'values = ["2020-04"]', [1]),
        (["2020-03-31", "2020-04-01", "2020-06-30", "2020-07-01"], 'values = ["2020Q2"]', [1, 2]),
        (["30/01/2020", "31/01/2020"], 'values = ["31/01/2020"]', [1]),
        (["20-45-77", "10-11-12", "40-47-84"], 'values = ["10-11-12"]', [1]),
        (["1234.56.78901", "1234.56.78902"], 'values = ["1234.56.78902"]', [1]),
    ],
)
def test_exclusion_of_a_job_selects_the_same_records_next_week(
    preparer, cells, selection, expected
):
    select_rows(preparer, cells, keys=["id"])
    section = f'column = "id"\n{selection}'
    assert list_job_excluded(preparer.output, section) == expected
    bundle = write_bundle_preprocessing(preparer.output, section)
    assert select_rows(preparer, cells, preprocessing=bundle) == expected
    assert list_job_excluded(preparer.output, section) == []


@pytest.mark.parametrize(
    "selection", ['values = ["2.000"]', 'values = ["2.001", 2]', 'minimum = "2.001"']
)
def test_job_refuses_a_string_with_two_readings(preparer, selection):
    select_rows(preparer, ["1", "2", "3", "2.000", "2.001"], keys=["id"], dialect=COMMA)
    with pytest.raises(InputError, match="number without quotes"):
        list_job_excluded(preparer.output, f'column = "id"\n{selection}')


@pytest.mark.parametrize("role", ["numeric", "categorical", "keys", "ignore"])
@pytest.mark.parametrize(("value", "expected"), [("2.000", [2]), ("2000", [2]), ("2", [1, 3])])
def test_point_groups_thousands_with_a_decimal_comma(preparer, role, value, expected):
    cells, options = ["1", "2", "2.000", "2,0", "3"], {"dialect": COMMA, "separator": ";"}
    filters = [exclude_values("id", value)]
    assert select_rows(preparer, cells, *filters, **options, **{role: ["id"]}) == expected
    parent = preparer.output
    assert select_rows(preparer, [1, 2, 2000, 2, 3], preprocessing=parent) == expected
    lifted = {"lifted_exclusions": [f"id={value}"]}
    assert not select_rows(preparer, cells, preprocessing=parent, **lifted, **options)


def test_value_with_another_meaning_in_a_later_file_is_refused(preparer):
    texts = (format_table(["2", "2000"], ";", rate=[f"1{mark}5"] * 2) for mark in ".,")
    paths = list(map(preparer.write_file, texts))
    with pytest.raises(InputError, match=r"'2\.000' is ambiguous"):
        preparer.prepare_inputs(paths, excluded_filters=[exclude_values("id", "2.000")])


def test_repeated_prepare_deletes_a_withdrawn_exclusion(preparer):
    source, output = preparer.write_file(format_table([1, 2, 3])), preparer.directory / "week-1"
    for filters in ([exclude_range("id", "4", "5")], []):
        prepare_dataset(source, output, PrepareOptions(label="default", excluded_filters=filters))
    assert select_rows(preparer, [1, 2, 3, 4, 5], preprocessing=output) == []


@pytest.mark.parametrize("damage", ["missing", "unlisted", "altered", "copied subdirectory"])
def test_preprocessing_refuses_an_incomplete_or_altered_bundle(preparer, damage):
    select_rows(preparer, cells := ["a", "b", "c"], exclude_values("id", "b"))
    lineage = (bundle := write_bundle_preprocessing(preparer.output)) / "lineage.json"
    assert select_rows(preparer, cells, preprocessing=bundle) == [1]
    if damage == "altered":
        lineage.write_text("{}")
    elif damage == "copied subdirectory":
        bundle = shutil.copytree(bundle / "preprocessing", preparer.directory / "copy")
    else:
        lineage.unlink()
    if damage == "unlisted":
        (bundle / "SHA256SUMS").unlink()
    with pytest.raises((InputError, MismatchError), match=r"lineage\.json|SHA256SUMS"):
        select_rows(preparer, cells, preprocessing=bundle)


def test_lifting_one_value_does_not_permit_dropping_another(preparer):
    select_rows(
        preparer, cells := ["L5", "L17", "L9", "L3"], exclude_values("id", "L5"), keys=["id"]
    )
    dataset = preparer.output
    bundle = write_bundle_preprocessing(dataset, 'column = "id"\nvalues = ["L17"]')
    for parent, lifted, expected in (
        (dataset, "id=L5", "id"),
        (bundle, "id=L5", None),
        (dataset, "id", None),
    ):
        select_rows(preparer, cells, preprocessing=parent, lifted_exclusions=[lifted])
        assert find_column_dropped_by(preparer.output, bundle) == expected


@pytest.mark.parametrize(
    "keys", [("Ab7", "ab7", "aB7"), ("aB7", "AB7", "ab7"), ("AB7", "ab7", "Ab7")]
)
def test_variants_stay_excluded_until_the_last_of_their_keys_is_lifted(preparer, keys):
    first, second, third = sorted(keys)
    select_rows(preparer, [*keys, "x", "y"], exclude_values("id", first, second), keys=["id"])
    parent = write_bundle_preprocessing(
        preparer.output, f'column = "id"\nvalues = ["{third}", "{first}"]'
    )
    for key, expected in zip(keys, ([0], [0], []), strict=True):
        options = {"preprocessing": parent, "lifted_exclusions": [f"id={key}"]}
        filters = [exclude_values("id", "other")]
        assert select_rows(preparer, ["ab007", "x", "y"], *filters, **options) == expected
        parent = preparer.output


@pytest.mark.parametrize(
    ("key", "value"),
    [("1007", "1007.0"), ("+1007", "1007"), ("2020-03-01", "2020-03-01"), ("L7", "l-007")],
)
def test_named_key_loses_its_embedding_row_in_any_spelling(preparer, key, value):
    select_rows(preparer, ["1005", "1006", key] * 2, categorical=["id"])
    filters = [exclude_values("id", value)]
    select_rows(preparer, ["1005", "1006"] * 2, *filters, preprocessing=preparer.output)
    assert preparer.result.manifest.preprocessing.categorical_columns[0].cardinality == 4


@pytest.mark.parametrize(
    ("cells", "code"),
    [
        (["1,5", "", "-9999,00", "2,5"], "-9999"),
        (["$15", "", "($9999)", "$25"], "-9999"),
        (["2020-01-01", "", "9999-12-31 23:59:59", "2020-01-02"], "9999-12-31"),
    ],
)
def test_empty_value_excludes_a_declared_code_in_any_notation(preparer, cells, code):
    options = {"separator": ";", "missing_values": [f"id={code}"]}
    assert select_rows(preparer, cells, exclude_values("id", ""), **options) == [1, 2]
    assert select_rows(preparer, cells, separator=";", preprocessing=preparer.output) == [1, 2]


@pytest.mark.parametrize("settings", [{"values": "1007"}, {"values": [1007]}, {"minimum": 5}])
def test_column_filter_refuses_a_single_string_and_other_types(settings):
    with pytest.raises(InputError, match="string"):
        ColumnFilter(column="id", **settings)


def test_invalid_cell_of_an_excluded_row_is_accepted_in_any_order(preparer):
    days = ["2020-01-05", "2020-01-06", "2005-01-01", "2020-01-07"]
    table = pa.table(
        {"opened": days, "amount": ["40", "70", "legacy", "80"], "default": [0, 1, 0, 0]}
    )
    filters = [exclude_range("amount", None, "50"), exclude_range("opened", None, "2009-12-31")]
    for items in (filters, filters[::-1]):
        assert list_excluded(preparer.prepare_inputs(table, excluded_filters=items)) == [0, 2]
    assert list_excluded(preparer.prepare_inputs(table, preprocessing=preparer.output)) == [0, 2]
    with pytest.raises(InputError, match="'legacy', which is not a number"):
        preparer.prepare_inputs(table, excluded_filters=filters[:1])


def test_file_named_like_a_bundle_summary_does_not_hide_the_exclusions(preparer):
    select_rows(preparer, cells := ["a", "b", "c"], exclude_values("id", "b"))
    (preparer.directory / "bundle.json").write_text("{}")
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


@pytest.mark.parametrize(
    "spellings",
    [
        ("12345007-1", "000012345007-1"),
        ("12-3456007", "123456007"),
        ("7-1", "0000000007-1"),
        ("0000-1234567", "00001234567"),
    ],
)
def test_variant_does_not_depend_on_the_length_of_the_key(preparer, spellings):
    for key, variant in (spellings, spellings[::-1]):
        filters = [exclude_values("id", key)]
        assert select_rows(preparer, ["a", variant, "c"], *filters, keys=["id"]) == [1]
        select_rows(preparer, ["a", key, "c"], *filters, keys=["id"])
        assert select_rows(preparer, ["a", variant, "c"], preprocessing=preparer.output) == [1]


@pytest.mark.parametrize("role", ["numeric", "keys", "ignore"])
@pytest.mark.parametrize("cells", [["25/01/2020", "01/02/2020"], ["2020-01", "2020-02"]])
def test_excluded_date_carries_over_to_another_spelling(preparer, cells, role):
    assert select_rows(preparer, cells, exclude_values("id", cells[1]), **{role: ["id"]}) == [1]
    assert select_rows(preparer, ["2020-01-02", "2020-02-01"], preprocessing=preparer.output) == [1]


def test_range_of_one_text_selects_the_same_records_next_week(preparer):
    cells = ["AA", "Aa", "B", "C"]
    assert select_rows(preparer, cells, exclude_range("id", "AA", "AA")) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]


@pytest.mark.parametrize("cell_type", [pa.string(), pa.timestamp("ms")])
@pytest.mark.parametrize(
    ("minimum", "maximum", "expected"),
    [
        ("1.010", "1.010", [1]),
        ("1.000", "1.000", [0]),
        ("1", "1", [0, 1, 2]),
        ("1.01", "2.00", [1, 2, 3]),
    ],
)
def test_fraction_of_a_second_is_compared(preparer, cell_type, minimum, maximum, expected):
    start = "2024-01-01 00:00:0"
    cells = pa.array([start + text for text in ("1.000", "1.010", "1.100", "2.000", "2.500")])
    table = pa.table({"id": cells.cast(cell_type), "age": range(5), "default": [0, 1, 0, 1, 0]})
    column_filter = exclude_range("id", start + minimum, start + maximum)
    selection = f'minimum = "{start}{minimum}"\nmaximum = "{start}{maximum}"'
    if minimum == maximum:
        column_filter = exclude_values("id", start + minimum)
        selection = f'values = ["{start}{minimum}"]'
    assert (
        list_excluded(preparer.prepare_inputs(table, excluded_filters=[column_filter])) == expected
    )
    assert list_excluded(preparer.prepare_inputs(table, preprocessing=preparer.output)) == expected
    preparer.prepare_inputs(table, keys=["id"])
    assert list_job_excluded(preparer.output, f'column = "id"\n{selection}') == expected


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("plain_count", [2, 200])
def test_key_file_has_the_numbers_of_grouped_cells(preparer, plain_count):
    cells = [*map(str, range(301, 301 + plain_count)), "1.201", "12.000", "150"]
    select_rows(preparer, cells, keys=["id"], dialect=COMMA, separator=";")
    assert list_job_excluded(preparer.output, 'column = "id"\nmaximum = 200') == [plain_count + 2]


def test_options_may_be_iterators(preparer):
    filters = iter([ColumnFilter(column="id", values=iter(["b"]))])
    result = preparer.prepare_text(
        format_table(["a", "b", "c"]), ignore=iter(["id"]), excluded_filters=filters
    )
    assert (list_excluded(result), result.manifest.preprocessing.list_feature_names()) == (
        [1],
        ["age"],
    )


def test_only_an_excluded_row_may_have_invalid_bytes(preparer):
    table = pa.table({"age": [b"20", b"inconnu\xe9", b"40"], "default": [0, 0, 1]})
    path = preparer.write_file(b"age,default\n20,0\n\ninconnu\xe9,0\n40,1\n")
    expected = preparer.prepare_text("age,default\n20,0\n30,0\n40,1\n", excluded_rows=[(1, 2)])
    for source in (path, table):
        assert preparer.prepare_inputs(source, excluded_rows=[(1, 2)])[0] == expected.dataset_hash
    with pytest.raises(InputError, match=r"line 4.*--encoding"):
        preparer.prepare_inputs(path, excluded_rows=[(0, 1)])


def test_bundle_that_has_only_the_indices_of_a_job_exclusion_is_refused(preparer):
    select_rows(preparer, cells := ["L7", "L8", "L9"], keys=["id"], format_version=2)
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = ["L7"]')
    (bundle / "lineage.json").unlink()
    write_checksums(bundle)
    with pytest.raises(InputError, match="did not store them"):
        select_rows(preparer, cells, preprocessing=bundle)
    options = {"preprocessing": bundle, "lifted_exclusions": ["id"]}
    assert select_rows(preparer, cells, exclude_values("id", "L7"), **options) == [0]


def test_dataset_that_lost_its_carried_exclusions_is_refused(preparer):
    select_rows(
        preparer, cells := ["a", "b", "c"], exclude_values("id", "b"), exclude_values("age")
    )
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]
    (preparer.output / "exclusions.json").unlink()
    with pytest.raises(InputError, match=r"exclusions\.json is missing"):
        select_rows(preparer, cells, preprocessing=preparer.output)


@pytest.mark.parametrize(
    ("cells", "value", "lifted"),
    [
        (["2020Q1", "2020Q2"], '"2020Q2"', "2020Q2"),
        (["2020-01-30", "2020-01-31"], "2020-01-31", "31/01/2020"),
        (["+1006", "+1007"], '"+1007"', "1007"),
        (["$1006", "$1007"], "1007", "$1007"),
    ],
)
def test_exclusion_of_a_job_is_lifted_in_any_spelling(preparer, cells, value, lifted):
    select_rows(preparer, cells * 2, exclude_values("id", cells[0]), keys=["id"])
    select_rows(
        preparer, [*cells, "2021-01-01" if "2020" in value else "5"], preprocessing=preparer.output
    )
    bundle = write_bundle_preprocessing(preparer.output, f'column = "id"\nvalues = [{value}]')
    assert select_rows(
        preparer, cells, preprocessing=bundle, lifted_exclusions=[f"id={lifted}"]
    ) == [0]


@pytest.mark.parametrize(("lifted", "value"), [("id", "L9"), ("id=L5", "L5")])
def test_lifting_does_not_permit_dropping_a_later_exclusion(preparer, lifted, value):
    select_rows(preparer, cells := ["L5", "L9", "L3"], exclude_values("id", "L5"), keys=["id"])
    select_rows(preparer, cells, preprocessing=preparer.output, lifted_exclusions=[lifted])
    bundle = write_bundle_preprocessing(preparer.output, f'column = "id"\nvalues = ["{value}"]')
    assert find_column_dropped_by(preparer.output, bundle) == "id"
    select_rows(preparer, cells, preprocessing=bundle, lifted_exclusions=[lifted])
    assert find_column_dropped_by(preparer.output, bundle) is None


@pytest.mark.parametrize("date_format", ["%d/%m/%Y", "%Y-%d-%m"])
def test_date_format_erases_only_the_embedding_row_of_the_excluded_day(preparer, date_format):
    cells, options = ["2020-03-01", "2020-01-03", "2020-04-04"], {"date_format": date_format}
    select_rows(preparer, cells * 2, categorical=["id"], keys=["id"], **options)
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = [2020-03-01]')
    select_rows(preparer, cells[2:] * 2, preprocessing=bundle)
    assert preparer.result.manifest.preprocessing.categorical_columns[0].cardinality == 4
