"""An output has the modes of the command's EXACTRING_UMASK, whatever that of the workers is."""

import pyarrow.parquet as pq
import pytest

from exactring import api
from tests.support.audit.rebuild import build_bundle
from tests.support.dask_clusters import DaskCluster
from tests.support.scoring import JOB, build_rows


@pytest.mark.slow
def test_files_of_workers_get_the_mode_of_the_command(tmp_path, monkeypatch):
    pq.write_table(build_rows(0, 900), path := tmp_path / "loans.parquet")
    bundle = build_bundle(tmp_path, path, JOB, keys=["id"])
    options = api.PrepareOptions(label="default", keys=["id"])
    with DaskCluster(tmp_path / "dask", 1, {"EXACTRING_UMASK": "077"}) as cluster:
        monkeypatch.setenv("EXACTRING_UMASK", "027")
        api.prepare(path, dataset := tmp_path / "shared", label=options, scheduler=cluster.address)
        scores = tmp_path / "scores.parquet"
        api.write_predictions(bundle, path, scores, scheduler=cluster.address)
    modes = {path.stat().st_mode for path in (*dataset.iterdir(), *scores.iterdir())}
    assert modes == {(dataset / "manifest.json").stat().st_mode}
