"""Telling keys that have changed from records that are new or gone (journal/accounted-keys.md)."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from exactring.datasets.stored_keys import ROW_BYTES, KeyProfile, KeyShape
from exactring.ingest.keys.digest_tables import decode_rows, find_rows
from exactring.ingest.keys.evidence import MAX_AFFIX_COUNT, ColumnEvidence, thin_affixes
from exactring.ingest.keys.matching import VALUES, ColumnPlan
from exactring.ingest.keys.profiling import list_known_entries
from exactring.ingest.keys.shapes import OPAQUE_PATTERN, decode_shape, thin_sample

_MAX_REGULAR_PATTERN_COUNT = 3
_MIN_IDENTIFIER_COUNT = 20  # fewer distinct keys may be categories, among which a new one is usual
_MAX_CHANCE_SHARE = 0.1  # of a file's rows that have a new shape, where shapes vary
_MAX_SNAPSHOT_LOSS = 0.1  # the share of the earlier keys that a full snapshot may lack
_MAX_CHANCE = 0.002  # that all keys of a file are round


class Change(NamedTuple):
    description: str  # of the keys
    examples: Sequence[str]
    file_index: int | None = None
    may_be_new_series: bool = False  # earlier keys remain, and no new one contains an excluded one


def extend_profile(profile: KeyProfile, total: ColumnEvidence, is_snapshot: bool) -> KeyProfile:
    """is_snapshot says that the input of total repeats most of the current keys of profile."""
    shapes = {(item.pattern, item.size): item for item in profile.shapes}
    for code, item in total.shapes.items():
        shape = decode_shape(code)
        earlier = shapes.get(shape, KeyShape(*shape, 0, 0))
        digits = max(earlier.max_leading_digits, *item.leading_digits)
        shapes[shape] = KeyShape(*shape, digits, max(earlier.max_row_count, item.row_count))
    samples = profile.sample, b"" if is_snapshot else profile.current_sample
    sample, current = (thin_sample(decode_rows(x + total.sample)).tobytes() for x in samples)
    return KeyProfile(
        shapes=tuple(sorted(shapes.values())),
        affixes=thin_affixes(profile.affixes + total.affixes),
        sample=sample,
        current_sample=current,
        max_row_count=max(profile.max_row_count, total.counts.get("present", 0)),
        round_share=_compute_round_share(total),
    )


class KeyComparison:
    """Compares the keys of each file, and their total, with profile.

    is_unaccounted says that an exclusion selects fewer records than before, or a value none.
    """

    def __init__(
        self,
        column: ColumnPlan,
        profile: KeyProfile,
        files: Sequence[ColumnEvidence],
        total: ColumnEvidence,
        is_unaccounted: bool,
    ) -> None:
        self._column, self._profile, self._files, self._total = column, profile, files, total
        self._is_unaccounted = is_unaccounted
        self._sizes: dict[str, dict[int, int]] = {}  # the largest leading digits, by shape
        for item in profile.shapes:
            self._sizes.setdefault(item.pattern, {})[item.size] = item.max_leading_digits
        excluded = self._find_entries(column.stored.value_sample + column.given_sample)
        self._earlier = self._find_entries(profile.sample + column.stored.value_sample)
        current = self._find_entries(profile.current_sample) - excluded
        self._lost = current - total.found_indices
        self.lost_share = len(self._lost) / len(current) if current else 1.0
        self._has_identifiers = len(profile.sample) >= _MIN_IDENTIFIER_COUNT * ROW_BYTES
        numbers = decode_rows(profile.sample)[:, 0]
        # If so, as with A7 beside B7, equal digits do not make two keys alike.
        self._has_shared_numbers = 4 * (numbers[1:] == numbers[:-1]).sum() > len(numbers)
        self._is_regular = (
            column.kind != "date"
            and len(profile.affixes) <= MAX_AFFIX_COUNT
            and len(self._sizes) <= _MAX_REGULAR_PATTERN_COUNT
            and any("9" in pattern for pattern in self._sizes)
        )

    def has_earlier_keys(self, evidence: ColumnEvidence) -> bool:
        return bool(evidence.found_indices & self._earlier or evidence.carried_rows)

    def has_only_new_keys(self, evidence: ColumnEvidence) -> bool:
        """Return whether the sample would have a key of evidence if it were old, but has none."""
        sample, entries = decode_rows(self._profile.sample), decode_rows(evidence.sample)
        if len(entries) == 0 or len(sample) == 0 or self.has_earlier_keys(evidence):
            return False
        return thin_sample(sample, entries).tobytes() != self._profile.sample

    def is_full_snapshot(self) -> bool:
        """An increment also repeats most keys of a column like the state, but has fewer rows."""
        has_most_rows = 2 * self._total.counts.get("present", 0) > self._profile.max_row_count
        return has_most_rows and self.lost_share <= _MAX_SNAPSHOT_LOSS

    def has_new_shapes(self) -> bool:
        return bool(self._list_new_shapes(self._total))

    def find_change(self) -> Change | None:
        if keys := self._total.examples.get("returned"):
            return Change("that are other spellings of excluded ones", keys)
        if self._column.kind == "number" and any("." in pattern for pattern in self._sizes):
            return None  # amounts have no shape, and their canonical form is exact
        return (
            self._find_contained_value()
            or self._find_respelled_sample()
            or self._find_rounding()
            or self._find_truncation()
            or min(self._list_shape_changes(), key=lambda x: x.may_be_new_series, default=None)
        )

    def find_inexact_keys(self, is_feature: bool) -> Change | None:
        """One in ten exact integers ends in 0, and so has fewer digits as a float too."""
        column, counts = self._column, self._total.counts
        if any(decode_shape(shape)[0].endswith("9.9") for shape in self._total.shapes):
            return None  # they are amounts
        is_mixed = counts.get("float", 0) < counts.get("present", 0)
        for index, item in enumerate(self._files):
            count = item.counts.get("inexact", 0)
            is_doubtful = bool(column.ranges) or (
                is_mixed and 2 * count > item.counts.get("present", 0)
            )
            is_doubtful &= not is_feature
            is_doubtful |= self._is_unaccounted and bool(column.carried or column.given)
            if is_doubtful and 2 * count > item.counts.get("float", 0):
                description = (
                    "of which each stands for several integers, because a float rounded it"
                )
                return Change(description, item.examples["inexact"], index)
        return None

    def _has_fewer_records(self) -> bool:
        counts = self._total.selected_counts, self._column.stored.selected_counts
        return counts[0].get(VALUES, 0) < counts[1].get(VALUES, 0)

    def _find_entries(self, sample: bytes) -> frozenset[int]:
        indices, is_found = find_rows(list_known_entries(self._column), decode_rows(sample))
        return frozenset(indices[is_found].tolist())

    def _find_contained_value(self) -> Change | None:
        """B7 is another key than an excluded A7 that is still there. LN7 may be an excluded 7."""
        for index, evidence in enumerate(self._files):
            affix_count, keys = len({*evidence.affixes, *self._profile.affixes}), []
            has_new_affix = affix_count > min(len(self._profile.affixes), MAX_AFFIX_COUNT)
            lengths = [{x % 256 for x in item.affixes} for item in (evidence, self._profile)]
            has_new_length = self._is_regular and not lengths[0] <= lengths[1]
            for entry_index, shape, key in evidence.containing_keys:
                pattern, size = decode_shape(shape)
                if pattern not in self._sizes or has_new_length:
                    is_changed = True
                elif size > max(self._sizes[pattern]):
                    is_changed = not self._continues_counter(pattern)
                elif has_new_affix:
                    is_changed = entry_index not in self._total.found_indices
                    is_changed &= not self._has_shared_numbers
                else:
                    is_changed = not self._fills_size(pattern)
                keys += [key] * is_changed
            if keys:
                return Change("that contain an excluded key", keys, index)
        return None

    def _find_respelled_sample(self) -> Change | None:
        resembled = () if self._has_shared_numbers else self._lost & self._total.resembled_indices
        if self._is_unaccounted and 2 * len(resembled) > len(self._lost):
            description = "with the digits of earlier keys that are gone"
            return Change(description, self._total.examples["resembling"])
        return None

    def _find_rounding(self) -> Change | None:
        """Files that are split by the last digit do not change the share of the whole input."""
        has_values = self._column.carried or self._column.given
        if self._column.stored.type == "day" or not (self._has_identifiers and has_values):
            return None
        share = self._profile.round_share
        excess = self._total.counts.get("round", 0) - share * self._total.counts.get("present", 0)
        for index, item in enumerate(self._files):
            chance = max(share, 0.1) ** (len(item.sample) // ROW_BYTES)
            is_round = _compute_round_share(item) == 1 and chance < _MAX_CHANCE
            if is_round and 2 * excess > (1 - share) * item.counts["present"]:
                return Change(
                    "that are all round, unlike earlier ones", item.examples["round"], index
                )
        key_count = min(len(self._profile.current_sample), len(self._total.sample)) // ROW_BYTES
        margin = 2 * max(key_count, 1) ** -0.5  # at least four standard errors
        if (
            self._is_unaccounted
            and self._lost
            and _compute_round_share(self._total) > share + margin
        ):
            return Change(
                "that are round far more often than before", self._total.examples["round"]
            )
        return None

    def _find_truncation(self) -> Change | None:
        """Where sizes vary, truncated keys have a known shape, but far too many rows."""
        if not (self._has_identifiers and (self._column.carried or self._column.given)):
            return None
        usual = max(self._profile.shapes, key=lambda item: item.max_row_count)
        row_count = self._total.counts.get("present", 0)
        growth = max(1.0, row_count / max(1, self._profile.max_row_count))
        margin = _MIN_IDENTIFIER_COUNT + row_count * (0.05 if self._is_unaccounted else 0.1)
        shapes = {decode_shape(code): item for code, item in self._total.shapes.items()}
        for earlier in self._profile.shapes if self._column.kind != "date" else ():
            item = shapes.get((earlier.pattern, earlier.size))
            is_shorter = earlier.pattern == usual.pattern and earlier.size < usual.size
            if item and is_shorter and item.row_count > 2 * growth * earlier.max_row_count + margin:
                return Change("that are short far more often than before", [item.example])
        return None

    def _list_shape_changes(self) -> Iterable[Change]:
        row_count = sum(item.row_count for item in self._total.shapes.values())
        min_size = min((min(x) for pattern, x in self._sizes.items() if "9" in pattern), default=0)
        for index, evidence in enumerate(self._files):
            if not (shapes := self._list_new_shapes(evidence)):
                continue
            new_count = sum(evidence.shapes[shape].row_count for shape in shapes)
            share = new_count / sum(item.row_count for item in evidence.shapes.values())
            patterns, sizes = zip(*map(decode_shape, shapes), strict=True)
            # _find_contained_value has compared the digits of these with the excluded keys.
            are_compared = all("9" in x and x not in self._sizes for x in patterns)
            are_compared &= 0 < min_size <= min(sizes)
            is_unusual = share > _MAX_CHANCE_SHARE
            if self._is_regular and self._has_identifiers:
                is_unusual |= any(x and len(self._sizes.get(x, ())) < 2 for x in patterns)
            if self._column.kind == "date":  # instants have become days
                is_changed = share == 1 and not evidence.counts["time"]
            elif self._is_regular and are_compared:
                is_changed = self._is_unaccounted and 2 * self.lost_share > new_count / row_count
            elif self._is_regular and self._has_identifiers:
                is_foreign = OPAQUE_PATTERN in patterns or not self.has_earlier_keys(evidence)
                is_changed = self._is_unaccounted or (is_foreign and share > _MAX_CHANCE_SHARE)
            elif not (self._has_identifiers or self._is_regular) and self._has_fewer_records():
                is_unusual = is_changed = True  # an excluded category may have been renamed
            else:
                is_changed = self.lost_share > 0 and (self._is_unaccounted or self._has_identifiers)
                has_many_keys = len(evidence.sample) >= _MIN_IDENTIFIER_COUNT * ROW_BYTES
                is_changed |= self._has_identifiers and has_many_keys and share > 0.5
            if is_unusual and is_changed:
                yield Change(
                    "of a shape that no earlier dataset had",
                    [evidence.shapes[shape].example for shape in shapes],
                    index,
                    OPAQUE_PATTERN not in patterns and self.has_earlier_keys(self._total),
                )

    def _list_new_shapes(self, evidence: ColumnEvidence) -> list[int]:
        shapes = []
        for shape in evidence.shapes:
            pattern, size = decode_shape(shape)
            sizes = self._sizes.get(pattern)
            if sizes and size > max(sizes) and "9" in pattern:
                first, last, _ = self._describe_longer_keys(pattern)
                is_new = last > 2 * first and not self._continues_counter(pattern)
            else:
                is_new = not (sizes and min(sizes) <= size <= max(sizes))
            shapes += [shape] * is_new
        return shapes

    def _describe_longer_keys(self, pattern: str) -> tuple[int, int, int]:
        """Return 100 times the bounds of the numbers with more digits, and their row count."""
        size = max(self._sizes[pattern])
        shapes = [(*decode_shape(shape), item) for shape, item in self._total.shapes.items()]
        longer = [(10**count, x) for other, count, x in shapes if other == pattern and count > size]
        return (
            min(scale * min(item.leading_digits) for scale, item in longer),
            max(scale * (max(item.leading_digits) + 1) for scale, item in longer),
            sum(item.row_count for _, item in longer),
        )

    def _fills_size(self, pattern: str) -> bool:
        """Return whether the keys have passed from the earlier maximum to 99... without a jump."""
        size, digits = max(self._sizes[pattern].items())
        items = (
            x for code, x in self._total.shapes.items() if decode_shape(code) == (pattern, size)
        )
        count = sum(other > digits for item in items for other in item.leading_digits)
        return digits >= 80 or 2 * count >= 99 - digits

    def _continues_counter(self, pattern: str) -> bool:
        """A counter passes from 99... to 10..., and soon ends unless it leaves few gaps."""
        first, last, row_count = self._describe_longer_keys(pattern)
        return (
            self._fills_size(pattern)
            and first == 100 * 10 ** max(self._sizes[pattern])
            and (last <= 5 * first or 200 * row_count >= last - first)
        )


def _compute_round_share(evidence: ColumnEvidence) -> float:
    return evidence.counts.get("round", 0) / (evidence.counts.get("present") or 1)
