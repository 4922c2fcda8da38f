"""Times the optimizer update and the weights hash beside their rooflines.

python -m benchmarks.optimizer --threads 4
"""

import argparse
import hashlib
import itertools
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.workloads import write_job_file
from exactring.compat.job_loading import load_job
from exactring.job.arrays import SparseRows
from exactring.job.layout import CHUNK_VALUE_COUNT, Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.held_state import HeldState
from exactring.numerics.weights_hash import combine_digests

CHUNKS_PER_CALL = 4
REPEAT_COUNT = 15


def build_state(workload: str, pool: ThreadPool, **options: int) -> tuple[Layout, HeldState]:
    with tempfile.TemporaryDirectory() as directory:
        job, _ = load_job(write_job_file(workload, Path(directory), **options))
    layout = Layout(job)
    state = HeldState(job, layout)
    state.set_chunks(np.arange(layout.chunk_count))
    pool.run_tasks(state.initialize_chunk, layout.chunk_count)
    state.hash_chunks(state.chunk_indices)
    return layout, state


def time_phases(phases: dict[str, Callable[[], object]], unit_count: int, unit: str) -> None:
    """Run the phases in turn REPEAT_COUNT times, and print the time of each."""
    seconds: dict[str, list[float]] = {name: [] for name in phases}
    for _, (name, run_phase) in itertools.product(range(REPEAT_COUNT), phases.items()):
        start = time.perf_counter()
        run_phase()
        seconds[name].append(time.perf_counter() - start)
    for name, times in seconds.items():
        median = statistics.median(times)
        print(
            f"  {name:<24}{1e3 * median:8.2f} ms (minimum {1e3 * min(times):.2f})"
            f"{1e9 * median / unit_count:10.3f} ns per {unit}"
        )


def time_dense(pool: ThreadPool) -> None:
    layout, state = build_state("dense", pool)
    groups = np.array_split(state.chunk_indices, layout.chunk_count // CHUNKS_PER_CALL)
    # The ring hands over totals that it has just summed, so they are in the cache.
    capacity = len(groups[0]) * CHUNK_VALUE_COUNT
    totals = np.random.default_rng(0).integers(-(2**15), 2**15, capacity)
    differences = [np.ones(layout.chunk_compute_byte_counts[g].sum(), np.uint8) for g in groups]
    source, target = np.ones((2, len(groups), 2 * layout.parameter_count // len(groups)), np.int32)

    def update_group(index: int, with_differences: bool) -> None:
        group_totals = totals[: layout.chunk_value_counts[groups[index]].sum()]
        group_differences = differences[index] if with_differences else None
        state.apply_dense(1, groups[index], group_totals, group_differences)

    def run_on_groups(run_task: Callable[[int], object]) -> Callable[[], None]:
        return lambda: pool.run_tasks(run_task, len(groups))

    print(f"dense: {layout.parameter_count:,} values")
    phases = {
        "update": run_on_groups(lambda index: update_group(index, False)),
        "update with differences": run_on_groups(lambda index: update_group(index, True)),
        "hash": run_on_groups(lambda index: state.hash_chunks(groups[index])),
        "commit": state.commit,
        "peer: copy the state": run_on_groups(lambda i: np.copyto(target[i], source[i])),
        "peer: hashlib": run_on_groups(lambda i: hashlib.sha256(source[i, : source.shape[1] // 2])),
    }
    time_phases(phases, layout.parameter_count, "value")


def time_muon(pool: ThreadPool) -> None:
    """A chunk takes 5 * (1 + 2 * 36 / 64) * 256**3 products, or 2.8M cycles at 64 a cycle."""
    layout, state = build_state("dense", pool, batch_size=65_536, numerics_version=3)
    chunks = np.arange(*layout.tensor_chunk_starts[2:4])[:, None]
    totals = np.random.default_rng(0).integers(-(2**25), 2**25, CHUNK_VALUE_COUNT)
    differences = np.ones((len(chunks), CHUNK_VALUE_COUNT), np.uint8)

    def update_chunk(index: int) -> None:
        state.apply_dense(1, chunks[index], totals, differences[index])

    print(f"muon: {len(chunks)} chunks")
    phases = {"update with differences": lambda: pool.run_tasks(update_chunk, len(chunks))}
    time_phases(phases | {"commit": state.commit}, len(chunks) * CHUNK_VALUE_COUNT, "value")


def time_sparse(workload: str, row_count: int, pool: ThreadPool) -> None:
    """Uniform rows are the worst case: skewed keys share cache lines and leaves."""
    layout, state = build_state(workload, pool)
    generator = np.random.default_rng(0)
    groups = np.array_split(state.chunk_indices[layout.dense_chunk_count :], pool.thread_count)
    row_starts = layout.embedding_chunk_row_starts
    boundaries = row_starts[[group[0] - layout.dense_chunk_count for group in groups[1:]]]
    width = layout.embedding_widths[0]
    values = generator.integers(-(2**10), 2**10, row_count * width)
    digests = state.hash_chunks(state.chunk_indices)
    row_sets = [
        np.sort(generator.choice(row_starts[-1], row_count, replace=False))
        for _ in range(REPEAT_COUNT)
    ]

    def update_rows() -> None:
        rows = row_sets.pop()
        parts = np.split(rows, np.searchsorted(rows, boundaries))
        totals = [SparseRows(part, values[: len(part) * width]) for part in parts]
        pool.run_tasks(lambda index: state.apply_sparse(1, totals[index], True), len(parts))

    print(f"{workload}: {row_count:,} random rows of {row_starts[-1]:,}")
    phases = {
        "update with differences": update_rows,
        "hash": lambda: pool.run_tasks(lambda i: state.hash_chunks(groups[i]), len(groups)),
        "combine digests": lambda: combine_digests(layout, digests),
        "commit": state.commit,
    }
    time_phases(phases, row_count, "row")


def main() -> None:
    parser = argparse.ArgumentParser(description="Time the optimizer and the weights hash.")
    parser.add_argument("--threads", type=int, default=1)
    pool = ThreadPool(parser.parse_args().threads)
    time_dense(pool)
    time_muon(pool)
    time_sparse("weekly", 150_000, pool)
    time_sparse("small-step", 500, pool)
    pool.close()


if __name__ == "__main__":
    main()
