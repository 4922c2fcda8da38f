"""Finding damage in the leader's copy of the history, and fetching the manifests that it lacks."""

from exactring.cluster import protocol
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.memory_checks import check_entry
from exactring.cluster.control.roster import Machine, Roster
from exactring.errors import CorruptionError
from exactring.storage.checkpoints.manifest import HASH_SIZE, hash_manifest
from exactring.storage.commit_record import History

MAX_REQUESTED_BYTES = 16 << 20


class HistoryRepair:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._source: Machine | None = None  # of the last request
        self._check_count = 0
        self._check_due_at_s = context.now_s

    def advance_repair(self, history: History) -> None:
        self._check_next_manifest(history)
        if self._source and self._source.pending_request_worker:
            return
        self._source, missing = None, _find_missing_hashes(history)
        max_count = 1 + MAX_REQUESTED_BYTES // (HASH_SIZE * self._context.layout.chunk_count)
        for machine in self._roster.machines.values() if missing else ():
            state = machine.state if machine.is_current else None
            if state and (hashes := sorted(missing.intersection(state.manifest_hashes))):
                self._source = machine
                self._roster.request(machine, protocol.ReadManifests(tuple(hashes[:max_count])))
                return

    def receive_state(
        self, machine: Machine, state: protocol.MachineState, publisher: Publisher
    ) -> None:
        """Raises CorruptionError if state has a defect that the leader finds in its own memory."""
        if publisher.latest is None:
            return
        if state.manifests:
            manifests = {hash_manifest(item): item for item in state.manifests}
            for history in filter(None, (publisher.latest, publisher.published)):
                for key in _find_missing_hashes(history) & manifests.keys():
                    history.manifests[key] = manifests[key]
            publisher.update_record()  # the next record takes them to every disk that lacks them
        if state.defect:
            publisher.check_record()
            publisher.check_job()
            check_entry(publisher.latest.entries, state.defect.step)
            reason = f"it refuses an intact record: {state.defect.reason}"
            self._roster.report_finding(Finding(machine.id, "unusable", reason))

    def _check_next_manifest(self, history: History) -> None:
        """Check one for each tick, because all of them may have a gigabyte."""
        if self._context.now_s < self._check_due_at_s or not history.manifests:
            return
        self._check_due_at_s = self._context.now_s + TICK_INTERVAL_S
        self._check_count += 1
        key = list(history.manifests)[self._check_count % len(history.manifests)]
        if hash_manifest(history.manifests[key]) != key:
            raise CorruptionError(f"the manifest {key} in memory does not match its hash")


def _find_missing_hashes(history: History) -> set[str]:
    record = history.record
    checkpoints = *record.archives, *record.spare_saves, *record.recent_saves
    hashes = {item.manifest_hash for item in checkpoints if item.step <= record.step}
    return hashes - history.manifests.keys()
