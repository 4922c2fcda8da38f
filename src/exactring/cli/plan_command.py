"""The command that validates a job and estimates its cost without training."""

import json
from typing import TYPE_CHECKING, Annotated

import msgspec
from typer import Option

from exactring.cli import options, run_options
from exactring.cli.output import print_result
from exactring.cluster.consensus.stable_voters import REQUIRED_STABLE_COUNT
from exactring.cluster.launch.local_cluster import MAX_WORKER_COUNT, choose_machine_count
from exactring.cluster.run_checks import check_range
from exactring.cluster.settings import choose_recompute_fraction

if TYPE_CHECKING:
    from exactring.job.spec import Job


def run_plan(
    job_path: options.JobArgument,
    worker_count: options.WorkersOption = 1,
    thread_count: options.ThreadsOption = 1,
    machine_count: run_options.MachinesOption = None,
    replica_count: Annotated[
        int,
        Option("--replicas", min=2, max=MAX_WORKER_COUNT, help="Machines that hold each chunk."),
    ] = 3,
    stable_machine_count: Annotated[
        int | None,
        Option(
            "--stable-machines",
            min=REQUIRED_STABLE_COUNT,
            help="Size the disks of this many machines, if all others are --preemptible.",
        ),
    ] = None,
    core_count: Annotated[
        int | None,
        Option("--cores", min=1, help="Cores of each machine; by default one per thread."),
    ] = None,
    bandwidth_mb_per_s: Annotated[
        float | None,
        Option(
            "--bandwidth",
            help="MB/s that each machine can send to eight others at once; by default unlimited.",
        ),
    ] = None,
    latency_ms: Annotated[
        float, Option("--latency", help="Milliseconds from one machine to another, one way.")
    ] = 0.0,
    gigaops_per_core: Annotated[
        float | None,
        Option("--gigaops", help="Int8 GOP/s of one core; by default 560, for AVX-512 VNNI."),
    ] = None,
    deadline_hours: Annotated[
        float | None,
        Option(
            "--deadline",
            metavar="HOURS",
            help="Choose --workers, --threads and --machines: the fewest core-hours within it.",
        ),
    ] = None,
    target_worker_count: options.TargetWorkersOption = None,
    recompute_fraction: run_options.RecomputeFractionOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Validate a job, and estimate its memory, disk, traffic and step time."""
    from exactring.audit.run_settings import load_job_or_bundle
    from exactring.cluster.capacity import (
        DEFAULT_GIGAOPS_PER_CORE,
        Hardware,
        estimate_capacity,
        estimate_stable_disks,
        find_cheapest_hardware,
        find_fewer_machines,
    )
    from exactring.job.hashes import hash_job
    from exactring.job.layout import Layout
    from exactring.numerics.model.checks.bounds import prove_bounds
    from exactring.numerics.optimizers.coefficients import check_min_codes
    from exactring.saved_state.bundle import is_bundle

    recompute_fraction = choose_recompute_fraction(recompute_fraction, is_replay=False)
    check_range("recompute_fraction", recompute_fraction, 0.0, 1)
    job, _ = load_job_or_bundle(job_path)
    layout = Layout(job)
    headroom_bits = prove_bounds(job, layout)
    if not is_bundle(job_path):
        check_min_codes(job, layout)
    hardware = Hardware(
        worker_count=worker_count,
        machine_count=machine_count or choose_machine_count(worker_count),
        thread_count=thread_count,
        replica_count=replica_count,
        machine_core_count=core_count,
        bandwidth_bytes_per_s=None if bandwidth_mb_per_s is None else bandwidth_mb_per_s * 1e6,
        latency_s=latency_ms / 1e3,
        gigaops_per_core=DEFAULT_GIGAOPS_PER_CORE if gigaops_per_core is None else gigaops_per_core,
        recompute_fraction=recompute_fraction,
    )
    if deadline_hours is not None:
        hardware = find_cheapest_hardware(job, layout, hardware, deadline_hours)
    tightest_accumulator = min(headroom_bits, key=headroom_bits.__getitem__)
    result = {
        "job_hash": hash_job(job),
        "numerics_version": job.numerics_version,
        "parameter_count": layout.parameter_count,
        "dense_parameter_count": layout.dense_parameter_count,
        "chunk_count": layout.chunk_count,
        "overflow_headroom_bits": headroom_bits[tightest_accumulator],
        "tightest_accumulator": tightest_accumulator,
        "worker_count": hardware.worker_count,
        "thread_count": hardware.thread_count,
        "machine_count": hardware.machine_count,
        **msgspec.structs.asdict(capacity := estimate_capacity(job, layout, hardware)),
    }
    if stable_machine_count is not None:
        result |= estimate_stable_disks(layout, hardware, capacity, stable_machine_count)
    if machine_count := find_fewer_machines(job, layout, hardware):
        result["equally_fast_machine_count"] = machine_count
        result["machine_advice"] = (
            f"{machine_count} machines would be as fast as {hardware.machine_count} at this batch"
        )
    if target_worker_count is not None:
        result |= _advise_batch(job, target_worker_count, as_json)
    print_result(
        result | ({"accumulator_headroom_bits": headroom_bits} if as_json else {}), as_json
    )


def _advise_batch(job: "Job", worker_count: int, as_json: bool) -> dict[str, object]:
    from exactring.tuning.large_batch import choose_batch_factor, list_scaled_keys

    keys, factor = list_scaled_keys(job, worker_count), choose_batch_factor(job, worker_count)
    advice = f"keep the batch: at equal quality, no larger one is faster on {worker_count} workers"
    if factor > 1:
        advice = (
            f"on {worker_count} workers, {factor} times the batch is faster at similar quality; "
            "the advised keys make it another job, so compare the two models once"
        )
    lines = [f"{name} = {json.dumps(value)}" for name, value in keys.items()]
    return {"advice": advice, "advised_keys": keys if as_json else lines}


COMMANDS = {"plan": run_plan}
