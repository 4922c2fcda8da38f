"""The raw-column ONNX graph encodes and scores like `predict`, for any options of `prepare`."""

import hashlib
import random
from datetime import date, datetime, timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from exactring.compat.job_loading import load_job
from exactring.ingest.options import ColumnFilter
from exactring.job.layout import Layout
from exactring.scoring.float_export import convert_tensors
from exactring.scoring.raw_columns import read_raw_columns
from exactring.scoring.saved_model import SavedModel, Scorer
from tests.support.network import draw_tensors, load_weights
from tests.support.tables import Preparer

onnx = pytest.importorskip("onnx")
onnxruntime = pytest.importorskip("onnxruntime")

ROW_COUNT = 300
EPOCH = datetime(1970, 1, 1)
NUMBER_SENTINELS = ["-999", "999.9", "-0.1", "0", "99999999", "-1e30", "inf"]
DATE_SENTINELS = {
    "9999-12-31": [datetime(9999, 12, 31), datetime.max],
    "1900-01-01": [datetime(1900, 1, 1), datetime(1900, 1, 1, 23, 59, 59), datetime(1900, 1, 2)],
    "2021-06-01 12:30:07": [datetime(2021, 6, 1, 12, 30, second) for second in (6, 7, 8)],
}
KEYS = ["A", "B", "é", "NA", "None", "-", "-999", "0", "unknown", "2.5", "true", "", "rare"]


def draw_columns(generator):
    """Return the Arrow columns for `predict`, and the values that a server gives the graph."""

    def draw_values(draw_ordinary, special_values):
        return [
            generator.choice([None, *special_values])
            if generator.random() < 0.3
            else draw_ordinary()
            for _ in range(ROW_COUNT)
        ]

    numbers = [*map(float, NUMBER_SENTINELS), -998.0, 999.8, -np.inf, 1e-40]
    moments = [moment for values in DATE_SENTINELS.values() for moment in values]
    floats = draw_values(lambda: generator.gauss(0, 300), numbers)
    integers = draw_values(lambda: generator.randrange(40), [-999, 99999999, 99999998])
    cents = draw_values(lambda: generator.randrange(10**5), [-99900, 99990, -10])
    times = draw_values(lambda: EPOCH + timedelta(generator.uniform(18_000, 19_000)), moments)
    days = [moment and moment.date() for moment in times]
    keys = draw_values(lambda: generator.choice(KEYS[:3]), KEYS)
    tiers = draw_values(lambda: generator.choice(["2.50", "3.25"]), ["0.10"])
    cells = {
        "float64": pa.array(floats, pa.float64()),
        "float32": pa.array(floats, pa.float32()),
        "integer": pa.array(integers),
        "decimal": pa.array([item and Decimal(item) / 100 for item in cents], pa.decimal128(9, 2)),
        "text": pa.array([None if item is None else repr(item) for item in floats]),
        "percent": pa.array([None if item is None else f"{item}%" for item in range(ROW_COUNT)]),
        "flag": pa.array(draw_values(lambda: generator.random() < 0.5, [])),
        "timestamp": pa.array(times, pa.timestamp("us")),
        "day": pa.array(days, pa.date32()),
        "spelled_day": pa.array([day and f"{day:%d|%m|%Y}" for day in days]),
        "key": pa.array(keys),
        "code": pa.array(integers),
        "tier": pa.array([item and Decimal(item) for item in tiers], pa.decimal128(4, 2)),
    }
    day_counts = [day and (day - date(1970, 1, 1)).days for day in days]
    values = {name: column.to_pylist() for name, column in cells.items()} | {
        "text": floats,
        "percent": list(range(ROW_COUNT)),
        "timestamp": [moment and (moment - EPOCH) / timedelta(1) for moment in times],
        "day": day_counts,
        "spelled_day": day_counts,
        "code": [None if item is None else str(item) for item in integers],
        "tier": [item and item.rstrip("0") for item in tiers],
    }
    labels = [generator.choice(["bad", "good"]) for _ in range(ROW_COUNT)]
    others = {"default": labels, "weight": [1.5] * ROW_COUNT, "id": list(range(ROW_COUNT))}
    return pa.table(cells | others), values


