"""A driver of the product's Lifecycle, whose processes are simulated."""

import math

from exactring.cluster.machine import events
from exactring.cluster.machine.events import ProcessId, Role
from exactring.cluster.machine.lifecycle import Lifecycle
from tests.simulation.handover import LeaderlessHandover
from tests.simulation.worker import Worker


class Supervisor:
    """A scenario kills a machine by killing its workers, and decides when they start again."""

    def __init__(self, world, name):
        self._world, self._name, self._clock = world, name, world.clock
        self._lifecycle = Lifecycle(len(world.workers[name]), world.timeout_s, False)
        self._processes, self._events, self._postponed = {}, [], set()
        self._deadline_s, self.is_alive, self.is_leaving = math.inf, True, False
        self.exit = None  # the Exit action; None after SIGKILL
        self._handle_event(events.KernelsLoaded())

    def terminate(self, notice_s):
        """SIGTERM, and SIGKILL after notice_s."""
        self._handle_event(events.StopRequested())
        self._clock.call_later(notice_s, self.kill)

    def kill(self):
        self.is_alive = False
        for process in list(self._processes.values()):
            process.kill()

    def start_postponed_processes(self):
        while self._postponed:
            self._start_process(min(self._postponed))

    def receive_report(self, process, report):
        self._handle_event(events.Reported(process.id, report))

    def receive_exit(self, process, exit_code, is_fault=False):
        del self._processes[process.id]
        if is_fault and not any(key.role is Role.WORKER for key in self._processes):
            self.kill()
        elif is_fault:
            self._postponed.add(process.id)
        self._handle_event(events.ProcessExited(process.id, exit_code))

    def _handle_event(self, event):
        self._events.append(event)
        if len(self._events) > 1:  # an action has caused it
            return
        while self._events and self.is_alive:
            for action in self._lifecycle.handle_event(self._events[0], self._clock.now_s):
                self._perform_action(action)
            self._events.pop(0)
        if self.is_alive and self._deadline_s != self._lifecycle.deadline_s < math.inf:
            self._deadline_s = self._lifecycle.deadline_s
            delay_s = self._deadline_s - self._clock.now_s + 1e-9
            self._clock.call_later(delay_s, self._handle_event, events.Tick())

    def _perform_action(self, action):
        match action:
            case events.StartProcess(process_id) if process_id not in self._postponed:
                self._start_process(process_id)
            case events.KillProcess(process_id) if process_id in self._processes:
                self._processes[process_id].exit(-9)
            case events.KillProcess(process_id):
                self._postponed.remove(process_id)
                self._handle_event(events.ProcessExited(process_id, -9))
            case events.AnnounceLeave():
                self.is_leaving = True
                for _, worker in sorted(self._processes.items()):
                    worker.run(worker.announce_leave)
            case events.Exit():
                self.exit = action
                self._world.log(self._name, "exited", action.exit_code, action.message)
                self.kill()

    def _start_process(self, process_id: ProcessId):
        world, name = self._world, self._name
        self._postponed.discard(process_id)
        if process_id.role is Role.WORKER:
            process = Worker(world, name, process_id.index, len(world.workers[name]), self)
            world.workers[name][process_id.index], process.is_leaving = process, self.is_leaving
        else:
            assert process_id.role is Role.LEADERLESS_HANDOVER
            process = LeaderlessHandover(world, name, self)
        self._processes[process_id] = process
