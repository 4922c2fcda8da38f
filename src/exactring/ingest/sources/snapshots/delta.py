"""The files of a version of a Delta Lake table. deltalake replays the log."""

import base64
import os
import string
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote, urlsplit

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from exactring.ingest.sources.snapshots.delta_log import check_log
from exactring.ingest.sources.snapshots.values import (
    DataFile,
    Deletions,
    Snapshot,
    SnapshotChoice,
    SnapshotFile,
    build_field,
    encode_constants,
    parse_uri,
)
from exactring.object_store import S3Path, StoreUnavailableError
from exactring.object_store.client import MAX_ATTEMPT_COUNT, open_client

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


def list_data_files(root: Path, choice: SnapshotChoice, _warn: object) -> list[DataFile]:
    """deltalake does not notice damage in transit, so two reads of a store must agree."""
    if not isinstance(root, S3Path):
        return list(_read_log(root, choice))
    outcomes: list[object] = []
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            if (files := sorted(_read_log(root, choice), key=lambda x: x.path)) in outcomes:
                return files
        except (DeltaError, ValueError, KeyError) as error:
            if str(error) in outcomes:
                raise
            outcomes.append(str(error))
            continue
        outcomes.append(files)
        if files:  # a writer may commit meanwhile
            choice = SnapshotChoice(int(files[0].snapshot_file.snapshot.snapshot_id))
    raise StoreUnavailableError(f"{MAX_ATTEMPT_COUNT} downloads of the log of {root} all differ")


def _read_log(root: Path, choice: SnapshotChoice) -> Iterator[DataFile]:
    try:
        uri = quote(str(root), ":/") if isinstance(root, S3Path) else root.resolve().as_uri()
        table = DeltaTable(uri, choice.snapshot_id, build_storage_options(root))
        if features := sorted({*(table.protocol().reader_features or ())} - _READER_FEATURES):
            raise ValueError(f"its reader features {features} are not supported")
        actions = pa.table(table.get_add_actions())
    except OSError as error:
        if not isinstance(root, S3Path) or isinstance(error, FileNotFoundError):
            raise
        raise StoreUnavailableError(f"a request for the log of {root} failed: {error}") from error
    if choice.snapshot_id not in (None, table.version()):
        raise ValueError(f"its latest version is {table.version()}")

    def read_actions(version: int) -> pa.Table:
        if version == table.version():
            return actions
        return pa.table(DeltaTable(uri, version, build_storage_options(root)).get_add_actions())

    check_log(root, table.version(), read_actions)
    schema = bytes(pa.schema(_list_fields(table)).serialize())
    snapshot = Snapshot("delta", str(root), str(table.version()), None, schema)
    names = {"path", "size_bytes", "deletion_vector"}.intersection(actions.column_names)
    partitions = {}
    if table.metadata().partition_columns and actions.num_rows:
        values = actions["partition"].combine_chunks()
        partitions = {name: values.field(name) for name in table.metadata().partition_columns}
    for index, action in enumerate(actions.select(sorted(names)).to_pylist()):
        constants = encode_constants({name: x.take([index]) for name, x in partitions.items()})
        vector = action.get("deletion_vector")
        deletions = (_locate_vector(root, vector),) if vector else ()
        file = SnapshotFile(snapshot, constants, deletions)
        yield DataFile(_resolve_uri(root, action["path"]), action["size_bytes"], file)


def build_storage_options(root: Path) -> dict[str, str]:
    """Give deltalake the endpoint and the credentials of boto3, so that it looks for no others."""
    if not isinstance(root, S3Path):
        return {}
    import boto3

    with open_client(str(root)) as client:
        options = {
            "aws_endpoint_url": client.meta.endpoint_url,
            "aws_region": client.meta.region_name,
            "allow_http": "true",
        }
        if bundle := os.environ.get("AWS_CA_BUNDLE"):
            options["certificate_path"] = bundle
        if (credentials := boto3.Session().get_credentials()) is None:
            return options | {"aws_skip_signature": "true"}
        keys = credentials.get_frozen_credentials()
    options |= {"aws_access_key_id": keys.access_key, "aws_secret_access_key": keys.secret_key}
    return options | ({"aws_session_token": keys.token} if keys.token else {})


def _list_fields(table: DeltaTable) -> Iterator[pa.Field]:
    metadata = table.metadata()
    mode = metadata.configuration.get("delta.columnMapping.mode", "none").lower()
    partition_names = set(metadata.partition_columns)
    for field in pa.schema(table.schema().to_arrow()):
        field_id, file_names = None, [field.name]
        if field.name in partition_names:
            file_names = []
        elif mode == "name":
            file_names = [field.metadata[b"delta.columnMapping.physicalName"].decode()]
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
