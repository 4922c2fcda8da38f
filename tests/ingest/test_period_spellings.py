"""A period in any spelling gives the dataset of its first day, at once or by the suggestion."""

import shlex
from datetime import date

import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect

MONTHS = [date(2019 + index // 12, 1 + index % 12, 1) for index in range(48)]
QUARTERS, HALVES = MONTHS[::3], MONTHS[::6]
MONDAYS = [date.fromisocalendar(2021, week, 1) for week in range(1, 53)]
ROMAN_NUMERALS = ["I", "II", "III", "IV"]
ORDINALS = ["First", "Second", "Third", "Fourth"]
MONTH_RANGES = ["Jan-Mar", "Apr-Jun", "Jul-Sep", "Oct-Dec"]


def build_table(cells):
    return pa.table({"x": cells, "default": [index % 2 for index in range(len(cells))]})


def format_day(template, day):
    index = day.month // 3
    names = {"roman": ROMAN_NUMERALS, "ordinal": ORDINALS, "months": MONTH_RANGES}
    fields = {name: texts[min(index, 3)] for name, texts in names.items()}
    return day.strftime(template.format(q=index + 1, h=day.month // 6 + 1, m=day.month, **fields))


@pytest.mark.parametrize(
    ("days", "template"),
    [
        *((QUARTERS, item) for item in ("{roman}/%Y", "%Y-{roman}", "{roman} kw. %Y", "{q}T%y")),
        *((QUARTERS, item) for item in ("{ordinal} Quarter %Y", "{months} %Y", "%Y (Q{q})")),
        *((QUARTERS, item) for item in ("Q{q} of %Y", "FY%yQ{q}", "{q}º trimestre %Y")),
        *((MONTHS, item) for item in ("%m-%y", "%y/%m", "%m.%y", "{m}%Y", "%yM%m", "%b_%y")),
        *((MONTHS, item) for item in ("%Y年%m月", "%Y-P%m")),
        *((MONDAYS, item) for item in ("Week of %Y-%m-%d", "%a %b %d %Y")),
        *((MONDAYS, item) for item in ("%d%m%Y", "{m}%d%Y", "%Y-%m-%d to 2022-01-01")),
        (HALVES, "%Y-S{h}"),
    ],
    ids=lambda item: item if isinstance(item, str) else "",
)
def test_period_is_read_or_refused_with_its_format(preparer, days, template):
    expected = preparer.prepare_inputs(build_table(days))
    table = build_table([format_day(template, day) for day in days])
    try:
        actual = preparer.prepare_inputs(table)
    except InputError as error:
        option, pattern, *rest = shlex.split(str(error).partition("suggested options:")[2])
        assert option == "--date-format"
        year = 2000 if "--earliest-year" in rest else None
        actual = preparer.prepare_inputs(table, date_format=pattern, earliest_year=year)
    assert actual.dataset_hash == expected.dataset_hash


@pytest.mark.parametrize(
    ("cells", "is_numeric"),
    [
        (["01-05", "06-10", "11-15"], False),
        (["Spring 2023", "Fall 2023"], False),
        (["Focus 2019", "Mark II 2020", "II 2020"], False),
        (["loans_2023-03-12.csv", "loans_2023-03-19.csv"], False),
        ([92003, 92019, 92020, 32003], True),
        ([202301, 202310, 202311, 202312], True),
        ([20231, 20232, 20233, 20234], True),
        ([10.25, 11.15, 12.05], True),
    ],
)
def test_code_or_number_that_resembles_a_period_is_read_as_before(preparer, cells, is_numeric):
    result = preparer.prepare_inputs(table := build_table(cells * 2), format_version=2)
    assert result.dataset_hash == preparer.prepare_inputs(table, Dialect(reader_version=2))[0]
    assert len(result.manifest.preprocessing.numeric_columns) == is_numeric
