"""Whether keys with more or fewer digits than all earlier ones belong to the same counter."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from exactring.datasets.stored_keys import KeyShape
from exactring.ingest.keys.evidence import LayoutEvidence, ShapeEvidence
from exactring.ingest.keys.shapes import decode_shape

_MAX_MEAN_GAP = 2  # between the numbers of a dense counter
MAX_CONTINUED_GAP = 5  # between its later numbers
_MAX_SPARSE_RATIO = 5  # of the last to the first number of a counter with larger gaps
_MIN_BLOCK_ROW_COUNT = 5  # fewer keys are close to each other by chance
_MIN_SPARSE_GAP = 10**5  # with it, a changed key is no other earlier key by chance


class _NumberRange(NamedTuple):
    """start and stop are 100 times the bounds of the numbers, to two significant digits."""

    start: int
    stop: int
    row_count: int

    @classmethod
    def from_shapes(cls, shapes: Sequence[KeyShape]) -> "_NumberRange":
        return cls(
            min(10**item.size * item.min_leading_digits for item in shapes),
            max(10**item.size * (item.max_leading_digits + 1) for item in shapes),
            sum(item.max_row_count for item in shapes),
        )

    def is_dense(self) -> bool:
        return 100 * _MAX_MEAN_GAP * self.row_count >= self.stop - self.start

    def is_counter(self) -> bool:
        """Random numbers and hashes spread over all the numbers of their size, with large gaps."""
        return self.is_dense() or self.stop <= _MAX_SPARSE_RATIO * self.start


def summarize_shapes(shapes: dict[int, ShapeEvidence]) -> list[KeyShape]:
    return [
        KeyShape(*decode_shape(code), min(x.leading_digits), max(x.leading_digits), x.row_count)
        for code, x in shapes.items()
    ]


def remove_sentinels(shapes: Sequence[KeyShape]) -> list[KeyShape]:
    """Return shapes without those of a placeholder like 0 or 99999999, apart from the others."""

    def is_sentinel(item: KeyShape) -> bool:
        others = [x for x in shapes if x.pattern == item.pattern and x.size != item.size]
        row_count, digits = sum(x.max_row_count for x in others), item.min_leading_digits
        if digits < item.max_leading_digits or item.max_row_count >= row_count:
            return False
        own, *ranges = (_NumberRange.from_shapes([x]) for x in (item, *others))
        is_near = any(own.start <= 2 * x.stop and x.start <= 2 * own.stop for x in ranges)
        is_rare = item.max_row_count <= max(1, row_count // 100)
        return not is_near and (is_rare or digits % 11 == 0 or item.size == 1)

    kept = [item for item in shapes if not is_sentinel(item)]
    patterns = {item.pattern for item in kept}
    return sorted(kept + [item for item in shapes if item.pattern not in patterns])


def is_one_counter(shapes: Sequence[KeyShape]) -> bool:
    """Return whether the numbers of each of the sorted shapes continue the last, as densely."""
    for shorter, longer in itertools.pairwise(item for item in shapes if item.size > 1):
        if (shorter.max_leading_digits, longer.min_leading_digits) != (99, 10):
            return False
        # The first and the last leading digits may have any share of their numbers.
        first, second = (x.max_leading_digits - x.min_leading_digits for x in (shorter, longer))
        ratio = longer.max_row_count / shorter.max_row_count / 10 ** (longer.size - shorter.size)
        if ratio * first > 1.5 * (second + 1) or second > 1.5 * ratio * (first + 1):
            return False
    return True


class CounterComparison:
    """Compares the numbers in the keys of one pattern with those of earlier_shapes."""

    def __init__(
        self, pattern: str, earlier_shapes: Sequence[KeyShape], shapes: dict[int, ShapeEvidence]
    ) -> None:
        earlier_shapes = [item for item in earlier_shapes if item.pattern == pattern]
        self._earlier = remove_sentinels(earlier_shapes)
        sentinels = {x.size: x.min_leading_digits for x in earlier_shapes if x not in self._earlier}
        self._shapes, self._sentinel_sizes = {}, {*sentinels}
        for code, item in shapes.items():
            digits = item.leading_digits - {sentinels.get(size := decode_shape(code)[1])}
            if digits and decode_shape(code)[0] == pattern:
                self._shapes[code] = item._replace(leading_digits=digits)
                self._sentinel_sizes.discard(size)
        self.min_size, self.max_size = self._earlier[0].size, self._earlier[-1].size
        self._shorter = [x for x in summarize_shapes(self._shapes) if x.size < self.min_size]
        self._longer = [x for x in summarize_shapes(self._shapes) if x.size > self.max_size]

    def explains_size(self, size: int, may_be_backfill: bool) -> bool:
        """size is that of a key of the input."""
        if size in self._sentinel_sizes:
            return True
        if size > self.max_size:
            longer = _NumberRange.from_shapes(self._longer)
            is_block = longer.stop <= 2 * longer.start and longer.row_count >= _MIN_BLOCK_ROW_COUNT
            return is_block or self.continues_upward()
        return size >= self.min_size or (may_be_backfill and self.continues_downward())

    def is_extended_by(self, item: LayoutEvidence) -> bool:
        """Return whether the numbers of item, in any padding, follow the last earlier ones."""
        earlier = _NumberRange.from_shapes(self._earlier)
        max_jump = min(earlier.stop, 100 * MAX_CONTINUED_GAP * (item.max_number - item.min_number))
        is_near = earlier.start <= 100 * item.min_number <= earlier.stop + max_jump
        is_beyond = 100 * (item.max_number + 1) > earlier.stop - 10**self.max_size
        return bool(is_near and is_beyond and (earlier.is_counter() or not self.is_sparse()))

    def is_shorter(self, number: int) -> bool:
        return len(str(number)) < self.min_size and bool(self._shorter)

    def clip_sentinel(self, number: int) -> int:
        """Return number, or a bound of the input's numbers that are no sentinel if that is less."""
        shapes = summarize_shapes(self._shapes)
        return min(number, _NumberRange.from_shapes(shapes).stop // 100) if shapes else number

    def compute_mean_gap(self) -> float:
        """Return the width of the earlier numbers' range, divided by their rows."""
        earlier = _NumberRange.from_shapes(self._earlier)
        return (earlier.stop - earlier.start) / 100 / max(earlier.row_count, 1)

    def is_sparse(self) -> bool:
        """The first and the last leading digits may have few numbers, so they do not count."""
        earlier = _NumberRange.from_shapes(self._earlier)
        width = earlier.stop - earlier.start - 2 * 10**self.max_size
        return bool(width > 100 * _MIN_SPARSE_GAP * earlier.row_count)

    def has_random_sizes(self) -> bool:
        is_counter = _NumberRange.from_shapes(self._earlier).is_counter()
        return self.min_size < self.max_size and not is_counter

    def has_new_block(self) -> bool:
        return bool(self._longer) and not self.continues_upward()

    def fills_max_size(self) -> bool:
        """Return whether the keys have passed from the earlier maximum to 99... without a jump."""
        digits = self._earlier[-1].max_leading_digits
        items = (x for code, x in self._shapes.items() if decode_shape(code)[1] == self.max_size)
        count = sum(other > digits for item in items for other in item.leading_digits)
        return digits >= 80 or 2 * count >= 99 - digits

    def continues_upward(self) -> bool:
        """A counter passes from 99... to 10... A check digit makes it ten times as sparse."""
        longer = _NumberRange.from_shapes(self._longer)
        is_adjacent = self.fills_max_size() and longer.start == 100 * 10**self.max_size
        if _NumberRange.from_shapes(self._earlier).is_dense() and self._has_unique_keys():
            width = longer.stop - longer.start - 10 ** max(item.size for item in self._longer)
            return is_adjacent and 100 * MAX_CONTINUED_GAP * longer.row_count >= width
        return is_adjacent and longer.is_counter()

    def _has_unique_keys(self) -> bool:
        """Otherwise a count of rows says nothing about the gaps between keys."""
        return all(2 * item.key_count > item.row_count for item in self._shapes.values())

    def continues_downward(self) -> bool:
        """Older records end where the earlier ones start. Truncated keys are ten times as dense."""
        shorter, earlier = map(_NumberRange.from_shapes, (self._shorter, self._earlier))
        width = shorter.stop - shorter.start
        is_as_sparse = shorter.row_count * (earlier.stop - earlier.start) <= (
            2 * earlier.row_count * width
        )
        return (
            shorter.stop == earlier.start
            and earlier.is_counter()
            and (is_as_sparse or shorter.stop <= _MAX_SPARSE_RATIO * shorter.start)
        )
