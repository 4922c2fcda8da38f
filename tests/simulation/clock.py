"""Simulated time, and connections that deliver in order or go silent."""

import heapq
import itertools


class Clock:
    def __init__(self, random):
        self.random, self.now_s = random, 0.0
        self._queue, self._counter = [], itertools.count()

    def call_later(self, delay_s, function, *arguments):
        heapq.heappush(
            self._queue, (self.now_s + delay_s, next(self._counter), function, arguments)
        )

    def draw_delay_s(self):
        """Mostly milliseconds, with a tail that reorders different connections."""
        return self.random.uniform(0, 0.3 if self.random.random() < 0.01 else 0.004)

    def run_until(self, deadline_s, is_done=lambda: False):
        while self._queue and self._queue[0][0] <= deadline_s and not is_done():
            self.now_s, _, function, arguments = heapq.heappop(self._queue)
            function(*arguments)


class Process:
    """Runs callbacks until it dies; while it is paused, they wait in order."""

    def __init__(self, clock, host):
        self.clock, self.host = clock, host
        self.is_alive, self.is_paused = True, False
        self._backlog = []

    def call_later(self, delay_s, function, *arguments):
        self.clock.call_later(delay_s, self.run, function, *arguments)

    def run(self, function, *arguments):
        if self.is_paused:
            self._backlog.append((function, arguments))
        elif self.is_alive:
            function(*arguments)

    def resume(self):
        self.is_paused, backlog, self._backlog = False, self._backlog, []
        for function, arguments in backlog:
            self.run(function, *arguments)


class Pipe:
    """One direction of a connection. After one lost message it delivers nothing, as in TCP."""

    def __init__(self, world, sender, receiver):
        self._world, self._sender, self._receiver = world, sender, receiver
        self._delivered_at_s, self._is_broken = 0.0, False

    def send(self, function, *arguments):
        clock = self._world.clock
        link = self._sender.host, self._receiver.host
        self._is_broken |= link in self._world.cut_links
        if not self._is_broken:
            delay_s = clock.draw_delay_s() + self._world.link_delays_s.get(link, 0.0)
            self._delivered_at_s = max(self._delivered_at_s + 1e-9, clock.now_s + delay_s)
            self._receiver.call_later(self._delivered_at_s - clock.now_s, function, *arguments)
