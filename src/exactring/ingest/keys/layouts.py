"""Keys in a layout that the column never had are refused, unless something explains them.

The explanations are variants of earlier keys, a counter, and chance. A new series passes only
if each excluded record was found, or in a file of new records (journal/unexplained-key-layouts.md).
"""

import functools
import math
import re
import string
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from exactring.datasets.stored_keys import KeyProfile, RareLayouts
from exactring.ingest.keys.counters import MAX_CONTINUED_GAP, CounterComparison
from exactring.ingest.keys.evidence import (
    MAX_LAYOUT_COUNT,
    MAX_RARE_KEY_COUNT,
    ColumnEvidence,
    LayoutEvidence,
)
from exactring.ingest.keys.shapes import (
    OPAQUE_PATTERNS,
    SAMPLE_SIZE,
    decode_shape,
    estimate_key_count,
)

_MAX_FRAME_COUNT = 3  # that all keys but the stray ones have, unless they are free text
_MAX_STRAY_SHARE = 0.01  # of the rows
_MAX_RARE_SHARE = 0.05  # of the earlier keys
_MIN_FREQUENT_ROW_COUNT = 5
_MAX_UNIQUE_ROWS_PER_KEY = 1.15  # 1, plus five standard errors of estimate_key_count
_MIN_COPIED_SHARE = 0.75  # of the earlier keys, that a further month of a panel repeats


