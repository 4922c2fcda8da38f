"""Delta Lake and Iceberg tables, with the deletes that their Python libraries cannot write."""

import base64
import json
import string
import struct
import uuid
import zlib
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyroaring import BitMap64

from exactring.ingest.options import Dialect
from exactring.ingest.sources.listing import list_sources, select_snapshot
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source_reader import split_source
from tests.support.tables import build_loan_columns

_BASE85_TO_Z85 = str.maketrans(
    string.ascii_uppercase + string.ascii_lowercase + "!#$%&()*+-;<=>?@^_`{|}~",
    string.ascii_lowercase + string.ascii_uppercase + ".-:+=^!/*?&<>()[]{}@%$#",
)


def build_loans(start, stop):
    """Return rows with the identifiers from start up to stop."""
    return pa.table({"id": range(start, stop)} | build_loan_columns(stop - start, seed=start))


def read_rows(inputs, snapshot=None):
    """Return all rows of inputs, in the order in which the commands read them."""
    request = ReadRequest(
        required_columns=(), ignored_columns=frozenset(), label=None, dialect=Dialect(), warn=print
    )
    sources = list_sources(select_snapshot(inputs, snapshot), print)
    tables = [load().table for item in sources for load in split_source(item, request, False)]
    return pa.concat_tables(tables, promote_options="permissive")


def assert_snapshot_rows(preparer, inputs, expected, snapshot=None, **options):
    """expected has the rows in any order. `prepare` must read them as a sequential reader does."""
    actual = read_rows(inputs, snapshot)
    assert sorted(actual.to_pylist(), key=lambda row: row["id"]) == sorted(
        expected.to_pylist(), key=lambda row: row["id"]
    )
    hashes = (
        preparer.prepare_inputs(item, keys=["id"], **options).dataset_hash
        for item in (actual, select_snapshot(inputs, snapshot))
    )
    assert len(set(hashes)) == 1


def scan_delta(root, version=None):
    """Return the rows that deltalake's own engine reads."""
    return pa.table(DeltaTable(root, version).scan().read_all())


def list_delta_actions(root, kind):
    paths = sorted((root / "_delta_log").glob("*.json"))
    actions = (json.loads(line) for path in paths for line in path.read_text().splitlines())
    return [action[kind] for action in actions if kind in action]


def commit_delta(root, *actions):
    version = max(int(path.stem) for path in (root / "_delta_log").glob("*.json")) + 1
    (root / "_delta_log" / f"{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def encode_bitmap(positions):
    return struct.pack("<I", 1681511377) + BitMap64(positions).serialize()


def frame_bitmap(bitmap):
    return struct.pack(">I", len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap))


def add_deletion_vector(root, add_action, positions, storage_type="u"):
    """Delete positions from the file of add_action. Return the file's new action."""
    bitmap, file_id, padding = encode_bitmap(positions), uuid.uuid4(), frame_bitmap(b"another")
    vector = {
        "storageType": storage_type,
        "sizeInBytes": len(bitmap),
        "cardinality": len(positions),
    }
    if storage_type == "i":
        vector["pathOrInlineDv"] = _encode_z85(bitmap)
    else:
        path = root / "ab" / f"deletion_vector_{file_id}.bin"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"\1" + padding + frame_bitmap(bitmap))
        name = path.as_uri() if storage_type == "p" else f"ab{_encode_z85(file_id.bytes)}"
        vector |= {"pathOrInlineDv": name, "offset": 1 + len(padding)}
    added = add_action | {"deletionVector": vector}
    commit_delta(root, {"remove": add_action | {"deletionTimestamp": 1}}, {"add": added})
    return added


def _encode_z85(content):
    return base64.b85encode(content, pad=True).decode().translate(_BASE85_TO_Z85)


def create_iceberg_table(root, schema, **options):
    catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=root.parent.as_uri())
    catalog.create_namespace("bank")
    return catalog.create_table("bank.loans", schema, root.as_uri(), **options)


def list_iceberg_files(table):
    return sorted((task.file for task in table.scan().plan_files()), key=lambda x: x.file_path)


def add_position_deletes(table, positions, is_vector=False):
    """positions has the deleted rows by data file. Those files are of one partition."""
    if is_vector:
        content, blobs = b"PFA1", []
        for file, rows in positions.items():
            blob = frame_bitmap(encode_bitmap(rows))
            properties = {"referenced-data-file": file.file_path, "cardinality": str(len(rows))}
            blobs.append(
                {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1}
                | {"sequence-number": -1, "offset": len(content), "length": len(blob)}
                | {"properties": properties}
            )
            content += blob
        footer = json.dumps({"blobs": blobs}).encode()
        content += b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"
    else:
        rows = [{"file_path": x.file_path, "pos": row} for x in positions for row in positions[x]]
        pq.write_table(pa.Table.from_pylist(rows), sink := pa.BufferOutputStream())
        content = bytes(sink.getvalue())
    commit_delete_file(
        table,
        content,
        content=DataFileContent.POSITION_DELETES,
        file_format=FileFormat.PUFFIN if is_vector else FileFormat.PARQUET,
        partition=next(iter(positions)).partition,
    )


def commit_delete_file(table, file_content, **fields):
    """Add a snapshot with one more delete file. fields are those of its manifest entry."""
    prefix, parent = f"{table.location()}/metadata/{uuid.uuid4()}", table.current_snapshot()
    Path(f"{prefix}.deletes".removeprefix("file://")).write_bytes(file_content)
    file = DataFile.from_args(
        file_path=f"{prefix}.deletes",
        record_count=1,
        file_size_in_bytes=len(file_content),
        **fields,
    )
    snapshot_id, sequence = table.metadata.new_snapshot_id(), parent.sequence_number + 1
    output = table.io.new_output(f"{prefix}.avro")
    with _DeleteManifestWriter(table.spec(), table.schema(), output, snapshot_id, "null") as writer:
        status = ManifestEntryStatus.ADDED
        writer.add(ManifestEntry.from_args(status=status, snapshot_id=snapshot_id, data_file=file))
    output = table.io.new_output(f"{prefix}-list.avro")
    with write_manifest_list(2, output, snapshot_id, parent.snapshot_id, sequence, "null") as items:
        items.add_manifests([*parent.manifests(table.io), writer.to_manifest_file()])
    snapshot = Snapshot(
        snapshot_id=snapshot_id,
        parent_snapshot_id=parent.snapshot_id,
        sequence_number=sequence,
        manifest_list=output.location,
        summary=Summary(Operation.DELETE, **{"total-delete-files": "1"}),
        schema_id=table.schema().schema_id,
    )
    reference = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot_id)
    table.catalog.commit_table(table, (), (AddSnapshotUpdate(snapshot=snapshot), reference))
    table.refresh()


class _DeleteManifestWriter(ManifestWriterV2):
    def content(self):
        return ManifestContent.DELETES

    @property
    def _meta(self):
        return super()._meta | {"content": "deletes"}
