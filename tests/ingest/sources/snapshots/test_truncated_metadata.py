"""A table whose log or manifests were truncated is refused, although its library reads it."""

import json
import os
import zlib
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from deltalake import DeltaTable, write_deltalake

from exactring.errors import InputError
from exactring.ingest.sources.listing import list_sources
from exactring.ingest.sources.snapshots.values import parse_uri
from tests.support.ingest.snapshots import (
    add_deletion_vector,
    add_position_deletes,
    build_loans,
    commit_delta,
    create_iceberg_table,
    list_delta_actions,
    list_iceberg_files,
    read_rows,
    scan_delta,
)


@pytest.fixture
def root(tmp_path):
    return tmp_path / "loans"


def get_commit_path(root, version):
    return root / "_delta_log" / f"{version:020}.json"


def truncate_lines(path):
    """Truncate path at each line end in turn, and restore it at last."""
    lines = path.read_bytes().splitlines(keepends=True)
    for count in range(1, len(lines)):
        path.write_bytes(b"".join(lines[:count]))
        yield
    path.write_bytes(b"".join(lines))


def assert_truncations_refused(root, path, message):
    expected = read_rows(root)
    for _ in truncate_lines(path):
        with pytest.raises(InputError, match=message):
            read_rows(root)
    assert read_rows(root) == expected


def assert_truncations_refused_or_harmless(root, path, version):
    expected, messages = read_rows(root, version), []
    assert len(expected) == len(scan_delta(root, version))
    for _ in truncate_lines(path):
        try:
            assert read_rows(root, version) == expected
        except InputError as error:
            messages.append(str(error))
    assert messages
    assert all(path.name in message for message in messages)


def write_vector_table(root):
    configuration = {"delta.enableDeletionVectors": "true"}
    write_deltalake(root, build_loans(0, 50), configuration=configuration)
    add_deletion_vector(root, list_delta_actions(root, "add")[0], [7])
    return [json.loads(line) for line in get_commit_path(root, 1).read_text().splitlines()]


def write_commit(root, version, *actions):
    get_commit_path(root, version).write_text("".join(f"{json.dumps(x)}\n" for x in actions))


@pytest.mark.parametrize("has_change_data", [False, True])
def test_each_truncated_commit_of_deltalake_is_refused_or_has_all_rows(root, has_change_data):
    configuration = {"delta.enableChangeDataFeed": str(has_change_data).lower()}
    write_deltalake(root, build_loans(0, 40), partition_by=["secured"], configuration=configuration)
    table = DeltaTable(root)
    write_deltalake(table, build_loans(40, 60), mode="append")
    table.delete("id % 7 = 0")
    table.update({"amount": "amount + 1"}, predicate="id < 30")
    write_deltalake(table, build_loans(60, 80), mode="append")
    table.optimize.compact(min_commit_interval=timedelta(0))
    merger = table.merge(build_loans(70, 90), "s.id = t.id", "s", "t")
    merger.when_matched_update_all().when_not_matched_insert_all().execute()
    write_deltalake(table, build_loans(0, 10), mode="overwrite", predicate="id < 20")
    write_deltalake(table, build_loans(0, 30), mode="overwrite")
    table.restore(3)
    table.delete("secured")
    for version in range(1, table.version() + 1):
        assert_truncations_refused_or_harmless(root, get_commit_path(root, version), version)


@pytest.mark.parametrize("order", [1, -1])
def test_truncated_commit_of_a_deletion_vector_is_refused(root, order):
    metrics = {"numDeletionVectorsAdded": "1", "numRemovedFiles": "0", "numAddedFiles": "0"}
    actions = write_vector_table(root)[::order]
    write_commit(root, 1, {"commitInfo": {"operationMetrics": metrics}}, *actions)
    message = "numDeletionVectorsAdded is 1|a remove action is missing"
    assert_truncations_refused(root, get_commit_path(root, 1), message)


def test_spark_write_with_an_empty_file_is_read_unless_truncated(root):
    write_deltalake(root, build_loans(0, 10))
    write_deltalake(root, build_loans(10, 30), mode="append")
    info = {"operationMetrics": {"numFiles": "2", "numOutputRows": "20"}}
    write_commit(root, 1, {"commitInfo": info}, {"add": list_delta_actions(root, "add")[1]})
    assert_truncations_refused(root, get_commit_path(root, 1), "0 add actions, .* numFiles is 2")


