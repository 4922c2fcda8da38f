"""Seeded properties of exclusions, against a reference that knows each row's true values."""

import json
import random
from datetime import date, timedelta
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.datasets.manifest import OTHER_CATEGORY
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.tables import format_csv

pytestmark = pytest.mark.usefixtures("use_small_buffers")

KEY_FORMATS = "{}", "{}.0", "{}.0000000000", "+{}", "{:,}", "{:,}.00", "{:020}", '="{}"'
DATE_FORMATS = "%Y-%m-%d", "%d/%m/%Y", "%m/%d/%Y", "%d.%m.%Y", "%d %b %Y", "%Y-%m-%dT00:00:00Z"
SWAPPED_MARKS = str.maketrans(".,", ",.")


class Loan(NamedTuple):
    borrower: int
    opened: date
    cents: int
    default: int


class Export(NamedTuple):
    """How one week's system writes the loans."""

    key_format: str
    date_format: str
    decimal_mark: str
    is_parquet: bool = False

    def format_number(self, text):
        return text.translate(SWAPPED_MARKS) if self.decimal_mark == "," else text

    def format_amount(self, cents):
        return self.format_number(f"{cents // 100:,}.{cents % 100:02}")

    def format_columns(self, loans):
        return {
            "borrower": [self.format_number(self.key_format.format(x.borrower)) for x in loans],
            "opened": [loan.opened.strftime(self.date_format) for loan in loans],
            "amount": [self.format_amount(loan.cents) for loan in loans],
            "default": [loan.default for loan in loans],
        }


def draw_export(generator):
    choices = KEY_FORMATS, DATE_FORMATS, ".,", (True, False, False, False)
    return Export(*map(generator.choice, choices))


def draw_day(generator):
    return date(2023, 1, 1) + timedelta(generator.randrange(365))


def draw_loans(generator, borrowers):
    return [
        Loan(borrower, draw_day(generator), generator.randrange(3_000_000), generator.randrange(2))
        for borrower in generator.sample(borrowers * 3, 3 * len(borrowers))
    ]


def write_files(preparer, generator, columns):
    """Write columns as one to three CSV files."""
    count = len(columns["default"])
    starts = [0, *sorted(generator.sample(range(40, count - 39, 40), generator.randrange(3)))]
    return [
        preparer.write_file(format_csv({n: cells[a:b] for n, cells in columns.items()}, ";"))
        for a, b in zip(starts, [*starts[1:], count], strict=True)
    ]


def write_export(preparer, generator, export, loans):
    if not export.is_parquet:
        return write_files(preparer, generator, export.format_columns(loans))
    rows = [loan._asdict() | {"amount": loan.cents / 100} for loan in loans]
    path = preparer.write_file("", "loans.parquet")
    pq.write_table(pa.Table.from_pylist(rows).drop_columns("cents"), path)
    return [path]


class Request(NamedTuple):
    """Excludes the loans whose field is from minimum to maximum."""

    field: str
    minimum: object
    maximum: object

    def match_loan(self, loan):
        return self.minimum <= getattr(loan, self.field) <= self.maximum

    def build_filter(self, generator, export):
        if self.field == "cents":
            return exclude_range("amount", *map(export.format_amount, self[1:]))
        if self.minimum != self.maximum:
            return exclude_range("opened", *map(str, self[1:]))
        if self.field == "opened":
            date_format = generator.choice([export.date_format, "%Y-%m-%d"])
            return exclude_values("opened", self.minimum.strftime(date_format.split("T")[0]))
        key_format = generator.choice([export.key_format, *KEY_FORMATS[:4]])
        return exclude_values("borrower", export.format_number(key_format.format(self.minimum)))

    def format_section(self, generator, export):
        if self.field == "cents":
            minimum, maximum = (f"{cents // 100}.{cents % 100:02}0" for cents in self[1:])
            return f'column = "amount"\nminimum = {minimum}\nmaximum = {maximum}'
        if self.minimum != self.maximum:
            return f'column = "opened"\nminimum = {self.minimum}\nmaximum = {self.maximum}'
        if self.field == "opened":
            return f'column = "opened"\nvalues = [{self.minimum}]'
        key_formats = [export.key_format] if "020" in export.key_format else KEY_FORMATS[:4]
        value = json.dumps(generator.choice(key_formats).format(self.minimum))
        return f'column = "borrower"\nvalues = [{value}]'


def draw_request(generator, loan):
    return generator.choice(
        [
            *[Request("borrower", loan.borrower, loan.borrower)] * 3,
            Request("opened", loan.opened, loan.opened),
            Request("opened", loan.opened, loan.opened + timedelta(9)),
            Request("cents", loan.cents, loan.cents + 50_000),
            Request("cents", max(0, loan.cents - 50_000), loan.cents),
        ]
    )


