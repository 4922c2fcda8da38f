"""The components of one term of leadership, which the Leader changes and reporting reads."""

from exactring.cluster.control.commit.discovery import Discovery
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.membership.recovery import Recovery
from exactring.cluster.control.roster import Roster
from exactring.storage.commit_record import Failure, History, MachineId, UnconfirmedVoters


class TermState:
    def __init__(self, context: Context, roster: Roster) -> None:
        self.context, self.roster = context, roster
        self.discovery = Discovery(context, roster)
        # Both are None until discovery has found the head.
        self.publisher: Publisher | None = None
        self.recovery: Recovery | None = None
        commands = context.term.commands
        self.stopped_at_unix_s = commands.stopped_at_unix_s  # of the operator's stop
        self.stop_process_ids: tuple[str, ...] = ()  # known only if this term has received it
        # This coordinator has received SIGTERM. Without an operator's stop, another one resumes.
        self.is_exiting = False
        self.discovery.accepts_unknown_saves = commands.accepts_unknown_saves
        context.retired_disk_ids.update(machine.disk_id for machine in commands.retired)

    @property
    def published(self) -> History | None:
        """What readers may see."""
        history = self.publisher.published if self.publisher else None
        is_withheld = history and (history.record.lost_head or history.record.unconfirmed)
        return None if is_withheld else history

    @property
    def failure(self) -> Failure | None:
        history = self.publisher.published if self.publisher else None
        record = history.record if history and not history.record.lost_head else None
        return self.context.failure or (record.failure if record else None)

    @property
    def unconfirmed(self) -> tuple[UnconfirmedVoters, ...]:
        latest = self.publisher.latest if self.publisher else None
        return latest.record.unconfirmed if latest else ()

    @property
    def exit_code(self) -> int:
        return self.failure.exit_code if self.failure else 0

    @property
    def is_handing_over(self) -> bool:
        """This coordinator stops, as after a SIGTERM, and the run waits for another one."""
        return self.is_exiting and self.stopped_at_unix_s is None

    @property
    def is_stop_requested(self) -> bool:
        return self.is_exiting or self.stopped_at_unix_s is not None

    def list_known_machines(self) -> list[MachineId]:
        """Return each known disk once, with the name under which it was seen last."""
        newest = self.discovery.newest
        memberships = *(newest.zone_members if newest else ()), *self.discovery.memberships
        known = [m for members in memberships for m in members]
        if self.publisher:
            known += [m for members in self.publisher.list_memberships() for m in members]
            known += self.publisher.known_machines.values()
            known = list({machine.disk_id: machine for machine in known}.values())
        connected = {machine.id.disk_id: machine.id for machine in self.roster.machines.values()}
        return [*connected.values(), *(m for m in known if m.disk_id not in connected)]

    def list_retirable_machines(self) -> list[MachineId]:
        """Return the known machines, and the absent voters that prevent an adoption."""
        absent = self.discovery.catalog.list_absent_voters() if self.publisher else []
        unconfirmed = (member for group in self.unconfirmed for member in group.members)
        return [*self.list_known_machines(), *absent, *unconfirmed]
