"""Refusing two input files with the same content, such as a.csv beside a.csv.gz."""

import contextlib
import functools
import hashlib
from collections import defaultdict
from collections.abc import Sequence

from exactring.errors import InputError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.csv.blocks import open_as_utf8
from exactring.ingest.tables.csv.reader import READ_ERRORS
from exactring.ingest.tables.reader import TableReader
from exactring.ingest.tables.request import ReadRequest
from exactring.ingest.tables.sources import Source

_HEAD_BYTES, _READ_BYTES = 1 << 16, 8 << 20


def check_duplicate_files(
    sources: Sequence[Source], label: str, dialect: Dialect, pool: OrderedPool
) -> None:
    """Raise InputError if two files of one partition have rows, and equal decompressed bytes."""
    files = [source for source in sources if source.table is None]
    for candidates in _group_files(files, dialect, pool, reads_all=False):
        for first, second, *_ in _group_files(candidates, dialect, pool, reads_all=True):
            if _has_rows(first, label, dialect, pool):
                raise InputError(
                    f"{second.name} has the same content as {first.name}, so its rows would count "
                    "twice; remove one of them, or name each file once"
                )


def _group_files(
    files: list[Source], dialect: Dialect, pool: OrderedPool, reads_all: bool
) -> list[list[Source]]:
    """Return the groups of several files with one partition and one hash."""
    if len(files) < 2:
        return []
    groups: dict[object, list[Source]] = defaultdict(list)
    hashes = pool.map_items(functools.partial(_hash_content, dialect, reads_all), files)
    for source, content_hash in zip(files, hashes, strict=True):
        if content_hash is not None:
            groups[content_hash, *source.partition_values.items()].append(source)
    return [group for group in groups.values() if len(group) > 1]


def _hash_content(dialect: Dialect, reads_all: bool, source: Source) -> bytes | None:
    """Return None for an unreadable file, whose reader will name the cause."""
    with (
        contextlib.suppress(UnicodeError, *READ_ERRORS),
        open_as_utf8(source, dialect) if source.format == "csv" else source.path.open("rb") as file,
    ):
        digest = hashlib.sha256(file.read(_HEAD_BYTES))
        while reads_all and (content := file.read(_READ_BYTES)):
            digest.update(content)
        return digest.digest()
    return None


def _has_rows(source: Source, label: str, dialect: Dialect, pool: OrderedPool) -> bool:
    request = ReadRequest(
        required_columns=[label],
        ignored_columns=None,
        label=normalize_name(label),
        dialect=dialect,
        warn=lambda _: None,
    )
    return next(TableReader([source], request, pool).read_chunks(), None) is not None
