"""Which files of a later snapshot are the parts of one source file. Each result is only a guess."""

import itertools
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from exactring.datasets.stored_lineage import SourceRecord
from exactring.ingest.rebuild.pairing import MergedFile, PairedSource, Pairing, may_share_partition
from exactring.ingest.sources.source import build_natural_key
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_MAX_COMBINATION_COUNT = 10_000


def list_split_pairings(
    excluded: ExcludedRecords, pairing: Pairing, files: Sequence[MergedFile]
) -> Iterator[Pairing]:
    """Complete pairing with consecutive whole files. A split source gets an item for each part."""
    files = sorted(files, key=_build_writer_key)
    absent = [i for i, x in enumerate(pairing) if x.source is None and x.record.included_count]
    choices = itertools.product(*(_list_runs(pairing[index].record, files) for index in absent))
    for runs in itertools.islice(choices, _MAX_COMBINATION_COUNT):
        file_indices = [*itertools.chain(*runs)]
        if len(runs) < len(file_indices) == len({*file_indices}):
            parts = ([files[file_index] for file_index in run] for run in runs)
            yield assign_parts(excluded, pairing, dict(zip(absent, parts, strict=True)))


def assign_parts(
    excluded: ExcludedRecords, pairing: Pairing, parts: Mapping[int, Sequence[MergedFile]]
) -> Pairing:
    """parts has, by the index in pairing, the files that have the source's rows, in their order."""
    result, rank = Pairing(), 0
    for index, item in enumerate(pairing):
        files = parts.get(index)
        result += _split_record(excluded, item.record, rank, files) if files else [item]
        rank += item.record.included_count or 0
    return result


def _build_writer_key(file: MergedFile) -> tuple[object, ...]:
    """A writer numbers its files before or after an identifier that they share."""
    path = Path(file.source.name)
    unnumbered = re.sub(r"^\D*\d+", "", path.name)
    return path.parent, build_natural_key(unnumbered), build_natural_key(path.name)


def _list_runs(record: SourceRecord, files: Sequence[MergedFile]) -> list[list[int]]:
    """Return the indices of consecutive files that have as many rows as record, erased or not."""
    indices = [index for index, x in enumerate(files) if may_share_partition(record, x.actual)]
    totals = itertools.accumulate((files[index].row_count for index in indices), initial=0)
    positions = {total: position for position, total in enumerate(totals)}
    return [
        indices[start : positions[total + size]]
        for size in sorted({record.included_count or 0, record.row_count or 0})
        for total, start in positions.items()
        if total + size in positions
    ]


def _split_record(
    excluded: ExcludedRecords, record: SourceRecord, rank: int, parts: Sequence[MergedFile]
) -> Pairing:
    """rank is the count of included records before those of record."""
    if len(parts) == 1:
        source, actual, row_count = parts[0]
        return [PairedSource(record, source, False, row_count != actual.row_count)]
    first_index, stop_index = record.records or (0, 0)
    *offsets, row_count = itertools.accumulate(part.row_count for part in parts)
    is_erased = row_count < stop_index - first_index
    cuts = (
        excluded.find_included(rank + np.array(offsets))
        if is_erased
        else first_index + np.array(offsets)
    )
    result = []
    for part, (start, stop) in zip(
        parts, itertools.pairwise([first_index, *cuts.tolist(), stop_index]), strict=True
    ):
        included_count = stop - start - int(excluded.build_mask(start, stop).sum())
        counts = {"row_count": stop - start, "included_count": included_count}
        result.append(
            PairedSource(replace(record, records=(start, stop), **counts), part.source, False, True)
        )
    return result
