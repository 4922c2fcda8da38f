"""The files of a snapshot of an Iceberg table. pyiceberg reads the manifests and plans the scan."""

import functools
import io
import re
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NoReturn

import pyarrow as pa
from pyiceberg import manifest
from pyiceberg.avro.file import AvroFile
from pyiceberg.io import FileIO, InputFile
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import DataScan, snapshots
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record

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

_METADATA_NAME = re.compile(r"v?(\d+)(-[^.]*)?(\.gz)?\.metadata\.json")


class _PathInputFile(InputFile):
    def __init__(self, path: Path) -> None:
        super().__init__(str(path))
        self._path = path

    def __len__(self) -> int:
        return self._path.stat().st_size

    def exists(self) -> bool:
        return self._path.exists()

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(self._path.read_bytes())


class _PathFileIO(FileIO):
    """Uses our S3 client. Iceberg stores absolute paths, but a copy reads its own files."""

    def __init__(self, location: str, root: Path) -> None:
        super().__init__()
        self._location, self._root = parse_uri(location), root

    def resolve_uri(self, uri: str) -> Path:
        path, length = parse_uri(uri), len(self._location.parts)
        is_inside = path.parts[:length] == self._location.parts
        return self._root.joinpath(*path.parts[length:]) if is_inside else path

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
    if path.is_dir():
        path = _find_latest_metadata(path)
        # Without a catalog, a writer commits by naming its file vN.metadata.json.
        if choice.snapshot_id is None and not path.name.startswith("v"):
            warn(
                f"{path} is the table's latest metadata, but only its catalog knows whether it was "
                "committed; to be certain, name the catalog's metadata file or pass --snapshot"
            )
    metadata = FromInputFile.table_metadata(_PathInputFile(path))
    is_in_table = (
        path.parent.name == "metadata" and "write.metadata.path" not in metadata.properties
    )
    root = path.parent.parent if is_in_table else parse_uri(metadata.location)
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

    if table_snapshot := scan.snapshot():
        _check_manifests(table_snapshot, file_io)
    for task in scan.plan_files():
        _check_file(task.file, "data")
        constants = _encode_constants(task.file, metadata, schema, fields)
        deletions = locate_deletions(frozenset(task.delete_files))
        file = SnapshotFile(snapshot, constants, deletions, task.file.file_path * bool(deletions))
        yield DataFile(file_io.resolve_uri(task.file.file_path), task.file.file_size_in_bytes, file)


def _check_manifests(snapshot: snapshots.Snapshot, file_io: _PathFileIO) -> None:
    """pyiceberg reads a truncated Avro file up to its last complete block, without an error."""
    advice = "as after an interrupted write or copy; restore that file"
    list_file, counts = file_io.new_input(snapshot.manifest_list), Counter[str]()
    with AvroFile[Record](list_file) as reader:
        if not list_file.open().read().endswith(reader.header.sync):
            raise ValueError(
                f"its manifest list {list_file.location} ends inside a block, {advice}"
            )
    are_counts_known = True
    for item in manifest.read_manifest_list(list_file):
        file, count = file_io.new_input(item.manifest_path), None
        if item.added_files_count is not None and item.existing_files_count is not None:
            count = item.added_files_count + item.existing_files_count
        # A tool that rewrites the paths in a manifest may leave its earlier manifest_length.
        if len(file) != item.manifest_length and count != len(item.fetch_manifest_entry(file_io)):
            raise ValueError(
                f"its manifest {file.location} has {len(file)} bytes, but a manifest_length of "
                f"{item.manifest_length}, {advice}"
            )
        is_data = item.content == manifest.ManifestContent.DATA
        counts["total-data-files" if is_data else "total-delete-files"] += count or 0
        are_counts_known &= count is not None
    totals = snapshot.summary.additional_properties if snapshot.summary else {}
    for name in ("total-data-files", "total-delete-files") if are_counts_known else ():
        if counts[name] < (expected := int(totals.get(name) or 0)):
            raise ValueError(
                f"its manifest list {list_file.location} has {counts[name]} files, but the "
                f"snapshot's {name} is {expected}, {advice}"
            )


def _find_latest_metadata(root: Path) -> Path:
    matches = ((_METADATA_NAME.fullmatch(x.name), x) for x in (root / "metadata").iterdir())
    versions = {path: int(match[1]) for match, path in matches if match}
    advice = "name the metadata file that the catalog has for this table"
    if not versions:
        raise ValueError(f"no metadata file has a version number; {advice}")
    latest, counts = max(versions, key=versions.__getitem__), Counter(versions.values())
    if counts[versions[latest]] > 1:
        raise ValueError(f"several metadata files have the version {versions[latest]}; {advice}")
    # A table that was dropped and created again leaves higher versions than the new one has.
    others = {path for path in versions if counts[versions[path]] > 1}
    others.add(max(versions, key=lambda path: (path.stat().st_mtime_ns, versions[path])))
    files = map(_PathInputFile, others | {latest} if others != {latest} else ())
    if len({FromInputFile.table_metadata(file).table_uuid for file in files}) > 1:
        raise ValueError(f"its metadata files are those of several tables; {advice}")
    return latest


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
