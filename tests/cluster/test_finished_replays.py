"""A replay of an unfinished run's bundle is finished at the bundle's step; a resumed run is not."""

import pytest

from exactring.cluster.replica import Replica
from exactring.cluster.settings import RunSettings
from tests.support.cluster.history_store import JOB, LEDGER, commit_entries


@pytest.mark.parametrize(
    ("replay_id", "bundle_step", "is_finished"), [("x", 2, True), ("x", 3, False), (None, 2, False)]
)
def test_only_a_replay_ends_with_its_bundle(tmp_path, replay_id, bundle_step, is_finished):
    store = Replica(tmp_path)
    store.open_for_writing()
    store.store_promise(1, "leader")
    settings_hash = RunSettings(job=JOB, replay_id=replay_id).hash_settings()
    fields = {"settings_hash": settings_hash, "resumed_step": bundle_step}
    assert commit_entries(store, 1, LEDGER[:3], **fields)
    store.mark_published((1, 1))
    assert store.read_published_record().step == 2
    assert bool(store.read_finished_job_hashes()) == is_finished
