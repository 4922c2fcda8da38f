"""The files that `rebuild` may use, with each table at the snapshot that the lineage records."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from exactring.datasets.stored_lineage import TableSnapshot
from exactring.errors import InputError, MismatchError
from exactring.ingest.sources import listing
from exactring.ingest.sources.snapshots import delta_log
from exactring.ingest.sources.snapshots.tables import FileSizeError, has_format
from exactring.ingest.sources.snapshots.values import FileStatistics, SnapshotChoice
from exactring.ingest.sources.source import Source
from exactring.object_store import parse_path


class TableHistory(NamedTuple):
    statistics: dict[str, FileStatistics]  # of the recorded snapshot, by file name
    appended_row_counts: dict[str, int]  # by the path of each file that was appended since then


def list_input_files(
    inputs: listing.Inputs, recorded: Sequence[TableSnapshot], snapshot: int | str | None
) -> list[tuple[Source, bool]]:
    """Return each file, and whether `prepare` would read it. snapshot replaces the recorded one."""
    paths = _list_paths(inputs)
    # A directory of Parquet files may have become a table since `prepare`.
    tables = listing.find_tables(paths) if recorded or snapshot is not None else {}
    # The lineage does not record a table that had no files.
    locations = [item.location for item in recorded]
    unused = {index for index in tables if str(paths[index].absolute()) not in locations}
    if snapshot is None and unused and len(tables) - len(unused) == len(recorded):
        return list_input_files([x for i, x in enumerate(paths) if i not in unused], recorded, None)
    if snapshot is not None:
        listing.check_table_count(len(tables), snapshot)
        snapshot_id = listing.parse_snapshot_id(snapshot)
        schema_ids = (item.schema_id for item in recorded if item.snapshot_id == str(snapshot_id))
        choices = [SnapshotChoice(snapshot_id, next(schema_ids, None))]
    elif len(tables) == len(recorded) and all(
        has_format(paths[index], kind, item.format)
        for (index, kind), item in zip(tables.items(), recorded, strict=True)
    ):
        choices = [
            SnapshotChoice(listing.parse_snapshot_id(item.snapshot_id), item.schema_id)
            for item in recorded
        ]
    else:
        raise InputError(
            f"the dataset was prepared from {describe_snapshots(recorded)}, but the inputs have "
            f"the tables {[str(paths[index]) for index in tables]}; name the directory of each "
            "table or of its copy, in that order"
        )
    by_index, files = dict(zip(tables, choices, strict=True)), dict[str, Source]()
    for index, path in enumerate(paths):
        if index in tables:
            try:
                sources = listing.list_table_files(tables[index], path, by_index[index])
            except FileSizeError as error:
                if snapshot is not None:  # the dataset may not need that file
                    raise
                raise MismatchError(f"a source file is altered: {error}") from error
        else:
            sources = [item for item in listing.list_all_files(path) if item.name not in files]
        files |= {item.name: item for item in sources}
    named = set(map(str, paths))
    return [(item, name in named or listing.is_table_file(item)) for name, item in files.items()]


def find_original_names(
    inputs: listing.Inputs, files: Sequence[tuple[Source, bool]], recorded: Sequence[TableSnapshot]
) -> dict[str, str]:
    """Return the recorded names of the files that a later snapshot has rewritten."""
    snapshot = next((x.snapshot_file.snapshot for x, _ in files if x.snapshot_file), None)
    if snapshot is None or [snapshot.format] != [item.format for item in recorded]:
        return {}
    if snapshot.snapshot_id == recorded[0].snapshot_id:
        return {}
    earlier, later = map(listing.parse_snapshot_id, (recorded[0].snapshot_id, snapshot.snapshot_id))
    if snapshot.format == "delta":
        return delta_log.find_original_names(parse_path(snapshot.location), earlier, later)
    from exactring.ingest.rebuild import iceberg_history  # it needs pyiceberg

    paths = _list_paths(inputs)
    path = paths[min(listing.find_tables(paths))]  # --snapshot needs exactly one table
    return iceberg_history.find_original_names(path.absolute(), earlier, later)


def read_table_history(source: Source, recorded: Sequence[TableSnapshot]) -> TableHistory:
    """Return that of the table that has source. Only Delta keeps one after a vacuum."""
    assert source.snapshot_file is not None
    snapshot = source.snapshot_file.snapshot
    if [snapshot.format, *(item.format for item in recorded)] != ["delta", "delta"]:
        return TableHistory({}, {})
    from exactring.ingest.sources.snapshots import delta  # it needs deltalake

    root = parse_path(snapshot.location)
    earlier, later = map(listing.parse_snapshot_id, (recorded[0].snapshot_id, snapshot.snapshot_id))
    row_counts = delta_log.read_appended_row_counts(root, earlier, later)
    return TableHistory(delta.read_statistics(root, earlier), row_counts)


def _list_paths(inputs: listing.Inputs) -> list[Path]:
    return list(map(parse_path, [inputs] if isinstance(inputs, str | os.PathLike) else inputs))


def describe_snapshots(snapshots: Sequence[TableSnapshot]) -> str:
    return " and ".join(
        f"snapshot {item.snapshot_id} of the {item.format} table {item.location!r}"
        for item in snapshots
    )
