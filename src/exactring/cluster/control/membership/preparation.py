"""The work for the next generation that happens while the current one trains.

Joiners pass their probation, and every worker prefetches the embedding chunks that it will gain.
Then all workers create their next executors, and open their links.
"""

import bisect
from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import list_held_chunks, place_on_workers
from exactring.cluster.control.membership.generation import (
    Generation,
    Successor,
    compute_link_timeout_s,
    describe_members,
)
from exactring.cluster.control.membership.plan_tree import send_starts
from exactring.cluster.control.membership.rank_order import order_workers
from exactring.cluster.control.membership.restore import FetchPlanner, Source
from exactring.cluster.control.roster import Worker
from exactring.job.layout import CHUNK_VALUE_COUNT, STATE_BYTES_PER_VALUE

# A preparation may take this many failure timeouts, plus the time of its largest transfer.
BASE_TIMEOUT_FACTOR = 12
MIN_PREFETCH_BYTES_PER_S = 2_000_000
CONNECT_TIMEOUT_FACTOR = 2  # link timeouts, after which the next generation opens its own links
MAX_EARLY_CONNECTION_COUNT = 2048  # of all joiners together, for their first pages


class Preparation:
    def __init__(
        self,
        context: Context,
        generation: Generation,
        joiners: list[Worker],
        number: int,
        is_postponed: bool,
    ) -> None:
        """Place the chunks on the workers of generation and joiners, and send their requests.

        If is_postponed, nothing is prefetched, because the copies would be outdated when needed.
        """
        self._context, self._generation, self._number = context, generation, number
        self.joiners, self.is_postponed = joiners, is_postponed
        staying = [w for w in generation.workers if w not in generation.departing_workers]
        workers = order_workers([*staying, *joiners], generation.machine_names)
        current_chunks = dict(zip(generation.workers, generation.held_chunks, strict=True))
        in_memory = [frozenset(current_chunks.get(worker, ())) for worker in workers]
        members = describe_members(workers)
        holders = place_on_workers(
            context.layout, members, in_memory, {}, context.run.options, context.leaving_machines
        )
        # Those of the next generation, for each of its workers.
        self.held_chunks = dict(zip(workers, list_held_chunks(holders, len(workers)), strict=True))
        assert generation.plan is not None, f"generation {generation.number} has not started"
        # None once a joiner is removed. Its attempt is that of generation until links are opened.
        self._plan: protocol.Plan | None = replace(
            generation.plan,
            members=members,
            holders=holders.astype("<i4").tobytes(),
            replica_count=holders.shape[1],
            slice_sizes=[],
        )
        self.is_connecting = False  # the probation and the first rounds of the prefetch are over
        self._probed_members = _choose_probed_members(sorted(staying, key=_get_sort_key), joiners)
        self._reports: dict[Worker, protocol.Prepared] = {}
        self._pending: set[Worker] = set()
        self._started_at_s = context.now_s
        byte_count = self._send_requests(in_memory, compute_link_timeout_s(context, members))
        self._timeout_s = (
            BASE_TIMEOUT_FACTOR * context.timeout_s + byte_count / MIN_PREFETCH_BYTES_PER_S
        )

    @property
    def is_finished(self) -> bool:
        """Every worker has answered, or the timeout has expired."""
        return not self._pending or self._context.now_s > self._started_at_s + self._timeout_s

    def receive_report(self, worker: Worker, report: protocol.Prepared) -> None:
        if report.number == self._number and worker in self._pending:
            self._reports[worker] = report
            self._pending.remove(worker)

    def request_links(self, number: int) -> None:
        """Start the second phase, unless a relay would need the routes of two plans at once."""
        context, workers = self._context, list(self.held_chunks)
        if self._plan is None or self._plan.detours or self.is_postponed:
            return
        self._plan = replace(self._plan, attempt=context.allocate_attempt())
        self._number, self.is_connecting, self._pending = number, True, set(workers)
        self._started_at_s = context.now_s
        self._timeout_s = CONNECT_TIMEOUT_FACTOR * self._plan.failure_timeout_s
        plan = protocol.encode_message(self._plan)
        starts = [
            protocol.Start(self._generation.number, plan, rank, "keep", [], None, None, number)
            for rank in range(len(workers))
        ]
        send_starts(context, workers, starts)

    def describe_successor(self) -> Successor:
        problems = (report.problem for report in self._reports.values())
        has_links = self.is_connecting and not (self._pending or any(problems))
        return Successor(self.held_chunks, self._plan, has_links)

    def find_probation_problem(self, joiner: Worker) -> str | None:
        """Return why joiner is not admitted. Call it once is_finished.

        The members are in a running generation, so their links work. If all the probes in one
        direction fail, the joiner is at fault.
        """
        report, members = self._reports.get(joiner), self._probed_members[joiner]
        if report is None:
            return f"it did not finish within {self._timeout_s:.0f} s"
        if report.problem is not None:
            return report.problem
        names = " or ".join(map(_get_machine_name, members))
        errors = [_find_probe_error(report, member) for member in members]
        if all(errors):
            return f"it cannot connect to {names}: {errors[0]}"
        errors = [_find_probe_error(self._reports.get(member), joiner) for member in members]
        host, port = joiner.address
        if all(errors):
            return f"{names} cannot connect to its advertised address {host}:{port}: {errors[0]}"
        if error := _find_probe_error(report, joiner):
            return (
                f"its own workers cannot connect to its advertised address {host}:{port}: {error}"
            )
        return None

    def remove_joiners(self, joiners: Collection[Worker]) -> None:
        self.joiners = [joiner for joiner in self.joiners if joiner not in joiners]
        self._plan = None
        for joiner in sorted(joiners, key=_get_sort_key):
            self._context.send(joiner.connection_id, protocol.CancelPreparation())
            self._pending.discard(joiner)
            self._reports.pop(joiner, None)
            del self.held_chunks[joiner]

    def cancel(self) -> None:
        """Make the workers drop what they have prefetched."""
        for worker in self.held_chunks:
            if worker in self._pending or worker in self._reports:
                self._context.send(worker.connection_id, protocol.CancelPreparation())

    def _send_requests(self, in_memory: list[frozenset[int]], link_timeout_s: float) -> int:
        """Return a bound on the bytes that one worker fetches, or that one machine serves."""
        context, generation, planner = self._context, self._generation, FetchPlanner(b"")
        assert generation.plan is not None, f"generation {generation.number} has not started"
        plan = replace(generation.plan, members=[], holders=b"", slice_sizes=[])
        for worker, chunks in zip(generation.workers, generation.held_chunks, strict=True):
            if worker not in generation.departing_workers:  # they would miss the last round
                source = Source("memory", _get_machine_name(worker), worker.address)
                planner.add_source(source, chunks)
        probed_addresses: dict[Worker, list[tuple[str, int]]] = {}
        for joiner, members in self._probed_members.items():
            probed_addresses[joiner] = [member.address for member in members]
            if joiner.hello.machine_worker_count > 1:  # its machine's other workers dial it too
                probed_addresses[joiner].append(joiner.address)
            for member in members:
                probed_addresses.setdefault(member, []).append(joiner.address)
        is_few = len(self.joiners) * len(generation.workers) <= MAX_EARLY_CONNECTION_COUNT
        addresses = tuple(worker.address for worker in generation.workers if is_few)
        largest_count, first_chunk = 0, context.layout.dense_chunk_count
        for (worker, chunks), present in zip(self.held_chunks.items(), in_memory, strict=True):
            gained = [chunk for chunk in chunks if chunk >= first_chunk and chunk not in present]
            gained = [] if self.is_postponed else gained
            if not gained and worker not in probed_addresses:
                continue
            probation = None
            if worker not in generation.ranks:
                probation = protocol.Probation(
                    plan, chunks, len(self.held_chunks), generation.retention, addresses
                )
            request = protocol.Prepare(
                generation=generation.number,
                number=self._number,
                fetches=planner.plan_fetches(_get_machine_name(worker), gained),
                probed_addresses=probed_addresses.get(worker, []),
                timeout_s=link_timeout_s,
                probation=probation,
            )
            context.send(worker.connection_id, request)
            self._pending.add(worker)
            largest_count = max(largest_count, len(gained))
        largest_count = max(largest_count, planner.count_largest_load())
        return largest_count * CHUNK_VALUE_COUNT * STATE_BYTES_PER_VALUE


