"""The output of one encode task: its parts of the records and of each key file.

A part has the whole groups of the task's rows, and is named by its command and content. So a
repeated or late task can only store the same bytes again. The rows of a group that the task shares
with a neighbour go into its summary, and part_commit.py writes those groups.

In an object store, the parts of key files are encrypted. Only the commit stores their cipher keys,
so the parts of a killed command are of no use (journal/bugs/kb37-killed-prepare-leaves-parts.md).
"""

import dataclasses
import functools
import hashlib
import hmac
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import KeyType, Preprocessing
from exactring.datasets.pages import PageLayout, pack_records, plan_pages
from exactring.datasets.targets import sum_targets
from exactring.engines.shared_files import create_task_directory
from exactring.ingest.dataset_output import get_part_directory
from exactring.ingest.encode.group_writer import (
    Fragment,
    GroupedFile,
    GroupWriter,
    list_grouped_files,
)
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.sources.lines import clear_texts, encode_lines
from exactring.job.arrays import Batch, Bytes, Int64Array
from exactring.object_store import S3Path, is_regular_file
from exactring.object_store.exclusive_upload import upload_immutable_file
from exactring.system.encryption import apply_cipher
from exactring.system.files import open_output, sync_directory, sync_file

FORMAT_VERSION = 4
# A smaller dataset has no parts, which would be tiny: the summaries have all of its rows.
MIN_PARTED_DATASET_BYTES = 16 << 20
_ASSUMED_KEY_BYTES = 16
_ENCRYPTED_BLOCK_BYTES = 1 << 20


@dataclasses.dataclass(frozen=True)
class PartPlan:
    """What all encode tasks of one dataset share. staging_root is that of stage_dataset(output)."""

    output: Path
    staging_root: Path
    preprocessing: Preprocessing
    record_count: int
    key_types: Mapping[str, KeyType]  # in the order of the key files
    name_prefix: str  # of read_part_owner(staging_root)
    secret: bytes = dataclasses.field(repr=False)  # likewise

    def __post_init__(self) -> None:
        _ = self.has_parts  # decided once, and sent to the tasks

    @functools.cached_property
    def layout(self) -> PageLayout:
        return plan_pages(self.preprocessing, self.record_count, FORMAT_VERSION)

    @property
    def part_directory(self) -> Path:
        return get_part_directory(self.output, self.staging_root)

    @functools.cached_property
    def has_parts(self) -> bool:
        row_bytes = self.layout.record_bytes + _ASSUMED_KEY_BYTES * len(self.key_types)
        return self.record_count * row_bytes >= MIN_PARTED_DATASET_BYTES

    def list_files(self) -> list[GroupedFile]:
        return list_grouped_files(self.layout, len(self.key_types))


class PackedRows(NamedTuple):
    contents: list[Bytes]  # for each of PartPlan.list_files
    is_included: Mask
    totals: Int64Array  # for each target, the fields of TargetTotals


class FileSummary(msgspec.Struct, frozen=True):
    """A task's rows of one file: head, then the groups of the part, if any, then tail."""

    head: Fragment
    tail: Fragment
    part_name: str | None = None
    byte_count: int = 0
    index_entries: bytes = b""
    cipher_key: str = ""  # as in Extent


class PartSummary(msgspec.Struct, frozen=True):
    first_index: int
    row_count: int
    files: list[FileSummary]
    excluded_bits: bytes  # numpy.packbits of the excluded rows; empty without any
    totals: list[list[int]]


def pack_rows(
    plan: PartPlan, batch: Batch, is_included: Mask, keys: Sequence[pa.Array]
) -> PackedRows:
    """batch has the included rows, and keys the canonical text of all rows. Thread-safe.

    An excluded row keeps its index and nothing else.
    """
    records = pack_records(plan.layout, batch)
    if not is_included.all():
        included_records = np.ascontiguousarray(records)
        records = np.zeros((len(is_included), plan.layout.record_bytes), np.uint8)
        record_type = f"V{plan.layout.record_bytes}"
        records.view(record_type)[:, 0][is_included] = included_records.view(record_type)[:, 0]
        keys = [clear_texts(column, is_included) for column in keys]
    contents = [records.ravel()]
    for name, column in zip(plan.key_types, keys, strict=True):
        lines = encode_lines(column)
        if (line_count := np.count_nonzero(lines == ord("\n"))) != len(records):
            raise ValueError(f"key column {name!r} has {line_count} lines for {len(records)} rows")
        contents.append(lines)
    return PackedRows(contents, is_included, sum_targets(batch))


