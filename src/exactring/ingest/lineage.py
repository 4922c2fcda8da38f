"""The record of the files and options that a dataset was made from. No hash covers it."""

import dataclasses
import hashlib
import json
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from importlib.metadata import version
from typing import Self

import numpy as np

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions
from exactring.ingest.tables.sources import Source

LINEAGE_NAME = "lineage.json"
_HASH_THREAD_COUNT = 2
_READ_BYTES = 8 << 20


class LineageRecorder:
    """Hashes the files of sources in the background, while `prepare` reads them too."""

    def __init__(self, sources: Sequence[Source]) -> None:
        self._is_closed = threading.Event()
        self._executor = ThreadPoolExecutor(_HASH_THREAD_COUNT, "lineage")
        self._descriptions = self._executor.map(self._describe_source, sources)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed.set()
        self._executor.shutdown(cancel_futures=True)

    def encode_lineage(self, dataset_hash: str, options: PrepareOptions, dialect: Dialect) -> bytes:
        """Wait for the hashes, and return the content of LINEAGE_NAME."""
        filters = list(map(_describe_filter, options.excluded_filters))
        lineage = {
            "dataset_hash": dataset_hash,
            "exactring_version": version("exactring"),
            "sources": list(self._descriptions),
            "options": vars(options) | {"excluded_filters": filters},
            "dialect": dataclasses.asdict(dialect),
        }
        return f"{json.dumps(lineage, indent=2, default=str)}\n".encode()

    def _describe_source(self, source: Source) -> dict[str, object]:
        if source.table is not None:
            return {"name": source.name, "row_count": source.table.num_rows}
        digest, byte_count = hashlib.sha256(), 0
        buffer = np.empty(_READ_BYTES, np.uint8).data  # zeroing it would hold the GIL
        try:
            with source.path.open("rb", buffering=0) as file:
                while not self._is_closed.is_set() and (size := file.readinto(buffer)):
                    digest.update(buffer[:size])
                    byte_count += size
        except OSError as error:
            raise InputError(f"cannot read {source.name}: {error}") from error
        name = str(source.path.absolute())
        return {"name": name, "byte_count": byte_count, "sha256": digest.hexdigest()}


def _describe_filter(column_filter: ColumnFilter) -> dict[str, object]:
    """Values are often erasure requests, so only their count and their hash are kept."""
    if column_filter.values is None:
        return {name: value for name, value in vars(column_filter).items() if value is not None}
    lines = "".join(f"{value.strip()}\n" for value in column_filter.values)
    return {
        "column": column_filter.column,
        "value_count": len(column_filter.values),
        "values_sha256": hashlib.sha256(lines.encode(errors="surrogateescape")).hexdigest(),
    }
