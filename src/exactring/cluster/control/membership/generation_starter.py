"""When the next generation starts, with which workers, and from which step."""

import msgspec

from exactring.cluster import protocol
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.archives import choose_archive_schedule
from exactring.cluster.control.copies.external_checkpoints import (
    MAX_ORIGIN_RETRY_DELAY,
)
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.health.failure_policy import find_shortage
from exactring.cluster.control.health.needed_machines import lacks_second_zone
from exactring.cluster.control.membership.generation import Generation, describe_members
from exactring.cluster.control.membership.rank_order import order_workers
from exactring.cluster.control.membership.recovery_state import (
    SHUTDOWN_REASON,
    RecoveryState,
    restrict_machines,
    saves_at_start,
)
from exactring.cluster.control.membership.restore import RestorePoint, choose_restore_point
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.protocol import MemoryState
from exactring.storage.commit_record import MachineId

# Each generation that trains without publishing leaves a save that only a publication deletes.
MAX_ABANDONED_SAVES = 2


class GenerationStarter:
    def __init__(
        self, context: Context, roster: Roster, publisher: Publisher, state: RecoveryState
    ) -> None:
        self._context, self._roster, self._publisher = context, roster, publisher
        self._state = state
        self._readmission_steps: dict[MachineId, int] = {}

    def adopt_generation(self, usable: list[Machine], workers: list[Worker]) -> None:
        """Let an earlier leader's generation train on, if exactly its workers are here."""
        publisher = self._publisher
        running = workers[0].hello.running if workers else None
        if not self._is_settled(len(workers)) and any(w.has_stopped_training for w in workers):
            running = None  # the survey can then show that the absent workers are not needed
        is_blocked = bool(find_shortage(self._context, usable) or publisher.missing_machines)
        if running and not (self._is_settled(len(workers)) and (publisher.published or is_blocked)):
            return
        self._state.may_adopt = False
        if running and publisher.published and not is_blocked:
            state, workers = self._state, order_workers(workers, _list_running_machines(workers))
            generation = Generation(self._context, publisher, state.ledger, running.number, workers)
            if generation.adopt(publisher.published.record.step, state.get_last_step()):
                state.generation, state.number, state.has_started = generation, running.number, True
                state.broken_links.adopt_detours(generation.detours)
                self._context.log("generation_adopted")

    def start_generation(self, usable: list[Machine], workers: list[Worker]) -> None:
        survey = self._state.survey
        if self._state.is_shutting_down and not self._state.is_stop_requested:
            self._state.pause_reason = SHUTDOWN_REASON
            return
        if survey.request_earlier_entries(self._state.number, self._state.get_last_step()):
            return
        if self._resume_from_memory(usable, workers):
            return
        if not self._is_settled(len(workers)):
            return
        self._state.pause_reason = find_shortage(self._context, usable)
        if self._state.pause_reason:
            self._roster.lift_optional_quarantines()
            self._state.timers.reset_missing_chunk_timeout()
            if self._state.is_stop_requested and self._save_memory(usable, workers):
                return
            # With enough workers, a generation completes the job: it verifies every copy.
            is_stopped = self._state.is_stop_requested and self._publisher.is_idle
            self._state.is_complete = is_stopped or self._has_reached_last_step(usable)
        elif survey.has_answers(workers) and not self._state.broken_links.resolve_reports():
            last_step, workers = self._state.get_last_step(), self._order_workers(workers)
            memories = [survey.get_usable_memory(worker, last_step) for worker in workers]
            point = self._choose_point(usable, memories)
            if self._is_ready(point, usable) and not self._expects_later_step(point, memories):
                self._launch_generation(point, workers, memories)

    def _save_memory(self, usable: list[Machine], workers: list[Worker]) -> bool:
        """Save the steps in memory, which needs no min_workers. Return False if none can be."""
        latest, survey = self._publisher.latest, self._state.survey
        if latest is None or len(usable) < MIN_HOLDER_COUNT or self._publisher.missing_machines:
            return False
        if not any(worker.hello.computes for worker in workers):
            return False
        if not survey.has_answers(workers) or self._state.broken_links.resolve_reports():
            return True
        memories = [
            survey.get_usable_memory(worker, self._state.get_last_step()) for worker in workers
        ]
        point = self._choose_point([], memories)
        copy_count = point.count_memory_copies(self._context.layout.chunk_count)
        if copy_count == 0 or point.step <= latest.record.step:
            return False
        self._launch_generation(point, workers, memories)
        return True

    def _resume_from_memory(self, usable: list[Machine], workers: list[Worker]) -> bool:
        """Start at once with the admitted workers, if they suffice and have every chunk.

        The others then pass their probation beside that generation. Return False if they are
        needed now, or if state must come from disks. Disks are listed only if it may, since that
        costs the leader a reply from every machine. Only this start does without the suspects.
        """
        survey, latest = self._state.survey, self._publisher.latest
        responsive = list(filter(self._roster.is_responsive, workers))
        admitted = self._list_admitted_workers(responsive)
        is_short = find_shortage(self._context, restrict_machines(usable, set(admitted)))
        if not admitted or is_short or lacks_second_zone(self._roster, admitted):
            self._refresh_listings()
            return False
        if not survey.has_answers(admitted) or self._state.broken_links.resolve_reports():
            return True
        last_step, admitted = self._state.get_last_step(), self._order_workers(admitted)
        memories = [survey.get_usable_memory(worker, last_step) for worker in admitted]
        point = self._choose_point([], memories)
        copy_count = point.count_memory_copies(self._context.layout.chunk_count)
        is_behind = latest is not None and point.step < latest.record.step
        if copy_count == 0 or is_behind or self._expects_later_step(point, memories):
            self._refresh_listings()
            return False
        may_wait = copy_count < MIN_HOLDER_COUNT and len(responsive) == len(workers)
        if may_wait and not self._has_new_machines(workers, admitted):
            return False
        self._state.pause_reason = None
        if self._state.previous is None:
            self._state.admitted_workers = set(admitted)
        self._launch_generation(point, admitted, memories)
        return True

    def _order_workers(self, workers: list[Worker]) -> list[Worker]:
        previous = self._state.previous
        return order_workers(workers, previous.machine_names if previous else ())

    def _has_new_machines(self, workers: list[Worker], admitted: list[Worker]) -> bool:
        """A member that restarts may restore its replicas at once, but these need a probation."""
        known = (*admitted, *(self._state.previous.workers if self._state.previous else ()))
        return not {w.hello.machine for w in known}.issuperset(w.hello.machine for w in workers)

    def _refresh_listings(self) -> None:
        if self._state.are_listings_outdated:
            self._state.are_listings_outdated = False
            for machine in self._roster.machines.values():
                machine.is_stale = True

    def _list_admitted_workers(self, workers: list[Worker]) -> list[Worker]:
        """Return the workers that have trained, also if they reconnected, or passed probation."""
        previous = self._state.previous
        if previous is None:
            return self._list_former_members(workers)
        if previous.plan is None:
            return []
        admitted = self._state.admitted_workers.union(self._state.admission.list_admitted_joiners())
        admitted |= self._state.admission.early_probation.passed_workers
        members, step = set(previous.members if previous.is_training else ()), previous.plan.step
        return [
            worker
            for worker, member in zip(workers, describe_members(workers), strict=True)
            if worker in admitted
            or (member in members and self._state.survey.has_reported_step(worker, step))
        ]

    def _list_former_members(self, workers: list[Worker]) -> list[Worker]:
        """Return the workers that trained under the previous leader, if joiners are connected."""
        if not self._is_settled(len(workers)):
            return []
        machines = {worker.hello.machine for worker in workers if worker.hello.ring_size}
        members = [worker for worker in workers if worker.hello.machine in machines]
        return members if len(members) < len(workers) else []

    def _is_settled(self, worker_count: int) -> bool:
        """Joiners do not count for the absent members of an earlier leader's generation."""
        hellos = (
            []
            if self._state.has_started
            else [item.hello for item in self._roster.workers.values()]
        )
        machines = {hello.machine for hello in hellos if hello.ring_size}
        member_count = sum(hello.machine in machines for hello in hellos)
        if 0 < member_count < self._roster.largest_ring_size:
            worker_count = min(worker_count, member_count)
        has_state = self._state.has_started or self._state.survey.has_enough_members()
        return self._state.timers.is_settled(worker_count, has_state)

    def _has_reached_last_step(self, usable: list[Machine]) -> bool:
        """The head is the last step, and its checkpoint needs no recomputation."""
        latest = self._publisher.latest
        if latest is None or latest.record.step < self._state.get_last_step():
            return False
        step = self._state.find_newest_disk_step(usable)
        is_listed = all(machine.is_current for machine in usable)
        return is_listed and self._publisher.is_caught_up and step == latest.record.step

    def _choose_point(
        self, usable: list[Machine], memories: list[MemoryState | None]
    ) -> RestorePoint:
        latest, external = self._publisher.latest, self._state.list_external()
        max_step = self._state.lost_archives.target_step
        return choose_restore_point(
            self._context, memories, usable, latest, external=external, max_step=max_step
        )

    def _is_ready(self, point: RestorePoint, usable: list[Machine]) -> bool:
        """Wait for disk listings if they matter, and for missing disks before recomputing."""
        context, latest = self._context, self._publisher.latest
        external = context.external_checkpoints
        if point.external and not external.is_available(
            point.external, context.now_s, MAX_ORIGIN_RETRY_DELAY
        ):
            self._state.pause_reason = self._state.external_problem
            self._state.is_complete = self._state.is_stop_requested and self._publisher.is_idle
            return False
        if latest is None:
            return True
        if point.step >= latest.record.step:
            if len(frozenset().union(*point.in_memory)) == context.layout.chunk_count:
                point.on_disk = {}
                return True
            # Only after this leader's first publication may the workers delete abandoned saves.
            return self._publisher.is_idle and all(machine.is_current for machine in usable)
        # Publishing deletes old steps, which must not race with the first save of a recomputation.
        if not (self._publisher.is_idle and all(machine.is_current for machine in usable)):
            return False
        if self._state.is_stop_urgent:
            self._state.is_complete = True
            return False
        if self._state.lost_archives.target_step is not None:
            return True
        is_overdue = self._state.timers.poll_missing_chunk_timeout()
        if not any(point.in_memory) and self._lift_quarantines(latest.record.step):
            return False
        self._state.recovery_reason = "chunks of the saved step are unavailable; recomputing them"
        is_recomputing = any(point.in_memory)
        are_all_machines_connected = (
            self._publisher.has_all_machines and not self._state.list_absent_machines()
        )
        has_all_sources = are_all_machines_connected and external.is_backup_listed
        return is_recomputing or has_all_sources or is_overdue

    def _lift_quarantines(self, step: int) -> bool:
        """End optional quarantines, since those machines may have the missing chunks of step.

        Each is tried once, so that a faulty one cannot prevent the recomputation.
        """
        quarantined = (key for key, _ in self._roster.policy.list_quarantines())
        untried = {key: step for key in quarantined if self._readmission_steps.get(key) != step}
        self._readmission_steps |= untried
        return self._roster.lift_optional_quarantines(untried)

    def _expects_later_step(self, point: RestorePoint, memories: list[MemoryState | None]) -> bool:
        """Part of a step past point is in memory, and the holders of the rest may reconnect."""
        has_later_step = any(memory and memory.step > point.step for memory in memories)
        return has_later_step and not self._state.timers.may_discard_unsaved_steps(len(memories))

    def _launch_generation(
        self, point: RestorePoint, workers: list[Worker], memories: list[MemoryState | None]
    ) -> None:
        """Start workers at point, unless the ledger entries up to it must be loaded first."""
        if self._state.survey.request_missing_entries(
            self._state.number, point.step, workers, memories
        ):
            return
        machines = set(map(self._roster.get_machine, workers))
        self._context.archives = choose_archive_schedule(self._context, machines, point.step)
        generation = Generation(
            self._context, self._publisher, self._state.ledger, self._state.number, workers
        )
        last_step = (
            self._state.get_stop_step()
            if self._state.is_stop_requested
            else self._state.get_last_step()
        )
        last_step = max(point.step, last_step)
        self._state.admitted_workers = set(self._list_admitted_workers(workers))
        successor = self._state.admission.take_successor()
        if not point.count_memory_copies(self._context.layout.chunk_count):
            successor = None  # a prefetched chunk needs a holder for its last changes
        generation.detours = self._state.broken_links.plan_detours(generation.members)
        first_save = self._choose_first_save(point, last_step)
        if first_save == "skipped" and not self._has_two_ledgers(point, workers, memories):
            first_save = "background"
        patched = self._find_patched_generation(generation)
        generation.start(point, last_step, first_save, successor, patched)
        self._state.generation, self._state.has_started, self._state.external = (
            generation,
            True,
            point.external,
        )
        self._state.has_published_save &= not saves_at_start(generation)
        self._state.survey.trusts_memory = True
        self._state.timers.reset_missing_chunk_timeout()
        self._context.log(
            "generation_started",
            worker_count=sum(member.computes for member in generation.members),
            machine_count=len({member.machine for member in generation.members}),
            source="memory" if generation.uses_memory else "disk" if point.step else "initial",
        )

    def _find_patched_generation(self, generation: Generation) -> Generation | None:
        """Return the previous one, if generation lacks none of its workers but suspects."""
        previous, roster = self._state.previous, self._roster
        absent = set(previous.workers).difference(generation.workers) if previous else ()
        may_return = (
            roster.is_suspect(worker) and not roster.policy.find_quarantine(worker.hello.machine)
            for worker in absent
        )
        return previous if all(may_return) else None

    def _choose_first_save(self, point: RestorePoint, last_step: int) -> protocol.FirstSave:
        """The saves keep their schedule, as long as the generations reach a step that can save."""
        if self._state.abandoned_save_count >= MAX_ABANDONED_SAVES:
            return "blocking"
        previous, latest = self._state.previous, self._publisher.latest
        if not (previous and previous.is_training and latest and self._state.has_published_save):
            return "background"
        is_archive = self._context.archives.includes_step(point.step)
        is_ordinary_step = latest.record.head_step <= point.step < last_step and not is_archive
        is_due = self._state.save_deadline.is_due
        return "skipped" if is_ordinary_step and not is_due else "background"

    def _has_two_ledgers(
        self, point: RestorePoint, workers: list[Worker], memories: list[MemoryState | None]
    ) -> bool:
        """Return whether two machines could give the next leader the unpublished entries."""
        published = self._publisher.published
        first_step = published.record.step + 1 if published else 0
        machines = {
            worker.hello.machine
            for worker, memory, action in zip(workers, memories, point.memory_actions, strict=True)
            if (memory.first_entry_step if memory and action != "discard" else point.step)
            <= first_step
        }
        return len(machines) >= MIN_HOLDER_COUNT


def _list_running_machines(workers: list[Worker]) -> list[str]:
    """Return the machine of each rank in the plan that rank 0 has reported, if it is valid."""
    generations = (worker.hello.running for worker in workers)
    content = next((item.plan for item in generations if item and item.plan), b"")
    try:
        return [member.machine for member in protocol.decode_plan(content).members]
    except (msgspec.DecodeError, ValueError):
        return []
