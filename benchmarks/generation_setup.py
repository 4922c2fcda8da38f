"""Count what one lost machine changes for the others, and time a worker's set-up of a generation.

It builds the real placement and rings in one process, without sockets or state. A new peer costs a
connection, and in a large network a slow first packet.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.workloads import WORKLOADS, write_job_file
from exactring.cluster.control.copies.placement import list_held_chunks, place_on_workers
from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.compat.job_loading import load_job
from exactring.job.spec import Job
from exactring.step.collective.plan import RingMember, RingPlan
from tests.support.rings import RingWorker

SAMPLED_WORKER_COUNT = 24


def list_targets(worker: RingWorker, plan: RingPlan, rank: int) -> tuple[set[RingMember], float]:
    """Return the members that rank dials, and the processor seconds of building its ring."""
    started_at_s = time.process_time()
    ring = worker.build_ring(plan, rank)
    targets = ring.list_peers()[1]
    return {plan.members[peer] for peer in targets}, time.process_time() - started_at_s


def measure_loss(job: Job, machine_count: int, worker_count: int) -> str:
    worker, generator = RingWorker(job, 0), np.random.default_rng(0)
    everyone = [
        Member(f"machine-{machine:05}", "", index, 1, True)
        for machine in range(machine_count)
        for index in range(worker_count)
    ]
    survivors = [m for m in everyone if m.machine != everyone[len(everyone) // 3].machine]
    plans, held_chunks, moved_count, placement_s = [], {}, 0, 0.0
    for members in (everyone, survivors):
        in_memory = [frozenset(held_chunks.get(member, ())) for member in members]
        started_at_s = time.process_time()
        holders = place_on_workers(worker.layout, members, in_memory, {}, RunOptions())
        placement_s = time.process_time() - started_at_s
        held_chunks = dict(zip(members, list_held_chunks(holders, len(members)), strict=True))
        moved_count = sum(
            len(set(held_chunks[member]) - old)
            for member, old in zip(members, in_memory, strict=True)
        )
        ring_members = tuple(RingMember(m.machine, "", m.port, 1, True) for m in members)
        plans.append(RingPlan("run", 1, ring_members, holders, "ring", 5.0))
    rows = []
    for rank in generator.permutation(len(survivors))[:SAMPLED_WORKER_COUNT].tolist():
        before, _ = list_targets(worker, plans[0], everyone.index(survivors[rank]))
        after, ring_s = list_targets(worker, plans[1], rank)
        rows.append((len(after), len(after - before), ring_s))
    worker.close()
    peer_count, new_count, ring_s = map(statistics.mean, zip(*rows, strict=True))
    return (
        f"| {machine_count} x {worker_count} | {1000 * placement_s:.0f} ms "
        f"| {moved_count * machine_count / holders.size:.2f} | {1000 * ring_s:.0f} ms "
        f"| {peer_count:.0f} | {new_count:.1f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machine_counts", type=int, nargs="+")
    parser.add_argument("--workload", choices=WORKLOADS, default="weekly")
    parser.add_argument("--workers-per-machine", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job, _ = load_job(write_job_file(options.workload, Path(directory)))
    print("| Machines | Placement | Moved chunks per lost one | Ring set-up | Peers | New peers |")
    print("|---|---|---|---|---|---|")
    for machine_count in options.machine_counts:
        print(measure_loss(job, machine_count, options.workers_per_machine), flush=True)


if __name__ == "__main__":
    main()
