"""What a scan learns about the key columns. It merges associatively, in the order of the rows."""

import itertools
import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
import pyarrow as pa

from exactring.ingest.keys.digest_tables import decode_rows
from exactring.ingest.keys.given import MAX_EXAMPLE_COUNT
from exactring.ingest.keys.shapes import thin_companions, thin_sample
from exactring.job.arrays import Int64Array

MAX_AFFIX_COUNT = 64  # one more shows that the keys are free text
MAX_LAYOUT_COUNT = 256  # likewise
MAX_RARE_KEY_COUNT = 5  # of a rare layout, in all weeks
CHANCE_SCALE = 2**8 * 5 // 4  # an integer sum does not depend on the split into chunks
_Key = TypeVar("_Key")
_Value = TypeVar("_Value")

# Of the included rows: those with a key, and those whose key is no integer, is a padded one or a
# non-ISO date, has a time or another day in UTC, is round, or is a large float, or an inexact one,
# or a float32 whose shortest digits are another integer than its value. "chance" is CHANCE_SCALE
# times the expected count of those that are round only because a float has them exactly.
# "any_text" and "any_padded" count keys, also those of excluded rows.
CountName = Literal[
    "present", "text", "padded", "date", "time", "offset", "round", "chance", "float", "inexact",
    "float32", "any_text", "any_padded",
]  # fmt: skip
# Selected variants, and keys of a new form that only a given value selects. Included keys that have
# the digits of a known one, are excluded, are an excluded one with an affix, or are as above.
# In a first conversion: included keys with an excluded number, and selected dates that show the
# order of day and month, or are another date in the other order.
ExampleName = Literal[
    "variant", "given", "resembling", "returned", "extended", "round", "inexact", "affixed",
    "ordered", "unordered",
]  # fmt: skip


class ShapeEvidence(NamedTuple):
    row_count: int
    leading_digits: frozenset[int]  # the first two of each key
    example: str
    key_count: int  # the most distinct ones of one chunk
    is_known: bool  # a key has an earlier affix; for a text shape, it is a sampled earlier key

    def merge_with(self, other: "ShapeEvidence") -> "ShapeEvidence":
        return ShapeEvidence(
            self.row_count + other.row_count,
            self.leading_digits | other.leading_digits,
            self.example,
            max(self.key_count, other.key_count),
            self.is_known or other.is_known,
        )


class LayoutEvidence(NamedTuple):
    """The included keys of one layout."""

    row_count: int
    key_count: int  # the most distinct ones of one chunk
    example: str
    shape: int  # of example
    min_number: int  # -1 if a key has too many digits
    max_number: int
    has_known_affix: bool
    found_indices: frozenset[int]  # the known entries among them
    first_keys: tuple[str, ...]  # distinct, and one more than MAX_RARE_KEY_COUNT at most

    def merge_with(self, other: "LayoutEvidence") -> "LayoutEvidence":
        return self._replace(
            row_count=self.row_count + other.row_count,
            key_count=max(self.key_count, other.key_count),
            min_number=min(self.min_number, other.min_number),
            max_number=max(self.max_number, other.max_number),
            has_known_affix=self.has_known_affix or other.has_known_affix,
            found_indices=self.found_indices | other.found_indices,
            first_keys=(*dict.fromkeys(self.first_keys + other.first_keys),)[
                : MAX_RARE_KEY_COUNT + 1
            ],
        )


class ContainingKey(NamedTuple):
    """An included key with a new affix or more digits, which has an excluded value's number."""

    entry_index: int  # of the value, in the column's known entries
    shape: int
    key: str
    has_new_affix: bool
    has_whole_value: bool  # and not only its number
    is_consecutive: bool  # the adjacent numbers have a new affix too


class ColumnEvidence(msgspec.Struct, kw_only=True):
    counts: dict[CountName, int] = {}
    examples: dict[ExampleName, tuple[str, ...]] = {}
    flags: tuple[str, ...] | None = ()  # the distinct keys, or None if one is no flag
    # What the exclusions select. See KeyMatches.
    selected_counts: dict[str, int] = {}
    carried_count: int = 0  # of the rows that a carried value selects
    lifted_counts: dict[str, int] = {}  # of the rows that an exclusion selected before the lifts
    lifted_rows: frozenset[int] = frozenset()  # of the lifted values that select a key
    lifted_texts: frozenset[str] = frozenset()  # the cells of those integer keys, as written
    carried_rows: tuple[np.ndarray, ...] = ()
    given_rows: tuple[np.ndarray, ...] = ()
    variant_rows: tuple[np.ndarray, ...] = ()
    variant_keys: tuple[pa.Array, ...] = ()
    misordered_ranges: frozenset[str] = frozenset()
    selected_sample: bytes = b""  # of the keys that the values of a converted column select
    retained_index: int | None = None  # in a rebuild, of the first included record that they select
    # The included keys.
    shapes: dict[int, ShapeEvidence] = {}
    text_shapes: dict[int, ShapeEvidence] = {}
    layouts: tuple[dict[int, LayoutEvidence], ...] = ({}, {}, {})  # by level and code
    affixes: tuple[int, ...] = ()
    sample: bytes = b""
    # The known entries that a key is, and whose digits another key has, or one with a new affix.
    found_indices: frozenset[int] = frozenset()
    resembled_indices: frozenset[int] = frozenset()
    renamed_indices: frozenset[int] = frozenset()
    containing_keys: tuple[ContainingKey, ...] = ()
    companions: bytes = b""  # the entries of those that have the digits of a sampled excluded value
    round_counts: dict[int, int] = {}  # the rows of a sample of the round ones, by their own hash
    as_amounts: "ColumnEvidence | None" = None  # for ColumnPlan.as_amounts

    def list_shape_examples(self) -> list[str]:
        return [item.example for item in self.shapes.values()]

    def list_rows(self, table: Literal["carried", "given"]) -> Int64Array:
        parts = self.carried_rows if table == "carried" else self.given_rows
        rows = np.sort(np.concatenate([np.empty(0, np.int64), *parts]))
        return rows.compress(np.diff(rows, prepend=rows[:1] - 1) != 0)  # np.unique is far slower


