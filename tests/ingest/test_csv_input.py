import bz2
import csv
import gzip
import io
import lzma
import random
import unicodedata
import zipfile

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.compat.readers.table_reader import TableReader
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.ingest.sources.listing import list_sources
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source_reader import READERS
from tests.support.tables import assert_batches_equal, build_loan_columns, format_csv

COLUMNS = build_loan_columns()
CLEAN = format_csv(COLUMNS)
HEADER, BODY = CLEAN.split("\n", 1)
TO_GERMAN = str.maketrans(",.", ".,")


def respell(separator=",", **formatters):
    changed = {
        name: [None if value is None else format_value(value) for value in COLUMNS[name]]
        for name, format_value in formatters.items()
    }
    return format_csv(COLUMNS | changed, separator)


def respell_missing(text):
    return format_csv({k: [text if v is None else v for v in vs] for k, vs in COLUMNS.items()})


EQUIVALENT_TEXTS = {
    "semicolons": format_csv(COLUMNS, ";"),
    "tabs": format_csv(COLUMNS, "\t"),
    "pipes": format_csv(COLUMNS, "|"),
    "crlf": format_csv(COLUMNS, line_end="\r\n"),
    "cr": format_csv(COLUMNS, line_end="\r"),
    "quoted": format_csv(COLUMNS, quoting=csv.QUOTE_ALL),
    "byte order mark": "\ufeff" + CLEAN,
    "no last line end": CLEAN.rstrip(),
    "blank rows": f"{HEADER}\n\n   \n{BODY},,,,,,\n\n",
    "title rows": f"Loans, by default\nlabel,default\n\n{CLEAN}",
    "repeated header": f"{HEADER}\n{CLEAN}{HEADER}\n",
    "header case": f"{HEADER.upper().replace(',', ' ,')}\n{BODY}",
    "column order": format_csv(dict(reversed(COLUMNS.items()))),
    "trailing separator": CLEAN.replace("\n", ",\n"),
    "decomposed accents": unicodedata.normalize("NFD", CLEAN),
    "spaces": respell(rate=" {} ".format, grade=" {}\u00a0".format),
    "decimal comma": respell(";", rate=lambda value: str(value).replace(".", ",")),
    "thousands commas": respell(amount="{:,}".format),
    "thousands points": respell(
        ";",
        amount=lambda value: f"{value:,}".translate(TO_GERMAN),
        rate=lambda value: str(value).translate(TO_GERMAN),
    ),
    "currency": respell(amount="${:,.2f}".format),
    "currency code": respell(amount="{} EUR".format),
    "rupees": respell(amount="₹{:,}".format),
    "reais": respell(amount="R$ {}".format),
    "exponent": respell(rate="{:.4E}".format),
    "brackets": respell(rate=lambda value: f"({-value})" if value < 0 else f"+{value}"),
    "float label": respell(default="{:.1f}".format),
    "word label": respell(default=["No", "YES"].__getitem__),
    "numeric booleans": respell(secured=int),
    **{text: respell_missing(text) for text in ("NA", "n/a", "NULL", "NaN", "?", " ")},
    **{
        pattern: respell(opened=f"{{:{pattern}}}".format)
        for pattern in (
            *("%d/%m/%Y", "%m/%d/%Y", "%d.%m.%Y", "%Y/%m/%d", "%d %b %Y", "%B %d, %Y"),
            *("%Y-%m-%dT01:00:00+01:00", "%m/%d/%Y 12:00:00 AM"),
            *("%d%b%Y", "%d%b%Y:00:00:00", "%Y-%b-%d", "%Y-%m-%d 02:00:00.000 +0200"),
        )
    },
}


@pytest.mark.parametrize("name", EQUIVALENT_TEXTS)
def test_variant_gives_the_clean_dataset(preparer, name):
    expected = preparer.prepare_inputs(pa.table(COLUMNS))
    assert preparer.prepare_text(EQUIVALENT_TEXTS[name]).manifest == expected.manifest


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (respell(rate="{}%".format), {"percent": "points"}),
        (respell(rate=lambda value: f"{value * 100:.0f} %"), {"percent": "fraction"}),
        (respell_missing("-999.0"), {"missing_values": ["-999"]}),
        (respell_missing("unknown"), {"missing_values": ["RATE=unknown", "grade=unknown"]}),
        (respell(opened="{:%m/%d/%y}".format), {"date_format": "%m/%d/%y", "earliest_year": 1969}),
        (respell(default=["good", "bad"].__getitem__), {"positive_labels": ["bad"]}),
        (f"{HEADER}\nEUR,%,,,,,\n{BODY}", {"dialect": Dialect(header_rows=2)}),
        (format_csv(COLUMNS, "^"), {"dialect": Dialect(separator="^")}),
        (CLEAN.encode("cp1252"), {"dialect": Dialect(encoding="cp1252")}),
        (CLEAN.encode("utf-16"), {"dialect": Dialect(encoding="utf-16")}),
    ],
    ids=range(10),
)
def test_option_gives_the_clean_records(preparer, text, options):
    expected = preparer.prepare_text(CLEAN).manifest.preprocessing.numeric_columns
    expected_records = preparer.read_records()
    assert preparer.prepare_text(text, **options).manifest.preprocessing.numeric_columns == expected
    assert_batches_equal(preparer.read_records(), expected_records)


