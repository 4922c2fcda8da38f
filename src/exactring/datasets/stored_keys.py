"""What format 4 stores about a key column, so that later weeks can account for its exclusions."""

from typing import Annotated

import msgspec

from exactring.datasets.manifest import ColumnKind, KeyType
from exactring.errors import InputError
from exactring.job.spec import Index, Spec

MAX_EXCLUDED_VALUE_COUNT = 200_000_000
ANY_CURRENCY = "*"
ROW_BYTES = 16  # of a row of a digest table, and of an entry of a sample

_THREE_ITEMS = msgspec.Meta(min_length=3, max_length=3)
LayoutCounts = tuple[tuple[Index, Index], ...]
RareLayouts = tuple[tuple[Index, tuple[Index, ...]], ...]


class KeyShape(Spec, frozen=True, order=True, array_like=True):
    """pattern has A for each run of letters and 9 for each run of digits; for many runs, 99 or AA.

    size counts the digits, or the bytes if pattern has no 9. In a text shape, pattern is the first
    punctuation mark, like @, or else A, and size counts the bytes. Both ignore separators.
    """

    pattern: str
    size: Index
    min_leading_digits: Index  # the smallest first two digits
    max_leading_digits: Index
    max_row_count: Index  # of one input


class KeyProfile(Spec, frozen=True, kw_only=True):
    """The included keys of all weeks so far."""

    shapes: tuple[KeyShape, ...] = ()
    text_shapes: tuple[KeyShape, ...] = ()
    # For each level of describe_written_keys, pairs of a code and the most rows of one input.
    layouts: Annotated[tuple[LayoutCounts, ...], _THREE_ITEMS] = ((), (), ())
    # Likewise, pairs of a code and the 16-bit hashes of its keys, if it has had only a few.
    rare_layouts: Annotated[tuple[RareLayouts, ...], _THREE_ITEMS] = ((), (), ())
    affixes: tuple[Index, ...] = ()  # the hashes of keys without their digits
    sample: bytes = b""
    current_sample: bytes = b""  # of the keys since the last input that repeated most of them
    max_row_count: Index = 0  # of one input
    max_key_count: Index | msgspec.UnsetType = msgspec.UNSET  # likewise, from reader version 6 on
    round_share: float = 0.0  # of the last input's rows, whose key looks rounded

    def __post_init__(self) -> None:
        if len(self.sample) % ROW_BYTES or len(self.current_sample) % ROW_BYTES:
            raise ValueError(f"a sample must be a multiple of {ROW_BYTES} bytes")


class StoredKeyColumn(Spec, frozen=True, kw_only=True, omit_defaults=True):
    """A --key column, or one that an exclusion compares."""

    name: str
    kind: ColumnKind | None = None  # how its cells are read; None until it has a value
    type: KeyType | None = None
    # The currency that makes a whole number an amount: "" is any sign like $, and ANY_CURRENCY any
    # but that of CAD-12300. Reader versions up to 5 stored None, and dropped each currency.
    currency: str | None = None
    has_amount_digests: bool = False  # reader version 4 or 5 stored a key like USD 1001 as 1001
    has_amount_profile: bool = False  # profile still describes such keys as those numbers
    has_offsets: bool = False  # whether a key's day is another one in UTC than in its time zone
    has_large_float32: bool = False  # whether a key is another integer than its float32 cell
    table_hash: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")] | None = None
    is_converted: bool = False  # from format 3 or lower, so its table also has unfolded keys
    date_order: str | None = None  # of the dates that such a table has as they were written
    has_unmatched_keys: bool = False  # --allow-unmatched accepted keys that profile lacks
    # An exclusion may be written like such keys, so each one must match from then on.
    has_unverified_exclusions: bool = False
    value_sample: bytes = b""  # of the excluded values
    selected_counts: dict[str, Index] = {}  # noqa: RUF012 - the most records, by exclusion
    profile: KeyProfile | None = None

    def __post_init__(self) -> None:
        if len(self.value_sample) % ROW_BYTES:
            raise ValueError(f"value_sample must be a multiple of {ROW_BYTES} bytes")


class ExclusionCount(Spec, frozen=True, kw_only=True):
    """The records of one exclusion. A column's carried values are one, like its new ones."""

    column: str
    exclusion: str  # "values", "missing", or MIN..MAX
    is_carried: bool
    record_counts: tuple[Index, ...]  # by input file


def check_value_count(value_count: int) -> None:
    if value_count > MAX_EXCLUDED_VALUE_COUNT:
        raise InputError(
            f"the exclusions have at least {value_count} values, with those of earlier datasets; "
            f"the limit is {MAX_EXCLUDED_VALUE_COUNT}. Delete those rows from the input, and pass "
            "--lift-exclusion COLUMN"
        )
