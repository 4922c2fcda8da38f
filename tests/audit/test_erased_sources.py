"""In a file with erased records, `rebuild` accepts another spelling and refuses another value."""

import base64
import csv
import random
from datetime import datetime, timedelta

import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import InputError, MismatchError
from tests.support.audit.rebuild import (
    JOB,
    build_bundle,
    build_rows,
    define_format_fixture,
    erase_with_notes,
    write_rows,
)
from tests.support.bundles import train_and_export

format_version = define_format_fixture(3, 4)
EXCLUDED_INDICES = 0, 17, 599
IGNORED = ["id", "note", "zip", "fee", "ratio", "created", "vintage", "paid", "rate"]


def build_records():
    generator, start = random.Random(0), datetime(2020, 1, 1)
    return [
        {
            "id": 4 * 10**15 + index,
            "income": generator.randrange(10**8, 10**9) / 100,
            "opened": start + timedelta(generator.randrange(900)),
            "employer": f"employer {index if index % 2 else 0}",
            "note": generator.choice(["a, b", 'said "no"', "two\nlines", "Zoë", None]),
            "zip": generator.randrange(99_999),
            "fee": generator.randrange(300_000) / 100,
            "ratio": generator.random(),
            "created": start + timedelta(seconds=generator.randrange(10**8)),
            "vintage": datetime(2020, generator.randrange(1, 13), 1),
            "paid": generator.random() < 0.5,
            "rate": generator.randrange(200) / 10,
            "default": generator.randrange(2),
        }
        for index in range(600)
    ]


def format_export(record):
    return record | {
        "income": f"{record['income']:.2f}",
        "opened": f"{record['opened']:%Y-%m-%d}",
        "note": record["note"] or "NA",
        "zip": f"{record['zip']:05}",
        "fee": f"{record['fee']:.3f}",
        "created": record["created"].isoformat(),
        "vintage": f"{record['vintage']:%b-%Y}",
        "paid": str(record["paid"]).lower(),
        "rate": f"{record['rate']}%",
    }


def format_data_frame(record):
    """A blank row turns each integer column into floats."""
    floats = {name: float(record[name]) for name in ("id", "zip", "default", "fee", "income")}
    return format_export(record) | floats | {k: record[k] for k in ("note", "paid", "created")}


def format_spreadsheet(record):
    opened, created = record["opened"], record["created"]
    return record | {
        "opened": f"{opened.month}/{opened.day}/{opened.year}",
        "note": (record["note"] or "").replace("\n", "\r\n"),
        "fee": f"{record['fee']:,.2f}",
        "ratio": f"{record['ratio']:.15g}",
        "created": f"{created.month}/{created.day}/{created:%y %I:%M %p}",
        "vintage": f"{record['vintage']:%b-%y}",
        "paid": str(record["paid"]).upper(),
        "rate": f"{record['rate']:.2f}%",
    }


def format_decimal_commas(record):
    cells = format_export(record)
    cells |= {k: str(cells[k]).replace(".", ",") for k in ("income", "fee", "ratio", "rate")}
    return cells | {k: f"{record[k]:%d.%m.%Y %H:%M}" for k in ("opened", "created")}


def write_records(path, records, format_record=format_export, erasure=None):
    with path.open("w", newline="", encoding="utf-8-sig" if erasure else "utf-8") as file:
        delimiter = ";" if format_record is format_decimal_commas else ","
        writer = csv.DictWriter(file, list(records[0]), delimiter=delimiter)
        writer.writeheader()
        for index, record in enumerate(records):
            if erasure is None or index not in EXCLUDED_INDICES:
                writer.writerow(format_record(record))
            elif erasure == "blank":
                writer.writerow({})
    return path


@pytest.fixture(scope="module")
def erased_bundle(tmp_path_factory, format_version):
    directory = tmp_path_factory.mktemp("erased")
    source = write_records(directory / "loans.csv", build_records())
    rows = [(index, index + 1) for index in EXCLUDED_INDICES]
    return build_bundle(directory, source, ignore=IGNORED, excluded_rows=rows)


@pytest.mark.parametrize("erasure", ["blank", "delete"])
@pytest.mark.parametrize(
    "format_record", [format_export, format_data_frame, format_spreadsheet, format_decimal_commas]
)
def test_erasure_by_any_tool_is_accepted(erased_bundle, tmp_path, format_record, erasure):
    source = write_records(tmp_path / "loans.csv", build_records(), format_record, erasure)
    assert len(rebuild_dataset(erased_bundle, source, tmp_path / "out").unmatched_sources) == 1


