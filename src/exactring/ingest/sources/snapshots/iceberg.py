"""The files of a snapshot of an Iceberg table. pyiceberg decodes its metadata."""

import functools
import io
import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NoReturn

import pyarrow as pa
from pyiceberg import manifest
from pyiceberg.exceptions import ValidationError
from pyiceberg.io import FileIO, InputFile
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.table import DataScan
from pyiceberg.table.metadata import TableMetadata, TableMetadataUtil
from pyiceberg.transforms import IdentityTransform

from exactring.ingest.sources.snapshots.iceberg_manifests import plan_files
from exactring.ingest.sources.snapshots.iceberg_metadata import find_metadata, read_metadata
from exactring.ingest.sources.snapshots.values import (
    DataFile,
    Deletions,
    Snapshot,
    SnapshotChoice,
    SnapshotFile,
    build_field,
    encode_constants,
    parse_uri,
    split_uri,
)
from exactring.object_store import is_directory, is_regular_file


class _PathInputFile(InputFile):
    def __init__(self, path: Path) -> None:
        super().__init__(str(path))
        self._path = path
        self._content: bytes | None = None

    def __len__(self) -> int:
        return self._path.stat().st_size

    def exists(self) -> bool:
        return is_regular_file(self._path)

    def open(self, seekable: bool = True) -> io.BytesIO:
        self._content = self._content or self._path.read_bytes()
        return io.BytesIO(self._content)


class _PathFileIO(FileIO):
    """Uses our S3 client. Iceberg stores absolute paths, but a copy reads its own files."""

    def __init__(self, location: str, root: Path) -> None:
        super().__init__()
        self._location, self._root = split_uri(location), root

    def resolve_uri(self, uri: str) -> Path:
        parts, length = split_uri(uri), len(self._location)
        is_inside = parts[:length] == self._location
        return self._root.joinpath(*parts[length:]) if is_inside else parse_uri(uri)

    def new_input(self, location: str) -> InputFile:
        return _PathInputFile(self.resolve_uri(location))

    def new_output(self, location: str) -> NoReturn:
        raise PermissionError(f"{location} is read-only")

    def delete(self, location: object) -> NoReturn:
        raise PermissionError(f"{location} is read-only")


def list_data_files(
    path: Path, choice: SnapshotChoice, warn: Callable[[str], None]
) -> Iterator[DataFile]:
    """path is the table's directory or one of its metadata files."""
    if is_directory(path):
        path = find_metadata(path, choice.snapshot_id)
        # Without a catalog, a writer commits by naming its file vN.metadata.json.
        if choice.snapshot_id is None and not path.name.startswith("v"):
            warn(
                f"{path} is the table's latest metadata, but only its catalog knows whether it was "
                "committed; to be certain, name the catalog's metadata file or pass --snapshot"
            )
    root = _locate_root(path, metadata := _parse_metadata(path))
    file_io, snapshot_id = _PathFileIO(metadata.location, root), choice.snapshot_id
    if snapshot_id is not None and metadata.snapshot_by_id(snapshot_id) is None:
        raise ValueError(f"it has expired, or is not in {path.name}")
    scan = DataScan(metadata, file_io, snapshot_id=snapshot_id)
    schema = (
        scan.projection() if choice.schema_id is None else metadata.schema_by_id(choice.schema_id)
    )
    if schema is None:
        raise ValueError(f"its schema {choice.schema_id} has expired, or is not in {path.name}")
    fields = pa.schema(_list_fields(metadata, schema))
    snapshot_id = metadata.current_snapshot_id if snapshot_id is None else snapshot_id
    content = bytes(fields.serialize())
    snapshot = Snapshot("iceberg", str(root), str(snapshot_id), schema.schema_id, content)

    @functools.cache  # the files of a partition often share all their delete files
    def locate_deletions(files: frozenset[manifest.DataFile]) -> tuple[Deletions, ...]:
        ordered = sorted(files, key=lambda item: item.file_path)
        return tuple(_locate_deletions(item, file_io) for item in ordered)

    table_snapshot = scan.snapshot()
    for data_file, delete_files in plan_files(table_snapshot, file_io) if table_snapshot else ():
        _check_file(data_file, "data")
        constants = _encode_constants(data_file, metadata, schema, fields)
        deletions, uri = locate_deletions(delete_files), data_file.file_path
        file = SnapshotFile(snapshot, constants, deletions, uri * bool(deletions))
        yield DataFile(file_io.resolve_uri(uri), data_file.file_size_in_bytes, file)


def _parse_metadata(path: Path) -> TableMetadata:
    content = read_metadata(path)
    for schema in *content.get("schemas", ()), content.get("schema", {}):
        _replace_variant_types(schema)
    try:
        return TableMetadataUtil.parse_raw(json.dumps(content))
    except ValidationError as error:
        causes = [line.partition(" [type=")[0].strip() for line in str(error).splitlines()[1:3]]
        raise ValueError(f"{path} is not valid: {': '.join(causes) or error}") from None


def _replace_variant_types(node: object) -> None:
    """pyiceberg lacks the type variant. Like any nested column, it can only be ignored."""
    if isinstance(node, dict):
        for key in {"type", "element", "value"} & node.keys():
            if node[key] == "variant":
                node[key] = {"type": "struct", "fields": []}
    children = node.values() if isinstance(node, dict) else node if isinstance(node, list) else ()
    for child in children:
        _replace_variant_types(child)


def _locate_root(path: Path, metadata: TableMetadata) -> Path:
    """Return the directory of the table, or of the copy, that has the metadata file path."""
    location, uri = split_uri(metadata.location), metadata.properties.get("write.metadata.path")
    directory = split_uri(uri) if uri else (*location, "metadata")
    if directory[: len(location)] == location:
        for names in directory[len(location) :], ("metadata",):
            if path.parent.parts[len(path.parent.parts) - len(names) :] == names:
                return path.parents[len(names)]
    return parse_uri(metadata.location)


def _list_fields(metadata: TableMetadata, schema: Schema) -> Iterator[pa.Field]:
    names = {item.field_id: item.names for item in metadata.name_mapping() or ()}
    for field in schema.fields:
        data_type = schema_to_pyarrow(field.field_type, include_field_ids=False)
        yield build_field(field.name, data_type, field.field_id, names.get(field.field_id, ()))


def _encode_constants(
    file: manifest.DataFile, metadata: TableMetadata, schema: Schema, fields: pa.Schema
) -> bytes:
    values = {field.field_id: field.initial_default for field in schema.fields}
    for index, partition_field in enumerate(metadata.specs()[file.spec_id].fields):
        if isinstance(partition_field.transform, IdentityTransform):
            values[partition_field.source_id] = file.partition[index]
    return encode_constants(
        {
            field.name: pa.array([values[field.field_id]], fields.field(field.name).type)
            for field in schema.fields
            if values[field.field_id] is not None
        }
    )


def _locate_deletions(file: manifest.DataFile, file_io: _PathFileIO) -> Deletions:
    _check_file(file, "delete")
    name, is_puffin = str(file_io.resolve_uri(file.file_path)), file.file_format == "PUFFIN"
    return Deletions(format="puffin" if is_puffin else "parquet", name=name)


def _check_file(file: manifest.DataFile, role: str) -> None:
    if (name := manifest.FileFormat(file.file_format).name) not in ("PARQUET", "PUFFIN"):
        raise ValueError(f"{name} {role} files, such as {file.file_path}, are not supported")
    if file.key_metadata:
        raise ValueError(f"encrypted {role} files, such as {file.file_path}, are not supported")