def _choose_probed_members(
    members: list[Worker], joiners: list[Worker]
) -> dict[Worker, list[Worker]]:
    """Pair each joiner with a member before and one after its machine, in name order.

    Joiners between the same two members go further and further out, so that all members share
    the probes. members are on two machines or more, so the nearest are on other machines.
    """
    probed_members: dict[Worker, list[Worker]] = {}
    joiner_counts: Counter[int] = Counter()
    for joiner in joiners:
        name = _get_machine_name(joiner)
        before = bisect.bisect_left(members, name, key=_get_machine_name) - 1
        after = bisect.bisect_right(members, name, key=_get_machine_name)
        distance = joiner_counts[before] % (len(members) - (after - before - 1))
        joiner_counts[before] += 1
        indices = (before - distance) % len(members), (after + distance) % len(members)
        probed_members[joiner] = [members[index] for index in dict.fromkeys(indices)]
    return probed_members


def _find_probe_error(report: protocol.Prepared | None, peer: Worker) -> str | None:
    errors = report.probe_errors if report else ()
    return next((error for address, error in errors if address == peer.address), None)


def _get_machine_name(worker: Worker) -> str:
    return worker.hello.machine.name


def _get_sort_key(worker: Worker) -> tuple[str, int]:
    return worker.hello.machine.name, worker.hello.worker_index
