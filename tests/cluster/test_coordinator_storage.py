"""A coordinator's stored values, its copy of the history, and the start of its terms."""

import asyncio
import threading
import time
from contextlib import asynccontextmanager, closing

import msgspec
import pytest
from msgspec.structs import force_setattr

from exactring.cluster import protocol
from exactring.cluster.control import events
from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.job_guard import JobGuard
from exactring.cluster.coordinator.leader_probe import LeaderProbe
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.store.election import EPOCH_KEY, RECORD_KEY, ControlStore
from exactring.storage import blob_store
from exactring.storage.blob_store import open_run_blobs
from exactring.storage.directories import history
from exactring.storage.directories.history import HistoryStore
from exactring.system.locks import DirectoryLock
from tests.support.cluster.coordinator_storage import JOB, MemoryBackend
from tests.support.cluster.damaged_histories import fail_reads
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

HISTORY = build_history(JOB, build_ledger(JOB)[:6], archive_steps=[2])
TIMEOUT_S = 20


@pytest.fixture
def backend():
    return MemoryBackend()


@pytest.fixture
def storage(tmp_path, backend):
    with closing(DirectoryLock(tmp_path)) as lock:
        storage = CoordinatorStorage(ControlStore(backend, "http://a"), lock)
        storage.store.poll()
        asyncio.run(storage.open_mirror())
        asyncio.run(storage.record_history(storage.store.term_id, HISTORY))
        asyncio.run(storage.record_epoch(storage.store.term_id, 17))
        yield storage
        asyncio.run(storage.close())


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_S):
        while not (result := condition()):
            await asyncio.sleep(0.01)
    return result


@asynccontextmanager
async def run_candidate(storage, directory, job=JOB):
    settings = CoordinatorSettings(
        run=RunSettings(job=job),
        run_directory=directory,
        host="",
        port=0,
        store_url="etcd://127.0.0.1:1/unused",
    )
    with closing(EventLog(directory)) as event_log:
        guard, probe = JobGuard(settings, storage, None), LeaderProbe(storage.store, None)
        candidate = Candidate(settings, storage, event_log, guard, probe, forwarder=None)
        task = asyncio.create_task(candidate.run())
        try:
            yield candidate
        finally:
            task.cancel()
            await asyncio.wait([task])


def test_no_flipped_bit_changes_a_stored_value(storage, backend):
    async def check_flips(key, read_value, expected):
        assert await read_value() == expected
        content = backend[key]
        for bit in range(8 * len(content)):
            backend[key] = (int.from_bytes(content) ^ 1 << bit).to_bytes(len(content))
            assert (await read_value() or expected) == expected

    asyncio.run(check_flips(RECORD_KEY, storage.read_stored_record, HISTORY.record))
    asyncio.run(check_flips(EPOCH_KEY, storage.read_epoch, 17))


def test_values_without_a_checksum_are_read(storage, backend):
    backend.update({RECORD_KEY: msgspec.json.encode(HISTORY.record), EPOCH_KEY: b"5"})
    assert asyncio.run(storage.read_stored_record()) == HISTORY.record
    assert asyncio.run(storage.read_epoch()) == 5


@pytest.mark.parametrize("pattern", ["ledger-*", "job-*", "state.json"])
def test_unreadable_history_is_replaced_by_the_next_record(storage, tmp_path, monkeypatch, pattern):
    fail_reads(monkeypatch, tmp_path, pattern)
    assert asyncio.run(storage.open_mirror()) is None
    assert not list(tmp_path.glob("history.damaged-*"))
    asyncio.run(storage.record_history(storage.store.term_id, HISTORY))
    assert asyncio.run(storage.open_mirror()) == HISTORY


def test_lease_is_renewed_while_the_history_is_read(storage, backend, tmp_path, monkeypatch):
    may_read, read_history = threading.Event(), HistoryStore.read_history

    def read_slowly(store, **options):
        may_read.wait(2 * TIMEOUT_S)
        return read_history(store, **options)

    async def start_term():
        term_id, write_count = storage.store.term_id, backend.write_count
        async with run_candidate(storage, tmp_path) as candidate:
            try:
                await wait_until(lambda: backend.write_count >= write_count + 3)
            finally:
                may_read.set()
            assert (await wait_until(lambda: candidate.driver)).term_id == term_id

    monkeypatch.setattr(HistoryStore, "read_history", read_slowly)
    asyncio.run(start_term())


