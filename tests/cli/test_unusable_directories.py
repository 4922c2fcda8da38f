"""A full TMPDIR and a foreign kernel cache block nothing, and a disk fault is no usage error."""

import errno
import os
import subprocess
import sys
import tempfile
from functools import partial

import pytest

from exactring import api
from exactring.cli.main import main
from exactring.datasets import manifest
from exactring.errors import InputError
from exactring.system import locks
from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, run_command, write_job_file


def test_train_needs_no_space_in_the_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "TemporaryFile", partial(open, "/dev/full", "wb"))
    assert api.train(write_job_file(tmp_path / "job.toml"), tmp_path / "run").saved_step == 12


@pytest.mark.parametrize(
    ("number", "exit_code"),
    [(errno.EROFS, 1), (errno.ENOSPC, 1), (errno.EIO, 1), (errno.EACCES, 2), (errno.ENOTDIR, 2)],
)
@pytest.mark.parametrize("options", [("coordinator", "--listen", "127.0.0.1:0"), ("train",)])
def test_a_disk_fault_at_a_coordinators_start_is_no_usage_error(
    tmp_path, number, exit_code, options
):
    job = write_job_file(tmp_path / "job.toml")
    command = [sys.executable, "-m", "tests.cli.test_unusable_directories", str(number)]
    command += [*options, job, "--run-dir", tmp_path / "run"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    assert os.strerror(number) in result.stderr
    assert (result.returncode, "Traceback" in result.stderr) == (exit_code, False)


@pytest.mark.parametrize(
    ("number", "exit_code"), [(errno.EIO, 1), (errno.ESTALE, 1), (errno.ENOENT, 2)]
)
def test_an_outage_of_the_dataset_at_a_coordinators_start_is_no_usage_error(
    tmp_path, number, exit_code
):
    (tmp_path / "dataset").mkdir()
    (job := tmp_path / "job.toml").write_text(
        'seed = 1\nsteps = 5\nglobal_batch_size = 8\n[data]\npath = "dataset"\n'
        "[model]\nhidden_sizes = [8]\n"
    )
    command = [sys.executable, "-m", "tests.cli.test_unusable_directories", str(number)]
    command += ["coordinator", job, "--run-dir", tmp_path / "run", "--listen", "127.0.0.1:0"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    assert os.strerror(number) in result.stderr and str(tmp_path / "dataset") in result.stderr
    assert (result.returncode, "Traceback" in result.stderr) == (exit_code, False)


@pytest.mark.skipif(sys.version_info >= (3, 13), reason="Path.resolve accepts a loop")
@pytest.mark.parametrize(
    "option",
    [
        "--run-dir",
        pytest.param(
            "--backup",
            marks=pytest.mark.xfail(strict=True, raises=RuntimeError, reason="it is not caught"),
        ),
    ],
)
def test_a_loop_of_symbolic_links_is_a_usage_error(tmp_path, option):
    (loop := tmp_path / "loop").symlink_to(loop)
    run, backup = (loop, None) if option == "--run-dir" else (tmp_path / "run", loop)
    options = api.RunOptions(backup_path=backup)
    with pytest.raises(InputError, match=f"{option}.*loop"):
        api.train(write_job_file(tmp_path / "job.toml"), run, options=options)


@pytest.mark.slow
def test_kernels_compile_without_access_to_their_cache(tmp_path, monkeypatch):
    arguments = "samples", write_job_file(tmp_path / "job.toml"), "--step", "1"
    expected = run_command(*arguments).stdout
    (tmp_path / "cache").mkdir(mode=0)
    monkeypatch.setenv("EXACTRING_CACHE_DIR", str(tmp_path / "cache"))
    # Without its capabilities, root is subject to the mode too.
    command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.geteuid() == 0)
    command += [*COMMAND, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    assert (result.returncode, result.stdout) == (0, expected), result.stderr


def raise_os_error(number, *_):
    raise OSError(number, os.strerror(number))


if __name__ == "__main__":  # the command line, with a disk on which locks and manifests fail
    locks.open_output = manifest.read_regular_file = partial(raise_os_error, int(sys.argv.pop(1)))
    main()
