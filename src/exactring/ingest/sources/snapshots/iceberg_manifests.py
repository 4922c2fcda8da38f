"""The live entries of an Iceberg snapshot's manifests, and the delete files of each data file.

pyiceberg's planner ignores referenced_data_file, and finds no deletes in a partition with a NaN.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from pyiceberg import manifest
from pyiceberg.avro.file import AvroFile
from pyiceberg.io import FileIO
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.typedef import Record

# Of format version 3, the first for which pyiceberg reads referenced_data_file.
_FILE_FIELD_NAMES = [field.name for field in manifest.DATA_FILE_TYPE[3].fields]
_PATH_FIELD_ID = 2147483546  # of the column file_path of a position delete file
_READER_THREAD_COUNT = 8
_ADVICE = "as after an interrupted write or copy; restore that file"


def plan_files(
    snapshot: Snapshot, file_io: FileIO
) -> Iterator[tuple[manifest.DataFile, frozenset[manifest.DataFile]]]:
    """Yield each data file with the position delete files that may have rows of it."""
    entries = _read_entries(snapshot, file_io)
    deletes = defaultdict[object, list[manifest.ManifestEntry]](list)
    for entry in entries:
        if (file := entry.data_file).content == manifest.DataFileContent.EQUALITY_DELETES:
            raise ValueError(f"equality deletes, such as {file.file_path}, are not supported")
        if file.content != manifest.DataFileContent.DATA:
            deletes[_find_referenced_uri(file) or _build_partition_key(file)].append(entry)
    for entry in (x for x in entries if x.data_file.content == manifest.DataFileContent.DATA):
        file = entry.data_file
        shared = deletes.get(_build_partition_key(file), ())
        candidates = (
            *deletes.get(file.file_path, ()),
            *(item for item in shared if _is_within_bounds(item.data_file, file.file_path)),
        )
        number = entry.sequence_number or 0
        yield file, frozenset(x.data_file for x in candidates if (x.sequence_number or 0) >= number)


def _read_entries(snapshot: Snapshot, file_io: FileIO) -> list[manifest.ManifestEntry]:
    """pyiceberg reads a truncated Avro file up to its last complete block, without an error."""
    list_file = file_io.new_input(snapshot.manifest_list)
    with AvroFile[Record](list_file) as reader:
        if not list_file.open().read().endswith(reader.header.sync):
            raise ValueError(
                f"its manifest list {list_file.location} ends inside a block, {_ADVICE}"
            )
    manifests = manifest.read_manifest_list(list_file)
    with ThreadPoolExecutor(_READER_THREAD_COUNT) as executor:
        parts = executor.map(lambda item: _read_manifest(item, file_io), manifests)
        entries = [entry for part in parts for entry in part]
    counts = Counter(
        "total-data-files"
        if entry.data_file.content == manifest.DataFileContent.DATA
        else "total-delete-files"
        for entry in entries
    )
    totals = snapshot.summary.additional_properties if snapshot.summary else {}
    for name in "total-data-files", "total-delete-files":
        if counts[name] < (expected := int(totals.get(name) or 0)):
            raise ValueError(
                f"its manifest list {list_file.location} has {counts[name]} files, but the "
                f"snapshot's {name} is {expected}, {_ADVICE}"
            )
    return entries


def _read_manifest(item: manifest.ManifestFile, file_io: FileIO) -> list[manifest.ManifestEntry]:
    file = file_io.new_input(item.manifest_path)
    content = file.open().read()
    with AvroFile[manifest.ManifestEntry](
        file,
        manifest.MANIFEST_ENTRY_SCHEMAS[3],
        read_types={-1: manifest.ManifestEntry, 2: manifest.DataFile},
        read_enums={
            0: manifest.ManifestEntryStatus,
            101: manifest.FileFormat,
            134: manifest.DataFileContent,
        },
    ) as reader:
        entries = [x for x in reader if x.status != manifest.ManifestEntryStatus.DELETED]
        if not content.endswith(reader.header.sync):
            raise ValueError(f"its manifest {file.location} ends inside a block, {_ADVICE}")
    counts = item.added_files_count, item.existing_files_count
    if None not in counts and len(entries) < (count := sum(filter(None, counts))):
        raise ValueError(
            f"its manifest {file.location} has {len(entries)} files, but {count} in the manifest "
            f"list, {_ADVICE}"
        )
    # With the counts, a tool that rewrites the paths may have left an earlier manifest_length.
    if None in counts and len(content) != item.manifest_length:
        raise ValueError(
            f"its manifest {file.location} has {len(content)} bytes, but a manifest_length of "
            f"{item.manifest_length}, {_ADVICE}"
        )
    for entry in entries:
        entry.data_file.spec_id = item.partition_spec_id
        if entry.sequence_number is None and entry.status == manifest.ManifestEntryStatus.ADDED:
            entry.sequence_number = item.sequence_number
    return entries


def _find_referenced_uri(file: manifest.DataFile) -> str | None:
    if uri := file[_FILE_FIELD_NAMES.index("referenced_data_file")]:
        return str(uri)
    lower, upper = _get_path_bounds(file)
    return lower.decode(errors="replace") if lower and lower == upper else None


def _get_path_bounds(file: manifest.DataFile) -> tuple[bytes | None, bytes | None]:
    lower_bounds, upper_bounds = file.lower_bounds or {}, file.upper_bounds or {}
    return lower_bounds.get(_PATH_FIELD_ID), upper_bounds.get(_PATH_FIELD_ID)


def _is_within_bounds(file: manifest.DataFile, uri: str) -> bool:
    lower, upper = _get_path_bounds(file)
    return not (lower and upper) or lower <= uri.encode() <= upper


def _build_partition_key(file: manifest.DataFile) -> tuple[object, ...]:
    values = (file.partition[index] for index in range(len(file.partition or ())))
    return file.spec_id, *(value if value == value else ("NaN",) for value in values)
