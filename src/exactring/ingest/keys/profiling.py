"""The evidence of one chunk: its keys' shapes and sample, compared with those of earlier weeks."""

import functools
import itertools

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.stored_keys import ROW_BYTES, KeyProfile
from exactring.ingest.keys.canonical import ColumnKeys
from exactring.ingest.keys.counters import remove_sentinels
from exactring.ingest.keys.digest_tables import (
    Rows,
    contains_rows,
    decode_rows,
    digest_texts,
    find_rows,
    sort_rows,
)
from exactring.ingest.keys.evidence import (
    MAX_AFFIX_COUNT,
    MAX_LAYOUT_COUNT,
    MAX_RARE_KEY_COUNT,
    ColumnEvidence,
    ContainingKey,
    CountName,
    ExampleName,
    LayoutEvidence,
    ShapeEvidence,
)
from exactring.ingest.keys.forms import ISO_DATE
from exactring.ingest.keys.given import MAX_EXAMPLE_COUNT
from exactring.ingest.keys.matching import VALUES, ColumnPlan, KeyMatches
from exactring.ingest.keys.shapes import (
    OPAQUE_PATTERNS,
    SAMPLE_SIZE,
    KeyDescriptions,
    decode_shape,
    describe_forms,
    describe_keys,
    describe_written_keys,
    find_containing_keys,
    thin_companions,
    thin_sample,
)
from exactring.ingest.keys.times import DAY_LENGTH
from exactring.ingest.sources.chunk import Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.dates import DAY_OR_MONTH_FIRST
from exactring.ingest.values.numbers import match_pattern
from exactring.job.arrays import Int64Array

_FLAG_WORDS = frozenset({*"01tfyn", "true", "false", "yes", "no"})
_MIN_IDENTIFYING_DIGIT_COUNT = 9  # in free text, fewer digits recur by chance
_MIN_CODE_AFFIX_COUNT = 32  # two hexadecimal digits give 43
_MAX_STRAY_SHARE = 0.01  # of the rows
_ADJACENT_OFFSETS = np.arange(1, 6)
_MAX_PREFIX_LENGTH = 32
_MONTH_COUNT = 12
_AFFIXED_PATTERNS = r"^\pL+(\d+)$", r"^(\pL*\d+)\pL+$"  # LN7 and 7A for 7, and L7A for L7
_MAX_NUMBER_DIGIT_COUNT = 18  # of an int64


@functools.lru_cache(maxsize=64)
def _unite_samples(*samples: bytes) -> Rows:
    return sort_rows(*map(decode_rows, samples))


def list_known_entries(column: ColumnPlan) -> Rows:
    """Return the sampled keys of earlier weeks and of the excluded values."""
    profile = column.stored.profile or KeyProfile()
    return _unite_samples(
        profile.sample, profile.current_sample, column.stored.value_sample, column.given_sample
    )


