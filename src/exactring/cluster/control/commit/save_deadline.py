"""The leader's bound on the time between two saves.

The workers have their own timers, but each that restarts or joins begins its timer anew.
"""

import math

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.membership.generation import Generation


class SaveDeadline:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._saved_at_s = -math.inf  # the start of the last published save; unknown in a new term
        self._request: protocol.RequestSave | None = None  # the last one

    @property
    def is_due(self) -> bool:
        interval_s = self._context.run.options.save_interval_s
        interval_s = protocol.MAX_SAVE_INTERVAL_S if interval_s is None else interval_s
        return self._context.now_s >= self._saved_at_s + interval_s

    def enforce_deadline(self, generation: Generation) -> None:
        saves = generation.saves
        self._saved_at_s = max(self._saved_at_s, saves.published_started_at_s)
        if self.is_due and generation.is_training and not saves.is_saving:
            request = protocol.RequestSave(generation.number, saves.published_step)
            if request != self._request:  # all workers save if one has the flag
                self._request = request
                self._context.send(generation.workers[0].connection_id, request)
