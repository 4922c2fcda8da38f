import contextlib
import os
import subprocess
import sys

import numpy as np
import pytest

from exactring.job.arrays import SparseRows
from exactring.job.layout import Layout
from exactring.step.codec.checksums import checksum_bytes
from exactring.step.codec.packing import (
    add_packed,
    checksum_sums,
    compute_packed_limit,
    pack_values,
    unpack_values,
)
from exactring.step.rows.codec import RowCodec
from exactring.transport.errors import MalformedFrame
from tests.support.jobs import build_job

LAYOUT = Layout(build_job(categorical_cardinalities=(5, 9000, 3), embedding_size=16))
EMBEDDING_CHUNK_COUNT = LAYOUT.chunk_count - LAYOUT.dense_chunk_count
ALL_CHUNKS = np.ones(EMBEDDING_CHUNK_COUNT, np.bool_)


def draw_sums(generator, count, bit_count, density):
    sums = generator.integers(-(2**bit_count), 2**bit_count, count)
    return sums * (generator.random(count) < density)


def draw_rows(generator, count, dtype=np.int64):
    rows = np.unique(generator.integers(0, LAYOUT.embedding_row_starts[-1], count))
    return SparseRows(rows, draw_sums(generator, 16 * len(rows), 20, 0.8).astype(dtype))


def to_matrix(sparse):
    matrix = np.zeros((LAYOUT.embedding_row_starts[-1], 16), sparse.values.dtype)
    matrix[sparse.rows] = sparse.values.reshape(-1, 16)
    return matrix


def mutate(generator, payload):
    if generator.random() < 0.3:
        return np.resize(payload, generator.integers(0, len(payload) + 20))
    mutated = payload.copy()
    indices = generator.integers(0, min(len(payload), generator.choice([24, 10**6])), 2)
    mutated[indices] = generator.integers(0, 256, 2)
    return mutated


@pytest.mark.parametrize("dtype", [np.int64, np.uint8])
@pytest.mark.parametrize("count", [0, 1, 63, 64, 65, 1000])
def test_packing_is_lossless_at_every_width_and_density(count, dtype):
    generator = np.random.default_rng(count)
    for bit_count in range(64):
        for density in (0, 0.03, 0.5, 0.95, 1):
            values = draw_sums(generator, count, bit_count, density).astype(dtype)
            packed, unpacked = pack_values(values), np.ones_like(values)
            unpack_values(packed, unpacked)
            assert np.array_equal(unpacked, values)
            assert len(packed) <= compute_packed_limit(count, values.itemsize)


def test_extreme_values_survive():
    values = np.zeros(192, np.int64)
    values[63], values[64:128], values[128:] = -(2**63), 2**63 - 1, -(2**31)
    unpacked = np.empty_like(values)
    unpack_values(pack_values(values), unpacked)
    assert np.array_equal(unpacked, values)


def test_size_follows_width_and_density():
    generator = np.random.default_rng(0)
    for density, max_bits in ((1, 14.2), (0.25, 4.8), (0, 0.04)):
        assert len(pack_values(draw_sums(generator, 65_536, 13, density))) * 8 < max_bits * 65_536


@pytest.mark.parametrize("partial_count", [0, 1, 3])
def test_partials_and_their_checksums_add_up(partial_count):
    generator = np.random.default_rng(1)
    own, *partials = (draw_sums(generator, 777, 40, 0.7) for _ in range(1 + partial_count))
    sums, total = own.copy(), np.empty_like(own)
    checksum = checksum_sums(sums, 9)
    assert all(add_packed(sums, pack_values(partial)) for partial in partials)
    unpack_values(pack_values(sums), total)
    assert np.array_equal(total, own + sum(partials))
    assert np.array_equal(sums, total)
    assert (checksum + sum(checksum_sums(p, 9) for p in partials)) % 2**64 == checksum_sums(
        total, 9
    )


