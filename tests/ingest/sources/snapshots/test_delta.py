"""A Delta Lake version has the rows that deltalake's own engine reads."""

import json
import pickle
import random
import shutil
import sys
from datetime import datetime

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake

from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.errors import InputError
from exactring.ingest.fingerprint import compute_fingerprint
from exactring.ingest.sources.listing import Source, list_sources, select_snapshot
from tests.support.ingest.snapshots import (
    add_deletion_vector,
    assert_snapshot_rows,
    build_loans,
    commit_delta,
    list_delta_actions,
    read_rows,
    scan_delta,
)
from tests.support.tables import assert_batches_equal

VECTORS = {"delta.enableDeletionVectors": "true"}


@pytest.fixture
def root(tmp_path):
    return tmp_path / "loan book"


@pytest.mark.parametrize("partition_by", [[], ["city", "secured"], ["grade"]])
def test_each_version_has_its_live_rows(preparer, root, partition_by):
    for start in 0, 100:
        write_deltalake(
            root, build_loans(start, start + 100), mode="append", partition_by=partition_by
        )
    table = DeltaTable(root)
    table.delete("id % 7 = 0")
    table.update({"amount": "amount + 1"}, predicate="id < 30")
    table.create_checkpoint()
    added = build_loans(200, 300).append_column("term", pa.array([36, 60] * 50))
    write_deltalake(table, added, mode="append", schema_mode="merge")
    table.optimize.compact()
    assert table.version() == 5
    for version in *range(5), None:
        assert_snapshot_rows(preparer, root, scan_delta(root, version), version)
    (snapshot,) = read_dataset_lineage(preparer.output).snapshots
    assert (snapshot.format, snapshot.location, snapshot.snapshot_id) == ("delta", str(root), "5")


def test_nested_columns_of_a_rewritten_file_allow_exclusions_and_deletion_vectors(preparer, root):
    """deltalake rewrites a file with string views, also inside its nested columns."""
    details = pa.array([{"street": "Elm", "tags": ["new", None], "scan": b"\xff"}, None] * 50)
    notes = pa.array([[("kind", "call")], []] * 50, pa.map_(pa.string(), pa.string()))
    loans = build_loans(0, 100).append_column("details", details).append_column("notes", notes)
    write_deltalake(root, loans, configuration={"delta.enableDeletionVectors": "true"})
    DeltaTable(root).update({"amount": "amount + 1"}, predicate="id < 30")
    action = list_delta_actions(root, "add")[-1]
    options = {"keys": ["id"], "ignore": ["details", "notes"], "excluded_rows": [(5, 6)]}
    rewritten = pq.read_table(root / action["path"])
    assert rewritten.schema.field("details").type["street"].type == pa.string_view()
    assert preparer.prepare_inputs(rewritten, **options).manifest.record_count == 100
    add_deletion_vector(root, action, [3, 4])
    assert preparer.prepare_inputs(root, **options).manifest.record_count == 98


def test_files_have_the_order_of_a_directory(preparer, root, tmp_path):
    for start in range(0, 400, 50):
        write_deltalake(root, build_loans(start, start + 50), mode="append")
    expected = preparer.prepare_inputs(root, keys=["id"]).dataset_hash
    DeltaTable(root).create_checkpoint()
    copy = shutil.copytree(root, tmp_path / "copy")
    assert preparer.prepare_inputs(copy, keys=["id"]).dataset_hash == expected
    shutil.rmtree(copy / "_delta_log")
    assert preparer.prepare_inputs(copy, keys=["id"]).dataset_hash == expected


