"""With any --recompute-fraction, the steps up to an overflow are recomputed before it is stored."""

import json

import pytest

from tests.support.commands import list_events, run_command, write_job_file

OPTIMIZER = "[optimizer]\nlearning_rate = 1\nweight_decay = 0\nwarmup_steps = 0\n"


@pytest.mark.slow
def test_an_overflow_in_a_recomputed_step_confirms_the_earlier_steps_too(tmp_path, monkeypatch):
    job_path = write_job_file(tmp_path / "job.toml", 1000, extra=OPTIMIZER)
    options = "--workers", 2, "--threads", 1, "--save-interval", 1000, "--archive-interval", 1000
    run_command("train", job_path, "--run-dir", tmp_path / "first", *options, exit_code=3)
    overflow_step = len(run_command("ledger", tmp_path / "first").stdout.splitlines())
    assert overflow_step > 3
    (traces := tmp_path / "traces").mkdir()
    monkeypatch.setenv("EXACTRING_TRACE_DIR", str(traces))
    options += "--recompute-fraction", 1 / (overflow_step - 0.01)  # only that step
    run_command("train", job_path, "--run-dir", tmp_path / "run", *options, exit_code=3)
    check_counts = [
        sum(json.loads(x.rstrip(","))["name"] == "check" for x in lines if x.endswith("},"))
        for lines in (path.read_text().splitlines()[1:] for path in traces.iterdir())
    ]
    # The set-up of each generation has a span of that name too.
    generation_count = len(list_events(tmp_path / "run" / "coordinator", "generation_started"))
    assert max(check_counts) - generation_count >= overflow_step
