"""Seeded histories of one exclusion over three weekly exports, with the expected records.

It uses only interfaces that commit e7e2432 has too, so that releases can be compared.
"""

import random
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from exactring.ingest.options import ColumnFilter
from tests.support.exclusions import list_excluded, list_job_excluded, write_bundle_preprocessing
from tests.support.tables import format_csv

CODE_FORMATS = "L{}", "l{}", "L{:03}", "L{:05}", "l{:04}", "L-{}", "l_{:03}"
# The separator, or None for Parquet, and the decimal mark that a numeric column shows.
FILE_FORMATS = (",", "."), (",", None), (";", ","), (";", "."), (";", None), (None, None)
KEY_FORMATS = {
    "code": CODE_FORMATS,
    "integer": ("{}500", "{} 500", "{},500", "00{}500"),
    "fraction": ("{},2", "{}.2"),
}


class Week(NamedTuple):
    cells: list[str]
    separator: str | None
    decimal_mark: str | None
    expected: list[int]


class History(NamedTuple):
    role: str  # the option of `prepare` that names the column
    selection: dict  # the values or the ends
    is_of_job: bool
    weeks: list[Week]


def draw_history(seed, family):
    """Records 20 to 24 are excluded. A second series has the same numbers in another spelling."""
    generator = random.Random(seed)
    formats = list(KEY_FORMATS[family])
    generator.shuffle(formats)
    other_format = formats.pop() if generator.random() < 0.4 else None
    selection = {"values": [formats[0].format(number) for number in range(20, 25)]}
    if family == "code" and generator.random() < 0.7:
        selection = {"minimum": formats[0].format(20), "maximum": formats[0].format(24)}
    weeks = []
    for index in range(3):
        # Beside a second series, a new spelling could belong to either.
        key_format = generator.choice(formats) if index and not other_format else formats[0]
        numbers = generator.sample(range(17, 29), 9 if index else 12)
        cells = [key_format.format(number) for number in numbers]
        cells += [other_format.format(number) for number in numbers if other_format]
        cells += ["A", "B", "X"] * 8
        expected = [row for row, number in enumerate(numbers) if 20 <= number <= 24]
        weeks.append(Week(cells, *generator.choice(FILE_FORMATS), expected))
    role = generator.choice(["keys", "keys", "categorical", "ignore"])
    return History(role, selection, role == "keys" and generator.random() < 0.5, weeks)


def run_first_week(preparer, history, **options):
    """Return the excluded records, and the dataset or bundle for the next week."""
    options[history.role] = ["id"]
    source = _write_export(preparer, history.weeks[0])
    if not history.is_of_job:
        filters = [ColumnFilter(column="id", **history.selection)]
        result = preparer.prepare_inputs(source, excluded_filters=filters, **options)
        return list_excluded(result), preparer.output
    preparer.prepare_inputs(source, **options)
    fields = {"column": "id", **history.selection}
    section = "\n".join(f"{name} = {value!r}" for name, value in fields.items())
    excluded = list_job_excluded(preparer.output, section)
    return excluded, write_bundle_preprocessing(preparer.output, section)


def run_later_week(preparer, history, week, parent):
    options = {"allow_unknown": ["rate", "age", *["id"] * (history.role == "categorical")]}
    source = _write_export(preparer, week)
    result = preparer.prepare_inputs(source, preprocessing=parent, **options)
    return list_excluded(result), preparer.output


def _write_export(preparer, week):
    rows = range(len(week.cells))
    fraction = f"{week.decimal_mark}5" if week.decimal_mark else ""
    columns = {
        "id": week.cells,
        "rate": [f"{30 + row % 5}{fraction}" for row in rows],
        "age": [20 + row for row in rows],
        "default": [row % 2 for row in rows],
    }
    if week.separator:
        return preparer.write_file(format_csv(columns, week.separator))
    pq.write_table(pa.table(columns), path := preparer.write_file(b"", "loans.parquet"))
    return path
