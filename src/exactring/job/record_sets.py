"""Exclusions of many scattered records, in three forms (journal/scattered-exclusions.md).

A job lists up to MAX_LISTED_RANGE_COUNT ranges of one exclusion. It packs more, but is still hashed
as if it listed them, as earlier releases did. Above MAX_PACKED_RANGE_COUNT it names a bitmap.
"""

import functools
import hashlib
import itertools
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from exactring.errors import InputError
from exactring.job.arrays import Int64Array
from exactring.job.packed_integers import pack_pairs, unpack_pairs
from exactring.job.spec import (
    MAX_INDEX,
    MAX_PACKED_RANGE_COUNT,
    DataSummary,
    Exclusion,
    Job,
    RecordSet,
)

_ROWS_PER_PART = 1 << 14
_SAMPLE_STRIDE = 256
_SAMPLES_PER_WINDOW = 1024
_LISTED_RANGE_BYTES = 64  # about the JSON of an Exclusion without its reason
# Hashing a job takes time for its listed form, which zlib makes far larger than the job itself.
MAX_LISTED_BYTES = 1 << 30
LISTED_BYTES_PER_PACKED_BYTE = 256  # added to MAX_LISTED_BYTES


def pack_ranges(ranges: Sequence[tuple[int, int]] | Int64Array) -> RecordSet:
    """ranges are ascending, and neither overlap nor touch."""
    merged = np.asarray(ranges, np.int64)
    count = int((merged[:, 1] - merged[:, 0]).sum())
    return RecordSet(count=count, packed_ranges=pack_pairs(merged))


def unpack_ranges(records: RecordSet) -> Int64Array:
    """Return no ranges for a bitmap."""
    if records.packed_ranges is UNSET:
        return np.empty((0, 2), np.int64)
    return unpack_pairs(records.packed_ranges, MAX_PACKED_RANGE_COUNT)


def check_listed_size(sets: Sequence[tuple[bytes, str]]) -> None:
    """Raise InputError if the (packed_ranges, reason) of a job's exclusions expand too far."""
    packed_bytes, listed_bytes = sum(len(packed) for packed, _ in sets), 0
    max_bytes = MAX_LISTED_BYTES + LISTED_BYTES_PER_PACKED_BYTE * packed_bytes
    for packed, reason in sets:
        range_count = len(unpack_pairs(packed, MAX_PACKED_RANGE_COUNT)) if packed else 0
        listed_bytes += range_count * _estimate_range_bytes(reason)
        if listed_bytes > max_bytes:
            raise InputError(
                f"data.exclusions have too many ranges: with their reasons, they take more than "
                f"{max_bytes} bytes when listed; join the exclusions of one column, or shorten "
                "the reasons"
            )


def _estimate_range_bytes(reason: str) -> int:
    return _LISTED_RANGE_BYTES + len(msgspec.json.encode(reason))


def list_data_ranges(data: DataSummary) -> Int64Array:
    """Return the ranges that `prepare` excluded, unless it wrote a bitmap."""
    if data.excluded_records is UNSET:
        return np.array(data.excluded_ranges, np.int64).reshape(-1, 2)
    return unpack_ranges(data.excluded_records)


def list_exclusion_ranges(exclusions: Sequence[Exclusion]) -> Int64Array:
    """Return the distinct ranges of exclusions in ascending order, without those of bitmaps."""
    return _sort_distinct(np.vstack(_list_range_tables(exclusions)))


def _list_range_tables(exclusions: Sequence[Exclusion]) -> list[Int64Array]:
    """Return at least one table. Each is sorted by start."""
    listed = sorted((item.start, item.stop) for item in exclusions if item.records is UNSET)
    packed = (unpack_ranges(item.records) for item in exclusions if item.records is not UNSET)
    return [np.array(listed, np.int64).reshape(-1, 2), *packed]


def _merge_groups(groups: Iterable[Sequence[Exclusion]]) -> Iterator[Int64Array]:
    """Yield the distinct (start, stop, group index) in ascending order.

    It sorts one window of start indices at a time, so it needs no copy of all ranges.
    """
    tables = [(i, table) for i, group in enumerate(groups) for table in _list_range_tables(group)]
    samples = np.sort(np.concatenate([table[::_SAMPLE_STRIDE, 0] for _, table in tables]))
    bounds = np.append(np.unique(samples[:: _SAMPLES_PER_WINDOW + len(tables)]), MAX_INDEX + 1)
    offsets = [np.searchsorted(table[:, 0], bounds) for _, table in tables]
    for window in range(len(bounds) - 1):
        parts = [
            np.insert(table[starts[window] : starts[window + 1]], 2, index, axis=1)
            for (index, table), starts in zip(tables, offsets, strict=True)
        ]
        yield _sort_distinct(np.vstack(parts))


