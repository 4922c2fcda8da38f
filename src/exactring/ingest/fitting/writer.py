"""The last pass of `prepare`: it encodes the rows and writes the dataset's files."""

import hashlib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, UnsetType

from exactring.data.bitmaps import get_bitmap_name
from exactring.data.manifest import (
    INDEX_NAME,
    RECORDS_NAME,
    KeyColumn,
    Manifest,
    Preprocessing,
    get_keys_name,
)
from exactring.data.pages import pack_records, plan_pages, seal_groups
from exactring.errors import InputError
from exactring.files import replace_durably, write_durably
from exactring.ingest.encoding import Encoder
from exactring.ingest.fitting.label_leaks import SAMPLE_ROW_COUNT
from exactring.ingest.fitting.parsed_rows import ParsedRows
from exactring.ingest.fitting.passes import Passes
from exactring.ingest.selected_records import SelectedRecords
from exactring.ingest.tables.chunk import Mask
from exactring.job.arrays import Batch, Bytes, Int64Array
from exactring.job.spec import RecordSet

_MIN_SEALED_BYTES = 8 << 20  # sealing makes as many calls that need the GIL for fewer bytes


class _EncodedChunk(NamedTuple):
    records: Bytes
    positive_count: int
    first_index: int
    is_excluded: Mask
    key_lines: list[Bytes]
    weight_sums: Int64Array  # of negatives and positives
    sample: Batch


class DatasetWriter:
    def __init__(
        self,
        passes: Passes,
        preprocessing: Preprocessing,
        encoder: Encoder,
        record_count: int,
        directory: Path,
    ) -> None:
        self._passes, self._preprocessing, self._keys = passes, preprocessing, passes.keys
        self._directory = directory
        self._encoder = encoder
        self._layout = plan_pages(preprocessing, record_count)
        self._key_digests = [hashlib.sha256() for _ in passes.keys]
        self._excluded = SelectedRecords(record_count)
        self._positive_count = 0
        self._weight_sums = np.zeros(2, np.int64)
        self._samples: list[Batch] = []

    def get_sample(self) -> Batch:
        """Return evenly spaced ones of the included records that were written."""
        return Batch._make(map(np.concatenate, zip(*self._samples, strict=True)))

    def write_files(self) -> Manifest:
        """Write records, index and keys, and return the manifest that describes them."""
        roots = bytearray()
        with replace_durably(self._directory / RECORDS_NAME) as file:
            for pages, page_roots in self._passes.data.pool.map_items(
                lambda records: seal_groups(self._layout, records), self._iterate_groups()
            ):
                file.write(pages.data)
                roots += page_roots.tobytes()
        write_durably(self._directory / INDEX_NAME, bytes(roots))
        ranges = self._excluded.list_ranges()
        negative_sum, positive_sum = self._weight_sums.tolist()
        has_weight_sums = self._passes.data.format_version > 1 and self._preprocessing.weight
        return Manifest(
            format_version=self._passes.data.format_version,
            record_count=self._layout.record_count,
            positive_count=self._positive_count,
            excluded_ranges=tuple((start, stop) for start, stop in ranges.tolist()),
            excluded_records=self._write_bitmap(),
            index_hash=hashlib.sha256(roots).hexdigest(),
            key_columns=tuple(
                KeyColumn(name=name, file_hash=digest.hexdigest())
                for name, digest in zip(self._keys, self._key_digests, strict=True)
            ),
            preprocessing=self._preprocessing,
            weight_sums=(negative_sum, positive_sum) if has_weight_sums else UNSET,
        )

    def _write_bitmap(self) -> RecordSet | UnsetType:
        if self._excluded.bitmap is None:
            return UNSET
        records = self._excluded.describe_bitmap()
        with replace_durably(self._directory / get_bitmap_name(str(records.bitmap_hash))) as file:
            file.write(self._excluded.bitmap.data)
        return records

    def _iterate_groups(self) -> Iterator[Bytes]:
        """Yield the records in whole groups; the last one is filled with zeros."""
        group_size, record_count, pending_count = self._layout.group_record_count, 0, 0
        pending: list[Bytes] = []
        for records in self._iterate_records():
            pending.append(records)
            record_count += len(records)
            pending_count += len(records)
            if pending_count >= max(group_size, _MIN_SEALED_BYTES // self._layout.record_bytes):
                whole, rest = np.split(
                    np.vstack(pending), [pending_count // group_size * group_size]
                )
                pending, pending_count = [rest], len(rest)
                yield whole
        if record_count != self._layout.record_count:
            raise InputError(
                f"the input changed while it was read: it had {self._layout.record_count} rows, "
                f"then {record_count}"
            )
        if pending_count > 0:
            yield np.pad(np.vstack(pending), ((0, -pending_count % group_size), (0, 0)))

    def _iterate_records(self) -> Iterator[Bytes]:
        with ExitStack() as stack:
            key_files = [
                stack.enter_context(replace_durably(self._directory / get_keys_name(index)))
                for index in range(len(self._keys))
            ]
            for encoded in self._passes.map_last_pass(self._encode_rows):
                self._positive_count += encoded.positive_count
                self._weight_sums += encoded.weight_sums
                self._samples.append(encoded.sample)
                self._excluded.add_mask(encoded.first_index, encoded.is_excluded)
                for index, lines in enumerate(encoded.key_lines):
                    key_files[index].write(lines.data)
                    self._key_digests[index].update(lines.data)
                yield encoded.records

    def _encode_rows(self, rows: ParsedRows) -> _EncodedChunk:
        batch = self._encoder.encode_features(rows.features)
        batch = batch._replace(labels=rows.labels, weights=rows.weights)
        records = pack_records(self._layout, batch)
        stride = self._layout.record_count // SAMPLE_ROW_COUNT | 1
        if len(records) < len(rows.is_included):  # excluded rows keep their index and nothing else
            included_records = records
            records = np.zeros((len(rows.is_included), self._layout.record_bytes), np.uint8)
            records[rows.is_included] = included_records
        return _EncodedChunk(
            records,
            int(np.count_nonzero(rows.labels)),
            rows.first_index,
            ~rows.is_included,
            rows.key_lines,
            np.bincount(rows.labels, rows.weights, 2).astype(np.int64),
            Batch._make(array[-rows.first_index % stride :: stride].copy() for array in batch),
        )
