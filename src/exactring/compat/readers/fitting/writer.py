"""The last pass of `prepare`: it encodes the rows and writes the dataset's files."""

import hashlib
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from exactring.compat.readers.fitting.passes import Passes
from exactring.compat.readers.fitting.records_file import RecordsFile
from exactring.datasets.manifest import (
    INDEX_NAME,
    RECORDS_NAME,
    KeyColumn,
    Manifest,
    Preprocessing,
    get_keys_name,
)
from exactring.datasets.pages import pack_records, plan_pages
from exactring.ingest.distributions.sample_indices import choose_sample_indices, take_sample
from exactring.ingest.encode.encoder import Encoder
from exactring.ingest.encode.part_commit import write_bitmap
from exactring.ingest.fit.checks.label_leaks import SAMPLE_ROW_COUNT
from exactring.ingest.keys.selected_records import SelectedRecords
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.sources.lines import join_lines
from exactring.job.arrays import Batch, Bytes, Int64Array
from exactring.system.files import open_output, sync_file, write_durably

_MAX_SAMPLE_PART_COUNT = 64  # a checkpoint has a fixed cost for each array


class _EncodedChunk(NamedTuple):
    records: Bytes
    positive_count: int
    first_index: int
    is_excluded: Mask
    key_lines: list[Bytes]
    weight_sums: Int64Array  # of negatives and positives
    sample: Batch


class DatasetWriter:
    STATE_FIELDS = "_records", "_excluded", "_positive_count", "_weight_sums", "_samples"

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
        self._layout = plan_pages(preprocessing, record_count, passes.data.format_version)
        self._records = RecordsFile(directory / RECORDS_NAME, self._layout, passes.data.pool)
        self._excluded = SelectedRecords(record_count)
        self._positive_count = 0
        self._weight_sums = np.zeros(2, np.int64)
        self._samples: list[Batch] = []
        stride = max(1, record_count // SAMPLE_ROW_COUNT)
        self._sample_indices = choose_sample_indices(record_count, stride)

    def get_sample(self) -> Batch:
        """Return a sample of the included records that were written."""
        return Batch._make(map(np.concatenate, zip(*self._samples, strict=True)))

    def write_files(self) -> Manifest:
        """Write records, index and keys, and return the manifest that describes them."""
        self._passes.checkpoints.track_state("last pass", self)
        with ExitStack() as stack, self._passes.data.pool.drain_on_error():
            paths = [self._directory / get_keys_name(index) for index in range(len(self._keys))]
            key_files = [stack.enter_context(open_output(path, "ab")) for path in paths]
            key_digests = list(map(_hash_file, paths))  # of what a checkpoint has restored
            for encoded in self._passes.map_last_pass(self._encode_rows):
                self._add_chunk(encoded)
                for file, digest, lines in zip(
                    key_files, key_digests, encoded.key_lines, strict=True
                ):
                    file.write(lines.data)
                    file.flush()
                    digest.update(lines.data)
            roots = self._records.finish_file()
            list(map(sync_file, key_files))
        write_durably(self._directory / INDEX_NAME, roots)
        ranges = self._excluded.list_ranges()
        negative_sum, positive_sum = self._weight_sums.tolist()
        has_weight_sums = self._passes.data.format_version > 1 and self._preprocessing.weight
        is_exact = self._passes.data.has_exact_keys
        return Manifest(
            format_version=self._passes.data.format_version,
            record_count=self._layout.record_count,
            positive_count=self._positive_count,
            excluded_ranges=tuple((start, stop) for start, stop in ranges.tolist()),
            excluded_records=write_bitmap(self._directory, self._excluded),
            index_hash=hashlib.sha256(roots).hexdigest(),
            key_columns=tuple(
                KeyColumn(name=name, file_hash=digest.hexdigest(), kind=kind if is_exact else UNSET)
                for (name, kind), digest in zip(self._keys.items(), key_digests, strict=True)
            ),
            preprocessing=self._preprocessing,
            weight_sums=(negative_sum, positive_sum) if has_weight_sums else UNSET,
        )

    def _add_chunk(self, encoded: _EncodedChunk) -> None:
        self._positive_count += encoded.positive_count
        self._weight_sums += encoded.weight_sums
        self._samples.append(encoded.sample)
        if len(self._samples) > _MAX_SAMPLE_PART_COUNT:
            self._samples = [self.get_sample()]
        self._excluded.add_mask(encoded.first_index, encoded.is_excluded)
        self._records.add_records(encoded.records)

    def _encode_rows(self, rows: ParsedRows) -> _EncodedChunk:
        batch = self._encoder.encode_features(rows.features)
        batch = batch._replace(labels=rows.targets, weights=rows.weights)
        records = pack_records(self._layout, batch)
        if len(records) < len(rows.is_included):  # excluded rows keep their index and nothing else
            included_records = records
            records = np.zeros((len(rows.is_included), self._layout.record_bytes), np.uint8)
            records[rows.is_included] = included_records
        return _EncodedChunk(
            records,
            int(np.count_nonzero(rows.targets)),
            rows.first_index,
            ~rows.is_included,
            [np.frombuffer(join_lines(texts), np.uint8) for texts in rows.keys],
            np.bincount(rows.targets, rows.weights, 2).astype(np.int64),
            take_sample(batch, rows.first_index, rows.is_included, self._sample_indices),
        )


def _hash_file(path: Path) -> "hashlib._Hash":
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256")
