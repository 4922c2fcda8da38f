"""Commands recognize a new mount, a backup, a `train` directory and a kernel cache by content."""

import os
import shutil
import subprocess
import sys

import pytest

from exactring import api
from tests.support.commands import run_command, run_json_command, start_command, write_job_file
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def trained_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trained")
    options = "--run-dir", directory / "run", "--backup", directory / "backup", "--threads", 1
    run_command("train", write_job_file(directory / "job.toml"), *options)
    api.export(directory / "run", directory / "bundle")
    return directory


def test_replay_accepts_a_new_file_system(trained_directory, tmp_path):
    (tmp_path / "lost+found").mkdir()
    assert api.replay(trained_directory / "bundle", tmp_path).verdict == "complete"


def test_backup_without_its_marker_is_exported_and_resumed(trained_directory, tmp_path):
    backup = shutil.copytree(trained_directory / "backup", tmp_path / "backup")
    (backup / "backup.json").unlink()
    expected = run_json_command("status", trained_directory / "run")["chain_hash"]
    assert api.export(backup, tmp_path / "bundle").chain_hash == expected
    status = run_json_command("train", backup, "--run-dir", tmp_path / "run")
    assert status["chain_hash"] == expected


def test_worker_refuses_the_directory_of_train(trained_directory, tmp_path):
    run = shutil.copytree(trained_directory / "run", tmp_path / "run")
    url = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    with start_command("worker", "--coordinator", url, "--data-dir", run) as worker:
        wait_until(lambda: worker.poll() or (run / "history").exists())
        assert (worker.poll(), (run / "history").exists()) == (2, False)


def test_compile_replaces_a_deleted_kernel(tmp_path):
    (tmp_path / "one_kernel.py").write_text(
        "from exactring.kernels.jit import compile_kernel\n"
        "@compile_kernel('i8(i8)')\n"
        "def add_one(value):\n"
        "    return value + 1\n"
    )
    program = (
        "from exactring.cli.main import main\n"
        "from exactring.cluster.launch import kernel_cache\n"
        "fill = kernel_cache.fill_kernel_cache\n"
        "kernel_cache.fill_kernel_cache = lambda _, **options: fill(['one_kernel'], **options)\n"
        "main()"
    )
    paths = os.pathsep.join([str(tmp_path), *sys.path])
    variables = os.environ | {"EXACTRING_CACHE_DIR": str(tmp_path / "cache"), "PYTHONPATH": paths}
    for _ in range(2):
        subprocess.check_call([sys.executable, "-c", program, "compile"], env=variables)
        kernel_paths = list(tmp_path.glob("cache/one_kernel-*/*.kernel"))
        assert len(kernel_paths) == 1
        kernel_paths[0].unlink()
