"""The free space that the job's own saves still need, and that further copies must leave."""

from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.spare_saves import RESERVED_SAVE_COUNT
from exactring.cluster.control.copies.stable_copies import STABLE_SAVE_COUNT
from exactring.cluster.control.roster import Machine, count_computing_workers
from exactring.cluster.protocol import SpaceReserve
from exactring.job.layout import STATE_BYTES_PER_VALUE
from exactring.storage.directories.machine_record import JobSpace

MAX_RESERVED_ARCHIVE_COUNT = 16  # a job with more may be meant to be stopped long before its end


def count_reserved_bytes(
    context: Context, step: int, machine_count: int, imminent_archive_count: int = 0
) -> tuple[int, int]:
    """Return each machine's bytes for the rolling saves, and for the archives, after step."""
    run = context.run
    if step >= run.job.steps:
        return 0, 0
    replica_count = run.options.count_replicas(machine_count, machine_count)
    state_bytes = STATE_BYTES_PER_VALUE * context.layout.parameter_count
    save_bytes = replica_count * state_bytes // machine_count
    archive_count = _count_reserved_archives(context, step, imminent_archive_count)
    return RESERVED_SAVE_COUNT * save_bytes, archive_count * save_bytes


def _count_reserved_archives(context: Context, step: int, further_archive_count: int) -> int:
    if step >= context.run.job.steps:
        return 0
    later_count = (context.run.job.steps - step) // context.archives.interval + 1
    return min(later_count, MAX_RESERVED_ARCHIVE_COUNT + further_archive_count)


def describe_job_space(
    context: Context, step: int, machines: list[Machine], further_archive_count: int = 0
) -> JobSpace:
    """Return the job's needs after step.

    It has up to further_archive_count archives beyond MAX_RESERVED_ARCHIVE_COUNT.
    """
    options, worker_count = context.run.options, sum(map(count_computing_workers, machines))
    return JobSpace(
        state_byte_count=STATE_BYTES_PER_VALUE * context.layout.parameter_count,
        archive_count=_count_reserved_archives(context, step, further_archive_count),
        replica_count=None if options.replicas == "all" else options.replicas,
        min_machine_count=-(-options.min_workers * len(machines) // max(1, worker_count)),
        machine_count=len(machines),
        stable_count=sum(not machine.is_preemptible for machine in machines),
    )


def divide_job_space(space: JobSpace, machine_count: int, stable_count: int) -> SpaceReserve:
    """Return the share of each of machine_count machines, or as many as min_workers requires."""
    if not space.archive_count:
        return SpaceReserve()
    machine_count = max(1, machine_count, space.min_machine_count)
    replica_count = min(space.replica_count or machine_count, machine_count)
    save_bytes = replica_count * space.state_byte_count // machine_count
    stable_share = space.state_byte_count // stable_count if 0 < stable_count < machine_count else 0
    checkpoint_count = space.archive_count + STABLE_SAVE_COUNT
    return SpaceReserve(save_bytes, checkpoint_count * save_bytes, checkpoint_count * stable_share)


def compute_reserve(
    context: Context, step: int, machines: list[Machine], further_archive_count: int = 0
) -> SpaceReserve:
    """Return the share of each of machines in the result of describe_job_space."""
    space = describe_job_space(context, step, machines, further_archive_count)
    return divide_job_space(space, space.machine_count, space.stable_count)


class CopyBudget:
    """What each machine may copy in one round of a repair."""

    def __init__(
        self, context: Context, step: int, machines: list[Machine], headrooms: dict[Machine, float]
    ) -> None:
        """headrooms is the result of SpareSaves.compute_headrooms."""
        self._headrooms = {m.id.name: headrooms.get(m, 0.0) for m in machines}
        save_bytes, self._archive_bytes = count_reserved_bytes(context, step, len(machines) or 1)
        self._sizes = (STATE_BYTES_PER_VALUE * context.layout.chunk_value_counts).tolist()
        self._save_bytes = save_bytes
        self._free_byte_counts = {
            machine.id.name: machine.state.free_byte_count
            for machine in machines
            if machine.state and machine.state.free_byte_count is not None
        }

    def take_space(
        self,
        is_permanent: bool,
        is_spare_save: bool,
        machine: str,
        chunk: int,
        is_required: bool,
        *,
        kept_byte_count: int = 0,
    ) -> bool:
        """Return whether chunk fits on machine, and then count it.

        A copy is_required if it is the second, or the first in a second zone. Saved data comes
        before later saves, so that one leaves room for only one of them. Any other copy that
        is_permanent also leaves room for the later archives. kept_byte_count adds to that room.
        """
        if (free_byte_count := self._free_byte_counts.get(machine)) is None:
            return True
        reserved = self._save_bytes + is_permanent * self._archive_bytes + kept_byte_count
        reserved = self._save_bytes // RESERVED_SAVE_COUNT if is_required else reserved
        has_headroom = is_spare_save and self._sizes[chunk] <= self._headrooms[machine]
        if free_byte_count - self._sizes[chunk] < reserved and not has_headroom:
            return False
        self._headrooms[machine] -= self._sizes[chunk]
        self._free_byte_counts[machine] -= self._sizes[chunk]
        return True
