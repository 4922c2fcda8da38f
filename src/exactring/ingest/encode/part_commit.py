"""Joining the summaries of the encode tasks to the files and the manifest of a dataset."""

import hashlib
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from exactring.datasets import bitmaps
from exactring.datasets.bitmaps import compress_bitmap, get_bitmap_name, get_compressed_path
from exactring.datasets.manifest import KeyColumn, Manifest, TargetTotals
from exactring.datasets.parts import PARTS_NAME, Extent, PartTable, encode_part_table
from exactring.errors import InputError
from exactring.ingest.dataset_output import STAGED_DATASET_NAME
from exactring.ingest.encode.group_writer import GroupedFile, GroupWriter
from exactring.ingest.encode.part_writer import (
    FORMAT_VERSION,
    FileSummary,
    PartPlan,
    PartSummary,
    compute_part_name,
)
from exactring.ingest.keys.selected_records import SelectedRecords
from exactring.job.spec import RecordSet
from exactring.object_store import S3Path
from exactring.system.background import start_daemon_call
from exactring.system.files import replace_durably, write_durably


def commit_parts(plan: PartPlan, summaries: Iterable[PartSummary]) -> Manifest:
    """Write the remaining groups, the indices and the part table to the staged dataset.

    summaries are in the order of their rows. The caller stores the returned manifest.
    """
    summaries, directory = list(summaries), plan.staging_root / STAGED_DATASET_NAME
    _check_row_counts(summaries, plan.record_count)
    table: PartTable = {}
    index_hashes = []
    for file_index, file in enumerate(plan.list_files()):
        items = [summary.files[file_index] for summary in summaries]
        extents = _write_remaining_groups(directory / file.name, file, items)
        if plan.has_parts:
            table[file.name] = _convert_to_part(plan, directory / file.name, extents)
        index = b"".join(entries for _, entries in extents)
        write_durably(directory / file.index_name, index)
        index_hashes.append(hashlib.sha256(index).hexdigest())
    if table:
        write_durably(directory / PARTS_NAME, encode_part_table(table))
    excluded = SelectedRecords(plan.record_count)
    for summary in summaries:
        bits = np.unpackbits(np.frombuffer(summary.excluded_bits, np.uint8))
        excluded.add_mask(summary.first_index, bits[: summary.row_count].view(np.bool_))
    sums = np.array([summary.totals for summary in summaries], object).sum(axis=0)
    totals = [
        TargetTotals(**dict(zip(TargetTotals.__struct_fields__, row, strict=True))) for row in sums
    ]
    has_matrix, label = bool(plan.layout.targets), totals[0]
    weight_sums = label.weight_sum - label.weighted_value_sum, label.weighted_value_sum
    return Manifest(
        format_version=FORMAT_VERSION,
        record_count=plan.record_count,
        positive_count=0 if has_matrix else label.value_sum,
        excluded_ranges=tuple((start, stop) for start, stop in excluded.list_ranges().tolist()),
        excluded_records=write_bitmap(directory, excluded, isinstance(plan.output, S3Path)),
        index_hash=index_hashes[0],
        key_columns=tuple(
            KeyColumn(name=name, file_hash=file_hash, type=plan.key_types[name])
            for name, file_hash in zip(plan.key_types, index_hashes[1:], strict=True)
        ),
        preprocessing=plan.preprocessing,
        weight_sums=weight_sums if plan.layout.has_weights and not has_matrix else UNSET,
        target_totals=tuple(totals) if has_matrix else UNSET,
    )


def write_bitmap(
    directory: Path, excluded: SelectedRecords, is_remote: bool = False
) -> RecordSet | UnsetType:
    """Store the bitmap of excluded, if it has one, and return its description."""
    if excluded.bitmap is None:
        return UNSET
    compressed = None
    if is_remote and len(excluded.bitmap) >= bitmaps.MIN_COMPRESSED_BYTES:
        compressed = start_daemon_call(partial(compress_bitmap, excluded.bitmap), "bitmap")
    records = excluded.describe_bitmap()
    with replace_durably(path := directory / get_bitmap_name(str(records.bitmap_hash))) as file:
        file.write(excluded.bitmap.data)
    if compressed:
        write_durably(get_compressed_path(path), compressed.result())
    return records


def _check_row_counts(summaries: Sequence[PartSummary], record_count: int) -> None:
    stops = [0, *(summary.first_index + summary.row_count for summary in summaries)]
    starts = [*(summary.first_index for summary in summaries), record_count]
    for stop, expected in zip(stops, starts, strict=True):
        if stop != expected:
            raise InputError(
                f"the input changed while it was read: it had {expected} rows, then {stop}"
            )


def _write_remaining_groups(
    path: Path, file: GroupedFile, summaries: Sequence[FileSummary]
) -> list[tuple[Extent, bytes]]:
    """Write the groups that no part has. Returns all extents of file, with their index entries."""
    extents, offset = [], 0

    def end_extent() -> None:
        nonlocal offset
        if byte_count := output.tell() - offset:
            extents.append((Extent(path.name, offset, byte_count), bytes(writer.index_entries)))
            offset += byte_count

    with replace_durably(path) as output:
        writer = GroupWriter(file, output, 0)
        for summary in summaries:
            writer.add_rows(np.frombuffer(summary.head.content, np.uint8))
            if summary.part_name is not None:
                end_extent()
                extent = Extent(summary.part_name, 0, summary.byte_count, summary.cipher_key)
                extents.append((extent, summary.index_entries))
                writer = GroupWriter(file, output, summary.tail.first_index)
            writer.add_rows(np.frombuffer(summary.tail.content, np.uint8))
        writer.finish_file()
        end_extent()
    return extents


def _convert_to_part(
    plan: PartPlan, path: Path, extents: Sequence[tuple[Extent, bytes]]
) -> list[Extent]:
    """Name path by its content, so that replacing PARTS_NAME alone switches to other parts."""
    entries = b"".join(entries for extent, entries in extents if extent.name == path.name)
    name = compute_part_name(plan.name_prefix, entries, path.stat().st_size)
    path.replace(path.with_name(name))  # stage_dataset deletes it if no extent is in it
    return [replace(e, name=name) if e.name == path.name else e for e, _ in extents]
