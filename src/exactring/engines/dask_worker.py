"""What a Dask worker does for a DaskEngine: it decodes a call, and runs it."""

import functools
import gc
import pickle
import shutil
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
from distributed import get_worker
from distributed.utils import sync

from exactring.engines.engine import clear_shared_values
from exactring.engines.releases import check_source_files
from exactring.engines.shared_files import WorkerFiles, fetch_shared_file, worker_files
from exactring.engines.task_objects import use_secret
from exactring.object_store import is_present
from exactring.system.allocator import release_task_memory, retain_task_memory
from exactring.system.files import list_directory

METADATA_KEY = "exactring"  # of the scheduler, below which each engine keeps its shared arguments
_MAX_SHARED_ARGUMENT_COUNT = 2
_MAX_RETAINED_SHARE = 0.5  # of a worker's memory limit
CallResult = tuple[bytes, int, float, str]  # a Packed result, its duration and its worker's address


class Packed(NamedTuple):
    """A compressed pickle. Dask then neither searches it for keys nor loads it in the scheduler."""

    content: bytes
    raw_byte_count: int


class Call(NamedTuple):
    engine_id: str
    shared_id: str  # names the SharedArguments in the scheduler's metadata
    arguments: dict[int, Any]  # the others, by position


class SharedArguments(NamedTuple):
    """What the tasks of one call of map_tasks have in common."""

    copies: dict[str, Path]  # as in WorkerFiles
    secrets: dict[Path, bytes]  # the arguments of use_secret
    # The function and its arguments by position; if they are large, a shared file with the pickle.
    call: Packed | Path


def pack_value(value: object) -> Packed:
    raw = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    return Packed(pa.Codec("zstd", 1).compress(raw, asbytes=True), len(raw))


def unpack_value(content: bytes, raw_byte_count: int) -> Any:
    return pickle.loads(pa.decompress(content, raw_byte_count, "zstd"))


def run_call(content: bytes) -> CallResult:
    """content is a pickled Call."""
    start_s = time.monotonic()
    call: Call = pickle.loads(content)
    files, secrets, function, shared = _load_shared_arguments(call.engine_id, call.shared_id)
    arguments, token = shared | call.arguments, worker_files.set(files)
    try:
        with ExitStack() as stack:
            for directory, secret in secrets.items():
                stack.enter_context(use_secret(directory, secret))
            result = function(*map(arguments.get, range(len(arguments))))
        return *pack_value(result), time.monotonic() - start_s, get_worker().address
    finally:
        worker_files.reset(token)
        _limit_retained_memory(get_worker())


def _limit_retained_memory(worker: Any) -> None:
    """Dask pauses a worker at 80% of its memory limit, and waits for it to free some."""
    limit_bytes = worker.memory_manager.memory_limit
    if limit_bytes and worker.monitor.get_process_memory() > _MAX_RETAINED_SHARE * limit_bytes:
        gc.collect()
        release_task_memory()


def list_missing_paths(paths: Sequence[Path], _worker: Any) -> list[Path]:
    return [path for path in paths if not is_present(path)]


def delete_cache(engine_id: str, worker: Any) -> None:
    clear_shared_values()
    _load_shared_arguments.cache_clear()
    pa.system_memory_pool().release_unused()
    shutil.rmtree(_get_cache_directory(worker, engine_id), ignore_errors=True)


def delete_other_caches(engine_ids: Sequence[str], worker: Any) -> None:
    """Delete the caches of killed clients. engine_ids are those of the connected ones.

    Each command begins with it.
    """
    check_source_files()
    kept = {_get_cache_directory(worker, engine_id) for engine_id in engine_ids}
    for path in {*list_directory(_get_cache_directory(worker, ""))} - kept:
        shutil.rmtree(path, ignore_errors=True)


def _get_cache_directory(worker: Any, engine_id: str) -> Path:
    """It is beside the directories of the workers, which have one --local-directory."""
    scheduler = worker.scheduler.address.rpartition("/")[2]
    return Path(worker.local_directory).parent / f"exactring-{scheduler}" / engine_id


@functools.lru_cache(_MAX_SHARED_ARGUMENT_COUNT)
def _load_shared_arguments(
    engine_id: str, shared_id: str
) -> tuple[WorkerFiles, dict[Path, bytes], Callable[..., Any], dict[int, Any]]:
    retain_task_memory()
    worker, keys = get_worker(), [METADATA_KEY, engine_id, shared_id]
    copies, secrets, call = pickle.loads(
        sync(worker.loop, worker.scheduler.get_metadata, keys=keys)
    )
    token = worker_files.set(files := WorkerFiles(_get_cache_directory(worker, engine_id), copies))
    try:
        if isinstance(call, Path):
            call = pickle.loads(fetch_shared_file(call).read_bytes())
        function, arguments = unpack_value(*call)
        return files, secrets, function, arguments
    finally:
        worker_files.reset(token)
