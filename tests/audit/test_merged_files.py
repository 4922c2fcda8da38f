"""`rebuild --snapshot` after a writer has merged the recorded files, and they were vacuumed."""

import json
from contextlib import nullcontext
from itertools import accumulate, pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake
from pyiceberg.expressions import AlwaysTrue

from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.manifest import MANIFEST_NAME
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.errors import InputError, MismatchError
from exactring.ingest.rebuild.pairing import MAX_PAIRING_COUNT
from tests.support.audit.rebuild import JOB, ROW_COUNT, build_bundle, build_rows
from tests.support.bundles import train_and_export
from tests.support.exclusions import exclude_values
from tests.support.ingest.snapshots import (
    add_deletion_vector,
    create_iceberg_table,
    list_delta_actions,
)

ERASURE = {"excluded_filters": [exclude_values("id", "L3", "L50")]}
UNCOMPRESSED = WriterProperties(compression="UNCOMPRESSED")  # the size then ignores the order


def append_parts(root, parts, **options):
    for rows in parts:
        write_deltalake(root, rows, mode="append", **options)


def remove_erased_rows(rows):
    return rows.filter([key not in ("L3", "L50") for key in rows["id"].to_pylist()])


def vacuum_table(root):
    """Return the table's version."""
    DeltaTable(root).vacuum(0, dry_run=False, enforce_retention_duration=False)
    return DeltaTable(root).version()


@pytest.mark.parametrize("is_erased", [False, True])
def test_compacted_partitions_give_the_dataset(tmp_path, is_erased):
    """deltalake writes the files of a partition in a random order."""
    regions = [[["north", "south"][index % 2] for index in range(ROW_COUNT)]]
    parts = [build_rows(number).append_column("region", regions) for number in range(13)]
    append_parts(root := tmp_path / "loans", parts[:12], partition_by=["region"])
    bundle = build_bundle(tmp_path, root, **ERASURE)
    DeltaTable(root).optimize.compact()
    if is_erased:
        DeltaTable(root).delete("id in ('L3', 'L50')")
    append_parts(root, parts[12:], partition_by=["region"])
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=vacuum_table(root))
    assert len(result.unmatched_sources) == 24


def test_a_later_file_within_the_bounds_of_a_source_does_not_hide_it(tmp_path):
    """The appended file has the count of rows of each source, and precedes the merged file."""
    parts = [
        pa.table({"income": [x, 900 + x], "note": ["none"] * 2, "default": [0, 1]})
        for x in range(MAX_PAIRING_COUNT + 1)
    ]
    append_parts(root := tmp_path / "loans", parts)
    bundle = build_bundle(tmp_path, root, excluded_rows=[(0, 1)])
    write_deltalake(root, pa.concat_tables(parts).combine_chunks(), mode="overwrite")
    append_parts(root, [parts[0].set_column(0, "income", [[500, 501]])])
    path = root / list_delta_actions(root, "add")[-1]["path"]
    path.rename(root / "a.parquet")
    commit = root / f"_delta_log/{len(parts) + 1:020}.json"
    commit.write_text(commit.read_text().replace(path.name, "a.parquet"))
    result = rebuild_snapshot(tmp_path, bundle, vacuum_table(root))
    assert result.warnings[-1].startswith("1 files of this snapshot")


