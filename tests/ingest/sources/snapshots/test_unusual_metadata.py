"""Valid or tolerated metadata that deltalake or pyiceberg alone would misread or refuse."""

import json
import math
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg import manifest
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.typedef import Record

from exactring.errors import InputError
from exactring.ingest.sources.listing import list_sources
from exactring.ingest.sources.snapshots.values import parse_uri
from tests.support.ingest import snapshots
from tests.support.ingest.snapshots import (
    add_deletion_vector,
    add_position_deletes,
    build_loans,
    commit_delta,
    create_iceberg_table,
    list_delta_actions,
    list_iceberg_files,
    read_rows,
)


@pytest.fixture
def root(tmp_path):
    return tmp_path / "loans"


def build_protocol(*features):
    versions = {"minReaderVersion": 3, "minWriterVersion": 7}
    return {"protocol": versions | {"readerFeatures": features, "writerFeatures": features}}


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_deletion_vector_applies_without_its_protocol_feature(root, has_checkpoint):
    write_deltalake(root, build_loans(0, 50))
    add_deletion_vector(root, list_delta_actions(root, "add")[0], range(10))
    if has_checkpoint:
        DeltaTable(root).create_checkpoint()
    assert read_rows(root)["id"].to_pylist() == list(range(10, 50))


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize(
    ("value", "old_type", "new_type", "expected"),
    [
        (Decimal("1.5"), pa.decimal128(4, 1), "decimal(6,2)", Decimal("1.50")),
        (36, pa.int32(), "decimal(12,2)", Decimal(36)),
        (date(2024, 1, 2), pa.date32(), "timestamp_ntz", datetime(2024, 1, 2)),
    ],
)
def test_widened_partition_column_is_read(
    root, value, old_type, new_type, expected, has_checkpoint
):
    rows = build_loans(0, 20).append_column("cohort", pa.array([value, None] * 10, old_type))
    write_deltalake(root, rows, partition_by=["cohort"])
    if has_checkpoint:
        DeltaTable(root).create_checkpoint()
    (metadata,) = list_delta_actions(root, "metaData")
    field = (schema := json.loads(metadata["schemaString"]))["fields"][-1]
    field["metadata"] = {"delta.typeChanges": [{"fromType": field["type"], "toType": new_type}]}
    field["type"] = new_type
    metadata["schemaString"] = json.dumps(schema)
    commit_delta(root, build_protocol("typeWidening", "timestampNtz"), {"metaData": metadata})
    assert read_rows(root).sort_by("id")["cohort"].to_pylist() == [expected, None] * 10


