"""Whether disks with low free space can retain one spare save (journal/spare-save-headroom.md).

The free space alone varies by a whole save, depending on whether one is being written.
"""

import math
from collections import Counter
from collections.abc import Callable

from exactring.cluster.control.roster import Machine
from exactring.storage.commit_record import CommitRecord

PEAK_SAVE_COUNT = 4  # two published saves, the one being written, and the spare save
RESERVED_SAVE_FRACTION = 0.25  # for the ledger, and for more than the mean of the spare copies


def compute_headrooms(
    machines: list[Machine],
    record: CommitRecord,
    get_save_bytes: Callable[[Machine], float],
    has_backup: bool,
) -> dict[Machine, float]:
    """Return the bytes that each machine has left when its saves are at their peak.

    A new archive or pinned save lowers the result two saves before it takes more space.
    """
    archive_steps = {item.step for item in record.archives}
    permanent_steps = archive_steps.union(item.step for item in record.pinned_saves)
    file_systems = {m: (m.state and m.state.file_system_id) or m for m in machines}
    free_bytes = dict.fromkeys(file_systems.values(), math.inf)
    needed_bytes = dict.fromkeys(file_systems.values(), 0.0)
    for machine, key in file_systems.items():
        if (state := machine.state) is None or state.free_byte_count is None:
            continue
        sizes, save_bytes = state.step_byte_counts, get_save_bytes(machine)
        steps = sorted(sizes.keys() - permanent_steps)[-PEAK_SAVE_COUNT:]
        reused_bytes = sum(min(sizes[step], save_bytes) for step in steps)
        last_step = max(sizes, default=record.step)  # a non-voter's state may be several saves old
        save_count = PEAK_SAVE_COUNT + sum(step > last_step for step in archive_steps)
        save_count += has_backup  # an upload keeps the files of a deleted save open
        needed_bytes[key] += (save_count + RESERVED_SAVE_FRACTION) * save_bytes - reused_bytes
        free_bytes[key] = min(free_bytes[key], state.free_byte_count)
    counts = Counter(file_systems.values())
    return {m: (free_bytes[k] - needed_bytes[k]) / counts[k] for m, k in file_systems.items()}
