"""`prepare`, `rebuild`, `evaluate` and `predict` on tables that change between the commands."""

import shutil
from contextlib import nullcontext

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.errors import InputError, MismatchError
from tests.support.audit.rebuild import ROW_COUNT, build_bundle, build_rows
from tests.support.commands import run_command, run_json_command
from tests.support.exclusions import exclude_values
from tests.support.ingest.snapshots import (
    add_deletion_vector,
    create_iceberg_table,
    list_delta_actions,
)


def test_commands_read_the_named_or_recorded_version(tmp_path):
    write_deltalake(root := tmp_path / "loans", rows := build_rows(0))
    bundle = build_bundle(tmp_path, root)
    DeltaTable(root).update({"income": "income + 1"}, predicate=f"id = '{rows['id'][5]}'")
    write_deltalake(root, build_rows(1), mode="append")
    options = "--snapshot", 0, "--output"
    prepared = run_json_command(
        "prepare", root, "--label", "default", "--ignore", "note", *options, tmp_path / "prepared"
    )
    copy = shutil.copytree(root, tmp_path / "copy")
    rebuilt = run_json_command("rebuild", bundle, copy, "--output", tmp_path / "rebuilt")
    assert (prepared["snapshot"], prepared["dataset_hash"]) == ("0", rebuilt["dataset_hash"])
    assert not rebuilt["warnings"]
    result = run_command(
        "rebuild", bundle, root, "--snapshot", 1, "--output", tmp_path / "other", exit_code=4
    )
    assert "records 0 to 39, the columns ['income']" in " ".join(result.stderr.split())

    assert run_json_command("evaluate", bundle, root, *options[:2])["row_count"] == ROW_COUNT
    assert api.evaluate(bundle, root).row_count == 2 * ROW_COUNT
    run_command("predict", bundle, root, "--key", "id", *options, tmp_path / "scores.parquet")
    scores, expected = pq.read_table(tmp_path / "scores.parquet"), api.predict(bundle, rows)
    assert scores.to_pydict() == {"id": rows["id"].to_pylist(), "probability": expected.tolist()}
    assert api.predict(bundle, root, snapshot=0).tolist() == expected.tolist()

    with pytest.raises(InputError, match="prepared from snapshot 0 of the delta table"):
        rebuild_dataset(bundle, list(root.glob("*.parquet")), tmp_path / "other")
    DeltaTable(root).vacuum(0, dry_run=False, enforce_retention_duration=False)
    with pytest.raises(InputError, match=r"snapshot 0 of .* was vacuumed"):
        rebuild_dataset(bundle, root, tmp_path / "other")


def test_later_version_may_delete_only_the_excluded_records(tmp_path):
    configuration = {"delta.enableDeletionVectors": "true"}
    write_deltalake(root := tmp_path / "loans", build_rows(0), configuration=configuration)
    action = add_deletion_vector(root, list_delta_actions(root, "add")[0], [0])
    bundle = build_bundle(tmp_path, root, excluded_rows=[(4, 6)])
    for positions in [0, 5, 6], [0, 5, 7], [1]:
        action = add_deletion_vector(root, action, positions)
    (warning,) = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=2).warnings
    assert "the same included records" in warning
    assert read_dataset_lineage(tmp_path / "rebuilt").snapshots[0].snapshot_id == "2"
    for version in 3, 4:
        with pytest.raises(MismatchError, match=r"the columns \[.*'income'"):
            rebuild_dataset(bundle, root, tmp_path / "other", snapshot=version)


def test_each_table_returns_to_its_snapshot_and_schema(tmp_path):
    inputs = [tmp_path / name for name in ("iceberg", "loans.parquet", "delta")]
    old_rows = build_rows(0).rename_columns({"income": "principal"})
    (table := create_iceberg_table(inputs[0], old_rows.schema)).append(old_rows)
    table.update_schema().rename_column("principal", "income").commit()
    pq.write_table(build_rows(1), inputs[1])
    # The two partitions have files with equal bytes.
    parts = [build_rows(2).set_column(3, "default", [[x] * ROW_COUNT]) for x in (False, True)]
    write_deltalake(inputs[2], pa.concat_tables(parts), partition_by=["default"])
    bundle = build_bundle(tmp_path, inputs)
    table.append(build_rows(3))
    table.update_schema().delete_column("income").commit()
    write_deltalake(inputs[2], parts[0], mode="overwrite")
    assert not rebuild_dataset(bundle, inputs, tmp_path / "rebuilt").warnings
    snapshots = read_dataset_lineage(tmp_path / "rebuilt").snapshots
    assert [(item.first_source, item.source_count) for item in snapshots] == [(0, 1), (2, 2)]


def test_table_without_files_may_be_among_the_inputs(tmp_path):
    inputs = [tmp_path / "closed", tmp_path / "open"]
    for seed, root in enumerate(inputs):
        write_deltalake(root, build_rows(seed))
    DeltaTable(inputs[0]).delete()
    bundle = build_bundle(tmp_path, inputs)
    write_deltalake(inputs[0], build_rows(2), mode="append")
    assert not rebuild_dataset(bundle, inputs, tmp_path / "rebuilt").warnings


