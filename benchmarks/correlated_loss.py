"""How often the loss of a random share of the machines destroys every copy of some chunk.

It draws losses against the product's own placement of the weekly job, and also prints the union
bound over that placement's sets of machines.
"""

import argparse
import math

import numpy as np

from benchmarks.workloads import WORKLOADS, build_job
from exactring.cluster.consensus.quorum import count_write_quorum
from exactring.cluster.control.commit.voters import MAX_VOTER_COUNT
from exactring.cluster.control.copies.placement import place_copies, place_on_machines
from exactring.cluster.control.copies.spare_saves import count_spare_copies
from exactring.cluster.settings import RunOptions
from exactring.job.layout import Layout


def list_copy_sets(layout: Layout, machine_count: int, options: RunOptions) -> np.ndarray:
    """Return the distinct sets of machines that have all copies of a chunk, one in each row."""
    names = [f"machine-{index}" for index in range(machine_count)]
    zones, replica_count = (
        dict.fromkeys(names),
        options.count_replicas(machine_count, machine_count),
    )
    rows = place_on_machines(layout, dict.fromkeys(names, ()), zones, replica_count)
    present: dict[str, list[int]] = {name: [] for name in names}
    for chunk, row in enumerate(rows):
        for machine in row:
            present[names[machine]].append(chunk)
    copy_count = replica_count + count_spare_copies(options, layout, machine_count)
    missing = place_copies(
        layout, present, zones, replica_count, copy_count=copy_count, spare_machines=zones
    )
    for machine, name in enumerate(names):
        for chunk in missing.get(name, ()):
            rows[chunk].append(machine)
    return np.unique(np.sort(rows), axis=0)


def simulate_losses(sets: np.ndarray, machine_count: int, lost_count: int, draw_count: int) -> int:
    """Return the number of draws in which all machines of some set are lost."""
    random, failure_count, batch_size = np.random.default_rng(0), 0, 10_000
    template = np.arange(machine_count) < lost_count
    for _ in range(draw_count // batch_size):
        is_lost = random.permuted(np.tile(template, (batch_size, 1)), axis=1).T.copy()
        failure_count += int(is_lost[sets].all(axis=1).any(axis=0).sum())
    return failure_count


def compute_loss_probability(machine_count: int, lost_count: int, size: int, count: int) -> float:
    """Return the probability that at least count of size given machines are among the lost."""
    return sum(
        math.comb(size, k) * math.comb(machine_count - size, lost_count - k)
        for k in range(count, min(size, lost_count) + 1)
    ) / math.comb(machine_count, lost_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machine_counts", type=int, nargs="+")
    parser.add_argument("--share", type=float, default=0.1)
    parser.add_argument("--spare-copies", type=int)
    parser.add_argument("--draws", type=int, default=1_000_000)
    arguments = parser.parse_args()
    layout = Layout(build_job(WORKLOADS["weekly"]))
    options = RunOptions(spare_copies=arguments.spare_copies)
    for machine_count in arguments.machine_counts:
        lost_count = round(arguments.share * machine_count)
        sets = list_copy_sets(layout, machine_count, options)
        set_count, size = sets.shape
        bound = set_count * compute_loss_probability(machine_count, lost_count, size, size)
        simulated = simulate_losses(sets, machine_count, lost_count, arguments.draws)
        blocking_count = MAX_VOTER_COUNT - count_write_quorum(MAX_VOTER_COUNT) + 1
        pause = compute_loss_probability(machine_count, lost_count, MAX_VOTER_COUNT, blocking_count)
        print(
            f"{lost_count} of {machine_count} machines, {set_count} sets of {size}: a chunk is "
            f"lost in at most {bound:.4%}, and in {simulated / arguments.draws:.4%} of "
            f"{arguments.draws} draws; the write quorum in {pause:.4%}"
        )


if __name__ == "__main__":
    main()