def test_interleaved_batches_give_a_dataset_whose_own_bundle_rebuilds(tmp_path):
    parts, configuration = (
        [build_rows(x) for x in range(3)],
        {"delta.enableDeletionVectors": "true"},
    )
    parts = [rows.set_column(1, "income", [np.arange(40) + 40 * i]) for i, rows in enumerate(parts)]
    append_parts(root := tmp_path / "loans", parts, configuration=configuration)
    bundle = build_bundle(tmp_path, root, **ERASURE)
    batches = [rows[start : start + 8] for start in range(0, ROW_COUNT, 8) for rows in parts]
    write_deltalake(root, rows := pa.concat_tables(batches).combine_chunks(), mode="overwrite")
    [name] = [path.rpartition("/")[2] for path in DeltaTable(root).file_uris()]
    [action] = [x for x in list_delta_actions(root, "add") if x["path"] == name]
    add_deletion_vector(root, action, [rows["id"].to_pylist().index(x) for x in ("L3", "L50")])
    expected = rebuild_dataset(bundle, root, tmp_path / "next/dataset", snapshot=4)
    assert all("the same included records" in item for item in expected.warnings)
    (tmp_path / "next/job.toml").write_text(JOB)
    bundle = train_and_export(tmp_path / "next/job.toml", tmp_path / "next").bundle
    assert rebuild_dataset(bundle, root, tmp_path / "again", snapshot=4) == expected
    assert rebuild_dataset(bundle, root, tmp_path / "recorded").warnings == []


@pytest.mark.parametrize(("file_count", "step"), [(12, 1), (3, -1)])
def test_files_without_statistics_merge_in_order_or_are_few(tmp_path, file_count, step):
    table = create_iceberg_table(root := tmp_path / "loans", build_rows(0).schema)
    for number in range(file_count):
        table.append(build_rows(number))
    bundle = build_bundle(tmp_path, root, **ERASURE)
    sources = read_dataset_lineage(tmp_path / "dataset").sources[::step]
    rows = pa.concat_tables(pq.read_table(item.name) for item in sources)
    table.overwrite(remove_erased_rows(rows))
    snapshot = table.current_snapshot().snapshot_id
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=snapshot)
    assert len(result.unmatched_sources) == file_count


def test_an_appended_file_may_be_merged_too(tmp_path):
    append_parts(root := tmp_path / "loans", map(build_rows, range(4)))
    bundle = build_bundle(tmp_path, root, **ERASURE)
    append_parts(root, [build_rows(4), build_rows(5)[:7]])
    DeltaTable(root).optimize.compact()
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=vacuum_table(root))
    assert result.warnings[-1].startswith("47 further rows")


@pytest.mark.parametrize("change", ["none", "erasure", "edit"])
def test_a_file_may_be_split(tmp_path, change):
    table = create_iceberg_table(root := tmp_path / "loans", build_rows(0).schema)
    table.append(rows := pa.concat_tables(map(build_rows, range(3))))
    bundle = build_bundle(tmp_path, root, keys=["id"], **ERASURE)
    rows = rows if change == "none" else remove_erased_rows(rows)
    if change == "edit":
        rows = rows.set_column(2, "note", [[*rows["note"].to_pylist()[:-1], "edited"]])
    size = str(rows.nbytes * 2 // 5)  # pyiceberg would move a short last batch to the first file
    table.transaction().set_properties({"write.target-file-size-bytes": size}).commit_transaction()
    table.overwrite(rows.combine_chunks())
    assert len([*table.scan().plan_files()]) > 2
    snapshot = table.current_snapshot().snapshot_id
    with pytest.raises(InputError) if change == "edit" else nullcontext():
        result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=snapshot)
        assert len(result.unmatched_sources) == 1


def overwrite_in_parts(table, rows, row_counts):
    """Replace the table's files in one commit, with numbered files. Returns the snapshot."""
    directory, paths = Path(table.location().removeprefix("file://"), "data"), []
    for index, (start, stop) in enumerate(pairwise([*accumulate(row_counts, initial=0), None])):
        paths.append(str(directory / f"00000-{index}-rewritten.parquet"))
        pq.write_table(rows[start:stop], paths[-1])
    with table.transaction() as transaction:
        transaction.delete(AlwaysTrue())
        transaction.add_files(paths)
    return table.current_snapshot().snapshot_id


def create_iceberg_bundle(directory, parts, **options):
    """Return the table, the bundle, and the rows of each file in the recorded order."""
    table = create_iceberg_table(root := directory / "loans", parts[0].schema)
    for rows in parts:
        table.append(rows)
    bundle = build_bundle(directory, root, **options)
    sources = read_dataset_lineage(directory / "dataset").sources
    return table, bundle, [pq.read_table(item.name).cast(parts[0].schema) for item in sources]


