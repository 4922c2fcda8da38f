"""A column of `evaluate --by` has one reading, in one pass and as tasks."""

import pyarrow as pa
import pyarrow.parquet as pq

from exactring import api
from tests.support.audit.rebuild import build_bundle
from tests.support.scoring import FILE_ROW_COUNT, JOB, build_rows, use_small_tasks


def test_decimal_mark_of_a_later_file_gives_the_same_segments(tmp_path, monkeypatch):
    bundle = build_bundle(tmp_path, build_rows(50, 900), JOB, keys=["id"])
    (inputs := tmp_path / "loans").mkdir()
    tiers = pa.array(["1.000", "1000"] * (FILE_ROW_COUNT // 2))
    pq.write_table(build_rows(0).append_column("tier", tiers), inputs / "0.parquet")
    rows = build_rows(1).append_column("tier", pa.array(["A"] * FILE_ROW_COUNT)).to_pylist()
    lines = (";".join(map(str, row)) for row in [rows[0], *map(dict.values, rows)])
    (inputs / "1.csv").write_text("\n".join(lines).replace(".", ","))
    expected = api.evaluate(bundle, inputs, by="tier")
    use_small_tasks(monkeypatch)
    assert api.evaluate(bundle, inputs, by="tier") == expected
