"""Serving the shards of a local dataset to peers that read it from an object store."""

import os
from pathlib import Path
from typing import NoReturn

from exactring.cluster.network.chunk_transfer import DatasetRequest, PageRequest
from exactring.cluster.worker.pages.page_requests import serve_requests
from exactring.datasets.dataset import DatasetSource, PageReader, PageTable
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.shard_cache import ShardCache
from exactring.object_store import StoreUnavailableError
from exactring.transport.connection import Connection


class _LocalShards(ShardCache):
    """A read-only cache whose shards are all in the records file of the dataset in directory."""

    def __init__(self, directory: Path, reader: PageReader) -> None:
        super().__init__(directory, RemoteDataset(directory, reader), 0)

    def list_cached_shards(self) -> set[int]:
        return set(range(self.shard_count))

    def _read_shard(self, shard: int, table: PageTable) -> bool:
        descriptor = os.open(self.dataset.records_path, os.O_RDONLY)
        try:
            return self.reader.load_pages(descriptor, 0, table)
        finally:
            os.close(descriptor)


def serve_local_shards(
    connection: Connection, request: PageRequest | DatasetRequest, source: DatasetSource
) -> NoReturn:
    """Like serve_requests. Peers assign shards to every computing machine, whatever its --data."""
    serve_requests(connection, request, _LocalShards(*source.get_page_source()), _refuse_store)


def _refuse_store() -> None:
    raise StoreUnavailableError("this worker reads a local dataset, and no object store")