def _sort_distinct(rows: Int64Array) -> Int64Array:
    if (rows[1:, 0] > rows[:-1, 0]).all():
        return rows
    rows = rows[np.lexsort(rows.T[::-1])]
    distinct: Int64Array = rows[np.r_[True, (rows[1:] != rows[:-1]).any(axis=1)]]
    return distinct


def find_absent_exclusion(
    exclusions: Sequence[Exclusion], others: Sequence[Exclusion], last_step: int
) -> Exclusion | None:
    """Return a range or bitmap of exclusions up to last_step that others have in no form.

    Added records can merge ranges, so a proper superset of the records may have other ranges.
    """
    other_set = set(others)
    changed = [item for item in exclusions if item.from_step <= last_step and item not in other_set]
    for item in changed:
        if item.bitmap_hash is not None:
            return item
    for step, reason in dict.fromkeys((item.from_step, item.reason) for item in changed):
        own_ranges, known_ranges = (
            list_exclusion_ranges([x for x in part if (x.from_step, x.reason) == (step, reason)])
            for part in (exclusions, others)
        )
        union = np.vstack((own_ranges, known_ranges))
        if _count_records(own_ranges) < _count_records(known_ranges) == _count_records(union):
            continue
        own, known = (ranges.view("V16").ravel() for ranges in (own_ranges, known_ranges))
        for start, stop in np.setdiff1d(own, known)[:1].view(np.int64).reshape(-1, 2).tolist():
            return Exclusion(start=start, stop=stop, from_step=step, reason=reason)
    return None


def _count_records(ranges: Int64Array) -> int:
    """Return the size of the union of ranges, which sorting each column by itself preserves."""
    starts, stops = np.sort(ranges, axis=0).T
    return int((stops - np.maximum(starts, np.r_[0, stops][:-1])).sum())


def hash_step_exclusions(exclusions: Sequence[Exclusion]) -> str:
    """Return the hash_json of the sorted distinct ranges, followed by the hashes of the bitmaps."""
    bitmap_hashes = sorted({item.bitmap_hash for item in exclusions if item.bitmap_hash})
    parts = (part for rows in _merge_groups([exclusions]) for part in _split_rows(rows[:, :2]))
    return _hash_parts(_encode_list(parts, bitmap_hashes))


@functools.lru_cache(maxsize=8)
def hash_listed_form(job_json: bytes) -> str:
    """Return the hash_json of that job with its packed ranges listed, in little memory."""
    job = msgspec.json.decode(job_json, type=Job)
    data = replace(job.data, excluded_ranges=())
    if data.excluded_records is not UNSET and data.excluded_records.bitmap_hash is UNSET:
        data = replace(data, excluded_records=UNSET)
    content = msgspec.json.encode(replace(job, data=data, exclusions=()), order="sorted")
    # Inside a JSON string, each of these quotes would follow a backslash.
    head, first_key, rest = content.partition(b'"excluded_ranges":')
    middle, second_key, tail = rest[2:].partition(b'"exclusions":')
    bitmaps = [item for item in job.exclusions if item.bitmap_hash is not None]
    return _hash_parts(
        [head, first_key],
        _encode_list(_split_rows(list_data_ranges(job.data))),
        [middle, second_key],
        _encode_list(_expand_exclusions(job.exclusions), bitmaps),
        [tail[2:]],
    )


def _expand_exclusions(exclusions: Sequence[Exclusion]) -> Iterator[list[Exclusion]]:
    """Yield in parts one exclusion for each range, in the order of Job.exclusions."""
    groups: dict[int, dict[str, list[Exclusion]]] = {}
    for item in exclusions:
        groups.setdefault(item.from_step, {}).setdefault(item.reason, []).append(item)
    for step, by_reason in sorted(groups.items()):
        reasons = sorted(by_reason)
        row_bytes = max(map(_estimate_range_bytes, reasons))
        row_count = 1 + _ROWS_PER_PART * _LISTED_RANGE_BYTES // row_bytes
        for rows in _merge_groups(by_reason[reason] for reason in reasons):
            for part in _split_rows(rows, row_count):
                yield [
                    Exclusion(start=start, stop=stop, from_step=step, reason=reasons[index])
                    for start, stop, index in part
                ]


def _split_rows(rows: Int64Array, row_count: int = _ROWS_PER_PART) -> Iterator[list[list[int]]]:
    for start in range(0, len(rows), row_count):
        yield rows[start : start + row_count].tolist()


def _encode_list(parts: Iterable[Sequence[object]], last: Sequence[object] = ()) -> Iterator[bytes]:
    """Yield the JSON of the concatenation of parts and last."""
    yield b"["
    for index, part in enumerate(filter(None, itertools.chain(parts, [last]))):
        yield b"," * (index > 0) + msgspec.json.encode(part, order="sorted")[1:-1]
    yield b"]"


def _hash_parts(*groups: Iterable[bytes]) -> str:
    digest = hashlib.sha256()
    for part in itertools.chain(*groups):
        digest.update(part)
    return digest.hexdigest()
