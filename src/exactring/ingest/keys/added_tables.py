"""The digest tables of the other datasets with which a run was started.

See journal/bugs/new-key-lists-outside-the-lineage.md.
"""

from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from exactring.datasets.stored_exclusions import StoredExclusion, StoredExclusions
from exactring.ingest.keys.digest_tables import (
    contains_rows,
    open_temporary_table,
    sort_rows,
    split_blocks,
)


def resolve_added_columns(exclusions: StoredExclusions, directory: Path) -> StoredExclusions:
    """Return exclusions with the values that only added_columns have as items, like a job's.

    directory has the digest tables.
    """
    columns, items = {item.name: item for item in exclusions.columns or ()}, [*exclusions.items]
    for added in exclusions.added_columns or ():
        column = columns.setdefault(added.name, replace(added, table_hash=None))
        with (
            open_temporary_table(directory, column.table_hash) as table,
            open_temporary_table(directory, added.table_hash) as added_table,
        ):
            blocks = split_blocks(added_table)
            rows = sort_rows(*(block[~contains_rows(table, block)] for block in blocks))
        if len(rows) > 0:
            items += (
                StoredExclusion(column=added.name, kind="rows", digests=rows.tobytes()),
                StoredExclusion(column=added.name, kind="sample", digests=added.value_sample),
            )
    return replace(
        exclusions, items=(*items,), columns=(*columns.values(),) or UNSET, added_columns=UNSET
    )
