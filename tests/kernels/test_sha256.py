import hashlib
import os
import subprocess
import sys

import numpy as np
import pytest

from exactring.kernels.instruction_sets import has_features
from exactring.kernels.sha256 import hash_messages


@pytest.mark.parametrize("message_count", [0, 1, 15, 16, 17, 50])
def test_digests_equal_hashlib_for_every_padding_case(message_count):
    generator = np.random.default_rng(message_count)
    for size in [*range(131), 511, 512, 1000, 70_001]:
        data = generator.bytes(message_count * size)
        digests = np.zeros((message_count + 1, 32), np.uint8)
        hash_messages(np.frombuffer(data, np.uint8), size, digests[:-1])
        messages = (data[index * size : (index + 1) * size] for index in range(message_count))
        expected = b"".join(hashlib.sha256(message).digest() for message in messages)
        assert digests.tobytes() == expected + bytes(32)


@pytest.mark.parametrize(("features", "message_count"), [(["avx2"], 16), (["avx2", "sha"], 2)])
def test_processors_without_avx512_have_the_same_digests(features, message_count):
    if not has_features(*features):
        pytest.skip(f"needs {features}")
    script = (
        "from exactring.kernels.sha256_blocks import COMPRESSION\n"
        f"from {__name__} import test_digests_equal_hashlib_for_every_padding_case as check\n"
        f"assert COMPRESSION.message_count == {message_count}\n"
        "check(1), check(2), check(35)"
    )
    target = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+" + ",+".join(features)}
    environment = os.environ | target | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", script], env=environment, check=True)


def test_data_shorter_than_the_messages_is_refused():
    with pytest.raises(ValueError, match="message_size"):
        hash_messages(np.zeros(127, np.uint8), 64, np.zeros((2, 32), np.uint8))