class LayoutComparison:
    """Compares the keys of total with profile, in the finest description that suits the column.

    counters is empty unless the keys are numbers with a few affixes. current_indices are the known
    entries of profile.current_sample that are not excluded. is_unaccounted says that an exclusion
    selects fewer records than before, or a value none.
    """

    def __init__(
        self,
        profile: KeyProfile,
        total: ColumnEvidence,
        counters: Mapping[str, CounterComparison],
        current_indices: frozenset[int],
        is_unaccounted: bool,
    ) -> None:
        self._profile, self._current = profile, current_indices
        level = _select_level(profile, bool(counters))
        self.is_applicable, self.has_lengths = level is not None, level in (0, 1)
        self._level, self._counters = level, counters if level == 0 else {}
        # The scan knows no affix if profile comes from this input, as after an upgrade.
        self._has_only_known_affixes = {*total.affixes} <= {*profile.affixes}
        self._earlier = dict(profile.layouts[level or 0])
        layouts = total.layouts[level or 0]
        self._is_complete = len(layouts) <= MAX_LAYOUT_COUNT
        self._usual = [item for code, item in layouts.items() if self._is_usual(code, item)]
        self._new = [item for code, item in layouts.items() if not self._is_usual(code, item)]
        row_count = total.counts.get("present", 0)
        self._usual_indices = frozenset[int]().union(*(x.found_indices for x in self._usual))
        self._key_count = estimate_key_count(profile.current_sample)
        self._rows_per_key = max(row_count / estimate_key_count(total.sample), 1)
        self._earlier_rows_per_key = max(profile.max_row_count / self._key_count, 1)
        self._rows_per_entry = profile.max_row_count / max(len(current_indices), 1)
        self._lost_count = len(current_indices - total.found_indices)
        rows_per_key = max(self._rows_per_key, self._earlier_rows_per_key)
        self.has_repeated_keys = rows_per_key > _MAX_UNIQUE_ROWS_PER_KEY
        for code, hashes in profile.rare_layouts[level or 0] if is_unaccounted else ():
            if layouts.get(code) in self._usual and (
                item := self._find_new_rare_keys(layouts[code], hashes)
            ):
                self._usual.remove(layouts[code])
                self._new.append(item)
        self.new_key_count = sum(item.key_count for item in self._new)
        self._has_usual_keys = _count_rows(self._usual) > _MAX_STRAY_SHARE * row_count

    def list_new_keys(self, missed_row_count: int) -> list[str]:
        """Return examples of the layouts that are neither variants nor part of a counter."""
        return [item.example for item in self._list_new_groups(missed_row_count)]

    def list_unexplained_keys(
        self, missed_row_count: int, absent_row_count: int, is_accounted: bool
    ) -> list[str]:
        """Return examples. missed_row_count is the net count of records that the exclusions lost.

        absent_row_count has one or more for each unmatched value, and no new match offsets it.
        is_accounted says that each excluded record was found, so a changed key can only be a copy.
        """
        groups = self._list_new_groups(missed_row_count)
        if self._is_complete:
            groups = [item for item in groups if not self._is_rare(item)]
            absent_row_count = max(absent_row_count, missed_row_count)
            if is_accounted or self._are_added_series(groups, absent_row_count):
                groups = self._list_possible_copies(groups)
        return [item.example for item in groups]

    def _is_usual(self, code: int, item: LayoutEvidence) -> bool:
        """One sentinel does not make its layout that of many keys."""
        return self._earlier.get(code, 0) > (item.row_count > 4 * _MIN_FREQUENT_ROW_COUNT)

    def _find_new_rare_keys(
        self, item: LayoutEvidence, hashes: tuple[int, ...]
    ) -> LayoutEvidence | None:
        """Return item as a new layout, unless the few earlier keys with hashes explain its keys.

        One earlier key may be a sentinel, so it explains no other. Several explain their share.
        """
        keys = [key for key in item.first_keys if _hash_key(key) not in hashes]
        share = len(hashes) / estimate_key_count(self._profile.sample)
        if not keys or share > _MAX_RARE_SHARE or self._has_random_layout(item):
            return None
        counter = self._find_counter(item)
        if counter and counter.min_size <= len(str(item.max_number)) <= counter.max_size:
            return None  # a rare affix of the counter, or its first numbers of this size
        has_more_keys = len(item.first_keys) > MAX_RARE_KEY_COUNT
        earlier_count = len(hashes) if has_more_keys else len(item.first_keys) - len(keys)
        new_count = max(len(keys), item.key_count - earlier_count)
        mean = share * self._estimate_new_rows() / self._rows_per_key
        if len(hashes) > 1 and new_count <= mean + 5 * mean**0.5:
            return None
        # The earlier keys do not show that the others are variants.
        found_indices = frozenset(sorted(item.found_indices)[earlier_count:])
        return item._replace(example=keys[0], found_indices=found_indices)

    def _estimate_new_rows(self) -> float:
        """Return the count of rows in the earlier layouts whose keys are new."""
        repeated_row_count = len(self._usual_indices & self._current) * self._rows_per_entry
        return max(_count_rows(self._usual) - repeated_row_count, 0)

    def _list_new_groups(self, missed_row_count: int) -> list[LayoutEvidence]:
        """MG9 and MG10 are one group."""
        groups = defaultdict[str, list[LayoutEvidence]](list)
        for item in self._new:
            groups[re.sub("[0-9]+", "9", re.sub("[A-Za-z]", "A", item.example))].append(item)
        merged = (functools.reduce(LayoutEvidence.merge_with, items) for items in groups.values())
        return [
            x
            for x in merged
            if not (self._is_complete and self._is_known_group(x, missed_row_count))
        ]

    def _find_counter(self, item: LayoutEvidence) -> CounterComparison | None:
        has_known_affix = item.has_known_affix or self._has_only_known_affixes
        return self._counters.get(decode_shape(item.shape)[0]) if has_known_affix else None

    def _is_known_group(self, item: LayoutEvidence, missed_row_count: int) -> bool:
        """Return whether the keys are variants of earlier ones, or belong to an earlier counter."""
        counter = self._find_counter(item)
        if self._is_respelled(item, counter, missed_row_count):
            return True
        if counter is not None and item.max_number >= 0 and counter.is_shorter(item.max_number):
            # Older records do not arrive while others leave.
            is_lost = _MAX_STRAY_SHARE * len(self._current) < self._lost_count < len(self._current)
            is_block = item.max_number > item.min_number and not is_lost
            return counter.continues_downward() and (is_block or not missed_row_count)
        return counter is not None and self._continues_counter(item, counter)

    def _is_respelled(
        self, item: LayoutEvidence, counter: CounterComparison | None, missed_row_count: int
    ) -> bool:
        """Return whether the keys are variants. LN-00125 is LN-0125, or LN-0012 with a suffix."""
        found, row_count = item.found_indices, min(item.row_count, self._profile.max_row_count)
        if counter is None or counter.is_sparse():
            if len(found) > 1:
                return True
        elif self._may_replace(item.row_count, missed_row_count):
            is_block = item.min_number < item.max_number and self._is_as_dense(item, counter)
            found = found - self._usual_indices if is_block else frozenset()
        elif not self._is_as_dense(item, counter):
            row_count *= 3  # some keys with a suffix are earlier ones by chance, but not most
        return 4 * len(found) * self._rows_per_entry > row_count

    def _compute_mean_gap(self, item: LayoutEvidence) -> float:
        """Return the mean difference of adjacent numbers."""
        width = item.max_number - item.min_number + 1
        return (
            width * self._rows_per_key / item.row_count
            if 0 <= item.min_number <= item.max_number
            else math.inf
        )

    def _is_as_dense(self, item: LayoutEvidence, counter: CounterComparison) -> bool:
        """An appended digit makes the numbers ten times as sparse."""
        earlier_gap = counter.compute_mean_gap() * self._earlier_rows_per_key
        return self._compute_mean_gap(item) <= MAX_CONTINUED_GAP * earlier_gap

    def _is_consecutive(self, item: LayoutEvidence) -> bool:
        """Masked and truncated numbers are consecutive too, but each has more rows."""
        width = item.max_number - item.min_number + 1
        return (
            width > 1
            and decode_shape(item.shape)[0] not in OPAQUE_PATTERNS
            and item.row_count <= 3 * width * self._earlier_rows_per_key
            and self._compute_mean_gap(item) <= MAX_CONTINUED_GAP
        )

    def _continues_counter(self, item: LayoutEvidence, counter: CounterComparison) -> bool:
        item = item._replace(max_number=counter.clip_sentinel(item.max_number))
        if self._is_as_dense(item, counter) and counter.is_extended_by(item):
            return True
        if self._is_consecutive(item) and item.min_number - 10**counter.max_size in (0, 1):
            return True
        # counter mixes all series of one pattern, so compare with each one of this input too.
        if self._lost_count > 0.9 * len(self._current) and not self._is_consecutive(item):
            all_affixes = item._replace(row_count=item.row_count * len(self._profile.affixes))
            if counter.is_sparse() or not self._is_as_dense(all_affixes, counter):
                return False  # the keys of the earlier layouts may have changed too
        for other in self._usual:
            max_gap = MAX_CONTINUED_GAP * self._compute_mean_gap(other)
            is_adjacent = 0 < item.min_number - other.max_number <= max_gap <= item.min_number / 2
            if is_adjacent and self._compute_mean_gap(item) <= max_gap:
                return True
        return False

    def _has_random_layout(self, item: LayoutEvidence) -> bool:
        """Return whether the column's layouts vary by chance, in the way that item differs."""
        rare = self._profile.rare_layouts[self._level or 0]  # a sentinel may have many rows
        max_counts = {code: len(hashes) * self._earlier_rows_per_key for code, hashes in rare}
        counts = [min(count, max_counts.get(code, count)) for code, count in self._earlier.items()]
        min_count = 0 if self._level == 2 else _MAX_STRAY_SHARE * sum(counts)
        if sum(count > min_count for count in counts) < 2:
            return False
        if self._counters:
            counter = self._find_counter(item)
            return counter is not None and counter.has_random_sizes()
        min_count = max(_MAX_STRAY_SHARE * _count_rows(self._usual), 1)
        examples = (other.example for other in self._usual if other.row_count > min_count)
        return {*string.punctuation, " "}.intersection(*examples) <= {*item.example}  # like an @

    def _is_rare(self, item: LayoutEvidence) -> bool:
        """A new key has a new layout about as often as an earlier key had a unique one."""
        if not self._has_random_layout(item):
            return False
        rows_per_key = self._earlier_rows_per_key
        unique_count = sum(count < 2 * rows_per_key for count in self._earlier.values())
        new_row_count = self._estimate_new_rows() + item.row_count
        mean = (unique_count + 1) / estimate_key_count(self._profile.sample) * new_row_count
        return bool(item.row_count <= mean + 5 * (mean * rows_per_key) ** 0.5)

    def _may_replace(self, row_count: int, missed_row_count: int) -> bool:
        """A changed key leaves an earlier one missing. A full sample may miss a few of those."""
        lost_count = self._lost_count + 3 * (self._key_count > SAMPLE_SIZE)
        lost_row_count = lost_count * self._rows_per_entry + missed_row_count
        return row_count <= 2 * lost_row_count or 2 * self._lost_count > len(self._current)

    def _are_added_series(self, groups: list[LayoutEvidence], missed_row_count: int) -> bool:
        """Return whether groups are series with a new prefix in a file of new records.

        Such a file has no earlier keys but the sentinels. In any other, an excluded record that is
        absent may be in the series.
        """
        are_series = all(self._is_series(item) and _has_new_prefix(item) for item in groups)
        if self.has_repeated_keys or not (are_series and self._has_usual_keys):
            return False
        if _count_rows(groups) <= 2 * missed_row_count:
            return False
        has_one_key = any(item.min_number == item.max_number for item in groups)
        return self._lost_count > (1 - _MAX_STRAY_SHARE) * len(self._current) and not has_one_key

    def _list_possible_copies(self, groups: list[LayoutEvidence]) -> list[LayoutEvidence]:
        """Return those that may be a changed month of a panel, which leaves no key missing."""
        copied_count = _MIN_COPIED_SHARE * self._key_count
        if _count_rows(groups) >= (
            copied_count if self._has_usual_keys else _MIN_FREQUENT_ROW_COUNT
        ):
            return groups
        groups = [item for item in groups if not self._is_series(item)]
        min_count = max(_MIN_FREQUENT_ROW_COUNT, _MAX_STRAY_SHARE * _count_rows(self._usual))
        return groups if _count_rows(groups) >= min_count else []

    def _is_series(self, item: LayoutEvidence) -> bool:
        """Hashes and tokens spread over all the numbers of their size, and a counter does not."""
        is_new_block = self._is_consecutive(item) and not item.found_indices
        return is_new_block or (_has_new_prefix(item) and 0 < item.max_number < 2 * item.min_number)


