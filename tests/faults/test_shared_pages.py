"""A flipped bit in the memory that `train`'s machines share must not publish a wrong hash."""

import importlib.util
import os
import shutil
import subprocess

import pytest

from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, run_json_command, write_job_file

pytestmark = pytest.mark.slow

# It flips a bit of an integer in the launcher or in one of its fork servers, after that has forked
# fork_count processes. Without a marker, it does so in all of them.
SITE_CUSTOMIZE = """
import contextlib, ctypes, itertools, os, sys

def flip_bit_once(counter=itertools.count()):
    if next(counter) == {fork_count}:
        from exactring.numerics.optimizers import coefficients
        with contextlib.suppress(FileExistsError):
            os.mkdir({marker!r} or f"{{__file__}}.{{os.getpid()}}")
            address = id(coefficients._GOLDEN_RATIO) + int.__basicsize__ + 3
            ctypes.c_uint8.from_address(address).value ^= 4

if "exactring.cluster.launch.launcher_process" in sys.orig_argv:
    if {is_server} in (None, "--fork-server" in sys.orig_argv):
        flip_bit_once()
        os.register_at_fork(after_in_parent=flip_bit_once)
"""
# It flips a bit in the cached page of a loaded library's file, in step 5.
LIBRARY_SITE_CUSTOMIZE = """
import ctypes, sys

if "exactring.cluster.launch.launcher_process" in sys.orig_argv:
    library = ctypes.CDLL({path!r})
    from exactring.cluster.worker.step_loop import StepLoop
    run_step = StepLoop._run_step

    def flip_and_run_step(self, step):
        if step == 5:
            with open({path!r}, "r+b") as file:
                file.seek(9)  # the padding of the ELF header
                file.write(b"\\1")
        return run_step(self, step)

    StepLoop._run_step = flip_and_run_step
"""
IS_IN_THE_FILE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the host has no intact copy to compare with"
)


def train_with_patch(tmp_path, monkeypatch, arguments, code):
    (tmp_path / "sitecustomize.py").write_text(code)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        patch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
        command = [*COMMAND, *map(str, arguments), tmp_path / "run"]
        return subprocess.run(command, timeout=COMMAND_TIMEOUT_S, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("fork_count", "is_server", "worker_count"),
    [
        pytest.param(2, False, 1, id="after-start"),
        pytest.param(1, True, 1, id="after-start-of-a-fork-server"),
        pytest.param(0, False, 1, id="at-import"),
        pytest.param(0, True, 3, id="at-import-of-a-fork-server"),
        pytest.param(0, None, 1, id="in-the-installed-file", marks=IS_IN_THE_FILE),
    ],
)
def test_flipped_constant_of_the_launcher_publishes_no_wrong_hash(
    tmp_path, monkeypatch, fork_count, is_server, worker_count
):
    job = write_job_file(tmp_path / "job.toml", steps=200)
    arguments = "train", job, "--workers", worker_count, "--run-dir"
    expected = run_json_command(*arguments, tmp_path / "clean")["chain_hash"]
    marker = "" if is_server is None else str(tmp_path / "flipped")
    code = SITE_CUSTOMIZE.format(fork_count=fork_count, is_server=is_server, marker=marker)
    (tmp_path / "step.before_commit").write_text("kill 5")
    train_with_patch(tmp_path, monkeypatch, arguments, code)
    assert not marker or os.path.exists(marker)
    assert not fork_count or (tmp_path / "step.before_commit.fired").exists()
    assert run_json_command(*arguments, tmp_path / "run")["chain_hash"] == expected


def test_no_step_is_saved_after_a_flip_in_a_library(tmp_path, monkeypatch):
    path = shutil.copy(importlib.util.find_spec("msgspec._core").origin, tmp_path / "library.so")
    arguments = "train", write_job_file(tmp_path / "job.toml", steps=200), "--run-dir"
    code = LIBRARY_SITE_CUSTOMIZE.format(path=str(path))
    result = train_with_patch(tmp_path, monkeypatch, arguments, code)
    assert result.returncode == 1 and f"{path} has changed" in result.stderr
    assert (run_json_command("status", tmp_path / "run")["saved_step"] or 0) < 5
    assert run_json_command(*arguments, tmp_path / "run")["state"] == "finished"
