"""Copying the chunks of retained checkpoints back up to the replica count."""

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.generation import Generation
from exactring.cluster.control.placement import place_on_machines
from exactring.cluster.control.restore import FetchPlanner, Source, list_disk_chunks
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.record import CheckpointId, CommitRecord, History

PROMPT_ROUND_COUNT = 3  # after a change of machines; later rounds follow at RETRY_INTERVAL
RETRY_INTERVAL = 12  # failure timeouts


class Repair:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._copying: set[Worker] = set()
        self._has_finished_copies = False
        self._machines: list[Machine] = []
        self._generation: Generation | None = None
        self._prompt_round_count = PROMPT_ROUND_COUNT
        self._next_round_at_s = context.now_s

    @property
    def is_idle(self) -> bool:
        return not self._copying and self._prompt_round_count == 0

    def finish_copy(self, worker: Worker) -> None:
        self._copying.discard(worker)
        self._has_finished_copies = True

    def advance_repair(self, published: History, generation: Generation | None) -> None:
        """generation is the one that still trains, if there is one."""
        context, roster, machines = self._context, self._roster, self._roster.list_usable()
        connected = filter(roster.is_connected, self._copying)
        self._copying = {w for w in connected if roster.is_usable(roster.get_machine(w))}
        if self._has_finished_copies and not self._copying:
            self._has_finished_copies = False
            for machine in machines:
                machine.is_stale = True  # a source may have found its copy damaged
        if machines != self._machines or generation is not self._generation:
            self._machines, self._generation = machines, generation
            self._prompt_round_count = PROMPT_ROUND_COUNT
        if self.is_idle and context.now_s >= self._next_round_at_s:
            self._prompt_round_count = 1
            for machine in machines:
                machine.is_stale = True  # files may have been lost since its last listing
        is_due = self._prompt_round_count > 0
        if not is_due or self._copying or not all(machine.is_current for machine in machines):
            return
        fetches: dict[Machine, list[tuple[int, protocol.Fetch]]] = {}
        for checkpoint in _list_repaired_checkpoints(published.record, generation):
            manifest = published.manifests.get(checkpoint.manifest_hash)
            if manifest and len(machines) >= 2:
                for machine, fetch in self._plan_copies(checkpoint, manifest):
                    fetches.setdefault(machine, []).append((checkpoint.step, fetch))
        for machine, machine_fetches in fetches.items():
            worker = machine.choose_worker()
            self._copying.add(worker)
            context.send(worker.connection_id, protocol.CopyChunks(machine_fetches))
        if fetches:
            context.log("repair_started", machine_count=len(fetches))
        self._prompt_round_count = max(0, self._prompt_round_count - 1) if fetches else 0
        self._next_round_at_s = context.now_s + RETRY_INTERVAL * context.timeout_s

    def _plan_copies(
        self, checkpoint: CheckpointId, manifest: bytes
    ) -> list[tuple[Machine, protocol.Fetch]]:
        machines, layout = self._machines, self._context.layout
        replica_count = self._context.run.options.count_replicas(len(machines), len(machines))
        on_disk = list_disk_chunks(machines, checkpoint, manifest)
        present = [{c for c in on_disk[m.id.name] if c < layout.chunk_count} for m in machines]
        planner = FetchPlanner(manifest)
        for machine, chunks in zip(machines, present, strict=True):
            planner.add_source(
                Source("disk", machine.id.name, machine.choose_worker().address), chunks
            )
        counts = (len(planner.list_sources(chunk)) for chunk in range(layout.chunk_count))
        deficits = {c: replica_count - n for c, n in enumerate(counts) if 0 < n < replica_count}
        if not deficits:
            return []
        groups = place_on_machines(layout, dict(zip(on_disk, present, strict=True)), replica_count)
        missing: list[list[int]] = [[] for _ in machines]
        for chunk, deficit in deficits.items():
            candidates = [index for index in groups[chunk] if chunk not in present[index]]
            for index in candidates[:deficit]:
                missing[index].append(chunk)
        return [
            (machine, fetch)
            for machine, chunks in zip(machines, missing, strict=True)
            for fetch in planner.plan_fetches(machine.id.name, chunks)
        ]


def _list_repaired_checkpoints(
    record: CommitRecord, generation: Generation | None
) -> list[CheckpointId]:
    """Leave out the copies that the next saves of generation make unnecessary.

    The older save is about to be deleted. The newest lacks copies only until its slowest holders
    have written theirs, or until the lost replicas are back in memory.
    """
    if generation is None:
        return record.checkpoints
    unwritten_steps = generation.saves.list_unwritten_steps()
    newest = () if generation.has_deferred_moves else record.recent_saves[-1:]
    checkpoints = sorted({*record.archives, *newest}, key=lambda item: item.step)
    return [item for item in checkpoints if item.step not in unwritten_steps]
