"""Time the path of a dataset's pages between machines, at a fixed pace and without arithmetic.

    python -m benchmarks.page_path DATASET [--machines 64] [--workers 1]

It starts SeaweedFS and one process for each worker, with TLS. Slices follow the real work split,
for machines whose speeds differ, drift and jitter. Every step waits for the slowest worker's pages.
"""

import argparse
import json
import multiprocessing
import os
import resource
import tempfile
import threading
import time
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.data_reading import build_job
from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.chunk_transfer import receive_request
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.protocol import Member
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.pages.page_exchange import Peers
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.datasets import parts
from exactring.datasets.dataset import DatasetSource, PageTable
from exactring.datasets.manifest import read_data_summary
from exactring.datasets.source import open_source
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import parse_path
from exactring.step.work_split import WorkSplit
from exactring.system.allocator import configure_allocator
from exactring.transport.connection import Connection
from exactring.transport.endpoint import Endpoint
from tests.support.s3_server import BUCKET, S3Server

WARM_UP_STEP_COUNT = 40
# As standard deviations of the logarithm of a machine's speed.
SPEED_SPREAD, SPEED_JITTER = 0.12, 0.10
SPEED_DRIFT_STEP_COUNT = 100
IDLE_NETWORK_SHARE = 0.25  # the end of a step
context = multiprocessing.get_context("fork")


def list_slices(arguments: argparse.Namespace) -> np.ndarray:
    """Return the start and stop position of each worker in each step."""
    generator, shape = np.random.default_rng(arguments.seed), arguments.machines
    split = WorkSplit(np.ones(arguments.machines * arguments.workers, np.int64), arguments.batch)
    speeds, slices = generator.normal(0, SPEED_SPREAD, shape), []
    retained = np.exp(-1 / SPEED_DRIFT_STEP_COUNT)
    for _ in range(WARM_UP_STEP_COUNT + arguments.steps):
        slices.append(split.list_slices())
        drift = generator.normal(0, SPEED_SPREAD * np.sqrt(1 - retained**2), shape)
        speeds = retained * speeds + drift
        factors = np.exp(speeds + generator.normal(0, SPEED_JITTER, shape))
        counts = slices[-1][:, 1] - slices[-1][:, 0]
        split.record_times(counts, (100 * counts / factors.repeat(arguments.workers)).astype(int))
    return np.array(slices)


def limit_downloads(bytes_per_second: float) -> None:
    """Let this process's requests share one link, in turns of 64 KiB."""
    read_range, lock, free_at_s = parts.read_range, threading.Lock(), 0.0

    def read_slowly(version, offset, byte_count):
        nonlocal free_at_s
        for start in range(0, byte_count, 1 << 16):
            with lock:
                duration_s = min(1 << 16, byte_count - start) / bytes_per_second
                end_s = free_at_s = max(free_at_s, time.monotonic() - 0.05) + duration_s
            time.sleep(max(0, end_s - time.monotonic()))
        return read_range(version, offset, byte_count)

    parts.read_range = read_slowly


