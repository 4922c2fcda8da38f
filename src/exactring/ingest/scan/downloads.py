"""A scan downloads each input object once, and its encode task confirms those bytes.

So `prepare` catches damage in transit with the two downloads that its two passes need anyway. An
error is reported only after the same check (journal/input-downloads.md).
"""

import dataclasses
import itertools
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactring.engines.engine import Engine
from exactring.errors import InputError, MismatchError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.scan.parsing import ScanPlan
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.sources.listing import Source
from exactring.job.arrays import Int64Array
from exactring.object_store import S3Path
from exactring.object_store.block_downloads import (
    BLOCK_BYTES,
    BlockDownloads,
    DamagedDownloadError,
    ObjectChecksums,
)
from exactring.object_store.operations import ObjectVersion

_MAX_REQUEST_BLOCK_COUNT = 128


class ExpectedObject(NamedTuple):
    downloaded: ObjectChecksums
    is_confirmed: Mask  # for each block, whether another scan had the same bytes


class DownloadLog:
    """The checksums of all scans of one command, by the name of the scan's file."""

    def __init__(self, downloads_twice: bool = False) -> None:
        self.downloads_twice = downloads_twice  # as in ScanPlan
        self._scans: dict[str, list[ObjectChecksums]] = {}
        self._blocks: dict[ObjectVersion, Int64Array] = {}  # their checksums and download counts

    def add_scan(self, name: str, objects: list[ObjectChecksums]) -> None:
        """Raises DamagedDownloadError if another scan had other bytes."""
        for version, blocks, checksums in () if name in self._scans else objects:
            empty = np.zeros((2, -(-version.st_size // BLOCK_BYTES)), np.int64)
            known, counts = self._blocks.setdefault(version, empty)
            if (counts[blocks] * (known[blocks] != checksums)).any():
                raise DamagedDownloadError(f"two downloads of {version.name} differ")
            known[blocks] = checksums
            counts[blocks] += 1
        self._scans[name] = objects

    def list_expected(self, name: str) -> list[ExpectedObject]:
        return [
            ExpectedObject(item, self._blocks[item.version][1, item.blocks] > 1)
            for item in self._scans[name]
        ]

    @contextmanager
    def confirm_errors(self, engine: Engine) -> Iterator[None]:
        """Replace a refusal by DamagedDownloadError if damaged bytes may have caused it."""
        try:
            yield
        except (InputError, MismatchError) as error:
            if not is_io_error(error):
                expected = filter(None, map(self.list_expected, self._scans))
                list(engine.map_tasks(_confirm_objects, [(item,) for item in expected]))
            raise

    def clear_scans(self) -> None:
        """Call it once all their blocks are confirmed."""
        self._scans.clear()


@contextmanager
def record_downloads(
    plan: ScanPlan, split_indices: range
) -> Iterator[tuple[ScanPlan, list[ObjectChecksums]]]:
    """Yield the plan for reading the splits, and a list that gets the checksums at the end."""
    objects: list[ObjectChecksums] = []
    if not (sources := _list_remote_sources(plan.read_plan, split_indices)) or plan.downloads_twice:
        yield plan, objects
        return
    with _open_downloads([]) as downloads:
        yield _attach_downloads(plan, sources, downloads), objects
        objects += downloads.list_checksums()


@contextmanager
def confirm_downloads(
    plan: ScanPlan, split_indices: range, expected: list[ExpectedObject]
) -> Iterator[ScanPlan]:
    """Yield the plan for reading the splits again. The blocks that remain are downloaded too."""
    if not expected:
        yield plan
        return
    with _open_downloads(expected) as downloads:
        yield _attach_downloads(
            plan, _list_remote_sources(plan.read_plan, split_indices), downloads
        )


def _confirm_objects(expected: list[ExpectedObject]) -> None:
    with _open_downloads(expected):
        pass


@contextmanager
def _open_downloads(expected: list[ExpectedObject]) -> Iterator[BlockDownloads]:
    with tempfile.TemporaryFile(prefix="exactring-") as cache:
        downloads = BlockDownloads(cache)
        for (version, blocks, checksums), _ in expected:
            downloads.checksums[version] = dict(
                zip(blocks.tolist(), checksums.tolist(), strict=True)
            )
        yield downloads
        for (version, blocks, _), is_confirmed in expected:
            left = sorted({*blocks[~is_confirmed].tolist()} - downloads.downloaded_blocks[version])
            for _, run in itertools.groupby(
                enumerate(left), lambda x: (x[1] - x[0], x[0] // _MAX_REQUEST_BLOCK_COUNT)
            ):
                downloads.download_blocks(version, [block for _, block in run])


def _list_remote_sources(plan: ReadPlan, split_indices: range) -> dict[int, Source]:
    sources = ((index := plan.splits[i].source_index, plan.sources[index]) for i in split_indices)
    return {key: source for key, source in sources if isinstance(source.path, S3Path)}


def _attach_downloads(
    plan: ScanPlan, remote: Mapping[int, Source], downloads: BlockDownloads
) -> ScanPlan:
    sources = list(plan.read_plan.sources)
    for index, source in remote.items():
        sources[index] = dataclasses.replace(source, downloads=downloads)
    return dataclasses.replace(plan, read_plan=replace(plan.read_plan, sources=tuple(sources)))
