"""The comparison of the page cache's copy of the program with the disk's."""

import fcntl
import os

import msgspec._core
import pytest

from exactring.cluster.launch.file_check import compare_files_with_disk
from exactring.errors import ExactringError
from exactring.numerics.optimizers import coefficients


def test_intact_files_are_accepted():
    compare_files_with_disk()


@pytest.mark.parametrize("module", [coefficients, msgspec._core], ids=["module", "library"])
def test_a_file_whose_cached_copy_differs_is_named(monkeypatch, module):
    paths = filter(None, (module.__spec__.cached, module.__file__))
    path = os.path.realpath(next(filter(os.path.exists, paths)))
    try:
        os.close(os.open(path, os.O_RDONLY | os.O_DIRECT))
    except OSError:
        pytest.skip("the installation's file system has no direct reads")
    pread = os.pread

    def read_flipped_bit(descriptor, byte_count, offset):
        content = bytearray(pread(descriptor, byte_count, offset))
        is_cached = not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT
        content[0] ^= is_cached and os.readlink(f"/proc/self/fd/{descriptor}") == path
        return bytes(content)

    monkeypatch.setattr(os, "pread", read_flipped_bit)
    with pytest.raises(ExactringError, match=os.path.basename(path)):
        compare_files_with_disk()