def test_erased_file_may_be_saved_as_parquet(erased_bundle, tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.ingest.sources.arrow_reader.CHUNK_ROW_COUNT", 97)
    table = pyarrow.csv.read_csv(
        write_records(tmp_path / "loans.csv", build_records(), erasure="delete"),
        parse_options=pyarrow.csv.ParseOptions(newlines_in_values=True),
    )
    pq.write_table(table, source := tmp_path / "loans.parquet")
    assert len(rebuild_dataset(erased_bundle, source, tmp_path / "out").unmatched_sources) == 1


@pytest.mark.parametrize("erasure", [None, "blank", "delete"])
@pytest.mark.parametrize(
    ("name", "increment"),
    [("id", 1), ("income", 0.01), ("employer", "x"), ("fee", 0.01), ("created", timedelta(0, 60))],
)
def test_one_edited_cell_is_refused(erased_bundle, tmp_path, name, increment, erasure):
    records = build_records()
    records[101][name] += increment
    source = write_records(tmp_path / "loans.csv", records, erasure=erasure)
    with pytest.raises(MismatchError, match="included records with other cells"):
        rebuild_dataset(erased_bundle, source, tmp_path / "out")
    assert not (tmp_path / "out").exists()


def test_edited_file_after_a_deleted_record_is_refused(tmp_path):
    sources = [write_rows(tmp_path / f"{index}.csv", build_rows(index)) for index in range(2)]
    bundle = build_bundle(tmp_path, sources, keys=["id"], excluded_rows=[(39, 40)])
    write_rows(sources[0], build_rows(0)[:39])
    write_rows(sources[1], build_rows(1).set_column(2, "note", pa.array(["edited"] * 40)))
    with pytest.raises(MismatchError, match=r"1\.csv has included records"):
        rebuild_dataset(bundle, sources, tmp_path / "out")


@pytest.mark.parametrize(
    ("header", "cells"), [(b"note", b"\xe9t\xe9"), (b"note,Note", b"a,b"), (b"note", b'5" disk')]
)
def test_malformed_ignored_columns_prevent_no_erasure(tmp_path, header, cells):
    lines = [b"%d,%s,%d\n" % (index * index, cells, index % 2) for index in range(40)]
    (source := tmp_path / "a.csv").write_bytes(b"".join([b"x,%s,default\n" % header, *lines]))
    bundle = build_bundle(tmp_path, source, excluded_rows=[(39, 40)])
    source.write_bytes(source.read_bytes().removesuffix(lines[-1]))
    assert rebuild_dataset(bundle, source, tmp_path / "out").unmatched_sources == [str(source)]


@pytest.mark.parametrize("cell", [[1, 2], {"a": b"\xff"}, b"\xff", None, timedelta(1)])
def test_ignored_column_of_any_type_survives_an_erasure(tmp_path, cell):
    rows = build_rows(0).set_column(2, "note", pa.array([cell, None] * 20))
    pq.write_table(rows, source := tmp_path / "a.parquet")
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    pq.write_table(rows[1:], source, compression="zstd")
    assert rebuild_dataset(bundle, source, tmp_path / "out").unmatched_sources == [str(source)]


@pytest.mark.parametrize("erasure", ["blank", "delete"])
def test_bundle_of_a_dataset_from_erased_files_rebuilds(erased_bundle, tmp_path, erasure):
    source = write_records(tmp_path / "loans.csv", build_records(), erasure=erasure)
    expected = rebuild_dataset(erased_bundle, source, tmp_path / "dataset").dataset_hash
    (tmp_path / "job.toml").write_text(JOB)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    assert rebuild_dataset(bundle, source, tmp_path / "out").dataset_hash == expected


@pytest.mark.parametrize("number_type", [pa.float32(), pa.float64()])
def test_float32_amounts_may_be_saved_as_text(tmp_path, number_type):
    amounts = pa.array([200_000.37 + 1111.11 * index for index in range(40)], pa.float32())
    pq.write_table(build_rows(0).set_column(1, "income", amounts), source := tmp_path / "a.parquet")
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    rows = build_rows(0).set_column(1, "income", amounts.cast(number_type))
    copy = write_rows(tmp_path / "a.csv", rows[1:])
    assert rebuild_dataset(bundle, copy, tmp_path / "out").unmatched_sources == [str(source)]


@pytest.mark.parametrize(
    ("notes", "saved_notes"),
    [([[1, None], [2]], [[1.0, None], [2.0]]), ([timedelta(0, 1), None], [10**6, None])],
)
def test_converted_type_is_named_and_not_refused(tmp_path, notes, saved_notes):
    (warning,) = erase_with_notes(tmp_path, notes, saved_notes).warnings
    assert "the columns ['note'] were edited, or converted" in warning


def test_converted_texts_are_named_and_not_refused(tmp_path):
    conversions = [
        ("t", "true"),
        ("2020-01-01 24:00:00", "2020-01-02 00:00:00"),
        ("09:30", "09:30:00"),
        ("31 Jan 2020 20:56:01", "2020-01-31 20:56:01"),
        ("Friday, January 31, 2020", "Fri Jan 31 2020"),
        ("ABCDEF01-0000-4000-8000-00000000000A", "abcdef01-0000-4000-8000-00000000000a"),
        ("4000000000000123", "4000000000000120"),
        ("123456789012", "1.23457E+11"),
        ("0.123456789", "0.12"),
        ("SEPT2", "2-Sep"),
        ("0x1F", "31"),
        ("=1+1", "2"),
        ("Zoë Smith", "Zo? Smith"),
    ]
    names = [f"note{index:02}" for index in range(len(conversions))]

    def write_source(index, labels):
        columns = {name: [pair[index]] * 40 for name, pair in zip(names, conversions, strict=True)}
        rows = pa.table(build_rows(0).to_pydict() | columns | {"default": labels * 20})
        return write_rows(tmp_path / "a.csv", rows[index:])

    options = {"keys": ["id"], "ignore": ["note", *names], "excluded_rows": [(0, 1)]}
    bundle = build_bundle(tmp_path, write_source(0, ["yes", "no"]), **options)
    result = rebuild_dataset(bundle, write_source(1, ["true", "false"]), tmp_path / "out")
    assert str(["default", *names]) in result.warnings[0]


def test_replaced_identifiers_are_refused(tmp_path):
    with pytest.raises(MismatchError, match=r"columns? \[?'note'"):
        erase_with_notes(tmp_path, ["L1", "L2"], ["OTHER-L1", "OTHER-L2"])


def test_unchanged_cell_may_be_read_with_another_decimal_mark(tmp_path):
    def build_table(mark):
        rows = build_rows(0).set_column(2, "note", pa.array(["1,234"] * 40))
        return rows.set_column(1, "income", pa.array([f"{index}{mark}5" for index in range(40)]))

    options, source = pyarrow.csv.WriteOptions(delimiter=";"), tmp_path / "a.csv"
    pyarrow.csv.write_csv(build_table(","), source, options)
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    result = rebuild_dataset(bundle, write_rows(source, build_table(".")[1:]), tmp_path / "out")
    assert result.unmatched_sources == [str(source)]


def test_file_with_an_unsupported_type_gets_no_verdict(tmp_path):
    """Polars saves a 23-digit identifier as a 128-bit integer, which PyArrow cannot read."""
    rows = build_rows(0).set_column(2, "note", pa.array(range(40), pa.int32()))
    source = write_rows(tmp_path / "a.csv", rows)
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    schema = rows.schema.serialize().to_pybytes().replace(b"\1\x20\0\0\0", b"\1\x80\0\0\0")
    with pq.ParquetWriter(copy := tmp_path / "a.pq", rows.schema, store_schema=False) as writer:
        writer.write_table(rows[1:])
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(schema)})
    with pytest.raises(InputError, match="more than 64 bits"):
        rebuild_dataset(bundle, copy, tmp_path / "out")


@pytest.mark.parametrize("role", ["keys", "categorical"])
def test_erasure_may_save_a_uuid_as_bytes(tmp_path, role):
    """Polars drops the logical type."""
    keys = pa.array([random.Random(seed % 8).randbytes(16) for seed in range(40)], pa.uuid())
    rows, source = build_rows(0).drop_columns("id"), tmp_path / "loans.parquet"
    pq.write_table(rows.append_column("id", keys), source)
    bundle = build_bundle(tmp_path, source, excluded_rows=[(0, 1)], **{role: ["id"]})
    erased = pl.read_parquet(source)[1:]
    erased.with_columns(pl.col("id").reverse()).write_parquet(source)
    with pytest.raises(MismatchError):
        rebuild_dataset(bundle, source, tmp_path / "edited")
    erased.write_parquet(source)
    second = tmp_path / "second"
    assert len(rebuild_dataset(bundle, source, second / "dataset").unmatched_sources) == 1
    (second / "job.toml").write_text(JOB)
    bundle = train_and_export(second / "job.toml", second).bundle
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").unmatched_sources == []