def test_equal_files_are_rows_of_the_table(preparer, root):
    for _ in range(2):
        write_deltalake(root, build_loans(0, 50), mode="append")
    assert preparer.prepare_inputs(root, keys=["id"]).manifest.record_count == 100


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("seed", range(6))
def test_deletion_vectors_apply_in_every_split(preparer, root, seed):
    generator = random.Random(seed)
    properties = WriterProperties(max_row_group_size=generator.choice([20, 90, 400]))
    for start in 0, 400, 800:
        rows = build_loans(start, start + 400)
        write_deltalake(
            root, rows, mode="append", configuration=VECTORS, writer_properties=properties
        )
    for index, action in enumerate(list_delta_actions(root, "add")):
        start = generator.choice([0, 90, 200])
        positions = {*range(start, start + 200), *generator.sample(range(400), 30)}
        action = add_deletion_vector(root, action, sorted(positions)[:5], "uip"[index])
        add_deletion_vector(root, action, range(400) if index == seed else positions, "ipu"[index])
    for version in 4, None:
        expected = scan_delta(root, version)
        assert expected.num_rows <= 1000
        assert_snapshot_rows(preparer, root, expected, version, excluded_rows=[(3, 9)])
    assert_batches_equal(preparer.encode_inputs(root), preparer.encode_inputs(read_rows(root)))
    sources = list_sources(root, print)
    assert sources == pickle.loads(pickle.dumps(sources))
    assert sources == msgspec.json.decode(msgspec.json.encode(sources), type=list[Source])
    assert compute_fingerprint(sources, 0) != compute_fingerprint(select_snapshot(root, 4), 0)


def test_deleted_cell_is_not_validated_and_errors_name_the_stored_row(preparer, root):
    labels = ["bad", "1", "0", "worse", *["0", "1"] * 20]
    rows = pa.table({"amount": [1.5, 2.5] * 22, "default": labels})
    write_deltalake(root, rows, configuration=VECTORS)
    action = add_deletion_vector(root, list_delta_actions(root, "add")[0], [0])
    with pytest.raises(InputError, match=r"row 4: column 'default' has 'worse'"):
        preparer.prepare_inputs(root)
    add_deletion_vector(root, action, [0, 3])
    assert preparer.prepare_inputs(root).manifest.record_count == 42


def test_model_of_a_frozen_reader_scores_a_table(preparer, root):
    write_deltalake(root, build_loans(0, 90), configuration=VECTORS, partition_by=["grade"])
    add_deletion_vector(root, list_delta_actions(root, "add")[0], [0, 3])
    with pytest.raises(InputError, match="earlier --reader-version or --format-version"):
        preparer.prepare_inputs(root, format_version=3)
    preparer.prepare_inputs(read_rows(root), keys=["id"], format_version=3)
    assert_batches_equal(preparer.encode_inputs(root), preparer.read_records())


@pytest.mark.parametrize("mode", ["name", "id"])
def test_mapped_columns_survive_swaps_drops_and_widening(preparer, root, mode):
    rows = build_loans(0, 100).append_column("term", pa.array([36, 60] * 50, pa.int16()))
    configuration = {"delta.columnMapping.mode": mode}
    write_deltalake(root, rows, partition_by=["grade"], configuration=configuration)
    (metadata,) = list_delta_actions(root, "metaData")
    schema = json.loads(metadata["schemaString"])
    fields = {field["name"]: field for field in schema["fields"]}
    fields["amount"]["name"], fields["rate"]["name"] = "rate", "amount"
    fields["grade"]["name"], fields["term"]["type"] = "rating", "long"
    fields["city"]["metadata"] = {  # dropped, and added again
        "delta.columnMapping.id": 20,
        "delta.columnMapping.physicalName": "col-new",
    }
    metadata["configuration"]["delta.columnMapping.maxColumnId"] = "20"
    metadata["partitionColumns"] = ["rating"]
    features = dict.fromkeys(
        ["readerFeatures", "writerFeatures"], ("columnMapping", "typeWidening")
    )
    commit_delta(
        root,
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features},
        {"metaData": metadata | {"schemaString": json.dumps(schema)}},
    )
    expected = rows.rename_columns({"amount": "rate", "rate": "amount", "grade": "rating"})
    expected = expected.drop_columns("city").append_column("city", pa.nulls(100))
    assert_snapshot_rows(preparer, root, expected)
    assert_snapshot_rows(preparer, root, rows, 0)
    assert read_rows(root)["term"].type == pa.int64()


def test_partition_columns_keep_their_types_and_may_be_all_that_is_read(preparer, root):
    times = [datetime(2024, 1, 2, 3, 4, 5, 6), None, datetime(2023, 1, 1)]
    rows = pa.table({"id": range(60), "time": times * 20, "default": [True, False] * 30})
    write_deltalake(root, rows, partition_by=["time", "default"])
    assert_snapshot_rows(preparer, root, rows)
    expected = preparer.prepare_inputs(read_rows(root), ignore=["id"]).dataset_hash
    assert preparer.prepare_inputs(root, ignore=["id"]).dataset_hash == expected


