"""What the parts of one worker's ring share."""

from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import Layout
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.kernels.threads import ThreadPool
from exactring.numerics.held_state import HeldState
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.collective.dataflow import Dataflow
from exactring.step.collective.links import Links
from exactring.step.collective.plan import RingPlan
from exactring.step.collective.routes import Routes
from exactring.step.recomputation import CheckGroups
from exactring.step.rows.routes import RowDelivery, choose_row_delivery
from exactring.transport.frames import FrameKey, Header
from exactring.transport.link_io import URGENT

PEERS_READY = "peers ready"  # the event that permits this worker's first partial sum
WEIGHTS_UNUSED = "weights unused"  # the event that this step reads the compute weights no more
# In large steps and between hosts, tasks and sockets are too much for one thread
# (journal/overlapped-steps.md).
_MIN_THREAD_COUNT_FOR_IO_THREAD = 4


def get_layer_event(layer_index: int) -> Hashable:
    """Return the event that the backward pass has finished layer_index."""
    return ("layer", layer_index)


@dataclass
class StepRecords:
    """What one step's tasks report, from any thread. Checksums are summed modulo 2**64."""

    gradient_checksums: list[int] = field(default_factory=list)
    reported_total_checksums: list[int] = field(default_factory=list)
    replica_total_checksums: list[int] = field(default_factory=list)
    reported_difference_checksums: list[int] = field(default_factory=list)
    applied_difference_checksums: list[int] = field(default_factory=list)
    dense_totals: list[int] = field(default_factory=list)  # plain sums of computed gradients
    factor_checksums: list[int] = field(default_factory=list)  # packed, minus unpacked
    # Those of the embedding rows served, and minus those received. All workers' add up to zero.
    delivered_row_checksums: list[int] = field(default_factory=list)
    # Of the totals that this worker reports, in the form of the statistics' gradient checksum.
    applied_gradient_checksums: list[int] = field(default_factory=list)
    busy_seconds: list[float] = field(default_factory=list)

    def list_checksums(self) -> tuple[list[int], ...]:
        return (
            self.gradient_checksums,
            self.reported_total_checksums,
            self.replica_total_checksums,
            self.reported_difference_checksums,
            self.applied_difference_checksums,
            self.dense_totals,
            self.applied_gradient_checksums,
        )


@dataclass
class RingContext:
    plan: RingPlan
    rank: int
    layout: Layout
    routes: Routes
    check_groups: CheckGroups
    weights: ComputeWeights
    trainer: SliceTrainer
    held_state: HeldState
    pool: ThreadPool
    dataflow: Dataflow
    links: Links
    records: StepRecords = field(default_factory=StepRecords)

    def __post_init__(self) -> None:
        self.computes = self.plan.members[self.rank].computes
        self.thread_count = self.plan.members[self.rank].thread_count
        self.has_spare_core = self.thread_count >= _MIN_THREAD_COUNT_FOR_IO_THREAD
        self.reported_chunks: Int64Array = np.flatnonzero(self.routes.is_reporter)
        self.confirmed_chunks: Int64Array = np.flatnonzero(self.routes.is_confirmer)
        layout = self.layout
        self.row_delivery = choose_row_delivery(self.plan, self.trainer.job, layout)
        self.fetches_rows = self.row_delivery is RowDelivery.FETCHED_ROWS
        # Computing workers have a copy of the compute weights of the chunks below this index.
        self.copied_chunk_count = (
            layout.dense_chunk_count if self.fetches_rows else layout.chunk_count
        )
        self._digests: dict[bool, list[tuple[Int64Array, Bytes]]] = {False: [], True: []}

    def send(self, key: FrameKey, payload: Bytes, priority: int = URGENT) -> None:
        header = Header(self.dataflow.step, self.dataflow.collective, key, len(payload))
        self.links.send(header, payload, priority)

    def hash_chunks(self, chunk_indices: Int64Array, is_confirming: bool = False) -> None:
        digests = self.held_state.hash_chunks(chunk_indices, self.pool.get_thread_state_address())
        self.record_digests(chunk_indices, digests, is_confirming)

    def record_digests(self, chunks: Int64Array, digests: Bytes, is_confirming: bool) -> None:
        # Assigning into an array would release the GIL, and waiting for it costs more.
        self._digests[is_confirming].append((chunks, digests))

    def take_digests(self, is_confirming: bool) -> tuple[Int64Array, Bytes]:
        """Return the chunks hashed for a summary tree since the last call, and their digests."""
        nothing = np.empty(0, np.int64), np.empty((0, DIGEST_BYTES), np.uint8)
        indices, digests = zip(nothing, *self._digests[is_confirming], strict=True)
        self._digests[is_confirming] = []
        return np.concatenate(indices), np.concatenate(digests)


class Segment(NamedTuple):
    """Chunks with the same gather routes, which travel in one frame."""

    item: int
    chunk_indices: Int64Array


def cut_segments(routes: Routes, sizes: Int64Array, max_size: int) -> list[Segment]:
    """Group the chunks by their gather routes, up to a total of max_size."""
    groups: list[list[int]] = []
    open_groups: dict[bytes, tuple[list[int], int]] = {}
    for index, size in enumerate(sizes.tolist()):
        key = routes.gather_keys[index].tobytes()
        group, total = open_groups.get(key, ([], 0))
        if not group or total + size > max_size:
            group, total = [], 0
            groups.append(group)
        group.append(index)
        open_groups[key] = (group, total + size)
    return [Segment(item, np.array(group, np.int64)) for item, group in enumerate(groups)]
