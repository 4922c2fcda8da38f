"""The evidence of one chunk: its keys' shapes and sample, compared with those of earlier weeks."""

import functools

import numpy as np
import pyarrow.compute as pc

from exactring.datasets.stored_keys import KeyProfile
from exactring.ingest.keys.canonical import ColumnKeys
from exactring.ingest.keys.digest_tables import Rows, decode_rows, find_rows, sort_rows
from exactring.ingest.keys.evidence import (
    MAX_AFFIX_COUNT,
    ColumnEvidence,
    ContainingKey,
    CountName,
    ShapeEvidence,
)
from exactring.ingest.keys.given import MAX_EXAMPLE_COUNT
from exactring.ingest.keys.matching import ColumnPlan
from exactring.ingest.keys.shapes import (
    KeyDescriptions,
    decode_shape,
    describe_keys,
    find_containing_keys,
    thin_sample,
)
from exactring.ingest.keys.times import DAY_LENGTH
from exactring.ingest.sources.chunk import Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.numbers import match_pattern
from exactring.job.arrays import Int64Array

_FLAG_WORDS = frozenset({*"01tfyn", "true", "false", "yes", "no"})
_MIN_IDENTIFYING_DIGIT_COUNT = 9  # in free text, fewer digits recur by chance


@functools.lru_cache(maxsize=64)
def _unite_samples(*samples: bytes) -> Rows:
    return sort_rows(*map(decode_rows, samples))


def list_known_entries(column: ColumnPlan) -> Rows:
    """Return the sampled keys of earlier weeks and of the excluded values."""
    profile = column.stored.profile or KeyProfile()
    return _unite_samples(
        profile.sample, profile.current_sample, column.stored.value_sample, column.given_sample
    )


def list_examples(keys: ColumnKeys, is_example: Mask) -> tuple[str, ...]:
    return tuple(keys.keys.take(np.flatnonzero(is_example)[: MAX_EXAMPLE_COUNT + 1]).to_pylist())


def profile_keys(
    column: ColumnPlan, keys: ColumnKeys, row_counts: Int64Array, has_value: Mask | None
) -> ColumnEvidence:
    """row_counts has the included rows of each key, and has_value whether a value selects it."""
    described, is_included = describe_keys(keys), (row_counts > 0) & keys.is_present
    is_integer = convert_to_mask(pc.ascii_is_decimal(keys.keys))
    if pc.starts_with(keys.keys, "-").true_count:
        is_integer = is_integer | match_pattern(keys.keys, r"^-[1-9]\d*$")
    masks: dict[CountName, Mask] = {
        "present": is_included,
        "text": ~is_integer,
        "padded": is_integer
        & convert_to_mask(pc.and_(pc.starts_with(keys.keys, "0"), pc.not_equal(keys.keys, "0"))),
        "time": convert_to_mask(pc.greater(pc.binary_length(keys.keys), DAY_LENGTH)),
        "offset": convert_to_mask(keys.local_days.is_valid()),
        "round": described.is_round,
    }
    affixes = np.sort(convert_to_numpy(pc.unique(described.affixes[is_included])))
    evidence = ColumnEvidence(
        counts={name: int(row_counts @ (mask & is_included)) for name, mask in masks.items()},
        examples={"round": list_examples(keys, described.is_round & is_included)},
        flags=_list_flags(keys),
        shapes=_count_shapes(keys, described, row_counts),
        affixes=tuple(affixes[: MAX_AFFIX_COUNT + 1].tolist()),
        sample=thin_sample(described.entries[is_included]).tobytes(),
    )
    if column.stored.is_converted and has_value is not None:  # its table lacks some forms
        evidence.selected_sample = thin_sample(described.entries[has_value]).tobytes()
        was_selected = find_rows(decode_rows(column.stored.value_sample), described.entries)[1]
        evidence.examples["returned"] = list_examples(keys, was_selected & is_included)
    if len(known := list_known_entries(column)) > 0:
        has_digits = find_rows(known, described.entries, np.uint64(0))[1] & keys.is_present
        rows, is_known = find_rows(known, described.entries[has_digits])
        evidence.found_indices = frozenset(rows[is_known].tolist())
        has_digits[has_digits] = ~is_known
        is_resembling = has_digits & is_included
        is_resembled = np.isin(known[:, 0], described.entries[is_resembling, 0])
        evidence.resembled_indices = frozenset(np.flatnonzero(is_resembled).tolist())
        evidence.examples["resembling"] = list_examples(keys, is_resembling)
        if column.stored.profile and column.compares_keys:
            evidence.containing_keys = _list_containing_keys(
                column, keys, described, is_included, is_resembling
            )
    return evidence


def _list_flags(keys: ColumnKeys) -> tuple[str, ...] | None:
    if len(keys.keys) > 4 * len(_FLAG_WORDS):
        return None
    texts = keys.keys.filter(keys.is_present).to_pylist()
    return tuple(sorted({*texts})) if _FLAG_WORDS.issuperset(map(str.lower, texts)) else None


def _count_shapes(
    keys: ColumnKeys, described: KeyDescriptions, row_counts: Int64Array
) -> dict[int, ShapeEvidence]:
    """A missing key has the shape 0."""
    indices = np.flatnonzero(row_counts)
    encoded = pc.dictionary_encode((described.shapes * keys.is_present)[indices])
    groups, count = convert_to_numpy(encoded.indices), len(encoded.dictionary)
    firsts, has_digits = np.empty(count, np.int64), np.zeros((count, 100), np.bool_)
    firsts[groups[::-1]] = indices[::-1]
    has_digits[groups, described.leading_digits[indices]] = True
    fields = (
        np.bincount(groups, row_counts[indices]).astype(np.int64).tolist(),
        [frozenset(np.flatnonzero(mask).tolist()) for mask in has_digits],
        keys.keys.take(firsts).fill_null("").to_pylist(),
    )
    return dict(zip(encoded.dictionary.to_pylist(), map(ShapeEvidence, *fields), strict=True))


def _list_containing_keys(
    column: ColumnPlan,
    keys: ColumnKeys,
    described: KeyDescriptions,
    is_included: Mask,
    is_resembling: Mask,
) -> tuple[ContainingKey, ...]:
    profile = column.stored.profile or KeyProfile()
    values = _unite_samples(column.stored.value_sample, column.given_sample)
    entry_indices = find_rows(list_known_entries(column), values)[0]
    if len(profile.affixes) > MAX_AFFIX_COUNT:
        is_new = is_resembling & (described.digit_counts >= _MIN_IDENTIFYING_DIGIT_COUNT)
        longest = {}
    else:
        is_new = ~np.isin(described.affixes, profile.affixes)
        longest = {item.pattern: item for item in profile.shapes if "9" in item.pattern}
    found = []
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
            texts = keys.keys.take(indices[rows[rows >= 0]]).to_pylist()
            pairs = zip(entry_indices[rows >= 0].tolist(), texts, strict=True)
            found += [ContainingKey(entry_index, shape, text) for entry_index, text in pairs]
    return tuple(found)
