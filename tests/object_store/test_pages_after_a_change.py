"""What the first steps of a generation fetch, after a change has shifted the slices."""

import gc
import threading
import time
from contextlib import ExitStack
from unittest.mock import Mock

import pytest

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle
from exactring.cluster.network.chunk_transfer import receive_request
from exactring.cluster.protocol import Member
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.pages import page_exchange, page_prefetch
from exactring.cluster.worker.pages.page_exchange import PageExchange, Peers
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.source import open_source
from exactring.job.spec import SyntheticSpec
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import parse_path
from exactring.transport.endpoint import Endpoint
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import assert_batches_equal
from tests.support.waiting import wait_until

pytestmark = requires_s3
LONG_DELAY_S = 600


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    directory = tmp_path_factory.mktemp("change")
    spec = SyntheticSpec(record_count=200_000, categorical_cardinalities=(50,))
    write_synthetic_loans(directory / "loans.parquet", spec)
    api.prepare(directory / "loans.parquet", directory / "dataset", label="default")
    (directory / "job.toml").write_text(
        'steps = 300\nglobal_batch_size = 4096\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
    )
    job = load_job_or_bundle(directory / "job.toml")[0]
    with S3Server(directory / "s3") as server:
        for path in (directory / "dataset").iterdir():
            server.write_object(f"dataset/{path.name}", path.read_bytes())
        yield server, job, open_source(job, directory / "dataset")


class Machines:
    def __init__(self, stack, job, source, directory):
        self._schedule, self._source, self._cancellation = Schedule(job), source, Cancellation()
        self.prefetchers, self._members = [], []
        for index in range(3):
            location, cache = parse_path(f"s3://{BUCKET}/dataset"), directory / str(index)
            prefetcher = PagePrefetcher(job, self._schedule, location, cache, None)
            endpoint = Endpoint(
                "127.0.0.1", 0, None, lambda c, p=prefetcher: p.serve_request(c, receive_request(c))
            )
            stack.callback(endpoint.close)
            self.prefetchers.append(prefetcher)
            self._members.append(Member(f"m{index}", "127.0.0.1", endpoint.port, 1, True))
        stack.callback(lambda: self._cancellation.cancel())

    def begin_generation(self, count, refill_delay_s=0.0):
        self._cancellation.cancel()
        self._cancellation = Cancellation()
        for rank, prefetcher in enumerate(self.prefetchers[:count]):
            peers = Peers(self._members[:count], rank, None, self._cancellation)
            prefetcher.begin_generation(peers, refill_delay_s)

    def read_slice(self, step, positions):
        cursor = self._schedule.find_cursor(step - 1)
        window = self.prefetchers[0].wait_for_slice(step, cursor, positions)
        samples = self._schedule.select_samples(step, cursor)
        indices = samples.get_indices(positions.start, positions.stop)
        assert_batches_equal(window.read_batch(indices), self._source.read_batch(indices))
        return window


@pytest.fixture
def machines(stored, monkeypatch, tmp_path):
    """Two of three machines have all shards, and the first has long windows up to step 100."""
    stored[0].configure_clients(monkeypatch)
    with ExitStack() as stack:
        machines = Machines(stack, *stored[1:], tmp_path)
        machines.begin_generation(2)
        cache = [machines.read_slice(step, range(256)) for step in range(1, 100)][-1].cache
        wait_until(lambda: len(list(tmp_path.glob("*/*.shard"))) == 2 * cache.shard_count)
        yield machines


@pytest.mark.parametrize("is_requested", [False, True])
def test_first_steps_of_a_shifted_slice_wait_for_one_short_window(machines, stored, is_requested):
    machines.begin_generation(2)
    positions = range(1000, 1256)
    if is_requested:
        cursor = Schedule(stored[1]).find_cursor(99)
        machines.prefetchers[0].request_slice(100, cursor, positions, is_own=True)
    steps = [machines.read_slice(step, positions).extent.steps for step in range(100, 104)]
    assert steps == [range(100, 103)] * 3 + [range(103, 115)]


def test_shards_of_a_joiner_are_found_without_asking_every_machine(machines, monkeypatch, tmp_path):
    monkeypatch.setattr(PageExchange, "locate_shards", locate_shards := Mock())
    machines.begin_generation(3, LONG_DELAY_S)
    machines.read_slice(100, range(1000, 3000))
    assert not locate_shards.called and not list(tmp_path.glob("2/*.shard"))


def test_further_generations_do_not_postpone_the_refill(machines, monkeypatch):
    monkeypatch.setattr(page_prefetch, "refill_cache", refill_cache := Mock())
    started_at_s = time.monotonic()
    machines.begin_generation(1, 1.0)
    machines.begin_generation(1, LONG_DELAY_S)
    wait_until(lambda: refill_cache.call_count == 2)
    assert time.monotonic() - started_at_s >= 1.0


def test_pages_of_a_lost_machine_come_from_the_store_after_one_search(
    machines, monkeypatch, tmp_path
):
    monkeypatch.setattr(page_exchange, "_LOCATION_LIFETIME_S", LONG_DELAY_S)
    monkeypatch.setattr(RemoteDataset, "estimate_cost_bytes", lambda *_: 0)
    calls, locate_shards = [], PageExchange.locate_shards
    monkeypatch.setattr(
        PageExchange, "locate_shards", lambda x: calls.append(x) or locate_shards(x)
    )
    machines.begin_generation(1, LONG_DELAY_S)
    min(tmp_path.glob("0/*.shard")).unlink()
    for step in range(100, 110):
        machines.read_slice(step, range(1000, 1256))
    assert len(calls) == 1


def test_threads_of_earlier_generations_end(machines):
    def list_threads():
        return {t for t in threading.enumerate() if t.name.startswith(("pages_", "windows_"))}

    other_threads = list_threads()
    gc.disable()
    try:
        for step in range(100, 110):
            machines.begin_generation(2, LONG_DELAY_S)
            machines.read_slice(step, range(300 * step % 3000, 300 * step % 3000 + 256))
        machines.begin_generation(2, LONG_DELAY_S)
        wait_until(lambda: not list_threads() - other_threads)
    finally:
        gc.enable()
