"""A machine of a Dask cluster may load the model of a live run many saves after the start."""

import pytest

from exactring import api
from exactring.scoring.loaded_model import RemoteModel
from tests.support.commands import start_command, wait_for_status
from tests.support.scoring import JOB, build_rows


@pytest.mark.slow
def test_run_keeps_the_save_of_a_remote_model(tmp_path):
    api.prepare(
        build_rows(50, 900),
        tmp_path / "dataset",
        label=api.PrepareOptions(label="default", keys=["id"]),
    )
    (job := tmp_path / "job.toml").write_text(JOB.replace("steps = 20", "steps = 1000000"))
    options = "--run-dir", (run := tmp_path / "run"), "--workers", 1, "--save-interval", 1
    with start_command("train", job, *options):
        wait_for_status(run, lambda status: status.saved_step)
        with RemoteModel(str(run), None, None, None) as model:
            step = model.step
            for _ in range(4):
                step = wait_for_status(run, lambda x, last=step: x.saved_step > last).saved_step
            assert model.load_weights().weights_hash == model.weights_hash
