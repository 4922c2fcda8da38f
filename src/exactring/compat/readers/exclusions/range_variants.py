"""Variants in a text range: keys that lie in it once they are spelled like its ends.

Folding does not keep the order of text, so a key gets the padding of the ends instead. A variant's
difference names what had to change. The first input with a key in the range decides: if it has one
as written, the differences of its variants mark other keys (journal/bugs/new-text-range-lapses.md).
"""

import heapq
import itertools
import threading
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.carried_exclusions import (
    convert_valid_cells,
    digest_tokens,
    is_text_range,
)
from exactring.compat.readers.exclusions.key_variants import (
    MAX_LISTED_COUNT,
    format_key_list,
    read_keys,
)
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.ingest.keys.key_folding import convert_punctuation, match_joinable_keys
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.keys import CellKeys
from exactring.ingest.values.text import (
    build_text_array,
    encode_texts,
    get_canonicalizer,
    parse_texts,
)
from exactring.ingest.values.text_guards import remove_text_guards
from exactring.job.arrays import Int64Array

# A difference is a sum of these bits. It is 0 for a key in the range as written.
_CASE, _MORE_ZEROS, _FEWER_ZEROS, _SEPARATORS = 1, 2, 4, 8
# This one is of a key that is in the range as written, but not in the spelling of the ends.
_ONLY_AS_WRITTEN = 16
_DIFFERENCE_COUNT, _OUTSIDE = 17, -1
_SPLIT_DIGITS = r"\d[-_ ,./]\d"
_FIRST_NUMBER = r"(?s)^(?P<prefix>[^\d.]*)(?P<digits>\d+)(?P<suffix>.*)$"


