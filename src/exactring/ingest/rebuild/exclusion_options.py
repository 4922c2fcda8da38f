"""The exclusions among a lineage's options. A coordinator reads them, so this needs no PyArrow."""

import msgspec

from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage
from exactring.errors import MismatchError
from exactring.job.arrays import Int64Array
from exactring.job.spec import Index
from exactring.numerics.sampling.ranges import merge_ranges


class RecordedFilter(msgspec.Struct, frozen=True):
    column: str
    value_count: int | None = None


class ExclusionOptions(msgspec.Struct, frozen=True):
    """The options of a DatasetLineage that `rebuild` checks instead of repeating."""

    excluded_rows: list[tuple[Index, Index]] | str = ""  # earlier releases stored an array as text
    excluded_filters: tuple[RecordedFilter, ...] = ()

    def merge_rows(self) -> Int64Array:
        return merge_ranges([] if isinstance(self.excluded_rows, str) else self.excluded_rows)


def decode_exclusion_options(lineage: DatasetLineage) -> ExclusionOptions:
    try:  # not strictly, because earlier releases stored a NumPy integer as its text
        return msgspec.convert(lineage.options, ExclusionOptions, strict=False)
    except msgspec.ValidationError as error:
        raise MismatchError(f"{LINEAGE_NAME} has invalid options: {error}") from error
