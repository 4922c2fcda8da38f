"""Edited requests for the pages of a dataset. They reach a kernel that has no bounds checks."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from exactring.cluster.network.chunk_transfer import DatasetRequest, PageRequest, receive_request
from exactring.cluster.worker.pages.page_requests import serve_requests
from exactring.datasets import shard_cache
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.object_store import StoreUnavailableError
from tests.fuzz.cases import mutate_msgpack
from tests.support.tables import Preparer, build_loan_columns


def report_outage():
    raise StoreUnavailableError("the store is down")


def test_an_edited_request_is_refused_or_answered_with_its_pages(fuzzer, tmp_path, monkeypatch):
    preparer, directory = Preparer(tmp_path), tmp_path / "shards"
    dataset_hash = preparer.prepare_inputs(pa.table(build_loan_columns(3000))).dataset_hash
    reader = shard_cache.cache_metadata(directory, preparer.output, dataset_hash)
    page_bytes = reader.layout.stored_page_bytes
    pages = np.fromfile(preparer.output / "records.bin", np.uint8).reshape(-1, page_bytes)
    monkeypatch.setattr(shard_cache, "MIN_SHARD_BYTES", 3 * page_bytes)
    cache = shard_cache.ShardCache(directory, RemoteDataset(preparer.output, reader), None)
    assert cache.shard_count > 3
    for shard in range(1, cache.shard_count):
        cache.download_shard(shard, lambda numbers: pages[numbers])

    def run_case(random):
        numbers = np.array(sorted(random.sample(range(len(pages)), 4)), "<i8")
        requests = [PageRequest(numbers.tobytes(), random.random() < 0.5), DatasetRequest("shards")]
        frame = mutate_msgpack(random, msgspec.msgpack.encode(random.choices(requests, [9, 1])[0]))
        frames, answers, request = [b"", frame], [], None  # the empty frame ends the connection
        connection = SimpleNamespace(
            socket=SimpleNamespace(settimeout=lambda _: None, setsockopt=lambda *_: None),
            receive_frame=lambda _: frames.pop(),
            send_frame=answers.append,
        )
        with pytest.raises(ConnectionError):
            request = receive_request(connection)
            serve_requests(connection, request, cache, report_outage)(connection)
        if not answers or not isinstance(request, PageRequest):
            return "no pages"
        numbers = np.frombuffer(request.page_numbers, "<i8", len(request.page_numbers) // 8)
        assert np.array_equal(answers[1], pages[numbers[numbers >= cache.shard_page_count]])
        return "pages"

    assert fuzzer.run_cases(500, run_case).keys() == {"no pages", "pages"}
