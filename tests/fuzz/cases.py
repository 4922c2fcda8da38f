"""Seeded cases, and mutations of bytes and of decoded documents."""

import contextlib
import copy
import json
import signal
from collections import Counter
from random import Random

import msgspec

HANG_TIMEOUT_S = 120
NESTING_DEPTH = 100_000
INTEGERS = [0, 1, 2, -1, 63, 255, 256, 65_536, 2**31 - 1, 2**31, 2**40, 2**62, 2**63 - 1, 2**64 - 1]
TEXTS = ["", "NaN", "sNaN", "1e999999999", "1e-999999999", "-1", "0", "../x", "\0", "é", "0" * 64]
FRAGMENTS = [
    b"\xff" * 8,
    bytes(8),
    b"\n",
    b"1e999",
    b"9" * 5000,
    b"\\ud800",
    b"\xdd\xff\xff\xff\xff",  # a MessagePack array of 2**32 - 1 items
]


class Fuzzer:
    def __init__(self, seed, scale):
        self._seed, self._scale = seed, scale

    def run_cases(self, quick_count, run_case):
        """Call run_case(random) repeatedly, and return the counts of its results."""
        results = Counter()
        for index in range(quick_count * self._scale):
            signal.alarm(HANG_TIMEOUT_S)
            try:
                results[run_case(Random(f"{self._seed}/{index}"))] += 1
            except BaseException as error:
                error.add_note(f"case {self._seed}/{index}")
                raise
            finally:
                signal.alarm(0)
        print(f"{results.total()} cases: {dict(results)}")
        return results


def mutate_bytes(random, content):
    """Return content with a few edits, which favour its first and last bytes."""
    result = bytearray(content)
    for _ in range(random.choice([1, 1, 1, 2, 5])):
        distance = random.randrange(1 + min(len(result), random.choice([16, 100, 1 << 30])))
        index = random.choice([distance, len(result) - distance])
        match random.randrange(8):
            case 0 | 1 | 2 if index < len(result):
                result[index] ^= 1 << random.randrange(8)
            case 3:
                del result[index : random.choice([index + 1, index + 9, None])]
            case 4:
                result[index:index] = random.choice(FRAGMENTS)
            case 5:
                result[index : index + 8] = random.choice(INTEGERS).to_bytes(9, signed=True)[:0:-1]
            case 6:
                result[index : index + 3] = random.randbytes(3)
            case _:
                result[index : index + 1] = random.randbytes(1)
    return bytes(result)


def mutate_json(random, content):
    """Return other JSON of nearly the same structure, or damaged or deeply nested JSON."""
    match random.randrange(10):
        case 0:
            return b'{"unknown":' + b"[" * NESTING_DEPTH
        case 1 | 2:
            return mutate_bytes(random, content)
    document = mutate_document(random, json.loads(content))
    return json.dumps(document, sort_keys=True, separators=(",", ":")).encode() + b"\n"


def mutate_msgpack(random, content):
    """Return other MessagePack of nearly the same structure, or damaged MessagePack."""
    if random.random() < 0.2:
        return mutate_bytes(random, content)
    return msgspec.msgpack.encode(mutate_document(random, msgspec.msgpack.decode(content)))


def mutate_document(random, document):
    """Return a copy of nested dictionaries and lists in which one value is replaced."""
    root = [copy.deepcopy(document)]
    container, key = root, 0
    while isinstance(value := container[key], dict | list) and value:
        if container is not root and random.random() < 0.15:
            break
        container = value
        key = random.choice(list(value) if isinstance(value, dict) else range(len(value)))
    container[key] = _draw_replacement(random, value)
    return root[0]


def _draw_replacement(random, value):
    if value is None or random.random() < 0.1:
        return random.choice([None, [], {}, [[5, 2]], [[0, 2**62]], 1.5, True, 0, "x"])
    match value:
        case bool():
            return not value
        case int():
            return random.choice([value + 1, value - 1, random.choice(INTEGERS)])
        case float():
            return random.choice([0.0, -1.0, 1e308, -1e308, 5e-324])
        case str():
            return random.choice(TEXTS)
        case bytes():
            return mutate_bytes(random, value)
        case list():
            extreme = random.choice(INTEGERS)
            return random.choice(
                [[], value[1:], value * 2, value[::-1], [*value, extreme], [*value, [extreme, 7]]]
            )
    return dict(list(value.items())[1:])


@contextlib.contextmanager
def restore_files(directory):
    """Undo the block's changes to the files below directory."""
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    try:
        yield
    finally:
        for path in list(directory.rglob("*")):
            if path.is_file() and path not in contents:
                path.unlink()
        for path, content in contents.items():
            path.write_bytes(content)
