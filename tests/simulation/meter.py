"""Measures a simulated leader's work: executed lines, processor time and message bytes."""

import sys
import time
from collections import Counter

from exactring.cluster import protocol
from exactring.cluster.control import events


class LeaderMeter:
    """Set it as World.meter. Ticks and heartbeats follow the clock, so they are counted apart."""

    def __init__(self, counts_lines=True):
        self.totals = Counter()
        self.max_tick_cost = 0
        self._counts_lines, self._line_count = counts_lines, 0

    def handle(self, leader, event, now_s):
        """The cost is in lines of Python or, without counts_lines, in seconds."""
        if self._counts_lines:
            self._line_count, previous_trace = 0, sys.gettrace()
            sys.settrace(self._count_line)
            try:
                actions = leader.handle(event, now_s)
            finally:
                sys.settrace(previous_trace)
            cost = self._line_count
        else:
            started_at_s = time.thread_time()
            actions = leader.handle(event, now_s)
            cost = time.thread_time() - started_at_s
        self._record_event(event, actions, cost)
        return actions

    def _count_line(self, _frame, _event, _argument):
        self._line_count += 1
        return self._count_line

    def _record_event(self, event, actions, cost):
        messages = [action.message for action in actions if isinstance(action, events.Send)]
        if isinstance(event, events.Tick):
            self.totals.update(tick_count=1, tick_cost=cost)
            self.max_tick_cost = max(self.max_tick_cost, cost)
        elif isinstance(event, events.Received):
            messages.append(event.message)
            if not isinstance(event.message, protocol.Heartbeat):
                self.totals.update(message_cost=cost)
        else:
            self.totals.update(message_cost=cost)
        for message in messages:
            if isinstance(message, protocol.Heartbeat | protocol.Welcome):
                self.totals.update(heartbeat_count=1)
            else:
                self.totals.update(
                    message_count=1, byte_count=len(protocol.encode_message(message))
                )
