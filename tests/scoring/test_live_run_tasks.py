"""A machine of a Dask cluster may load the model of a live run many saves after the start."""

import time
from collections import namedtuple
from types import SimpleNamespace

import pytest

from exactring import api
from exactring.cluster.client import FAILOVER_TIMEOUT_S, UnavailableError
from exactring.cluster.control.copies.pinned_saves import PinnedSaves
from exactring.saved_state.save_pin import pin_save
from exactring.scoring.loaded_model import RemoteModel
from tests.support.commands import start_command, wait_for_status
from tests.support.scoring import JOB, build_rows

SimpleSave = namedtuple("SimpleSave", "step")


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


def test_reader_waits_until_the_pins_of_earlier_readers_expire(monkeypatch):
    """The client gives up after FAILOVER_TIMEOUT_S, a quarter of a pin's duration."""
    clock = SimpleNamespace(now_s=0.0, pins=PinnedSaves(None, 0.0))
    for step in 1, 2:
        clock.pins.pin_save(SimpleSave(step), step, 0.0)

    def request_pin(min_step):
        if step := clock.pins.pin_save(SimpleSave(3), min_step, clock.now_s):
            return step
        clock.now_s += FAILOVER_TIMEOUT_S
        raise UnavailableError("other readers may hold two")

    monkeypatch.setattr(time, "monotonic", lambda: clock.now_s)
    with pin_save(SimpleNamespace(pin_save=request_pin), 3) as step:
        assert step == 3
