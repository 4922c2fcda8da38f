"""How the lineage and the excluded values of a run change when its job file is edited."""

from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from exactring.datasets.stored_exclusions import (
    VARIANT_KINDS,
    StoredExclusion,
    StoredExclusions,
    encode_exclusions,
    find_dropped_column,
    list_dataset_items,
    merge_exclusions,
    read_dataset_exclusions,
    subtract_items,
)
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.system.decoding import DECODE_ERRORS


class _Lineage(msgspec.Struct):
    exclusions: StoredExclusions = StoredExclusions()


def encode_job_values(exclusions: StoredExclusions, dataset: Path | None) -> bytes:
    """Return those of exclusions that only the job file has; no bytes if there are none."""
    of_dataset = read_dataset_exclusions(dataset) if dataset else StoredExclusions()
    inherited = {i.replace_digests(): i.digest_array for i in merge_exclusions(of_dataset.items)}
    items = []
    for item in (item for item in exclusions.items if item.kind not in VARIANT_KINDS):
        if (digests := inherited.get(item.replace_digests())) is None:
            items.append(item)
        elif added := np.setdiff1d(item.digest_array, digests).tobytes():
            items.append(item.replace_digests(added))
    return encode_exclusions(StoredExclusions(items=tuple(items))) if items else b""


def find_removed_column(job_values: bytes, lineage: bytes) -> str | None:
    """Return a column with a value in job_values, from encode_job_values, that lineage lacks."""
    stored = msgspec.json.decode(job_values, type=StoredExclusions)
    return find_dropped_column(stored, StoredExclusions(items=decode_exclusions(lineage).items))


def find_missing_column(expected: bytes, lineage: bytes) -> str | None:
    """Return a column with an item or a digest table in the lineage expected that lineage lacks."""
    old, new = map(decode_exclusions, (expected, lineage))
    names = (column.name for column in _list_added_tables(new, old))
    return find_dropped_column(old, StoredExclusions(items=new.items)) or next(names, None)


def merge_lineages(stored: bytes, given: bytes) -> bytes:
    """Return stored with what given adds. given may come from a dataset's copy without sidecars."""
    try:
        document, old = _decode_fields(stored), decode_exclusions(stored)
    except DECODE_ERRORS:  # an earlier release stored it without a checksum
        return given
    merged = _decode_fields(given)
    merged |= {name: value for name, value in document.items() if value or name not in merged}
    new = decode_exclusions(given)
    if old == StoredExclusions():
        exclusions = msgspec.structs.replace(new, columns=msgspec.UNSET)
    else:
        items = tuple(item for item in new.items if item.kind != "unrecorded")
        has_all = find_dropped_column(old, StoredExclusions(items=items)) is None
        kept = (item for item in old.items if item.kind == "unrecorded" or not has_all)
        items = merge_exclusions([*items, *kept])
        job_items = subtract_items(items, [*list_dataset_items(old), *list_dataset_items(new)])
        exclusions = msgspec.structs.replace(old, items=items, job_items=job_items or msgspec.UNSET)
    if added := _list_added_tables(old, new):
        columns = *(old.added_columns or ()), *added
        exclusions = msgspec.structs.replace(exclusions, added_columns=columns)
    if added or _remove_counts(exclusions) != _remove_counts(old):
        merged["exclusions"] = exclusions
    if merged == document:
        return stored
    return msgspec.json.format(msgspec.json.encode(merged)) + b"\n"


def _remove_counts(exclusions: StoredExclusions) -> tuple[StoredExclusion, ...]:
    """A release that stores the counts otherwise must not change the lineage of a run."""
    items = (item for item in exclusions.items if item.kind != "count")
    return merge_exclusions(msgspec.structs.replace(item, record_count=0) for item in items)


def _list_added_tables(old: StoredExclusions, new: StoredExclusions) -> list[StoredKeyColumn]:
    known = old.index_tables()
    return [column for table_hash, column in new.index_tables().items() if table_hash not in known]


def _decode_fields(lineage: bytes) -> dict[str, Any]:
    return msgspec.json.decode(lineage or b"{}", type=dict[str, Any])


def decode_exclusions(lineage: bytes) -> StoredExclusions:
    return msgspec.json.decode(lineage or b"{}", type=_Lineage).exclusions
