"""Time the product beside PyTorch DDP, or observe a running cluster.

Goodput is saved samples per second with default settings and TLS. A layout is PROCESSESxTHREADS,
and for the product optionally xMACHINES. Both sides use the cores that this process may run on.
"""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from benchmarks import observation
from benchmarks.model_health import measure_run_health
from benchmarks.observation import Throughput, read_processor_time_s
from benchmarks.workloads import (
    WORKLOADS,
    add_directory_option,
    add_job_options,
    get_job_settings,
    get_workload,
    write_job_file,
)
from exactring.cluster.client import CoordinatorClient

HEADER = (
    "workload        batch side    layout  samples/s (range)         p50 ms  p99 ms"
    " wire MB  mem MB  CPU ms  active    loss"
)


def time_product(job_path: Path, batch_size: int, layout: str, options: argparse.Namespace):
    arguments = shlex.split(options.train_options)
    for name, value in zip(
        ("--workers", "--threads", "--machines"), layout.split("x"), strict=False
    ):
        arguments += [name, value]
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        run_directory = Path(name, "run")
        with observation.start_training(job_path, run_directory, arguments) as (client, _):
            observation.wait_until(lambda: observation.read_events(client, "training_resumed"))
            start_s, start_processor_s = time.time(), read_processor_time_s(run_directory)
            throughput = observation.measure_throughput(client, batch_size, options.seconds)
            processor_s = read_processor_time_s(run_directory) - start_processor_s
            step_count = (time.time() - start_s) * throughput.samples_per_second / batch_size
            memory_bytes = max(observation.measure_worker_memory(run_directory))
            health = measure_run_health(
                run_directory, observation.create_credentials(job_path.parent)
            )
    return throughput._replace(
        memory_bytes=memory_bytes, processor_s_per_step=processor_s / step_count, **health._asdict()
    )


