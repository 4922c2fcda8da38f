import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numba
import numpy as np
import pytest

from exactring.kernels.ir.memory import fetch_and_add
from exactring.kernels.parallel import get_scratch, parallel_kernel
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool
from tests.support.waiting import wait_until


@parallel_kernel
def count_visit(thread_state_address, column, counts, row):
    fetch_and_add(counts, (row, column), 1)


@parallel_kernel
def visit_row(thread_state_address, row, counts, failing_row):
    if row == failing_row:
        raise ValueError("injected")
    marker = counts.ctypes.data + row
    if thread_state_address != NO_THREAD_STATE:
        get_scratch(thread_state_address).view(np.int64)[-1] = marker
    count_visit(thread_state_address, counts.shape[1], (counts, row))
    if (
        thread_state_address != NO_THREAD_STATE
        and get_scratch(thread_state_address).view(np.int64)[-1] != marker
    ):
        counts[row] = -1


@numba.njit(nogil=True)
def visit_cells(thread_state_address, counts, failing_row):
    visit_row(thread_state_address, len(counts), (counts, failing_row))


@parallel_kernel
def wait_for_other_tasks(thread_state_address, index, arrivals, task_count):
    fetch_and_add(arrivals, 0, 1)
    while fetch_and_add(arrivals, 0, 0) < task_count:
        pass


@numba.njit(nogil=True)
def meet_in_tasks(thread_state_address, arrivals, task_count):
    wait_for_other_tasks(thread_state_address, task_count, (arrivals, task_count))


@pytest.mark.parametrize(("thread_count", "poster_count"), [(1, 2), (2, 1), (5, 4), (3, 70)])
def test_each_task_of_concurrent_nested_jobs_runs_once(thread_count, poster_count):
    def post_jobs(seed):
        generator = np.random.default_rng(seed)
        for _ in range(1000 // poster_count):
            counts = np.zeros(generator.integers(0, 40, 2), np.int64)
            visit_cells(pool.get_thread_state_address(), counts, -1)
            assert (counts == 1).all()

    with closing(ThreadPool(thread_count)) as pool, ThreadPoolExecutor(poster_count) as executor:
        list(executor.map(post_jobs, range(poster_count)))


def test_all_threads_take_part():
    with closing(ThreadPool(6)) as pool:
        for _ in range(5):
            arrivals = np.zeros(1, np.int64)
            meet_in_tasks(pool.get_thread_state_address(), arrivals, 6)
            assert arrivals[0] == 6


@pytest.mark.parametrize("thread_count", [0, 1, 3])
def test_a_failing_task_fails_its_job_after_the_others_have_ended(thread_count):
    with closing(ThreadPool(max(1, thread_count))) as pool:
        thread_state_address = pool.get_thread_state_address() if thread_count else NO_THREAD_STATE
        counts = np.zeros((9, 4), np.int64)
        with pytest.raises(RuntimeError, match="parallel task"):
            visit_cells(thread_state_address, counts, 3)
        assert counts.sum(axis=1).tolist() == [4, 4, 4, 0, 4, 4, 4, 4, 4]
        visit_cells(thread_state_address, counts, -1)
        assert counts[3].sum() == 4


def test_a_dropped_pool_ends_its_helpers():
    threads_before = set(threading.enumerate())
    pool = ThreadPool(4)
    pool.get_thread_state_address()
    assert len(set(threading.enumerate()) - threads_before) == 3
    del pool
    wait_until(lambda: set(threading.enumerate()) <= threads_before)


@parallel_kernel
def repeat_nested_loops(thread_state_address, index, counters, counts):
    fetch_and_add(counters, 0, 1)
    while not fetch_and_add(counters, 1, 0):
        count_visit(thread_state_address, counts.shape[1], (counts, index))


@numba.njit(nogil=True)
def occupy_threads(thread_state_address, counters, counts):
    repeat_nested_loops(thread_state_address, len(counts), (counters, counts))


def test_threads_interrupt_a_background_loop_for_another_loop():
    counters, arrivals = np.zeros(2, np.int64), np.zeros(1, np.int64)

    def run_background_loop():
        pool.lower_loop_priority()
        occupy_threads(pool.get_thread_state_address(), counters, np.zeros((3, 4), np.int64))

    with closing(ThreadPool(3)) as pool, ThreadPoolExecutor(2) as executor:
        try:
            executor.submit(run_background_loop)
            wait_until(lambda: counters[0] == 3)
            loop = executor.submit(
                lambda: meet_in_tasks(pool.get_thread_state_address(), arrivals, 4)
            )
            loop.result(timeout=120)
            assert arrivals[0] == 4
        finally:
            counters[1], arrivals[0] = 1, 4