class RangeVariantMatcher:
    """Says which rows have a variant in the text range item. Thread-safe.

    carried has the exclusions of earlier datasets, with what their input decided.
    """

    STATE_FIELDS = (
        "_is_found",
        "_is_decided",
        "_is_distinct",
        "_has_only_as_written",
        "_excluded_keys",
        "_kept_keys",
    )

    def __init__(
        self, item: StoredExclusion, carried: Iterable[StoredExclusion], rules: ValueRules
    ) -> None:
        self.item, self.name = item, item.column
        bounds = {"greater_equal": item.minimum, "less_equal": item.maximum}
        ends = {name: get_canonicalizer(rules)(x) for name, x in bounds.items() if x is not None}
        self._operators, self._ends = list(ends), build_text_array(ends.values())
        content = b"".join(
            i.digests for i in carried if (i.column, i.kind) == (self.name, "distinct")
        )
        self._distinct_digests = item.replace_digests(content).digest_array
        self._is_distinct = self._match_stored(self.digest_differences())  # by difference
        self._is_decided, self._is_found = bool(self._is_distinct[0]), False
        self._was_decided = self._is_decided  # by an earlier dataset
        self._has_only_as_written = False
        self._excluded_keys: list[str] = []  # examples, as are _kept_keys
        self._kept_keys: list[str] = []
        self._lock = threading.Lock()

    def find_differences(self, keys: pa.Array) -> Int64Array:
        """Return the first difference that puts each key in the range, or a negative number."""
        differences = np.full(len(keys), _OUTSIDE)
        for texts, ends, difference in _iterate_spellings(keys, self._ends):
            is_match = (differences == _OUTSIDE) & self._compare_keys(texts, ends)
            differences[is_match] = difference[is_match]
        return differences

    def check_selected_cells(self, column: Column) -> None:
        """Raise CellError for a key like l05 in L10.., unless the first input had such a key."""
        if self._was_decided and not self._is_distinct[_ONLY_AS_WRITTEN]:
            keys, codes = _encode_valid_texts(column)
            column.refuse_rows(
                self._match_only_as_written(keys)[codes],
                f"which is in the excluded range {self._format_range()} only by its spelling; "
                "export the keys as before, or pass the range to --lift-exclusion and give it "
                "again in the new spelling",
            )

    def match_rows(self, column: Column, is_excluded: Mask | None = None) -> Mask:
        """The rows of is_excluded are not reported. A cell that is no text is no variant."""
        keys, codes = _encode_valid_texts(column)
        differences = self.find_differences(keys)
        if (differences >= 0).any():
            self._is_found = True
            if not self._was_decided and self._match_only_as_written(keys).any():
                self._has_only_as_written = True
        if (is_variant := differences > 0).any():
            self._search_input(column)
            digests = digest_tokens(self.name, "distinct", keys.filter(is_variant))
            is_variant[is_variant] = ~self._match_stored(digests)
        is_match: Mask = is_variant & ~self._is_distinct[differences]
        if is_excluded is not None:
            is_variant &= np.bincount(codes[~is_excluded], minlength=len(keys)) > 0
        self._add_examples(self._excluded_keys, keys.filter(is_variant & is_match))
        self._add_examples(self._kept_keys, keys.filter(is_variant & ~is_match))
        return is_match[codes]

    def add_job_keys(self, keys: pa.Array) -> None:
        """Add a block of a key file, in which a job selects only keys as they are written."""
        keys = pc.if_else(pc.equal(keys, ""), None, keys)
        differences = self.find_differences(keys)
        if self._match_only_as_written(keys).any():
            self._has_only_as_written = True
        self._is_distinct[differences[differences >= 0]] = True
        self._add_examples(self._kept_keys, keys.filter(differences > 0))

    def has_excluded_variants(self) -> bool:
        return bool(self._excluded_keys)

    def list_items(self) -> list[StoredExclusion]:
        """Return the decision for later datasets. Difference 0 says that there is one."""
        if not (self._is_found or self._is_distinct[0]):
            return []
        differences = {0, *np.flatnonzero(self._is_distinct).tolist()}
        return [
            self.digest_differences({*differences, *[_ONLY_AS_WRITTEN] * self._has_only_as_written})
        ]

    def digest_differences(
        self, differences: Iterable[int] = range(_DIFFERENCE_COUNT)
    ) -> StoredExclusion:
        """No key has a tab, so none equals one of these tokens."""
        prefix = f"{self.item.minimum or ''}\t{self.item.maximum or ''}\t"
        tokens = build_text_array(f"{prefix}{item}" for item in sorted(differences))
        return digest_tokens(self.name, "distinct", tokens)

    def describe_variants(self) -> list[str]:
        outcomes = {
            "; those records are excluded too. With --preprocessing, --lift-exclusion "
            "COLUMN=VALUE keeps one that is another key": self._excluded_keys,
            ". The first input of the range had both spellings, so they are other keys and stay; "
            "if they are not, exclude them too": self._kept_keys,
        }
        return [
            f"column {self.name!r} has keys that are outside the excluded range "
            f"{self._format_range()} only by their spelling: "
            f"{format_key_list(keys)}{outcome}"
            for outcome, keys in outcomes.items()
            if keys
        ]

    def _format_range(self) -> str:
        return f"{self.item.minimum or ''}..{self.item.maximum or ''}"

    def _compare_keys(self, keys: pa.Array, ends: pa.Array) -> Mask:
        pairs = zip(self._operators, ends, strict=True)
        masks = [convert_to_mask(pc.call_function(name, [keys, end])) for name, end in pairs]
        is_inside: Mask = np.logical_and.reduce(masks)
        return is_inside

    def _match_only_as_written(self, keys: pa.Array) -> Mask:
        is_match = self._compare_keys(keys, self._ends)
        if is_match.any():
            *_, (texts, ends, _) = _iterate_spellings(keys.filter(is_match), self._ends)
            is_match[is_match] = ~self._compare_keys(texts, ends)
        return is_match

    def _match_stored(self, item: StoredExclusion) -> Mask:
        return np.isin(item.digest_array, self._distinct_digests)

    def _add_examples(self, examples: list[str], keys: pa.Array) -> None:
        with self._lock:
            examples[:] = heapq.nsmallest(MAX_LISTED_COUNT + 1, {*examples, *keys.to_pylist()})

    def _search_input(self, column: Column) -> None:
        """Read the column of the whole input, at the first variant and only once."""
        with self._lock:
            if self._is_decided:
                return
            is_present = np.zeros(_DIFFERENCE_COUNT, np.bool_)
            for _, encoded in read_keys(column, _encode_text_keys):
                differences = self.find_differences(encoded.texts)
                if pc.match_substring_regex(self._ends, _SPLIT_DIGITS).false_count == 0:
                    # L41005678 is in L4100-5678..L4149-5678, but has another spelling.
                    is_split = pc.match_substring_regex(encoded.texts, _SPLIT_DIGITS)
                    differences = differences[convert_to_mask(is_split) | (differences != 0)]
                is_present[differences[differences >= 0]] = True
            self._is_distinct, self._is_decided = is_present & is_present[0], True