@pytest.mark.parametrize("has_later_commit", [False, True])
def test_commit_without_metrics_is_compared_with_the_version_checksum(root, has_later_commit):
    remove, add = write_vector_table(root)
    write_commit(root, 1, {"commitInfo": {}}, remove, add)
    summary = {"numFiles": 1, "tableSizeBytes": add["add"]["size"], "numDeletedRecordsOpt": 1}
    get_commit_path(root, 1).with_suffix(".crc").write_text(json.dumps(summary))
    if has_later_commit:
        commit_delta(root, {"commitInfo": {}})
    assert_truncations_refused(root, get_commit_path(root, 1), r"1\.crc has num\w+ 1, but")


def test_commit_without_metrics_is_compared_with_the_hadoop_checksum(root):
    write_commit(root, 1, {"commitInfo": {}}, *write_vector_table(root))
    path = get_commit_path(root, 1)
    content = path.read_bytes()
    sums = [zlib.crc32(content[x : x + 512]).to_bytes(4) for x in range(0, len(content), 512)]
    path.with_name(f".{path.name}.crc").write_bytes(b"crc\0\0\0\2\0" + b"".join(sums))
    assert_truncations_refused(root, path, "does not match its checksum file")


def test_incomplete_checkpoint_does_not_replace_a_commit(root):
    write_deltalake(root, build_loans(0, 10))
    DeltaTable(root).delete("id = 3")
    (root / "_delta_log" / f"{1:020}.checkpoint.{1:010}.{2:010}.parquet").write_bytes(b"PAR1")
    assert_truncations_refused(root, get_commit_path(root, 1), "but its metric num_")


def test_truncated_log_compaction_file_changes_no_row(root):
    for start in 0, 10, 20:
        write_deltalake(root, build_loans(start, start + 10), mode="append")
    table = DeltaTable(root)
    table.delete("id = 3 or id = 13")
    expected = read_rows(root)
    assert len(expected) == 28
    table.compact_logs(1, 3)
    (path,) = root.glob("_delta_log/*.compacted.json")
    for _ in truncate_lines(path):
        assert read_rows(root) == expected


def test_truncated_json_checkpoint_is_refused(root):
    write_deltalake(root, build_loans(0, 40), partition_by=["secured"])
    features = {"readerFeatures": ["v2Checkpoint"], "writerFeatures": ["v2Checkpoint"]}
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}
    commit_delta(root, protocol)
    adds = [{"add": item} for item in list_delta_actions(root, "add")]
    metadata = {"metaData": list_delta_actions(root, "metaData")[0]}
    lines = [*map(json.dumps, [{"checkpointMetadata": {"version": 1}}, protocol, metadata, *adds])]
    path = root / "_delta_log" / f"{1:020}.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json"
    path.write_text("\n".join(lines))
    summary = {"version": 1, "size": len(lines), "numOfAddFiles": len(adds)}
    path.with_name("_last_checkpoint").write_text(json.dumps(summary))
    assert len(read_rows(root)) == 40
    path.write_text("\n".join(lines[:-1]))
    with pytest.raises(InputError, match="_last_checkpoint has numOfAddFiles"):
        read_rows(root)


@pytest.mark.parametrize("index", range(4))
def test_truncated_iceberg_manifest_or_list_is_refused(root, index):
    table = create_iceberg_table(root, build_loans(0, 50).schema)
    for start in 0, 50:
        table.append(build_loans(start, start + 50))
    add_position_deletes(table, {list_iceberg_files(table)[0]: [3]})
    snapshot = table.current_snapshot()
    uris = [snapshot.manifest_list, *(item.manifest_path for item in snapshot.manifests(table.io))]
    path = parse_uri(uris[index])
    content = path.read_bytes()
    assert len(read_rows(root)) == 99
    header_size = content.index(content[-16:]) + 16
    for size in 0, header_size - 20, header_size, header_size + 1, len(content) - 17:
        path.write_bytes(content[:size])
        with pytest.raises(InputError, match="cannot read the Iceberg table"):
            read_rows(root)


def test_log_compaction_file_restores_no_deleted_row(root):
    write_deltalake(root, build_loans(0, 20), partition_by=["secured"])
    table = DeltaTable(root)
    table.delete("secured")
    table.restore(0)
    table.delete("secured")
    expected = read_rows(root)
    table.compact_logs(1, 3)
    assert read_rows(root) == expected


def read_commit(root, version):
    return [json.loads(line) for line in get_commit_path(root, version).read_text().splitlines()]


def test_commit_of_a_writer_that_puts_its_commit_info_last_is_refused(root):
    write_deltalake(root, build_loans(0, 40), partition_by=["secured"])
    DeltaTable(root).delete("id % 7 = 0")
    for version in 0, 1:
        info, *actions = read_commit(root, version)
        write_commit(root, version, *actions, info)
    assert_truncations_refused(root, get_commit_path(root, 1), "lacks the commitInfo")


