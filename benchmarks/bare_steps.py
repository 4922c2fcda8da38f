"""Time the product's kernels in one process, without hashes, replicas, saves, sockets or ledger.

The product's shortfall from this rate is an upper bound on what those cost together.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.model_health import average_final_losses, measure_active_shares
from benchmarks.observation import Throughput
from exactring.compat.job_loading import load_job
from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.statistics import summarize_statistics
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.dense.pipeline import Action, ChunkBatch, process_chunks
from exactring.step.local_trainer import LocalTrainer
from exactring.system.allocator import configure_allocator

WARMUP_STEP_COUNT = 3


def time_steps(job_path: Path, seconds: float) -> Throughput:
    (job, paths), pool = load_job(job_path), ThreadPool(len(os.sched_getaffinity(0)))
    source, schedule, thread_state_address = (
        open_source(job, paths.dataset),
        Schedule(job),
        pool.get_thread_state_address(),
    )
    model = LocalTrainer(job, source, pool)
    layout, weights, state = model.layout, model.weights, model.held_state
    trainer, chunks = SliceTrainer(job, layout, weights, pool), np.arange(layout.dense_chunk_count)
    actions = np.full_like(
        chunks, Action.COMPUTE_GRADIENTS | Action.UPDATE | Action.ADD_DIFFERENCES
    )
    counts = layout.chunk_value_counts[chunks], layout.chunk_compute_byte_counts[chunks]
    slots = np.empty((len(chunks), 0), np.int64), np.zeros((len(chunks), 2), np.int64)
    tables = weights.locations, layout.chunk_table
    batch = ChunkBatch(chunks, actions, *counts, *slots, weights.storage, *tables)
    no_parts, losses, phase_times_s = np.empty((0, 2), np.int64), [], []

    def update_rows(step: int) -> None:
        totals = trainer.get_embedding_gradients()
        weights.add_embedding_differences(
            state.apply_sparse(step, totals, True, pool.get_thread_state_address())
        )

    def run_step(step: int) -> None:
        times_s = [time.perf_counter()]
        samples = schedule.select_samples(step, schedule.find_cursor(step - 1))
        trainer.start_slice(
            step,
            0,
            samples.sample_count,
            lambda start, stop: source.read_batch(
                samples.get_indices(start, stop), thread_state_address
            ),
        )
        trainer.run_layers(0)
        times_s.append(time.perf_counter())
        row_update = pool.start_task(lambda: update_rows(step))
        arrays = trainer.describe_gradients(0), state.describe_arrays(step), state.trees.arrays
        process_chunks(thread_state_address, batch, no_parts, *arrays)
        row_update.result()
        state.commit()
        phase_times_s.append(np.diff([*times_s, time.perf_counter()]))
        losses.append(summarize_statistics(job, layout, trainer.get_statistics()).loss)

    for step in range(1, WARMUP_STEP_COUNT + 1):
        run_step(step)
    times_s, start_processor_s = [time.perf_counter()], time.process_time()
    while times_s[-1] - times_s[0] < seconds:
        run_step(WARMUP_STEP_COUNT + len(times_s))
        times_s.append(time.perf_counter())
    durations_s = np.diff(times_s)
    layers_ms, chunks_ms = 1e3 * np.median(phase_times_s[WARMUP_STEP_COUNT:], axis=0)
    print(f"layers {layers_ms:.1f} ms, gradients and update {chunks_ms:.1f} ms", file=sys.stderr)
    return Throughput(
        samples_per_second=job.global_batch_size / durations_s.mean(),
        median_step_s=float(np.median(durations_s)),
        p99_step_s=float(np.percentile(durations_s, 99)),
        step_count=len(durations_s),
        processor_s_per_step=(time.process_time() - start_processor_s) / len(durations_s),
        active_share=min(measure_active_shares(job, weights, source)),
        final_loss=average_final_losses(job, losses),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_path", type=Path)
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    configure_allocator()
    print(json.dumps(time_steps(options.job_path, options.seconds)._asdict()))


if __name__ == "__main__":
    main()