def build_range_variant_matchers(
    items: Iterable[StoredExclusion], carried: Iterable[StoredExclusion], rules: ValueRules
) -> list[RangeVariantMatcher]:
    """Return a matcher for each text range among items."""
    ranges = dict.fromkeys(item for item in items if is_text_range(item, rules))
    return [RangeVariantMatcher(item, carried, rules) for item in ranges]


def _encode_valid_texts(column: Column) -> tuple[pa.Array, Int64Array]:
    """Like encode_texts, with null for each invalid cell."""
    texts = convert_valid_cells(column, parse_texts).cast(pa.large_string())
    encoded = pc.dictionary_encode(texts, null_encoding="encode")
    return encoded.dictionary, np.asarray(encoded.indices, np.int64)


def _encode_text_keys(column: Column) -> CellKeys:
    texts, codes = encode_texts(column)
    return CellKeys(texts, pa.nulls(len(texts), texts.type), codes)


def _iterate_spellings(
    keys: pa.Array, ends: pa.Array
) -> Iterator[tuple[pa.Array, pa.Array, Int64Array]]:
    """Yield keys and ends in each common spelling, with the difference of each key."""
    joins_digits = match_joinable_keys(convert_punctuation(ends)).false_count == 0
    is_joined = pa.scalar(joins_digits)
    if not (joins_digits or pc.match_substring_regex(ends, _SPLIT_DIGITS).true_count):
        is_joined = match_joinable_keys(convert_punctuation(keys))
    joined_keys = _remove_separators(keys, is_joined)
    joined_ends = _remove_separators(ends, pa.scalar(joins_digits))
    spellings = [(keys, ends, 0)]
    if not (joined_keys.equals(keys) and joined_ends.equals(ends)):
        spellings.append((joined_keys, joined_ends, _SEPARATORS))
    convert_case = pc.utf8_lower if "".join(ends.to_pylist()).islower() else pc.utf8_upper
    for texts, bounds, bit in spellings:
        unchanged = texts, np.zeros(len(keys), np.int64)
        for padded, padding_bits in itertools.chain([unchanged], _pad_numbers(texts, bounds)):
            yield padded, bounds, bit + padding_bits
            yield convert_case(padded), convert_case(bounds), bit + padding_bits + _CASE


def _remove_separators(texts: pa.Array, is_joined: pa.Array | pa.Scalar) -> pa.Array:
    """Where is_joined is false, 1-23 stays another key than 12-3."""
    texts = marked = convert_punctuation(remove_text_guards(texts))
    if not pc.match_substring_regex(texts, "[-_ ,]").true_count:
        return texts
    for _ in range(2):  # in 1-2-3, the matches overlap
        marked = pc.replace_substring_regex(marked, r"(\d)[-_ ,](\d)", "\\1\t\\2")
    texts = pc.if_else(is_joined, texts, marked)
    return pc.replace_substring_regex(texts, r"([^-_ ,])[-_ ,]+", r"\1")


def _pad_numbers(keys: pa.Array, ends: pa.Array) -> Iterator[tuple[pa.Array, Int64Array]]:
    """If ends have a number, yield keys with its width, and the difference of each."""
    numbers = pc.struct_field(pc.extract_regex(ends, _FIRST_NUMBER), "digits")
    if width := pc.min(pc.binary_length(numbers)).as_py():
        prefixes, digits, suffixes = pc.extract_regex(keys, _FIRST_NUMBER).flatten()
        digits = pc.ascii_lpad(pc.ascii_ltrim(digits, "0"), width, "0")
        padded = pc.binary_join_element_wise(prefixes, digits, suffixes, pa.scalar("", keys.type))
        change = pc.subtract(pc.binary_length(keys), pc.binary_length(padded)).fill_null(0)
        bits = np.array([0, _MORE_ZEROS, _FEWER_ZEROS])[np.sign(change)]
        yield pc.coalesce(padded, keys), bits
