"""Whether the source files of a lineage are exactly those of its recorded table snapshots."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from exactring.datasets.stored_lineage import LINEAGE_NAME, TableSnapshot
from exactring.errors import MismatchError
from exactring.ingest.rebuild.claims import Claims
from exactring.ingest.rebuild.pairing import Pairing
from exactring.ingest.sources.source import Source


class UnreadFiles(NamedTuple):
    counts: dict[str, int]  # by location, of a table's files that the pairing lacks; never 0
    omissions: list[str]


def count_unread_files(claims: Claims, pairing: Pairing, files: Sequence[Source]) -> UnreadFiles:
    """Raises MismatchError if the lineage records a table's snapshot, and other files than it has.

    An earlier `rebuild --snapshot` wrote such a lineage, so there it is an omission instead.
    """
    omissions = []
    paired = [_identify_table(item.source) for item in pairing]
    file_counts, unread_counts = Counter(filter(None, map(_identify_table, files))), {}
    for (location, snapshot_id), file_count in file_counts.items():
        indices = [index for index, x in enumerate(paired) if x == (location, snapshot_id)]
        paths = {source.path for i in indices if (source := pairing[i].source)}
        if unread_count := file_count - len(paths):
            unread_counts[location] = unread_count
        # Tables may have equal snapshot ids, and may have moved.
        recorded = [x for x in claims.lineage.snapshots if x.snapshot_id == snapshot_id]
        is_as_recorded = any(
            unread_count == (item.unread_count or 0) and _are_sources(item, indices)
            for item in recorded
        )
        if recorded and not is_as_recorded:
            omissions.append(
                f"snapshot {snapshot_id} of {location} has {file_count} files, but {LINEAGE_NAME} "
                f"lists {recorded[0].source_count} for it, and {len(paths)} are in both"
            )
    if omissions and not claims.may_be_rebuilt:
        raise MismatchError(omissions[0])
    return UnreadFiles(unread_counts, omissions)


def add_unread_counts(
    snapshots: Sequence[TableSnapshot], unread_counts: Mapping[str, int]
) -> tuple[TableSnapshot, ...]:
    return tuple(replace(x, unread_count=unread_counts.get(x.location, UNSET)) for x in snapshots)


def _identify_table(source: Source | None) -> tuple[str, str] | None:
    snapshot = source.snapshot_file.snapshot if source and source.snapshot_file else None
    return (snapshot.location, snapshot.snapshot_id) if snapshot else None


def _are_sources(snapshot: TableSnapshot, indices: Sequence[int]) -> bool:
    """Return whether indices has each source that the lineage attributes to snapshot."""
    return sum(0 <= x - snapshot.first_source < snapshot.source_count for x in indices) == (
        snapshot.source_count
    )
