import contextlib
import errno
import json
import os
import random
import resource
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from exactring.storage.directories import mirrored_file
from exactring.storage.directories.mirrored_file import RESERVED_BYTE_COUNT, MirroredFile
from tests.support.backups import flip_bit
from tests.support.crashes import crash_at_operation


@pytest.fixture
def file(tmp_path):
    store_number(file := MirroredFile(tmp_path, "value"), 0)
    return file


def store_number(file, number, padding_size=0, is_durable=True):
    value = json.dumps([number, "x" * padding_size]).encode()
    file.update_value(lambda _: value, is_durable=is_durable)


def read_number(file):
    return json.loads(file.read_value())[0]


def has_equal_copies(file):
    return len({path.read_bytes().rstrip() for path in file.paths}) == 1


@pytest.mark.parametrize("seed", range(4))
def test_crashes_and_damage_lose_no_confirmed_value(file, seed):
    generator, confirmed, old_contents = random.Random(seed), 0, []
    for number in range(1, 150):
        is_durable = generator.random() < 0.7
        store = partial(store_number, file, number, generator.randrange(9000), is_durable)
        if not crash_at_operation(store, generator.randrange(4), generator):
            assert read_number(file) == number
            confirmed = number if is_durable else confirmed
            path = generator.choice(file.paths)
            old_contents.append(content := path.read_bytes())
            offset = generator.randrange(len(content.rstrip()))
            faults = [
                partial(flip_bit, path, offset),
                partial(os.truncate, path, offset),
                partial(path.write_bytes, generator.choice(old_contents)),  # a lost write
                path.unlink,
            ]
            if generator.random() < 0.5:
                generator.choice(faults)()
        assert confirmed <= read_number(file) <= number


@pytest.mark.parametrize("index", [0, 1])
def test_any_flipped_bit_is_detected_and_repaired(file, index):
    store_number(file, 1234)
    content = file.paths[index].read_bytes()
    for bit in range(8 * (len(content.rstrip()) + 1)):
        damaged = bytearray(content)
        damaged[bit // 8] ^= 1 << bit % 8
        with file.paths[index].open("r+b") as copy:
            copy.write(damaged)
        assert read_number(file) == 1234
    file.update_value(lambda value: value)
    assert has_equal_copies(file) and read_number(file) == 1234


def test_failed_read_is_no_damage(file, monkeypatch):
    def read_or_fail(path, read_bytes=Path.read_bytes):
        if path in failing_paths:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_or_fail)
    failing_paths = {file.paths[0]}
    assert read_number(file) == 0
    flip_bit(file.paths[1], 3)
    for operation in (file.read_value, partial(store_number, file, 1)):
        with pytest.raises(OSError, match="Input/output error"):
            operation()
    failing_paths.clear()
    assert read_number(file) == 0


@contextlib.contextmanager
def limit_file_size(byte_count):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_update_needs_no_free_space(file):
    inodes = [path.stat().st_ino for path in file.paths]
    with limit_file_size(file.paths[0].stat().st_size):
        store_number(file, 1, RESERVED_BYTE_COUNT)
        with pytest.raises(OSError, match="too large"):
            store_number(file, 2, 3 * RESERVED_BYTE_COUNT)
    assert has_equal_copies(file) and read_number(file) == 1
    assert [path.stat().st_ino for path in file.paths] == inodes


def test_reserve_of_one_copy_leaves_the_last_block_to_the_other(tmp_path, monkeypatch):
    def reserve_space(path, byte_count, reserve=mirrored_file._reserve_space):
        used_byte_count = sum(item.stat().st_size for item in tmp_path.iterdir() if item != path)
        with limit_file_size(8192 - used_byte_count):
            return reserve(path, byte_count)

    monkeypatch.setattr(mirrored_file, "_reserve_space", reserve_space)
    store_number(file := MirroredFile(tmp_path, "value"), 1)
    assert has_equal_copies(file) and read_number(file) == 1


def test_concurrent_updates_are_atomic_for_readers(file):
    def increment_number(value):
        return json.dumps([number := json.loads(value)[0] + 1, str(number) * 20_000]).encode()

    with ThreadPoolExecutor(3) as executor:
        updates = [executor.submit(file.update_value, increment_number) for _ in range(60)]
        while (done_count := sum(update.done() for update in updates)) < len(updates):
            assert read_number(file) >= done_count
    assert read_number(file) == len(updates)