def test_checksums_depend_on_position_and_key():
    sums = [checksum_sums(row, key) for row in np.eye(300, dtype=np.int64) for key in (0, 1)]
    assert len(set(sums)) == len(sums)
    assert all(checksum % 2 for checksum in sums)  # so no change of one value cancels out
    checksums = [checksum_bytes(row, key) for row in np.eye(301, dtype=np.uint8) for key in (0, 1)]
    assert len(set(checksums)) == len(checksums)


@pytest.mark.parametrize("dtype", [np.int64, np.uint8])
def test_malformed_payloads_never_write_outside_the_values(dtype):
    generator, refusal_count = np.random.default_rng(2), 0
    for _ in range(3000):
        count = int(generator.integers(1, 400))
        values = draw_sums(generator, count, 20, generator.random()).astype(dtype)
        guarded = np.full(count + 256, 7, dtype)
        try:
            unpack_values(mutate(generator, pack_values(values)), guarded[128:-128])
        except MalformedFrame:
            refusal_count += 1
        assert (guarded[:128] == 7).all() and (guarded[-128:] == 7).all()
    assert refusal_count > 1000


@pytest.mark.parametrize("dtype", [np.int64, np.uint8])
def test_row_operations_equal_dense_ones(dtype):
    generator, codec = np.random.default_rng(3), RowCodec(LAYOUT)
    for count in (0, 1, 40, 20_000):
        parts = [draw_rows(generator, count, dtype) for _ in range(3)]
        total = codec.add(parts)
        assert np.array_equal(to_matrix(total), sum(map(to_matrix, parts)))
        assert (np.diff(total.rows) > 0).all()
        decoded = codec.decode(codec.encode(total), ALL_CHUNKS, dtype == np.uint8)
        assert np.array_equal(decoded.rows, total.rows)
        assert np.array_equal(decoded.values, total.values)
        mask = generator.random(EMBEDDING_CHUNK_COUNT) < 0.5
        row_mask = np.repeat(mask, np.diff(LAYOUT.embedding_chunk_row_starts))
        selected = codec.select(total, mask)
        assert np.array_equal(to_matrix(selected), to_matrix(total) * row_mask[:, None])
        checksum = codec.compute_checksum(selected) + codec.compute_checksum(
            codec.select(total, ~mask)
        )
        assert checksum % 2**64 == codec.compute_checksum(total)


def test_zero_rows_are_dropped():
    values = np.zeros(48, np.uint8)
    values[31] = 255
    kept = RowCodec(LAYOUT).drop_zero_rows(SparseRows(np.array([1, 6, 9]), values))
    assert kept.rows.tolist() == [6]
    assert np.array_equal(kept.values, values[16:32])


def test_rows_outside_the_frame_are_refused():
    codec = RowCodec(LAYOUT)
    with pytest.raises(MalformedFrame, match="outside the frame"):
        codec.decode(codec.encode(draw_rows(np.random.default_rng(4), 9)), ~ALL_CHUNKS, False)


def test_malformed_bundles_are_refused_or_well_formed():
    generator, codec = np.random.default_rng(5), RowCodec(LAYOUT)
    for _ in range(3000):
        payload = mutate(generator, codec.encode(draw_rows(generator, 30)))
        with contextlib.suppress(MalformedFrame):
            rows, values = codec.decode(payload, ALL_CHUNKS, False)
            assert (np.diff([-1, *rows, LAYOUT.embedding_row_starts[-1]]) > 0).all()
            assert len(values) == 16 * len(rows)


@pytest.mark.slow
def test_packing_without_vector_extensions_gives_the_same_bytes():
    script = (
        "import numpy as np, sys; from exactring.step.codec.packing import *;"
        "values = np.frombuffer(sys.stdin.buffer.read(), np.int64).copy();"
        "packed, result = pack_values(values), np.empty_like(values);"
        "unpack_values(packed, result); sys.stdout.buffer.write(bytes(packed) + bytes(result))"
    )
    values = draw_sums(np.random.default_rng(6), 5000, 17, np.linspace(0, 1, 5000))
    environment = {**os.environ, "NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
    output = subprocess.check_output(
        [sys.executable, "-c", script], input=values.tobytes(), env=environment
    )
    assert output == pack_values(values).tobytes() + values.tobytes()
