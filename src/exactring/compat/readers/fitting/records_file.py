"""Appending records to records.bin, in whole groups that the pool's threads seal and write."""

import os
from collections import deque
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import numpy as np

from exactring.datasets.pages import PageLayout, seal_groups
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.job.arrays import Bytes
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.system.files import open_output, sync_file

_MIN_SEALED_BYTES = 8 << 20  # sealing makes as many calls that need the GIL for fewer bytes


class RecordsFile:
    """The caller must end the tasks of pool before it deletes path."""

    def __init__(self, path: Path, layout: PageLayout, pool: OrderedPool) -> None:
        open_output(path, "ab").close()
        self._path, self._layout, self._pool = path, layout, pool
        self._roots = np.zeros((layout.group_count, DIGEST_BYTES), np.uint8)
        self._pending = [np.empty((0, layout.record_bytes), np.uint8)]
        self._record_count = self._group_count = 0  # that were added, and given to a task
        self._tasks: deque[Future[None]] = deque()

    def add_records(self, records: Bytes) -> None:
        layout = self._layout
        self._record_count += len(records)
        if self._record_count > layout.record_count:
            return  # finish_file refuses the input
        self._pending.append(records)
        pending_count = self._record_count - self._group_count * layout.group_record_count
        if pending_count >= max(
            layout.group_record_count, _MIN_SEALED_BYTES // layout.record_bytes
        ):
            self._submit_groups(pending_count)

    def finish_file(self) -> bytes:
        """Fill the last group with zeros, and return the roots of all groups."""
        layout = self._layout
        if self._record_count != layout.record_count:
            raise InputError(
                f"the input changed while it was read: it had {layout.record_count} rows, "
                f"then {self._record_count}"
            )
        padding_count = -layout.record_count % layout.group_record_count
        self._pending.append(np.zeros((padding_count, layout.record_bytes), np.uint8))
        self._submit_groups(sum(map(len, self._pending)))
        self._wait_for_tasks(0)
        with open_output(self._path, "ab") as file:
            sync_file(file)
        return self._roots.tobytes()

    def export_state(self) -> Any:
        self._wait_for_tasks(0)
        return self._roots, self._pending, self._record_count, self._group_count

    def import_state(self, state: Any) -> None:
        self._roots, self._pending, self._record_count, self._group_count = state

    def _submit_groups(self, pending_count: int) -> None:
        group_count, rest_count = divmod(pending_count, self._layout.group_record_count)
        parts = self._pending
        rest: list[Bytes] = []
        while rest_count > 0:
            kept, moved = np.split(last := parts.pop(), [max(0, len(last) - rest_count)])
            parts += [kept] if len(kept) > 0 else []
            rest, rest_count = [moved, *rest], rest_count - len(moved)
        self._pending = rest
        if group_count > 0:
            self._tasks.append(self._pool.submit_task(self._write_groups, parts, self._group_count))
            self._group_count += group_count
        self._wait_for_tasks(self._pool.worker_count)

    def _wait_for_tasks(self, max_count: int) -> None:
        while self._tasks and (len(self._tasks) > max_count or self._tasks[0].done()):
            self._tasks.popleft().result()

    def _write_groups(self, parts: list[Bytes], first_group: int) -> None:
        pages, roots = seal_groups(self._layout, np.vstack(parts))
        self._roots[first_group : first_group + len(roots)] = roots
        offset = (first_group << self._layout.tree_depth) * self._layout.stored_page_bytes
        with self._path.open("r+b") as file:
            file.seek(offset)
            file.write(pages.data)
            file.flush()
            # This starts the writeback, so that a checkpoint's fsync has little left to do.
            os.posix_fadvise(file.fileno(), offset, pages.nbytes, os.POSIX_FADV_DONTNEED)
