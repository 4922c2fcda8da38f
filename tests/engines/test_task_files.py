"""The files in which tasks exchange arrays."""

import os

import numpy as np

from exactring.engines.task_files import read_sections, write_task_file


def test_short_writes_are_continued(tmp_path, monkeypatch):
    def write_prefix(descriptor, buffers, offset):
        return os.pwrite(descriptor, b"".join(buffers)[:10], offset)

    monkeypatch.setattr(os, "pwritev", write_prefix)
    expected = [np.arange(13, dtype=np.uint8), np.empty(0), np.arange(12.0).reshape(3, 4)]
    with write_task_file(path := tmp_path / "task") as writer:
        writer.add_entries({"rows": expected})
    np.testing.assert_equal(list(next(read_sections([path], "rows"))), expected)
