"""A condition on a difference applies to the targets that are compared."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import MismatchError
from tests.support.audit.rebuild import build_bundle


def test_a_gate_skips_the_target_that_the_champion_lacks(tmp_path):
    generator = np.random.default_rng(0)
    columns = {name: generator.integers(0, 2, 200) for name in ("default", "prepaid")}
    rows = pa.table(columns | {name: generator.random(200) for name in ("x", "note")})
    champion = build_bundle(tmp_path / "first", rows, ignore=["note", "prepaid"])
    challenger = build_bundle(tmp_path / "second", rows, label=["default", "prepaid"])
    for options in {"against": champion}, {"against_column": "default=note"}:
        api.evaluate(challenger, rows, require="log_loss.high<1", **options)
        for condition in "log_loss.high<-9", "prepaid.log_loss.high<1":
            with pytest.raises(MismatchError):
                api.evaluate(challenger, rows, require=condition, **options)