def compress_zip(content):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("loans.csv", content)
    return buffer.getvalue()


@pytest.mark.parametrize(
    ("suffix", "compress"),
    [
        ("gz", lambda content: gzip.compress(content[:999]) + gzip.compress(content[999:])),
        ("bz2", bz2.compress),
        ("xz", lzma.compress),
        ("ZIP", compress_zip),
        ("zst", lambda content: pa.compress(content, "zstd", asbytes=True)),
    ],
)
def test_compressed_file_is_read_whole_or_refused(preparer, use_small_buffers, suffix, compress):
    content, name = compress(CLEAN.encode()), f"loans.csv.{suffix}"
    actual = preparer.prepare_inputs(preparer.write_file(content, name))
    assert actual.manifest == preparer.prepare_text(CLEAN).manifest
    with pytest.raises(InputError, match="cannot read"):
        preparer.prepare_inputs(preparer.write_file(content[:-30], name))


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        ("", {}, "no rows"),
        ("x,default\n", {}, "no rows"),
        ("x,defualt\n1,0\n", {}, "no column 'default' .is it 'defualt'"),
        ("x,default\n1,0\n", {"ignore": ["y"]}, "no column 'y'"),
        ("x,default\n1,0\n", {"missing_values": ["y=1"]}, "no column 'y'"),
        ("x,default\n1,0\n", {"ignore": ["x"]}, "no feature column"),
        ("x,default\n1,0\n", {"categorical": ["Default"]}, "both --label and --categorical"),
        ("x,default\n1,0\n", {"excluded_rows": [(0, 1)]}, "cover every record"),
        ("x,default\n1,0\n1,1\n", {"excluded_rows": [(1, 3)]}, "past the 2 records"),
        ("x,X,default\n1,1,0\n", {}, "column 'X' twice"),
        ("x,default\n1,0\n\n2,2\n", {}, "line 4: column 'default' has '2'.*binary"),
        ("x,default\n1,0\n3,\n", {}, "line 3: .* needs a label"),
        ("x,default\n1,a\n2,b\n", {"positive_labels": ["c"]}, "no record has.*'a', 'b'"),
        ("x,default\n1,bad\n2,Bad\n", {"positive_labels": ["bad"]}, "line 3: .* letter case"),
        ("x,w,default\n1,65,0\n", {"weight": "w"}, "line 2: column 'w' has '65'"),
        ("x,w,default\n1,,0\n", {"weight": "w"}, "column 'w' has no value"),
        ('x,c,default\n1,"a\nb",0\n2,a,1\nabout 3,a,0\n', {}, "line 5: .*'about 3'.*--missing-v"),
        ("x,default\n1,0\n2,1,7\n", {}, "line 3 has 3 fields, but the header has 2"),
        ('default,c\n0,a\n1,"b\n0,c\n', {}, "line 3: a quote is never closed"),
        ("x,default\n5%,0\n", {}, "line 2: .*'5%'.*--percent"),
        ("x,default\n$5,0\n€6,1\n", {}, "another currency"),
        ('x,default\n"1,234",0\n', {}, "'1,234'.*--decimal-mark"),
        ("x;default\n1.234;0\n12;1\n", {}, "'1.234'.*--decimal-mark"),
        ("x;default\n1.5;0\n1,5;1\n", {}, "line 3: .*--decimal-mark"),
        ("x,default\n01/02/2024,0\n", {}, "'01/02/2024'.*--date-format"),
        ("x,default\n31/01/24,0\n", {}, "'31/01/24'.*--date-format"),
        ("x,default\n2023-02-28,0\n2023-02-30,0\n", {}, "line 3: .*not a date"),
        (respell(amount="{} sqft".format), {}, "line 2: column 'amount'.*not a number"),
        (f"{HEADER}\nEUR,%,,,,,\n{BODY}", {}, "line 2: .*--header-rows 2"),
        (CLEAN.encode("cp1252"), {}, r"line \d+ is not utf-8 text; pass --encoding"),
        (CLEAN.encode("utf-16"), {}, "is not utf-8 text; pass --encoding"),
        (",".join(f"c{n}" for n in range(5000)) + ",default\n", {}, "the limit is 4096"),
    ],
    ids=lambda value: value[:30] if isinstance(value, str) else "",
)
def test_bad_input_names_the_cause_and_leaves_no_output(preparer, text, options, message):
    with pytest.raises(InputError, match=message):
        preparer.prepare_text(text, **options)
    assert [path.name for path in preparer.directory.iterdir()] == ["input-0"]


