"""The work for the next generation that happens while the current one trains.

Joiners pass their probation, and every worker prefetches the embedding chunks that it will gain.
"""

import bisect

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.generation import Generation, describe_members
from exactring.cluster.control.placement import list_held_chunks, place_on_workers
from exactring.cluster.control.restore import FetchPlanner, Source
from exactring.cluster.control.roster import Worker
from exactring.job.layout import STATE_BYTES_PER_VALUE

# A preparation may take BASE_TIMEOUT failure timeouts, plus the time of its largest prefetch.
BASE_TIMEOUT = 12
MIN_PREFETCH_BYTES_PER_S = 2_000_000


class Preparation:
    def __init__(
        self, context: Context, generation: Generation, joiners: list[Worker], number: int
    ) -> None:
        """Place the chunks on the workers of generation and joiners, and send their requests."""
        self._context, self._generation, self.number = context, generation, number
        self.joiners = joiners
        self.workers = sorted([*generation.workers, *joiners], key=_get_sort_key)
        in_memory = [
            frozenset(generation.held_chunks[generation.ranks[w]] if w in generation.ranks else ())
            for w in self.workers
        ]
        members = describe_members(self.workers)
        self.holders = place_on_workers(context.layout, members, in_memory, {}, context.run.options)
        self._probed_members = {joiner: self._choose_probed_members(joiner) for joiner in joiners}
        self._reports: dict[Worker, protocol.Prepared | None] = {}
        self._pending_count = 0
        self.timeout_s = BASE_TIMEOUT * context.timeout_s
        self._started_at_s = context.now_s
        self._send_requests(in_memory)

    @property
    def is_finished(self) -> bool:
        """Every worker has answered, or the timeout has expired."""
        return not self._pending_count or self._context.now_s > self._started_at_s + self.timeout_s

    def receive_report(self, worker: Worker, report: protocol.Prepared) -> None:
        if report.number == self.number and self._reports.get(worker, report) is None:
            self._reports[worker] = report
            self._pending_count -= 1

    def find_probation_problem(self, joiner: Worker) -> str | None:
        """Return why joiner is not admitted. Call it once is_finished.

        The members are in a running generation, so their links work. If all the probes in one
        direction fail, the joiner is at fault.
        """
        report, members = self._reports[joiner], self._probed_members[joiner]
        if report is None:
            return f"it did not finish within {self.timeout_s:.0f} s"
        if report.problem is not None:
            return report.problem
        names = " or ".join(member.hello.machine.name for member in members)
        errors = [_find_probe_error(report, member) for member in members]
        if all(errors):
            return f"it cannot connect to {names}: {errors[0]}"
        errors = [_find_probe_error(self._reports[member], joiner) for member in members]
        if all(errors):
            host, port = joiner.address
            return f"{names} cannot connect to its advertised address {host}:{port}: {errors[0]}"
        return None

    def cancel(self) -> None:
        """Make the workers drop what they have prefetched."""
        for worker in self._reports:
            self._context.send(worker.connection_id, protocol.CancelPreparation())

    def _choose_probed_members(self, joiner: Worker) -> list[Worker]:
        """Return the members before and after the joiner's machine, which are on other machines."""
        workers, name = self._generation.workers, joiner.hello.machine.name
        before = bisect.bisect_left(workers, name, key=_get_machine_name) - 1
        after = bisect.bisect_right(workers, name, key=_get_machine_name)
        return list(dict.fromkeys((workers[before], workers[after % len(workers)])))

    def _send_requests(self, in_memory: list[frozenset[int]]) -> None:
        context, generation, planner = self._context, self._generation, FetchPlanner(b"")
        assert generation.plan is not None, f"generation {generation.number} has not started"
        layout, plan = context.layout, replace(generation.plan, members=[], holders=b"")
        for worker, chunks in zip(generation.workers, generation.held_chunks, strict=True):
            planner.add_source(Source("memory", _get_machine_name(worker), worker.address), chunks)
        probed_addresses: dict[Worker, list[tuple[str, int]]] = {}
        for joiner, members in self._probed_members.items():
            probed_addresses[joiner] = [member.address for member in members]
            for member in members:
                probed_addresses.setdefault(member, []).append(joiner.address)
        largest_value_count = 0
        held_chunks = list_held_chunks(self.holders, len(self.workers))
        for worker, chunks, present in zip(self.workers, held_chunks, in_memory, strict=True):
            gained = [c for c in chunks if c >= layout.dense_chunk_count and c not in present]
            if not gained and worker not in probed_addresses:
                continue
            probation = None
            if worker not in generation.ranks:
                probation = protocol.Probation(plan, chunks, len(self.workers))
            request = protocol.Prepare(
                generation=generation.number,
                number=self.number,
                fetches=planner.plan_fetches(_get_machine_name(worker), gained),
                probed_addresses=probed_addresses.get(worker, []),
                timeout_s=generation.link_timeout_s,
                probation=probation,
            )
            context.send(worker.connection_id, request)
            self._reports[worker] = None
            largest_value_count = max(largest_value_count, layout.chunk_value_counts[gained].sum())
        self._pending_count = len(self._reports)
        largest_byte_count = STATE_BYTES_PER_VALUE * int(largest_value_count)
        self.timeout_s += largest_byte_count / MIN_PREFETCH_BYTES_PER_S


def _find_probe_error(report: protocol.Prepared | None, peer: Worker) -> str | None:
    errors = report.probe_errors if report else ()
    return next((error for address, error in errors if address == peer.address), None)


def _get_machine_name(worker: Worker) -> str:
    return worker.hello.machine.name


def _get_sort_key(worker: Worker) -> tuple[str, int]:
    return worker.hello.machine.name, worker.hello.worker_index