def extend_rare_layouts(profile: KeyProfile, total: ColumnEvidence) -> Iterator[RareLayouts]:
    """Yield the items of KeyProfile.rare_layouts after the input of total."""
    levels = zip(profile.layouts, profile.rare_layouts, total.layouts, strict=True)
    for counts, pairs, layouts in levels:
        rare, earlier = dict(pairs), dict(counts)
        for code, item in layouts.items():
            if code in rare or code not in earlier:
                rare[code] = (*sorted({*rare.get(code, ()), *map(_hash_key, item.first_keys)}),)
                if max(len(rare[code]), len(item.first_keys)) > MAX_RARE_KEY_COUNT:
                    del rare[code]
        is_compared = 2 * len(earlier.keys() | layouts.keys()) <= MAX_LAYOUT_COUNT
        yield tuple(sorted(rare.items())) if is_compared else ()


def _has_new_prefix(item: LayoutEvidence) -> bool:
    return not item.has_known_affix and decode_shape(item.shape)[0] == "A9"


def _hash_key(key: str) -> int:
    """16 bits tell a few keys from others, but do not identify one."""
    return zlib.crc32(key.casefold().encode()) & 0xFFFF


def _select_level(profile: KeyProfile, has_counters: bool) -> int | None:
    """Return the first index of profile.layouts at which the keys do not vary by chance."""
    frame_counts = sorted((count for _, count in profile.layouts[1]), reverse=True)
    has_few_frames = sum(frame_counts[_MAX_FRAME_COUNT:]) <= _MAX_STRAY_SHARE * sum(frame_counts)
    for level, is_suited in enumerate((has_counters, has_few_frames, True)):
        if is_suited and 0 < 2 * len(profile.layouts[level]) <= MAX_LAYOUT_COUNT:
            return level
    return None


def _count_rows(items: Iterable[LayoutEvidence]) -> int:
    return sum(item.row_count for item in items)
