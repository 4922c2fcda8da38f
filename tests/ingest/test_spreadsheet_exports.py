"""Text guards, ordinal dates and totals that a spreadsheet or a conversion leaves in a table."""

import random
import re
from datetime import date, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from tests.support.tables import assert_batches_equal, build_loan_columns, format_csv

DAYS = [date(2020, 1, 1) + timedelta(5 * index) for index in range(74)] + [date(2021, 9, 24)] * 6


def write_parquet(preparer, columns, **options):
    path = preparer.write_file(b"", "loans.parquet")
    pq.write_table(pa.table(columns), path, **options)
    return path


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("template", ['="{}"', "'{}"])
@pytest.mark.parametrize("first_row", [0, 290])
def test_guarded_cells_have_their_values(preparer, template, first_row):
    columns = build_loan_columns(300) | {"zip": [f"{index % 9:05}" for index in range(300)]}
    expected = preparer.prepare_text(format_csv(columns), keys=["zip"], categorical=["zip"])
    for name in ("amount", "rate", "opened", "zip", "default"):
        cells = ["" if cell is None else str(cell) for cell in columns[name]]
        columns[name] = [*cells[:first_row], *map(template.format, cells[first_row:])]
    text = format_csv(columns)
    unquoted = re.sub(r'"=""([^"]*)"""', r'="\1"', text)
    for inputs in (*map(preparer.write_file, (text, unquoted)), write_parquet(preparer, columns)):
        result = preparer.prepare_inputs(inputs, keys=["zip"], categorical=["zip"])
        assert result.dataset_hash == expected.dataset_hash
    last_row = preparer.encode_inputs(pa.table(columns)[299:], with_labels=False)
    assert last_row.levels.tolist() == preparer.read_records().levels[299:].tolist()


def test_one_guarded_row_finds_its_key_and_names_keep_their_apostrophe(preparer):
    keys = ["007", "'s-Hertogenbosch", "s-Hertogenbosch", "'7'", "=1+1", "1+1"]
    preparer.prepare_inputs(pa.table({"key": keys * 2, "default": [0, 1] * 6}))
    rows = [preparer.encode_inputs({"key": [key]}, False) for key in [*keys, "'007", '="007"']]
    categories = [row.categories.item() for row in rows]
    assert sorted(categories[:6]) == list(range(2, 8))
    assert categories[6:] == [categories[0]] * 2


def test_model_of_reader_version_2_keeps_its_guarded_keys(preparer):
    table = pa.table({"key": ["'1", "'2"] * 10, "default": [0, 1] * 10})
    first = preparer.prepare_inputs(table, dialect=Dialect(reader_version=2))
    assert len(first.manifest.preprocessing.categorical_columns) == 1
    later = preparer.prepare_inputs(table, preprocessing=preparer.output, format_version=2)
    assert later.dataset_hash == first.dataset_hash
    assert_batches_equal(preparer.encode_inputs(table), preparer.read_records())


@pytest.mark.parametrize("pattern", ["%Y-%j", "%Y-%jT00:00:00"])
def test_ordinal_dates_are_dates(preparer, pattern):
    expected = preparer.prepare_inputs(pa.table(build_loan_columns() | {"opened": DAYS}))
    columns = build_loan_columns() | {"opened": [day.strftime(pattern) for day in DAYS]}
    assert preparer.prepare_text(format_csv(columns)).dataset_hash == expected.dataset_hash
    assert preparer.prepare_inputs(pa.table(columns), Dialect(reader_version=2))[0] != expected[0]


@pytest.mark.usefixtures("use_small_buffers")
def test_serial_numbers_like_ordinal_dates_stay_keys(preparer):
    table = pa.table({"case": [f"2021-{n:03}" for n in range(1, 401)], "default": [0, 1] * 200})
    assert preparer.prepare_inputs(table).manifest.preprocessing.numeric_columns == ()
    table = table[:40].append_column("x", pa.array(range(40)))
    filters = [ColumnFilter(column="case", minimum="2021-01-02", maximum="2021-01-03")]
    preparer.prepare_inputs(table, keys=["case"], excluded_filters=filters)
    assert (preparer.output / "keys-0.txt").read_text().startswith("2021-001\n\n\n2021-004\n")


def test_amounts_with_only_three_decimals_have_the_records_of_either_reading(preparer):
    amounts = random.Random(0).sample(range(1000, 999_000, 50), 80)
    hashes = {
        preparer.prepare_text(format_csv(build_loan_columns() | {"x": cells})).manifest.index_hash
        for cells in (amounts, [f"{amount / 1000:.3f}" for amount in amounts])
    }
    assert len(hashes) == 1


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize(
    ("row_count", "caption"), [(30, "Total"), (30, None), (250, "Total"), (250, "Grand Total")]
)
def test_total_at_the_end_of_a_parquet_file_is_refused(preparer, row_count, caption):
    columns = build_loan_columns(row_count)
    clean = preparer.prepare_inputs(pa.table(columns))
    total = {"amount": sum(columns["amount"]), "city": caption, "default": 1}
    with_total = {name: [*cells, total.get(name)] for name, cells in columns.items()}
    path, option = write_parquet(preparer, with_total), f"{row_count}:{row_count + 1}"
    for read_file in (
        lambda: preparer.encode_inputs(path, False),
        lambda: preparer.prepare_inputs(path),
    ):
        with pytest.raises(InputError, match=f"row {row_count + 1} has.*--exclude-rows {option}"):
            read_file()
    result = preparer.prepare_inputs(path, excluded_rows=[(row_count, row_count + 1)])
    assert result.manifest.preprocessing == clean.manifest.preprocessing
    for dialect in (Dialect(footer_rows=0), Dialect(reader_version=2)):
        assert preparer.prepare_inputs(path, dialect).manifest.record_count == row_count + 1


def test_last_parquet_record_with_a_caption_or_nulls_is_a_record(preparer):
    for seed in range(30):
        generator = random.Random(seed)
        columns = build_loan_columns(row_count := generator.randint(3, 60), seed)
        columns["city"][-1] = generator.choice(["Total", "Trailer", "Average", None])
        if columns["city"][-1] is None:
            columns["opened"][-1] = None
        columns["rate"][-1], columns["grade"][-1] = 1.5, "A"
        result = preparer.prepare_inputs(write_parquet(preparer, columns))
        assert result.manifest.record_count == row_count


@pytest.mark.parametrize("is_parquet", [False, True])
def test_record_that_resembles_one_running_sum_is_a_record(preparer, is_parquet):
    """1.992 could be the 1,992 that the rows above it add up to."""
    generator = random.Random(0)
    columns = {name: [generator.randrange(11, 50, 2) / 10 for _ in range(900)] for name in "abcd"}
    columns["a"][:801] = [*[2.49] * 800, 1.992]
    columns["b"][800] = columns["b"][-1] = None
    columns["default"] = [0, 1] * 450
    inputs = (
        write_parquet(preparer, columns) if is_parquet else preparer.write_file(format_csv(columns))
    )
    assert preparer.prepare_inputs(inputs).manifest.record_count == 900
