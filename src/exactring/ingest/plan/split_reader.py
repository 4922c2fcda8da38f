"""Reading one split of a plan, without any state of the others."""

import contextlib
import functools
import operator
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa

from exactring.engines.engine import count_task_threads, map_chunks
from exactring.engines.shared_files import worker_files
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.plan.read_plan import ReadPlan, Split
from exactring.ingest.sources.chunk import Chunk, Mask, ReadCursor
from exactring.ingest.sources.csv.summary_rows import SummaryFinder
from exactring.ingest.sources.listing import Warn
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source_reader import add_partition_columns, get_reader, split_source

SelectRows = Callable[[Chunk], Mask]  # returns the included rows, and refuses no cell

_RELEASE_INTERVAL_BLOCKS = 4


def read_split(
    plan: ReadPlan,
    index: int,
    warn: Warn = lambda _: None,
    *,
    converts_numbers: bool = False,
) -> Iterator[Chunk]:
    """Yield the non-empty chunks of a split in order, with their global indices and notation.

    With converts_numbers, a CSV file may give its number features as floats instead of text.
    """
    split, request = plan.splits[index], plan.build_request(warn)
    if converts_numbers:
        notation = plan.get_notation(split.source_index)
        names = frozenset(name for name, kind in plan.feature_kinds.items() if kind == "number")

        def has_decimal_point(name: str, _separator: str) -> bool:
            decimal_mark, ambiguous_marks = notation.find_number_format(name)
            return decimal_mark == "." and "." not in ambiguous_marks

        names -= plan.roles.keys | plan.roles.compared | notation.decisions.text_names
        request = replace(request, number_columns=names, has_decimal_point=has_decimal_point)
        request = replace(request, prefers_large_chunks=True)
    return read_chunks(plan, split, replace(request, has_large_chunks=True))


def read_included_rows(
    plan: ReadPlan,
    index: int,
    names: Collection[str],
    select_rows: SelectRows | None,
    max_batch_row_count: int | None = None,
) -> Iterator[Chunk]:
    """Yield each chunk of a split without its excluded rows, and with at least these columns."""
    split, request = plan.splits[index], plan.build_request()
    request = replace(request, max_batch_row_count=max_batch_row_count)
    if get_reader(plan.sources[split.source_index]).is_columnar:
        required = {*names, *plan.roles.keys, *plan.roles.compared, *filter(None, [plan.label])}
        request = replace(
            request,
            required_columns=sorted(required),
            ignored_columns=None,
            dialect=replace(plan.dialect, footer_rows=0),
        )
    for chunk in read_chunks(plan, split, request):
        yield chunk.take_rows(np.flatnonzero(select_rows(chunk))) if select_rows else chunk


def read_chunks(plan: ReadPlan, split: Split, request: ReadRequest) -> Iterator[Chunk]:
    share = get_reader(plan.sources[split.source_index]).read_ahead_share
    # All tasks wait for the first rows.
    use_threads = count_task_threads() > 1 or request.max_batch_row_count is not None
    loaders = list_loaders(plan, split, request, use_threads)
    loaded = map_chunks(operator.call, loaders, share)
    return locate_chunks(plan, split, loaded)


def list_loaders(
    plan: ReadPlan, split: Split, request: ReadRequest, use_threads: bool
) -> Iterator[Callable[[], Chunk]]:
    """Yield a thread-safe function for each chunk of split, which returns it."""
    source = plan.sources[split.source_index]
    bounds = split.first_row, split.stop_group, split.byte_range
    for count, load_chunk in enumerate(split_source(source, request, use_threads, *bounds), 1):
        is_due = (split.source_index + count) % _RELEASE_INTERVAL_BLOCKS == 0
        is_due &= worker_files.get() is None  # a worker process has only one thread's pages
        yield functools.partial(_release_and_load, load_chunk) if is_due else load_chunk


def locate_chunks(plan: ReadPlan, split: Split, loaded: Iterable[Chunk]) -> Iterator[Chunk]:
    """Complete the results of list_loaders with all that depends on their position."""
    source, notation = plan.sources[split.source_index], plan.get_notation(split.source_index)
    finder, row_count = SummaryFinder(split.summary_state), 0
    block_count = 0
    for chunk in loaded:
        block_count += 1
        if chunk.row_count == 0:
            continue
        summaries = finder.find_summaries(chunk.table, chunk.csv_rows) if chunk.csv_rows else {}
        if chunk.separator is None and chunk.row_count - 1 not in summaries:
            summaries = {}  # a Parquet file was searched only because of its last row
        first_index = split.first_index + row_count
        row_count += chunk.row_count
        counts = block_count, split.first_row + row_count, split.first_index + row_count
        yield replace(
            chunk,
            table=add_partition_columns(chunk.table, source),
            notation=notation,
            first_index=first_index,
            summaries=summaries,
            cursor=ReadCursor(split.source_index, *counts, finder.encode_state()),
        )
        del chunk
    source.check_version()


@contextlib.contextmanager
def skip_unreadable_lines() -> Iterator[None]:
    """A scan reports such a line, after the invalid cells above it."""
    try:
        yield
    except InputError as error:
        if is_io_error(error):
            raise


def _release_and_load(load_chunk: Callable[[], Chunk]) -> Chunk:
    pa.default_memory_pool().release_unused()  # it keeps freed pages for each thread
    return load_chunk()