def rebuild_snapshot(directory, bundle, snapshot):
    return rebuild_dataset(bundle, directory / "loans", directory / "rebuilt", snapshot=snapshot)


@pytest.mark.parametrize("change", ["none", "erasure", "edit"])
def test_one_commit_may_split_and_merge_files(tmp_path, change):
    table, bundle, parts = create_iceberg_bundle(tmp_path, [*map(build_rows, range(2))], **ERASURE)
    rows = pa.concat_tables(parts)
    rows = rows if change == "none" else remove_erased_rows(rows)
    if change == "edit":
        rows = rows.set_column(2, "note", [[*rows["note"].to_pylist()[:-1], "edited"]])
    size = str(rows.nbytes * 3 // 4)
    table.transaction().set_properties({"write.target-file-size-bytes": size}).commit_transaction()
    table.overwrite(rows.combine_chunks())
    assert len([*table.scan().plan_files()]) > 1
    with pytest.raises((InputError, MismatchError)) if change == "edit" else nullcontext():
        result = rebuild_snapshot(tmp_path, bundle, table.current_snapshot().snapshot_id)
        assert len(result.unmatched_sources) == 2


def test_cell_hashes_order_the_files_that_one_commit_splits_and_merges(tmp_path):
    """One source is in three files, and an erased record was the first row of one of them."""
    parts = [build_random_rows(seed, 3000) for seed in range(7)]
    keys = [rows["id"][index].as_py() for rows in parts for index in (5, 1501)]
    exclusions = [exclude_values("id", *keys)]
    table, bundle, _ = create_iceberg_bundle(
        tmp_path, parts, keys=["id"], excluded_filters=exclusions
    )
    rows = pa.concat_tables(parts[index * 2 % 7] for index in range(7))
    rows = rows.filter([x not in keys for x in rows["id"].to_pylist()])
    snapshot = overwrite_in_parts(table, rows, [2998 + 1500, 1000, 6000, 5000])
    assert len(rebuild_snapshot(tmp_path, bundle, snapshot).unmatched_sources) == 7


@pytest.mark.parametrize(("start", "cut"), [(1, 30), (0, 30), (0, 39)])
def test_a_second_commit_may_append_the_rest_of_a_rewritten_file(tmp_path, start, cut):
    """With cut 39, the rewritten file has as many rows as after an erasure."""
    write_deltalake(root := tmp_path / "loans", rows := build_rows(0))
    bundle = build_bundle(tmp_path, root, excluded_rows=[(0, 1)])
    write_deltalake(root, rows[start:cut], mode="overwrite")
    append_parts(root, [build_rows(1), rows[cut:], build_rows(2)[:25]])
    result = rebuild_snapshot(tmp_path, bundle, vacuum_table(root))
    assert len(result.unmatched_sources) == 1
    assert any(item.startswith("2 files of this snapshot") for item in result.warnings)


def test_a_table_may_be_emptied_and_loaded_again(tmp_path):
    append_parts(root := tmp_path / "loans", parts := [build_rows(x) for x in range(4)])
    bundle = build_bundle(tmp_path, root, **ERASURE)
    DeltaTable(root).delete()
    append_parts(root, [remove_erased_rows(pa.concat_tables(parts[i::2])) for i in range(2)])
    assert len(rebuild_snapshot(tmp_path, bundle, vacuum_table(root)).unmatched_sources) == 4


@pytest.mark.parametrize("change", ["edit", "new rows"])
def test_other_rows_in_place_of_the_rest_of_a_rewritten_file_are_a_mismatch(tmp_path, change):
    write_deltalake(root := tmp_path / "loans", rows := build_rows(0))
    bundle = build_bundle(tmp_path, root, excluded_rows=[(0, 1)])
    write_deltalake(root, rows[1:30], mode="overwrite")
    edited = rows[30:].set_column(2, "note", [["none"] * 9 + ["edited"]])
    append_parts(root, [edited if change == "edit" else build_rows(1)[:10], build_rows(2)])
    with pytest.raises(MismatchError, match="has 29 rows"):
        rebuild_snapshot(tmp_path, bundle, vacuum_table(root))


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="the log shows a file that lost rows")
def test_a_second_commit_may_append_the_rest_of_a_rewritten_file_among_new_rows(tmp_path):
    write_deltalake(root := tmp_path / "loans", rows := build_rows(0))
    bundle = build_bundle(tmp_path, root, excluded_rows=[(0, 1)])
    write_deltalake(root, rows[1:30], mode="overwrite")
    append_parts(root, [pa.concat_tables([build_rows(1), rows[30:], build_rows(2)])])
    rebuild_snapshot(tmp_path, bundle, vacuum_table(root))


