"""The comparison of the page cache's copy of the program with the disk's."""

import fcntl
import gc
import importlib.util
import os
import py_compile
from unittest import mock

import msgspec._core
import pytest

import exactring
from exactring.cluster.launch import kernel_cache
from exactring.cluster.launch.file_check import compare_files_with_disk
from exactring.errors import ExactringError


def test_intact_files_are_accepted():
    compare_files_with_disk()


def flip_cached_bit(monkeypatch, path):
    try:
        os.close(os.open(path, os.O_RDONLY | os.O_DIRECT))
    except OSError:
        pytest.skip(f"the file system of {path} has no direct reads")
    pread, real_path = os.pread, os.path.realpath(path)

    def read_flipped_bit(descriptor, byte_count, offset):
        content = bytearray(pread(descriptor, byte_count, offset))
        is_cached = not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT
        content[0] ^= is_cached and os.readlink(f"/proc/self/fd/{descriptor}") == real_path
        return bytes(content)

    monkeypatch.setattr(os, "pread", read_flipped_bit)


@pytest.fixture
def source_path(tmp_path, monkeypatch):
    """A module of the package that this process has not loaded, with its bytecode."""
    (path := tmp_path / "unloaded.py").write_text("RATE = 16\n")
    py_compile.compile(path)
    monkeypatch.setattr(exactring, "__file__", str(tmp_path / "__init__.py"))
    return path


@pytest.mark.parametrize("kind", ["library", "source", "bytecode"])
def test_a_file_whose_cached_copy_differs_is_named(monkeypatch, source_path, kind):
    bytecode_path = importlib.util.cache_from_source(source_path)
    path = {"library": msgspec._core.__file__, "source": source_path, "bytecode": bytecode_path}
    flip_cached_bit(monkeypatch, path[kind])
    with pytest.raises(ExactringError, match=os.path.basename(path[kind])):
        compare_files_with_disk()
    assert os.path.exists(bytecode_path) == (kind != "source")


def test_no_kernel_is_compiled_while_a_cached_file_differs(monkeypatch, source_path):
    kernel = mock.Mock(is_cached=lambda: False)
    monkeypatch.setattr("exactring.kernels.jit.defer_compilation", lambda: [kernel])
    monkeypatch.setattr(kernel_cache, "GC_THRESHOLD", gc.get_threshold()[0])
    monkeypatch.setattr(kernel_cache, "_compile_unclaimed_kernels", lambda _: pytest.fail("ran"))
    flip_cached_bit(monkeypatch, source_path)
    assert not kernel_cache._compile_missing_kernels([])