def test_next_term_has_an_intact_job(storage, tmp_path):
    async def restart_term(job):
        async with run_candidate(storage, tmp_path, job) as candidate:
            driver = await wait_until(lambda: candidate.driver)
            force_setattr(job, "seed", job.seed ^ 1)
            driver.end_term("the job is damaged")
            return (await wait_until(lambda: candidate.driver)).get_status(False)

    assert asyncio.run(restart_term(msgspec.structs.replace(JOB))).state == "starting"


@pytest.mark.parametrize("content", [b"-5", b"9" * 25])
def test_epoch_outside_its_range_counts_as_lost(storage, backend, content):
    backend[EPOCH_KEY] = content
    assert asyncio.run(storage.read_epoch()) == 0


@pytest.mark.parametrize("entry_delay_s", [0, 0.5])
def test_slow_write_of_the_ledger_keeps_the_term(storage, tmp_path, monkeypatch, entry_delay_s):
    """The write progresses with each entry, well within the disk timeout of 3 s."""
    longer, encode_blocks = build_history(JOB, build_ledger(JOB)[:16]), history._encode_blocks

    def encode_slowly(entries):
        for entry in entries:
            time.sleep(entry_delay_s)
            yield from encode_blocks([entry])

    async def record_history():
        async with run_candidate(storage, tmp_path) as candidate:
            driver, dispatched = await wait_until(lambda: candidate.driver), []
            driver._failure_timeout_s, driver.dispatch = 0.5, dispatched.append
            driver._perform_action(events.Record(longer), {})
            await wait_until(lambda: driver.write_problem or events.Recorded() in dispatched)
            return driver.write_problem

    monkeypatch.setattr(history, "_encode_blocks", encode_slowly)
    assert asyncio.run(record_history()) is None


def test_slow_check_of_a_long_list_keeps_the_term(storage, tmp_path, monkeypatch):
    """Each of its 12 parts takes 0.5 s, and the disk timeout is 3 s."""
    read_parts, directory = blob_store.read_parts, open_run_blobs(tmp_path).directory
    blob_hash = blob_store.BlobStore(directory).add_blob(bytes(11 * blob_store.PART_BYTES))

    def read_slowly(*arguments):
        for part in read_parts(*arguments):
            time.sleep(0.5)
            yield part

    async def load_blobs():
        async with run_candidate(storage, tmp_path) as candidate:
            driver, dispatched = await wait_until(lambda: candidate.driver), []
            driver._failure_timeout_s, driver.dispatch = 0.5, dispatched.append
            driver._perform_action(events.LoadBlobs((blob_hash,), (), None, False), {})
            loaded = events.BlobsLoaded(frozenset([blob_hash]), {})
            await wait_until(lambda: driver.write_problem or loaded in dispatched)
            return driver.write_problem

    monkeypatch.setattr(blob_store, "read_parts", read_slowly)
    assert asyncio.run(load_blobs()) is None


def test_reads_of_a_blob_do_not_hide_a_stuck_write(storage, tmp_path, monkeypatch):
    may_write, directory = threading.Event(), open_run_blobs(tmp_path).directory
    blob_hash = blob_store.BlobStore(directory).add_blob(b"content")

    async def record_history():
        async with run_candidate(storage, tmp_path) as candidate:
            driver, deadline_s = await wait_until(lambda: candidate.driver), time.monotonic() + 10
            monkeypatch.setattr(HistoryStore, "store_published", lambda *_: may_write.wait())
            driver._failure_timeout_s = 0.2
            driver._perform_action(events.Record(HISTORY), {})
            while not driver.write_problem and time.monotonic() < deadline_s:
                candidate.blobs.store._verified.clear()
                await asyncio.to_thread(candidate.blobs.read_blob, blob_hash)  # as a backup does
            may_write.set()
            return driver.write_problem

    assert "TimeoutError" in (asyncio.run(record_history()) or "")


def test_a_closed_connection_awaits_no_publication(storage, tmp_path):
    async def measure_stall_s():
        async with run_candidate(storage, tmp_path) as candidate:
            driver = await wait_until(lambda: candidate.driver)
            # The leader closes a connection without a Hello, as it does that of a silent worker.
            driver._deliver(1, protocol.Heartbeat(0.0, activity="working", awaits_publication=True))
            driver._watchdog.add_interval(1.0, lacks_machines=False)
            return driver._watchdog.stall_s

    assert asyncio.run(measure_stall_s()) == 0