@pytest.mark.parametrize("mode", ["name", "id"])
def test_column_mapping_without_its_protocol_feature_is_ignored(root, mode):
    write_deltalake(root, build_loans(0, 50))
    expected, (metadata,) = read_rows(root), list_delta_actions(root, "metaData")
    schema = json.loads(metadata["schemaString"])
    for number, field in enumerate(schema["fields"], 1):
        field["metadata"]["delta.columnMapping.id"] = number
        field["metadata"]["delta.columnMapping.physicalName"] = f"col-{number}"
    metadata["configuration"] = {"delta.columnMapping.mode": mode}
    commit_delta(root, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    assert read_rows(root) == expected


@pytest.mark.parametrize("suffix", ["json", "parquet"])
@pytest.mark.parametrize("is_absolute", [False, True])
def test_sidecars_of_a_checkpoint_are_read(root, suffix, is_absolute):
    write_deltalake(root, build_loans(0, 40), partition_by=["secured"])
    commit_delta(root, protocol := build_protocol("v2Checkpoint"))
    expected, log = read_rows(root), root / "_delta_log"
    text_map = pa.map_(pa.string(), pa.string())
    fields = {"path": pa.string(), "partitionValues": text_map, "size": pa.int64()}
    fields |= {"modificationTime": pa.int64(), "dataChange": pa.bool_()}
    adds = pa.array(list_delta_actions(root, "add"), pa.struct(fields))
    (sidecar := log / "_sidecars" / "files.parquet").parent.mkdir()
    pq.write_table(pa.table({"add": adds}), sidecar)
    name = sidecar.as_uri() if is_absolute else sidecar.name
    metadata = list_delta_actions(root, "metaData")[0]
    actions = {"checkpointMetadata": {"version": 1}, **protocol, "metaData": metadata}
    actions["sidecar"] = {
        "path": name,
        "sizeInBytes": sidecar.stat().st_size,
        "modificationTime": 1,
    }
    path = log / f"{1:020}.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.{suffix}"
    if suffix == "json":
        path.write_text("\n".join(json.dumps({kind: value}) for kind, value in actions.items()))
    else:
        features = dict.fromkeys(["readerFeatures", "writerFeatures"], pa.list_(pa.string()))
        versions = dict.fromkeys(["minReaderVersion", "minWriterVersion"], pa.int32())
        fields = {"id": pa.string(), "schemaString": pa.string(), "configuration": text_map}
        fields["format"] = pa.struct({"provider": pa.string(), "options": text_map})
        fields["partitionColumns"] = pa.list_(pa.string())
        types = {"protocol": pa.struct(versions | features), "metaData": pa.struct(fields)}
        columns = {
            kind: pa.array([value if x == kind else None for x in actions], types.get(kind))
            for kind, value in actions.items()
        }
        pq.write_table(pa.table(columns), path)
    (log / f"{0:020}.json").unlink()
    assert read_rows(root) == expected


def append_files(table, root, row_tables, *partition):
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as update:
        for index, rows in enumerate(row_tables):
            pq.write_table(rows.cast(table.schema().as_arrow()), path := root / f"{index}.parquet")
            file = manifest.DataFile.from_args(
                content=manifest.DataFileContent.DATA,
                file_path=path.as_uri(),
                file_format=manifest.FileFormat.PARQUET,
                partition=Record(*partition),
                record_count=len(rows),
                file_size_in_bytes=path.stat().st_size,
            )
            file.spec_id = table.spec().spec_id
            update.append_data_file(file)
    return list_iceberg_files(table)


@pytest.mark.parametrize("is_vector", [False, True])
def test_deletes_apply_in_a_partition_with_nan(root, is_vector):
    rows = pa.table({"id": range(30), "rate": [math.nan] * 30})
    table = create_iceberg_table(root, rows.schema)
    table.update_spec().add_identity("rate").commit()
    (file,) = append_files(table, root, [rows], math.nan)
    add_position_deletes(table, {file: range(10)}, is_vector)
    assert read_rows(root)["id"].to_pylist() == list(range(10, 30))


def test_data_file_gets_only_the_deletion_vector_that_references_it(root, monkeypatch):
    table = create_iceberg_table(root, build_loans(0, 9).schema)
    files = append_files(table, root, [build_loans(start, start + 5) for start in (0, 5, 10)])

    def create_writer(writer):
        schema = writer._with_partition(3)
        return AvroOutputFile(writer._output_file, schema, "manifest_entry", schema, writer._meta)

    monkeypatch.setattr(snapshots._DeleteManifestWriter, "new_writer", create_writer)
    create_file = manifest.DataFile.from_args
    for file in files:
        monkeypatch.setattr(
            manifest.DataFile,
            "from_args",
            lambda uri=file.file_path, **x: create_file(3, referenced_data_file=uri, **x),
        )
        add_position_deletes(table, {file: [0]}, is_vector=True)
    assert [len(x.snapshot_file.deletions) for x in list_sources(root, print)] == [1, 1, 1]
    assert read_rows(root)["id"].to_pylist() == [x for x in range(15) if x % 5]


def test_variant_column_can_be_ignored_and_an_unknown_type_is_named(preparer, root):
    table = create_iceberg_table(root, build_loans(0, 9).schema)
    table.append(build_loans(0, 50))
    expected, path = preparer.prepare_inputs(root, keys=["id"]), parse_uri(table.metadata_location)
    metadata = json.loads(path.read_text())
    field = {"id": 99, "name": "response", "required": False, "type": "variant"}
    metadata["schemas"][0]["fields"].append(field)
    path.write_text(json.dumps(metadata))
    actual = preparer.prepare_inputs(root, keys=["id"], ignore=["response"])
    assert actual.manifest.record_count == expected.manifest.record_count
    path.write_text(json.dumps(metadata).replace("variant", "tensor"))
    with pytest.raises(InputError, match="tensor"):
        read_rows(root)