def select_loans(loans, requests):
    return [i for i, loan in enumerate(loans) if any(item.match_loan(loan) for item in requests)]


@pytest.mark.parametrize("seed", [*range(12), 21, 65])
def test_every_route_selects_the_reference_records_over_three_weeks(preparer, seed):
    generator, requests = random.Random(seed), []
    first_key = generator.choice([0, 0, 999_000, 202_400_000_000_000_000])
    borrowers = [first_key + key for key in (*range(1, 31), *range(1000, 31_000, 1000))]
    options = {"keys": ["borrower", "opened", "amount"], "numeric": ["amount"]}
    for _ in range(3):
        export, loans = draw_export(generator), draw_loans(generator, borrowers)
        if export.is_parquet:  # which has no notation
            export = Export("{}", "%Y-%m-%d", ".", True)
        added = [draw_request(generator, loan) for loan in generator.sample(loans, 3)]
        filters = [request.build_filter(generator, export) for request in added]
        paths = write_export(preparer, generator, export, loans)
        result = preparer.prepare_inputs(paths, excluded_filters=filters, **options)
        excluded = select_loans(loans, requests := requests + added)
        assert list_excluded(result) == excluded, (export, filters)

        included = [loan for index, loan in enumerate(loans) if index not in excluded]
        added = [draw_request(generator, loan) for loan in generator.sample(included, 2)]
        sections = [request.format_section(generator, export) for request in added]
        expected = sorted({*select_loans(loans, added)} - {*excluded})
        assert list_job_excluded(preparer.output, *sections) == expected, (export, sections)
        requests += added
        options = {"preprocessing": write_bundle_preprocessing(preparer.output, *sections)}


@pytest.mark.parametrize("seed", range(12))
def test_changing_an_excluded_row_changes_nothing(preparer, seed):
    generator = random.Random(seed)
    export = Export("L{}", generator.choice(DATE_FORMATS[1:3]), generator.choice(".,"))
    loans = draw_loans(generator, list(range(60)))
    rows = sorted({*range(16), *generator.sample(range(len(loans)), 10)})
    for row in rows:
        loans[row] = loans[row]._replace(borrower=99, opened=date(2005, 3, 25))
    columns = export.format_columns(loans) | {
        "limit": [export.format_number(f"{1000 + loan.cents // 100:,}") for loan in loans],
        "first_due": [x.opened.replace(day=1).strftime(export.date_format) for x in loans],
        "tier": [export.format_number(f"{loan.borrower % 4}.0") for loan in loans],
    }
    options = [
        {"excluded_rows": [(row, row + 1) for row in rows]},
        {"excluded_filters": [exclude_values("borrower", "L99")]},
        {"excluded_filters": [exclude_values("borrower", "l-099")]},
        {"excluded_filters": [exclude_range("opened", None, "2009-12-31")]},
    ][seed % 4]
    options.setdefault("excluded_filters", []).append(exclude_range("limit", None, "2000"))
    cells = "", "25/03/2020", "03/25/2020", "12,50", "12.50", "1.234.567", "legacy", "€5", "9%"
    outcomes, selecting_name = [], (None, "borrower", "borrower", "opened")[seed % 4]
    for _ in range(3):
        paths = write_files(preparer, generator, columns)
        result = preparer.prepare_inputs(paths, keys=["borrower"], categorical=["tier"], **options)
        notation = json.loads((preparer.output / "schema.json").read_text())
        outcomes.append((result.dataset_hash, notation))
        for row in rows:
            for name in sorted(columns.keys() - {selecting_name}):
                columns[name][row] = generator.choice(cells)
    assert outcomes[1:] == outcomes[:2]


# The cells of one pool are distinct keys under either decimal mark, and no variants of each other.
CELL_POOLS = (
    [f"{index // 9 + 1},{index % 9 + 1}" for index in range(20)],
    [f"{index + 1}.{index * 125 % 1000:03}" for index in range(20)],
    [f"{index + 1},{index * 125 % 1000:03}" for index in range(20)],
    [f"{index + 1}.200.300" for index in range(20)],
    [f"{index + 1},0" for index in range(20)],
    [f"${index + 1}.50" for index in range(20)],
    [f"{index + 1},50 €" for index in range(20)],
    [f"{index + 1}.50" for index in range(20)],
    [("{},5", "{}.500", "{},0", "{}.100,5")[index % 4].format(index + 1) for index in range(20)],
)
WORDS = [f"{letter}{suffix}" for letter in "abcdefghij" for suffix in ("xx", "yy", "zz")]
ROLES = ["categorical"], ["keys"], ["ignore"], ["keys", "categorical"]


