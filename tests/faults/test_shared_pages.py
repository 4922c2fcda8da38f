"""A flipped bit in the parent of all machines of `train` must not publish a wrong hash."""

import subprocess

import pytest

from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, run_json_command, write_job_file

pytestmark = pytest.mark.slow

# It flips a bit of an integer in the launcher, after that has forked fork_count processes.
SITE_CUSTOMIZE = """
import ctypes, itertools, os, sys

def flip_bit_once(counter=itertools.count()):
    if next(counter) == {fork_count}:
        from exactring.numerics.optimizers import coefficients
        address = id(coefficients._GOLDEN_RATIO) + int.__basicsize__ + 3
        ctypes.c_uint8.from_address(address).value ^= 4

if "exactring.cluster.launch.launcher_process" in sys.orig_argv:
    flip_bit_once()
    os.register_at_fork(after_in_parent=flip_bit_once)
"""
IS_SHARED_FROM_START = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no process has an intact copy to compare with"
)


@pytest.mark.parametrize(
    "fork_count",
    [
        pytest.param(3, id="after-start"),
        pytest.param(0, id="at-import", marks=IS_SHARED_FROM_START),
    ],
)
def test_flipped_constant_of_the_launcher_publishes_no_wrong_hash(
    tmp_path, monkeypatch, fork_count
):
    arguments = "train", write_job_file(tmp_path / "job.toml", steps=200), "--run-dir"
    expected = run_json_command(*arguments, tmp_path / "clean")["chain_hash"]
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZE.format(fork_count=fork_count))
    (tmp_path / "step.before_commit").write_text("kill 5")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        patch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
        subprocess.run([*COMMAND, *arguments, tmp_path / "run"], timeout=COMMAND_TIMEOUT_S)
    assert (tmp_path / "step.before_commit.fired").exists()
    assert run_json_command(*arguments, tmp_path / "run")["chain_hash"] == expected
