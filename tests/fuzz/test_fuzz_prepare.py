"""Damaged inputs of `prepare`: tables, commit logs, and the files that the next week reuses."""

import json
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from exactring.ingest.sources.listing import list_sources
from tests.fuzz.cases import mutate_bytes, mutate_json, restore_files
from tests.support.tables import Preparer, build_loan_columns, format_csv

COLUMNS = build_loan_columns()
CELLS = [
    *("", '"', '""', "Total", "1.200", '"1,200"', "(5)", "1e999", "-", "9" * 400, "$ -", "5%"),
    *("2024Q5", "2024-W53", "0000-00-00", "9999-12-31 23:59:60", "31/02/2024", "2024-01/2024"),
    *("0001-01-01T00:00+23:59", "\r", "\n\n", "\0", "\ufeff", "1_000", "np.float64(1)", "a,b"),
]


def run_prepare(preparer, inputs, **options):
    try:
        preparer.prepare_inputs(inputs, worker_count=1, **options)
    except InputError:
        return "refused"
    shutil.rmtree(preparer.output)
    return "prepared"


def test_a_csv_file_with_other_cells_is_refused_or_prepared(fuzzer, tmp_path):
    preparer, path, text = Preparer(tmp_path), tmp_path / "rows.csv", format_csv(COLUMNS)

    def run_case(random):
        rows = [line.split(",") for line in text.splitlines()[: random.choice([2, 3, 10, 80])]]
        column, cell = random.randrange(len(rows[0])), random.choice(CELLS)
        for row in random.choice([rows[-1:], rows[1:], random.sample(rows, 2)]):
            row[column] = cell if random.random() < 0.8 else random.choice(CELLS)
        content = "\n".join(map(",".join, rows)).encode()
        path.write_bytes(random.choice([content, mutate_bytes(random, content)]))
        return run_prepare(preparer, path)

    assert fuzzer.run_cases(40, run_case).keys() == {"refused", "prepared"}


@pytest.mark.parametrize("format_version", [3, 4])
@pytest.mark.parametrize("stem", ["distributions", "exclusions", "lineage", "notation"])
def test_an_edited_file_of_reused_preprocessing_is_refused_or_used(
    fuzzer, tmp_path, stem, format_version, monkeypatch
):
    monkeypatch.setattr(
        "exactring.compat.dispatch.read_dataset_package", lambda _: None
    )  # or no parser would get the file
    name = "schema.json" if (stem, format_version) == ("notation", 4) else f"{stem}.json"
    preparer = Preparer(tmp_path)
    days = [f"{13 + row % 9}/01/2024" for row in range(len(COLUMNS["default"]))]
    path = preparer.write_file(format_csv(COLUMNS | {"day": days}))
    filters = [
        ColumnFilter(column="grade", values=["A"]),
        ColumnFilter(column="day", minimum="2024-01-20", maximum="2024-01-21"),
    ]
    preparer.prepare_inputs(path, excluded_filters=filters, format_version=format_version)
    stored = preparer.output

    def run_case(random):
        with restore_files(stored):
            (stored / name).write_bytes(mutate_json(random, (stored / name).read_bytes()))
            return run_prepare(preparer, path, preprocessing=stored)

    assert fuzzer.run_cases(30, run_case)["refused"]


@pytest.mark.parametrize("log_name", ["_spark_metadata/0", "_committed_1"])
def test_a_damaged_commit_log_never_adds_a_file(fuzzer, tmp_path, log_name):
    committed, uncommitted = "part-00000-tid-1-a.parquet", "part-00001-tid-1-zzzz.parquet"
    for name in (committed, uncommitted):
        pq.write_table(pa.table(COLUMNS), tmp_path / name)
    is_spark = "/" in log_name
    entry = {"path": f"file:/sink/{committed}"} if is_spark else {"added": [committed]}
    (tmp_path / log_name).parent.mkdir(exist_ok=True)

    def run_case(random):
        content = mutate_json(random, json.dumps(entry | {"size": 1}).encode())
        (tmp_path / log_name).write_bytes(b"v1\n" * is_spark + content)
        try:
            sources = list_sources(tmp_path, lambda _: None)
        except InputError:
            return "refused"
        assert [source.path.name for source in sources] == [committed]
        return "listed"

    assert fuzzer.run_cases(200, run_case).keys() == {"refused", "listed"}
