"""The files of a version of a Delta Lake table. deltalake replays the log."""

import base64
import functools
import json
import shutil
import string
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.snapshots.delta_copy import LOG_NAME, DeltaLog
from exactring.ingest.sources.snapshots.delta_log import check_log, has_deletion_vectors
from exactring.ingest.sources.snapshots.values import (
    DataFile,
    Deletions,
    FileStatistics,
    Snapshot,
    SnapshotChoice,
    SnapshotFile,
    build_field,
    encode_constants,
    parse_uri,
)

# Any other feature may change which rows are live, or how their cells are read.
_READER_FEATURES = {
    *("columnMapping", "deletionVectors", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck"),
    *("typeWidening", "typeWidening-preview", "variantType", "variantType-preview"),
}
_Z85_TO_BASE85 = str.maketrans(
    string.ascii_lowercase + string.ascii_uppercase + ".-:+=^!/*?&<>()[]{}@%$#",
    string.ascii_uppercase + string.ascii_lowercase + "!#$%&()*+-;<=>?@^_`{|}~",
)
_ENCODED_UUID_LENGTH = 20
_PHYSICAL_NAME_KEY = b"delta.columnMapping.physicalName"


def list_data_files(root: Path, choice: SnapshotChoice, _warn: object) -> list[DataFile]:
    log = DeltaLog(root)
    if choice.snapshot_id is not None:
        return read_version(log, choice.snapshot_id)
    log.check_latest_version()
    return read_version(log, log.latest_version)


def read_version(log: DeltaLog, version: int) -> list[DataFile]:
    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        copy = Path(name).resolve()
        try:
            log.copy_files(version, copy)
            return list(_replay_copy(log, version, copy))
        except (DeltaError, ValueError) as error:
            message = str(error).replace(copy.as_uri(), str(copy))
            raise ValueError(message.replace(str(copy), str(log.root))) from None


def read_creation_time_ms(log: DeltaLog) -> int:
    """Return 0 if the table does not record it."""
    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        log.copy_files(log.latest_version, copy := Path(name).resolve())
        return DeltaTable(copy.as_uri()).metadata().created_time or 0


def read_statistics(root: Path, version: int) -> dict[str, FileStatistics]:
    """Return them by file name, or none if the log of version has expired."""
    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        try:
            DeltaLog(root).copy_files(version, copy := Path(name).resolve())
            actions = _read_add_actions(DeltaTable(copy.as_uri(), version), copy, False)
        except (DeltaError, ValueError):
            return {}
    statistics = {}
    for action in actions.to_struct_array():
        minima, maxima = (action.get(key) or {} for key in ("min", "max"))
        # The log has only the milliseconds of a timestamp, and may round a decimal.
        bounds = {
            column: (minimum, maxima[column])
            for column, minimum in minima.items()
            if not (pa.types.is_timestamp(minimum.type) or pa.types.is_decimal(minimum.type))
            and minimum.is_valid
            and maxima[column].is_valid
        }
        partitions = [action["partition"].as_py()] if action.get("partition") else []
        file_name = unquote(action["path"].as_py()).rpartition("/")[2]
        statistics[file_name] = FileStatistics(partitions, bounds)
    return statistics


def _replay_copy(log: DeltaLog, version: int, copy: Path) -> Iterator[DataFile]:
    table = DeltaTable(copy.as_uri(), version)
    if features := sorted({*(table.protocol().reader_features or ())} - _READER_FEATURES):
        raise ValueError(f"its reader features {features} are not supported")
    fields, has_vectors = pa.schema(_list_fields(table)), has_deletion_vectors(copy)

    @functools.cache
    def read_actions(item: int) -> pa.Table:
        earlier = table if item == version else DeltaTable(copy.as_uri(), item)
        return _read_add_actions(earlier, copy, has_vectors)

    def read_schema(item: int) -> str:
        return str(DeltaTable(copy.as_uri(), item).schema().to_json())

    check_log(log, version, copy, read_actions, read_schema)
    actions, root = read_actions(version), log.root
    snapshot = Snapshot("delta", str(root), str(version), None, bytes(fields.serialize()))
    names = {"path", "size_bytes", "deletion_vector"}.intersection(actions.column_names)
    partitions = {}
    if table.metadata().partition_columns and actions.num_rows:
        values = actions["partition"].combine_chunks()
        partitions = {
            name: _parse_widened_values(values.field(name), fields.field(name).type)
            for name in table.metadata().partition_columns
        }
    for index, action in enumerate(actions.select(sorted(names)).to_pylist()):
        constants = encode_constants({name: x.take([index]) for name, x in partitions.items()})
        vector = action.get("deletion_vector")
        deletions = (_locate_vector(root, vector),) if vector else ()
        file = SnapshotFile(snapshot, constants, deletions)
        yield DataFile(_resolve_uri(root, action["path"]), action["size_bytes"], file)


def _read_add_actions(table: DeltaTable, copy: Path, has_vectors: bool) -> pa.Table:
    """Where deltalake would omit or refuse values, a further commit in a copy makes it return them.

    It omits the deletion vectors unless the protocol lists them. It refuses the partition values
    that were written before their column was widened, so those are read as text.
    """
    metadata, schema, actions = table.metadata(), json.loads(table.schema().to_json()), []
    features = {*(table.protocol().reader_features or ())}
    if has_vectors and "deletionVectors" not in features:
        features |= {"deletionVectors", *["columnMapping"] * _has_column_mapping(table)}
        protocol: dict[str, object] = {"minReaderVersion": 3, "minWriterVersion": 7}
        protocol |= dict.fromkeys(("readerFeatures", "writerFeatures"), sorted(features))
        actions.append({"protocol": protocol})
    widened = [
        field
        for field in schema["fields"]
        if field["name"] in metadata.partition_columns
        and "delta.typeChanges" in field["metadata"]
        and field["type"].startswith(("decimal", "timestamp_ntz"))
    ]
    for field in widened:
        field["type"] = "string"
        del field["metadata"]["delta.typeChanges"]
    if widened:
        action = {"id": metadata.id, "format": {"provider": "parquet", "options": {}}}
        action |= {"schemaString": json.dumps(schema), "configuration": metadata.configuration}
        actions.append({"metaData": action | {"partitionColumns": metadata.partition_columns}})
    if not actions:
        return pa.table(table.get_add_actions())
    amended, version = copy / f"amended-{table.version()}", table.version() + 1
    ignored = shutil.ignore_patterns(f"{version:020}.json")
    shutil.copytree(copy / LOG_NAME, amended / LOG_NAME, ignore=ignored)
    (amended / LOG_NAME / f"{version:020}.json").write_text("\n".join(map(json.dumps, actions)))
    return pa.table(DeltaTable(amended.as_uri(), version).get_add_actions())


def _parse_widened_values(values: pa.Array, data_type: pa.DataType) -> pa.Array:
    is_widened = pa.types.is_decimal(data_type) or pa.types.is_timestamp(data_type)
    if not (is_widened and has_text_type(values)):
        return values
    return pc.if_else(pc.equal(values, ""), None, values).cast(data_type)


def _has_column_mapping(table: DeltaTable) -> bool:
    protocol = table.protocol()
    return protocol.min_reader_version == 2 or "columnMapping" in (protocol.reader_features or ())


def _list_fields(table: DeltaTable) -> Iterator[pa.Field]:
    metadata, has_mapping = table.metadata(), _has_column_mapping(table)
    mode = metadata.configuration.get("delta.columnMapping.mode", "none").lower()
    partition_names = set(metadata.partition_columns)
    for field in pa.schema(table.schema().to_arrow()):
        field_id, file_names = None, [field.name]
        if field.name in partition_names:
            file_names = []
        elif not has_mapping:  # the mode then does not count, although some writers apply it
            if mode != "none" and (name := (field.metadata or {}).get(_PHYSICAL_NAME_KEY)):
                file_names.append(name.decode())
        elif mode == "name":
            file_names = [field.metadata[_PHYSICAL_NAME_KEY].decode()]
        elif mode == "id":
            field_id, file_names = int(field.metadata[b"delta.columnMapping.id"]), []
        yield build_field(field.name, field.type, field_id, file_names)


def _resolve_uri(root: Path, uri: str) -> Path:
    is_absolute = urlsplit(uri).scheme and uri.partition(":")[2].startswith("/")
    return parse_uri(unquote(uri)) if is_absolute else root / unquote(uri)


def _locate_vector(root: Path, vector: dict[str, Any]) -> Deletions:
    text, name, bitmap = vector["pathOrInlineDv"], "", b""
    match vector["storageType"]:
        case "i":
            bitmap = _decode_z85(text)[: vector["sizeInBytes"]]
        case "p":
            name = str(_resolve_uri(root, text))
        case "u":
            file_id = uuid.UUID(bytes=_decode_z85(text[-_ENCODED_UUID_LENGTH:]))
            name = str(root / text[:-_ENCODED_UUID_LENGTH] / f"deletion_vector_{file_id}.bin")
        case storage_type:
            raise ValueError(f"deletion vectors of storageType {storage_type!r} are not supported")
    return Deletions(
        format="delta",
        name=name,
        inline_bitmap=bitmap,
        offset=vector["offset"] or 1,  # the first byte is the version of the file's format
        byte_count=vector["sizeInBytes"],
        row_count=vector["cardinality"],
    )


def _decode_z85(text: str) -> bytes:
    return base64.b85decode(text.translate(_Z85_TO_BASE85))
