"""A directory gives its current snapshot, or is refused with the names of both its histories."""

import gzip
import json
import shutil
import time
from contextlib import suppress

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO

from exactring.errors import InputError
from exactring.ingest.sources.snapshots.values import parse_uri
from tests.support.ingest.snapshots import build_loans, create_iceberg_table, read_rows


@pytest.fixture
def root(tmp_path):
    return tmp_path / "loans"


def read_ids(path, snapshot=None):
    return sorted(read_rows(path, snapshot)["id"].to_pylist())


def wait_for_next_timestamp():
    """Both formats store milliseconds."""
    time.sleep(0.003)


def create_table(root, append_count, **properties):
    table = create_iceberg_table(root, build_loans(0, 9).schema, properties=properties)
    for start in range(0, 10 * append_count, 10):
        table.append(build_loans(start, start + 10))
    return table


def rename_to_hadoop_scheme(root):
    paths = sorted(root.glob("metadata/*.metadata.json"))
    names = {path.name: f"v{number}.metadata.json" for number, path in enumerate(paths, 1)}
    for path in paths:
        text = path.read_text()
        for old_name, new_name in names.items():
            text = text.replace(old_name, new_name)
        path.unlink()
        path.with_name(names[path.name]).write_text(text)
    return [root / "metadata" / name for name in names.values()]


@pytest.mark.parametrize("retained_count", [1, 100])
@pytest.mark.parametrize("commit_count", [1, 7])
def test_table_that_moved_to_a_catalog_gives_its_later_commits(root, retained_count, commit_count):
    table = create_table(root, 4, **{"write.metadata.previous-versions-max": str(retained_count)})
    table = table.catalog.register_table("bank.moved", rename_to_hadoop_scheme(root)[-1].as_uri())
    for index in range(commit_count):
        table.delete(f"id = {index}")
    assert read_ids(root) == list(range(commit_count, 40))


def test_table_that_continued_in_two_catalogs_is_refused(root):
    table = create_table(root, 4)
    snapshot_id, paths = table.current_snapshot().snapshot_id, rename_to_hadoop_scheme(root)
    table = table.catalog.register_table("bank.moved", paths[-3].as_uri())
    table.delete("id = 0")
    latest = parse_uri(table.metadata_location)
    with pytest.raises(InputError, match=f"two histories.*{latest.name} and v5.metadata.json"):
        read_rows(root)
    assert read_ids(root, snapshot_id) == list(range(40))
    assert read_ids(root, table.current_snapshot().snapshot_id) == list(range(1, 20))


def test_table_that_continued_from_an_earlier_metadata_file_is_refused(root):
    table = create_table(root, 4)
    earlier = next(root.glob("metadata/00001-*.json"))
    table.catalog.register_table("bank.restored", earlier.as_uri()).delete("id = 0")
    with pytest.raises(InputError, match=r"two histories.*00002-.* and 00004-"):
        read_rows(root)


def test_leftovers_of_earlier_commits_and_copies_change_nothing(root):
    table = create_table(root, 3)
    earlier, latest = next(root.glob("metadata/00001-*.json")), parse_uri(table.metadata_location)
    shutil.copy(earlier, earlier.with_name("00001-failed.metadata.json"))
    earlier.with_name("00002-truncated.metadata.json").write_text("{")
    shutil.copy(earlier, earlier.with_name("12345678-0000-0000-0000-123456789abc.metadata.json"))
    shutil.copy(latest, latest.with_name("v1.metadata.json"))
    assert read_ids(root) == list(range(30))


def test_latest_metadata_may_have_the_earlier_gzip_suffix(root):
    latest = parse_uri(create_table(root, 2).metadata_location)
    latest.with_name(f"{latest.name}.gz").write_bytes(gzip.compress(latest.read_bytes()))
    latest.unlink()
    assert read_ids(root) == list(range(20))


def test_copy_of_a_recreated_table_is_refused(root, tmp_path):
    properties = {"write.metadata.delete-after-commit.enabled": "true"}
    create_table(root, 5, **properties, **{"write.metadata.previous-versions-max": "1"})
    create_table(root, 1)
    for path in sorted(root.glob("metadata/*")):
        path.touch()  # as a copy in the order of names does
        wait_for_next_timestamp()
    with pytest.raises(InputError, match=r"several tables, 00001-.* and 00005-"):
        read_rows(root)


@pytest.mark.parametrize("name", ["metadata", "log/iceberg"])
def test_copy_with_a_metadata_path_reads_its_own_files(root, name):
    table = create_table(root, 2, **{"write.metadata.path": (root / name).as_uri()})
    copy = root.rename(root.with_name("copy"))
    assert read_ids(copy / name / parse_uri(table.metadata_location).name) == list(range(20))


