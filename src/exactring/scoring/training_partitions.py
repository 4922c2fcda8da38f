"""Whether a lineage accounts for a source file's partition value, which no file hash covers."""

from collections.abc import Sequence

from exactring.compat.readers.fitting.row_selection import RowSelector
from exactring.compat.readers.table_reader import TableReader
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.datasets.stored_lineage import DatasetLineage, list_time_partitions
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect, PrepareOptions, normalize_name
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.request import ReadRequest


def is_recorded_period(source: Source, column: str, lineage: DatasetLineage) -> bool:
    """A bundle hides all other partition values."""
    parts = {f"{k}={v}" for k, v in source.partition_values.items() if normalize_name(k) == column}
    return any(parts.intersection(list_time_partitions(item)) for item in lineage.sources)


def is_excluded_source(source: Source, lineage: DatasetLineage) -> bool:
    """Return whether the file had no included record, so that no model learned its partition."""
    hashes = {
        item.sha256
        for item in lineage.sources
        if item.cell_hashes and not item.cell_hashes.columns  # an included record has a label
    }
    hashes -= {i.sha256 for i in lineage.sources if not i.cell_hashes or i.cell_hashes.columns}
    return bool(hashes) and hash_sources([source])[0].sha256 in hashes


def is_excluded_partition(
    source: Source,
    column: str,
    exclusions: Sequence[StoredExclusion],
    rules: ValueRules,
    dialect: Dialect,
    pool: OrderedPool,
) -> bool:
    items = [item for item in exclusions if item.column == column]
    request = ReadRequest(
        required_columns=[column],
        ignored_columns=None,
        label=None,
        dialect=dialect,
        warn=lambda _: None,
        missing_values=rules.missing_values,
    )
    try:
        chunk = next(TableReader([source], request, pool).read_chunks(), None) if items else None
        selector = RowSelector(PrepareOptions(label=column), rules, items)
        return chunk is not None and not selector.select_rows(chunk).is_included.any()
    except InputError:  # the value is not of the exclusion's kind
        return False