@pytest.mark.xfail(strict=True, raises=InputError, reason="only counts of rows locate a file")
@pytest.mark.parametrize("change", ["order", "append"])
def test_iceberg_may_merge_five_small_files_in_any_order_or_with_new_rows(tmp_path, change):
    table, bundle, parts = create_iceberg_bundle(tmp_path, [*map(build_rows, range(5))], **ERASURE)
    if change == "append":
        table.append(build_rows(5)[:7])
    rows = pa.concat_tables(parts[::-1] if change == "order" else [*parts, build_rows(5)[:7]])
    table.overwrite(rows)
    rebuild_snapshot(tmp_path, bundle, table.current_snapshot().snapshot_id)


@pytest.mark.xfail(strict=True, raises=InputError, reason="no batch contains a hashed range")
def test_a_dataset_of_over_524288_records_may_have_interleaved_batches(tmp_path):
    parts = [build_random_rows(seed, 270_000) for seed in range(2)]
    append_parts(root := tmp_path / "loans", parts)
    bundle = build_bundle(tmp_path, root, keys=["id"], excluded_rows=[(0, 1)])
    rows = pa.concat_tables(x[i : i + 8192] for i in range(0, 270_000, 8192) for x in parts)
    write_deltalake(root, rows.combine_chunks(), mode="overwrite")
    rebuild_snapshot(tmp_path, bundle, vacuum_table(root))


@pytest.mark.xfail(strict=True, raises=InputError, reason="ignored columns have no cell hashes")
def test_a_dataset_with_ignored_columns_and_no_exclusion_may_be_merged(tmp_path):
    append_parts(root := tmp_path / "loans", [build_rows(0), build_rows(1)])
    bundle = build_bundle(tmp_path, root)
    DeltaTable(root).optimize.compact()
    rebuild_snapshot(tmp_path, bundle, vacuum_table(root))


def build_random_rows(seed, row_count):
    """Each part has nearly the same bounds."""
    generator = np.random.default_rng(seed)
    keys = [f"L{number}" for number in generator.integers(10**9, 10**10, row_count)]
    numbers = {name: generator.integers(0, 2, row_count) for name in ("income", "note", "default")}
    return pa.table({"id": keys, **numbers})


@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize(("file_count", "row_count"), [(3, 20_000), (7, 3000)])
def test_cell_hashes_locate_batches_and_files(tmp_path, file_count, row_count, is_erased):
    parts = [build_random_rows(seed, row_count) for seed in range(file_count)]
    table = create_iceberg_table(root := tmp_path / "loans", parts[0].schema)
    for rows in parts:
        table.append(rows)
    keys = [rows["id"][index].as_py() for rows in parts for index in (5, 1500)]
    bundle = build_bundle(
        tmp_path, root, keys=["id"], excluded_filters=[exclude_values("id", *keys)]
    )
    parts = [parts[index * 2 % file_count] for index in range(file_count)]
    rows = pa.concat_tables(x[i : i + 8192] for i in range(0, row_count, 8192) for x in parts)
    table.overwrite(rows.filter([not is_erased or x not in keys for x in rows["id"].to_pylist()]))
    snapshot = table.current_snapshot().snapshot_id
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=snapshot)
    assert len(result.unmatched_sources) == file_count


