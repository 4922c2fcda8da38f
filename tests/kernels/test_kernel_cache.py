"""Numba does not sync its cache, so a power loss can leave empty or zero-filled files."""

import os
import subprocess
import sys

import pytest

SCRIPT = """
from exactring.kernels.jit import compile_kernel

@compile_kernel("int64(int64)")
def triple_value(value):
    return 3 * value

print(triple_value(5), len(triple_value.stats.cache_hits))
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
    ("pattern", "damage"),
    [
        pytest.param("*.kernel", lambda _: b"", marks=pytest.mark.slow),
        ("*.kernel", zero_object_code),
    ],
)
def test_a_damaged_entry_is_compiled_again(tmp_path, pattern, damage):
    assert run_kernel(tmp_path) == (15, 0)
    (path,) = tmp_path.rglob(pattern)
    path.write_bytes(damage(path.read_bytes()))
    assert run_kernel(tmp_path) == (15, 0)
    assert run_kernel(tmp_path) == (15, 1)


@pytest.mark.slow
def test_an_unwritable_cache_is_not_used(tmp_path):
    run_kernel(tmp_path)
    (lock_path,) = tmp_path.rglob("*.lock")
    lock_path.unlink()
    lock_path.mkdir()  # permissions would not stop the root user
    assert run_kernel(tmp_path) == (15, 0)
