"""A wrong ledger entry must not be published, even if its worker alone keeps the unsaved steps."""

import pytest

from tests.support.commands import run_json_command, write_job_file

pytestmark = pytest.mark.slow

# One machine builds the entry of step 5 with a wrong loss. The other is killed in step 8.
SITE_CUSTOMIZE = """
import os, signal, sys

if "exactring.cluster.launch.launcher_process" in sys.orig_argv:
    from exactring.cluster.worker import step_loop
    run_step, build_entry = step_loop.StepLoop._run_step, step_loop.build_step_entry

    def build_wrong_entry(job, previous, step, samples, summary, digest):
        summary = summary._replace(loss=summary.loss + 1)
        return build_entry(job, previous, step, samples, summary, digest)

    def is_first_time(name):
        path = os.path.join(os.path.dirname(__file__), name)
        return not os.path.exists(path) and not os.mkdir(path)

    def run_faulty_step(self, step):
        is_faulty = self._resources.settings.machine == {machine!r}
        is_wrong = is_faulty and step == 5 and is_first_time("flipped")
        step_loop.build_step_entry = build_wrong_entry if is_wrong else build_entry
        if not is_faulty and step == 8 and is_first_time("killed"):
            signal.raise_signal(signal.SIGKILL)
        return run_step(self, step)

    step_loop.StepLoop._run_step = run_faulty_step
"""


@pytest.mark.parametrize("machine", ["machine-0", "machine-1"])
def test_wrong_entry_of_the_only_survivor_is_not_published(tmp_path, monkeypatch, machine):
    job = write_job_file(tmp_path / "job.toml", steps=12)
    arguments = "train", job, "--workers", 2, "--threads", 1, "--save-interval", 60, "--run-dir"
    expected = run_json_command(*arguments, tmp_path / "clean")["chain_hash"]
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZE.format(machine=machine))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    status = run_json_command(*arguments, tmp_path / "run")
    assert (tmp_path / "flipped").exists() and (tmp_path / "killed").exists()
    assert status["chain_hash"] == expected
