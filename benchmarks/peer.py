"""Time the peer, PyTorch DDP over Gloo, on one host or on several machines.

The peer's inputs are already in memory, and it neither hashes, replicates, saves nor encrypts.
Machine 0 prints one JSON object. See journal/peer.md for the measurements behind each default.
"""

import argparse
import contextlib
import itertools
import json
import os
import resource
import time
from collections.abc import Callable

import numpy as np
import torch
import torch.distributed as dist
from msgspec.structs import replace
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.nn.functional import binary_cross_entropy_with_logits, pad
from torch.nn.parallel import DistributedDataParallel

from benchmarks.float_model import FloatModel
from benchmarks.workloads import EMBEDDING_SIZE, WORKLOADS, Workload, build_job, get_workload
from exactring.datasets.synthetic import SyntheticSource
from exactring.job.arrays import MISSING_LEVEL
from exactring.job.layout import ERROR_FRACTION
from exactring.numerics.model.gradients.keep_probability import compute_thresholds
from tests.support.ports import find_free_ports

WARMUP_STEP_COUNT = 3
MIN_STEP_COUNT = 3
PRELOADED_SAMPLE_COUNT = 1 << 18

# Without these glibc unmaps every large tensor, and each step pays its page faults again.
ALLOCATOR_ENVIRONMENT = {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(1 << 40)}
AVX2_ENVIRONMENT = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "MKL_ENABLE_INSTRUCTIONS": "AVX2",
}

FloatBatch = tuple[torch.Tensor, torch.Tensor, torch.Tensor]


def generate_batches(workload: Workload, row_count: int, batch_count: int) -> list[FloatBatch]:
    """Return this rank's records of the version 2 synthetic source, encoded as the product does."""
    spec = replace(build_job(workload).synthetic, record_count=2**40)
    indices = (dist.get_rank() << 21) + np.arange(row_count * batch_count)
    levels, categories, labels, _ = SyntheticSource(spec, 2).read_batch(indices)
    is_missing = levels == MISSING_LEVEL
    numeric = np.hstack([np.where(is_missing, 0, levels) / np.float32(64), is_missing])
    arrays = numeric.astype(np.float32), categories.astype(np.int64), labels.astype(np.float32)
    return list(zip(*(torch.from_numpy(array).split(row_count) for array in arrays), strict=True))


