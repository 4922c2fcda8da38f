"""No CSV row is dropped or joined without an error, and no ordinary one is refused."""

import bz2
import lzma
import random

import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from exactring.ingest.sources.arrow_types import simplify_cells
from tests.support.tables import format_csv

VERSION_3 = Dialect(reader_version=3)
HEADER = "home,amount,score,default\n"
HOMES = "RENT", "Source Verified", "OWN"
LINES = [f"{HOMES[n % 3]},{500 + n * 37 % 900},{600 + n % 47},{n % 2}\n" for n in range(300)]


def count_records(preparer, content, name="loans.csv", **options):
    path = preparer.write_file(content, name)
    return preparer.prepare_inputs(path, **options).manifest.record_count


def test_row_with_only_an_ignored_cell_keeps_its_index(preparer):
    columns = {"id": [f"L{n}" for n in range(40)], "x": [*range(40)], "default": [0, 1] * 20}
    columns["x"][5] = columns["default"][5] = None
    text, options = format_csv(columns), {"ignore": ["id"]}
    with pytest.raises(InputError, match="line 7"):
        preparer.prepare_text(text, **options)
    assert count_records(preparer, text, dialect=VERSION_3, **options) == 39
    options |= {
        "excluded_filters": [ColumnFilter(column="default", values=[""])],
        "excluded_rows": [(9, 10)],
    }
    expected = preparer.prepare_inputs(pa.table(columns), **options).dataset_hash
    assert preparer.prepare_text(text + ",,\n", **options).dataset_hash == expected


@pytest.mark.parametrize("last_row", [11, 12, 70])
@pytest.mark.parametrize("inserted_line", ["", "\n", "id,employer,x,y,default\n"])
def test_stray_quotes_are_refused_whatever_lies_between(preparer, last_row, inserted_line):
    employers = {10: '"Big Sky', last_row: 'Pipes 12"'}
    lines = [f"L{n},{employers.get(n, 'Acme')},{['NA,7,N', '5,NA,Y'][n % 2]}\n" for n in range(100)]
    lines.insert(11, inserted_line)
    with pytest.raises(InputError, match="line 12: a quote is not closed"):
        preparer.prepare_text("id,employer,x,y,default\n" + "".join(lines), keys=["id"])


@pytest.mark.parametrize("note", ["a, b, c\nd, e, f\ng, h, i", '{\n"a": 1,\n"b": [2,3],\n}'])
def test_multi_line_text_is_one_cell(preparer, note):
    columns = {"x": range(20), "note": [note] * 20, "default": [0, 1] * 10}
    assert count_records(preparer, format_csv(columns)) == 20


@pytest.mark.parametrize("employer", [r'"Pipes 12\""', '"Big Sky'])
def test_quote_that_moves_text_between_cells_is_refused(preparer, employer):
    lines = [f'{employer if n == 5 else "Acme"},"Austin, TX",{n},{n % 2}\n' for n in range(20)]
    text = "employer,city,age,default\n" + "".join(lines)
    with pytest.raises(InputError, match="line 7: a quote"):
        preparer.prepare_text(text)
    assert count_records(preparer, text, dialect=VERSION_3) == 20


@pytest.mark.parametrize(("module", "name"), [(lzma, "a.csv.xz"), (bz2, "a.csv.bz2")])
def test_every_compressed_stream_is_read_or_refused(preparer, module, name):
    parts = [HEADER, *LINES[:100]], [], LINES[100:]
    first, empty, last = (module.compress("".join(part).encode()) for part in parts)
    assert count_records(preparer, first + empty + last, name) == 300
    for damaged in (b"?" + last[1:], last[:40] + b"???" + last[43:], last[:-9]):
        with pytest.raises(InputError, match="cannot read"):
            count_records(preparer, first + damaged, name)
    if module is lzma:
        padded = first + bytes(4) + last + bytes(8)
        assert count_records(preparer, padded, name) == 300
        assert count_records(preparer, padded, name, dialect=VERSION_3) == 100


def test_zero_filled_sector_is_refused_at_any_offset(preparer):
    content = "".join([HEADER, *LINES]).encode()
    for offset in (*range(512, 540), len(content) - 512):
        with pytest.raises(InputError, match="512 zero bytes"):
            count_records(preparer, content[:offset] + bytes(512) + content[offset + 512 :])
    with pytest.raises(InputError, match="4096 zero bytes"):
        preparer.prepare_inputs([preparer.write_file(content), preparer.write_file(bytes(4096))])
    assert count_records(preparer, content.replace(b"OWN", b"OWN" + bytes(20))) == 300


@pytest.mark.parametrize("first_name", ["home", ""])
def test_repeated_quoted_header_may_have_a_byte_order_mark(preparer, first_name):
    header = f'\ufeff"{first_name}","amount","score","default"\n'
    text = "".join([header, *LINES[:50], header, *LINES[50:]])
    assert count_records(preparer, text) == 300
    assert len(preparer.encode_inputs(preparer.write_file(text), False).labels) == 300