def write_part(plan: PartPlan, first_index: int, chunks: Iterable[PackedRows]) -> PartSummary:
    """Store the consecutive rows of chunks, which start at first_index. Raises OSError."""
    files, masks = plan.list_files(), [np.empty(0, np.bool_)]
    totals = np.zeros((len(plan.layout.targets) or 1, 4), np.int64)

    def iterate_contents() -> Iterable[list[Bytes]]:
        for chunk in chunks:
            masks.append(chunk.is_included)
            np.add(totals, chunk.totals, out=totals)
            yield chunk.contents

    if plan.has_parts:
        summaries = _write_files(plan, first_index, iterate_contents())
    else:
        rows, head = list(iterate_contents()), Fragment(first_index, b"")
        contents = (b"".join(row[index].data for row in rows) for index in range(len(files)))
        summaries = [FileSummary(head, Fragment(first_index, content)) for content in contents]
    is_excluded = ~np.concatenate(masks)
    bits = np.packbits(is_excluded).tobytes() if is_excluded.any() else b""
    return PartSummary(first_index, len(is_excluded), summaries, bits, totals.tolist())


def has_part_files(plan: PartPlan, summary: PartSummary) -> bool:
    """Return whether the parts of summary, from an interrupted command, can be committed."""
    return all(
        name.startswith(f"part-{plan.name_prefix}") and is_regular_file(plan.part_directory / name)
        for name in filter(None, (file.part_name for file in summary.files))
    )


def compute_part_name(name_prefix: str, index_entries: bytes, byte_count: int) -> str:
    """The hashes of its groups identify a part, so its bytes are not hashed again."""
    digest = hashlib.sha256(index_entries + byte_count.to_bytes(8, "little"))
    return f"part-{name_prefix}{digest.hexdigest()[len(name_prefix) :]}.bin"


def _write_files(
    plan: PartPlan, first_index: int, chunks: Iterable[list[Bytes]]
) -> list[FileSummary]:
    files, target = plan.list_files(), plan.part_directory
    with ExitStack() as stack:
        if isinstance(target, S3Path):
            directory = stack.enter_context(create_task_directory())
        else:  # on the file system of target
            temporary = tempfile.TemporaryDirectory(".part", "exactring-", plan.staging_root, True)
            directory = Path(stack.enter_context(temporary))
        outputs = [stack.enter_context(open_output(directory / file.name, "xb")) for file in files]
        writers = [GroupWriter(*item, first_index) for item in zip(files, outputs, strict=True)]
        for contents in chunks:
            for writer, content in zip(writers, contents, strict=True):
                writer.add_rows(content)
        secrets = [b"", *(plan.secret for _ in plan.key_types)]
        return [_store_part(*item, plan) for item in zip(writers, outputs, secrets, strict=True)]


def _store_part(
    writer: GroupWriter, output: BinaryIO, secret: bytes, plan: PartPlan
) -> FileSummary:
    """Without secret, the part is not encrypted."""
    if not (byte_count := output.tell()):
        return FileSummary(writer.head, writer.get_tail())
    entries, target = bytes(writer.index_entries), plan.part_directory
    name = compute_part_name(plan.name_prefix, entries, byte_count)
    cipher_key = hmac.digest(secret, name.encode(), "sha256") if secret else b""
    output.flush()
    if cipher_key:
        _encrypt_file(Path(output.name), cipher_key)
    if isinstance(target, S3Path):
        upload_immutable_file(target / name, Path(output.name))
    else:
        sync_file(output)
        Path(output.name).replace(target / name)
        sync_directory(target)
    return FileSummary(writer.head, writer.get_tail(), name, byte_count, entries, cipher_key.hex())


def _encrypt_file(path: Path, cipher_key: bytes) -> None:
    with path.open("r+b") as file:
        while content := file.read(_ENCRYPTED_BLOCK_BYTES):
            offset = file.seek(file.tell() - len(content))
            file.write(apply_cipher(cipher_key, content, offset=offset))