def select_kept_rows(
    logits: torch.Tensor, labels: torch.Tensor, threshold: float
) -> tuple[torch.Tensor, torch.Tensor]:
    """Sample as the product does; return the kept rows and their inverse keep probabilities.

    Rows of weight 0 pad the result, because each new shape makes oneDNN build its kernels again.
    """
    errors = (logits.sigmoid() - labels).abs()
    scales = (threshold / errors).log2().floor().clamp(0, 20).exp2()
    rows = (torch.rand_like(scales) * scales < 1).nonzero()[:, 0]
    multiple = min(max(len(labels) // 64, 8), 256)
    padding = (0, -len(rows) % multiple if len(rows) else multiple)
    return pad(rows, padding), pad(scales[rows], padding)


def compress_dense_bucket(
    group: dist.ProcessGroup, bucket: dist.GradBucket
) -> torch.futures.Future[torch.Tensor]:
    """The float16 hook, except for sparse gradients, which it does not support."""
    if bucket.buffer().is_sparse:
        return default_hooks.allreduce_hook(group, bucket)
    return default_hooks.fp16_compress_hook(group, bucket)


def build_optimizers(model: FloatModel, workload: Workload) -> list[torch.optim.Optimizer]:
    rate = 0.001 * min(1, 256 / max(workload.hidden_sizes))  # keeps wide layers' units active
    if model.embedding is None or not model.embedding.sparse:
        return [torch.optim.AdamW(model.parameters(), rate, fused=True)]
    return [
        torch.optim.AdamW(model.layers.parameters(), rate, fused=True),
        torch.optim.SparseAdam(model.embedding.parameters()),
    ]


def build_model(workload: Workload, options: argparse.Namespace) -> FloatModel:
    model = FloatModel(
        2 * workload.numeric_column_count,
        workload.cardinalities,
        EMBEDDING_SIZE,
        workload.hidden_sizes,
        sparse=not options.dense_embeddings,
    )
    model.layers.output.bias.data.fill_(float(workload.default_rate)).logit_()
    return model


@torch.no_grad()
def measure_active_share(model: FloatModel, batch: FloatBatch) -> float:
    """Return the lowest share of a layer's units that any row of batch activates."""
    shares = []
    for layer in model.layers.hidden:
        layer.register_forward_hook(
            lambda _layer, _inputs, totals: shares.append((totals > 0).any(0).float().mean())
        )
    model(*batch[:2])
    return float(min(shares))


def build_step(
    local_model: FloatModel, workload: Workload, options: argparse.Namespace
) -> Callable[[FloatBatch], float]:
    """Return a function that trains on a batch, and returns its mean loss."""
    model, optimizers = local_model, build_optimizers(local_model, workload)
    threshold = compute_thresholds(build_job(workload))[0] / 2**ERROR_FRACTION
    if options.compile:
        model.layers.compile(dynamic=False)
    skip_reduction: Callable[[], contextlib.AbstractContextManager] = contextlib.nullcontext
    if dist.get_world_size() > 1:
        model = DistributedDataParallel(
            model, gradient_as_bucket_view=True, bucket_cap_mb=options.bucket_mb, init_sync=False
        )
        skip_reduction = model.no_sync
        if options.float16_hook:
            model.register_comm_hook(None, compress_dense_bucket)

    def compute_logits(module: torch.nn.Module, *inputs: torch.Tensor) -> torch.Tensor:
        with torch.autocast("cpu", torch.bfloat16, enabled=not options.float32_avx2):
            return module(*inputs).float()

    def accumulate_gradients(*tensors: torch.Tensor) -> float:
        numeric, categories, labels, weights = tensors
        logits = compute_logits(model, numeric, categories)
        loss = binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")
        loss.backward()
        return loss.item()

    def split_tensors(*tensors: torch.Tensor) -> list[tuple[torch.Tensor, ...]]:
        return list(zip(*(t.split(options.micro_batch_size) for t in tensors), strict=True))

    @torch.no_grad()
    def sample_batch(batch: FloatBatch) -> tuple[FloatBatch, torch.Tensor]:
        """Autograd cannot drop rows of a recorded pass, so the kept rows run forward again."""
        logits = [compute_logits(local_model, *part) for part in split_tensors(*batch[:2])]
        rows, weights = select_kept_rows(torch.cat(logits), batch[2], threshold)
        return tuple(tensor[rows] for tensor in batch), weights

    def run_step(batch: FloatBatch) -> float:
        row_count, weights = len(batch[2]), torch.ones_like(batch[2])
        if options.backward_sampling:
            batch, weights = sample_batch(batch)
        *first_parts, last_part = split_tensors(*batch, weights / row_count)
        with skip_reduction():
            loss = sum(accumulate_gradients(*part) for part in first_parts)
        loss += accumulate_gradients(*last_part)
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
        return loss

    return run_step


def time_steps(workload: Workload, options: argparse.Namespace) -> dict[str, float]:
    """Return the fields of benchmarks.observation.Throughput."""
    row_count = (workload.batch_size + dist.get_rank()) // dist.get_world_size()
    batches = generate_batches(workload, row_count, max(1, PRELOADED_SAMPLE_COUNT // row_count))
    model, next_batches, losses = build_model(workload, options), itertools.cycle(batches), []
    run_step = build_step(model, workload, options)

    def time_step() -> float:
        start_s = time.perf_counter()
        losses.append(run_step(next(next_batches)))
        return time.perf_counter() - start_s

    warmup_seconds = [time_step() for _ in range(WARMUP_STEP_COUNT)]
    step_count = torch.tensor(max(MIN_STEP_COUNT, int(options.seconds / min(warmup_seconds))))
    dist.broadcast(step_count, 0)
    start_processor_s = time.process_time()
    step_seconds = [time_step() for _ in range(int(step_count))]
    processor_s = (time.process_time() - start_processor_s) * dist.get_world_size()
    return {
        "samples_per_second": workload.batch_size / np.mean(step_seconds),
        "median_step_s": np.median(step_seconds),
        "p99_step_s": np.percentile(step_seconds, 99),
        "step_count": len(step_seconds),
        "memory_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
        "processor_s_per_step": processor_s / len(step_seconds),
        "active_share": measure_active_share(model, *generate_batches(workload, 4096, 1)),
        "final_loss": np.mean(losses[-max(1, len(losses) // 4) :]),
    }


def run_process(local_rank: int, options: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if options.processes * options.threads <= len(cores) and not options.unpinned:
        os.sched_setaffinity(0, cores[local_rank * options.threads :][: options.threads])
    torch.set_num_threads(options.threads)
    torch.set_flush_denormal(True)
    torch.manual_seed(0)
    dist.init_process_group(
        "gloo",
        init_method=f"tcp://{options.master_address}:{options.master_port}",
        rank=options.machine_rank * options.processes + local_rank,
        world_size=options.machine_count * options.processes,
    )
    workload = get_workload(options.workload, options.batch_size)
    result = time_steps(workload, options)
    if dist.get_rank() == 0:
        print(json.dumps(result), flush=True)
    dist.barrier()
    dist.destroy_process_group()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--batch-size", type=int)
    parser.add_argument("--processes", type=int, default=1, help="per machine")
    parser.add_argument("--threads", type=int, default=1, help="per process")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--micro-batch-size", type=int, help="default: 1,024 or 4,096")
    parser.add_argument("--bucket-mb", type=int, default=25)
    parser.add_argument("--backward-sampling", action="store_true", help="as the product does")
    parser.add_argument("--compile", action="store_true")
    parser.add_argument("--unpinned", action="store_true")
    parser.add_argument("--default-allocator", action="store_true")
    parser.add_argument("--dense-embeddings", action="store_true")
    parser.add_argument("--float16-hook", action="store_true", help="lossy gradient compression")
    parser.add_argument("--float32-avx2", action="store_true", help="peer of the slower kernels")
    parser.add_argument("--machine-rank", type=int, default=0)
    parser.add_argument("--machine-count", type=int, default=1)
    parser.add_argument("--master-address", default="127.0.0.1")
    parser.add_argument("--master-port", type=int, help="default: a free port, on one host")
    parser.add_argument("--interface", default="lo", help="network interface for Gloo")
    options = parser.parse_args()
    if options.machine_count > 1 and (options.master_port is None or options.interface == "lo"):
        parser.error("--machine-count above 1 needs --master-port and --interface")
    is_cache_bound = options.threads == 1 and max(WORKLOADS[options.workload].hidden_sizes) <= 1024
    options.micro_batch_size = options.micro_batch_size or (1024 if is_cache_bound else 4096)
    options.master_port = options.master_port or find_free_ports(1)[0]
    return options


def main() -> None:
    options = parse_options()
    # The libraries read these variables when they load, so they apply to the spawned processes.
    os.environ.update(OMP_NUM_THREADS=str(options.threads), GLOO_SOCKET_IFNAME=options.interface)
    if not options.default_allocator:
        os.environ.update(ALLOCATOR_ENVIRONMENT)
    if options.float32_avx2:
        os.environ.update(AVX2_ENVIRONMENT)
    torch.multiprocessing.spawn(run_process, (options,), nprocs=options.processes)


if __name__ == "__main__":
    main()
