"""Write a bundle for each input that a released commit read differently from this one.

Run it in a checkout of that commit, with its src and root on PYTHONPATH: python THIS_FILE OUTPUT.
misread-inputs.tar.xz has the results of 38c67b3 and e7e2432, without what `rebuild` does not read.
"""

import gzip
import io
import lzma
import shutil
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from exactring import api
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.bundles import train_and_export

JOB = 'steps = 1\nglobal_batch_size = 16\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
# Not written here: 38c67b3 read it from a mock store, with an empty object for each partition.
MARKER_CASE = "directory-marker"
PART = "part-00000-a.parquet"


def format_rows(*cells, separator=",", row_count=60, rate="{}"):
    rows = [
        (f"L{n}", rate.format(n * 37 % 101), cells[n % len(cells)], str(n % 7 % 2))
        for n in range(row_count)
    ]
    return "".join(f"{separator.join(row)}\n" for row in [("id", "rate", "x", "y"), *rows]).encode()


def format_commas(*cells):
    return format_rows(*cells, separator=";", rate="{},5")


def encode_parquet(content, metadata=None, period_type=None):
    table, buffer = pyarrow.csv.read_csv(io.BytesIO(content)), io.BytesIO()
    if period_type:
        table = table.set_column(2, pa.field("x", pa.int64(), metadata=period_type), table["x"])
    pq.write_table(table.replace_schema_metadata(metadata), buffer)
    return buffer.getvalue()


def insert_line(line, index=30, content=None):
    lines = (content or PLAIN).splitlines(keepends=True)
    return b"".join([*lines[:index], line, *lines[index:]])


def exclude_rows(**fields):
    return {"excluded_filters": [ColumnFilter(column="x", **fields)]}


