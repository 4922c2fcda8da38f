"""Telling keys that have changed from records that are new or gone (journal/accounted-keys.md)."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.stored_keys import ROW_BYTES, KeyProfile, KeyShape
from exactring.ingest.keys.counters import CounterComparison, is_one_counter, summarize_shapes
from exactring.ingest.keys.digest_tables import FORM_BITS, Rows, decode_rows, find_rows
from exactring.ingest.keys.evidence import (
    CHANCE_SCALE,
    ColumnEvidence,
    ContainingKey,
    LayoutEvidence,
    ShapeEvidence,
    thin_affixes,
    thin_layouts,
)
from exactring.ingest.keys.layouts import LayoutComparison, extend_rare_layouts
from exactring.ingest.keys.matching import VALUES, ColumnPlan
from exactring.ingest.keys.profiling import (
    count_shared_numbers,
    has_few_affixes,
    list_known_entries,
)
from exactring.ingest.keys.shapes import (
    OPAQUE_PATTERNS,
    SAMPLE_SIZE,
    decode_shape,
    describe_forms,
    estimate_key_count,
    thin_sample,
)
from exactring.ingest.values.keys import extract_currencies, match_amounts
from exactring.ingest.values.text import build_text_array

_MAX_REGULAR_PATTERN_COUNT = 3
_MIN_IDENTIFIER_COUNT = 20  # fewer distinct keys may be categories, among which a new one is usual
_MAX_CHANCE_SHARE = 0.1  # of a file's rows that have a new shape, where shapes vary
_MAX_STRAY_SHARE = 0.01  # the same, where they do not
_MIN_SIGNIFICANT_COUNT = 5  # of keys
_MAX_SNAPSHOT_LOSS = 0.1  # the share of the earlier keys that a full snapshot may lack
_MAX_CHANCE = 0.002  # that all keys of a file are round
_DAY_DIGIT_COUNT = 8
_FRACTION_PATTERNS = frozenset({"9.9", "-9.9"})
_NEW_SHAPE = "of a shape that no earlier dataset had"


class Change(NamedTuple):
    description: str  # of the keys
    examples: Sequence[str]
    file_index: int | None = None


def extend_profile(profile: KeyProfile, total: ColumnEvidence, is_snapshot: bool) -> KeyProfile:
    """is_snapshot says that the input of total repeats most of the current keys of profile."""
    samples = profile.sample, b"" if is_snapshot else profile.current_sample
    sample, current = (thin_sample(decode_rows(x + total.sample)).tobytes() for x in samples)
    return KeyProfile(
        shapes=_extend_shapes(profile.shapes, total.shapes),
        text_shapes=_extend_shapes(profile.text_shapes, total.text_shapes),
        layouts=tuple(map(_extend_layouts, profile.layouts, total.layouts)),
        rare_layouts=tuple(extend_rare_layouts(profile, total)),
        affixes=thin_affixes(profile.affixes + total.affixes),
        sample=sample,
        current_sample=current,
        max_row_count=max(profile.max_row_count, total.counts.get("present", 0)),
        round_share=_compute_round_share(total),
    )


def repeats_most_keys(profile: KeyProfile, total: ColumnEvidence, has_amounts: bool) -> bool:
    """Like KeyComparison.is_full_snapshot, for a scan that did not look for the keys of profile.

    With has_amounts, profile has a key like CAD-12300 as a number, so only the digits are compared.
    """
    earlier, sample = decode_rows(profile.current_sample), decode_rows(total.sample)
    if len(sample) == SAMPLE_SIZE:
        earlier = earlier[earlier[:, 0] < sample[-1, 0]]
    has_most_rows = _has_most_rows(profile, total)
    lost_count = int(
        (~find_rows(sample, earlier, np.uint64(0) if has_amounts else FORM_BITS)[1]).sum()
    )
    return has_most_rows and len(earlier) > 0 and lost_count <= _MAX_SNAPSHOT_LOSS * len(earlier)


def _has_few_keys(profile: KeyProfile) -> bool:
    return len(profile.sample) // ROW_BYTES < min(SAMPLE_SIZE, profile.max_row_count / 5)


def _has_most_rows(profile: KeyProfile, total: ColumnEvidence) -> bool:
    """A portfolio with fewer keys than at its largest has fewer rows too."""
    row_count = float(profile.max_row_count)
    if profile.max_key_count and not _has_few_keys(profile):
        row_count *= min(estimate_key_count(profile.current_sample) / profile.max_key_count, 1)
    return 2 * total.counts.get("present", 0) > row_count


class KeyComparison:
    """Compares the keys of each file, and their total, with profile.

    is_unaccounted says that an exclusion selects fewer records than before, or a value none.
    is_key says that the column identifies records or borrowers, and is not only a feature.
    is_only_key says that it is a --key, and no feature, weight or target.
    """

    def __init__(
        self,
        column: ColumnPlan,
        profile: KeyProfile,
        files: Sequence[ColumnEvidence],
        total: ColumnEvidence,
        is_unaccounted: bool,
        is_key: bool,
        is_only_key: bool = False,
    ) -> None:
        self._column, self._profile, self._files, self._total = column, profile, files, total
        self._is_unaccounted, self._is_key, self._is_only_key = is_unaccounted, is_key, is_only_key
        self._patterns = {item.pattern for item in profile.shapes}
        self._counters = {
            pattern: CounterComparison(pattern, profile.shapes, total.shapes)
            for pattern in self._patterns
            if "9" in pattern
        }
        excluded = self._find_entries(column.stored.value_sample + column.given_sample)
        self._carried = self._find_entries(column.stored.value_sample)
        self._earlier = self._find_entries(profile.sample + column.stored.value_sample)
        self._current = current = self._find_entries(profile.current_sample) - excluded
        self._lost = current - total.found_indices
        self.lost_share = len(self._lost) / len(current) if current else 1.0
        self._key_count = key_count = len(profile.sample) // ROW_BYTES
        self._has_identifiers = key_count >= min(
            _MIN_IDENTIFIER_COUNT, max(_MIN_SIGNIFICANT_COUNT, profile.max_row_count / 3)
        )
        # If so, as with A7 beside B7, equal digits do not make two keys alike.
        self._shared_number_count, self._has_shared_numbers = count_shared_numbers(profile)
        # If so, the keys are numbers with affixes. Otherwise their text shapes are compared.
        self._is_regular = _has_regular_patterns(profile)
        counters = self._counters if self._is_regular and has_few_affixes(profile) else {}
        self._layouts = layouts = LayoutComparison(
            profile, total, counters, current, is_unaccounted
        )
        missed = Counter(column.stored.selected_counts) - Counter(total.selected_counts)
        self._missed_row_count = max(missed.total(), 1) * is_unaccounted
        # If keys repeat, no count shows that an excluded borrower has no further record.
        self._is_accounted = not (is_unaccounted or (is_key and layouts.has_repeated_keys))
        self._compares_layouts = layouts.is_applicable and not (
            column.kind == "date" or self._are_categories(layouts.new_key_count)
        )
        # The layouts of free text have no length, so its text shapes are compared too.
        self._compares_shapes = not (self._compares_layouts and layouts.has_lengths)

    def has_record_keys(self) -> bool:
        """Return whether the keys identify records or borrowers, unlike a label or a feature."""
        return self._is_key and self._has_identifiers

    def has_few_keys(self) -> bool:
        """Return whether the sample has all keys, and each has many rows, like a state."""
        return _has_few_keys(self._profile)

    def has_earlier_keys(self, evidence: ColumnEvidence) -> bool:
        return bool(evidence.found_indices & self._earlier or evidence.carried_rows)

    def has_only_new_keys(self, evidence: ColumnEvidence) -> bool:
        """Return whether the sample would have a key of evidence if it were old, but has none."""
        sample, entries = decode_rows(self._profile.sample), decode_rows(evidence.sample)
        if len(entries) == 0 or len(sample) == 0 or self.has_earlier_keys(evidence):
            return False
        return thin_sample(sample, entries).tobytes() != self._profile.sample

    def estimate_copied_keys(self) -> int:
        """Return the count of new keys if they suffice for a changed month of a panel, or 0."""
        earlier_count = estimate_key_count(self._profile.current_sample)
        count = estimate_key_count(self._total.sample) - earlier_count * (1 - self.lost_share)
        return round(count) * (self.has_record_keys() and 2 * count > earlier_count)

    def has_mostly_earlier_keys(self) -> bool:
        kept_count = estimate_key_count(self._profile.current_sample) * (1 - self.lost_share)
        return self.has_record_keys() and 2 * kept_count > estimate_key_count(self._total.sample)

    def is_full_snapshot(self) -> bool:
        """An increment also repeats most keys of a column like the state, but has fewer rows."""
        has_most_rows = _has_most_rows(self._profile, self._total)
        return has_most_rows and self.lost_share <= _MAX_SNAPSHOT_LOSS

    def has_new_shapes(self) -> bool:
        return bool(self._list_new_shapes(self._total))

    def has_new_forms(self) -> bool:
        """Like has_new_shapes, but a new series or a new block of numbers counts too."""
        has_new_affix = not {*self._total.affixes} <= {*self._profile.affixes}
        return (
            self.has_new_shapes()
            or (has_new_affix and has_few_affixes(self._profile))
            or (self._is_regular and any(x.has_new_block() for x in self._counters.values()))
        )

    def has_one_form(self) -> bool:
        """Return whether the profile's keys are all alike, so that none or all have changed."""
        profile = self._profile
        if profile.round_share > 0.1 + 2 * max(self._key_count, 1) ** -0.5:
            return False
        if not has_few_affixes(profile):
            return len(profile.text_shapes) == 1
        return len(profile.affixes) == len(self._patterns) == 1 and (
            len(profile.text_shapes) == 1 or is_one_counter(profile.shapes)
        )

    def find_change(self, absent_row_count: int) -> Change | None:
        """absent_row_count is that of the records of all excluded values that the input lacks."""
        if keys := self._total.examples.get("returned"):
            return Change("that are other spellings of excluded ones", keys)
        if keys := self._total.examples.get("extended"):
            return Change("that contain an excluded key", keys)
        if self._has_new_times():
            return Change(
                "that have a time, unlike earlier ones", self._total.list_shape_examples()
            )
        if self._has_amounts():
            return self._find_currency_codes() or self._find_extended_fraction()
        if (
            self._column.kind == "number"
            and self._patterns & _FRACTION_PATTERNS
            and (change := self._find_currency_codes())
        ):
            return change
        return (
            self._find_rounding()
            or self._find_truncation()
            or self._find_contained_value()
            or self._find_respelled_sample()
            or next(self._list_shape_changes(), None)
            or self._find_unexplained_layout(absent_row_count)
        )

    def list_new_keys(self) -> list[str]:
        """Return examples of the identifiers with a new shape that find_change has accepted."""
        if not self.has_record_keys() or self._has_amounts():
            return []
        keys = [item.example for item in self._list_compared_shapes(self._total).values()]
        return keys + self._layouts.list_new_keys(self._missed_row_count)

    def find_inexact_keys(self, is_feature: bool) -> Change | None:
        """One in ten exact integers ends in 0, and so has fewer digits as a float too."""
        column, counts = self._column, self._total.counts
        shapes = summarize_shapes(self._total.shapes)
        has_fraction = any(item.pattern in _FRACTION_PATTERNS for item in shapes)
        if _has_fractions(shapes) if self._is_key else has_fraction:
            return None  # they are amounts
        is_mixed = counts.get("float", 0) < counts.get("present", 0)
        for index, item in enumerate(self._files):
            count = item.counts.get("inexact", 0)
            may_be_rounded = bool(column.ranges) or (
                is_mixed and 2 * count > item.counts.get("present", 0)
            )
            may_be_rounded &= not is_feature
            may_be_rounded |= self._is_unaccounted and bool(column.carried or column.given)
            if may_be_rounded and 2 * count > item.counts.get("float", 0):
                description = (
                    "of which each stands for several integers, because a float rounded it"
                )
                return Change(description, item.examples["inexact"], index)
        return None

    def _has_new_times(self) -> bool:
        """Only --allow-unmatched lets a time into a column of days."""
        if self._column.kind != "date" or not self._column.stored.profile:
            return False
        has_days = all(item.size <= _DAY_DIGIT_COUNT for item in self._profile.text_shapes)
        return has_days and bool(self._total.counts.get("time"))

    def _find_currency_codes(self) -> Change | None:
        """A whole number with another currency than its column's stays text."""
        shapes = self._total.shapes.items()
        texts = build_text_array(
            x.example for code, x in shapes if decode_shape(code)[0] not in self._patterns
        )
        amounts = texts.filter(match_amounts(texts))
        keys = amounts.filter(extract_currencies(amounts).is_valid()).to_pylist()
        return Change("that have a new currency", keys) if keys else None

    def _has_amounts(self) -> bool:
        """They have no shape, and their canonical form is exact."""
        column = self._column
        if column.kind != "number":
            return False
        has_values = bool(column.carried or column.given)
        if not self._is_key:
            return not has_values or bool(self._patterns & _FRACTION_PATTERNS)
        if self._has_sparse_amounts():
            return True
        if not _has_fractions(self._profile.shapes):
            return False
        return not (has_values and self._has_identifiers and self._may_have_tranches())

    def _has_sparse_amounts(self) -> bool:
        """Most rows have a one-digit number like 0, and most of the others a fraction."""
        shapes = [item for item in self._profile.shapes if item.pattern]
        zero_count = sum(x.max_row_count for x in shapes if (x.pattern, x.size) == ("9", 1))
        other_count = sum(item.max_row_count for item in shapes) - zero_count
        fraction_count = sum(x.max_row_count for x in shapes if x.pattern in _FRACTION_PATTERNS)
        return other_count < min(zero_count, 2 * fraction_count) and not self._is_only_key

    def _may_have_tranches(self) -> bool:
        """Keys like 100021.01 have one size, unlike amounts. No amount turns into a text either.

        Keys like 2021.00050 lose that size with their zeros, so a --key is compared after a loss.
        """
        if self._is_only_key and self._is_unaccounted:
            return True
        counts = [item.max_row_count for item in self._profile.shapes if item.pattern]
        if max(counts) >= (1 - _MAX_STRAY_SHARE) * sum(counts):
            return True
        shapes = summarize_shapes(self._total.shapes)
        usual = {*self._patterns, *_FRACTION_PATTERNS, "9", "-9", ""}
        text_count = sum(item.max_row_count for item in shapes if item.pattern not in usual)
        row_count = self._total.counts.get("present", 0)
        return row_count == 0 or text_count > _MAX_STRAY_SHARE * row_count

    def _find_unexplained_layout(self, absent_row_count: int) -> Change | None:
        if not self._compares_layouts:
            return None
        keys = self._layouts.list_unexplained_keys(
            self._missed_row_count, absent_row_count, self._is_accounted
        )
        return Change(_NEW_SHAPE, keys) if keys else None

    def _has_fewer_records(self, evidence: ColumnEvidence) -> bool:
        """Return whether the values select fewer records, and under half their share of a file."""
        expected = self._column.stored.selected_counts.get(VALUES, 0)
        share = evidence.selected_counts.get(VALUES, 0) / _count_rows(evidence.shapes)
        has_fewer = self._total.selected_counts.get(VALUES, 0) < expected
        return has_fewer and 2 * share * self._profile.max_row_count < expected

    def _find_entries(self, sample: bytes) -> frozenset[int]:
        indices, is_found = find_rows(list_known_entries(self._column), decode_rows(sample))
        return frozenset(indices[is_found].tolist())

    def _find_contained_value(self) -> Change | None:
        for index, evidence in enumerate(self._files):
            if keys := [item.key for item in evidence.containing_keys if self._is_changed(item)]:
                return Change("that contain an excluded key", keys, index)
        return None

    def _find_extended_fraction(self) -> Change | None:
        """Many amounts have the digits of an excluded 0, so only a value with a point counts."""
        entries = list_known_entries(self._column)
        for index, evidence in enumerate(self._files if self._is_key else ()):
            items = filter(self._is_changed, evidence.containing_keys)
            if keys := [x.key for x in items if _extends_fraction(x.key, entries[x.entry_index])]:
                return Change("that contain an excluded key", keys, index)
        return None

    def _is_changed(self, item: ContainingKey) -> bool:
        """LN7 may be an excluded 7. B7 is no A7 if B is a smaller series, and A is still there."""
        pattern, size = decode_shape(item.shape)
        if (counter := self._counters.get(pattern)) is None:
            return True
        if size <= counter.max_size and self._is_new_companion(item):
            return False
        if not item.has_new_affix:
            if not self._has_identifiers and item.entry_index in self._total.found_indices:
                return False  # a new term of 120 months, beside the excluded 12
            is_longer = size > counter.max_size
            return not (counter.continues_upward() if is_longer else counter.fills_max_size())
        renamed = self._total.renamed_indices & self._current or {item.entry_index}
        is_replaced = 2 * len(renamed - self._total.found_indices) > len(renamed)
        if self._has_shared_numbers:
            return item.has_whole_value or not renamed <= self._total.found_indices
        is_copied = 2 * len(renamed) > len(self._current)
        return item.has_whole_value or is_replaced or is_copied or not item.is_consecutive

    def _is_new_companion(self, item: ContainingKey) -> bool:
        """No earlier input listed the companions of a new value, so one with its record does."""
        is_found = item.entry_index in self._total.found_indices - self._carried
        return is_found and not (item.has_whole_value or has_few_affixes(self._profile))

    def _find_respelled_sample(self) -> Change | None:
        resembled = self._lost & self._total.resembled_indices
        if self._has_shared_numbers:
            return None
        if self._shared_number_count >= _MIN_SIGNIFICANT_COUNT:  # an earlier series reuses numbers
            resembled &= self._total.renamed_indices
        if self._is_unaccounted and 2 * len(resembled) > len(self._lost):
            description = "with the digits of earlier keys that are gone"
            return Change(description, self._total.examples["resembling"])
        return None

    def _find_rounding(self) -> Change | None:
        """Files that are split by the last digit do not change the share of the whole input."""
        has_values = self._column.carried or self._column.given
        if self._column.stored.type == "day" or not (self._has_identifiers and has_values):
            return None
        share = max(self._profile.round_share, 0)  # odd keys near 2**24 have less than chance
        excess = (_compute_round_share(self._total) - share) * self._total.counts.get("present", 0)
        for index, item in enumerate(self._files):
            row_count, own_share = item.counts.get("present", 0), _compute_round_share(item)
            key_count = len(np.unique(decode_rows(item.sample)[:, 0]))
            chance = min(max(share, 0.1) + 1 - own_share, 1) ** key_count
            is_round = item.counts.get("round") == row_count and chance < _MAX_CHANCE
            if is_round and 2 * excess > (own_share - share) * row_count:
                return Change(
                    "that are all round, unlike earlier ones", item.examples["round"], index
                )
        samples = [decode_rows(x) for x in (self._profile.current_sample, self._total.sample)]
        # Without a lost exclusion or a repeated key, rounding has replaced and merged nothing. Keys
        # with equal digits then count once, since all branches may reach 10 in the same week.
        if not self._is_unaccounted and max(self._total.round_counts.values(), default=0) == 1:
            samples = [np.unique(item[:, 0]) for item in samples]
        key_count = min(map(len, samples))
        margin = 2 * max(key_count, 1) ** -0.5  # at least four standard errors
        if _compute_round_share(self._total) > share + margin:
            return Change(
                "that are round far more often than before", self._total.examples["round"]
            )
        return None

    def _find_truncation(self) -> Change | None:
        """Where sizes vary, truncated keys have a known shape, but far too many rows."""
        if not (self._has_identifiers and (self._column.carried or self._column.given)):
            return None
        shapes = self._total.shapes if self._is_regular else self._total.text_shapes
        usual = max(self._get_earlier_shapes(), key=lambda item: item.max_row_count)
        row_count = self._total.counts.get("present", 0)
        growth = max(1.0, row_count / max(1, self._profile.max_row_count))
        margin = _MIN_IDENTIFIER_COUNT + row_count * (0.05 if self._is_unaccounted else 0.1)
        margin += row_count * 5 / self._key_count * (not self._is_regular)  # a sampling error
        earlier = {
            x.size: x.max_row_count
            for x in self._get_earlier_shapes()
            if x.pattern == usual.pattern
        }
        for code, item in shapes.items() if self._column.kind != "date" else ():
            pattern, size = decode_shape(code)
            is_shorter = pattern == usual.pattern and min(earlier) <= size < usual.size
            is_shorter &= self._compares_shapes or earlier.get(size, 0) > 1  # else a new layout
            if is_shorter and item.row_count > 2 * growth * earlier.get(size, 0) + margin:
                return Change("that are short far more often than before", [item.example])
        return None

    def _list_shape_changes(self) -> Iterator[Change]:
        for index, evidence in enumerate(self._files):
            shapes = self._list_compared_shapes(evidence)
            if shapes and self._are_changed(evidence, shapes):
                yield Change(_NEW_SHAPE, [item.example for item in shapes.values()], index)

    def _list_compared_shapes(self, evidence: ColumnEvidence) -> dict[int, ShapeEvidence]:
        """Return the new shapes that no layout covers. A missing key has the shape 0."""
        shapes = self._list_new_shapes(evidence)
        return {code: item for code, item in shapes.items() if self._compares_shapes or code == 0}

    def _are_categories(self, new_key_count: int) -> bool:
        """Return whether new_key_count keys of a new shape may be further categories."""
        return not self._has_identifiers or (
            self.has_few_keys() and not self._is_key and new_key_count < _MIN_SIGNIFICANT_COUNT
        )

    def _are_changed(self, evidence: ColumnEvidence, shapes: dict[int, ShapeEvidence]) -> bool:
        """shapes are the new ones of the file with evidence."""
        row_count = _count_rows(shapes)
        share = row_count / _count_rows(evidence.shapes)
        if self._column.kind == "date":  # instants have become days
            return share == 1 and not evidence.counts["time"]
        if self._are_categories(sum(item.key_count for item in shapes.values())):
            # An excluded one may have been renamed.
            is_replaced = self._is_unaccounted and self.lost_share > 0 and share > _MAX_CHANCE_SHARE
            return is_replaced or (not self._is_regular and self._has_fewer_records(evidence))
        earlier = self._get_earlier_shapes()
        patterns = {decode_shape(code)[0] for code in shapes} - {""}  # a missing key has none
        size_counts = [sum(item.pattern == pattern for item in earlier) for pattern in patterns]
        is_frequent = row_count >= _MIN_IDENTIFIER_COUNT and share > _MAX_STRAY_SHARE
        if 0 in shapes and (not self._is_accounted or (self._is_key and is_frequent)):
            return True
        if self._is_regular or sum(item.size > 0 for item in earlier) == 1:
            is_lost = not (self._is_accounted and self.has_earlier_keys(evidence))
            if not patterns:
                return is_lost and share > _MAX_CHANCE_SHARE
            if share > _MAX_CHANCE_SHARE:
                return is_lost or row_count >= _MIN_SIGNIFICANT_COUNT
            return is_frequent or (not self._is_accounted and min(size_counts) < 2)
        # Two in n new keys are longer or shorter than each of n earlier ones.
        max_share = max(_MAX_CHANCE_SHARE, 8 / max(self._key_count, 10))
        is_unusual = row_count >= _MIN_SIGNIFICANT_COUNT and share > max_share
        return is_unusual or (is_frequent and 0 in size_counts)

    def _get_earlier_shapes(self) -> Sequence[KeyShape]:
        return self._profile.shapes if self._is_regular else self._profile.text_shapes

    def _list_new_shapes(self, evidence: ColumnEvidence) -> dict[int, ShapeEvidence]:
        # Older records do not arrive while others leave.
        may_be_backfill = not (self._is_unaccounted and _MAX_STRAY_SHARE < self.lost_share < 1)
        shapes = {}
        for code, item in (evidence.shapes if self._is_regular else evidence.text_shapes).items():
            pattern, size = decode_shape(code)
            if self._is_regular and pattern in self._counters:
                is_usual = self._counters[pattern].explains_size(size, may_be_backfill)
            else:
                sizes = [x.size for x in self._get_earlier_shapes() if x.pattern == pattern]
                is_usual = bool(sizes) and min(sizes) <= size <= max(sizes)
                is_usual |= item.is_known and not self._is_regular  # only the padding differs
            if not is_usual:
                shapes[code] = item
        return shapes


