import numpy as np
import pytest

from exactring.step.codec.block_deltas import (
    BLOCK_BYTES,
    DeltaDecoder,
    DeltaEncoder,
    compute_delta_limit,
)


@pytest.mark.parametrize("byte_count", [8, 64, 72, 4096, 100_008])
def test_deltas_reproduce_each_version_and_carry_only_changed_blocks(byte_count):
    generator = np.random.default_rng(byte_count)
    content = generator.integers(0, 256, byte_count, np.uint8)
    encoder, decoder = DeltaEncoder(), DeltaDecoder(byte_count)
    expected_size = compute_delta_limit(byte_count)
    for change_count in (0, 1, 5, 100, 0):
        delta = encoder.encode_delta(content)
        decoder.apply_delta(memoryview(delta))
        assert len(delta) == expected_size
        assert decoder.is_intact() and np.array_equal(decoder.content, content)
        indices = np.unique(generator.integers(0, byte_count, change_count))
        content[indices] ^= 1
        expected_size = compute_delta_limit(len(set(indices // BLOCK_BYTES)) * BLOCK_BYTES)


def test_a_skipped_delta_is_noticed():
    content, encoder, decoder = np.zeros(256, np.uint8), DeltaEncoder(), DeltaDecoder(256)
    assert not decoder.is_intact()
    decoder.apply_delta(memoryview(encoder.encode_delta(content)))
    content[70] = 1
    encoder.encode_delta(content)
    decoder.apply_delta(memoryview(encoder.encode_delta(content)))
    assert not decoder.is_intact()


def test_malformed_deltas_are_refused():
    delta = DeltaEncoder().encode_delta(np.zeros(128, np.uint8))
    other_size = DeltaEncoder().encode_delta(np.zeros(64, np.uint8))
    for malformed in (b"", delta[:-1], delta[:-4] + b"\x02\0\0\0", other_size):
        with pytest.raises(ValueError, match=r"block index|not a delta"):
            DeltaDecoder(128).apply_delta(memoryview(malformed))