def test_field_may_exceed_the_default_limit_of_the_csv_module(preparer):
    lines = [f"{20 + n * 7 % 30},{'x' * 140_000},{'NY'[n % 2]}\n" for n in range(40)]
    text = "age,report,default\n" + "".join(lines)
    assert count_records(preparer, text, ignore=["report"]) == 40
    with pytest.raises(InputError, match="line 42 has 2 fields"):
        count_records(preparer, text + "5,x\n" + lines[0], ignore=["report"])


def test_dictionary_expands_with_64_bit_offsets():
    assert simplify_cells(pa.array(["a", "b"]).dictionary_encode()).type == pa.large_string()


@pytest.mark.parametrize("end", ["Source Verified,400,6", "Source Verified,", "Source Ver"])
def test_truncated_record_is_no_note(preparer, end):
    text = "".join([HEADER, *LINES])
    with pytest.raises(InputError, match=r"line 302 has \d fields"):
        count_records(preparer, text + end)
    assert count_records(preparer, text + end, dialect=VERSION_3) == 300
    assert count_records(preparer, text + "Source: core banking") == 300


@pytest.mark.parametrize("names", ["vintage maturity", "account", "vintage", "amount funded"])
def test_record_with_the_mean_of_a_column_is_no_summary(preparer, names):
    generator, paths = random.Random(1), []
    for _ in range(20):
        months = generator.choices(range(1, 13), k=1000)
        amounts = generator.choices(range(1000, 9000), k=1000)
        columns = {
            "vintage": [202300 + month for month in months],
            "maturity": [202600 + month for month in months],
            "account": generator.sample(range(4 * 10**15, 4 * 10**15 + 10**6), 1000),
            "amount": amounts,
            "funded": amounts,
        }
        columns = {name: columns[name] for name in names.split()} | {
            "state": generator.choices([None, *(a + b for a in "CNT" for b in "AXYZVW")], k=1000),
            "default": generator.choices([0, 1], k=1000),
        }
        paths.append(preparer.write_file(format_csv(columns)))
    assert preparer.prepare_inputs(paths).manifest.record_count == 20_000


def test_subtotal_of_a_long_group_is_refused(preparer):
    generator, lines = random.Random(1), ["branch,age,age_at_end,amount,default\n"]
    for branch in ("North", "South"):
        ages = generator.choices(range(20, 70), k=5000)
        amounts = generator.choices(range(1000, 9000), k=5000)
        for age, amount in zip(ages, amounts, strict=True):
            lines.append(f"{branch},{age},{age + 3},{amount},{generator.choice('YN')}\n")
        lines.append(f"{branch} Subtotal,,,{sum(amounts)},N\n")
    with pytest.raises(InputError, match="line 5002 has 'North Subtotal'"):
        count_records(preparer, "".join(lines), dialect=Dialect(footer_rows=1))


def test_second_record_is_no_subtotal_of_a_similar_first_one(preparer):
    lines = [f"{4 * 10**15 + n},{202301 + n % 12},RENT,A,{'YN'[n % 2]}\n" for n in range(30)]
    lines[1] = lines[1].replace("RENT,A", "Trailer,")
    assert count_records(preparer, "account,vintage,home,grade,default\n" + "".join(lines)) == 30


@pytest.mark.parametrize(
    ("names", "address"),
    [
        ("age address default", "12 Main St,Apt 4\nAustin,TX"),
        ("age default address", "12 Main St\nAustin,TX,78701"),
        ("address age default", "Flat 2,Rose Court,12 Main St\nLeeds"),
        ("amount age address default", "Flat 2,12 Main St\r\nAustin,TX,USA"),
    ],
)
def test_two_line_address_with_the_separators_of_two_records_is_one_cell(preparer, names, address):
    columns = {"age": range(20, 40), "amount": range(500, 520), "default": [0, 1] * 10}
    columns = {name: columns.get(name, [address] * 20) for name in names.split()}
    expected = preparer.prepare_inputs(pa.table(columns)).dataset_hash
    assert preparer.prepare_text(format_csv(columns)).dataset_hash == expected


@pytest.mark.parametrize("cell", ["", "NULL", "A", "41AB", "true", "not given"])
@pytest.mark.parametrize("missing_value", ["not given", "age=not given"])
def test_stray_quotes_in_adjacent_rows_are_refused(preparer, cell, missing_value):
    text = "employer,age,default\n" + "".join(f"Acme,{20 + n},{'YN'[n % 2]}\n" for n in range(20))
    preparer.prepare_text(text, missing_values=[missing_value])
    path = preparer.write_file(f'{text}"Big Sky,{cell},Y\nPipes 12",30,N\n')
    with pytest.raises(InputError, match="line 22: a quote is not closed"):
        preparer.encode_inputs(path)
    with pytest.raises(InputError, match="line 22: a quote is not closed"):
        preparer.prepare_inputs(path, missing_values=[missing_value])


def test_leading_zero_bytes_are_refused_only_if_they_may_replace_a_record(preparer):
    start, end = "".join([HEADER, *LINES[:9]]), "".join(LINES[9:])
    assert count_records(preparer, start + "\0" * 3 + end) == 300
    with pytest.raises(InputError, match="line 11 has 4 zero bytes"):
        count_records(preparer, start + "\0" * 4 + end)
