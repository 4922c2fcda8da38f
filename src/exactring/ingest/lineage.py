"""The record of the files and options that a dataset was made from. No hash covers it."""

import dataclasses
import hashlib
import json
import numbers
import os
import threading
from collections.abc import Iterable, Mapping, Sequence
from importlib.metadata import version
from typing import Self

import msgspec
import numpy as np

from exactring.datasets.stored_lineage import (
    CellHashes,
    DatasetLineage,
    SourceRecord,
    redact_source,
)
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions
from exactring.ingest.sources.listing import Inputs, Source, list_sources
from exactring.system.background import ThreadExecutor

_HASH_THREAD_COUNT = 2
_READ_BYTES = 8 << 20


class LineageRecorder:
    """Hashes the files of sources in the background, while `prepare` reads them too."""

    def __init__(self, sources: Sequence[Source]) -> None:
        self._sources = sources
        self._is_closed = threading.Event()
        self._executor = ThreadExecutor(_HASH_THREAD_COUNT, "lineage")
        self._records = [self._executor.submit(self._describe_source, item) for item in sources]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed.set()
        self._executor.shutdown(cancel_futures=True)

    def list_records(self) -> list[SourceRecord]:
        """Wait for the hashes, and return one record for each source."""
        return [future.result() for future in self._records]

    def encode_lineage(
        self,
        dataset_hash: str,
        options: PrepareOptions,
        dialect: Dialect,
        cell_hashes: Sequence[CellHashes] = (),
    ) -> bytes:
        """Wait for the hashes, and return the content of LINEAGE_NAME."""
        records = self.list_records()
        for index, hashes in enumerate(cell_hashes):
            records[index] = msgspec.structs.replace(records[index], cell_hashes=hashes)
        filters = list(map(describe_filter, options.excluded_filters))
        lifted = [text.partition("=")[0] for text in options.lifted_exclusions]
        dialect_fields = dataclasses.asdict(dialect)
        if not dialect.reads_bytes_as_uuids:  # `rebuild` of an earlier release refuses the key
            del dialect_fields["reads_bytes_as_uuids"]
        lineage = DatasetLineage(
            dataset_hash=dataset_hash,
            exactring_version=version("exactring"),
            sources=records,
            options=vars(options) | {"excluded_filters": filters, "lifted_exclusions": lifted},
            dialect=dialect_fields,
        )
        text = json.dumps(
            msgspec.to_builtins(lineage, enc_hook=_encode_option), indent=2, ensure_ascii=False
        )
        return f"{text}\n".encode(errors="replace")  # a path in the options may not be UTF-8

    def _describe_source(self, source: Source) -> SourceRecord:
        if source.table is not None:
            return SourceRecord(name=source.name, row_count=source.table.num_rows)
        digest, byte_count = hashlib.sha256(), 0
        buffer = np.empty(_READ_BYTES, np.uint8).data  # zeroing it would hold the GIL
        try:
            with source.open_file(buffering=0) as file:
                while not self._is_closed.is_set() and (size := file.readinto(buffer)):
                    digest.update(buffer[:size])
                    byte_count += size
        except OSError as error:
            raise InputError(f"cannot read {source.name}: {error}") from error
        source.check_version()
        name = os.fsencode(str(source.path.absolute())).decode(errors="backslashreplace")
        return SourceRecord(name=name, byte_count=byte_count, sha256=digest.hexdigest())


def hash_sources(inputs: Inputs) -> list[SourceRecord]:
    """Return the records of the files and tables of inputs, without partition values."""
    with LineageRecorder(list_sources(inputs, lambda _: None)) as recorder:
        return list(map(redact_source, recorder.list_records()))


def _encode_option(value: object) -> object:
    """Convert what API callers pass for a number or a list, so that `rebuild` can read it."""
    if isinstance(value, np.generic):
        return float(value) if isinstance(value, np.floating) else value.item()
    if isinstance(value, numbers.Real):
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    if isinstance(value, Mapping):
        return dict(value)
    return list(value) if isinstance(value, Iterable) and not isinstance(value, str) else str(value)


def describe_filter(column_filter: ColumnFilter) -> dict[str, object]:
    """Values are often erasure requests, so only their count and their hash are kept."""
    if column_filter.values is None:
        return {name: value for name, value in vars(column_filter).items() if value is not None}
    lines = "".join(f"{value.strip()}\n" for value in column_filter.values)
    return {
        "column": column_filter.column,
        "value_count": len(column_filter.values),
        "values_sha256": hashlib.sha256(lines.encode(errors="surrogateescape")).hexdigest(),
    }
