"""A reading depends on the included rows, and not on files, splits, chunks or excluded rows."""

import functools
import pickle
import random
from datetime import date

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.engines.engine import LocalEngine
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions
from exactring.ingest.plan import split_reader
from exactring.ingest.plan.draft import draft_plan
from exactring.ingest.plan.evidence import gather_evidence, merge_evidence
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.plan.split_reader import read_split
from exactring.ingest.sources.listing import list_sources
from exactring.ingest.value_rules import build_value_rules
from tests.support.tables import assert_batches_equal, build_loan_columns, format_csv

ROW_COUNT = 1500  # more than the rows from which a draft takes its kinds


def build_draft(inputs):
    options, sources = PrepareOptions(label="default"), list_sources(inputs, print)
    with LocalEngine(2) as engine:
        return draft_plan(sources, options, Dialect(), build_value_rules(options), engine, print)


def generate_columns(generator):
    """Return values whose texts show their notation or kind in one random row each."""
    rows = range(ROW_COUNT)
    columns = {
        "amount": [generator.randrange(1000, 90_000) for _ in rows],
        "rate": [generator.randrange(1001, 9000) / 1000 for _ in rows],
        "opened": [date(2020, generator.randint(1, 12), generator.randint(1, 12)) for _ in rows],
        "branch": [str(generator.randint(10, 30)) for _ in rows],
        "default": [generator.randrange(2) for _ in rows],
    }
    for name, value in ("rate", 2.5), ("opened", date(2020, 3, 25)), ("branch", "07"):
        columns[name][generator.randrange(1, ROW_COUNT)] = value
    return columns


def spell_columns(columns, mark, date_format):
    marks = str.maketrans(".,", ".," if mark == "." else ",.")
    return columns | {
        "amount": [f"{value:,}".translate(marks) for value in columns["amount"]],
        "rate": [f"{x:.{1 if x == 2.5 else 3}f}".translate(marks) for x in columns["rate"]],
        "opened": [value.strftime(date_format) for value in columns["opened"]],
    }


def write_parts(preparer, columns, bounds, separator=";"):
    parts = (
        {name: cells[start:stop] for name, cells in columns.items()}
        for start, stop in zip([0, *bounds], [*bounds, None], strict=True)
    )
    return [preparer.write_file(format_csv(part, separator)) for part in parts]


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("seed", range(12))
def test_one_cell_anywhere_decides_for_all_files_and_splits(preparer, seed):
    generator = random.Random(seed)
    columns, options = generate_columns(generator), {"excluded_rows": [(0, 1)]}
    expected = preparer.prepare_inputs(pa.table(columns), **options).dataset_hash
    marks, formats = generator.sample(".,", 2), generator.sample(["%d/%m/%Y", "%m/%d/%Y"], 2)
    texts = spell_columns(columns, marks[0], formats[0])
    layout = sorted(generator.sample(range(1, ROW_COUNT), seed % 4)), generator.choice(",;")
    scored = preparer.encode_inputs(write_parts(preparer, texts, *layout))
    assert_batches_equal(scored, preparer.encode_inputs(pa.table(columns)))
    # The excluded first row has the other notation.
    texts["rate"][0], texts["opened"][0] = f"1{marks[1]}5", date(2020, 1, 31).strftime(formats[1])
    paths = write_parts(preparer, texts, *layout)
    assert preparer.prepare_inputs(paths, **options).dataset_hash == expected


@pytest.mark.usefixtures("use_small_buffers")
def test_each_split_of_a_decoded_plan_is_readable_alone(preparer, tmp_path):
    columns = build_loan_columns(ROW_COUNT) | {"row": range(ROW_COUNT)}
    columns["note"] = ["first line\nsecond line\nthird line"] * ROW_COUNT
    text = format_csv(columns)
    pq.write_table(pa.table(columns), path := tmp_path / "loans.parquet", row_group_size=400)
    plan = build_draft([preparer.write_file(text), path])
    assert sum(split.byte_range is not None for split in plan.splits) > 2
    assert sum(split.stop_group is not None for split in plan.splits) == 4
    decoded = msgspec.json.decode(msgspec.json.encode(plan), type=ReadPlan)
    assert decoded == plan == pickle.loads(pickle.dumps(plan))
    indices = []
    for index in reversed(range(len(plan.splits))):
        for chunk in read_split(decoded, index):
            first_row = chunk.first_index % ROW_COUNT
            rows = list(map(int, chunk.table["row"].to_pylist()))
            assert rows == list(range(first_row, first_row + chunk.row_count))
            location = f"line {2 + 3 * first_row}" if chunk.separator else f"row {1 + first_row}"
            assert chunk.describe_row(0).endswith(location)
            indices += range(chunk.first_index, chunk.first_index + chunk.row_count)
    assert sorted(indices) == list(range(2 * ROW_COUNT))


