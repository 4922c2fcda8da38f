"""Which checkpoints get spare copies on non-holders, and how many (journal/spare-copies.md).

All checkpoints of a chunk are on the same few disks. So one recent save is retained until a newer
one has its spare copies, which bounds the recomputation after the loss of those disks.
"""

import math

from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine
from exactring.cluster.record import CheckpointId, CommitRecord
from exactring.cluster.settings import RunOptions
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout

MIN_MACHINE_COUNT = 6
# By default as many copies as make MAX_RECEIVED_BYTES for each machine, and at least one.
MAX_DEFAULT_COPY_COUNT = 3
MAX_RECEIVED_BYTES = 48_000_000
# With the time to publish a save and to copy it, at most a minute is recomputed.
MAX_INTERVAL_S = 45.0
MAX_INTERVAL_IN_TIMEOUTS = 9
# Receiving and serving this much takes 1.7% of a core. A spare save that still lacks copies is not
# replaced before they could be made at this rate, or a large state might never get them.
MAX_RECEIVED_BYTES_PER_THREAD_S = 2_000_000
# Spare copies leave room for this many saves: two more rolling ones and an archive.
RESERVED_SAVE_COUNT = 3


def count_spare_copies(options: RunOptions, layout: Layout, machine_count: int) -> int:
    """Return the spare copies of each chunk among machine_count machines."""
    if machine_count < MIN_MACHINE_COUNT:
        return 0
    count = options.spare_copies
    if count is None:
        copy_byte_count = STATE_BYTES_PER_VALUE * layout.parameter_count / machine_count
        count = max(1, min(int(MAX_RECEIVED_BYTES / copy_byte_count), MAX_DEFAULT_COPY_COUNT))
    return min(count, machine_count - options.count_replicas(machine_count, machine_count))


class SpareSaves:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._state_byte_count = STATE_BYTES_PER_VALUE * context.layout.parameter_count
        self._newest: CheckpointId | None = None
        self._newest_at_s = context.now_s  # when it was first seen published
        self._save_interval_s = 0.0
        self._chosen_at_s = -math.inf  # _newest_at_s of the last choice

    def count_copies(self, machine_count: int) -> int:
        return count_spare_copies(self._context.run.options, self._context.layout, machine_count)

    def list_receivers(
        self, machines: list[Machine], record: CommitRecord, is_archive: bool
    ) -> set[Machine]:
        """Return the machines with room for spare copies; none, unless they are the majority."""
        context, machine_count = self._context, len(machines)
        if (spare_count := self.count_copies(machine_count)) == 0:
            return set()
        replica_count = context.run.options.count_replicas(machine_count, machine_count)
        copy_count = (1 + RESERVED_SAVE_COUNT) * replica_count + spare_count
        if is_archive:  # those copies are never deleted, so all later archives must fit as well
            later_count = (context.run.job.steps - record.step) // context.archives.interval + 1
            copy_count += later_count * replica_count + len(record.archives) * spare_count
        byte_count = copy_count * self._state_byte_count / machine_count
        receivers = {
            machine
            for machine in machines
            if machine.state
            and (
                machine.state.free_byte_count is None or machine.state.free_byte_count > byte_count
            )
        }
        return receivers if 2 * len(receivers) > machine_count else set()

    def choose_save(
        self, publisher: Publisher, machines: list[Machine], step: int, is_last: bool
    ) -> bool:
        """Make the published save of step a spare save if one is due; return whether it was.

        is_last says that no save follows soon.
        """
        assert publisher.published is not None
        record, now_s = publisher.published.record, self._context.now_s
        newest = next((item for item in record.recent_saves if item.step == step), None)
        if newest is None or newest in record.spare_saves or not machines:
            return False
        if newest != self._newest:
            self._save_interval_s = now_s - self._newest_at_s
            self._newest, self._newest_at_s = newest, now_s
        next_save_at_s = max(now_s, self._newest_at_s + self._save_interval_s)
        interval_s = self._compute_interval_s(machines, lacks_copies=len(record.spare_saves) > 1)
        if next_save_at_s < self._chosen_at_s + interval_s and not is_last:
            return False
        if step == 0:  # it is an archive, or needs no disk
            self._chosen_at_s = self._newest_at_s
            return False
        if self.list_receivers(machines, record, is_archive=False):
            self._chosen_at_s = self._newest_at_s
            publisher.amend(spare_saves=(*record.spare_saves[:1], newest))
            return True
        if record.spare_saves and step == record.step and not is_last:
            publisher.amend(spare_saves=())
        return False

    def _compute_interval_s(self, machines: list[Machine], lacks_copies: bool) -> float:
        byte_count = self.count_copies(len(machines)) * self._state_byte_count
        interval_s = min(MAX_INTERVAL_S, MAX_INTERVAL_IN_TIMEOUTS * self._context.timeout_s)
        if not lacks_copies:
            return interval_s
        thread_count = sum(w.hello.thread_count for m in machines for w in m.workers.values())
        return max(interval_s, byte_count / thread_count / MAX_RECEIVED_BYTES_PER_THREAD_S)
