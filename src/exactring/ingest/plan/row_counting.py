"""The pass over CSV input that gives each split its first index, first line and running sums."""

import hashlib
import itertools
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import replace as replace_fields
from typing import NamedTuple

from msgspec.structs import replace

from exactring.engines.engine import Engine, map_chunks
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.plan.read_plan import ReadPlan, Split
from exactring.ingest.plan.split_reader import list_loaders
from exactring.ingest.plan.splitting import assign_first_indices
from exactring.ingest.sources.csv.blocks import UnclosedQuoteError
from exactring.ingest.sources.csv.summary_rows import ProbeSums, encode_sums_as_state, sum_probes
from exactring.object_store import S3Path
from exactring.object_store.block_downloads import BlockDownloads, ObjectChecksums

# Takes a unique name and the checksums of single downloads, which the scans then confirm.
RecordDownloads = Callable[[str, list[ObjectChecksums]], None]

_HASHED_BYTES = 8 << 20


class _RangeCounts(NamedTuple):
    row_count: int
    line_count: int
    sums: list[ProbeSums]


class _TaskResult(NamedTuple):
    counts: dict[Split, _RangeCounts | bool]
    sha256: str | None = None
    downloads: Sequence[ObjectChecksums] = ()


def count_csv_rows(
    plan: ReadPlan, engine: Engine, record_downloads: RecordDownloads | None
) -> ReadPlan:
    """Return plan with first indices, and without the split boundaries that are inside a record."""
    splits, sources = list(plan.splits), list(plan.sources)
    results: dict[Split, _RangeCounts | bool] = {}
    while pending := [x for x in splits[:-1] if x.row_count is None and x not in results]:
        objects: dict[int, list[Split]] = {}
        if record_downloads and not results:
            groups = itertools.groupby(splits, lambda split: split.source_index)
            objects = {i: list(x) for i, x in groups if isinstance(sources[i].path, S3Path)}
        tasks = [
            (plan, objects.get(split.source_index, [split]), split.source_index in objects)
            for split in pending
            if objects.get(split.source_index, [split])[0] == split
        ]
        for task, result in zip(tasks, engine.map_tasks(_count_splits, tasks), strict=True):
            results |= result.counts
            source = sources[index := task[1][0].source_index]
            sources[index] = replace_fields(source, sha256=source.sha256 or result.sha256)
            if record_downloads and result.downloads:
                record_downloads(f"count-{index}", list(result.downloads))
        splits = _join_unreadable_ranges(splits, results)
    before = _RangeCounts(0, 0, [])
    for index, split in enumerate(splits):
        if isinstance(own := results.get(split), _RangeCounts):
            splits[index] = replace(split, row_count=own.row_count)
        if index == 0 or splits[index - 1].source_index != split.source_index:
            before = _RangeCounts(0, split.byte_range.first_line if split.byte_range else 0, [])
        elif split.byte_range:
            byte_range = split.byte_range._replace(first_line=before.line_count)
            state = encode_sums_as_state(before.sums, before.row_count)
            splits[index] = replace(splits[index], byte_range=byte_range, summary_state=state)
        before = _add_counts(before, own) if isinstance(own, _RangeCounts) else before
    return replace(plan, sources=tuple(sources), splits=assign_first_indices(splits))


def _count_splits(plan: ReadPlan, splits: list[Split], is_whole_object: bool) -> _TaskResult:
    """An object is also hashed, which no scan of one range could do without another download."""
    if not is_whole_object:
        return _TaskResult({split: _count_range(plan, split) for split in splits})
    counts, digest, sources = {}, hashlib.sha256(), list(plan.sources)
    with tempfile.TemporaryFile(prefix="exactring-") as cache:
        index, downloads = splits[0].source_index, BlockDownloads(cache)
        source = sources[index] = replace_fields(sources[index], downloads=downloads)
        with source.open_file(buffering=0) as file:
            for split in splits:
                if split != plan.splits[-1]:
                    counts[split] = _count_range(replace(plan, sources=tuple(sources)), split)
                try:
                    while split.byte_range and (size := split.byte_range.stop - file.tell()) > 0:
                        digest.update(file.read(min(size, _HASHED_BYTES)))
                except OSError as error:
                    raise InputError(f"cannot read {source.name}: {error}") from error
    sha256 = digest.hexdigest() if splits[0].byte_range else None
    return _TaskResult(counts, sha256, downloads.list_checksums())


def _count_range(plan: ReadPlan, split: Split) -> _RangeCounts | bool:
    """If split is unreadable, return whether it ends inside quotes. Its scan names the cause."""
    counts = _RangeCounts(0, 0, [])
    request = replace_fields(plan.build_request(), needs_cells=False)
    try:
        for chunk in map_chunks(lambda load: load(), list_loaders(plan, split, request, False)):
            sums = sum_probes(chunk.csv_rows) if chunk.csv_rows and split.byte_range else []
            counts = _add_counts(counts, _RangeCounts(chunk.row_count, chunk.line_count, sums))
    except InputError as error:
        if is_io_error(error):
            raise
        return isinstance(error, UnclosedQuoteError)
    return counts


def _add_counts(earlier: _RangeCounts, later: _RangeCounts) -> _RangeCounts:
    pairs = itertools.zip_longest(earlier.sums, later.sums, fillvalue=ProbeSums())
    return _RangeCounts(
        earlier.row_count + later.row_count,
        earlier.line_count + later.line_count,
        list(itertools.starmap(ProbeSums.add_later, pairs)),
    )


def _join_unreadable_ranges(
    splits: Sequence[Split], results: dict[Split, _RangeCounts | bool]
) -> list[Split]:
    """Extend a range that ends inside quotes by the next, and any other to the end of its file.

    The result of a range counts only if the ranges before it confirm its start.
    """
    joined, remaining, unconfirmed_source = [], iter(splits), None
    for split in remaining:
        byte_range, result = split.byte_range, results.get(split)
        if byte_range and isinstance(result, bool) and split.source_index != unconfirmed_source:
            later = (item.byte_range for item in remaining if item.byte_range)
            last = next(
                item
                for item in itertools.chain([byte_range], later)
                if item.ends_file or (result and item != byte_range)
            )
            byte_range = byte_range._replace(stop=last.stop, ends_file=last.ends_file)
            unconfirmed_source = split.source_index
        joined.append(replace(split, byte_range=byte_range))
    return joined
