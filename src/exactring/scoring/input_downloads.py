"""Which input objects a task of scoring downloads once (journal/input-downloads.md)."""

import dataclasses
import tempfile
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from exactring.ingest.options import normalize_name
from exactring.ingest.plan.read_plan import ReadPlan, Split
from exactring.ingest.sources.source import Source
from exactring.ingest.sources.source_reader import get_reader
from exactring.object_store import S3Path
from exactring.object_store.whole_downloads import MAX_OBJECT_BYTES, WholeDownloads, list_part_sizes


@contextmanager
def attach_downloads(plan: ReadPlan, splits: Sequence[Split]) -> Iterator[ReadPlan]:
    """Yield the plan for reading splits. Any other object keeps two downloads of each range."""
    indices = {split.source_index for split in splits}
    if not (indices := {i for i in indices if isinstance(plan.sources[i].path, S3Path)}):
        yield plan
        return
    own = {(split.source_index, split.first_row) for split in splits}
    indices -= {x.source_index for x in plan.splits if (x.source_index, x.first_row) not in own}
    sources, names = list(plan.sources), set(plan.build_request().required_columns)
    with tempfile.TemporaryFile(prefix="exactring-") as cache:
        downloads = WholeDownloads(cache)
        for index in indices:
            if _is_mostly_read(sources[index], names):
                sources[index] = dataclasses.replace(sources[index], downloads=downloads)
        yield replace(plan, sources=tuple(sources))


def _is_mostly_read(source: Source, names: Collection[str]) -> bool:
    """Return whether one checked download of source is less than two of the columns names."""
    path = source.path
    assert isinstance(path, S3Path)
    if not 0 < (version := path.stat()).st_size <= MAX_OBJECT_BYTES or not list_part_sizes(version):
        return False
    if not get_reader(source).is_columnar:
        return True
    with suppress(OSError, pa.ArrowException), source.open_file(buffering=0) as file:
        metadata = pq.read_metadata(file)  # the reader reports an error of it
        groups = map(metadata.row_group, range(metadata.num_row_groups))
        byte_count = sum(
            column.total_compressed_size
            for group in groups
            for column in map(group.column, range(group.num_columns))
            if normalize_name(column.path_in_schema) in names
        )
        return bool(2 * byte_count > version.st_size)
    return False