class KeyEvidence(msgspec.Struct):
    columns: dict[str, ColumnEvidence] = {}

    def get_column(self, name: str) -> ColumnEvidence:
        return self.columns.get(name) or ColumnEvidence()


def merge_evidence(earlier: KeyEvidence, later: KeyEvidence) -> KeyEvidence:
    names = earlier.columns | later.columns
    return KeyEvidence(
        {name: merge_columns([earlier.get_column(name), later.get_column(name)]) for name in names}
    )


def list_retained_records(evidence: Sequence[KeyEvidence]) -> dict[str, int]:
    """Return by column the first included record of a rebuild that an exclusion selects."""
    columns = (pair for item in reversed(evidence) for pair in item.columns.items())
    return {name: item.retained_index for name, item in columns if item.retained_index is not None}


def merge_columns(parts: Sequence[ColumnEvidence]) -> ColumnEvidence:
    def join_tuples(get_items: Callable[[ColumnEvidence], Iterable[_Value]]) -> tuple[_Value, ...]:
        return tuple(itertools.chain.from_iterable(map(get_items, parts)))

    are_flags = all(part.flags is not None for part in parts)
    retained = (part.retained_index for part in parts if part.retained_index is not None)
    containing = {x._replace(key=""): x for x in join_tuples(lambda x: x.containing_keys)[::-1]}
    amounts = [part.as_amounts for part in parts if part.as_amounts]
    return ColumnEvidence(
        counts=_merge_mappings((part.counts for part in parts), operator.add),
        examples=_merge_mappings((part.examples for part in parts), _merge_examples),
        flags=(*sorted({*join_tuples(lambda part: part.flags or ())}),) if are_flags else None,
        selected_counts=_merge_mappings((part.selected_counts for part in parts), operator.add),
        carried_count=sum(part.carried_count for part in parts),
        lifted_counts=_merge_mappings((part.lifted_counts for part in parts), operator.add),
        lifted_rows=frozenset(join_tuples(lambda part: part.lifted_rows)),
        lifted_texts=frozenset(join_tuples(lambda part: part.lifted_texts)),
        carried_rows=join_tuples(lambda part: part.carried_rows),
        given_rows=join_tuples(lambda part: part.given_rows),
        variant_rows=join_tuples(lambda part: part.variant_rows),
        variant_keys=join_tuples(lambda part: part.variant_keys),
        misordered_ranges=frozenset(join_tuples(lambda part: part.misordered_ranges)),
        selected_sample=thin_sample(*(decode_rows(x.selected_sample) for x in parts)).tobytes(),
        retained_index=min(retained, default=None),
        shapes=_merge_mappings((part.shapes for part in parts), ShapeEvidence.merge_with),
        text_shapes=_merge_mappings((part.text_shapes for part in parts), ShapeEvidence.merge_with),
        layouts=tuple(
            thin_layouts(_merge_mappings(items, LayoutEvidence.merge_with))
            for items in zip(ColumnEvidence().layouts, *(x.layouts for x in parts), strict=True)
        ),
        affixes=thin_affixes(join_tuples(lambda part: part.affixes)),
        sample=thin_sample(*(decode_rows(part.sample) for part in parts)).tobytes(),
        found_indices=frozenset(join_tuples(lambda part: part.found_indices)),
        resembled_indices=frozenset(join_tuples(lambda part: part.resembled_indices)),
        renamed_indices=frozenset(join_tuples(lambda part: part.renamed_indices)),
        containing_keys=tuple(sorted(containing.values())),
        companions=thin_companions(*(decode_rows(part.companions) for part in parts)).tobytes(),
        round_counts=thin_layouts(_merge_mappings((x.round_counts for x in parts), operator.add)),
        as_amounts=merge_columns(amounts) if amounts else None,
    )


def thin_affixes(affixes: Iterable[int]) -> tuple[int, ...]:
    return tuple(sorted({*affixes})[: MAX_AFFIX_COUNT + 1])


def thin_layouts(layouts: dict[int, _Value]) -> dict[int, _Value]:
    return {code: layouts[code] for code in sorted(layouts)[: MAX_LAYOUT_COUNT + 1]}


def _merge_examples(earlier: tuple[str, ...], later: tuple[str, ...]) -> tuple[str, ...]:
    return (*dict.fromkeys(earlier + later),)[: MAX_EXAMPLE_COUNT + 1]


def _merge_mappings(
    mappings: Iterable[Mapping[_Key, _Value]], merge_values: Callable[[_Value, _Value], _Value]
) -> dict[_Key, _Value]:
    merged: dict[_Key, _Value] = {}
    for mapping in mappings:
        for key, value in mapping.items():
            merged[key] = merge_values(merged[key], value) if key in merged else value
    return merged
