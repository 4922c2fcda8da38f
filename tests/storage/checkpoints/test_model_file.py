import errno
import hashlib
import io
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from exactring.datasets.bundle_files import HashingReader
from exactring.errors import InputError
from exactring.job.layout import Layout
from exactring.storage.checkpoints.model_file import ModelFile
from tests.support.jobs import build_job
from tests.support.model_files import write_model_file


def write_random_model(directory, layout):
    generator = np.random.default_rng(1)
    tensors = [
        generator.integers(-(2**31), 2**31, (tensor.row_count, tensor.column_count), np.int32)
        for tensor in layout.tensors
    ]
    masters = [tensors[chunk.tensor_index][chunk.slices].ravel() for chunk in layout.chunks]
    write_model_file(directory, layout, masters)
    return tensors, masters


@pytest.mark.parametrize("hidden_sizes", [(1,), (300, 513), (70_000,), (1, 257, 1)])
def test_the_library_and_the_chunk_reader_return_the_written_values(tmp_path, hidden_sizes):
    layout = Layout(build_job(hidden_sizes=hidden_sizes))
    tensors, masters = write_random_model(tmp_path, layout)
    loaded = load_file(tmp_path / "model.safetensors")
    assert len(loaded) == len(tensors)
    for tensor, expected in zip(layout.tensors, tensors, strict=True):
        np.testing.assert_array_equal(loaded[tensor.name], expected)
    for chunk_index, expected in enumerate(masters):
        (actual,) = ModelFile(tmp_path, layout).read_chunks([chunk_index])
        np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("block_bytes", [1, 100_000, 1 << 30])
def test_a_stream_gives_all_chunks_and_the_file_hash(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr("exactring.datasets.bundle_files._BLOCK_BYTES", block_bytes)
    monkeypatch.setattr("exactring.system.hashing._BATCH_BYTES", block_bytes)
    layout = Layout(build_job(hidden_sizes=(300, 513)))
    _, masters = write_random_model(tmp_path, layout)
    with (path := tmp_path / "model.safetensors").open("rb") as file:
        stream = HashingReader(file, path.stat().st_size)
        chunks = ModelFile(tmp_path, layout, stream).read_chunks(range(layout.chunk_count))
        for actual, expected in zip(chunks, masters, strict=True):
            np.testing.assert_array_equal(actual, expected)
        assert stream.finish_hash() == hashlib.sha256(path.read_bytes()).hexdigest()


def test_a_model_with_other_shapes_is_refused(tmp_path):
    write_random_model(tmp_path, Layout(build_job(hidden_sizes=(8, 9))))
    with pytest.raises(InputError, match="tensor shapes"):
        ModelFile(tmp_path, Layout(build_job(hidden_sizes=(9, 8))))


def test_a_short_read_is_not_a_truncated_file(tmp_path, monkeypatch):
    class BadSectorFile(io.FileIO):
        def read(self, size):
            if self.tell() == stop_offset:
                raise OSError(errno.EIO, "Input/output error")
            return super().read(min(size, stop_offset - self.tell()))

    layout = Layout(build_job(hidden_sizes=(300,)))
    write_random_model(tmp_path, layout)
    model_file = ModelFile(tmp_path, layout)
    stop_offset = (tmp_path / "model.safetensors").stat().st_size - 4
    monkeypatch.setattr(Path, "open", lambda path, *_, **__: BadSectorFile(path))
    with pytest.raises((OSError, InputError), match="Input/output"):
        list(model_file.read_chunks([layout.chunk_count - 1]))