def run_worker(arguments, directory, rank, slices, ports, barrier, results) -> None:
    configure_allocator()
    job = build_job(read_data_summary(arguments.dataset), None, arguments.batch)
    job = msgspec.structs.replace(job, block_size=arguments.block_size or job.block_size)
    if arguments.store_rate:
        limit_downloads(arguments.store_rate / arguments.workers)
    schedule, tls = Schedule(job), load_tls_contexts(directory / "credentials")
    cache_directory = directory / f"machine-{rank // arguments.workers}"
    location = parse_path(f"s3://{BUCKET}/dataset")
    prefetcher = PagePrefetcher(job, schedule, location, cache_directory, None)
    endpoint = Endpoint(
        "127.0.0.1", 0, tls, lambda peer: prefetcher.serve_request(peer, receive_request(peer))
    )
    ports[rank], received_sizes, receive_bytes = endpoint.port, [], Connection.receive_bytes
    Connection.receive_bytes = lambda self, n: received_sizes.append(n) or receive_bytes(self, n)
    barrier.wait()
    members = [
        Member(f"machine-{index // arguments.workers}", "127.0.0.1", port, 1, True)
        for index, port in enumerate(ports)
    ]
    prefetcher.begin_generation(Peers(members, rank, tls, Cancellation()))
    cursor, waits_s, start_s, own_s = 0, [], 0.0, 0.0
    for step, edges in enumerate(slices[:, rank].tolist(), start=1):
        if step == WARM_UP_STEP_COUNT + 1:
            start_s, own_s = time.process_time(), 0.0
            received_sizes.clear()
            switch_count = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
        barrier.wait()
        asked_at_s = time.perf_counter()
        window = prefetcher.wait_for_slice(step, cursor, range(*edges))
        waits_s.append(time.perf_counter() - asked_at_s)
        read_at_s = time.thread_time()
        samples = schedule.select_samples(step, cursor)
        window.read_batch(samples.get_indices(*edges))
        cursor, own_s = samples.next_cursor, own_s + time.thread_time() - read_at_s
        time.sleep((1 - IDLE_NETWORK_SHARE) * arguments.batch / arguments.rate)
        prefetcher.notify_idle_network()
        time.sleep(IDLE_NETWORK_SHARE * arguments.batch / arguments.rate)
    switch_count = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - switch_count
    fetch_s = time.process_time() - start_s - own_s
    results.put((waits_s, fetch_s, own_s, sum(received_sizes), switch_count))
    barrier.wait()


def load_kernels(arguments: argparse.Namespace) -> None:
    """Call them once before the fork, so that the workers do not all compile them."""
    job = build_job(read_data_summary(arguments.dataset), None, arguments.batch)
    indices = Schedule(job).select_samples(1, 0).get_indices(0, 1)
    open_source(job, arguments.dataset).read_batch(indices)
    source = DatasetSource(arguments.dataset, None)
    table = PageTable(np.zeros(1, np.int64), source.reader.allocate_pages(1))
    source.load_pages(table)
    source.reader.find_bad_page(table)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="of 1 GB or more, so that pages rarely repeat")
    parser.add_argument("--machines", type=int, default=64)
    parser.add_argument("--workers", type=int, default=1, help="on each machine")
    parser.add_argument("--batch", type=int, default=1_048_576)
    parser.add_argument("--rate", type=float, default=4e6, help="samples per second")
    parser.add_argument("--block-size", type=int, help="default: that of a job file")
    parser.add_argument("--store-rate", type=float, help="bytes per second for each machine")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    load_kernels(arguments)
    slices, count = list_slices(arguments), arguments.machines * arguments.workers
    with tempfile.TemporaryDirectory() as name, S3Server(Path(name) / "s3") as server:
        os.environ |= server.environment | {"AWS_ENDPOINT_URL": server.client.meta.endpoint_url}
        for path in arguments.dataset.iterdir():
            server.write_object(f"dataset/{path.name}", path.read_bytes())
        create_credentials(Path(name) / "credentials")
        ports, barrier, results = context.Array("i", count), context.Barrier(count), context.Queue()
        for rank in range(count):
            inputs = arguments, Path(name), rank, slices, ports, barrier, results
            context.Process(target=run_worker, args=inputs, daemon=True).start()
        reports = [results.get(timeout=900) for _ in range(count)]
        for process in multiprocessing.active_children():
            process.kill()
    waits_s, fetch_s, read_s, byte_counts, switch_counts = map(np.array, zip(*reports, strict=True))
    stalls_s, sample_count = waits_s.max(axis=0), arguments.steps * arguments.machines
    result = {
        "first_step_s": stalls_s[0],
        "total_stall_s": stalls_s.sum(),
        "stall_percent": 100
        * stalls_s[WARM_UP_STEP_COUNT:].mean()
        * arguments.rate
        / arguments.batch,
        "longest_stall_ms": 1e3 * stalls_s[WARM_UP_STEP_COUNT:].max(),
        "fetch_processor_ms_per_machine_step": 1e3 * fetch_s.sum() / sample_count,
        "read_processor_ms_per_machine_step": 1e3 * read_s.sum() / sample_count,
        "received_mb_per_machine_step": byte_counts.sum() / 1e6 / sample_count,
        "thread_switches_per_machine_step": switch_counts.sum() / sample_count,
    }
    print(json.dumps({name: round(float(value), 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