@pytest.mark.parametrize("keys_per_commit", [1, 24])
def test_later_version_may_rewrite_each_file_without_its_excluded_records(
    tmp_path, keys_per_commit
):
    """A rewritten file has a random name, and so another position in the snapshot."""
    root, parts = tmp_path / "loans", [build_rows(number) for number in range(12)]
    for rows in parts:
        write_deltalake(root, rows, mode="append")
    erased_keys = [rows["id"][index].as_py() for index in (3, 9) for rows in parts]
    bundle = build_bundle(tmp_path, root, excluded_filters=[exclude_values("id", *erased_keys)])
    for start in range(0, len(erased_keys), keys_per_commit):
        keys = ", ".join(map(repr, erased_keys[start : start + keys_per_commit]))
        DeltaTable(root).delete(f"id in ({keys})")
    DeltaTable(root).vacuum(0, dry_run=False, enforce_retention_duration=False)
    version = DeltaTable(root).version()
    # One commit for several files merges them.
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=version)
    assert len(result.unmatched_sources) == len(parts)


def test_files_that_one_commit_rewrote_are_paired_by_their_counts_of_rows(tmp_path):
    """Spark writes a file for each one that it deletes from."""
    row_counts = [*range(20, 29), 40, 40, 40]
    root, parts = tmp_path / "loans", [build_rows(i)[:x] for i, x in enumerate(row_counts)]
    table = create_iceberg_table(root, parts[0].schema)
    for rows in parts:
        table.append(rows)
    erased_keys = [rows["id"][3].as_py() for rows in parts]
    bundle = build_bundle(tmp_path, root, excluded_filters=[exclude_values("id", *erased_keys)])
    table.delete(f"id in ({', '.join(map(repr, erased_keys))})")
    snapshot = table.current_snapshot().snapshot_id
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=snapshot)
    assert len(result.unmatched_sources) == len(parts)


@pytest.mark.parametrize("change", ["reorder", "update", "delete", "merge and delete"])
def test_only_a_rewrite_that_shows_an_edit_is_a_mismatch(tmp_path, change):
    root, parts = tmp_path / "loans", [build_rows(x) for x in range(1 + ("merge" in change))]
    for rows in parts:
        write_deltalake(root, rows, mode="append")
    bundle = build_bundle(tmp_path, root, excluded_filters=[exclude_values("id", "L0")])
    rows = pa.concat_tables(parts)[2 if "delete" in change else 1 :]
    if change == "reorder":
        rows = rows.take([*reversed(range(len(rows)))])
    if change == "update":
        rows = rows.set_column(1, "income", [[1, *rows["income"].to_pylist()[1:]]])
    write_deltalake(root, rows, mode="overwrite")
    with pytest.raises(InputError if change == "reorder" else MismatchError):
        rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=len(parts))


@pytest.mark.xfail(strict=True, raises=InputError, reason="nothing records the earlier order")
def test_later_version_may_reorder_the_rows_of_a_rewritten_file(tmp_path):
    """deltalake's merge does that, but in no fixed way."""
    write_deltalake(root := tmp_path / "loans", rows := build_rows(0))
    erasure = exclude_values("id", rows["id"][0].as_py())
    bundle = build_bundle(tmp_path, root, excluded_filters=[erasure])
    write_deltalake(root, rows.take([*range(ROW_COUNT - 1, 0, -1)]), mode="overwrite")
    assert rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=1).unmatched_sources


def test_later_iceberg_snapshot_may_rewrite_one_file_in_each_commit(tmp_path):
    root, parts = tmp_path / "loans", [build_rows(number) for number in range(12)]
    table = create_iceberg_table(root, parts[0].schema)
    for rows in parts:
        table.append(rows)
    erased_keys = [rows["id"][3].as_py() for rows in parts]
    bundle = build_bundle(tmp_path, root, excluded_filters=[exclude_values("id", *erased_keys)])
    for key in erased_keys:
        table.delete(f"id = '{key}'")
    snapshot = table.current_snapshot().snapshot_id
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=snapshot)
    assert len(result.unmatched_sources) == len(parts)


@pytest.mark.parametrize("position", [7, 8])
def test_a_deletion_vector_may_be_in_any_file(tmp_path, position):
    root, configuration = tmp_path / "loans", {"delta.enableDeletionVectors": "true"}
    for number in range(2):
        write_deltalake(root, build_rows(number), mode="append", configuration=configuration)
    bundle = build_bundle(tmp_path, root, excluded_rows=[(7, 8)])
    name = read_dataset_lineage(tmp_path / "dataset").sources[0].name
    [action] = [x for x in list_delta_actions(root, "add") if name.endswith(x["path"])]
    add_deletion_vector(root, action, [position])
    with nullcontext() if position == 7 else pytest.raises(MismatchError):
        result = rebuild_dataset(bundle, root, tmp_path / "rebuilt", snapshot=2)
        assert result.unmatched_sources == [name]
