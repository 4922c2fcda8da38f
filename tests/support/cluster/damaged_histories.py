"""Helpers that cluster/test_damaged_histories.py shares with other tests."""

import errno
from pathlib import Path


def fail_reads(monkeypatch, directory, pattern):
    """Fail each read of the file that now matches pattern, but not of its replacement."""
    (damaged,), open_file = (directory / "history").glob(pattern), Path.open
    (link := directory / "damaged-inode").hardlink_to(damaged)

    def open_or_fail(path, mode="r", *arguments, **options):
        if mode == "rb" and path.exists() and path.samefile(link):
            raise OSError(errno.EIO, "Input/output error")
        return open_file(path, mode, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_or_fail)
