"""The Parquet types that a copy of a column must have, if its first rows do not show them."""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence

import pyarrow as pa

from exactring.engines.engine import Engine
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.arrow_types import is_byte_type
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.source_reader import get_reader
from exactring.ingest.values.periods import get_period_frequency

_TIME_UNITS = "s", "ms", "us", "ns"
_BATCH_SIZE = 8  # footers that one task reads


def find_stored_fields(
    sources: Sequence[Source], names: Collection[str], engine: Engine | None = None
) -> dict[str, pa.Field]:
    """Return the field of each of the normalized names that has one such type in all sources."""
    readers = [read for source in sources if (read := get_reader(source).read_schema)]
    if not names or len(readers) < len(sources):
        return {}
    fields = defaultdict[str, list[pa.Field]](list)
    calls = [(sources[x : x + _BATCH_SIZE], names) for x in range(0, len(sources), _BATCH_SIZE)]
    parts = engine.map_tasks(_read_fields, calls) if engine else [_read_fields(sources, names)]
    for by_name in itertools.chain.from_iterable(parts):
        for name in names:
            field = by_name.get(name, pa.field(name, pa.string()))  # a partition value is text
            if pa.types.is_dictionary(field.type):
                field = field.with_type(field.type.value_type)
            fields[name].append(field.with_nullable(True))
    merged = {name: _merge_fields(items) for name, items in fields.items()}
    return {name: field for name, field in merged.items() if field is not None}


def _read_fields(sources: Sequence[Source], names: Collection[str]) -> list[dict[str, pa.Field]]:
    """Return the fields of names in each source that has rows."""
    schemas = (read(source) for source in sources if (read := get_reader(source).read_schema))
    return [
        {name: field for field in schema if (name := normalize_name(field.name)) in names}
        for schema in filter(None, schemas)
    ]


def _merge_fields(all_fields: Sequence[pa.Field]) -> pa.Field | None:
    if not (fields := [field for field in all_fields if not pa.types.is_null(field.type)]):
        return None
    first, frequency = fields[0], get_period_frequency(fields[0])
    are_equal = all(x.type == first.type and get_period_frequency(x) == frequency for x in fields)
    types = [field.type for field in fields]
    if (
        not are_equal
        and pa.uuid() in types
        and all(x == pa.uuid() or is_byte_type(x) for x in types)
    ):
        are_uuids = all(item in (pa.uuid(), pa.uuid().storage_type) for item in types)
        return pa.field(first.name, pa.uuid() if are_uuids else pa.large_binary())
    if all(map(pa.types.is_duration, types)):
        return max(fields, key=lambda field: _TIME_UNITS.index(field.type.unit))
    if all(is_byte_type(field.type) for field in fields):
        is_writable = are_equal and first.type != pa.binary_view()
        return first if is_writable else first.with_type(pa.large_binary())
    is_converted = isinstance(first.type, pa.BaseExtensionType | pa.DurationType) or frequency
    if are_equal:
        return first if is_converted or pa.types.is_null(all_fields[0].type) else None
    return _widen_numbers(first, types)


def _widen_numbers(field: pa.Field, types: Sequence[pa.DataType]) -> pa.Field | None:
    """A writer like pandas infers the width of each file. No signed type holds every uint64."""
    kinds = pa.types.is_signed_integer, pa.types.is_unsigned_integer, pa.types.is_decimal
    if any(all(map(is_kind, types)) for is_kind in kinds):
        schemas = [pa.schema([field.with_type(item)]) for item in types]
        with contextlib.suppress(pa.ArrowException):  # no decimal type has that many digits
            wide = pa.unify_schemas(schemas, promote_options="permissive").field(0)
            # Polars refuses a decimal256, and DuckDB rounds it.
            if wide.type in types or not pa.types.is_decimal256(wide.type):
                return wide
    return None