def write_unchanged_cells(preparer, generator, cells):
    """Write cells as one file of any type, whose other column has either decimal mark."""
    age_format, separator = generator.choice(["{},5", "{}.5"]), generator.choice(";,\t ")
    columns = {
        "id": cells,
        "age": [age_format.format(generator.randrange(20, 90)) for _ in cells],
        "default": [index % 2 for index in range(len(cells))],
    }
    if separator != " ":
        return preparer.write_file(format_csv(columns, separator))
    pq.write_table(pa.table(columns), path := preparer.write_file("", "loans.parquet"))
    return path


@pytest.mark.parametrize("seed", range(36))
def test_unchanged_cell_keeps_its_key_and_exclusion_beside_any_other_cells(preparer, seed):
    generator = random.Random(seed)
    pool, roles = CELL_POOLS[seed % len(CELL_POOLS)], ROLES[seed % len(ROLES)]
    options, erased = {role: ["id"] for role in roles}, set()
    for _ in range(3):
        distinct = generator.sample(pool, generator.choice([0, 1, 12, 20]))
        distinct += generator.sample(WORDS, generator.choice([0, 30]) if len(distinct) > 1 else 30)
        cells = generator.sample(distinct * 2, 2 * len(distinct))
        split = generator.choice([len(cells), len(cells) // 2])
        parts = filter(None, (cells[:split], cells[split:]))
        paths = [write_unchanged_cells(preparer, generator, part) for part in parts]
        # A value like 5.500 is refused if the files differ and no cell has its shape.
        values = generator.sample(pool, 2) if len(paths) == 1 else []
        filters = [exclude_values("id", value) for value in values]
        result = preparer.prepare_inputs(paths, excluded_filters=filters, **options)
        erased.update(values)
        assert list_excluded(result) == [i for i, cell in enumerate(cells) if cell in erased]

        included = {cell: index for index, cell in enumerate(cells) if cell not in erased}
        if "categorical" in roles:
            expected = preparer.read_records().categories[list(included.values()), 0].tolist()
            assert len({*expected} - {OTHER_CATEGORY}) == len(included)
            path = write_unchanged_cells(preparer, generator, list(included))
            actual = preparer.encode_inputs(path, allow_unknown=None).categories[:, 0].tolist()
            assert actual == expected
        sections = []
        if "keys" in roles:
            erased.add(cell := generator.choice([x for x in included if x in pool] or [*included]))
            key = (preparer.output / "keys-0.txt").read_text().split("\n")[included[cell]]
            value = key if key.replace(".", "", 1).isdecimal() else json.dumps(key)
            sections = [f'column = "id"\nvalues = [{value}]']
            expected = [index for index, item in enumerate(cells) if item == cell]
            assert list_job_excluded(preparer.output, *sections) == expected
        options = {"preprocessing": write_bundle_preprocessing(preparer.output, *sections)}
        options["allow_unmatched"] = ["id"] * bool(erased)  # the other cells change their shapes
        options["allow_unknown"] = ["age", "id"][: 1 + ("categorical" in roles)]


def write_respelled_numbers(preparer, generator, numbers, key_formats):
    """Write numbers as one file of any type and notation."""
    export = Export(generator.choice(key_formats), "", generator.choice(".,"))
    columns = {"id": numbers, "age": [30.5] * len(numbers), "default": [0, 1] * (len(numbers) // 2)}
    if generator.random() < 0.25:
        return pa.table(columns)
    columns["id"] = [export.format_number(export.key_format.format(item)) for item in numbers]
    columns["age"] = [export.format_number(str(age)) for age in columns["age"]]
    return preparer.write_file(format_csv(columns, ";"))


@pytest.mark.parametrize("seed", [*range(12), 408])
def test_number_keeps_its_key_and_exclusion_in_each_notation(preparer, seed):
    generator, step = random.Random(seed), (0.25, 500, 125_000)[seed % 3]
    pool, roles = (
        [1, 2, 3, *(step * index for index in range(1, 30) if step * index not in (1, 2, 3))],
        ROLES[seed % len(ROLES)],
    )
    # Beside decimal points, the category 1,500 stays as it is written.
    formats = ["{}", "{:.2f}"] + ["{:,}", "{:,.2f}"] * ("categorical" not in roles)
    options = expected_options = {role: ["id"] for role in roles}
    for _ in range(3):
        parts = [generator.sample(pool, 16) * 2 for _ in range(generator.randint(1, 3))]
        filters = [exclude_values("id", str(generator.choice(pool)))]
        numbers = [number for part in parts for number in part]
        table = pa.table({"id": numbers, "age": [30.5] * len(numbers)})
        table = table.append_column("default", pa.array([0, 1] * (len(numbers) // 2)))
        expected = preparer.prepare_inputs(table, excluded_filters=filters, **expected_options)
        expected_options = {"preprocessing": preparer.output}
        inputs = [write_respelled_numbers(preparer, generator, part, formats) for part in parts]
        actual = preparer.prepare_inputs(inputs, excluded_filters=filters, **options)
        options = {"preprocessing": preparer.output}
        assert actual.dataset_hash == expected.dataset_hash
