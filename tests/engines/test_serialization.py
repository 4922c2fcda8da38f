"""The results of tasks survive a checkpoint."""

import math

import msgspec
import numpy as np
import pyarrow as pa

from exactring.engines.serialization import EncodedValue, decode_value, encode_value


class Result(msgspec.Struct):
    contents: dict[str, bytes]
    counts: dict[int, float]
    arrays: tuple[np.ndarray, pa.Array]


def test_bytes_arrays_and_undecodable_names_are_restored():
    contents = {"\udcff.csv": b"\n\x00", "": b""}
    expected = Result(contents, {2**70: math.inf}, (np.eye(2, dtype=np.uint8), pa.array(["a"])))
    stored = msgspec.msgpack.encode(encode_value(expected))
    actual = decode_value(msgspec.msgpack.decode(stored, type=EncodedValue), Result)
    assert (actual.contents, actual.counts) == (expected.contents, expected.counts)
    assert [item.tolist() for item in actual.arrays] == [[[1, 0], [0, 1]], ["a"]]
