"""For each source, the hashes of its included records, which an erasure of the others keeps."""

import contextlib
import hashlib
import itertools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.notation_hashes import serialize_notation
from exactring.compat.readers.table_reader import TableReader
from exactring.datasets.bitmaps import get_bitmap_name, open_bitmap
from exactring.datasets.manifest import ColumnKind, Manifest
from exactring.datasets.stored_lineage import CellHashes
from exactring.errors import InputError
from exactring.ingest.encode.encoder import get_feature_kinds
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.cell_hashes import (
    CellHasher,
    SerializedCells,
    serialize_cells,
    serialize_numbers,
)
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.numbers import parse_numbers
from exactring.numerics.sampling.excluded_records import ExcludedRecords


class IncludedCellHasher:
    """manifest and its files in directory are those of the dataset of data and sources."""

    def __init__(
        self,
        data: PrepareInput,
        sources: Sequence[Source],
        dialect: Dialect,
        manifest: Manifest,
        directory: Path,
        are_rows_deleted: bool,
    ) -> None:
        """are_rows_deleted is true if sources have no rows for the excluded records."""
        self._data, self._sources, self._dialect = data, sources, dialect
        names = [data.label, *(item.name for item in manifest.key_columns)]
        self._kinds: dict[str, ColumnKind] = dict.fromkeys(names, "text")
        self._kinds |= get_feature_kinds(manifest.preprocessing)
        if data.weight is not None:
            self._kinds[data.weight] = "number"
        self._excluded = ExcludedRecords(manifest.included_count)
        if not are_rows_deleted:
            count, records = manifest.record_count, manifest.excluded_records
            hashes = [str(records.bitmap_hash)] if records else []
            bitmaps = [open_bitmap(directory / get_bitmap_name(h), h, count) for h in hashes]
            self._excluded = ExcludedRecords(count, manifest.excluded_ranges, bitmaps)

    def hash_sources(self) -> list[CellHashes]:
        """Columns that `prepare` does not use may be malformed, and then have no hash."""
        try:
            return self._read_hashes(reads_unused=True)
        except InputError as error:
            if isinstance(error.__cause__, OSError) and error.__cause__.errno:
                raise
        return self._read_hashes(reads_unused=False)

    def _read_hashes(self, reads_unused: bool) -> list[CellHashes]:
        data = self._data
        request = ReadRequest(
            required_columns=[*self._kinds, *(() if reads_unused else data.selector.column_names)],
            ignored_columns=frozenset() if reads_unused else None,
            label=data.label,
            dialect=self._dialect,
            warn=lambda _: None,
            keeps_blank_rows=data.selector.keeps_blank_rows,
            keeps_invalid_bytes=True,
            missing_values=data.rules.missing_values,
        )
        reader = TableReader(self._sources, request, data.pool, data.notations.stored)
        reader.notations = data.notations
        hashes, row_count = [self._combine_hashes({}, reads_unused)] * len(self._sources), 0
        items = data.pool.map_items(
            lambda chunk: (chunk.cursor, self._serialize_chunk(chunk)), reader.read_chunks()
        )
        with contextlib.closing(items):
            for index, group in itertools.groupby(items, lambda item: item[0].source_index):
                hashers: dict[str, CellHasher] = defaultdict(CellHasher)
                for cursor, columns in group:
                    row_count = cursor.row_count
                    for name, parts in columns.items():
                        hashers[name].add_cells(parts)
                hashes[index] = self._combine_hashes(hashers, reads_unused)
        if row_count != self._excluded.record_count:
            raise InputError(
                f"the input has {row_count} rows, but had {self._excluded.record_count} before"
            )
        return hashes

    def _serialize_chunk(self, chunk: Chunk) -> dict[str, SerializedCells]:
        start = chunk.first_index
        rows = np.flatnonzero(~self._excluded.build_mask(start, start + chunk.row_count))
        chunk = replace(chunk.take_rows(rows), notation=chunk.notation.copy_without_history())
        source = self._sources[chunk.cursor.source_index]
        # The files may be moved to or from a directory such as team=risk.
        skipped_names = {*map(normalize_name, source.partition_values)} - self._kinds.keys()
        columns = {}
        for name in {*chunk.table.column_names} - skipped_names if chunk.row_count else ():
            column, kind = chunk.get_column(name, self._data.rules), self._kinds.get(name)
            if kind == "number":
                columns[name] = serialize_numbers(parse_numbers(column))
            elif kind == "date":
                columns[name] = serialize_numbers(np.floor(parse_dates(column) / 60))
            else:
                notation = serialize_notation(column)
                columns[name] = serialize_cells(column)._replace(notation=notation)
        return columns

    def _combine_hashes(self, hashers: dict[str, CellHasher], has_unused: bool) -> CellHashes:
        parsed, columns = {}, {}
        for name, hasher in sorted(hashers.items()):
            if self._kinds.get(name) in ("number", "date"):
                parsed[name] = hasher.compute_hash()
            else:
                columns[name] = hasher.compute_hash(), hasher.compute_notation_hash()
        digits = {name: hashers[name].compute_digits_hash() for name in sorted(hashers)}
        return CellHashes(
            used=hashlib.sha256(msgspec.json.encode(parsed)).hexdigest(),
            columns=columns,
            has_unused=has_unused,
            digits={name: value for name, value in digits.items() if value},
        )
