"""The files of a dataset or bundle that are named by their hash: bitmaps and lists of keys."""

import msgspec


class _Column(msgspec.Struct):
    table_hash: str | None = None


class _Exclusions(msgspec.Struct):
    columns: tuple[_Column, ...] = ()
    added_columns: tuple[_Column, ...] = ()


class _Lineage(msgspec.Struct):
    exclusions: _Exclusions | None = None


def get_bitmap_name(bitmap_hash: str) -> str:
    return f"excluded-{bitmap_hash}.bin"


def get_exclusion_list_name(list_hash: str) -> str:
    return f"exclusions-{list_hash}.bin"


def list_record_set_names(file_hash: str) -> tuple[str, str]:
    return get_bitmap_name(file_hash), get_exclusion_list_name(file_hash)


def list_exclusion_hashes(lineage: bytes) -> tuple[str, ...]:
    """Return the hashes of the lists of keys that the lineage of a run or bundle names."""
    exclusions = msgspec.json.decode(lineage or b"{}", type=_Lineage).exclusions or _Exclusions()
    columns = *exclusions.columns, *exclusions.added_columns
    return tuple(sorted({item.table_hash for item in columns if item.table_hash}))
