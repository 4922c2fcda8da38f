"""The components of one term of leadership, which the Leader changes and reporting reads."""

from exactring.cluster.control.commit.discovery import Discovery
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import StopRequested
from exactring.cluster.control.membership.recovery import Recovery
from exactring.cluster.control.roster import Roster
from exactring.cluster.record import Failure, History, MachineId


class TermState:
    def __init__(self, context: Context, roster: Roster) -> None:
        self.context, self.roster = context, roster
        self.discovery = Discovery(context, roster)
        # Both are None until discovery has found the head.
        self.publisher: Publisher | None = None
        self.recovery: Recovery | None = None
        self.stop: StopRequested | None = None

    @property
    def published(self) -> History | None:
        """What readers may see."""
        history = self.publisher.published if self.publisher else None
        return None if history is None or history.record.lost_head else history

    @property
    def failure(self) -> Failure | None:
        return self.context.failure or (self.published.record.failure if self.published else None)

    @property
    def exit_code(self) -> int:
        return self.failure.exit_code if self.failure else 0

    @property
    def is_handing_over(self) -> bool:
        """This coordinator stops, as after a SIGTERM, and the run waits for another one."""
        return self.stop is not None and self.stop.at_unix_s is None

    def list_known_machines(self) -> list[MachineId]:
        known = [machine.id for machine in self.roster.machines.values()]
        known += [m for members in self.discovery.memberships for m in members]
        if self.publisher:
            known += self.publisher.known_machines.values()
            known += [m for members in self.publisher.list_memberships() for m in members]
        return known
