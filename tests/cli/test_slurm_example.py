"""examples/train.sbatch, with a mock of srun that starts two tasks on this host."""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from exactring.saved_state.checksums import write_checksums
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    run_command,
    run_json_command,
    wait_for_progress,
    write_job_file,
)
from tests.support.ports import find_free_ports

pytestmark = pytest.mark.slow
SCRIPT = Path(__file__).parents[2] / "examples" / "train.sbatch"
TWO_TASKS = """
while [[ $1 == --* ]]; do shift; done
for index in 0 1; do SLURM_PROCID=$index "$@" & done
trap 'kill -KILL $(jobs -p); wait' TERM
wait
"""


@contextmanager
def submit_job(directory, steps, srun_script=TWO_TASKS, **variables):
    for name, script in (
        ("srun", srun_script),
        ("exactring", f'exec {sys.executable} -m exactring "$@"'),
    ):
        (directory / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (directory / name).chmod(0o700)
    environment = (
        os.environ
        | variables
        | {
            "PATH": f"{directory}:{os.environ['PATH']}",
            "PORT": str(find_free_ports(1)[0]),
            "LISTEN_HOST": "127.0.0.1",
            "POLL_INTERVAL_S": "0.2",
            "SLURMD_NODENAME": "127.0.0.1",
            "SLURM_JOB_ID": "7",
            "SLURM_NTASKS": "2",
            "SLURM_CPUS_PER_TASK": "1",
        }
    )
    command = ["bash", SCRIPT, write_job_file(directory / "job.toml", steps), directory]
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_a_stopped_job_exports_nothing(tmp_path):
    with submit_job(tmp_path, ENDLESS_STEP_COUNT) as process:
        wait_for_progress(tmp_path / "coordinator")
        run_command("stop", tmp_path / "coordinator")
        assert process.wait(COMMAND_TIMEOUT_S) == 0
    assert not (tmp_path / "bundle").exists()


def test_a_stale_bundle_is_renamed_and_a_current_one_is_kept(tmp_path):
    job = write_job_file(tmp_path / "job.toml", 12)
    run_command("train", job, "--run-dir", tmp_path / "partial", "--until-step", 5)
    run_command("export", tmp_path / "partial", "--output", tmp_path / "bundle")
    results = []
    for _ in range(2):
        with submit_job(tmp_path, 12) as process:
            assert process.wait(COMMAND_TIMEOUT_S) == 0
        results.append(run_json_command("verify", tmp_path / "bundle"))
    assert results[0] == results[1]
    assert results[0]["step"] == 12
    assert run_json_command("verify", tmp_path / "bundle.before-7")["step"] == 5


@pytest.mark.parametrize(
    ("srun_script", "cause"), [("exit 1", "all workers have exited"), ("exec sleep 900", "no step")]
)
def test_the_allocation_ends_without_workers(tmp_path, capfd, srun_script, cause):
    with submit_job(tmp_path, 12, srun_script, IDLE_TIMEOUT_S="3") as process:
        assert process.wait(COMMAND_TIMEOUT_S) == 1
    assert cause in capfd.readouterr().err


def test_slurm_script_has_the_exit_code_of_a_refused_job(tmp_path):
    with submit_job(tmp_path, 0, "exec sleep 900") as process:
        assert process.wait(COMMAND_TIMEOUT_S) == 2


def test_a_bundle_with_the_same_chain_and_other_content_is_replaced(tmp_path):
    job, bundle = write_job_file(tmp_path / "job.toml", 12), tmp_path / "bundle"
    run_command("train", job, "--run-dir", tmp_path / "earlier")
    run_command("export", tmp_path / "earlier", "--output", bundle)
    (bundle / "lineage.json").write_text('{"exclusions": {"lifted_columns": ["id"]}}')
    write_checksums(bundle)
    expected = run_json_command("verify", bundle)
    with submit_job(tmp_path, 12) as process:
        assert process.wait(COMMAND_TIMEOUT_S) == 0
    assert not (bundle / "lineage.json").exists()
    assert run_json_command("verify", bundle)["chain_hash"] == expected["chain_hash"]
    assert run_json_command("verify", tmp_path / "bundle.before-7") == expected


def test_sigterm_during_the_export_leaves_only_the_bundle(tmp_path):
    hook = tmp_path / "hook.sh"  # bash reads it at its start
    hook.write_text('exactring() { [ "$1" != export ] || kill $$; command exactring "$@"; }')
    with submit_job(tmp_path, 12, BASH_ENV=str(hook)) as process:
        assert process.wait(COMMAND_TIMEOUT_S) == 0
    assert [path.name for path in tmp_path.glob("bundle*")] == ["bundle"]


def test_interrupted_credentials_are_written_again(tmp_path):
    (credentials := tmp_path / "credentials").mkdir()
    (credentials / ".ca.pem.partial").touch()
    with submit_job(tmp_path, 12) as process:
        assert process.wait(COMMAND_TIMEOUT_S) == 0
