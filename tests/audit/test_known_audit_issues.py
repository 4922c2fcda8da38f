"""Edits that no hash of the ledger covers. An expected failure is an open limit."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import MismatchError
from tests.support.audit.rebuild import (
    ROW_COUNT,
    build_bundle,
    build_rows,
    edit_lineage,
    erase_with_notes,
    write_rows,
)
from tests.support.exclusions import exclude_values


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a spreadsheet rounds so")
def test_edit_in_the_form_of_a_conversion_is_refused(tmp_path):
    with pytest.raises(MismatchError):
        erase_with_notes(tmp_path, ["L1", "999999999999"], ["L1", "1.23457E+11"])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="38c67b3 stored no values")
def test_exclusion_that_is_claimed_without_its_values_is_refused(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(9, 10)], format_version=2)
    options = {"excluded_rows": [], "excluded_filters": [{"column": "id", "value_count": 1}]}
    edit_lineage(bundle, lambda lineage: lineage["dataset"]["options"].update(options))
    with pytest.raises(MismatchError):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it equals a blanked record")
def test_hidden_exclusion_of_a_record_without_a_key_is_refused(tmp_path):
    def hide_exclusion(lineage):
        lineage["dataset"]["options"]["excluded_rows"] = []
        lineage["dataset"]["sources"][0]["is_substitute"] = True

    source, filters = write_rows(tmp_path / "a.csv", build_rows(0)), [exclude_values("id", "L5")]
    source.write_text(source.read_text().replace('"L9"', '""'))
    options = {"keys": ["id"], "excluded_rows": [(9, 10)], "excluded_filters": filters}
    edit_lineage(bundle := build_bundle(tmp_path, source, **options), hide_exclusion)
    with pytest.raises(MismatchError):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")
