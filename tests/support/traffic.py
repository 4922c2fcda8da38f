"""Counts a step's dense bytes between all machines, from the routes and frames that workers use."""

import numpy as np

from exactring.cluster.control.copies.placement import place_on_machines
from exactring.step.collective.factor_routes import list_factor_frames, list_subgroups
from exactring.step.collective.plan import RingPlan
from exactring.step.collective.routes import NO_PEER, compute_routes
from exactring.step.collective.topology import NO_TILE, Topology
from exactring.step.factors.flow import list_frame_parts, list_needed_strips
from exactring.step.factors.traffic import (
    PACKED_DIFFERENCE_BYTES,
    PACKED_FACTOR_BYTES,
    PACKED_SUM_BYTES,
)
from tests.support.rings import build_members


def build_remote_plan(layout, machine_count, machine_size=1, thread_count=8):
    """Return a plan with a host for each machine, and the product's placement on machines."""
    members = build_members(["c" * machine_size] * machine_count, thread_count)
    members = tuple(member._replace(host=member.machine) for member in members)
    present = {member.machine: () for member in members}
    zones = dict.fromkeys(present)
    machines = np.array(place_on_machines(layout, present, zones, min(3, machine_count)))
    holders = machines * machine_size + np.arange(len(machines))[:, None] % machine_size
    return RingPlan("run/0", 1, members, holders.astype(np.int32), "ring", 30.0)


def count_factor_bytes(plan, layout, tiling, row_count):
    """Return bytes by [sending machine, receiving machine]."""
    topology, chunks = Topology(plan.members), np.flatnonzero(tiling.positions != NO_TILE)
    counts = np.zeros((topology.machine_count,) * 2)
    for group in range(tiling.group_count):
        subgroups = list_subgroups(topology, tiling, group)
        workers = topology.find_tile_workers(tiling.group_count, tiling.positions[chunks], group)
        tiles = {rank: chunks[workers == rank] for ranks in subgroups for rank in ranks}
        needed_strips = list_needed_strips(layout, tiles)
        for rank in tiles:
            for frame in list_factor_frames(subgroups, tiling.collects_factors, rank):
                link = topology.machines[rank], topology.machines[frame.receiver]
                if link[0] != link[1]:
                    counts[link] += sum(s.width for _, s in list_frame_parts(frame, needed_strips))
    return counts * PACKED_FACTOR_BYTES * row_count / len(plan.members)


def count_sum_bytes(plan, layout, tiling):
    """Return the bytes of partial sums, totals and differences, as count_factor_bytes does."""
    topology, dense_count = Topology(plan.members), layout.dense_chunk_count
    counts = np.zeros((topology.machine_count,) * 2)
    for rank, machine in enumerate(topology.machines):
        routes = compute_routes(plan, rank, tiling, dense_count)
        for phase, value_bytes in (
            (routes.reduce, PACKED_SUM_BYTES),
            (routes.replicate, PACKED_SUM_BYTES),
            (routes.gather, PACKED_DIFFERENCE_BYTES),
        ):
            for hops in phase.outgoing:
                chunks = np.flatnonzero(hops.peers[:dense_count] != NO_PEER)
                sizes = value_bytes * layout.chunk_value_counts[chunks]
                np.add.at(counts[machine], topology.machines[hops.peers[chunks]], sizes)
    np.fill_diagonal(counts, 0)
    return counts


def replace_with_counts(load, counts):
    return load._replace(
        mean_bytes=counts.sum() / len(counts),
        machine_bytes=max(counts.sum(axis=0).max(), counts.sum(axis=1).max()),
        link_bytes=counts.max(),
    )