def _extends_fraction(key: str, entry: Rows) -> bool:
    """Return whether key is the fraction of the sample entry with a prefix or a suffix."""
    parts = (x for index in range(1, len(key)) for x in (key[index:], key[:index]) if "." in x)
    return entry[1] in describe_forms(build_text_array(parts)).entries[:, 1]


def _has_fractions(shapes: Sequence[KeyShape]) -> bool:
    """A stray key like 102100.1 does not count."""
    row_count = sum(x.max_row_count for x in shapes if x.pattern in _FRACTION_PATTERNS)
    return row_count > _MAX_STRAY_SHARE * sum(item.max_row_count for item in shapes)


def _has_regular_patterns(profile: KeyProfile) -> bool:
    """Missing keys and stray ones like TEST do not count."""
    counts = Counter[str]()
    for item in profile.shapes:
        counts[item.pattern] += item.max_row_count * bool(item.pattern)
    patterns = {x for x, count in counts.items() if count > _MAX_STRAY_SHARE * counts.total()}
    return (
        any("9" in pattern for pattern in patterns)
        and len(patterns) <= _MAX_REGULAR_PATTERN_COUNT
        and (has_few_affixes(profile) or not patterns & OPAQUE_PATTERNS)
    )


def _extend_shapes(
    earlier: Sequence[KeyShape], shapes: dict[int, ShapeEvidence]
) -> tuple[KeyShape, ...]:
    merged: dict[tuple[str, int], KeyShape] = {}
    for item in *earlier, *summarize_shapes(shapes):
        other = merged.get((item.pattern, item.size), item)
        merged[item.pattern, item.size] = KeyShape(
            item.pattern,
            item.size,
            min(item.min_leading_digits, other.min_leading_digits),
            max(item.max_leading_digits, other.max_leading_digits),
            max(item.max_row_count, other.max_row_count),
        )
    return tuple(sorted(merged.values()))


def _extend_layouts(
    earlier: Sequence[tuple[int, int]], layouts: dict[int, LayoutEvidence]
) -> tuple[tuple[int, int], ...]:
    counts = Counter(dict(earlier)) | Counter({x: item.row_count for x, item in layouts.items()})
    return tuple(thin_layouts(counts).items())


def _count_rows(shapes: dict[int, ShapeEvidence]) -> int:
    return sum(item.row_count for item in shapes.values())


def _compute_round_share(evidence: ColumnEvidence) -> float:
    count = evidence.counts.get("round", 0) - evidence.counts.get("chance", 0) / CHANCE_SCALE
    return count / (evidence.counts.get("present") or 1)
