"""A bitmap of 2 billion records has 250 MB, so its download can outlast every progress deadline."""

import hashlib
from types import SimpleNamespace

from exactring.cluster.client import CoordinatorClient
from exactring.cluster.protocol import Probation
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.engine import create_engine
from exactring.cluster.worker.leader.probation import run_probation
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.job.spec import Exclusion, RecordSet
from exactring.kernels.threads import ThreadPool
from exactring.storage import blob_store
from tests.support.jobs import build_job


def test_each_part_is_progress_and_no_disk_stall(tmp_path, monkeypatch):
    bitmap = bytes([1]) * 100
    records = RecordSet(count=100, bitmap_hash=hashlib.sha256(bitmap).hexdigest())
    job = build_job(record_count=800, exclusions=[Exclusion(start=0, stop=800, records=records)])
    settings = WorkerSettings(
        coordinator_urls=("http://127.0.0.1:1",), data_directory=tmp_path, machine="joiner"
    )
    resources = Resources(settings, None, None, ThreadPool(1))
    watchdog, progress_counts, stall_times_s = resources.watchdog, [], []

    def read_bitmap_part(_client, _bitmap_hash, part_index):
        progress_counts.append(watchdog.progress_count)
        stall_times_s.append(watchdog.measure_stall_s())
        return bitmap[30 * part_index :][:30]

    monkeypatch.setattr(blob_store, "PART_BYTES", 30)
    monkeypatch.setattr(CoordinatorClient, "read_blob_part", read_bitmap_part)
    plan = SimpleNamespace(job=job, dataset_path=None, step=0, last_step=1, failed_check_count=0)
    probation = Probation(plan, [0], 2)
    run_probation(
        resources,
        probation,
        [],
        RetainedTrainingState(),
        lambda plan, layout: create_engine(resources, plan, layout),
    )
    assert progress_counts == [0, 1, 2, 3]
    assert stall_times_s == [0, 0, 0, 0]
