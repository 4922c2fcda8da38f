"""Commands whose standard output, log, kernel cache or parent directory cannot be written."""

import os
import resource
import subprocess
import sys

from tests.support.commands import COMMAND, run_command, write_job_file


def test_cut_ledger_is_an_error_without_buffering(tmp_path):
    run_command("train", write_job_file(tmp_path / "job.toml"), "--run-dir", tmp_path / "run")
    with (tmp_path / "ledger.jsonl").open("wb") as file:
        result = subprocess.run(
            [*COMMAND, "ledger", tmp_path / "run"],
            stdout=file,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000)),
        )
    assert result.returncode != 0
    assert b"File too large" in result.stderr and b"Traceback" not in result.stderr


def test_child_starts_while_the_log_cannot_be_written(tmp_path):
    program = """
import os, sys
from exactring.cluster.processes import Child, ProcessGroup

sys.stderr = open("/dev/full", "w")
sys.stderr.write("a buffered line")
group = ProcessGroup([Child("child", lambda: 7)])
group.start_due_children()
os._exit(group.wait_for_exits(60)[0][1] if group.children[0].pid else 1)
"""
    assert subprocess.run([sys.executable, "-c", program]).returncode == 7


def test_cache_that_stores_no_kernel_is_not_marked_as_filled(tmp_path):
    (tmp_path / "unstored.py").write_text(
        "from exactring.kernels.jit import compile_kernel\n"
        "from exactring.kernels.kernel_file import KernelFile\n"
        "KernelFile.save_overload = lambda *_: None  # as on a full disk\n"
        "@compile_kernel('i8(i8)')\n"
        "def add_one(value):\n"
        "    return value + 1\n"
    )
    program = (
        "from exactring.cluster.launch.kernel_cache import fill_kernel_cache\n"
        "print(fill_kernel_cache(['unstored']))"
    )
    paths = os.pathsep.join([str(tmp_path), *sys.path])
    variables = {"EXACTRING_CACHE_DIR": str(tmp_path / "cache"), "PYTHONPATH": paths}
    output = subprocess.check_output([sys.executable, "-c", program], env=os.environ | variables)
    assert output == b"False\n"
    assert list((tmp_path / "cache").glob("unstored-*/*.lock"))
    assert not list((tmp_path / "cache").glob("filled-*"))


def test_existing_directory_needs_no_access_to_its_parent(tmp_path):
    (tmp_path / "home/user").mkdir(parents=True)
    (tmp_path / "home").chmod(0o111)
    program = (
        "import pathlib, sys, exactring.system.files as f; "
        "f.create_directory(pathlib.Path(sys.argv[1]))"
    )
    without_override = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    command = [*without_override * (os.geteuid() == 0), sys.executable, "-c", program]
    exit_code = subprocess.run([*command, tmp_path / "home/user"]).returncode
    (tmp_path / "home").chmod(0o700)
    assert exit_code == 0
