"""The exclusions by value that `prepare --preprocessing` applies again (journal/weekly.md).

The file is outside the dataset hash, which depends on the excluded records and not on how they
were selected. A bundle has its content in lineage.json, together with the job's exclusions.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactring.datasets.bundle_files import BundleFiles
from exactring.datasets.regular_files import read_regular_file
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage, read_dataset_lineage
from exactring.decoding import DECODE_ERRORS
from exactring.errors import InputError
from exactring.job.spec import Spec

EXCLUSIONS_NAME = "exclusions.json"
DIGEST_TYPE = np.dtype("S16")
MAX_DIGEST_COUNT = 10_000_000  # in base64, they must fit a bundle's limit of 256 MiB a document

# "text", "number" and "date" say how cells become digests. "unrecorded" stands for an exclusion
# of an earlier release, which stored only the column. The variant kinds refine a "text" item:
# "folded" has the folded form of each text that differs from it, and "distinct" the included keys.
ExclusionKind = Literal[
    "text", "number", "date", "missing", "range", "unrecorded", "folded", "distinct"
]
VARIANT_KINDS = "folded", "distinct"


class StoredExclusion(Spec, frozen=True, kw_only=True, omit_defaults=True):
    column: str  # normalized, unless kind is "unrecorded"
    kind: ExclusionKind
    minimum: str | None = None  # of a range, as is maximum
    maximum: str | None = None
    digests: bytes = b""  # sorted and distinct

    def __post_init__(self) -> None:
        if len(self.digests) % DIGEST_TYPE.itemsize:
            raise ValueError(f"digests must be a multiple of {DIGEST_TYPE.itemsize} bytes")
        if (self.kind == "range") == (self.minimum is None and self.maximum is None):
            raise ValueError("exactly the kind 'range' has a minimum and/or maximum")

    @property
    def digest_array(self) -> NDArray[np.bytes_]:
        return np.frombuffer(self.digests, DIGEST_TYPE)

    def replace_digests(self, digests: bytes = b"") -> "StoredExclusion":
        return msgspec.structs.replace(self, digests=digests)


class StoredExclusions(Spec, frozen=True, kw_only=True):
    items: tuple[StoredExclusion, ...] = ()
    lifted_columns: tuple[str, ...] = ()  # those that this dataset's --lift-exclusion named


class BundleLineage(msgspec.Struct):
    """The part of a bundle's lineage that the next dataset inherits."""

    dataset: DatasetLineage | None = None
    exclusions: StoredExclusions | None = None


def merge_exclusions(items: Iterable[StoredExclusion]) -> tuple[StoredExclusion, ...]:
    """Return the union in canonical order, with one item for each column, kind and range."""
    groups: dict[StoredExclusion, list[NDArray[np.bytes_]]] = {}
    for item in items:
        groups.setdefault(item.replace_digests(), []).append(item.digest_array)
    merged = [
        item.replace_digests(np.unique(np.concatenate(parts)).tobytes())
        for item, parts in sorted(groups.items(), key=lambda group: repr(group[0]))
    ]
    if (count := sum(len(item.digest_array) for item in merged)) > MAX_DIGEST_COUNT:
        raise InputError(
            f"the exclusions have {count} values, with those of earlier datasets; the limit is "
            f"{MAX_DIGEST_COUNT}. Delete those rows, and pass --lift-exclusion COLUMN"
        )
    return tuple(merged)


def find_dropped_column(parent: StoredExclusions, child: StoredExclusions) -> str | None:
    """Return a column with an exclusion in parent that child neither has nor lifts."""
    kept = {item.replace_digests(): item.digest_array for item in merge_exclusions(child.items)}
    for item in parent.items:
        if item.kind in ("unrecorded", *VARIANT_KINDS) or item.column in child.lifted_columns:
            continue
        digests = kept.get(item.replace_digests())
        if digests is None or not np.isin(item.digest_array, digests).all():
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