def test_line_number_is_right_in_a_later_block(preparer, use_small_buffers):
    columns = build_loan_columns(900)
    columns["rate"][777] = "#DIV/0!"
    with pytest.raises(InputError, match="line 779: column 'rate' has '#DIV/0!'"):
        preparer.prepare_text(format_csv(columns, line_end="\r\n"))


def test_literal_value_is_a_category(preparer):
    text = "country,default\nNA,0\nNA,1\n,0\n"
    preparer.prepare_text(text, literal_values=["NA"])
    assert preparer.read_records().categories[:, 0].tolist() == [2, 2, 0]


def test_bad_files_are_refused(preparer, tmp_path):
    table = pa.table(COLUMNS)
    pq.write_table(table, buffer := io.BytesIO())
    for inputs, message in [
        (tmp_path / "absent.csv", "No such file"),
        (preparer.write_file(buffer.getvalue()[:-9], "loans.parquet"), "cannot read Parquet"),
        (preparer.write_file("PK", "loans.xlsx"), "save it as Parquet or CSV"),
        ([table, table.drop_columns("rate")], "'rate' is in only one of table 1 and table 2"),
        (table.append_column("tags", [[[1]] * 80]), "column 'tags' of type list"),
        (table.append_column("raw", pa.array([b"\xff"] * 80).view(pa.string())), "'raw'.*UTF"),
        (7, "neither a path nor a table"),
    ]:
        with pytest.raises(InputError, match=message):
            preparer.prepare_inputs(inputs)


def test_a_registered_reader_overrides_the_unsupported_suffixes(preparer, monkeypatch):
    monkeypatch.setitem(READERS, "orc", READERS["parquet"]._replace(name_pattern=r".*\.orc"))
    (source,) = list_sources(preparer.write_file("ORC", "loans.orc"), pytest.fail)
    assert source.format == "orc"


@pytest.mark.parametrize("seed", range(60))
def test_blocks_give_the_records_of_the_standard_parser(preparer, monkeypatch, seed):
    generator = random.Random(seed)
    monkeypatch.setattr(
        "exactring.ingest.sources.csv.blocks.BLOCK_BYTES", generator.randint(30, 60)
    )
    monkeypatch.setattr("exactring.ingest.sources.csv.blocks._TAIL_BYTES", generator.randint(1, 40))
    monkeypatch.setattr("exactring.ingest.sources.csv.reader.HEAD_BYTES", generator.randint(5, 20))
    fields = [
        "x",
        '5"',
        'a"b"',
        '"a,b"',
        '"\n"',
        '""""',
        '"a"",""\r\n"',
        '"a"b"',
        "é",
        '""',
        '"a,"',
        '"b\n"',
    ]
    text = "a,b\n" + "".join(
        ",".join(generator.choices(fields, k=2)) + generator.choice(["\n", "\r\n", "\r", "\n\n"])
        for _ in range(100)
    )
    request = ReadRequest(
        required_columns="ab", ignored_columns=None, label=None, dialect=Dialect(), warn=print
    )
    with OrderedPool(2) as pool:
        reader = TableReader(list_sources(preparer.write_file(text), print), request, pool)
        chunks = list(reader.read_chunks())
    records = [row for chunk in chunks for row in chunk.table.to_pylist()]
    rows = [[row["a"] or "", row["b"] or ""] for row in records]
    expected = csv.reader(io.StringIO(text, newline=""))
    assert rows == [row for row in expected if "".join(row).strip()][1:]


def test_only_the_columns_that_are_read_must_be_utf8(preparer):
    content = b"x,note,default\n1,\xff,0\n2,a,1\n"
    assert preparer.prepare_text(content, ignore=["note"]).manifest.record_count == 2
    with pytest.raises(InputError, match="line 2 is not utf-8"):
        preparer.prepare_text(content)
