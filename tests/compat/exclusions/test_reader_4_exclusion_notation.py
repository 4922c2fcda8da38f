"""Where the frozen reader 4 differs from reader 5: exclusion notation."""

import pytest

from exactring.errors import InputError
from tests.support.exclusions import exclude_range, exclude_values, list_job_excluded
from tests.support.ingest.exact_exclusions import select_rows


def test_job_on_a_copy_without_the_notation_file_selects_no_other_day(preparer):
    cells, section = ["01.02.2020", "02.01.2020"], 'column = "id"\nvalues = ["{}"]'
    select_rows(preparer, cells, keys=["id"], date_format="%m.%d.%Y")
    (preparer.output / "notation.json").unlink()
    assert list_job_excluded(preparer.output, section.format("2020-01-02")) == [0]
    with pytest.raises(InputError, match=r"notation\.json, a missing file"):
        list_job_excluded(preparer.output, section.format("01.02.2020"))


def test_preprocessing_refuses_a_copy_without_the_notation_file(preparer):
    select_rows(preparer, cells := ["1,4", "1,6"], categorical=["id"])
    (preparer.output / "notation.json").unlink()
    with pytest.raises(InputError, match=r"has no notation\.json"):
        select_rows(preparer, cells, preprocessing=preparer.output)


@pytest.mark.parametrize("has_notation", [True, False])
def test_job_refuses_a_date_among_text_keys_of_another_format(preparer, has_notation):
    options = {"keys": ["id"], "categorical": ["id"], "date_format": "id=%m.%d.%Y"}
    select_rows(preparer, ["03.01.2020", "01.03.2020", "pending"], **options)
    if not has_notation:
        (preparer.output / "notation.json").unlink()
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["03.01.2020"]') == [0]
    with pytest.raises(InputError, match="whose date depends on --date-format"):
        list_job_excluded(preparer.output, 'column = "id"\nvalues = [2020-03-01]')


def test_period_format_of_all_columns_applies_only_to_those_that_have_it(preparer):
    days, options = ["2023-02-01", "2023-05-10", "2023-09-01"], {"date_format": "%Y-%W"}
    for column_filter in (
        exclude_range("id", "2023-05", "2023-08"),
        exclude_values("id", "2023-05"),
    ):
        for cells in (days, ["2023-04", "2023-05", "2023-20"]):
            assert select_rows(preparer, cells, column_filter, **options) == [1]
            assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]
            lifted = ["id=2023-05" + "..2023-08" * (column_filter.values is None)]
            parent = preparer.output
            assert not select_rows(preparer, cells, preprocessing=parent, lifted_exclusions=lifted)
    bounds, options = exclude_range("id", "20001", "20002"), {"keys": ["id"], "date_format": "%Y%q"}
    assert select_rows(preparer, range(20000, 20100), bounds, **options) == [1, 2]