def draw_options(generator):
    def draw_subset(items):
        return [item for item in items if generator.random() < 0.5]

    def draw_prefix(names):
        return generator.choice(["", "", *(f"{name}=" for name in names)])

    missing_values = [
        *(draw_prefix(["float32", "decimal", "key"]) + v for v in draw_subset(NUMBER_SENTINELS)),
        *(draw_prefix(["day", "timestamp"]) + item for item in draw_subset(DATE_SENTINELS)),
        *draw_subset(["unknown", "tier=0.10"]),
    ]
    has_weight, format_version = generator.random() < 0.5, generator.choice([1, 2])
    options = {
        "positive_labels": ["bad"],
        "weight": "weight" if has_weight else None,
        "categorical": ["code", "tier"],
        "numeric": ["text", "decimal", *draw_subset(["flag"])],  # they may have undeclared codes
        "ignore": [*draw_subset(["integer"]), *([] if has_weight else ["weight"])],
        "keys": ["id"],
        "missing_values": missing_values,
        "literal_values": draw_subset(["NA", "None", "-"]),
        "percent": generator.choice(["points", "fraction"]),
        "date_format": "spelled_day=%d|%m|%Y" if format_version > 1 else "%d|%m|%Y",
        "earliest_year": generator.choice([None, 1969]),
        "min_category_count": generator.choice([1, 2, 12]),
        "max_categories": generator.choice([1, 5, 1000]),
        "excluded_rows": draw_subset([(5, 50)]),
        "excluded_filters": draw_subset([ColumnFilter(column="key", values=["B"])]),
        "format_version": format_version,
    }
    options["numeric"] += ["integer"] * ("integer" not in options["ignore"])
    return options


def build_inputs(preprocessing, values, are_keys_hashed):
    inputs = {}
    for column in preprocessing.numeric_columns:
        numbers = [np.nan if item is None else float(item) for item in values[column.name]]
        is_fraction = column.name == "percent" and preprocessing.rules.percent == "fraction"
        inputs[f"column:{column.name}"] = np.array(numbers) / (100 if is_fraction else 1)
    for column in preprocessing.categorical_columns:
        keys = [
            str(item).lower() if isinstance(item, bool) else item for item in values[column.name]
        ]
        if are_keys_hashed:
            texts = [key and f"{column.name}\n{key}".encode() for key in keys]
            keys = [text and hashlib.sha256(text).hexdigest()[:32] for text in texts]
        inputs[f"column:{column.name}"] = np.array([key or "" for key in keys], object)
    return inputs


@pytest.mark.parametrize("seed", range(24))
def test_graph_equals_predict(tmp_path, seed):
    from exactring.scoring.onnx_graph import encode_onnx_model

    generator, preparer = random.Random(seed), Preparer(tmp_path)
    options = draw_options(generator)
    result = preparer.prepare_inputs(draw_columns(generator)[0], **options)
    (tmp_path / "job.toml").write_text(
        f'steps = 1\nglobal_batch_size = 8\ndata.path = "{preparer.output}"\n'
        "model.hidden_sizes = [12]\nmodel.embedding_size = 3\n"
    )
    job = load_job(tmp_path / "job.toml")[0]
    layout = Layout(job)
    weights = load_weights(layout, draw_tensors(layout, np.random.default_rng(seed)))
    model, columns = (
        SavedModel(job, layout, [], weights),
        read_raw_columns(preparer.output, result.dataset_hash),
    )
    graph = onnx.load_from_string(
        encode_onnx_model(job, layout, convert_tensors(model), {}, columns)
    )
    graph.graph.output.extend(onnx.ValueInfoProto(name=name) for name in ("levels", "categories"))

    table, values = draw_columns(generator)
    expected = preparer.encode_inputs(table, with_labels=False, allow_unknown=None)
    inputs = build_inputs(result.manifest.preprocessing, values, columns.are_keys_hashed)
    session = onnxruntime.InferenceSession(graph.SerializeToString())
    probabilities, levels, categories = session.run(None, inputs)
    names = result.manifest.preprocessing.list_feature_names()
    is_different = np.hstack([levels != expected.levels, categories != expected.categories])
    assert [(names[c], values[names[c]][row]) for row, c in np.argwhere(is_different)] == []
    np.testing.assert_allclose(probabilities, Scorer(model, 1).score_batch(expected), atol=1e-6)
