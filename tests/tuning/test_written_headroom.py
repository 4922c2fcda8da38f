"""`init` gives the gradients of many targets more range."""

import tomllib

import numpy as np
import pyarrow as pa
import pytest

from exactring import api


@pytest.mark.parametrize(("target_count", "has_headroom"), [(8, False), (9, True), (64, True)])
def test_init_writes_headroom_bits_above_eight_targets(tmp_path, target_count, has_headroom):
    generator, names = np.random.default_rng(0), [f"label_{x}" for x in range(target_count)]
    columns = {name: generator.integers(0, 2, 400) for name in names}
    table = pa.table(columns | {"score": generator.random(400)})
    api.prepare(table, tmp_path / "dataset", label=api.PrepareOptions(label=names))
    api.init(tmp_path / "dataset", path := tmp_path / "job.toml", trials=0)
    bit_count = tomllib.loads(path.read_text())["optimizer"].get("headroom_bits", 0)
    assert (bit_count > 0) == has_headroom
