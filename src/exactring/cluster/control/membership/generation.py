"""One running generation: its plan, its start and its adoption by a new leader."""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from exactring.cluster import protocol
from exactring.cluster.control.commit.known_ledger import KnownLedger
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.saves import SaveCollector
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.archives import list_archive_schedules
from exactring.cluster.control.copies.placement import (
    MIN_HOLDER_COUNT,
    defer_moves,
    keep_holders,
    list_held_chunks,
    place_on_workers,
)
from exactring.cluster.control.health.heartbeats import LARGE_CLUSTER_MACHINE_COUNT
from exactring.cluster.control.membership.plan_tree import send_starts
from exactring.cluster.control.membership.restore import (
    FetchPlanner,
    RestorePoint,
    Source,
    count_fewest_copies,
)
from exactring.cluster.control.memory_checks import check_entry
from exactring.cluster.control.roster import Worker
from exactring.cluster.protocol import Member, Saved
from exactring.job.arrays import Int32Array
from exactring.job.spec import Job
from exactring.step.collective.routes import NO_PEER
from exactring.storage.commit_record import Retention

# The bytes, per second of the failure timeout, that a machine may send or receive before the first
# step, if some chunk must move then. Larger moves of embedding chunks happen while the generation
# trains, at the price of one more generation (journal/membership-changes.md).
BLOCKING_BYTES_PER_TIMEOUT_S = 4_000_000


class Successor(NamedTuple):
    """What the workers have prepared for the next generation."""

    held_chunks: Mapping[Worker, list[int]]  # in rank order
    plan: protocol.Plan | None  # with these holders, unless some joiners have failed
    has_links: bool  # those of plan.attempt are open


