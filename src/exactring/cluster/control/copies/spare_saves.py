"""Which checkpoints get spare copies on non-holders, and how many (journal/spare-copies.md).

All checkpoints of a chunk are on the same few disks. So one recent save is retained until a newer
one has its spare copies, which bounds the recomputation after the loss of those disks.
Without room for that, each save is a *rolling* spare save, and the saves are further apart.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.voters import list_stable_machines
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.headroom import (
    GAPLESS_PEAK_SAVE_COUNT,
    PEAK_SAVE_COUNT,
    ROLLING_PEAK_SAVE_COUNT,
    compute_headrooms,
)
from exactring.cluster.control.roster import Machine, Worker
from exactring.cluster.settings import RunOptions
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.storage.commit_record import CheckpointId, CommitRecord

# A tenth of such a cluster is less than a machine, so by default it has one spare copy.
MAX_SMALL_CLUSTER_SIZE = 5
# Otherwise as many copies as make MAX_RECEIVED_BYTES for each machine, and at least one.
MAX_DEFAULT_COPY_COUNT = 3
MAX_RECEIVED_BYTES = 48_000_000
# With the time to publish a save and to copy it, at most a minute is recomputed.
MAX_INTERVAL_S = 45.0
MAX_INTERVAL_IN_TIMEOUTS = 9
COPY_DURATION_SHARE = 0.25  # of the interval; copies that take longer shorten it by the excess
PACED_DURATION_SHARE = 0.4  # of the interval, over which large copies are spread
# Of the interval. Paced copies begin and end this much earlier, so that a source which is lost
# meanwhile can be noticed and replaced in time.
PACING_MARGIN_SHARE = 0.15
# Receiving and serving this much takes 1.7% of a core. A spare save that still lacks copies is not
# replaced before they could be made at this rate, or a large state might never get them.
MAX_RECEIVED_BYTES_PER_THREAD_S = 2_000_000
# Spare copies leave room for this many saves: two more rolling ones and an archive. With less, one
# copy of one spare save may still fit (headroom.py).
RESERVED_SAVE_COUNT = 3
# Room for archives beyond these is freed when it is needed, by deleting surplus copies.
MAX_RESERVED_ARCHIVE_COUNT = 2000
SUCCESSOR_COPY_COUNT = 2  # it needs one, but a machine may get more than the mean
# Below room for this many, the spare saves are released. That takes effect after one more save.
MIN_FREE_SAVE_COUNT = 2
ROLLING_INTERVAL_IN_TIMEOUTS = 6  # between rolling spare saves; the workers limit it to 30 s
MAX_INCOMPLETE_COUNT = 1  # in a row; with more, the saves come faster than their copies
ROLLING_RETRY_DELAY = 24  # failure timeouts, after that


class SpareCopies(NamedTuple):
    copy_count: int  # of each chunk
    receivers: frozenset[Machine]


NO_COPIES = SpareCopies(0, frozenset())


def count_spare_copies(options: RunOptions, layout: Layout, machine_count: int) -> int:
    """Return the spare copies of each chunk among machine_count machines."""
    count = options.spare_copies
    if count is None and machine_count <= MAX_SMALL_CLUSTER_SIZE:
        count = 1
    elif count is None:
        copy_byte_count = STATE_BYTES_PER_VALUE * layout.parameter_count / machine_count
        count = max(1, min(int(MAX_RECEIVED_BYTES / copy_byte_count), MAX_DEFAULT_COPY_COUNT))
    return min(count, machine_count - options.count_replicas(machine_count, machine_count))


def _are_enough(has_room: Sequence[bool]) -> bool:
    """Return whether enough machines have room for a spare save: most, or all of a few."""
    is_small = len(has_room) <= MAX_SMALL_CLUSTER_SIZE
    return all(has_room) if is_small else 2 * sum(has_room) > len(has_room)


class SpareSaves:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._state_byte_count = STATE_BYTES_PER_VALUE * context.layout.parameter_count
        self._max_interval_s = min(MAX_INTERVAL_S, MAX_INTERVAL_IN_TIMEOUTS * context.timeout_s)
        self._newest: CheckpointId | None = None
        self._newest_at_s = context.now_s  # when it was first seen published
        self._save_interval_s = 0.0
        self._chosen: CheckpointId | None = None  # the last spare save of this term
        self._has_predecessor = False  # another spare save was retained when _chosen was chosen
        self._chosen_at_s = -math.inf  # _newest_at_s of the last choice
        self._previous_chosen_at_s = -math.inf  # and of the one before
        self._copy_duration_s = 0.0  # for which the last choice has lacked copies
        self._margin_s = 0.0  # once copies have been large enough to be paced
        self._has_released_saves = False  # since the last save
        self._peak_count = PEAK_SAVE_COUNT  # any other leaves room for the copies of two saves
        self._held_byte_counts: Counter[str] = Counter()  # of one save, by machine name
        self._may_roll_at_s = -math.inf
        self._is_recomputing = False  # _newest is before the head
        self._incomplete_count = 0  # of the saves since a rolling spare save last had its copies

    @property
    def _is_rolling(self) -> bool:
        return self._peak_count == ROLLING_PEAK_SAVE_COUNT

    def record_holders(self, workers: Sequence[Worker], held_chunks: list[list[int]]) -> None:
        """With unequal zones or few chunks, a machine holds much more than the mean."""
        sizes = (STATE_BYTES_PER_VALUE * self._context.layout.chunk_value_counts).tolist()
        self._held_byte_counts = Counter()
        for worker, chunks in zip(workers, held_chunks, strict=True):
            self._held_byte_counts[worker.hello.machine.name] += sum(map(sizes.__getitem__, chunks))

    def count_copies(self, machine_count: int) -> int:
        return count_spare_copies(self._context.run.options, self._context.layout, machine_count)

    def compute_pacing_s(self) -> float:
        """Return the time for which the copies of the newest spare save may still be paced.

        Pacing never makes the previous one older than a full interval and its copies would.
        """
        if self._is_rolling:
            return 0.0
        self._margin_s = PACING_MARGIN_SHARE * self._max_interval_s
        max_age_s = (1 + COPY_DURATION_SHARE) * self._max_interval_s - self._margin_s
        due_at_s = min(
            self._chosen_at_s + PACED_DURATION_SHARE * self._max_interval_s,
            self._previous_chosen_at_s + max_age_s,
        )
        return max(0.0, due_at_s - self._context.now_s)

    def compute_headrooms(
        self, machines: list[Machine], record: CommitRecord
    ) -> dict[Machine, float]:
        """Return each machine's room for the newest spare save's copies; none if any has none."""
        if not self.count_copies(len(machines)):
            return {}
        is_shared = self._peak_count != PEAK_SAVE_COUNT  # between two spare saves
        if not is_shared and len(record.spare_saves) > 1:
            return {}
        headrooms = self._compute_peak_headrooms(machines, record, self._peak_count, is_shared)
        if min(headrooms.values(), default=0) < 0:
            return {}
        if not is_shared:
            return headrooms
        step = record.spare_saves[-1].step if record.spare_saves else -1
        for machine in machines:
            sizes = (usage.step_byte_counts.get(step, 0) for usage in machine.disk_usages)
            copy_bytes = max(sizes, default=0) - self.count_save_bytes(machine, len(machines))
            headrooms[machine] = headrooms[machine] / 2 - max(0, copy_bytes)
        return headrooms

    def _compute_peak_headrooms(
        self, machines: list[Machine], record: CommitRecord, peak_count: int, reuses_copies: bool
    ) -> dict[Machine, float]:
        get_save_bytes = partial(self.count_save_bytes, machine_count=len(machines))
        has_backup = self._context.run.options.backup_path is not None
        step = self._newest.step if self._newest else record.step
        return compute_headrooms(
            machines,
            record,
            get_save_bytes,
            has_backup,
            peak_count=peak_count,
            reuses_copies=reuses_copies,
            recomputed_step=step if self._is_recomputing else None,
        )

    def _update_peak_count(
        self,
        publisher: Publisher,
        machines: list[Machine],
        record: CommitRecord,
        has_copies: Callable[[CheckpointId], bool],
    ) -> None:
        """Call it for each new save."""
        context = self._context
        if self._is_rolling and not all(map(has_copies, record.spare_saves[-1:])):
            self._incomplete_count += 1
        elif not self._is_rolling or self._chosen in record.spare_saves:
            self._incomplete_count = 0  # but not if Publisher.add_save has dropped _chosen
        if self._incomplete_count > MAX_INCOMPLETE_COUNT:
            self._may_roll_at_s = context.now_s + ROLLING_RETRY_DELAY * context.timeout_s
        self._peak_count = self._choose_peak_count(machines, record)
        publisher.max_older_spare_count = None
        if self._is_rolling:
            has_room = all(self._check_room(machines, record, PEAK_SAVE_COUNT, 2))
            publisher.max_older_spare_count = int(has_room)
        interval_s = ROLLING_INTERVAL_IN_TIMEOUTS * context.timeout_s
        publisher.rolling_spare_interval_s = interval_s if self._is_rolling else 0.0

    def _choose_peak_count(self, machines: list[Machine], record: CommitRecord) -> int:
        """Rolling spare saves never replace a rule that keeps a complete one for longer."""
        if not self.count_copies(len(machines)):
            return PEAK_SAVE_COUNT
        check_room = partial(self._check_room, machines, record)
        if all(fits_two := check_room(GAPLESS_PEAK_SAVE_COUNT, 2)):
            return GAPLESS_PEAK_SAVE_COUNT
        may_roll = self._context.now_s >= self._may_roll_at_s and not self._is_recomputing
        if not may_roll or _are_enough(fits_two):
            return PEAK_SAVE_COUNT
        if all(check_room(PEAK_SAVE_COUNT, 1)):
            return ROLLING_PEAK_SAVE_COUNT
        fits_one = _are_enough(check_room(GAPLESS_PEAK_SAVE_COUNT, 0))
        fits_rolling = all(check_room(ROLLING_PEAK_SAVE_COUNT, 2))
        return ROLLING_PEAK_SAVE_COUNT if fits_rolling and not fits_one else PEAK_SAVE_COUNT

    def _check_room(
        self, machines: list[Machine], record: CommitRecord, save_count: int, copy_count: int
    ) -> list[bool]:
        """Return whether each disk has room for save_count saves and copy_count spare copies."""
        headrooms = self._compute_peak_headrooms(machines, record, save_count, True)
        copy_bytes = copy_count * self._state_byte_count / len(machines)
        return [headroom >= copy_bytes for headroom in headrooms.values()]

    def plan_save_copies(self, machines: list[Machine], record: CommitRecord) -> SpareCopies:
        """Return the copies that the newest spare save of record gets."""
        copies = self._plan_copies_with_reserve(machines)
        if copies.copy_count <= 1 and self.compute_headrooms(machines, record):
            return SpareCopies(1, frozenset(machines))
        return copies

    def _plan_copies_with_reserve(self, machines: list[Machine]) -> SpareCopies:
        """Return as many copies of a spare save as leave room for RESERVED_SAVE_COUNT saves."""
        max_count = self.count_copies(len(machines))
        if max_count == 0 or not self._may_retain_save(machines, RESERVED_SAVE_COUNT):
            return NO_COPIES
        replica_count = self._context.run.options.count_replicas(len(machines), len(machines))
        candidates = self._list_machines_with_space(machines, RESERVED_SAVE_COUNT, 1)
        for count in range(max_count, 1, -1):  # these leave room for the next spare save too
            receivers = self._list_machines_with_space(
                machines, RESERVED_SAVE_COUNT + 1, count + SUCCESSOR_COPY_COUNT
            )
            has_non_holders = len(receivers) >= min(replica_count + count, len(candidates))
            if has_non_holders and 2 * len(receivers) > len(machines):
                return SpareCopies(count, receivers)
        return SpareCopies(1, candidates) if candidates else NO_COPIES

    def plan_archive_copies(self, machines: list[Machine], record: CommitRecord) -> SpareCopies:
        """Those copies are permanent, so later archives must fit as well."""
        run, count = self._context.run, self.count_copies(len(machines))
        # The machines of `train` share one disk, which these copies would only fill.
        if count == 0 or (run.expected_machines and len(machines) <= MAX_SMALL_CLUSTER_SIZE):
            return NO_COPIES
        later_count = (run.job.steps - record.step) // self._context.archives.interval + 1
        later_count = min(later_count, MAX_RESERVED_ARCHIVE_COUNT)
        receivers = self._list_machines_with_space(
            machines, 1 + RESERVED_SAVE_COUNT + later_count, (1 + len(record.archives)) * count
        )
        return SpareCopies(count, receivers) if 2 * len(receivers) > len(machines) else NO_COPIES

    def choose_save(
        self,
        publisher: Publisher,
        machines: list[Machine],
        step: int,
        is_last: bool,
        has_copies: Callable[[CheckpointId], bool],
    ) -> bool:
        """Make the published save of step a spare save if one is due; return whether it was.

        is_last says that no save follows soon. It replaces the newer of two spare saves, unless
        that one has_copies.
        """
        assert publisher.published is not None
        record, now_s = publisher.published.record, self._context.now_s
        if len(record.spare_saves) > 1 and self._chosen_at_s > -math.inf:
            self._copy_duration_s = now_s - self._chosen_at_s
        newest = next((item for item in record.recent_saves if item.step == step), None)
        if newest is None or newest in record.spare_saves or not machines:
            return False
        is_newer = step == record.step or any(item.step < step for item in record.spare_saves[-1:])
        may_release = bool(record.spare_saves) and is_newer and not is_last
        if self._context.leaving_machines and not self.count_copies(len(machines)):
            may_release = False  # the few that stay may not have the later saves yet
        if newest != self._newest:
            self._save_interval_s = now_s - self._newest_at_s
            self._newest, self._newest_at_s = newest, now_s
            for machine in machines if self._has_released_saves else ():
                machine.is_stale = True  # its free space has grown
            self._has_released_saves = False
            was_rolling, self._is_recomputing = self._is_rolling, step < record.step
            self._save_interval_s = max(self._save_interval_s, publisher.rolling_spare_interval_s)
            self._update_peak_count(publisher, machines, record, has_copies)
            # A single one with a predecessor was complete before, and is too old to wait for.
            awaits_first = bool(publisher.max_older_spare_count) and not self._has_predecessor
            may_wait = len(record.spare_saves) > 1 or awaits_first
            is_incomplete = may_wait and not all(map(has_copies, record.spare_saves[-1:]))
            kept = record.spare_saves[:1] if is_incomplete else record.spare_saves[-1:]
            if was_rolling and is_incomplete:
                if not self._is_rolling:  # two older ones would not fit
                    self._chosen_at_s = self._previous_chosen_at_s
                    publisher.update_record(spare_saves=kept)
                return False
            if self._is_rolling and was_rolling and step:  # the workers have got the interval
                self._record_choice(publisher, kept, newest)
                return True
            free_count = GAPLESS_PEAK_SAVE_COUNT if self._is_recomputing else MIN_FREE_SAVE_COUNT
            if may_release and not (
                self._may_retain_save(machines, free_count)
                or self.compute_headrooms(machines, record)
            ):
                self._release_saves(publisher)
                return False
        if self._is_rolling and not is_last:
            return False
        next_save_at_s = max(now_s, self._newest_at_s + self._save_interval_s)
        interval_s = self._compute_interval_s(machines, record)
        if next_save_at_s < self._chosen_at_s + interval_s and not is_last:
            return False
        if step == 0:  # it is an archive, or needs no disk
            self._chosen_at_s = self._newest_at_s
            return False
        if self._has_room_for_new_save(machines, record):
            is_older_obsolete = len(record.spare_saves) > 1 and has_copies(record.spare_saves[-1])
            kept = record.spare_saves[1:] if is_older_obsolete else record.spare_saves[:1]
            self._record_choice(publisher, kept, newest)
            return True
        if may_release:  # a later save may fit instead
            self._release_saves(publisher)
        elif not (record.spare_saves or self._has_released_saves):
            self._report_low_space(machines)
        return False

    def _record_choice(
        self, publisher: Publisher, kept: tuple[CheckpointId, ...], newest: CheckpointId
    ) -> None:
        self._previous_chosen_at_s, self._chosen_at_s = self._chosen_at_s, self._newest_at_s
        self._chosen, self._has_predecessor = newest, bool(kept)
        self._context.low_space_machines = ()
        publisher.update_record(spare_saves=(*kept, newest))

    def _has_room_for_new_save(self, machines: list[Machine], record: CommitRecord) -> bool:
        if (
            self._peak_count != PEAK_SAVE_COUNT
            or self._plan_copies_with_reserve(machines).copy_count
        ):
            return True
        headrooms = {} if record.spare_saves else self.compute_headrooms(machines, record)
        return min(headrooms.values(), default=0) >= self._state_byte_count / len(machines)

    def _report_low_space(self, machines: list[Machine]) -> None:
        if not self.count_copies(len(machines)):
            self._context.low_space_machines = ()
        elif all(machine.is_current for machine in machines):
            others = self._list_machines_with_space(machines, RESERVED_SAVE_COUNT, 1)
            names = sorted(machine.id.name for machine in machines if machine not in others)
            self._context.low_space_machines = tuple(names)

    def count_save_bytes(self, machine: Machine, machine_count: int) -> float:
        replica_count = self._context.run.options.count_replicas(machine_count, machine_count)
        mean_bytes = replica_count * self._state_byte_count / machine_count
        return max(mean_bytes, self._held_byte_counts[machine.id.name])

    def _release_saves(self, publisher: Publisher) -> None:
        publisher.update_record(spare_saves=())
        self._has_released_saves = True

    def _may_retain_save(self, machines: list[Machine], save_count: int) -> bool:
        """Holders retain a spare save too. A small cluster cannot lose one to a full disk."""
        with_space = self._list_machines_with_space(machines, save_count, 0)
        return _are_enough([machine in with_space for machine in machines])

    def _list_machines_with_space(
        self, machines: list[Machine], save_count: int, spare_count: int
    ) -> frozenset[Machine]:
        """Return those with room for their share of save_count saves and spare_count copies."""
        machine_count = len(machines) or 1
        copy_bytes = self._state_byte_count / machine_count
        states = {machine: machine.state for machine in machines if machine.state}
        keys = {machine: state.file_system_id or machine for machine, state in states.items()}
        byte_counts = defaultdict[object, float](float)  # by file system
        for machine, key in keys.items():
            save_bytes = self.count_save_bytes(machine, machine_count)
            byte_counts[key] += save_count * save_bytes + spare_count * copy_bytes
        return frozenset(
            machine
            for machine, state in states.items()
            if state.free_byte_count is None or state.free_byte_count > byte_counts[keys[machine]]
        )

    def _compute_interval_s(self, machines: list[Machine], record: CommitRecord) -> float:
        byte_count = self.count_copies(len(machines)) * self._state_byte_count
        interval_s = self._max_interval_s
        if len(record.spare_saves) < 2:  # the newest has its copies
            excess_s = max(0.0, self._copy_duration_s - COPY_DURATION_SHARE * interval_s)
            return interval_s - excess_s - self._margin_s
        if stable := list_stable_machines(machines, record):
            machines, byte_count = stable, self._state_byte_count
        thread_count = sum(w.hello.thread_count for m in machines for w in m.workers.values())
        return max(interval_s, byte_count / thread_count / MAX_RECEIVED_BYTES_PER_THREAD_S)
