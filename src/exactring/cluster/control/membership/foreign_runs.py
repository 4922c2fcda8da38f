"""What the leader does with a machine whose data directory belongs to another job."""

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster
from exactring.cluster.record import MachineId


class ForeignRuns:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._ended_settings_hashes: set[str] = set()
        self._first_seen_at_s: dict[MachineId, float] = {}

    def record_runs(self, state: protocol.MachineState) -> None:
        """One machine that saw a job end speaks for those that were down at the time."""
        runs = (state.runs.current, *state.runs.inactive)
        self._ended_settings_hashes.update(r.settings_hash for r in runs if r and r.has_ended)

    def switch_or_refuse(
        self, machine: Machine, state: protocol.MachineState, run_id: str | None, refusal: str
    ) -> None:
        """Switch machine to this leader's run if it has served that, or if its own job has ended.

        run_id is None while this leader's run is not known to be published.
        """
        context, current = self._context, state.runs.current
        settings_hash = context.run.hash_settings()
        if context.run.expected_machines or not current or current.settings_hash == settings_hash:
            self._roster.refuse(machine, refusal)
            return
        names = [
            run.name
            for run in state.runs.inactive
            if run.settings_hash == settings_hash
            and (run_id is None or run.run_id in (None, run_id))
        ]
        waited_s = context.now_s - self._first_seen_at_s.setdefault(machine.id, context.now_s)
        if names or current.settings_hash in self._ended_settings_hashes:
            context.log("run_switched", machine=machine.id.name, previous_run_id=current.run_id)
            request = protocol.SwitchRun(names[0] if names else None)
            context.send(machine.choose_worker().connection_id, request)
        elif waited_s > context.timeout_s:
            self._roster.refuse(machine, f"{refusal}, which has neither finished nor been stopped")
        for worker in list(machine.workers.values()):  # they reconnect
            self._roster.disconnect(worker)
