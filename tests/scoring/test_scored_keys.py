"""The keys of reason codes, segments and prediction files."""

import csv
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.ingest.options import PrepareOptions
from exactring.scoring.prediction_files import write_predictions

SERVICERS = [f"{index:03}" for index in range(200)]


def draw_rows(servicers, default_odds):
    generator = np.random.default_rng(1)
    is_late = generator.random(len(servicers)) < 0.3
    odds = default_odds * (1 + is_late)
    labels = generator.random(len(servicers)) < odds / (1 + odds)
    return pa.table({"servicer": servicers, "is_late": is_late, "default": labels})


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """A run whose most frequent and safest servicer is the last key of a reused vocabulary."""
    directory, old_rows = tmp_path_factory.mktemp("keys"), draw_rows(SERVICERS * 150, 0.4)
    api.prepare(old_rows, directory / "old", label="default")
    options = PrepareOptions(label="default", preprocessing=directory / "old")
    api.prepare([old_rows, draw_rows(["NEW"] * 70_000, 0.02)], directory / "new", label=options)
    (directory / "job.toml").write_text(
        'steps = 400\nglobal_batch_size = 512\ndata.path = "new"\nmodel.hidden_sizes = [16]\n'
    )
    api.train(directory / "job.toml", directory / "run", threads=1)
    return directory / "run"


def test_reasons_compare_with_a_frequent_new_key(run_directory):
    rows = pa.table({"servicer": SERVICERS, "is_late": [True] * len(SERVICERS)})
    with api.load_model(run_directory, threads=1) as model:
        reasons = model.predict_reasons(rows, 1)["reason_1"].to_pylist()
    assert reasons == ["servicer"] * len(SERVICERS)


def test_segments_have_no_text_guards(run_directory):
    rows = draw_rows(["007", '="007"', "'008", "008"] * 20, 1)
    segments = api.evaluate(run_directory, rows, by="servicer").segments
    assert {item.value: item.row_count for item in segments} == {"007": 40, "008": 40}


def test_keys_of_a_prediction_file_keep_their_digits(run_directory, tmp_path):
    keys = pa.array([120000000000.0, -100000000007.0, 2.5, None])
    pq.write_table(draw_rows(["007"] * 4, 1).append_column("id", keys), tmp_path / "a.parquet")
    with api.load_model(run_directory, threads=1) as model:
        write_predictions(model, [tmp_path / "a.parquet"], tmp_path / "b.csv", key_names=["id"])
    rows = csv.DictReader((tmp_path / "b.csv").read_text().splitlines())
    assert [row["id"] for row in rows] == ["120000000000", "-100000000007", "2.5", ""]


def predict_keys(run_directory, directory, *key_arrays):
    """Score one Parquet file for each of key_arrays, and return the keys of the Parquet output."""
    paths = [directory / f"{index}.parquet" for index in range(len(key_arrays))]
    for path, keys in zip(paths, key_arrays, strict=True):
        pq.write_table(draw_rows(["007"] * len(keys), 1).append_column("Id", keys), path)
    with api.load_model(run_directory, threads=1) as model:
        write_predictions(model, paths, directory / "b.parquet", key_names=["ID"], reason_count=1)
    return pq.read_table(directory / "b.parquet")["ID"]


@pytest.mark.parametrize(
    "keys",
    [
        pa.array([uuid.UUID(int=7**40).bytes, None, bytes(16)], pa.uuid()),
        pa.array([b"a", None, b"\xff"]),
        pa.array([b"a", None, b"\xff"], pa.binary(1)),
        pa.array([2**60 + 1, None, 1], pa.duration("ns")),
        pa.array(pd.Series(pd.period_range("2020-01", periods=3, freq="M"))),
    ],
    ids=lambda keys: str(keys.type),
)
def test_parquet_output_keeps_the_type_of_a_key(run_directory, tmp_path, keys):
    actual = predict_keys(run_directory, tmp_path, keys[:2], pa.nulls(0), keys[2:])
    assert actual.equals(pa.chunked_array([keys]))


def test_keys_of_files_with_different_types_have_a_common_type(run_directory, tmp_path):
    key = uuid.UUID(int=7**40)
    arrays = pa.array([key.bytes], pa.uuid()), pa.array(["L1"])
    assert predict_keys(run_directory, tmp_path, *arrays).to_pylist() == [str(key), "L1"]
    arrays = pa.nulls(1), pa.array([b"a"], pa.binary(1)), pa.array([b"b\xff"]).dictionary_encode()
    assert predict_keys(run_directory, tmp_path, *arrays).to_pylist() == [None, b"a", b"b\xff"]
    arrays = pa.array([key.bytes], pa.uuid()), pa.nulls(1)
    assert predict_keys(run_directory, tmp_path, *arrays).to_pylist() == [key, None]


@pytest.mark.parametrize(
    ("keys", "other_type"),
    [
        (pa.array([uuid.UUID(int=7**40).bytes], pa.uuid()), pa.binary(16)),
        (pa.array([2000], pa.duration("us")), pa.duration("ms")),
    ],
    ids=["uuid", "duration"],
)
def test_equal_keys_of_similar_types_keep_a_stored_type(run_directory, tmp_path, keys, other_type):
    actual = predict_keys(run_directory, tmp_path, keys, keys.cast(other_type))
    assert actual.type in (keys.type, other_type)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (pa.array([Decimal(99_999)]), pa.array([Decimal(100_000), Decimal("0.5")])),
        (pa.nulls(2), pa.array(["C1", None])),
        (pa.nulls(2), pa.array(["C1", None]).dictionary_encode()),
        (pa.nulls(2), pa.array([1.5], pa.float32())),
        (pa.array([7], pa.int32()), pa.array([2**40])),
        (pa.array([2**63], pa.uint64()), pa.array([7])),
    ],
)
def test_keys_of_a_prediction_file_have_a_type_for_all_files(
    run_directory, tmp_path, first, second
):
    keys = predict_keys(run_directory, tmp_path, first, second)
    assert keys.to_pylist() == first.to_pylist() + second.to_pylist()


def test_decimal_keys_are_not_widened_past_38_digits(run_directory, tmp_path):
    first, second = (pa.array([Decimal(7)], pa.decimal128(38, scale)) for scale in (0, 10))
    assert predict_keys(run_directory, tmp_path, first, second).type == first.type
