"""Serving the shards of a local dataset to peers that read it from an object store."""

from collections.abc import Callable

from exactring.cluster.network.chunk_transfer import DatasetRequest, PageRequest
from exactring.cluster.worker.pages.page_requests import serve_requests
from exactring.datasets.dataset import DatasetSource, PageTable
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.shard_cache import ShardCache
from exactring.job.arrays import Bytes, Int64Array
from exactring.object_store import StoreUnavailableError
from exactring.transport.connection import Connection
from exactring.transport.idle_requests import RequestHandler


class _LocalShards(ShardCache):
    """A read-only cache whose shards are all in the files of source."""

    def __init__(self, source: DatasetSource) -> None:
        super().__init__(source.directory, RemoteDataset(source.directory, source.reader), 0)
        self._source = source

    def list_cached_shards(self) -> set[int]:
        return set(range(self.shard_count))

    def load_pages(self, page_numbers: Int64Array, check_store: Callable[[], None]) -> Bytes:
        self._source.reopen_files()  # a peer asks for this after a failed or damaged read
        return super().load_pages(page_numbers, check_store)

    def _read_shards(self, table: PageTable) -> tuple[list[int], int]:
        if self._source.load_pages(table):
            return [], len(table.pages)
        return [shard for shard, _ in self.split_pages(table.page_numbers)], 0

    def _delete_cut_files(self) -> None:
        """The directory is the user's dataset."""


def serve_local_shards(
    connection: Connection, request: PageRequest | DatasetRequest, source: DatasetSource
) -> RequestHandler:
    """Like serve_requests. Peers assign shards to every computing machine, whatever its --data."""
    return serve_requests(connection, request, _LocalShards(source), _refuse_store)


def _refuse_store() -> None:
    raise StoreUnavailableError("this worker reads a local dataset, and no object store")
