"""The exclusions by value that `prepare --preprocessing` applies again (journal/weekly.md).

The file is outside the dataset hash, which depends on the excluded records and not on how they
were selected. A bundle has its content in lineage.json, together with the job's exclusions.
"""

import re
from collections.abc import Hashable, Iterable, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactring.datasets.bundle_files import BundleFiles
from exactring.datasets.regular_files import read_regular_file
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage, read_dataset_lineage
from exactring.errors import InputError
from exactring.job.spec import Spec
from exactring.system.decoding import DECODE_ERRORS

EXCLUSIONS_NAME = "exclusions.json"
DIGEST_TYPE = np.dtype("S16")
MAX_DIGEST_COUNT = 10_000_000  # in base64, they must fit a dataset's limit of 256 MiB a document
MAX_RELEASED_DIGEST_COUNT = (
    1_000_000  # in addition; more are compared like those of a new exclusion
)

# "text", "number" and "date" say how cells become digests. "unrecorded" stands for an exclusion
# of an earlier release, which stored only the column. The variant kinds refine a "text" item:
# "folded" has the folded form of each text that differs from it, "shared" an entry for each further
# text with such a form (half of each of the two digests), and "distinct" the included keys.
# "released" has the texts of reader versions 1 to 3 that no later exclusion has repeated.
# Format 4 has only "missing", "range" and "distinct", and for the values of a job "rows" of a
# digest table and their "sample". A "count" has the records of a job's values, or of one range.
# "amounts" has the rows that reader versions 4 and 5 stored for excluded keys like CAD-1007.
# "companions" has the sample entries of the included keys with the digits of an excluded one.
ExclusionKind = Literal[
    "text",
    "number",
    "date",
    "missing",
    "range",
    "unrecorded",
    "folded",
    "shared",
    "distinct",
    "released",
    "rows",
    "sample",
    "count",
    "amounts",
    "companions",
]
VARIANT_KINDS = (
    "folded",
    "shared",
    "distinct",
    "released",
    "sample",
    "count",
    "amounts",
    "companions",
)

_NUMBER = re.compile(r"[-+]?\d+(\.\d+)?([eE][-+]?\d{1,3})?", re.ASCII)


class StoredExclusion(Spec, frozen=True, kw_only=True, omit_defaults=True):
    column: str  # normalized, unless kind is "unrecorded"
    kind: ExclusionKind
    minimum: str | None = None  # of a range, as is maximum
    maximum: str | None = None
    digests: bytes = b""  # sorted and distinct
    record_count: int = 0  # of a "count"; commit 20c8de82 stored it with each "sample"

    def __post_init__(self) -> None:
        if len(self.digests) % DIGEST_TYPE.itemsize:
            raise ValueError(f"digests must be a multiple of {DIGEST_TYPE.itemsize} bytes")
        has_ends = (self.minimum, self.maximum) != (None, None)
        if self.kind != "count" and (self.kind == "range") != has_ends:
            raise ValueError("exactly the kind 'range' has a minimum and/or maximum")

    @property
    def digest_array(self) -> NDArray[np.bytes_]:
        return np.frombuffer(self.digests, DIGEST_TYPE)

    def replace_digests(self, digests: bytes = b"") -> "StoredExclusion":
        return msgspec.structs.replace(self, digests=digests)


class StoredExclusions(Spec, frozen=True, kw_only=True):
    items: tuple[StoredExclusion, ...] = ()
    # What this dataset's --lift-exclusion removed: whole columns, and single values or ranges.
    lifted_columns: tuple[str, ...] = ()
    lifted_items: tuple[StoredExclusion, ...] | msgspec.UnsetType = msgspec.UNSET
    # How many datasets of the chain that ends with this one had --lift-exclusion.
    lift_count: int | msgspec.UnsetType = msgspec.UNSET
    # In a bundle: the part of items that the job has and its dataset does not.
    job_items: tuple[StoredExclusion, ...] | msgspec.UnsetType = msgspec.UNSET
    columns: tuple[StoredKeyColumn, ...] | msgspec.UnsetType = msgspec.UNSET  # from format 4 on
    # In a bundle: those with another table, of the other datasets with which the run was started.
    added_columns: tuple[StoredKeyColumn, ...] | msgspec.UnsetType = msgspec.UNSET

    def get_column(self, name: str) -> StoredKeyColumn:
        return next((x for x in self.columns or () if x.name == name), StoredKeyColumn(name=name))

    def list_columns(self) -> set[str]:
        """Return the names of the columns that have an exclusion."""
        names = {item.column for item in self.items if item.kind not in VARIANT_KINDS}
        return names | {column.name for column in self.index_tables().values()}

    def index_tables(self) -> dict[str, StoredKeyColumn]:
        """Return the columns that have a digest table, by its hash."""
        columns = *(self.columns or ()), *(self.added_columns or ())
        return {column.table_hash: column for column in columns if column.table_hash}


class BundleLineage(msgspec.Struct):
    """The part of a bundle's lineage that the next dataset inherits."""

    dataset: DatasetLineage | None = None
    exclusions: StoredExclusions | None = None