@pytest.mark.parametrize("partition_by", [[], ["secured"]])
def test_overwrite_without_a_count_of_removed_files_is_refused(root, partition_by):
    for start in 0, 40:
        write_deltalake(
            root, build_loans(start, start + 40), mode="append", partition_by=partition_by
        )
    write_deltalake(root, build_loans(80, 120), mode="overwrite")
    info, *actions = read_commit(root, 2)
    actions.sort(key=lambda action: "remove" in action)  # as Spark orders them
    add_count = sum("add" in action for action in actions)
    info["commitInfo"] |= {"readVersion": 1, "operationMetrics": {"numFiles": str(add_count)}}
    write_commit(root, 2, info, *actions)
    assert_truncations_refused(root, get_commit_path(root, 2), "numFiles|has no remove action")

    info["commitInfo"]["readVersion"] = 0  # version 1 is then a concurrent append, and stays
    kept_names = {action["add"]["path"] for action in read_commit(root, 1) if "add" in action}
    actions = [x for x in actions if x.get("remove", {}).get("path") not in kept_names]
    write_commit(root, 2, info, *actions)
    assert sorted(read_rows(root)["id"].to_pylist()) == list(range(40, 120))


def test_commit_that_lacks_the_action_of_its_operation_is_refused(root):
    write_deltalake(root, build_loans(0, 40))
    DeltaTable(root).delete("id = 3")
    _, *actions = read_commit(root, 1)
    actions.sort(key=lambda action: "remove" in action)
    write_commit(root, 1, {"commitInfo": {"operation": "DELETE"}}, actions[0])
    with pytest.raises(InputError, match="operation DELETE, but no remove action"):
        read_rows(root)
    write_commit(root, 1, {"commitInfo": {"operation": "RENAME COLUMN"}})
    with pytest.raises(InputError, match="no metaData action for its operation RENAME COLUMN"):
        read_rows(root)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the truncated file is byte for byte a valid commit that deletes one partition",
)
def test_truncated_commit_without_metrics_or_checksums_restores_no_row(root):
    write_deltalake(root, build_loans(0, 40), partition_by=["secured"])
    removes = [{"remove": x | {"deletionTimestamp": 1}} for x in list_delta_actions(root, "add")]
    write_commit(root, 1, *removes)
    for _ in truncate_lines(get_commit_path(root, 1)):
        with suppress(InputError):
            assert not list_sources(root, print)


def test_empty_checkpoint_does_not_hide_an_empty_commit(root):
    write_deltalake(root, build_loans(0, 10))
    (table := DeltaTable(root)).delete("id = 3")
    table.create_checkpoint()
    for path in *root.glob(f"_delta_log/{1:020}.*"), root / "_delta_log/_last_checkpoint":
        path.write_bytes(b"")
    with pytest.raises(InputError, match=r"1\.json has 0 bytes"):
        read_rows(root)


def test_manifest_that_is_filled_with_zeros_from_a_block_on_is_refused(root):
    properties = {"write.avro.compression-codec": "null"}
    table = create_iceberg_table(root, build_loans(0, 50).schema, properties=properties)
    table.append(build_loans(0, 50))
    metadata_path = parse_uri(table.metadata_location)
    metadata_path.write_text(metadata_path.read_text().replace("total-data-files", "other"))
    path = parse_uri(table.current_snapshot().manifests(table.io)[0].manifest_path)
    content = path.read_bytes()
    path.write_bytes(content[: content.index(content[-16:]) + 16].ljust(len(content), b"\0"))
    with pytest.raises(InputError, match="cannot read the Iceberg table"):
        read_rows(root)


def test_truncated_replacement_of_a_table_is_refused(root):
    for start in 0, 10:
        write_deltalake(root, rows := build_loans(start, start + 10), mode="append")
    DeltaTable.create(root, rows.schema, mode="overwrite")
    write_deltalake(root, build_loans(20, 30), mode="append")
    assert_truncations_refused(root, get_commit_path(root, 2), "no metaData|no remove action")


@pytest.mark.parametrize("is_by_time", [False, True])
def test_truncated_restoration_of_a_schema_is_refused(root, is_by_time):
    write_deltalake(root, build_loans(0, 10))
    info, *actions = read_commit(root, 0)
    write_commit(root, 0, {"commitInfo": info["commitInfo"] | {"timestamp": 10**12}}, *actions)
    os.utime(get_commit_path(root, 0), (10**9, 10**9))
    rows = build_loans(10, 20).append_column("term", [[36] * 10])
    write_deltalake(root, rows, mode="append", schema_mode="merge")
    DeltaTable(root).restore(datetime(2010, 1, 1, tzinfo=UTC) if is_by_time else 0)
    assert_truncations_refused(root, get_commit_path(root, 2), r"02\.json")
