"""Which pages a worker holds ahead of time (journal/object-store.md).

The samples of all steps are known in advance, but a worker's positions in the batch follow the
measured speeds. So a window has the pages of some steps at the current positions plus a margin,
and is widened in the background when the slice comes close to its edge.

The margin of a *bulk* slice would take much of the network. Its windows have none: its moves are
announced, and a step fetches any pages that its window still lacks (journal/bulk-pages.md).
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.dataset import PageTable
from exactring.datasets.shard_cache import ShardCache
from exactring.errors import CorruptionError, InputError
from exactring.job.arrays import Batch, Int64Array
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.numerics.sampling.schedule import Schedule

# A window costs one request to each machine, so it should last many steps. A longer one would
# fetch more pages that the slice has left by then. Up to four are in memory.
MAX_WINDOW_BYTES = 32 << 20
_MAX_WINDOW_STEP_COUNT = 64
_BULK_WINDOW_STEP_COUNT = 4
_WINDOW_GROWTH = 4  # the first window is short, because training waits for it
_MIN_LEAD_STEP_COUNT = 3  # by which a fetch starts before its first step
_SLICE_MARGIN_DIVISOR, _BATCH_MARGIN_DIVISOR = 4, 128
MAX_MARGIN_RECORD_COUNT = 4096


class Extent(NamedTuple):
    steps: range
    cursor: int  # the data cursor before steps
    positions: range

    def has_slice(self, step: int, positions: range) -> bool:
        start, stop = self.positions.start, self.positions.stop
        return step in self.steps and start <= positions.start and positions.stop <= stop

    def count_common_positions(self, positions: range) -> int:
        own = self.positions
        return len(range(max(own.start, positions.start), min(own.stop, positions.stop)))


class Move(NamedTuple):
    """The announcement that a slice has positions from first_step on."""

    first_step: int
    positions: range


class Window(NamedTuple):
    """The pages of the records of extent. It is a RecordSource for those."""

    extent: Extent
    next_cursors: list[int]  # the data cursor after each step
    table: PageTable
    cache: ShardCache

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        """Every page was verified on arrival, so one that differs now has changed in memory."""
        reader, records_path = self.cache.reader, self.cache.dataset.records_path
        try:
            return reader.read_batch(self.table, indices, thread_state_address, records_path)
        except InputError as error:
            numbers = self.table.page_numbers
            is_in_range = np.all((numbers >= 0) & (numbers < reader.layout.page_count))
            if is_in_range and reader.find_bad_page(self.table) is None:
                raise  # a malformed record that the dataset hash covers
            raise CorruptionError("a prefetched dataset page changed in memory") from error


def is_bulk_slice(positions: range, batch_size: int) -> bool:
    return _compute_margin(positions, batch_size) > MAX_MARGIN_RECORD_COUNT


def _compute_margin(positions: range, batch_size: int) -> int:
    return max(len(positions) // _SLICE_MARGIN_DIVISOR, batch_size // _BATCH_MARGIN_DIVISOR)


def add_margin(positions: range, batch_size: int, share: float = 1.0) -> range:
    """Return positions with that share of the margin on both sides."""
    if is_bulk_slice(positions, batch_size):
        return positions
    margin = int(share * _compute_margin(positions, batch_size))
    return range(max(0, positions.start - margin), min(batch_size, positions.stop + margin))


def plan_first_fetch(steps: range, cursor: int, positions: range, batch_size: int) -> Extent:
    """Return what to fetch after a miss. A step ends only once the next ones have been read."""
    return Extent(steps[:_MIN_LEAD_STEP_COUNT], cursor, add_margin(positions, batch_size))


def plan_prefetch(
    windows: Sequence[Window], step: int, positions: range, batch_size: int, last_step: int
) -> Extent | None:
    """Return what to fetch next, if anything. windows are in order, and start by step + 1."""
    steps, cursor = windows[-1].extent.steps, windows[-1].next_cursors[-1]
    if is_bulk_slice(positions, batch_size):  # it is fetched during the lead_count steps before it
        lead_count = steps.stop - step
        next_steps = range(steps.stop, last_step + 1)[
            : min(lead_count + 1, _BULK_WINDOW_STEP_COUNT)
        ]
        is_due = next_steps and lead_count <= _BULK_WINDOW_STEP_COUNT
        return Extent(next_steps, cursor, positions) if is_due else None
    widened, required = add_margin(positions, batch_size), add_margin(positions, batch_size, 0.5)
    for window in windows:
        extent, first_step = window.extent, max(step + 1, window.extent.steps.start)
        is_near = first_step <= step + _MIN_LEAD_STEP_COUNT and first_step in extent.steps
        if is_near and not extent.has_slice(first_step, required):
            cursor = [extent.cursor, *window.next_cursors][first_step - extent.steps.start]
            return Extent(range(first_step, extent.steps.stop), cursor, widened)
    if steps.stop > min(last_step, step + max(_MIN_LEAD_STEP_COUNT, len(steps) // 2)):
        return None
    step_count = min(_WINDOW_GROWTH * max(len(steps), len(windows)), _MAX_WINDOW_STEP_COUNT)
    next_steps = range(steps.stop, min(steps.stop + step_count, last_step + 1))
    return Extent(next_steps, cursor, widened)


def apply_move(extent: Extent, move: Move | None) -> Extent:
    """Return extent up to the move, or with its positions if the move does not follow its start."""
    if move is None or move.first_step >= extent.steps.stop:
        return extent
    if move.first_step <= extent.steps.start:
        return extent._replace(positions=move.positions)
    return extent._replace(steps=range(extent.steps.start, move.first_step))


def allocate_window(schedule: Schedule, cache: ShardCache, extent: Extent) -> Window:
    """Return an unfilled window for as many steps of extent as fit MAX_WINDOW_BYTES, or one."""
    layout, positions = cache.reader.layout, extent.positions
    page_lists, cursors, page_count = [], [extent.cursor], 0
    for step in extent.steps:
        samples = schedule.select_samples(step, cursors[-1])
        pages = samples.get_indices(positions.start, positions.stop) >> layout.page_shift
        page_lists.append(_drop_repeats(pages))
        cursors.append(samples.next_cursor)
        page_count += len(page_lists[-1])
        if page_count * layout.stored_page_bytes >= MAX_WINDOW_BYTES:
            break
    table = cache.allocate_table(_drop_repeats(np.sort(np.concatenate(page_lists))))
    return Window(extent._replace(steps=extent.steps[: len(page_lists)]), cursors[1:], table, cache)


def copy_known_pages(table: PageTable, known_tables: Iterable[PageTable]) -> Int64Array:
    """Fill table from known_tables, of which none is empty, and return the rows that are left."""
    rows = np.arange(len(table.page_numbers))
    for page_numbers, pages in known_tables:
        needed = table.page_numbers[rows]
        indices = np.minimum(page_numbers.searchsorted(needed), len(page_numbers) - 1)
        is_known = page_numbers[indices] == needed
        table.pages[rows[is_known]] = pages[indices[is_known]]
        rows = rows[~is_known]
    return rows


def _drop_repeats(values: Int64Array) -> Int64Array:
    return values.compress(np.concatenate([[True], values[1:] != values[:-1]]))
