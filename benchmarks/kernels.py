"""Times one worker's forward pass, backward pass and gradient sums beside the GEMM roofline.

    python -m benchmarks.kernels dense --samples 4096 --threads 16
    python -m benchmarks.kernels dense --samples 256 --processes 16
    python -m benchmarks.kernels weekly --samples 2048 --batch-size 32768 --training-steps 800 \
        --learning-rate 0.003

The roofline is 2 operations per dense parameter and sample, and 4 more for a sample that runs
backward. Its rate is that of the GEMM tile on operands in L1, measured on the same threads between
the steps. Data is read beforehand. A trained model's zeros are skipped, so it can exceed 100%.
"""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks import workloads
from benchmarks.model_health import average_final_losses, measure_active_shares
from exactring.compat.job_loading import load_job
from exactring.datasets.source import open_source
from exactring.job.arrays import Batch
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.kernels.backend import get_backend_index, get_backend_name
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS, multiply_tile
from exactring.kernels.ir.memory import get_address
from exactring.kernels.jit import compile_kernel
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.statistics import summarize_backward_samples
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.local_trainer import LocalTrainer

PEAK_DEPTH = 1024
PEAK_TILE_COUNT = 10_000
PHASES = ("forward", "backward", "gradients")


@compile_kernel("void(i8, u1[:, ::1], i4[:, :, ::1], i4[:, ::1])")
def repeat_tile(backend, left, panels, totals):
    panel, tile = get_address(panels, (0, 0, 0)), get_address(totals, (0, 0))
    rows, quad_count = (0, 0, 256), panels.shape[1]
    for _ in range(PEAK_TILE_COUNT):
        multiply_tile(backend, False, left, rows, panel, panel, quad_count, tile, totals.strides[0])


def measure_peak_rate(pool):
    """Return the operations per second of all threads together."""
    rates = []

    def run_thread(_index):
        left, panels, totals = allocate_arrays(
            [
                ((TILE_ROWS, PEAK_DEPTH + 64), np.uint8),
                ((1, PEAK_DEPTH // 4, PANEL_WIDTH), np.int32),
                ((TILE_ROWS, PANEL_WIDTH), np.int32),
            ]
        )
        for operand in (left, panels.view(np.uint8)):
            operand[:] = np.random.default_rng(0).integers(0, 256, operand.shape)
        start = time.perf_counter()
        repeat_tile(get_backend_index(), left, panels, totals)
        duration = time.perf_counter() - start
        rates.append(2 * PEAK_TILE_COUNT * TILE_ROWS * PANEL_WIDTH * PEAK_DEPTH / duration)

    pool.run_tasks(run_thread, pool.thread_count)
    return sum(rates)


def load_synthetic_job(options):
    name, settings = options.workload, workloads.get_job_settings(options)
    workloads.WORKLOADS[name] = replace(workloads.WORKLOADS[name], is_prepared=False)
    batch_size = options.batch_size or options.samples
    with tempfile.TemporaryDirectory() as directory:
        return load_job(workloads.write_job_file(name, Path(directory), batch_size, **settings))[0]


def run_process(options, barrier, results):
    job, pool = load_synthetic_job(options), ThreadPool(options.threads)
    source = open_source(job, None)
    model = LocalTrainer(job, source, pool)
    losses = [model.run_step().loss for _ in range(options.training_steps)]
    health = (
        min(measure_active_shares(job, model.weights, source)),
        average_final_losses(job, losses),
    )
    layout, weights = model.layout, model.weights
    trainer = SliceTrainer(job, layout, weights, pool, options.micro_batch_size)
    chunks, size = np.arange(layout.dense_chunk_count), options.chunks_per_call
    groups = np.split(chunks, range(size, len(chunks), size))
    buffers = allocate_arrays([((size * CHUNK_VALUE_COUNT,), np.int64)] * options.threads)
    differences = np.zeros(layout.chunk_compute_byte_counts[chunks].sum(), np.uint8)

    def compute_gradients(thread_index):
        for group in remaining_groups:
            sums = buffers[thread_index][: layout.chunk_value_counts[group].sum()]
            trainer.compute_dense_gradients(group, sums)

    def read_batch(start, stop):
        return Batch._make(array[start:stop] for array in batch)

    for step in range(options.repeats + 1):
        batch = source.read_batch(np.arange(options.samples) + step * options.samples)
        remaining_groups = iter(groups)
        barrier.wait()
        peak_rate = measure_peak_rate(pool)
        barrier.wait()
        times = [time.perf_counter()]
        weights.add_dense_differences(chunks, differences)
        times.append(time.perf_counter())
        trainer.start_slice(step + 1, 0, options.samples, read_batch)
        times.append(time.perf_counter())
        trainer.run_layers(0)
        trainer.get_embedding_gradients()
        times.append(time.perf_counter())
        pool.run_tasks(compute_gradients, options.threads)
        times.append(time.perf_counter())
        if step:  # the first step allocates
            backward_count = options.samples
            if job.optimizer.backward_sampling:
                backward_count, _ = summarize_backward_samples(trainer.get_statistics())
            operation_count = 2 * options.samples + 4 * backward_count
            roofline_s = operation_count * layout.dense_parameter_count / peak_rate
            results.put((step, peak_rate / options.threads, roofline_s, *health, *np.diff(times)))


def print_summary(options, measurements):
    by_step = np.array(sorted(measurements)).reshape(options.repeats, options.processes, -1)
    _, peak_rates, rooflines, active_shares, losses, differences, *phases = by_step.T
    # A step takes as long as its slowest process, and its roofline uses the sum of all rates.
    totals = np.sum(phases, axis=0).max(axis=0)
    shares = 100 / np.mean(1 / rooflines, axis=0) / totals
    phase_times = (f"{n} {1000 * np.median(t):.2f}" for n, t in zip(PHASES, phases, strict=True))
    print(
        f"{options.workload}, {get_backend_name()}, {options.processes} x {options.threads} "
        f"threads, {options.samples} samples each: {', '.join(phase_times)} ms; "
        f"differences {1000 * np.median(differences):.2f} ms on one thread; "
        f"tile peak {np.median(peak_rates) / 1e9:.0f} GOP/s a thread; "
        f"{statistics.median(shares):.1f}% of the roofline ({min(shares):.0f}-{max(shares):.0f}); "
        f"{options.processes * options.samples / np.median(totals):.0f} samples/s; "
        f"{active_shares.min():.1%} active units, loss {losses.mean():.4f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workload", choices=workloads.WORKLOADS)
    parser.add_argument("--samples", type=int, default=4096, help="slice size of each process")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--training-steps", type=int, default=3, help="steps before the timing")
    parser.add_argument("--batch-size", type=int, help="of those steps; by default --samples")
    parser.add_argument("--chunks-per-call", type=int, default=1)
    parser.add_argument("--micro-batch-size", type=int)
    workloads.add_job_options(parser)
    options = parser.parse_args()

    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(options.processes), context.Queue()
    processes = [
        context.Process(target=run_process, args=(options, barrier, results), daemon=True)
        for _ in range(options.processes)
    ]
    for process in processes:
        process.start()
    measurement_count = options.processes * options.repeats
    print_summary(options, [results.get(timeout=600) for _ in range(measurement_count)])


if __name__ == "__main__":
    main()
