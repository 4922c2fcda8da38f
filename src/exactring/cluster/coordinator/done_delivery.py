"""Delivering Done before the coordinator exits, after which no worker could learn of the end."""

import asyncio
import logging
import time
from collections.abc import Callable

from exactring.cluster import protocol
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_descriptions import StoredRun

# In failure timeouts. A worker that is silent for longer counts as lost.
ACKNOWLEDGEMENT_TIMEOUT_FACTOR = 6
# After the last new worker. It exceeds the retry interval of one that has never connected.
JOIN_TIMEOUT_FACTOR = 0.5

_logger = logging.getLogger(__name__)

IsForeign = Callable[[StoredRun], bool]
WorkerId = tuple[str, int]  # machine name and worker index; a run switch changes the disk id


class DoneDelivery:
    """Tracks the workers of one term that have not acknowledged Done, connected or not."""

    def __init__(
        self, failure_timeout_s: float, send: Callable[[int, protocol.Done], None]
    ) -> None:
        self._failure_timeout_s, self._send = failure_timeout_s, send
        self._worker_ids: dict[int, WorkerId] = {}  # by connection id
        self._heard_at_s: dict[WorkerId, float] = {}  # of the workers that must acknowledge
        self._machine_ids: set[MachineId] = set()
        self._joined_at_s = time.monotonic()
        self._connected_machines: dict[int, tuple[MachineId, float]] = {}  # and since when
        # By probed machine: its run, or None unless that is under way.
        self._active_runs: dict[MachineId, StoredRun | None] = {}

    def has_available_worker(self, is_foreign: IsForeign) -> bool:
        """Return whether a worker is connected that is known not to belong to another job."""
        machines = (x for x, _ in self._connected_machines.values() if x in self._active_runs)
        return any(not ((run := self._active_runs[x]) and is_foreign(run)) for x in machines)

    def observe_message(self, connection_id: int, message: protocol.WorkerMessage | None) -> None:
        now_s = time.monotonic()
        if isinstance(message, protocol.MachineState) and connection_id in self._connected_machines:
            machine, run = self._connected_machines[connection_id][0], message.runs.current
            if run or machine not in self._active_runs:  # only the answer to a Probe has runs
                self._active_runs[machine] = None if run and run.has_ended else run
        if isinstance(message, protocol.Hello):
            self._connected_machines[connection_id] = message.machine, now_s
            self._worker_ids[connection_id] = message.machine.name, message.worker_index
            self._heard_at_s[message.machine.name, message.worker_index] = now_s
            if message.machine not in self._machine_ids:
                self._machine_ids.add(message.machine)
                self._joined_at_s = now_s
        elif (worker_id := self._worker_ids.get(connection_id)) in self._heard_at_s:
            if isinstance(message, protocol.DoneReceived | protocol.Leaving):
                del self._heard_at_s[worker_id]
            elif message is not None:
                self._heard_at_s[worker_id] = now_s

    def exempt_worker(self, connection_id: int) -> None:
        """The worker gets no Done, so it need not acknowledge one."""
        if worker_id := self._worker_ids.get(connection_id):
            self._heard_at_s.pop(worker_id, None)

    def remove_connection(self, connection_id: int) -> None:
        self._worker_ids.pop(connection_id, None)
        self._connected_machines.pop(connection_id, None)

    async def deliver_done(
        self,
        done: protocol.Done,
        is_cancelled: Callable[[], bool],
        is_foreign: IsForeign | None = None,
    ) -> None:
        """Send done on each connection, new ones too, until all workers acknowledge or time out.

        With is_foreign, the machines of other jobs that are under way get none.
        """
        timeout_s = ACKNOWLEDGEMENT_TIMEOUT_FACTOR * self._failure_timeout_s
        deadline_s = time.monotonic() + timeout_s
        notified_ids: set[int] = set()
        join_timeout_s = JOIN_TIMEOUT_FACTOR * self._failure_timeout_s
        while (now_s := time.monotonic()) < deadline_s and not is_cancelled():
            for connection_id in self._worker_ids.keys() - notified_ids:
                machine, connected_at_s = self._connected_machines[connection_id]
                is_probed = machine in self._active_runs or now_s > connected_at_s + join_timeout_s
                if is_foreign and (run := self._active_runs.get(machine)) and is_foreign(run):
                    self.exempt_worker(connection_id)
                elif is_probed or not is_foreign:
                    notified_ids.add(connection_id)
                    self._send(connection_id, done)
            is_joining = now_s < self._joined_at_s + join_timeout_s
            if not is_joining and all(now_s > t + timeout_s for t in self._heard_at_s.values()):
                break
            await asyncio.sleep(TICK_INTERVAL_S)
        if names := sorted({name for name, _ in self._heard_at_s}):
            _logger.info("machines %s did not acknowledge the end of the job", names)
