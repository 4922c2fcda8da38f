"""Times steps on a ring of worker processes on this host, without coordinator or saves.

    python -m benchmarks.ring dense --machines cccccc ccccc ccccc

A machine has one letter per worker: c computes, h only holds. "4xcc" is four machines of "cc".
"""

import argparse
import ctypes
import multiprocessing
import resource
import subprocess
import tempfile
import time
from pathlib import Path
from typing import get_args

import numpy as np

from benchmarks.workloads import WORKLOADS, write_job_file
from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.compat.job_loading import load_job
from exactring.step.collective import offset_trees
from exactring.step.collective.plan import CheckMode, Collective
from exactring.step.dense import waves
from exactring.system.allocator import configure_allocator
from tests.support.rings import RingWorker, build_members, build_plan

CLONE_NEWNET = 0x40000000


def enter_network_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise SystemExit("--link-mbit needs the right to create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_incoming_rates(ports, rate_mbit):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, port in enumerate(ports, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {rate_mbit}mbit "
            "quantum 65536 burst 128k cburst 128k",
            f"filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:{index}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def run_worker(rank, job_path, members, options, credentials, ports, barrier, results):
    configure_allocator()
    job, paths = load_job(job_path)
    tls = load_tls_contexts(credentials)
    worker = RingWorker(job, rank, options.threads, tls, paths.dataset)
    ports[rank] = worker.endpoint.port
    barrier.wait()
    members = tuple(m._replace(port=port) for m, port in zip(members, ports, strict=True))
    replica_count = options.replicas
    if replica_count != "all":
        replica_count = min(int(replica_count), len({member.machine for member in members}))
    plan = build_plan(
        members,
        worker.layout.chunk_count,
        replica_count,
        options.collective,
        120.0,
        factor_group_size=options.factor_group_size,
        recompute_fraction=options.recompute_fraction,
        check_mode=options.check_mode,
    )
    worker.initialize_state(plan)
    if rank == 0 and options.link_mbit:
        limit_incoming_rates(ports, options.link_mbit)
    barrier.wait()
    start_s = time.perf_counter()
    worker.join(plan)
    worker.ring.synchronize_weights(0)
    first_start_s = time.perf_counter() - start_s
    worker.fetch_rows(1)
    for step in range(1, options.warmup_steps + 1):
        worker.run_step(step)

    start_s = time.perf_counter()
    worker.join(plan._replace(generation=2))
    worker.ring.synchronize_weights(options.warmup_steps)
    restart_s = time.perf_counter() - start_s
    worker.fetch_rows(options.warmup_steps + 1)
    dataflow = worker.ring.context.dataflow
    collective_count, task_count = dataflow.collective, dataflow.finished_task_count
    times_s, before = [time.perf_counter()], resource.getrusage(resource.RUSAGE_SELF)
    for step in range(options.warmup_steps + 1, options.warmup_steps + options.steps + 1):
        outcome = worker.run_step(step)
        times_s.append(time.perf_counter())
    after = resource.getrusage(resource.RUSAGE_SELF)
    results.put(
        {
            "step_s": np.median(np.diff(times_s)),
            "collectives": dataflow.collective - collective_count,
            "tasks": dataflow.finished_task_count - task_count,
            "first_start_s": first_start_s,
            "restart_s": restart_s,
            "user_s": after.ru_utime - before.ru_utime,
            "system_s": after.ru_stime - before.ru_stime,
            "page_faults": after.ru_minflt - before.ru_minflt,
            "remote_bytes": worker.ring.remote_sent_byte_count,
            "dense_count": worker.layout.dense_parameter_count,
            "hash": outcome.digest.weights_hash,
        }
    )
    worker.ring.wait_for_peers(step)
    worker.close()


def print_results(reports, machine_count, step_count):
    def per_step(name):
        return sum(report[name] for report in reports) / step_count

    first, machine_bytes = reports[0], per_step("remote_bytes") / machine_count
    print(
        f"step {first['step_s'] * 1e3:.2f} ms; "
        f"user {per_step('user_s') * 1e3:.0f} ms, system {per_step('system_s') * 1e3:.0f} ms, "
        f"{per_step('page_faults'):.0f} faults; {machine_bytes / 1e6:.3f} MB a machine "
        f"({machine_bytes / first['dense_count']:.3f} B a dense parameter); "
        f"{first['collectives'] / step_count:.0f} collectives, "
        f"{per_step('tasks') / len(reports):.0f} tasks a worker; "
        f"start {max(r['first_start_s'] for r in reports):.2f} s, "
        f"restart {max(r['restart_s'] for r in reports):.2f} s; hash {first['hash'][:8]}"
    )


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--machines", nargs="+", default=["cc", "c", "c"])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--batch-size", type=int)
    parser.add_argument("--numerics-version", type=int, default=2)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--warmup-steps", type=int, default=10)
    parser.add_argument("--replicas", default="3", help='a count, or "all"')
    parser.add_argument("--collective", choices=get_args(Collective), default="ring")
    parser.add_argument("--recompute-fraction", type=float, default=1.0)
    parser.add_argument("--check-mode", choices=get_args(CheckMode), default="auto")
    parser.add_argument("--stripes", type=int, default=offset_trees.MIN_STRIPE_COUNT)
    parser.add_argument("--factor-group-size", type=int, help="machines; 0 sends only sums")
    parser.add_argument("--waves", type=int, default=waves.BACKWARD_WAVE_COUNT)
    parser.add_argument("--learning-rate", help="a small one keeps all units active: more bytes")
    parser.add_argument("--link-mbit", type=int, help="caps what each worker receives; needs root")
    parser.add_argument("--no-tls", action="store_true")
    parser.add_argument("--data-dir", type=Path, help="keeps prepared datasets between runs")
    return parser.parse_args()


def main():
    options = parse_options()
    offset_trees.MIN_STRIPE_COUNT = options.stripes
    waves.BACKWARD_WAVE_COUNT = options.waves
    if options.link_mbit:
        enter_network_namespace()
    groups = [item.rpartition("x") for item in options.machines]
    machines = [roles for count, _, roles in groups for _ in range(int(count or 1))]
    members, context = build_members(machines, options.threads), multiprocessing.get_context("fork")
    shared = context.Array("i", len(members), lock=False), context.Barrier(len(members))
    results = context.Queue()
    with tempfile.TemporaryDirectory() as name:
        job_path = write_job_file(
            options.workload,
            options.data_dir or Path(name),
            options.batch_size,
            numerics_version=options.numerics_version,
        )
        if options.learning_rate:
            with job_path.open("a") as job_file:
                job_file.write(f"\n[optimizer]\nlearning_rate = {options.learning_rate}\n")
        credentials = None if options.no_tls else Path(name, "credentials")
        if credentials:
            create_credentials(credentials)
        arguments = job_path, members, options, credentials, *shared, results
        for rank in range(len(members)):
            context.Process(target=run_worker, args=(rank, *arguments), daemon=True).start()
        print_results([results.get(timeout=900) for _ in members], len(machines), options.steps)
        for process in context.active_children():
            process.join()


if __name__ == "__main__":
    main()