@pytest.mark.parametrize("url", ["gs://bank", "abfss://bank@account", "hdfs://namenode:8020"])
def test_copy_of_a_table_in_another_store_reads_its_own_files(root, monkeypatch, url):
    def parse_location(location, *_):
        return "file", "", location.replace(url, str(root.parent))

    monkeypatch.setattr(PyArrowFileIO, "parse_location", staticmethod(parse_location))
    properties = {"py-io-impl": "pyiceberg.io.pyarrow.PyArrowFileIO"}
    catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=url, **properties)
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.loans", build_loans(0, 9).schema, f"{url}/loans")
    table.append(build_loans(0, 10))
    assert read_ids(root) == list(range(10))
    table.transaction().set_properties({"write.data.path": f"{url}/other"}).commit_transaction()
    table.append(build_loans(10, 20))
    with pytest.raises(InputError, match="unsupported URL scheme"):
        read_rows(root)


def mirror_as_iceberg(root, **properties):
    table = create_iceberg_table(root, build_loans(0, 9).schema, properties=properties)
    table.add_files(DeltaTable(root).file_uris())
    wait_for_next_timestamp()
    return table


@pytest.mark.parametrize("change", ["rows", "file", "column"])
@pytest.mark.parametrize("has_later_delta_commit", [False, True])
def test_table_that_migrated_to_iceberg_is_refused(root, change, has_later_delta_commit):
    for start in 0, 10:
        write_deltalake(root, build_loans(start, start + 10), mode="append")
    table = mirror_as_iceberg(root, **{"delta-version": "1"})
    if change == "column":
        table.update_schema().delete_column("amount").commit()
    else:
        table.delete("id = 3" if change == "rows" else "id >= 10")
    if has_later_delta_commit:
        wait_for_next_timestamp()
        DeltaTable(root).alter.set_table_properties({"delta.appendOnly": "true"})
    latest = parse_uri(table.metadata_location)
    with pytest.raises(InputError, match=f"two histories that disagree.*_delta_log.*{latest.name}"):
        read_rows(root)
    expected = sorted(table.scan().to_arrow()["id"].to_pylist())
    assert read_ids(latest) == read_ids(root, table.current_snapshot().snapshot_id) == expected
    assert read_ids(root, 1) == list(range(20))


def test_iceberg_metadata_that_mirrors_a_delta_version_is_ignored(root):
    write_deltalake(root, build_loans(0, 20))
    mirror_as_iceberg(root)
    assert read_ids(root) == list(range(20))
    DeltaTable(root).delete("id < 5")
    assert read_ids(root) == list(range(5, 20))


def test_uniform_conversion_may_end_after_the_next_delta_commit(root):
    write_deltalake(root, build_loans(0, 20))
    table = mirror_as_iceberg(root)
    DeltaTable(root).delete("id < 5")
    wait_for_next_timestamp()
    table.transaction().set_properties({"delta-version": "0"}).commit_transaction()
    assert read_ids(root) == list(range(5, 20))


def test_delta_log_that_lacks_its_last_checkpoint_and_commit_is_refused(root):
    write_deltalake(root, build_loans(0, 20))
    (root / "_delta_log/_last_checkpoint").write_text(json.dumps({"version": 1, "size": 3}))
    with pytest.raises(InputError, match="_last_checkpoint has version 1"):
        read_rows(root)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the directory is byte for byte that of a successful commit; only the catalog differs",
)
def test_metadata_file_of_a_failed_last_commit_is_not_read(root):
    table = create_table(root, 1)
    table.catalog.register_table("bank.writer", table.metadata_location).append(build_loans(10, 20))
    assert len(table.refresh().scan().to_arrow()) == 10
    with suppress(InputError):
        assert read_ids(root) == list(range(10))


@pytest.mark.parametrize("is_delta", [False, True])
@pytest.mark.parametrize(
    "name",
    [".hoodie/{}000.commit", ".hoodie/timeline/{0}000_{0}001.deltacommit", "snapshot/snapshot-7"],
)
def test_table_that_hudi_or_paimon_has_continued_is_refused(root, is_delta, name):
    def write_commit(time_s):
        path = root / name.format(time.strftime("%Y%m%d%H%M%S", time.gmtime(time_s)))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps({"timeMillis": int(time_s * 1000)}))
        return path

    write_deltalake(root, build_loans(0, 10)) if is_delta else create_table(root, 1)
    write_commit(time.time() - 86_400)
    assert read_ids(root) == list(range(10))
    path = write_commit(time.time() + 86_400)
    with pytest.raises(InputError, match=f"two histories, of which {path} is later"):
        read_rows(root)


def expire_delta_log(root):
    (table := DeltaTable(root)).optimize.compact()
    table.create_checkpoint()
    for version in range(table.version()):
        (root / "_delta_log" / f"{version:020}.json").unlink()


