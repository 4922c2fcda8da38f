"""The unattended command is killed at each write of its ending, or loses a file, and is repeated.

It then gives the same bundle, backup and best step, or an error that names the cause.
"""

import itertools
import os
import shutil
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from exactring.audit.verify import verify_bundle
from exactring.cluster.run_reader import open_run
from exactring.saved_state.bundle import Bundle
from tests.support.backups import flip_bit
from tests.support.cli.job_edits import prepare_customers
from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, start_coordinator, start_machine

pytestmark = pytest.mark.slow

PARTITION_COUNT = 4  # of the writes and of the files, so that tests run side by side
JOB = (
    'seed = 1\nsteps = 2\nglobal_batch_size = 8\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'
)
# It kills the coordinator and its children before the nth fsync that follows a new name or result.
SITE_MODULE = """
import os, signal
fsync, directory, states = os.fsync, os.environ["TEST_DIRECTORY"], set()

def describe_state(path):
    if path.endswith("/run/events.jsonl"):
        with open(path, "rb") as file:
            content = file.read()
        return content.count(b'"event":"validation",'), content.count(b'"export_completed"')
    if path.startswith(f"{directory}/outputs") and ".tmp" not in path:
        return path, *sorted(name for name in os.listdir(path) if ".tmp" not in name)

def sync_or_kill(descriptor):
    path = os.readlink(f"/proc/self/fd/{descriptor}")
    state = describe_state(path) if os.path.isdir(path) or "/run/" in path else None
    if state and state not in states:
        states.add(state)
        with open(f"{directory}/writes", "ab", buffering=0) as file:
            file.write(b".")
            if file.tell() == int(os.environ["TEST_WRITE_NUMBER"]):
                os.killpg(0, signal.SIGKILL)
    fsync(descriptor)

os.fsync = sync_or_kill
"""


def describe_outputs(cluster):
    verification, backup = verify_bundle(cluster.bundle), open_run(cluster.backup).read_status()
    names = "saved_step", "chain_hash", "package_hash", "best_step", "best_log_loss"
    values = [getattr(Bundle(cluster.bundle).read_full_status(), name) for name in names]
    assert values == [getattr(backup, name) for name in names] and None not in values
    assert (backup.backup_step, backup.backup_error) == (2, None)
    assert not backup.pending_validation_steps
    return values, verification.checkpoint_steps, verification.model_sha256


def run_coordinator(cluster, environment=None):
    return subprocess.run(
        cluster.command,
        env=os.environ | (environment or {}),
        start_new_session=True,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )


@pytest.fixture
def cluster(tmp_path):
    """A job that has ended once. Its machines keep running."""
    prepare_customers(tmp_path, "dataset", 20)
    (job := tmp_path / "job.toml").write_text(JOB)
    outputs, run = tmp_path / "outputs", tmp_path / "run"
    options = "--output", outputs / "bundle", "--backup", outputs / "backup", "--exit-when-done"
    options += "--validate", tmp_path / "dataset.csv", "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, run, *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
        arguments = "coordinator", job, "--run-dir", run, "--listen", url.removeprefix("http://")
        yield SimpleNamespace(
            command=[*COMMAND, *map(str, (*arguments, *options))],
            outputs=outputs,
            bundle=outputs / "bundle",
            backup=outputs / "backup",
            event_log=run / "events.jsonl",
        )


@pytest.mark.parametrize("partition_index", range(PARTITION_COUNT))
def test_a_kill_at_any_write_is_completed_by_the_repetition(cluster, tmp_path, partition_index):
    expected = describe_outputs(cluster)
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(SITE_MODULE)
    python_path = os.pathsep.join(filter(None, (str(site), os.environ.get("PYTHONPATH"))))
    for write_number in itertools.count(1 + partition_index, PARTITION_COUNT):
        shutil.rmtree(cluster.outputs)
        for path in cluster.event_log, tmp_path / "writes":
            path.unlink(missing_ok=True)
        environment = {"TEST_DIRECTORY": str(tmp_path), "TEST_WRITE_NUMBER": str(write_number)}
        first = run_coordinator(cluster, environment | {"PYTHONPATH": python_path})
        assert first.returncode in (0, -9), first.stderr
        if first.returncode != 0:
            result = run_coordinator(cluster)
            assert result.returncode == 0, (write_number, result.stderr)
        assert describe_outputs(cluster) == expected, write_number
        if first.returncode == 0:
            break
    assert write_number > 20


@pytest.mark.parametrize("partition_index", range(PARTITION_COUNT))
def test_a_damaged_or_lost_file_is_replaced_or_named(cluster, tmp_path, partition_index):
    expected, intact = (
        describe_outputs(cluster),
        shutil.copytree(cluster.outputs, tmp_path / "copy"),
    )
    names = sorted(path.relative_to(intact) for path in intact.rglob("*") if path.is_file())
    damages = list(itertools.product(names, ("flip", "delete")))
    for name, damage in damages[partition_index::PARTITION_COUNT]:
        shutil.rmtree(cluster.outputs)
        path = shutil.copytree(intact, cluster.outputs) / name
        flip_bit(path, path.stat().st_size // 2) if damage == "flip" else path.unlink()
        result = run_coordinator(cluster)
        if path.is_relative_to(cluster.bundle):  # a bundle is never replaced
            assert result.returncode == 2, (name, damage, result.stderr)
            assert str(cluster.bundle) in result.stderr and "Traceback" not in result.stderr
        else:
            assert result.returncode == 0, (name, damage, result.stderr)
            assert describe_outputs(cluster) == expected, (name, damage)