PLAIN = format_rows("3", "5", "8")
FIRST, SECOND = encode_parquet(PLAIN), encode_parquet(format_rows("4", "9"))
TOTALS = b"%d,%d" % (sum(n * 37 % 101 for n in range(60)), 320)
PERIOD = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq": "M"}'}
LAYOUTS = {
    "hive": {"base_0000001/000000_0": FIRST, "delta_0000002_0000002_0000/000000_0": SECOND},
    "ducklake": {f"ducklake-{'0' * 36}.parquet": FIRST},
    "streaming-sink": {PART: FIRST, "_spark_metadata/0": b"v1\n"},
    "databricks": {"part-00000-tid-7-a.parquet": FIRST, "_started_7": b""},
    "temporary-names": {"a.parquet": FIRST, "a.parquet.bak": FIRST, "a.tmp.parquet": SECOND},
    "failed-job": {PART: FIRST, f"_temporary/0/task/{PART}": SECOND},
    "stale-success": {PART: FIRST, f"_temporary/0/task/{PART}": FIRST, "_SUCCESS": b""},
    "copies": {"a.csv": PLAIN, "a.csv.gz": gzip.compress(PLAIN, mtime=0), "a.parquet": FIRST},
    "padded-xz": {"a.csv.xz": lzma.compress(PLAIN) + bytes(4) + lzma.compress(b"L60,1,3,0\n")},
    "damaged-xz": {"a.csv.xz": lzma.compress(PLAIN) + b"damaged second stream"},
    "parquet-totals": {"a.parquet": encode_parquet(PLAIN + b"Total,%s,1\n" % TOTALS)},
    "parquet-period": {"a.parquet": encode_parquet(PLAIN, period_type=PERIOD)},
}
CASES = {name: (files, {}) for name, files in LAYOUTS.items()} | {
    "late-grouping": (format_rows("950", "0", row_count=1100) + b"L,1,1.200,0\n", {}),
    "grouping-beside-fraction": (format_rows("950", "1.200", rate="0.{}5"), {}),
    "grouped-currency": (format_rows("69.326 €", "12.500 €"), {}),
    "half-years": (format_rows("2024H1", "2024H2"), {}),
    "short-quarters": (format_rows("1Q24", "2Q24"), {}),
    "fiscal-years": (format_rows("FY2024", "FY2023"), {}),
    "underscores": (format_rows("69_326.25", "1_000.5"), {}),
    "numpy-text": (format_rows("np.float64(1.5)", "np.float64(2.5)"), {}),
    "total": (insert_line(b"Portfolio,%s,1\n" % TOTALS, 1), {}),
    "average": (PLAIN + b"Average,50,5.33,0.43\n", {"positive_labels": ["1"]}),
    "subtotal": (PLAIN + b"Subtotal,%s,1\n" % TOTALS + PLAIN[12:], {}),
    "missing-grouped": (format_rows("3", "5", "9999"), {"missing_values": ["9,999"]}),
    "missing-percent": (
        format_rows("3%", "5%", "-999%"),
        {"missing_values": ["-999"], "percent": "fraction"},
    ),
    "missing-day": (
        format_rows("2020-01-02", "9999-12-31 23:59:59"),
        {"missing_values": ["9999-12-31"]},
    ),
    "missing-month-name": (format_rows("Jan 2020", "Dec 9999"), {"missing_values": ["Dec-9999"]}),
    "sentinel": (format_rows("3", "5", "8", "-999"), {}),
    "small-weights": (format_rows("0.013", "0.05"), {"weight": "x"}),
    "text-guards": (format_rows("'123", "'124"), {}),
    "ordinal-days": (format_rows("2021-267", "2021-268"), {}),
    "roman-quarters": (format_rows("III/2024", "IV/2024"), {}),
    "short-months": (format_rows(*(f"{month:02}-24" for month in range(1, 13))), {}),
    "packed-days": (format_rows("3122024", "13122024", "4112023"), {}),
    "key-variant": (format_rows("AB7", "ab7", "c", "d"), exclude_rows(values=["AB7"])),
    "number-variant": (format_rows("7", "+7", "8", "9"), exclude_rows(values=["7"])),
    "point-range": (format_rows("AB", "ab", "c", "d"), exclude_rows(minimum="AB", maximum="AB")),
    "missing-point-range": (
        format_rows("7", "8", "9"),
        exclude_rows(minimum="7", maximum="7") | {"missing_values": ["7"]},
    ),
    "missing-in-range": (
        format_rows("6", "7", "8", "9", "12"),
        exclude_rows(minimum="6", maximum="8") | {"missing_values": ["7"], "keys": ["x"]},
    ),
    "flag-variant": (format_rows("true", "t", "false", "f"), exclude_rows(values=["true"])),
    "grouped-range": (format_rows("5", "100", "1500", "9000"), exclude_rows(minimum="2,000")),
    "infinite-range": (
        format_rows("100", "900", "20000", "100000"),
        exclude_rows(minimum="20000", maximum="inf"),
    ),
    "day-spelling": (format_rows("2020-01-15", "2020-01-16"), exclude_rows(values=["15.01.2020"])),
    "excluded-index": (
        {"a.parquet": encode_parquet(PLAIN, {"pandas": '{"index_columns": ["x"]}'})},
        exclude_rows(values=["3"]),
    ),
    "comma-categories": (format_commas("2,0", "2", "3"), {"categorical": ["x"]}),
    "comma-keys": (format_commas("2.000", "2", "1.201"), {"keys": ["x"]}),
    "comma-exclusion": (format_commas("2.000", "2", "3", "4"), exclude_rows(values=["2.000"])),
    "comma-missing": (format_commas("9999", "9998", "9997"), {"missing_values": ["9,999"]}),
    "excluded-evidence": (
        insert_line(b"L,1,13/01/2020,0\n", 1, format_rows("01/02/2020", "03/04/2020")),
        {"excluded_rows": [(0, 1)]},
    ),
    "weeks": (format_rows("2023-05", "2024-30"), {"date_format": "%Y-%W"}),
    "amounts-as-months": (format_rows("121500", "101200"), {"date_format": "%m%Y"}),
    "dotted-times": (format_rows("01.02.2020", "03.04.2020 10:00"), {"date_format": "%m.%d.%Y"}),
    "identifier-only-row": (insert_line(b"L,,,\n"), {}),
    "stray-quotes": (insert_line(b'"L,1,3,0\nid,rate,x,y\nN",3,8,0\n'), {}),
    "backslash-quote": (insert_line(b'"L\\",1,3,0\n'), {}),
    "zero-block": (insert_line(bytes(4096)), {}),
    "cut-record": (PLAIN + b"Source Verified,400", {}),
    "inner-currency": (format_rows("12€50", "13€20"), {}),
    "magnitudes": (format_rows("12K€", "13K€"), {}),
    "padded-negatives": (format_rows("-00123", "00124"), {}),
    "zoned-days": (format_rows("2024-01-02Z", "2024-01-03Z"), {}),
    "flags-beside-numbers": (format_rows("true", "1", "0"), {}),
    "days-without-year": (format_rows("1-Dec", "2-Dec"), {}),
}


def write_case(directory, files, options):
    for name, content in (files if isinstance(files, dict) else {"a.csv": files}).items():
        (path := directory / "inputs" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    options = api.PrepareOptions(label="y", ignore=["id"], **options)
    api.prepare(directory / "inputs", directory / "work/dataset", label=options)
    (directory / "work/job.toml").write_text(JOB)
    bundle = train_and_export(directory / "work/job.toml", directory / "work").bundle
    unread = shutil.ignore_patterns("checkpoints", "*.safetensors", "*.jsonl")
    shutil.copytree(bundle, directory / "bundle", ignore=unread)
    shutil.rmtree(directory / "work")


if __name__ == "__main__":
    for case_name, case in CASES.items():
        try:
            write_case(Path(sys.argv[1], case_name), *case)
        except InputError as error:
            print(f"{case_name} is refused by this commit: {error}"[:160])
            shutil.rmtree(Path(sys.argv[1], case_name))