@pytest.mark.parametrize("change", ["rows", "file", "append", "adoption"])
def test_maintenance_of_the_stale_delta_log_hides_no_migration(root, change):
    for start in 0, 10:
        write_deltalake(root, build_loans(start, start + 10), mode="append")
    table = mirror_as_iceberg(root)
    if change == "append":
        table.append(build_loans(20, 30))
    elif change == "adoption":
        pq.write_table(build_loans(20, 30), path := root / "week-2.parquet")
        table.add_files([str(path)])
    else:
        table.delete("id = 3" if change == "rows" else "id >= 10")
    wait_for_next_timestamp()
    expire_delta_log(root)
    with pytest.raises(InputError, match="two histories"):
        read_rows(root)


def test_delta_table_that_was_created_after_the_last_iceberg_change_is_read(root):
    create_table(root, 2).delete("id = 3")
    wait_for_next_timestamp()
    for start in 0, 10:
        write_deltalake(root, build_loans(start, start + 10), mode="append")
    expire_delta_log(root)
    assert read_ids(root) == list(range(20))


@pytest.mark.parametrize("change", ["first", "next", "expiry"])
def test_mirror_that_is_written_after_a_later_delta_commit_is_ignored(root, change):
    write_deltalake(root, build_loans(0, 10))
    table = create_iceberg_table(root, build_loans(0, 9).schema)
    uris = {*DeltaTable(root).file_uris()}
    if change != "first":
        table.add_files([*uris])
        write_deltalake(root, build_loans(10, 20), mode="append")
        uris ^= {*DeltaTable(root).file_uris()}
    if change == "expiry":
        table.add_files([*uris])
    wait_for_next_timestamp()
    DeltaTable(root).delete("id < 5")
    wait_for_next_timestamp()
    if change == "expiry":
        table.maintenance.expire_snapshots().by_id(table.snapshots()[0].snapshot_id).commit()
    else:
        table.add_files([*uris])
    assert read_ids(root) == list(range(5, 10 if change == "first" else 20))


@pytest.mark.parametrize("keeps_first_entry", [False, True])
@pytest.mark.parametrize("change", ["rollback", "deletion", "reload"])
def test_expiry_of_snapshots_hides_no_removal_of_the_last_load(root, change, keeps_first_entry):
    write_deltalake(root, build_loans(0, 10))
    table, uris = mirror_as_iceberg(root), {*DeltaTable(root).file_uris()}
    first_id = table.current_snapshot().snapshot_id
    write_deltalake(root, build_loans(10, 20), mode="append")
    wait_for_next_timestamp()
    table.add_files([*{*DeltaTable(root).file_uris()} - uris])
    wait_for_next_timestamp()
    if change == "rollback":
        table.manage_snapshots().rollback_to_snapshot(first_id).commit()
    elif change == "reload":
        table.delete()
        wait_for_next_timestamp()
        table.add_files([*uris])
    else:
        table.delete("id >= 10")
        table.append(build_loans(0, 9).slice(0, 0))  # as an idle streaming job commits
    kept_ids = first_id, table.current_snapshot().snapshot_id
    expired_ids = [x.snapshot_id for x in table.snapshots() if x.snapshot_id not in kept_ids]
    table.maintenance.expire_snapshots().by_ids(expired_ids).commit()
    if not keeps_first_entry:  # Java's expiry drops all entries before a gap
        metadata = json.loads((path := parse_uri(table.metadata_location)).read_text())
        path.write_text(json.dumps(metadata | {"snapshot-log": metadata["snapshot-log"][-1:]}))
    assert len(table.scan().to_arrow()) == 10
    with pytest.raises(InputError, match="two histories that disagree"):
        read_rows(root)


@pytest.mark.parametrize("cause", ["short metadata-log", "format 1", "upgrade", "no snapshot-log"])
def test_mirror_has_no_lag_that_its_metadata_does_not_bound(root, cause):
    """The Iceberg table was emptied, and reloaded with the files of an earlier Delta version."""
    write_deltalake(root, build_loans(0, 10))
    uris = DeltaTable(root).file_uris()
    write_deltalake(root, build_loans(10, 20), mode="append")
    wait_for_next_timestamp()
    properties = {
        "short metadata-log": {"write.metadata.previous-versions-max": "1"},
        "format 1": {"format-version": "1"},
        "upgrade": {"format-version": "1"},
    }
    (table := mirror_as_iceberg(root, **properties.get(cause, {}))).delete()
    if cause == "upgrade":  # the reload gets the sequence number 1
        table.transaction().upgrade_table_version(2).commit_transaction()
    wait_for_next_timestamp()
    table.add_files(uris)
    expired_ids = [item.snapshot_id for item in table.snapshots()[:-1]]
    table.maintenance.expire_snapshots().by_ids(expired_ids).commit()
    if cause == "no snapshot-log":  # the field is optional
        metadata = json.loads((path := parse_uri(table.metadata_location)).read_text())
        path.write_text(json.dumps(metadata | {"snapshot-log": []}))
    assert len(table.scan().to_arrow()) == 10
    with pytest.raises(InputError, match="two histories that disagree"):
        read_rows(root)