class Generation:
    def __init__(
        self,
        context: Context,
        publisher: Publisher,
        ledger: KnownLedger,
        number: int,
        workers: list[Worker],
    ) -> None:
        self._context, self._publisher, self._ledger = context, publisher, ledger
        self.number, self.workers = number, workers
        self.ranks = {worker: rank for rank, worker in enumerate(workers)}
        self.started_at_s = context.now_s
        self.job: Job = publisher.latest.job if publisher.latest else context.run.job
        self.members = describe_members(workers)
        self.detours: tuple[protocol.Detour, ...] = ()  # set before start, or by adopt
        self.plan: protocol.Plan | None = None  # set by start or adopt
        self.has_deferred_moves = False  # the holders are not yet those of a balanced placement
        self.moves_due_at_s = context.now_s  # until then, a suspect may take its chunks back
        self.departing_workers: set[Worker] = set()  # they are not in the prepared successor
        self.is_training = False
        self.is_halting = False
        self._is_ending = False
        self.is_complete = False  # its last save is published
        self.uses_memory = False
        self.recomputed_head_step = -1  # the published step, if the generation starts before it
        self.save_count = 0
        self._phases_s: dict[Worker, dict[str, float]] = {}
        self.held_chunks: list[list[int]] = []  # by rank
        self.saves = SaveCollector(
            context,
            publisher,
            ledger,
            number=number,
            workers=workers,
            held_chunks=self.held_chunks,
        )

    def start(
        self,
        point: RestorePoint,
        last_step: int,
        first_save: protocol.FirstSave,
        successor: Successor | None,
        previous: "Generation | None",
    ) -> None:
        """Send the plan. successor is what the workers have prepared.

        previous is given only if none of its workers is lost. Its holders then keep their chunks.
        """
        prepared_chunks = successor.held_chunks if successor else {}
        prepared = successor.plan if successor and list(prepared_chunks) == self.workers else None
        holders = _decode_holders(prepared) if prepared else None
        if previous and not successor and point.step < last_step:
            holders = self._keep_holders(point, previous)
        if holders is None:
            holders = self._place_chunks(point, prepared_chunks)
            if first_save == "skipped":  # some chunk of the saved step may have only one copy
                first_save = "background"
        self.held_chunks += list_held_chunks(holders, len(self.workers))
        self.uses_memory = any(point.in_memory)
        self.saves.start(point.step)
        self.plan = self._build_plan(point.step, last_step, first_save, holders, point.slice_sizes)
        connected = prepared if successor and successor.has_links else None
        if connected and _get_failure_fields(connected) == _get_failure_fields(self.plan):
            attempt = connected.attempt
        else:
            attempt = self._context.allocate_attempt()
        self.plan = msgspec.structs.replace(self.plan, attempt=attempt)
        plan = protocol.encode_message(self.plan)
        self._publisher.check_job()
        self._publisher.check_record()
        check_entry(self._ledger.entries, point.step)
        latest, last_recorded_step = self._publisher.latest, None
        if latest and point.step < latest.record.head_step:
            self.recomputed_head_step = latest.record.head_step
        if latest and self._publisher.published:  # which outranks the records of earlier leaders
            last_recorded_step = latest.record.head_step
        planner, starts = self._create_fetch_planner(point), []
        for rank, worker in enumerate(self.workers):
            missing = [
                chunk for chunk in self.held_chunks[rank] if chunk not in point.in_memory[rank]
            ]
            fetches = planner.plan_fetches(worker.hello.machine.name, missing)
            action = point.memory_actions[rank]
            starts.append(
                protocol.Start(
                    self.number, plan, rank, action, fetches, last_recorded_step, self.retention
                )
            )
        send_starts(self._context, self.workers, starts)

    def adopt(self, published_step: int, last_step: int) -> bool:
        """Take over the workers' running generation, if this leader could have planned it."""
        running = [worker.hello.running for worker in self.workers]
        matches = (r and r.number == self.number and r.save_step >= published_step for r in running)
        first_steps = [item.first_entry_step if item else 0 for item in running]
        if not all(matches) or min(first_steps) > published_step + 1:
            return False
        machine_count = len({member.machine for member in self.members})
        replica_count = self._context.run.options.count_replicas(machine_count, len(self.members))
        try:
            plan = protocol.decode_plan(running[0].plan if running[0] else b"")
            holders = np.frombuffer(plan.holders, "<i4")
            holders = holders.reshape(self._context.layout.chunk_count, replica_count)
        except (msgspec.DecodeError, ValueError):
            return False
        self.detours = plan.detours
        if plan.archives in list_archive_schedules(self._context):
            self._context.archives = plan.archives
        self._context.recomputed_steps = set(plan.recomputed_steps)
        self._context.failed_check_count = plan.failed_check_count
        expected = self._build_plan(
            plan.step, last_step, plan.first_save, holders, plan.slice_sizes
        )
        are_ranks_valid = (
            NO_PEER <= holders.min() <= holders.max() < len(self.members)
            and holders[:, :MIN_HOLDER_COUNT].min() >= 0
        )
        expected = msgspec.structs.replace(expected, entry=plan.entry, attempt=plan.attempt)
        if not are_ranks_valid or plan != expected:
            return False
        self.held_chunks += list_held_chunks(holders, len(self.workers))
        self.plan, self.has_deferred_moves = plan, NO_PEER in holders
        self.saves.adopt(published_step, first_steps.index(min(first_steps)))
        self.is_training, self.save_count = True, 1
        self._broadcast(protocol.Adopt(self.number, published_step))
        return True

    @property
    def machine_names(self) -> list[str]:
        """By rank."""
        return [member.machine for member in self.members]

    @property
    def are_moves_due(self) -> bool:
        return self.has_deferred_moves and self._context.now_s >= self.moves_due_at_s

    @property
    def retention(self) -> Retention | None:
        published = self._publisher.published
        return published.record.retention if published else None

    def count_compute_threads(self) -> Counter[str]:
        """Return the threads of each machine's computing workers, by its name."""
        thread_counts: Counter[str] = Counter()
        for member in self.members:
            thread_counts[member.machine] += member.thread_count * member.computes
        return thread_counts

    def count_fewest_holders(self, is_counted: Callable[[Worker], bool]) -> int:
        """Return the counted holders of the chunk that has the fewest."""
        pairs = zip(self.workers, self.held_chunks, strict=True)
        chunk_lists = (chunks for worker, chunks in pairs if is_counted(worker))
        return count_fewest_copies(chunk_lists, self._context.layout.chunk_count)

    def request_end(self) -> None:
        """Let the workers finish their step, so that no work is lost and no weights need repair."""
        if not self._is_ending:
            self._is_ending = True
            self._broadcast(protocol.EndGeneration(self.number))

    def halt(self) -> None:
        if not self.is_halting:
            self.is_halting = True
            self._broadcast(protocol.Halt())

    def record_phases(self, worker: Worker, phases_s: dict[str, float]) -> None:
        """Once all workers have reported, log each phase's longest duration and its machine."""
        self._phases_s[worker] = phases_s
        if len(self._phases_s) == len(self.workers):
            durations: dict[str, list[tuple[float, str]]] = {}
            for member, member_phases_s in self._phases_s.items():
                for name, duration_s in member_phases_s.items():
                    durations.setdefault(name, []).append((duration_s, member.hello.machine.name))
            maxima = {name: max(items) for name, items in durations.items()}
            self._context.log("slowest_phases", phases_s=maxima)

    def receive_save(self, worker: Worker, saved: Saved) -> None:
        self.saves.receive_save(self.ranks[worker], saved)

    def receive_entries(self, worker: Worker) -> None:
        self.saves.receive_entries(worker)

    def announce_publication(self) -> None:
        if saved := self.saves.announce_publication():
            self.save_count += 1
            self.is_complete = saved.is_last
            if self.plan and saved.step > self.plan.step:
                self.is_training = True  # again, in case the flag has flipped

    def _keep_holders(self, point: RestorePoint, previous: "Generation") -> Int32Array | None:
        """Return the holders of previous that are members, if they are enough."""
        options, plan = self._context.run.options, previous.plan
        if plan is None or options.replicas == "all":
            return None
        new_ranks = [self.ranks.get(worker, NO_PEER) for worker in previous.workers]
        pairs = zip(new_ranks, previous.held_chunks, strict=True)
        if not all(point.in_memory[r].issuperset(chunks) for r, chunks in pairs if r != NO_PEER):
            return None  # its moves are unfinished, so other workers may have the copies
        machine_count = len({member.machine for member in self.members})
        holders = keep_holders(
            _decode_holders(plan),
            new_ranks,
            self.members,
            options.count_replicas(machine_count, len(self.members)),
        )
        if holders is None:
            return None
        is_unchanged = new_ranks == list(range(len(self.workers)))
        self.has_deferred_moves = previous.has_deferred_moves or not is_unchanged
        self.moves_due_at_s += self._context.timeout_s
        if previous.has_deferred_moves:
            self.moves_due_at_s = previous.moves_due_at_s
        return holders

    def _place_chunks(
        self, point: RestorePoint, prepared_chunks: Mapping[Worker, list[int]]
    ) -> Int32Array:
        context, options = self._context, self._context.run.options
        layout, members = context.layout, self.members
        preferred = available = point.in_memory
        if prepared_chunks:
            pairs = list(zip(self.workers, point.in_memory, strict=True))
            preferred = [frozenset(prepared_chunks.get(worker, held)) for worker, held in pairs]
            available = [held.union(prepared_chunks.get(worker, ())) for worker, held in pairs]
        target = place_on_workers(
            layout, members, preferred, point.on_disk, options, context.leaving_machines
        )
        if options.replicas == "all":
            return target
        max_byte_count = BLOCKING_BYTES_PER_TIMEOUT_S * context.timeout_s
        holders = defer_moves(layout, target, members, available, max_byte_count)
        self.has_deferred_moves = not np.array_equal(holders, target)
        return holders

    def _create_fetch_planner(self, point: RestorePoint) -> FetchPlanner:
        planner = FetchPlanner(point.manifest, point.fallback)
        addresses = {}
        for worker, chunks in zip(self.workers, point.in_memory, strict=True):
            addresses[worker.hello.machine.name] = worker.address
            planner.add_source(Source("memory", worker.hello.machine.name, worker.address), chunks)
        for name, disk_chunks in point.on_disk.items():
            planner.add_source(Source("disk", name, addresses[name]), disk_chunks)
        return planner

    def _build_plan(
        self,
        step: int,
        last_step: int,
        first_save: protocol.FirstSave,
        holders: Int32Array,
        slice_sizes: list[int],
    ) -> protocol.Plan:
        run, entries = self._context.run, self._ledger.entries
        return protocol.Plan(
            run_id=self._publisher.run_id,
            job=self.job,
            job_hash=self._publisher.job_hash,
            dataset_path=str(run.paths.dataset) if run.paths.dataset else None,
            warm_start_path=str(run.paths.warm_start) if run.paths.warm_start else None,
            row_maps=run.paths.row_maps if step == 0 else (),
            members=self.members,
            holders=holders.astype("<i4").tobytes(),
            replica_count=holders.shape[1],
            collective=run.options.collective,
            step=step,
            entry=entries[step] if step < len(entries) else None,
            last_step=last_step,
            first_save=first_save,
            slice_sizes=slice_sizes,
            archives=self._context.archives,
            save_interval_s=run.options.save_interval_s,
            failure_timeout_s=compute_link_timeout_s(self._context, self.members),
            detours=self.detours,
            recompute_fraction=run.options.recompute_fraction,
            check_mode=run.options.check_mode,
            recomputed_steps=tuple(sorted(self._context.recomputed_steps)),
            failed_check_count=self._context.failed_check_count,
        )

    def _broadcast(self, message: protocol.CoordinatorMessage) -> None:
        for worker in self.workers:
            self._context.send(worker.connection_id, message)


def _decode_holders(plan: protocol.Plan) -> Int32Array:
    return np.frombuffer(plan.holders, "<i4").reshape(-1, plan.replica_count)


def _get_failure_fields(plan: protocol.Plan) -> tuple[object, ...]:
    """Return the fields that a failure changes, and that an executor depends on."""
    return plan.detours, plan.recomputed_steps, plan.failed_check_count


def compute_link_timeout_s(context: Context, members: list[Member]) -> float:
    machine_count = len({member.machine for member in members})
    return context.timeout_s * max(1.0, machine_count / LARGE_CLUSTER_MACHINE_COUNT)


def describe_members(workers: list[Worker]) -> list[Member]:
    hellos = (worker.hello for worker in workers)
    return [
        Member(h.machine.name, h.host, h.port, h.thread_count, h.computes, h.zone) for h in hellos
    ]
