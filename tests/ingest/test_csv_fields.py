"""The one-pass CSV parser gives what Arrow's gives, or declines the block."""

import csv
import io
import random
from unittest import mock

import numpy as np
import pytest

from exactring.errors import InputError
from exactring.ingest.sources.csv import fields as csv_fields
from exactring.ingest.sources.csv.blocks import Block
from exactring.ingest.sources.csv.fields import FRACTION, INTEGER, SKIPPED, TEXT
from tests.support.tables import format_csv

ODD_CELLS = [
    *("-", "007", "1.", ".5", "-.5", "1e5", " 1", "NA", "+1", "1.2.3", "1234567890123456", "é"),
    *("1" * 30, '"1,5"', '"a""b"', '"a\nb"', 'a"b', '"a"b', "1,2", "\n", "0.1234567890123456"),
]


def draw_cell(generator, is_integer, odd_share):
    if generator.random() < odd_share:
        return generator.choice(ODD_CELLS)
    digits = str(generator.randrange(10 ** generator.randint(1, 8)))
    if not is_integer and generator.random() < 0.8:
        digits += "." + "".join(generator.choices("0123456789", k=generator.randint(1, 7)))
    return generator.choice(["", '""', digits, digits, f"-{digits}", f'"{digits}"'])


def test_fields_equal_those_of_the_standard_parser():
    generator, modes = random.Random(0), np.array([FRACTION, SKIPPED, INTEGER, TEXT, FRACTION])
    accepted_count = 0
    for _ in range(1500):
        share, line_end = generator.choice([0, 0.03]), generator.choice(["\n", "\r\n", "\r"])
        lines = [
            ",".join(draw_cell(generator, m == INTEGER, share) for m in modes) for _ in "12345"
        ]
        content = "".join(line + line_end for line in lines).encode()
        block = Block(np.frombuffer(content, np.uint8).copy(), 1, len(content.splitlines()))
        if (table := csv_fields.split_fields(block, ",", modes)) is None:
            assert share > 0
            continue
        accepted_count += 1
        table.validate(full=True)
        columns = list(zip(*csv.reader(io.StringIO(content.decode(), newline="")), strict=True))
        for name in table.column_names:
            cells = columns[int(name)]
            if table[name].type == "string":
                assert name == "3" or share > 0
                assert table[name].to_pylist() == [cell or None for cell in cells]
            else:
                assert not {*cells} & {*ODD_CELLS}
                np.testing.assert_array_equal(table[name], [float(cell or "nan") for cell in cells])
    assert accepted_count > 1000


@pytest.mark.parametrize("late", ["12", "007", "1.200", "NA", "$5", "none", "1" * 17, "-999"])
def test_dataset_or_error_is_that_of_the_text_path(preparer, use_small_buffers, monkeypatch, late):
    generator = random.Random(1)
    rows = [
        [*(draw_cell(generator, index % 2, 0) for index in range(8)), str(row % 7), str(row % 2)]
        for row in range(400)
    ]
    rows[333][8] = late
    path = preparer.write_file(
        "".join(",".join(row) + "\n" for row in [[*"abcdefghi", "default"], *rows])
    )

    def run_prepare():
        try:
            return preparer.prepare_inputs(path, missing_values=["-999"])
        except InputError as error:
            return str(error)

    monkeypatch.setattr(csv_fields, "split_fields", mock.Mock(wraps=csv_fields.split_fields))
    actual = run_prepare()
    assert csv_fields.split_fields.call_count > 3
    monkeypatch.setattr(csv_fields, "choose_modes", lambda *_: None)
    assert actual == run_prepare()


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("options", [{"missing_values": ["-999.9"]}, {"excluded_rows": [(1, 2)]}])
def test_unread_cell_with_a_decimal_point_makes_no_later_cell_a_fraction(preparer, options):
    generator = random.Random(0)
    columns = {n: [f"{generator.randrange(10**6, 10**7)},5" for _ in range(400)] for n in "abcd"}
    incomes, hashes = [generator.randrange(1000, 90_000) for _ in range(400)], set()
    for template in ("{}", "{:,}"):
        cells = [template.format(income).replace(",", ".") for income in incomes]
        columns |= {"income": [cells[0], "-999.9", *cells[2:]], "default": [0, 1] * 200}
        hashes.add(preparer.prepare_text(format_csv(columns, ";"), **options).dataset_hash)
    assert len(hashes) == 1
