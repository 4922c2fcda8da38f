"""A job with a local dataset and a warm start in an object store."""

import shutil

import pytest

from exactring import api
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.coordinator.job_inputs import store_job_inputs
from exactring.cluster.settings import RunOptions
from exactring.object_store import StoreUnavailableError
from exactring.storage.blob_store import open_run_blobs
from tests.support.audit.rebuild import JOB, build_bundle, build_rows
from tests.support.s3_server import BUCKET, S3Server, requires_s3


@requires_s3
def test_the_job_is_restored_in_an_outage_unless_its_dataset_changed(tmp_path, monkeypatch):
    bundle, job = build_bundle(tmp_path, build_rows(0), keys=["id"]), tmp_path / "job.toml"
    job.write_text(f'{JOB}model.warm_start = "s3://{BUCKET}/bundle"\n')

    def load_settings():
        return load_run_settings(job, RunOptions(), tmp_path / "child")

    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        for path in filter(lambda item: item.is_file(), bundle.rglob("*")):
            server.write_object(str(path.relative_to(tmp_path)), path.read_bytes())
        store_job_inputs(expected := load_settings(), open_run_blobs(tmp_path / "child"))
        assert not load_settings().is_restored
        server.inject_fault = lambda request: (503, "SlowDown")
        monkeypatch.setattr("exactring.object_store.operations._FIRST_BACKOFF_S", 0)
        assert load_settings().job == expected.job
        shutil.rmtree(tmp_path / "dataset")
        options = api.PrepareOptions(label="default", preprocessing=bundle)
        api.prepare(build_rows(1), tmp_path / "dataset", label=options)
        with pytest.raises(StoreUnavailableError):
            load_settings()
