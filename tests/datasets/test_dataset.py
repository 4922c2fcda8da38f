import hashlib
import json
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from exactring.data.encoding import encode_inputs
from exactring.datasets.dataset import DatasetSource
from exactring.errors import InputError
from tests.support.tables import assert_batches_equal, build_loan_columns


@pytest.fixture
def table(preparer, use_small_buffers):
    columns = build_loan_columns(601) | {"w": [index % 64 + 0.5 for index in range(601)]}
    table = pa.table(columns | {"dealer": [f"D{index // 2}" for index in range(601)]})
    preparer.prepare_inputs(table, weight="w")
    return table


def test_random_reads_from_threads_equal_the_sequential_read(preparer, table):
    expected = preparer.read_records()
    source = DatasetSource(preparer.output, preparer.result.dataset_hash)
    requests = [np.random.default_rng(size).integers(0, 601, size) for size in range(0, 3000, 100)]
    with ThreadPoolExecutor(4) as executor:
        for indices, batch in zip(requests, executor.map(source.read_batch, requests), strict=True):
            assert_batches_equal(batch, [array[indices] for array in expected])
    for index in (-1, 601):
        with pytest.raises(IndexError):
            source.read_batch(np.array([index]))


def test_files_follow_the_specification(preparer, table):
    record_bytes, page_record_count, depth = 4 + (1 + 2 + 1) + 1 + 2, 4, 6
    page_bytes = record_bytes * page_record_count
    content = (preparer.output / "records.bin").read_bytes()
    roots = (preparer.output / "index.bin").read_bytes()
    manifest = json.loads((preparer.output / "manifest.json").read_text())
    assert manifest["index_hash"] == hashlib.sha256(roots).hexdigest()
    batch = preparer.read_records()
    for index in range(601):
        number, row = divmod(index, page_record_count)
        page = content[number * (page_bytes + 32 * depth) :][: page_bytes + 32 * depth]
        node = hashlib.sha256(page[:page_bytes]).digest()
        for level in range(depth):
            sibling = page[page_bytes + 32 * level :][:32]
            node = hashlib.sha256(
                sibling + node if number >> level & 1 else node + sibling
            ).digest()
        assert node == roots[32 * (number >> depth) :][:32]
        values = [*batch.categories[index], batch.labels[index], batch.weights[index]]
        fields = [
            int(v).to_bytes(n, "little") for v, n in zip(values, [1, 2, 1, 1, 2], strict=True)
        ]
        expected = batch.levels[index].tobytes() + b"".join(fields)
        assert page[row * record_bytes :][:record_bytes] == expected


@pytest.mark.parametrize("name", ["records.bin", "index.bin", "manifest.json"])
def test_any_altered_byte_is_detected(preparer, table, name):
    path, generator = preparer.output / name, random.Random(1)
    original = path.read_bytes()
    used_size = min(len(original), 151 * (44 + 6 * 32))  # later pages are only padding
    for offset in generator.sample(range(used_size), 60):
        altered = bytearray(original)
        altered[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(altered)
        with pytest.raises(InputError, match=r"altered|differs"):
            preparer.read_records()


def test_changes_after_opening_are_detected(preparer, table):
    source = DatasetSource(preparer.output, preparer.result.dataset_hash)
    expected = source.read_batch(np.arange(8, 12))
    path, page_size = preparer.output / "records.bin", 44 + 6 * 32
    content = path.read_bytes()
    path.write_bytes(content[page_size : 2 * page_size] + content[page_size : 5 * page_size])
    with pytest.raises(InputError, match="records 0 to 3 do not match"):
        source.read_batch(np.array([9, 2]))
    with pytest.raises(InputError, match="records 600 to 603"):
        source.read_batch(np.array([600]))
    assert_batches_equal(source.read_batch(np.arange(8, 12)), expected)
    with pytest.raises(InputError, match="incomplete"):
        preparer.read_records()


def test_altered_vocabulary_is_detected(preparer, table):
    (preparer.output / "vocabulary-2.txt").write_text("B\nA\nX\n")
    with pytest.raises(InputError, match=r"vocabulary-2\.txt was altered"):
        next(encode_inputs(preparer.output, table, dataset_hash=None, with_labels=True))


@pytest.mark.parametrize(
    ("modules", "absent"),
    [
        ("exactring.datasets.source, exactring.numerics.sampling.schedule", {"pyarrow"}),
        ("exactring.compat.job_loading, exactring.cli.data_commands", {"pyarrow", "numba"}),
    ],
)
def test_modules_do_not_import_heavy_libraries(modules, absent):
    script = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert absent.isdisjoint(loaded)
