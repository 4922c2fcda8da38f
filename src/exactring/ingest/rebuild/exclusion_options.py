"""The exclusions among a lineage's options. A coordinator reads them, so this needs no PyArrow."""

import re
from typing import Annotated

import msgspec

from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage
from exactring.errors import MismatchError
from exactring.job.arrays import Int64Array
from exactring.job.spec import Index
from exactring.numerics.sampling.ranges import merge_ranges

_PRINTED_RANGE = re.compile(r"\[ *(\d{1,18}) +(\d{1,18})\]")
_PrintedRange = Annotated[str, msgspec.Meta(pattern=rf"\A{_PRINTED_RANGE.pattern}\Z")]


class RecordedFilter(msgspec.Struct, frozen=True):
    column: str
    value_count: int | None = None


class ExclusionOptions(msgspec.Struct, frozen=True):
    """The options of a DatasetLineage that `rebuild` checks instead of repeating."""

    # Earlier releases stored a NumPy array as its text.
    excluded_rows: list[tuple[Index, Index] | _PrintedRange] | str = ""
    excluded_filters: tuple[RecordedFilter, ...] = ()

    def merge_rows(self) -> Int64Array:
        return merge_ranges(self.list_rows())

    def list_rows(self) -> list[tuple[int, int]]:
        items = [self.excluded_rows] if isinstance(self.excluded_rows, str) else self.excluded_rows
        printed = _PRINTED_RANGE.findall("".join(x for x in items if isinstance(x, str)))
        return [x for x in items if isinstance(x, tuple)] + [(int(x), int(y)) for x, y in printed]


def decode_exclusion_options(lineage: DatasetLineage) -> ExclusionOptions:
    try:  # not strictly, because earlier releases stored a NumPy integer as its text
        return msgspec.convert(lineage.options, ExclusionOptions, strict=False)
    except msgspec.ValidationError as error:
        raise MismatchError(f"{LINEAGE_NAME} has invalid options: {error}") from error


def copy_exclusion_options(lineage: DatasetLineage) -> dict[str, object]:
    return {name: lineage.options.get(name, []) for name in ExclusionOptions.__struct_fields__}