def time_peer(workload: str, batch_size: int, layout: str, options: argparse.Namespace):
    process_count, thread_count = layout.split("x")
    command = [sys.executable, "-m", "benchmarks.peer", workload, "--batch-size", str(batch_size)]
    command += ["--processes", process_count, "--threads", thread_count]
    command += ["--seconds", str(options.seconds), *shlex.split(options.peer_options)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return Throughput(**json.loads(output.splitlines()[-1]))


def time_bare_steps(job_path: Path, options: argparse.Namespace):
    command = [sys.executable, "-m", "benchmarks.bare_steps", job_path, str(options.seconds)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return Throughput(**json.loads(output))


def format_row(key: tuple[str, int, str, str], runs: list[Throughput]) -> str:
    """Show the median run and the range of the runs."""
    workload, batch_size, side, layout = key
    runs = sorted(runs)
    run = runs[(len(runs) - 1) // 2]
    rates = f"{runs[0].samples_per_second:.0f}-{runs[-1].samples_per_second:.0f}"
    scales = (
        (run.sent_bytes_per_step, 1e-6, ".1f"),
        (run.memory_bytes, 1e-6, ".1f"),
        (run.processor_s_per_step, 1e3, ".1f"),
        (run.active_share, 1, ".1%"),
        (run.final_loss, 1, ".4f"),
    )
    costs = "".join(
        f"{'-':>8}" if cost is None else f"{cost * scale:>8{style}}"
        for cost, scale, style in scales
    )
    return (
        f"{workload:<13}{batch_size:>8} {side:<8}{layout:<8}{run.samples_per_second:>9.0f} "
        f"{f'({rates})':<16}{run.median_step_s * 1e3:>8.1f}{run.p99_step_s * 1e3:>8.1f}"
        f"{costs}"
    )


def print_table(results: dict[tuple[str, int, str, str], list[Throughput]]) -> None:
    best_rates: dict[tuple[str, int], dict[str, float]] = defaultdict(lambda: defaultdict(float))
    print(HEADER)
    for key, runs in results.items():
        print(format_row(key, runs))
        rate = statistics.median_low(run.samples_per_second for run in runs)
        best_rates[key[:2]][key[2]] = max(best_rates[key[:2]][key[2]], rate)
    for (workload, batch_size), rates in best_rates.items():
        for side in sorted(rates.keys() - {"product"}) if "product" in rates else ():
            ratio = rates["product"] / rates[side]
            print(f"{workload} {batch_size}: best product / best {side} = {ratio:.2f}")


def describe_processor() -> str:
    """Name the processor, and the instructions that decide each side's speed."""
    lines = Path("/proc/cpuinfo").read_text().split("\n\n")[0].splitlines()
    fields = {name.strip(): value.strip() for name, _, value in (x.partition(":") for x in lines)}
    flags = {"avx2", "avx512_vnni", "avx512_bf16", "amx_bf16"} & {*fields.get("flags", "").split()}
    name = f"{fields.get('model name')} (family {fields.get('cpu family')})"
    return f"{name} with {', '.join(sorted(flags))}"


def compare_sides(options: argparse.Namespace) -> None:
    results = defaultdict(list)

    def record_run(key: tuple[str, int, str, str], run: Throughput) -> None:
        results[key].append(run)
        print(format_row(key, [run]), file=sys.stderr, flush=True)

    for workload in options.workloads:
        for batch_size in options.batch_sizes or [get_workload(workload).batch_size]:
            for _ in range(options.repeats):
                for layout in options.layouts:
                    job_path = write_job_file(
                        workload, options.directory, batch_size, **get_job_settings(options)
                    )
                    run = time_product(job_path, batch_size, layout, options)
                    record_run((workload, batch_size, "product", layout), run)
                    if options.bare:
                        run = time_bare_steps(job_path, options)
                        record_run((workload, batch_size, "bare", "-"), run)
                for layout in options.peer_layouts:
                    run = time_peer(workload, batch_size, layout, options)
                    record_run((workload, batch_size, "peer", layout), run)
    print(describe_processor())
    print(f"{len(os.sched_getaffinity(0))} cores, {options.repeats} alternating runs of each")
    print_table(results)


def observe_cluster(options: argparse.Namespace) -> None:
    client = CoordinatorClient(options.url, options.credentials)
    observation.wait_until(lambda: client.read_status().saved_step)
    status = client.read_status()
    batch_size = json.loads(client.read_ledger(status.saved_step).splitlines()[0])["sample_count"]
    throughput = observation.measure_throughput(client, batch_size, options.seconds)
    sizes = {"worker_count": status.worker_count, "machine_count": status.machine_count}
    health = measure_run_health(options.url, options.credentials)
    print(json.dumps(throughput._asdict() | sizes | health._asdict()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    compare = commands.add_parser("compare", help="run both sides on this host")
    compare.add_argument("workloads", nargs="+", choices=WORKLOADS)
    compare.add_argument("--batch-sizes", nargs="+", type=int)
    compare.add_argument("--layouts", nargs="*", default=[], help="of the product")
    compare.add_argument("--peer-layouts", nargs="*", default=[])
    compare.add_argument("--bare", action="store_true", help="also time benchmarks.bare_steps")
    compare.add_argument("--train-options", default="", help="passed to `exactring train`")
    compare.add_argument("--peer-options", default="", help="passed to benchmarks.peer")
    add_job_options(compare)
    compare.add_argument("--repeats", type=int, default=3)
    add_directory_option(compare)
    compare.set_defaults(run=compare_sides)
    observe = commands.add_parser("observe", help="measure a running cluster, and print JSON")
    observe.add_argument("url", help="comma-separated coordinator URLs")
    observe.add_argument("--credentials", type=Path)
    observe.set_defaults(run=observe_cluster)
    for command in (compare, observe):
        command.add_argument("--seconds", type=float, default=10, help="least time measured")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
