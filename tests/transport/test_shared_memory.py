import mmap
import os
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from exactring.transport import shared_memory
from exactring.transport.errors import RingAborted
from exactring.transport.shared_memory import map_region_over, map_zeros_over, open_region

BYTE_COUNT = 3 * mmap.PAGESIZE


def share_buffer(name, *arguments):
    pages = np.frombuffer(mmap.mmap(-1, BYTE_COUNT), np.uint8)
    descriptor = open_region(name, pages, *arguments)
    map_region_over(pages, descriptor)
    os.close(descriptor)
    return pages


def share_between_threads(name, count):
    with ThreadPoolExecutor(count) as executor:
        futures = [
            executor.submit(share_buffer, name, index, count, lambda: None)
            for index in reversed(range(count))
        ]
        return [future.result(timeout=120) for future in futures]


def test_a_write_reaches_the_same_region_and_no_later_one():
    name = uuid.uuid4().hex
    old, new = share_between_threads(f"{name}/1", 4), share_between_threads(f"{name}/2", 3)
    old[2][-1] = 7
    assert [int(buffer.sum()) for buffer in old + new] == [7] * 4 + [0] * 3


def test_pages_that_leave_a_region_share_nothing():
    first, second = share_between_threads(uuid.uuid4().hex, 2)
    first[0] = 1
    map_zeros_over(second)
    first[1], second[2] = 2, 3
    assert (first[:3].tolist(), second[:3].tolist()) == ([1, 2, 0], [0, 0, 3])


def test_a_region_ends_with_its_arrays():
    descriptors = set(os.listdir("/proc/self/fd"))
    mapping_count = Path("/proc/self/maps").read_text().count("memfd:exactring")
    share_between_threads(uuid.uuid4().hex, 3)
    assert set(os.listdir("/proc/self/fd")) <= descriptors
    assert Path("/proc/self/maps").read_text().count("memfd:exactring") <= mapping_count


@pytest.mark.parametrize("local_index", [0, 1])
def test_waiting_for_a_missing_worker_ends_on_cancellation(local_index):
    calls = iter(range(3))

    def raise_if_cancelled():
        if next(calls, None) is None:
            raise RingAborted("cancelled")

    with pytest.raises(RingAborted):
        share_buffer(uuid.uuid4().hex, local_index, 2, raise_if_cancelled)


def test_another_user_neither_gets_nor_supplies_a_region(monkeypatch):
    name, is_cancelled = uuid.uuid4().hex, threading.Event()
    monkeypatch.setattr(shared_memory, "_is_same_user", lambda _: False)

    def raise_if_cancelled():
        if is_cancelled.is_set():
            raise RingAborted("cancelled")

    with ThreadPoolExecutor(1) as executor:
        creator = executor.submit(share_buffer, name, 0, 2, raise_if_cancelled)
        with pytest.raises(PermissionError, match="another user"):
            share_buffer(name, 1, 2, lambda: None)
        is_cancelled.set()
        assert isinstance(creator.exception(timeout=120), RingAborted)  # it was still waiting
