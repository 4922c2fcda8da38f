"""Where the frozen reader 4 differs from reader 5: released exclusions."""

import json

import pytest

from exactring.compat.job_loading import collect_value_exclusions
from exactring.datasets.stored_exclusions import (
    find_dropped_column,
    read_bundle_exclusions,
    read_dataset_exclusions,
)
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
    write_job_file,
)
from tests.support.ingest.exact_exclusions import format_table, select_rows

RELEASED_COMMA = Dialect(reader_version=3, decimal_mark=",")


@pytest.mark.parametrize(
    ("selection", "other_selection", "expected"),
    [
        ("minimum = 1.0\nmaximum = 2.50", "minimum = 1.0\nmaximum = 2.0", [2, 3, 4, 5]),
        ("maximum = 0.750", "maximum = 0.25", [0, 1]),
        ("minimum = 2\nmaximum = 2", "minimum = 9\nmaximum = 9", [4]),
        ("values = [1.5]", "values = [1.50000001]", [3]),
        ("values = [1.5, 3]", "values = [1.5, 9]", [3, 6]),
    ],
)
def test_job_repeats_its_released_numeric_exclusion(preparer, selection, other_selection, expected):
    cells = [index / 2 for index in range(10)]
    section, other_section = (f'column = "id"\n{text}' for text in (selection, other_selection))
    select_rows(preparer, cells, keys=["id"], dialect=Dialect(reader_version=3))
    bundle = write_bundle_preprocessing(released := preparer.output, section)
    assert select_rows(preparer, cells, preprocessing=bundle) == expected
    assert list_job_excluded(preparer.output, section) == []
    with pytest.raises(InputError, match="matches no record"):
        list_job_excluded(preparer.output, other_section)

    assert select_rows(preparer, cells, preprocessing=released) == []
    for text, dropped_column in (section, None), (other_section, "id"):
        job_path = write_job_file(preparer.output, text)
        initial = collect_value_exclusions(job_path, preparer.output, [], is_initial=True)
        assert find_dropped_column(read_bundle_exclusions(bundle), initial) == dropped_column


@pytest.mark.parametrize("role", ["keys", "numeric"])
def test_released_range_with_decimal_commas_carries_over(preparer, role):
    cells, bounds = ["1,119", "1,120", "1,125", "1,129", "1,130", "1,5"], ("1,120", "1,129")
    options = {role: ["id"], "dialect": RELEASED_COMMA, "separator": ";"}
    assert select_rows(preparer, cells, exclude_range("id", *bounds), **options) == [1, 2, 3]
    for _ in range(2):
        options = {"preprocessing": (parent := preparer.output), "separator": ";"}
        assert select_rows(preparer, cells, lifted_exclusions=["id=1,120..1,129"], **options) == []
        assert select_rows(preparer, cells, **options) == [1, 2, 3]
        assert find_dropped_column(*map(read_dataset_exclusions, (parent, preparer.output))) is None


@pytest.mark.parametrize("role", ["keys", "numeric", "categorical"])
def test_released_grouped_key_carries_over(preparer, role):
    cells = ["1", "2.000", "3.000", "1.000.000", "5", "5000", "7", "7.000", "8", "9"]
    erased = exclude_values("id", "2.000", "1.000.000", "5")
    options = {role: ["id"], "dialect": RELEASED_COMMA, "separator": ";"}
    assert select_rows(preparer, cells, erased, **options) == [1, 3, 4]
    # The digest of 5 does not select 5000, nor does a later one of 7 select 7.000.
    for filters in [exclude_values("id", "7")], []:
        options = {"preprocessing": preparer.output, "separator": ";"}
        options["dialect"] = Dialect(decimal_mark=",")
        assert select_rows(preparer, cells, *filters, **options) == [1, 3, 4, 6]
    assert select_rows(preparer, cells, lifted_exclusions=["id=2.000"], **options) == [3, 4, 6]


def test_lifting_one_released_key_keeps_the_variants_of_another(preparer):
    erased = exclude_values("id", "Ab7", "ab7")
    select_rows(preparer, ["Ab7", "ab7", "x", "y"], erased, keys=["id"], dialect=RELEASED_COMMA)
    path = (parent := preparer.output) / "exclusions.json"
    items = [item for item in json.loads(path.read_text())["items"] if item["kind"] != "shared"]
    path.write_text(json.dumps({"items": items}))
    options = {"preprocessing": parent, "lifted_exclusions": ["id=Ab7"]}
    assert select_rows(preparer, ["ab007", "Ab7", "y"], **options) == [0]


@pytest.mark.parametrize(("key", "other_key"), [("1,2", "1.2"), ("1,20", "1.2")])
@pytest.mark.parametrize("repeats_exclusion", [False, True])
def test_fraction_beside_a_released_key_stays_in_later_weeks(
    preparer, key, other_key, repeats_exclusion
):
    cells, exclusion = [key, other_key, "A", "B"], exclude_values("id", key)
    options = {"categorical": ["id"], "dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclusion, **options) == [0]
    released, filters = preparer.output, [exclusion] * repeats_exclusion
    assert select_rows(preparer, cells, *filters, preprocessing=released) == [0]
    assert select_rows(preparer, cells[1:], preprocessing=preparer.output) == []
    assert select_rows(preparer, cells[1:], *filters, preprocessing=released) == [0]


@pytest.mark.parametrize("role", ["keys", "categorical", "ignore"])
@pytest.mark.parametrize(
    ("key", "other_key", "rate"),
    [("1,2", "1.2", "31,5"), ("1.2", "1,2", "31,5"), ("1500", "1,500", "31.5")],
)
def test_equal_number_beside_a_released_key_stays_until_it_is_excluded(
    preparer, role, key, other_key, rate
):
    source = preparer.write_file(format_table([key, other_key, *"ABCDEF"], ";", rate=[rate] * 8))
    options = {role: ["id"], "excluded_filters": [exclude_values("id", key, "A")]}
    result = preparer.prepare_inputs(source, Dialect(reader_version=3), **options)
    assert list_excluded(result) == [0, 2]
    added = [exclude_values("id", other_key)]
    for filters, expected in ([], [0, 2]), ([], [0, 2]), (added, [0, 1, 2]), ([], [0, 1, 2]):
        options = {"preprocessing": preparer.output, "excluded_filters": filters}
        assert list_excluded(preparer.prepare_inputs(source, **options)) == expected