def has_few_affixes(profile: KeyProfile) -> bool:
    """Return whether keys share their affixes, unlike random codes and free text."""
    key_count = len(profile.sample) // ROW_BYTES
    return len(profile.affixes) <= min(MAX_AFFIX_COUNT, max(3, key_count // 2))


def count_shared_numbers(profile: KeyProfile) -> tuple[int, bool]:
    """Return how many sampled keys repeat the digits of another, and whether that is usual."""
    numbers = decode_rows(profile.sample)[:, 0]
    count = int((numbers[1:] == numbers[:-1]).sum())
    return count, 4 * count > len(numbers)


def _list_chance_frames(profile: KeyProfile) -> list[int]:
    """Return the main frame if distinct keys of it have equal digits by chance.

    They do in sequential GUIDs, and if each of more branches than profile lists has its counter.
    """
    shapes = [item for item in profile.shapes if item.pattern in OPAQUE_PATTERNS]
    row_count, frames = sum(item.max_row_count for item in shapes), dict(profile.layouts[1])
    # Codes of another frame, like a few GUIDs beside LN-0012, say nothing about the main one.
    other_count = min(row_count, sum(frames.values()) - max(frames.values(), default=0))
    own_count = row_count - 2 * other_count
    has_codes = len(shapes) > 1 and own_count > _MAX_STRAY_SHARE * profile.max_row_count
    has_branches = not has_few_affixes(profile) and count_shared_numbers(profile)[1]
    has_branches &= other_count < _MIN_CODE_AFFIX_COUNT
    if not (has_branches or (has_codes and len(profile.affixes) >= _MIN_CODE_AFFIX_COUNT)):
        return []
    return [code for code, count in frames.items() if 2 * count > sum(frames.values())]


def list_examples(keys: ColumnKeys, is_example: Mask) -> tuple[str, ...]:
    return tuple(keys.keys.take(np.flatnonzero(is_example)[: MAX_EXAMPLE_COUNT + 1]).to_pylist())


def profile_keys(
    column: ColumnPlan, keys: ColumnKeys, row_counts: Int64Array, matches: KeyMatches | None
) -> ColumnEvidence:
    """row_counts has the included rows of each key."""
    described, is_included = describe_keys(keys), (row_counts > 0) & keys.is_present
    is_integer = convert_to_mask(pc.ascii_is_decimal(keys.keys))
    if pc.starts_with(keys.keys, "-").true_count:
        is_integer = is_integer | match_pattern(keys.keys, r"^-[1-9]\d*$")
    masks: dict[CountName, Mask] = {
        "present": is_included,
        "text": ~is_integer,
        "padded": is_integer
        & convert_to_mask(pc.and_(pc.starts_with(keys.keys, "0"), pc.not_equal(keys.keys, "0"))),
        "date": _match_other_dates(keys),
        "time": convert_to_mask(pc.greater(pc.binary_length(keys.keys), DAY_LENGTH)),
        "offset": convert_to_mask(keys.local_days.is_valid()),
        "round": described.is_round,
    }
    affixes = np.sort(convert_to_numpy(pc.unique(described.affixes[is_included])))
    profile, known = column.stored.profile or KeyProfile(), list_known_entries(column)
    has_known_affix = np.isin(described.affixes, profile.affixes)
    has_digits = find_rows(known, described.entries, np.uint64(0))[1] & keys.is_present
    is_known = np.zeros_like(has_digits)
    rows, is_known[has_digits] = find_rows(known, described.entries[has_digits])
    (text_shapes, layouts), entry_indices = describe_written_keys(keys), np.full(len(is_known), -1)
    entry_indices[is_known] = rows[is_known[has_digits]]
    count_layouts = functools.partial(
        _count_layouts, keys, described, row_counts * is_included, has_known_affix, entry_indices
    )
    evidence = ColumnEvidence(
        counts={name: int(row_counts @ (mask & is_included)) for name, mask in masks.items()},
        examples={"round": list_examples(keys, described.is_round & is_included)},
        flags=_list_flags(keys),
        shapes=_count_shapes(keys, described, row_counts, has_known_affix),
        text_shapes=_count_shapes(
            keys, described._replace(shapes=text_shapes), row_counts, is_known
        ),
        layouts=tuple(map(count_layouts, layouts)),
        affixes=tuple(affixes[: MAX_AFFIX_COUNT + 1].tolist()),
        sample=thin_sample(described.entries[is_included]).tobytes(),
    )
    evidence.counts["any_text"] = int((masks["text"] & keys.is_present).sum())
    evidence.counts["any_padded"] = int((masks["padded"] & keys.is_present).sum())
    evidence.counts["chance"] = _count_chance_floats(described.numbers, row_counts * is_included)
    evidence.round_counts = _count_round_keys(described, row_counts * is_included)
    values = _unite_samples(column.stored.value_sample, column.given_sample)
    evidence.companions = list_companions(values, described.entries[is_included]).tobytes()
    has_value = matches.selected.get(VALUES) if matches else None
    if column.stored.profile and matches and has_value is not None:
        has_few = has_few_affixes(profile)
        is_new = ~np.isin(layouts[1], [code for code, _ in profile.layouts[1]])
        is_given = has_value & ~matches.has_carried_value
        evidence.examples["given"] = list_examples(
            keys, is_given & (is_new | (~has_known_affix & has_few))
        )
        if not has_few:
            is_checked = is_included & is_new & _match_new_text(profile, text_shapes, layouts[2])
            is_extended = _match_extended_values(column, described.forms, is_checked)
            evidence.examples["extended"] = list_examples(keys, is_extended)
    if column.stored.is_converted and has_value is not None:  # its table lacks some forms
        evidence.selected_sample = thin_sample(described.entries[has_value]).tobytes()
        was_selected = find_rows(decode_rows(column.stored.value_sample), described.entries)[1]
        evidence.examples["returned"] = list_examples(keys, was_selected & is_included)
        if not (column.stored.profile or column.stored.value_sample):
            evidence.examples |= _list_conversion_examples(column, keys, is_included, has_value)
    if len(known) > 0:
        evidence.found_indices = frozenset(rows[is_known[has_digits]].tolist())
        is_compared = is_included & ~np.isin(layouts[1], _list_chance_frames(profile))
        is_resembling = has_digits & ~is_known & is_compared
        if not has_few_affixes(profile):
            is_resembling &= described.digit_counts >= _MIN_IDENTIFYING_DIGIT_COUNT
        evidence.resembled_indices, evidence.renamed_indices = (
            frozenset(np.flatnonzero(np.isin(known[:, 0], described.entries[mask, 0])).tolist())
            for mask in (is_resembling, is_resembling & ~has_known_affix)
        )
        evidence.examples["resembling"] = list_examples(keys, is_resembling)
        if column.stored.profile and column.compares_keys:
            is_compared &= ~contains_rows(decode_rows(column.companions), described.entries)
            evidence.containing_keys = _list_containing_keys(
                column, keys, described, is_compared, is_resembling, ~has_known_affix
            )
    return evidence


def list_companions(values: Rows, entries: Rows) -> Rows:
    """Return those of entries that have the digits of one of values, which is a sample."""
    return thin_companions(entries[find_rows(values, entries, np.uint64(0))[1]])


def _count_round_keys(described: KeyDescriptions, row_counts: Int64Array) -> dict[int, int]:
    indices = np.flatnonzero(described.is_round & (row_counts > 0))
    hashes, groups = np.unique(described.entries[indices, 1] >> np.uint64(1), return_inverse=True)
    counts = np.bincount(groups, row_counts[indices]).astype(np.int64)
    return dict(zip(*(x[: MAX_LAYOUT_COUNT + 1].tolist() for x in (hashes, counts)), strict=True))


def _list_conversion_examples(
    column: ColumnPlan, keys: ColumnKeys, is_included: Mask, has_value: Mask
) -> dict[ExampleName, tuple[str, ...]]:
    """Without a profile, only the digests of the excluded values can show a changed key."""
    is_affixed, forms = np.zeros_like(is_included), keys.shortest_forms
    for pattern in _AFFIXED_PATTERNS:
        rows = np.flatnonzero(is_included & match_pattern(forms, pattern))
        cores = pc.replace_substring_regex(forms.take(rows), pattern, r"\1")
        digests = digest_texts(column.name, cores)
        is_affixed[rows] |= find_rows(column.carried.load_rows(), digests)[1]
    dates = pc.extract_regex(keys.keys.filter(has_value), f"^{DAY_OR_MONTH_FIRST}")
    first, second = (
        convert_to_numpy(pc.struct_field(dates, name).cast(pa.int64()).fill_null(0))
        for name in ("first", "second")
    )
    is_ordered, is_unordered = np.zeros((2, len(has_value)), np.bool_)
    is_ordered[has_value] = np.maximum(first, second) > _MONTH_COUNT
    is_unordered[has_value] = first != second
    return {
        "affixed": list_examples(keys, is_affixed),
        "ordered": list_examples(keys, is_ordered),
        "unordered": list_examples(keys, is_unordered & ~is_ordered),
    }


def _count_chance_floats(numbers: Int64Array, row_counts: Int64Array) -> int:
    """A float32 has half of the integers just above 2**24, of which four in five end in no 0."""
    count = 0
    for limit in 2**24, 2**53:
        indices = np.flatnonzero((numbers > limit) & (numbers < limit << 8))
        count += int(row_counts[indices] @ (2**8 >> np.frexp(numbers[indices] // limit)[1]))
    return count


def _match_new_text(profile: KeyProfile, text_shapes: Int64Array, alphabets: Int64Array) -> Mask:
    """Return which keys are longer than all earlier ones, or have other kinds of characters."""
    max_size = max((item.size for item in profile.text_shapes), default=0)
    is_known = np.isin(alphabets, [code for code, _ in profile.layouts[2]])
    return np.asarray((text_shapes >> 32 > max_size) | ~is_known)


def _match_extended_values(column: ColumnPlan, forms: pa.Array, is_checked: Mask) -> Mask:
    """Return which of forms are an excluded value with a prefix or a suffix.

    Chance explains only a few keys of a new shape, so the first ones of a chunk suffice.
    """
    values = _unite_samples(column.stored.value_sample, column.given_sample)
    indices, is_match = np.flatnonzero(is_checked)[:SAMPLE_SIZE], np.zeros(len(forms), np.bool_)
    forms = forms.take(indices)
    lengths = convert_to_numpy(pc.utf8_length(forms))
    for count in range(1, min(_MAX_PREFIX_LENGTH, lengths.max(initial=0))):
        for bounds in (count,), (0, -count):
            entries = describe_forms(pc.utf8_slice_codeunits(forms, *bounds)).entries
            is_match[indices] |= find_rows(values, entries)[1] & (lengths > count)
    return is_match


def _match_other_dates(keys: ColumnKeys) -> Mask:
    is_date = convert_to_mask(keys.times.is_valid())
    return is_date & ~match_pattern(keys.keys, ISO_DATE) if is_date.any() else is_date


def _list_flags(keys: ColumnKeys) -> tuple[str, ...] | None:
    if len(keys.keys) > 4 * len(_FLAG_WORDS):
        return None
    texts = keys.keys.filter(keys.is_present).to_pylist()
    return tuple(sorted({*texts})) if _FLAG_WORDS.issuperset(map(str.lower, texts)) else None


def _count_shapes(
    keys: ColumnKeys, described: KeyDescriptions, row_counts: Int64Array, is_known: Mask
) -> dict[int, ShapeEvidence]:
    """A missing key has the shape 0."""
    indices = np.flatnonzero(row_counts)
    shapes = (described.shapes * keys.is_present)[indices]
    if len(indices) > 0 and shapes.min() == shapes.max():  # as in most columns
        digits = frozenset(np.flatnonzero(np.bincount(described.leading_digits[indices])).tolist())
        example, is_found = keys.keys[indices[0]].as_py() or "", bool(is_known[indices].any())
        evidence = ShapeEvidence(int(row_counts.sum()), digits, example, len(indices), is_found)
        return {int(shapes[0]): evidence}
    encoded = pc.dictionary_encode(shapes)
    groups, count = convert_to_numpy(encoded.indices), len(encoded.dictionary)
    firsts, has_digits = np.empty(count, np.int64), np.zeros((count, 100), np.bool_)
    firsts[groups[::-1]] = indices[::-1]
    has_digits[groups, described.leading_digits[indices]] = True
    fields = (
        np.bincount(groups, row_counts[indices]).astype(np.int64).tolist(),
        [frozenset(np.flatnonzero(mask).tolist()) for mask in has_digits],
        keys.keys.take(firsts).fill_null("").to_pylist(),
        np.bincount(groups).tolist(),
        (np.bincount(groups[is_known[indices]], minlength=count) > 0).tolist(),
    )
    return dict(zip(encoded.dictionary.to_pylist(), map(ShapeEvidence, *fields), strict=True))


def _count_layouts(
    keys: ColumnKeys,
    described: KeyDescriptions,
    row_counts: Int64Array,
    has_known_affix: Mask,
    entry_indices: Int64Array,
    codes: Int64Array,
) -> dict[int, LayoutEvidence]:
    """codes has the layout of each key, and entry_indices its known entry or -1."""
    indices = np.flatnonzero(row_counts)
    indices = indices[np.argsort(codes[indices], kind="stable")]
    bounds = np.flatnonzero(np.diff(codes[indices], prepend=-1, append=-1))
    numbers = np.where(described.digit_counts > _MAX_NUMBER_DIGIT_COUNT, -1, described.numbers)
    layouts = {}
    for start, stop in itertools.pairwise(bounds[: MAX_LAYOUT_COUNT + 2]):
        group, first = indices[start:stop], indices[start]
        found, group_numbers = entry_indices[group], numbers[group]
        layouts[int(codes[first])] = LayoutEvidence(
            int(row_counts[group].sum()),
            len(group),
            keys.keys[first].as_py(),
            int(described.shapes[first]),
            int(group_numbers.min()),
            int(group_numbers.max()),
            bool(has_known_affix[group].any()),
            frozenset(found[found >= 0].tolist()),
            _list_first_keys(keys, group),
        )
    return layouts


def _list_first_keys(keys: ColumnKeys, indices: Int64Array) -> tuple[str, ...]:
    """The first few of indices usually suffice."""
    count = MAX_RARE_KEY_COUNT + 1
    if len(distinct := pc.unique(keys.keys.take(indices[:count]))) < count:
        distinct = pc.unique(keys.keys.take(indices))
    return tuple(distinct[:count].to_pylist())


def _list_containing_keys(
    column: ColumnPlan,
    keys: ColumnKeys,
    described: KeyDescriptions,
    is_included: Mask,
    is_resembling: Mask,
    has_new_affix: Mask,
) -> tuple[ContainingKey, ...]:
    profile = column.stored.profile or KeyProfile()
    values = _unite_samples(column.stored.value_sample, column.given_sample)
    entry_indices = find_rows(list_known_entries(column), values)[0]
    if not has_few_affixes(profile):
        is_new = is_resembling
        longest = {}
    else:
        is_new = has_new_affix
        longest = {x.pattern: x for x in remove_sentinels(profile.shapes) if "9" in x.pattern}
    found: list[tuple[int, int]] = []
    for shape in pc.unique(described.shapes[is_included]).to_pylist() if len(values) > 0 else ():
        pattern, size = decode_shape(shape)
        is_checked, width = is_new | bool(longest and pattern not in longest), 0
        if (earlier := longest.get(pattern)) and size >= earlier.size:
            # An appended digit makes a key about ten times larger.
            limit = 8 * earlier.max_leading_digits if size == earlier.size else 0
            is_checked, width = (
                is_new | (described.leading_digits >= limit),
                earlier.size * (limit < 100),
            )
        if len(indices := np.flatnonzero(is_checked & is_included & (described.shapes == shape))):
            rows = find_containing_keys(described.forms.take(indices), values, width)
            if width and earlier and size > width and earlier.max_leading_digits == 10:
                shorter = find_containing_keys(described.forms.take(indices), values, width - 1)
                rows = np.maximum(rows, shorter)  # most earlier keys may have one digit less
            found += zip(np.flatnonzero(rows >= 0), indices[rows[rows >= 0]], strict=True)
    if not found:
        return ()
    value_indices, indices = np.array(found).T
    return tuple(
        map(
            ContainingKey,
            entry_indices[value_indices].tolist(),
            described.shapes[indices].tolist(),
            keys.keys.take(indices).to_pylist(),
            has_new_affix[indices].tolist(),
            _match_suffixes(described.forms.take(indices), values[value_indices]).tolist(),
            _match_consecutive(described.numbers[indices], described.numbers[is_new]).tolist(),
        )
    )


def _match_suffixes(forms: pa.Array, entries: Rows) -> Mask:
    """Return for each of forms whether it is a prefix and the key of its item of entries."""
    is_match = np.zeros(len(forms), np.bool_)
    for start in range(1, _MAX_PREFIX_LENGTH):
        suffixes = describe_forms(pc.utf8_slice_codeunits(forms, start))
        is_match |= suffixes.entries[:, 1] == entries[:, 1]
    return is_match


def _match_consecutive(numbers: Int64Array, series: Int64Array) -> Mask:
    """Return for which of numbers series has the next five, or the previous five."""
    adjacent = numbers[:, None, None] + np.array([_ADJACENT_OFFSETS, -_ADJACENT_OFFSETS])
    return np.asarray(np.any(np.isin(adjacent, series).all(axis=2), axis=1))
