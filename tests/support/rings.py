"""Ring workers without a coordinator, over real loopback sockets."""

import contextlib
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from exactring.datasets.source import open_source
from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.held_state import HeldState
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.assignments import SliceAssigner, decode_assignment
from exactring.step.collective.plan import RingMember, RingPlan
from exactring.step.executor import StepExecutor
from exactring.step.pipeline import StepPipeline
from exactring.transport.endpoint import Endpoint


def build_members(machines, thread_count=1):
    """machines has one string per machine: "c" per computing worker, "h" per holder-only one."""
    return tuple(
        RingMember(f"machine-{index:04}", "127.0.0.1", 0, thread_count, role == "c")
        for index, roles in enumerate(machines)
        for role in roles
    )


def place_holders(members, chunk_count, replica_count):
    """Deal chunks to all workers in turn, with replicas on the following machines."""
    if replica_count == "all":
        rows = np.arange(chunk_count)[:, None] + np.arange(len(members))
        return (rows % len(members)).astype(np.int32)
    machines = {}
    for rank, member in enumerate(members):
        machines.setdefault(member.machine, []).append(rank)
    groups = list(machines.values())
    rows = []
    for index in range(chunk_count):
        turn, first = divmod(index, len(groups))
        chosen = [groups[(first + shift) % len(groups)] for shift in range(replica_count)]
        rows.append([group[turn % len(group)] for group in chosen])
    return np.array(rows, np.int32)


def build_plan(
    members, chunk_count, replica_count=2, collective="ring", link_timeout_s=30.0, **options
):
    holders = place_holders(members, chunk_count, replica_count)
    return RingPlan("run/0", 1, members, holders, collective, link_timeout_s, **options)


class RingWorker:
    def __init__(self, job, rank, thread_count=1, tls=None, dataset_path=None):
        self.rank, self.layout, self.pool = rank, Layout(job), ThreadPool(thread_count)
        self.endpoint = Endpoint("127.0.0.1", 0, tls, lambda _: None)
        self.weights = ComputeWeights(self.layout)
        self.held_state = HeldState(job, self.layout)
        self.trainer = SliceTrainer(job, self.layout, self.weights, self.pool)
        self.source, self.schedule = open_source(job, dataset_path), Schedule(job)
        self.plan = self.ring = self.pipeline = None
        self.slice_edges = {}  # by step; the other steps are cut evenly

    def initialize_state(self, plan):
        held = np.flatnonzero((plan.holders == self.rank).any(axis=1))
        self.held_state.set_chunks(held)
        self.pool.run_tasks(lambda index: self.held_state.initialize_chunk(held[index]), len(held))

    def build_ring(self, plan, rank):
        parts = self.layout, self.weights, self.trainer, self.held_state, self.pool
        return StepExecutor(self.endpoint, plan, rank, *parts)

    def join(self, plan):
        self.leave()
        self.plan, self.ring = plan, self.build_ring(plan, self.rank)
        self.computing_ranks = [rank for rank, member in enumerate(plan.members) if member.computes]
        slice_sizes = [0] * len(plan.members)
        self.pipeline = StepPipeline(self.ring, self, sys.maxsize, slice_sizes)
        groups, sample_count = self.ring.context.check_groups, self.layout.global_batch_size
        self.assigner = SliceAssigner(plan.members, groups, sample_count, slice_sizes)
        self.pipeline.get_assignment = self.get_assignment
        self.ring.connect()

    def leave(self):
        if self.ring is not None:
            self.ring.close()
            self.pipeline.close()

    def get_assignment(self, step):
        count, slices = len(self.computing_ranks), np.zeros((len(self.plan.members), 2), np.int64)
        even_edges = [self.layout.global_batch_size * i // count for i in range(count + 1)]
        slices[self.computing_ranks] = [*itertools.pairwise(self.slice_edges.get(step, even_edges))]
        return decode_assignment(self.assigner.add_checks(slices)[self.rank])

    def announce_slice(self, first_step, positions, is_own):
        pass

    def notify_idle_network(self):
        pass

    def open_slice(self, step, cursor, positions, is_own):
        return lambda indices: self.source.read_batch(indices, self.pool.get_thread_state_address())

    def fetch_rows(self, step):
        self.pipeline.prepare_first_step(step, self.schedule.find_cursor(step - 1))

    def run_step(self, step):
        cursor = self.schedule.find_cursor(step - 1)
        result = self.pipeline.run_step(step, cursor, lambda: 1 << self.rank % 60)
        self.held_state.commit()
        return result

    def close(self):
        self.leave()
        self.endpoint.close()
        self.pool.close()


class RingCluster:
    """All workers as threads of this process."""

    def __init__(self, job, members, tls=None, **plan_options):
        self.workers = [RingWorker(job, r, m.thread_count, tls) for r, m in enumerate(members)]
        members = tuple(
            member._replace(port=worker.endpoint.port)
            for member, worker in zip(members, self.workers, strict=True)
        )
        self.plan = build_plan(members, self.workers[0].layout.chunk_count, **plan_options)
        self.executor = ThreadPoolExecutor(len(members))

    def submit_all(self, call):
        return [self.executor.submit(call, worker) for worker in self.workers]

    def run_all(self, call):
        return [future.result(timeout=120) for future in self.submit_all(call)]

    def start_generation(self, step):
        self.plan = self.plan._replace(generation=self.plan.generation + 1)
        self.run_all(lambda worker: worker.join(self.plan))
        digests = self.run_all(lambda worker: worker.ring.synchronize_weights(step))
        self.run_all(lambda worker: worker.fetch_rows(step + 1))
        return digests

    def close(self):
        for worker in self.workers:
            worker.close()
        self.executor.shutdown()


@contextlib.contextmanager
def start_cluster(job, machines, thread_count=1, tls=None, **plan_options):
    cluster = RingCluster(job, build_members(machines, thread_count), tls, **plan_options)
    with contextlib.closing(cluster):
        cluster.run_all(lambda worker: worker.initialize_state(cluster.plan))
        cluster.start_generation(0)
        yield cluster