def test_file_outside_the_table_is_read_by_its_uri(preparer, root, tmp_path):
    write_deltalake(root, build_loans(0, 50))
    pq.write_table(build_loans(50, 100), path := tmp_path / "a 100%.parquet")
    fields = {"path": path.as_uri(), "size": path.stat().st_size, "stats": None}
    commit_delta(root, {"add": list_delta_actions(root, "add")[0] | fields})
    assert read_rows(root)["id"].to_pylist() == list(range(100))


def test_unavailable_versions_are_refused_by_name(preparer, root):
    write_deltalake(root, build_loans(0, 50))
    table = DeltaTable(root)
    table.delete("id = 3")
    table.vacuum(0, dry_run=False, enforce_retention_duration=False)
    for snapshot, message in {
        0: "snapshot 0 of the Delta Lake table .* was vacuumed",
        99: "snapshot 99 of the Delta Lake table",
        "-1": "no Delta Lake version",
    }.items():
        with pytest.raises(InputError, match=message):
            select_snapshot(root, snapshot)
    with pytest.raises(InputError, match=r"needs one Delta Lake or Iceberg table.* have 0"):
        select_snapshot(build_loans(0, 5), 1)
    with pytest.raises(InputError, match=f"pass {root} itself"):
        preparer.prepare_inputs(root.parent)
    table.delete()
    with pytest.raises(InputError, match="the input has no rows"):
        preparer.prepare_inputs(root)
    (root / "_delta_log" / f"{1:020}.json").unlink()
    with pytest.raises(InputError, match="cannot read the Delta Lake table"):
        preparer.prepare_inputs(root)


@pytest.mark.parametrize("version", [1, 2])
def test_empty_commit_file_is_refused_unless_a_checkpoint_replaces_it(preparer, root, version):
    write_deltalake(root, build_loans(0, 50))
    table = DeltaTable(root)
    table.delete("id = 3")
    write_deltalake(table, build_loans(50, 60), mode="append")
    expected, path = scan_delta(root, None), root / "_delta_log" / f"{version:020}.json"
    content = path.read_bytes()
    path.write_bytes(b"")
    with pytest.raises(InputError, match=f"commit file .*{path.name} has 0 bytes"):
        preparer.prepare_inputs(root)
    assert_snapshot_rows(preparer, root, scan_delta(root, version - 1), version - 1)
    path.write_bytes(content)
    table.create_checkpoint()
    path.write_bytes(b"")
    assert_snapshot_rows(preparer, root, expected, None)


@pytest.mark.parametrize("feature", ["catalogManaged", "futureFeature"])
def test_unsupported_feature_is_refused_by_name(preparer, root, feature):
    write_deltalake(root, build_loans(0, 50))
    features = {"readerFeatures": [feature], "writerFeatures": [feature]}
    commit_delta(root, {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features})
    with pytest.raises(InputError, match=f"(?i){feature.replace('Managed', '-?managed')}"):
        preparer.prepare_inputs(root)


def test_damaged_or_missing_deletion_vector_is_refused(preparer, root):
    write_deltalake(root, build_loans(0, 50), configuration=VECTORS)
    action = add_deletion_vector(root, list_delta_actions(root, "add")[0], [7])
    (path,) = root.rglob("*.bin")
    content = bytearray(path.read_bytes())
    content[-6] ^= 1
    path.write_bytes(content)
    with pytest.raises(InputError, match="wrong length or checksum"):
        preparer.prepare_inputs(root)
    path.unlink()
    with pytest.raises(InputError, match=f"vacuumed.*{path.name}"):
        preparer.prepare_inputs(root)
    add_deletion_vector(root, action, [50])
    with pytest.raises(InputError, match="has 50 rows, but its table deletes row 51"):
        preparer.prepare_inputs(root)


def test_missing_library_names_the_extra(preparer, root, monkeypatch):
    write_deltalake(root, build_loans(0, 50))
    monkeypatch.setitem(sys.modules, "deltalake", None)
    monkeypatch.delitem(sys.modules, "exactring.ingest.sources.snapshots.delta", raising=False)
    with pytest.raises(InputError, match=r"pip install 'exactring\[delta\]'"):
        preparer.prepare_inputs(root)
