"""Where a run last found its dataset and its parent. The job's hash covers what they hold."""

import msgspec

from exactring.job.spec import JobPaths, RowMap
from exactring.object_store import parse_path


class _StoredPaths(msgspec.Struct, frozen=True):
    dataset: str | None = None
    warm_start: str | None = None
    row_maps: tuple[RowMap, ...] = ()


def encode_paths(paths: JobPaths) -> bytes:
    """Return no bytes unless the job has a parent. The record has the path of the dataset."""
    dataset, warm_start = (str(p) if p else None for p in (paths.dataset, paths.warm_start))
    stored = _StoredPaths(dataset, warm_start, paths.row_maps)
    return msgspec.json.encode(stored) if warm_start else b""


def decode_paths(content: bytes) -> JobPaths:
    """Raises one of DECODE_ERRORS."""
    stored = msgspec.json.decode(content or b"{}", type=_StoredPaths)
    dataset, parent = (parse_path(p) if p else None for p in (stored.dataset, stored.warm_start))
    return JobPaths(dataset, parent, stored.row_maps)
