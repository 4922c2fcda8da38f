"""Whether rows of a merged file have the cell hash of one range of a lineage's records."""

import functools
import itertools
import operator
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from exactring.engines.engine import map_chunks
from exactring.ingest.cells.hash_trees import RANGE_ENTRY, hash_range
from exactring.ingest.cells.hashing import ChunkHasher
from exactring.ingest.rebuild.claims import Claims
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source import Source
from exactring.ingest.sources.source_reader import split_source

_MAX_RANGE_SIZE = 1 << 17  # of records; each probe hashes one range


class RangeProber:
    """Compares one key column, or else the label."""

    def __init__(self, claims: Claims, sources: Sequence[Source]) -> None:
        self._claims, self._sources = claims, sources
        hashes, preprocessing = claims.lineage.cell_hashes, claims.manifest.preprocessing
        assert hashes is not None
        numeric_names = {column.name for column in preprocessing.numeric_columns}
        names = (x.name for x in claims.manifest.key_columns if x.name not in numeric_names)
        self._name = next(names, preprocessing.label)
        entries = np.frombuffer(hashes.columns.get(self._name, b""), RANGE_ENTRY)
        # The last range may end inside a leaf.
        ranges = itertools.starmap(range, itertools.pairwise([0, *hashes.range_stops[:-1]]))
        self._digests = {
            records: bytes(entry["digest"])
            for records, entry in zip(ranges, entries, strict=False)
            if len(records) <= _MAX_RANGE_SIZE
        }
        self._read_cells = functools.lru_cache(2)(self._read_column)
        self.match_rows = functools.cache(self._match_rows)

    def find_range(self, records: range) -> range | None:
        """Return the first hashed range that is within records."""
        return next((x for x in self._digests if x[0] in records and x[-1] in records), None)

    def _match_rows(self, source_index: int, offset: int, records: range, row_count: int) -> bool:
        """Return False if the row_count rows from offset on are certainly not those of records."""
        if (probed := self.find_range(records)) is None:
            return True
        is_included = ~self._claims.excluded.build_mask(records.start, probed.stop)
        has_row = np.ones_like(is_included) if row_count == len(records) else is_included
        rows = offset + np.cumsum(has_row) - 1
        rows, is_included = rows[-len(probed) :], is_included[-len(probed) :]
        hasher = ChunkHasher((), [self._name], probed.start, is_included)
        cells = self._read_cells(source_index).take(rows[is_included])
        hasher.add_cells([self._name], cells)
        digest = hash_range(hasher.build_tree(), self._claims.manifest.record_count)
        return digest == self._digests[probed]

    def _read_column(self, source_index: int) -> pa.Array:
        request = ReadRequest(
            required_columns=[self._name],
            ignored_columns=None,
            label=None,
            dialect=self._claims.dialect,
            warn=lambda _: None,
            keeps_invalid_bytes=True,
        )
        loaders = split_source(self._sources[source_index], request, use_threads=False)
        columns = (chunk.table[self._name] for chunk in map_chunks(operator.call, loaders))
        parts = (part for column in columns for part in column.chunks)
        return pa.concat_arrays(
            [x.dictionary_decode() if pa.types.is_dictionary(x.type) else x for x in parts]
        )
