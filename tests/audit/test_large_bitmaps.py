"""A bitmap has one bit for each record, so it may exceed the size limit of other loaded blobs."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.coordinator.job_inputs import restore_run_settings, store_job_inputs
from exactring.cluster.settings import RunOptions
from exactring.storage import blob_store
from tests.support.audit.rebuild import JOB
from tests.support.bundles import train_and_export

BITMAP_BYTES = 20_000


@pytest.mark.slow
def test_backup_with_a_bitmap_above_max_loaded_bytes_resumes_and_restarts(tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.ingest.keys.selected_records.MAX_PACKED_RANGE_COUNT", 1)
    servicers = np.arange(8 * BITMAP_BYTES) % 4
    table = pa.table({"servicer": servicers, "x": servicers % 2, "default": servicers // 3})
    filters = [api.ColumnFilter(column="servicer", values=["0"])]
    options = api.PrepareOptions(label="default", keys=["servicer"], excluded_filters=filters)
    api.prepare(table, tmp_path / "dataset", label=options)
    (tmp_path / "job.toml").write_text(JOB)
    backup, coordinator_directory = tmp_path / "backup", tmp_path / "coordinator"
    bundle = train_and_export(tmp_path / "job.toml", tmp_path, backup_path=str(backup)).bundle
    (bitmap,) = bundle.glob("preprocessing/excluded-*.bin")
    monkeypatch.setattr(blob_store, "MAX_LOADED_BYTES", BITMAP_BYTES - 1)
    resumed = load_run_settings(backup, RunOptions(), tmp_path / "resumed")
    assert list(resumed.paths.bitmaps.values()) == [bitmap.read_bytes()]
    store_job_inputs(resumed, blob_store.open_run_blobs(coordinator_directory))
    restored = restore_run_settings(coordinator_directory, resumed.job_file_hash, RunOptions())
    assert restored.paths.bitmaps == resumed.paths.bitmaps