def merge_exclusions(items: Iterable[StoredExclusion]) -> tuple[StoredExclusion, ...]:
    """Return the union in canonical order, with one item for each column, kind and range."""
    groups: dict[StoredExclusion, list[NDArray[np.bytes_]]] = {}
    counts: dict[Hashable, StoredExclusion] = {}
    for item in items:
        if item.kind != "count":
            groups.setdefault(item.replace_digests(), []).append(item.digest_array)
        elif item.record_count >= counts.get(_identify_item(item), item).record_count:
            counts[_identify_item(item)] = item  # an edit of a job file only adds records
    groups |= {item: [item.digest_array] for item in counts.values()}
    merged = [
        item.replace_digests(np.unique(np.concatenate(parts)).tobytes())
        for item, parts in sorted(groups.items(), key=lambda group: repr(group[0]))
    ]
    count = sum(
        len(item.digest_array) for item in merged if item.kind not in ("released", "amounts")
    )
    if count > MAX_DIGEST_COUNT:
        raise InputError(
            f"the exclusions have {count} values, with those of earlier datasets; the limit is "
            f"{MAX_DIGEST_COUNT}. Delete those rows, and pass --lift-exclusion COLUMN"
        )
    return tuple(merged)


def subtract_items(
    items: Iterable[StoredExclusion], removed: Iterable[StoredExclusion]
) -> tuple[StoredExclusion, ...]:
    """Return items without the ranges and the digests that removed has for the same column."""
    removed = (msgspec.structs.replace(item, record_count=0) for item in removed)
    digests = {_identify_item(item): item.digest_array for item in merge_exclusions(removed)}
    remaining = []
    for item in items:
        if (other := digests.get(_identify_item(item))) is None:
            remaining.append(item)
        elif content := np.setdiff1d(item.digest_array, other).tobytes():
            remaining.append(item.replace_digests(content))
    return tuple(remaining)


def _identify_item(item: StoredExclusion) -> Hashable:
    """Reader versions 1 to 3 stored the ends of a range as written, so 10.0 must equal 10."""
    ends = item.minimum, item.maximum
    if all(end is None or _NUMBER.fullmatch(end) for end in ends):
        return item.column, item.kind, *(end and Decimal(end) for end in ends)
    return item.column, item.kind, *ends


def split_digests(item: StoredExclusion) -> NDArray[np.uint64]:
    """Return the two halves of each digest."""
    return np.frombuffer(item.digests, np.uint64).reshape(-1, 2)


def extend_exclusions(
    items: Sequence[StoredExclusion], added: Iterable[StoredExclusion]
) -> tuple[StoredExclusion, ...]:
    """Return the union. added has a "shared" entry for every text that has a folded form."""
    extended = list(items)
    for item in merge_exclusions(added):
        if item.kind == "shared":
            known = {i.kind: split_digests(i)[:, 0] for i in items if i.column == item.column}
            entries = split_digests(item)
            entries = entries[~np.isin(entries[:, 1], known.get("text", entries[:0, 0]))]
            is_further = np.isin(entries[:, 0], known.get("folded", entries[:0, 0]))
            is_further[1:] |= entries[1:, 0] == entries[:-1, 0]
            if not is_further.any():
                continue
            item = item.replace_digests(entries[is_further].tobytes())
        elif item.kind == "text":
            repeated = msgspec.structs.replace(item, kind="released")
            extended = list(subtract_items(extended, [repeated]))
        extended.append(item)
    return merge_exclusions(extended)


def add_job_items(dataset: StoredExclusions, added: Iterable[StoredExclusion]) -> StoredExclusions:
    """Return the exclusions of a bundle whose job has the items added."""
    items = extend_exclusions(dataset.items, added)
    job_items = subtract_items(items, dataset.items) or msgspec.UNSET
    return msgspec.structs.replace(dataset, items=items, job_items=job_items)


def list_dataset_items(bundle: StoredExclusions) -> tuple[StoredExclusion, ...]:
    """Return the items of a bundle that are not recorded as those of its job."""
    return subtract_items(bundle.items, bundle.job_items or ())


def find_dropped_column(parent: StoredExclusions, child: StoredExclusions) -> str | None:
    """Return a column with an exclusion in parent that child neither has nor lifts."""
    if child.lift_count and child.lift_count <= (parent.lift_count or 0):
        child = StoredExclusions(items=child.items)  # the parent's are newer than the lift
    for item in subtract_items(parent.items, [*child.items, *(child.lifted_items or ())]):
        is_lifted = item.column in child.lifted_columns
        if item.kind not in ("unrecorded", *VARIANT_KINDS) and not is_lifted:
            return item.column
    return None


def encode_exclusions(exclusions: StoredExclusions) -> bytes:
    return msgspec.json.encode(exclusions) + b"\n"


def read_dataset_exclusions(directory: Path) -> StoredExclusions:
    exclusions: StoredExclusions | None = _read_json(directory / EXCLUSIONS_NAME, StoredExclusions)
    return exclusions or _recover_exclusions(read_dataset_lineage(directory))


def read_bundle_lineage(directory: Path) -> BundleLineage:
    content = BundleFiles(directory).read_optional_file(LINEAGE_NAME)
    try:
        return msgspec.json.decode(content, type=BundleLineage) if content else BundleLineage()
    except DECODE_ERRORS as error:
        raise InputError(f"cannot read {directory / LINEAGE_NAME}: {error}") from error


def read_bundle_exclusions(directory: Path) -> StoredExclusions:
    lineage = read_bundle_lineage(directory)
    return lineage.exclusions or _recover_exclusions(lineage.dataset)


def _recover_exclusions(lineage: DatasetLineage | None) -> StoredExclusions:
    """The lineage of an earlier release names each filter's column, but not its values."""
    filters = lineage.options.get("excluded_filters", ()) if lineage else ()
    columns = {str(item.get("column")) for item in filters}
    items = (StoredExclusion(column=column, kind="unrecorded") for column in columns)
    return StoredExclusions(items=merge_exclusions(items))


def _read_json(path: Path, document_type: type) -> Any:
    try:
        return msgspec.json.decode(read_regular_file(path), type=document_type)
    except FileNotFoundError:
        return None
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error
