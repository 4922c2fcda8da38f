"""An Iceberg snapshot has the rows that pyiceberg's own scan reads."""

import shutil
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, StringType

from exactring.errors import InputError
from exactring.ingest.sources.listing import select_snapshot
from tests.support.ingest.snapshots import (
    add_position_deletes,
    assert_snapshot_rows,
    build_loans,
    commit_delete_file,
    create_iceberg_table,
    list_iceberg_files,
    read_rows,
)


@pytest.fixture
def root(tmp_path):
    return tmp_path / "loans"


@pytest.fixture
def table(root):
    properties = {"write.parquet.row-group-limit": "40"}
    table = create_iceberg_table(root, build_loans(0, 50).schema, properties=properties)
    for start in 0, 200:
        table.append(build_loans(start, start + 200))
    return table


def test_each_snapshot_has_its_live_rows_and_columns(preparer, root, table):
    with table.update_spec() as update:
        update.add_identity("city")
    table.append(build_loans(400, 500))
    table.delete("id < 20")
    table.overwrite(build_loans(30, 50), "id >= 30 and id < 50")
    with table.update_schema() as update:
        update.rename_column("amount", "principal").delete_column("grade")
    with table.update_schema() as update:
        update.add_column("amount", LongType()).add_column("grade", StringType())
    for snapshot in *(item.snapshot_id for item in table.snapshots()), None:
        assert_snapshot_rows(preparer, root, table.scan(snapshot_id=snapshot).to_arrow(), snapshot)
    assert read_rows(root)["amount"].null_count == 480
    assert any("only its catalog knows" in text for text in preparer.result.warnings)


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("is_vector", [False, True])
def test_position_deletes_apply_also_in_a_moved_table(preparer, root, table, is_vector):
    first, second = list_iceberg_files(table)
    add_position_deletes(table, {first: [0, 5, 199], second: range(30, 130)}, is_vector)
    add_position_deletes(table, {first: [0, 5, 6, 199]}, is_vector)
    table.append(build_loans(400, 500))
    expected = table.scan().to_arrow()
    assert expected.num_rows == 396
    assert_snapshot_rows(preparer, root.rename(root.with_name("moved")), expected)


def test_imported_file_is_read_by_the_name_mapping(preparer, root, tmp_path):
    rows = build_loans(0, 60).append_column("term", pa.array([36, 60] * 30, pa.int32()))
    table = create_iceberg_table(root, rows.schema)
    pq.write_table(rows, path := tmp_path / "imported.parquet")
    table.add_files([str(path)])
    with table.update_schema() as update:
        update.rename_column("amount", "principal").update_column("term", LongType())
    assert_snapshot_rows(preparer, root, rows.rename_columns({"amount": "principal"}))
    table.transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    with pytest.raises(InputError, match="has no field IDs"):
        preparer.prepare_inputs(root)


def test_uuid_is_its_text_and_a_new_column_has_its_default(root):
    keys = [uuid.UUID(int=index << 70) for index in range(3)]
    rows = pa.table({"id": pa.array([key.bytes for key in keys], pa.uuid())})
    table = create_iceberg_table(root, rows.schema)
    table.append(rows)
    with table.update_schema() as update:
        update.add_column("channel", StringType(), default_value="branch")
    assert read_rows(root).to_pylist() == [{"id": str(key), "channel": "branch"} for key in keys]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}, "equality deletes"),
        ({"file_format": FileFormat.AVRO}, "AVRO delete files"),
        ({"key_metadata": b"key"}, "encrypted delete files"),
    ],
)
def test_unsupported_deletes_are_refused_by_name(preparer, root, table, fields, message):
    earlier_id = table.current_snapshot().snapshot_id
    defaults = {"content": DataFileContent.POSITION_DELETES, "file_format": FileFormat.PARQUET}
    commit_delete_file(table, b"unread", partition=Record(), **defaults | fields)
    with pytest.raises(InputError, match=f"Iceberg table .*{message}"):
        preparer.prepare_inputs(root)
    assert read_rows(root, earlier_id).num_rows == 400


def test_expired_snapshot_and_missing_manifest_are_refused(preparer, root, table):
    snapshot_id = table.snapshots()[0].snapshot_id
    table.maintenance.expire_snapshots().by_id(snapshot_id).commit()
    with pytest.raises(InputError, match=f"snapshot {snapshot_id} of the Iceberg .* has expired"):
        select_snapshot(root, snapshot_id)
    (path := next(root.glob("metadata/*-m0.avro"))).unlink()
    with pytest.raises(InputError, match=f"Iceberg table .*{path.name}"):
        preparer.prepare_inputs(root.rename(root.with_name("copy")))


def test_ambiguous_latest_metadata_must_be_named(preparer, root, table):
    latest = root / "metadata" / table.metadata_location.rpartition("/")[2]
    rival = shutil.copy(latest, latest.with_name(f"{latest.name[:6]}failed.metadata.json"))
    with pytest.raises(InputError, match="several metadata files have the version 2"):
        preparer.prepare_inputs(root)
    assert not preparer.prepare_inputs(latest, keys=["id"]).warnings
    rival.unlink()
    create_iceberg_table(root, table.schema()).append(build_loans(0, 50))
    with pytest.raises(InputError, match="those of several tables"):
        preparer.prepare_inputs(root)