@pytest.mark.parametrize("column", ["income", "note"])
@pytest.mark.parametrize("options", [ERASURE, {}], ids=["exclusions", "none"])
def test_an_edit_in_merged_files_never_passes(tmp_path, column, options):
    append_parts(root := tmp_path / "loans", parts := [build_rows(0), build_rows(1)])
    bundle, rows = build_bundle(tmp_path, root, **options), pa.concat_tables(parts).to_pydict()
    rows[column][45] = {"income": rows["income"][46], "note": "edited"}[column]
    write_deltalake(root, pa.table(rows), mode="overwrite")
    with pytest.raises(InputError, match="merged"):
        rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=vacuum_table(root))


def test_without_exclusions_only_the_used_columns_of_merged_files_are_proved(tmp_path):
    append_parts(root := tmp_path / "loans", [build_rows(0), build_rows(1)])
    ignoring = build_bundle(tmp_path / "ignoring", root)
    using = build_bundle(tmp_path / "using", root, ignore=[], keys=["id", "note"])
    DeltaTable(root).optimize.compact()
    version = vacuum_table(root)
    assert (
        len(rebuild_dataset(using, root, tmp_path / "a", snapshot=version).unmatched_sources) == 2
    )
    with pytest.raises(InputError, match=r"ignored columns \['note'\]"):
        rebuild_dataset(ignoring, root, tmp_path / "b", snapshot=version)
    assert (tmp_path / "b" / MANIFEST_NAME).exists()


def test_the_deletion_of_another_record_than_the_excluded_one_is_a_mismatch(tmp_path):
    """The file has the expected count of rows, and most of its columns differ."""
    write_deltalake(root := tmp_path / "loans", build_rows(0))
    bundle = build_bundle(tmp_path, root, excluded_filters=[exclude_values("id", "L3")])
    DeltaTable(root).delete("id = 'L30'")
    with pytest.raises(MismatchError):
        rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=vacuum_table(root))


def read_table_files(root):
    """Return the table's files, without the random names and the times."""
    names = {x["path"]: f"file-{i}" for i, x in enumerate(list_delta_actions(root, "add"))}
    files = {names[path.name]: path.read_bytes() for path in root.glob("*.parquet")}
    for path in root.glob("_delta_log/*.json"):
        actions = [json.loads(line) for line in path.read_text().splitlines()]
        files[path.name] = [
            (kind, names[item["path"]], item["size"], json.loads(item.get("stats") or "{}"))
            for action in actions
            for kind in ("add", "remove")
            if (item := action.get(kind))
        ]
    return files


def test_a_vacuumed_table_does_not_record_the_earlier_order_of_its_rows(tmp_path):
    """So no reader of the table can give both datasets. The bundle has no value by record."""
    rows, tables, lineages = build_rows(0), [], []
    rows = rows.set_column(1, "income", [np.arange(ROW_COUNT)])
    for name, order in ("a", [0, 1]), ("b", [1, 0]):
        order = [*range(10), *(10 + x for x in order), *range(12, ROW_COUNT)]
        root = tmp_path / name / "loans"
        write_deltalake(root, rows.take(order), writer_properties=UNCOMPRESSED)
        build_bundle(tmp_path / name, root, excluded_filters=[exclude_values("id", "L3")])
        write_deltalake(root, remove_erased_rows(rows).sort_by("id"), mode="overwrite")
        vacuum_table(root)
        tables.append(read_table_files(root))
        lineages.append(read_dataset_lineage(tmp_path / name / "dataset"))
    assert tables[0] == tables[1]
    assert lineages[0].dataset_hash != lineages[1].dataset_hash
