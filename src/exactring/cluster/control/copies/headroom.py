"""Whether disks with low free space can retain one spare save (journal/spare-save-headroom.md).

The free space alone varies by a whole save, depending on whether one is being written.
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable

from exactring.cluster.control.roster import DiskUsage, Machine
from exactring.storage.commit_record import CommitRecord

PEAK_SAVE_COUNT = 4  # two published saves, the one being written, and the spare save
ROLLING_PEAK_SAVE_COUNT = 3  # if each published save is a spare save, and no other is retained
GAPLESS_PEAK_SAVE_COUNT = 5  # if a spare save is retained beside its successor
RESERVED_SAVE_FRACTION = 0.25  # for the ledger, and for more than the mean of the spare copies


def compute_headrooms(
    machines: list[Machine],
    record: CommitRecord,
    get_save_bytes: Callable[[Machine], float],
    has_backup: bool,
    *,
    peak_count: int,
    reuses_copies: bool,
    recomputed_step: int | None,
) -> dict[Machine, float]:
    """Return the bytes that each machine has left when its saves are at peak_count.

    A new archive or pinned save lowers the result two saves before it takes more space.
    With reuses_copies, the result includes the space of the present spare copies.
    The earlier saves after recomputed_step stay until the recomputation has passed them.
    """
    permanent_steps = {item.step for item in (*record.archives, *record.pinned_saves)}
    sorted_steps = sorted(permanent_steps)

    def count_needed_bytes(usage: DiskUsage, save_bytes: float) -> float:
        sizes = usage.step_byte_counts
        steps = sorted(step for step in sizes if step not in permanent_steps)
        if recomputed_step is not None:
            steps = [step for step in steps if step <= recomputed_step]
        reused_bytes = sum(min(sizes[step], save_bytes) for step in steps[-peak_count:])
        if reuses_copies:
            reused_bytes = sum(sizes[step] for step in steps)
        last_step = max(sizes, default=record.step)  # usage may be several saves old
        save_count = peak_count + len(sorted_steps) - bisect_right(sorted_steps, last_step)
        save_count += has_backup  # an upload keeps the files of a deleted save open
        return (save_count + RESERVED_SAVE_FRACTION) * save_bytes - reused_bytes

    file_systems = {m: (m.state and m.state.file_system_id) or m for m in machines}
    free_bytes = dict.fromkeys(file_systems.values(), math.inf)
    needed_bytes = dict.fromkeys(file_systems.values(), 0.0)
    for machine, key in file_systems.items():
        # A file that is being deleted is neither listed nor free, so the best measurement counts.
        save_bytes = get_save_bytes(machine)
        pairs = [
            (u.free_byte_count, count_needed_bytes(u, save_bytes)) for u in machine.disk_usages
        ]
        free, needed = max(pairs, key=lambda pair: pair[0] - pair[1], default=(0, math.inf))
        free_bytes[key], needed_bytes[key] = min(free_bytes[key], free), needed_bytes[key] + needed
    counts = Counter(file_systems.values())
    return {m: (free_bytes[k] - needed_bytes[k]) / counts[k] for m, k in file_systems.items()}
