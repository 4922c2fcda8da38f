"""The notation of float columns, which is hashed without their text."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.compat.readers import notation_hashes
from exactring.ingest.sources.chunk import Column


def serialize_values(values):
    return notation_hashes.serialize_notation(Column("x", "x", pa.array(values)))


def test_ignored_floats_are_not_converted_to_text(preparer, monkeypatch, tmp_path):
    convert_to_strings, converted_names = notation_hashes.convert_to_strings, set()

    def record_conversion(column):
        converted_names.add(column.name)
        return convert_to_strings(column)

    monkeypatch.setattr(notation_hashes, "convert_to_strings", record_conversion)
    table = pa.table({"ratio": np.arange(40) / 7, "age": range(40), "default": [0, 1] * 20})
    pq.write_table(table, source := tmp_path / "ratios.parquet")
    preparer.prepare_inputs(source, ignore=["ratio"], excluded_rows=[(0, 1)])
    assert "ratio" not in converted_names


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_float_has_the_form_of_its_text(dtype):
    generator = np.random.default_rng(0)
    integers = generator.integers(-(10**12), 10**12, 5000) // 10 ** generator.integers(0, 12, 5000)
    fractions = integers / 10.0 ** generator.integers(0, 5, 5000)
    values = np.array([*fractions, np.inf, -np.inf, np.nan, -0.0, 1e-30, 1e30], dtype)
    texts = pa.array(values).cast(pa.string()).to_pylist()
    has_form = [bool(re.match(notation_hashes._NUMBER, text)) for text in texts]
    actual = np.frombuffer(serialize_values(values), dtype)
    np.testing.assert_array_equal(actual, np.where(has_form, 1, values))


def test_type_is_part_of_the_form():
    assert serialize_values(np.float32([1.5])) != serialize_values(np.float64([1.5]))
