"""The order of a generation's ranks, from which its pairs, slices and links follow."""

import bisect
from collections.abc import Iterable

from exactring.cluster.control.roster import Worker


def order_workers(workers: Iterable[Worker], previous_names: Iterable[str]) -> list[Worker]:
    """Sort workers by machine. previous_names has the machine of each rank before the change.

    A new machine takes the position of one that is gone, so that no other rank changes
    (journal/held-joins.md). Further ones are inserted by name.
    """
    workers_by_name: dict[str, list[Worker]] = {}
    for worker in sorted(workers, key=lambda worker: worker.hello.worker_index):
        workers_by_name.setdefault(worker.hello.machine.name, []).append(worker)
    previous = dict.fromkeys(previous_names)
    new_names = iter(sorted(workers_by_name.keys() - previous.keys()))
    slots = (name if name in workers_by_name else next(new_names, None) for name in previous)
    names = [name for name in slots if name is not None]
    for name in new_names:
        bisect.insort(names, name)
    return [worker for name in names for worker in workers_by_name[name]]
