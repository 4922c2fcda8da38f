"""A condition on a difference applies to the targets that are compared."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError, MismatchError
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


def test_missing_value_applies_to_the_model_that_reads_its_column(tmp_path):
    generator = np.random.default_rng(0)
    columns = {name: generator.integers(0, 2, 200) for name in ("default", "prepaid")}
    channels = ["web", "shop", "web", "unknown"] * 50
    rows = pa.table(columns | {"x": generator.random(200), "channel": channels, "area": channels})
    champion = build_bundle(tmp_path / "first", rows, ignore=["area", "prepaid"])
    options = {"label": ["default", "prepaid"], "ignore": ["channel", "area"]}
    challenger = build_bundle(tmp_path / "second", rows, **options)
    rows = rows.set_column(1, "prepaid", [["0", "1", "open", "1", "0"] * 40])
    for name in "area", "channel":
        options = {"by": name, "missing_values": ["prepaid=open", f"{name}=unknown"]}
        alone, compared = (
            api.evaluate(challenger, rows, against=model, allow_unknown=names, **options).segments
            for model, names in ((None, []), (champion, ["channel"]))
        )
        assert [(x.value, x.row_count) for x in compared] == [(x.value, x.row_count) for x in alone]
    with pytest.raises(InputError, match="no column 'other'"):
        api.evaluate(challenger, rows, against=champion, missing_values=["other=open"])
