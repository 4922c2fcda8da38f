"""The kernel cache survives damage, copying and a read-only file system."""

import os
import shutil
import subprocess
import sys

import pytest

from exactring.errors import InputError
from exactring.kernels.jit import find_cache_root
from tests.support.commands import run_command, write_job_file

SCRIPT = """
from exactring.kernels.jit import compile_kernel

@compile_kernel("int64(int64)")
def triple_value(value):
    return 3 * value

print(triple_value(5), len(triple_value.stats.cache_hits))
"""
COMPILER_TRACE = """
import pathlib, sys
from numba.core import event

def write_line(line):
    with pathlib.Path(__file__).with_name("trace").open("a") as file:
        print(line, file=file)

class Listener(event.Listener):
    def on_start(self, event):
        write_line(event.data["dispatcher"])

    def on_end(self, event):
        pass

event.register("numba:compile", Listener())
write_line("compiler process" if "kernel_cache" in " ".join(sys.orig_argv[1:3]) else "started")
"""


def run_kernel(directory):
    """Return the kernel's result and its count of cache hits, in a new process."""
    script = directory / "script.py"
    if not script.exists():
        script.write_text(SCRIPT)
    environment = os.environ | {"EXACTRING_CACHE_DIR": str(directory / "cache")}
    output = subprocess.check_output([sys.executable, script], env=environment, timeout=120)
    return tuple(map(int, output.split()))


def zero_object_code(content):
    start = content.index(b"\x7fELF") + 64
    return content[:start] + bytes(256) + content[start + 256 :]


@pytest.mark.parametrize(
    "damage", [pytest.param(lambda _: b"", marks=pytest.mark.slow), zero_object_code]
)
def test_a_damaged_entry_is_compiled_again(tmp_path, damage):
    assert run_kernel(tmp_path) == (15, 0)
    (path,) = tmp_path.rglob("*.kernel")
    path.write_bytes(damage(path.read_bytes()))
    assert run_kernel(tmp_path) == (15, 0)
    assert run_kernel(tmp_path) == (15, 1)


@pytest.mark.slow
def test_an_unwritable_cache_is_read_but_not_extended(tmp_path):
    run_kernel(tmp_path)
    (lock_path,) = tmp_path.rglob("*.lock")
    lock_path.unlink()
    lock_path.mkdir()  # permissions would not stop the root user
    assert run_kernel(tmp_path) == (15, 1)
    (path,) = tmp_path.rglob("*.kernel")
    path.unlink()
    path.mkdir()
    assert run_kernel(tmp_path) == (15, 0)


def test_a_copied_cache_serves_the_same_source_at_another_path_and_mtime(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    assert run_kernel(first) == (15, 0)
    shutil.copytree(first, second, copy_function=shutil.copyfile)
    shutil.rmtree(first)
    assert run_kernel(second) == (15, 1)
    (second / "script.py").write_text(SCRIPT.replace("3 *", "4 *"))
    assert run_kernel(second) == (20, 0)


@pytest.mark.slow
def test_a_module_that_moved_to_another_package_is_compiled_again(tmp_path):
    (tmp_path / "old").mkdir()
    (tmp_path / "old/kernel.py").write_text(SCRIPT)
    (tmp_path / "script.py").write_text("import old.kernel")
    assert run_kernel(tmp_path) == (15, 0)
    (tmp_path / "old").rename(tmp_path / "new")
    (tmp_path / "script.py").write_text("import new.kernel")
    assert run_kernel(tmp_path) == (15, 0)


@pytest.mark.slow
def test_another_processor_does_not_load_the_entry(tmp_path, monkeypatch):
    assert run_kernel(tmp_path) == (15, 0)
    monkeypatch.setenv("NUMBA_CPU_NAME", "generic")
    assert run_kernel(tmp_path) == (15, 0)


def test_after_compile_no_process_of_a_cluster_starts_a_compiler(tmp_path, monkeypatch):
    run_command("compile")
    (tmp_path / "sitecustomize.py").write_text(COMPILER_TRACE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    job = write_job_file(tmp_path / "job.toml")
    run_command("train", job, "--run-dir", tmp_path / "run", "--workers", 3, "--threads", 2)
    assert set((tmp_path / "trace").read_text().splitlines()) == {"started"}


def test_a_read_only_root_names_the_cache_variable(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.delenv("EXACTRING_CACHE_DIR", raising=False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "file"))
    with pytest.raises(InputError, match="EXACTRING_CACHE_DIR"):
        find_cache_root.__wrapped__()