@pytest.mark.usefixtures("use_small_buffers")
def test_evidence_merges_associatively(preparer):
    texts = spell_columns(generate_columns(random.Random(1)), ",", "%d/%m/%Y")
    texts["rate"][-1], texts["opened"][-1] = "1.5", "01/31/2020"
    plan = build_draft(write_parts(preparer, texts, []))
    chunks = (chunk for index in range(len(plan.splits)) for chunk in read_split(plan, index))
    items = [gather_evidence(plan, chunk, None) for chunk in chunks]
    expected = functools.reduce(merge_evidence, items)
    assert expected.notation.decimal_mark == ","
    assert expected.notation.date_orders == {"opened": "day-first"}
    for middle in range(1, len(items)):
        halves = (functools.reduce(merge_evidence, x) for x in (items[:middle], items[middle:]))
        assert merge_evidence(*halves) == expected


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("group_size", [500, ROW_COUNT])
def test_sum_of_rows_in_earlier_byte_ranges_is_refused(preparer, group_size):
    generator, lines, excluded = random.Random(2), ["amount,rate,region,default"], []
    for _ in range(ROW_COUNT // group_size):
        amounts = [generator.randrange(100, 90_000) for _ in range(group_size)]
        lines += [f"{value},{value % 31},north,{value % 2}" for value in amounts]
        lines.append(f"{sum(amounts)},,Total,1")
        excluded.append((len(lines) - 2, len(lines) - 1))
    path = preparer.write_file("\n".join(lines))
    for count, (_, stop) in enumerate(excluded):
        with pytest.raises(InputError, match=f"line {stop + 1} has 'Total'"):
            preparer.prepare_inputs(path, excluded_rows=excluded[:count])
    assert (
        preparer.prepare_inputs(path, excluded_rows=excluded).manifest.included_count == ROW_COUNT
    )


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("line", ['"1,2,0', "1,2,3,4"])
def test_unreadable_line_of_a_middle_range_is_named(preparer, line):
    lines = ["amount,rate,default", *(f"{1000 + x},{x}.5,{x % 2}" for x in range(3000))]
    lines[1600] = line
    with pytest.raises(InputError, match="line 1601"):
        preparer.prepare_text("\n".join(lines))


@pytest.mark.usefixtures("use_small_buffers")
def test_second_currency_in_another_split_is_refused(preparer):
    amounts = [f"{'$' if row < 1000 else '€'}{row}" for row in range(ROW_COUNT)]
    paths = write_parts(preparer, {"amount": amounts, "default": [0, 1] * 750}, [1000])
    with pytest.raises(
        InputError, match=r"line 2: .*'€1000', but also amounts in another currency"
    ):
        preparer.prepare_inputs(paths)


@pytest.mark.usefixtures("use_small_buffers")
def test_converted_numbers_do_not_hide_evidence(preparer):
    """The first rows let the CSV reader convert both columns, but only by an excluded row."""
    columns = {
        f"large{x}": [10**6 + (row * 7919 + x) % 9973 for row in range(400)] for x in range(4)
    }
    columns |= {"amount": ["1.5", *["950"] * 298, *["1.200"] * 101], "default": [0, 1] * 200}
    with pytest.raises(InputError, match="grouped thousands"):
        preparer.prepare_text(format_csv(columns), excluded_rows=[(0, 1)])


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("excluded_rows", [[], [(5, 9)]])
def test_typed_parquet_is_read_once(preparer, tmp_path, monkeypatch, excluded_rows):
    table, first_rows = pa.table(build_loan_columns(6000)), []
    pq.write_table(table, path := tmp_path / "loans.parquet", row_group_size=2000)
    split_source = split_reader.split_source

    def record_read(source, request, use_threads, first_row, *bounds):
        first_rows.append(first_row)
        return split_source(source, request, use_threads, first_row, *bounds)

    monkeypatch.setattr(split_reader, "split_source", record_read)
    preparer.prepare_inputs(path, excluded_rows=excluded_rows)
    assert sorted(filter(None, first_rows)) == [2000, 4000]  # the first rows are also sampled


def test_file_without_rows_may_have_other_columns(preparer):
    full, empty = (
        preparer.write_file(format_csv(build_loan_columns())),
        preparer.write_file("default,x\n"),
    )
    expected = preparer.prepare_inputs(full).dataset_hash
    for paths in [full, empty], [empty, full]:
        result = preparer.prepare_inputs(paths)
        assert (result.dataset_hash, result.warnings) == (expected, (f"{empty} has no rows",))


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("blank_lines", ["\n", "\r\n", "\n \n"])
def test_heading_at_the_start_of_a_block_or_byte_range_is_skipped(preparer, blank_lines):
    lines = [f"{1000 + row},{row}.5,{row % 2}\n" for row in range(ROW_COUNT)]
    expected, actual = (
        preparer.prepare_text("amount,rate,default\n" + heading.join(lines)).dataset_hash
        for heading in ("", f"{blank_lines}Loans of the next region\n")
    )
    assert actual == expected


def test_other_mark_in_a_row_that_only_the_decimal_comma_excludes(preparer):
    lines = "".join(f"{6 + row}.123;{row},5;{row % 2}\n" for row in range(40))
    filters = [ColumnFilter(column="amount", minimum="2000", maximum="5000")]
    expected, actual = (
        preparer.prepare_text(
            f"amount;rate;default\n3.500;{rate};0\n{lines}", excluded_filters=filters
        )
        for rate in ("1,5", "1.5")
    )
    assert actual.dataset_hash == expected.dataset_hash
    with pytest.raises(InputError, match=r"line 2.*'1.5'"):  # the comma includes 5.500
        preparer.prepare_text(
            f"amount;rate;default\n5.500;1.5;0\n{lines}",
            excluded_filters=[ColumnFilter(column="amount", minimum="2", maximum="6")],
        )


def test_other_date_order_in_a_row_that_only_day_first_excludes(preparer):
    lines = "".join(f"01/01/{2000 + x},{13 + x}/01/2020,{x % 2}\n" for x in range(16))
    filters = [ColumnFilter(column="opened", minimum="2020-04-01", maximum="2020-04-30")]
    expected, actual = (
        preparer.prepare_text(
            f"opened,due,default\n03/04/2020,{due},0\n{lines}", excluded_filters=filters
        )
        for due in ("31/01/2020", "01/31/2020")
    )
    assert actual.dataset_hash == expected.dataset_hash
