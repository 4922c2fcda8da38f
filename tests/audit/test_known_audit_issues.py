"""Edits that no hash of the ledger covers. An expected failure is an open limit."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import MismatchError
from tests.support.audit.rebuild import ROW_COUNT, build_bundle, build_rows, write_rows


def test_edit_of_included_rows_in_a_file_with_an_excluded_record_is_refused(tmp_path):
    source = write_rows(tmp_path / "loans.csv", rows := build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    write_rows(source, rows.set_column(2, "note", pa.array(["edited"] * ROW_COUNT)))
    with pytest.raises(MismatchError):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_erasure_may_save_a_uuid_as_bytes_beside_texts_of_16_bytes(tmp_path):
    keys = pa.array([bytes([200 + index] * 16) for index in range(ROW_COUNT)], pa.uuid())
    codes = pa.array([b"%016d" % index for index in range(ROW_COUNT)])
    rows = build_rows(0).drop_columns("id").append_column("code", codes)
    pq.write_table(rows.append_column("id", keys), source := tmp_path / "loans.parquet")
    bundle = build_bundle(tmp_path, source, keys=["id", "code"], excluded_rows=[(0, 1)])
    pq.write_table(rows.append_column("id", keys.storage.cast(pa.large_binary()))[1:], source)
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
