"""A request that waits for the history's lock behind the copy of a long ledger is not stuck."""

from types import SimpleNamespace

from exactring.cluster.protocol import CopyHistory
from exactring.cluster.replica import Replica
from exactring.cluster.worker import watchdog
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state import history_copy
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history


def test_storing_a_copied_ledger_counts_as_progress_of_the_disk(tmp_path, monkeypatch):
    source, target, job = Replica(tmp_path / "a"), Replica(tmp_path / "b"), build_job()
    for store in (source, target):
        store.open_for_writing()
    source.store_published(history := build_history(job, build_ledger(job)))
    target.store_promise(history.record.epoch, "leader")
    monkeypatch.setattr(history_copy, "_fetch_delta", lambda *_: source.read_delta(0, "", ()))
    monkeypatch.setattr(watchdog, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    resources = Resources(None, target, None, None)
    with resources.watchdog.watch_operation():
        clock.monotonic = lambda: 100.0
        request = CopyHistory(leader_id="leader", source=("127.0.0.1", 1))
        history_copy.copy_history(resources, request, lambda _: None)
        assert target.read_published_record() == history.record
        assert resources.watchdog.measure_stall_s() == 0
