"""Running tasks on a Dask cluster (journal/dask-engine.md)."""

import logging
import pickle
import secrets
import shutil
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from distributed import Client

from exactring.engines import dask_worker
from exactring.engines.dask_stage import (
    POLL_INTERVAL_S,
    SCHEDULER_TIMEOUT_S,
    Stage,
    call_scheduler,
    read_worker_states,
)
from exactring.engines.dask_worker import METADATA_KEY, Call, SharedArguments
from exactring.engines.engine import (
    ClusterError,
    Engine,
    EngineUsageError,
    Result,
    find_shared_arguments,
)
from exactring.engines.phases import add_task_times
from exactring.engines.releases import build_checked_call
from exactring.engines.shared_files import SHARED_NAME_PREFIX
from exactring.engines.task_objects import get_secrets
from exactring.errors import ExactringError
from exactring.object_store import S3Path
from exactring.object_store.exclusive_upload import upload_checked_file
from exactring.system.files import hash_file, replace_durably

CONNECT_TIMEOUT_S = 10.0
WORKER_TIMEOUT_S = 120.0  # for a cluster without workers, which may be starting
BROADCAST_TIMEOUT_S = 5.0  # a worker that has not answered by then is checked by its tasks
_MAX_METADATA_BYTES = 256 << 10  # the scheduler sends these to every worker


class _SchedulerClient(Client):  # type: ignore[misc]
    """A client whose start has a timeout, and which the garbage collector never closes."""

    def start(self, **options: Any) -> None:
        try:  # the client's own timeout does not cover the handshake
            super().start(callback_timeout=SCHEDULER_TIMEOUT_S, **options)
        except BaseException as error:
            with suppress(OSError):
                self.close()
            if isinstance(error, TimeoutError):
                raise TimeoutError("it does not answer") from error
            raise

    def __del__(self) -> None:
        """Skip close(): it takes a lock that the interrupted thread may hold for another client."""


class DaskEngine(Engine):
    is_distributed = True

    def __init__(self, address: str) -> None:
        self._address, self._copies = address, dict[str, Path]()
        self._finished_counts, self._is_scheduler_silent = Counter[str](), False
        self._exchange_directory: Path | None = None
        self._secrets: dict[Path, bytes] = {}
        self._run_checked = build_checked_call(dask_worker.__name__)
        logging.getLogger("distributed.client").setLevel(logging.CRITICAL)  # we raise its errors
        try:
            self._client = _SchedulerClient(
                address, timeout=CONNECT_TIMEOUT_S, set_as_default=False
            )
        except ValueError as error:
            raise EngineUsageError(
                f"--scheduler {address!r} is not like tcp://HOST:PORT: {error}"
            ) from None
        except (OSError, RuntimeError, TypeError) as error:
            raise ClusterError(f"cannot connect to --scheduler {address}: {error}") from error
        self._id: str = self._client.id
        try:
            with self._translate_errors():
                self.worker_count = self._wait_for_workers()
                self._broadcast("delete_other_caches", self._delete_other_metadata())
        except BaseException:
            self._client.close()
            raise

    def close(self) -> None:
        with suppress(ExactringError), self._translate_errors():
            call_scheduler(self._client, self._client.set_metadata, [METADATA_KEY, self._id], None)
            self._broadcast("delete_cache", self._id)
        self._client.close()

    def check_paths(self, paths: Iterable[Path]) -> None:
        if not (local_paths := [path for path in paths if not isinstance(path, S3Path)]):
            return
        with self._translate_errors():
            results = self._broadcast("list_missing_paths", local_paths)
        for address, path in ((key, path) for key, found in results.items() for path in found):
            raise EngineUsageError(
                f"the Dask worker {address} cannot see {path}; with --scheduler, each input and "
                "output must be in an object store, or on a file system that all workers share"
            )

    def set_exchange_directory(self, directory: Path) -> None:
        self._exchange_directory, self._secrets = directory, get_secrets(directory)
        self._copies.clear()
        if not isinstance(directory, S3Path):  # another machine may have its own of that name
            with tempfile.NamedTemporaryFile(dir=directory, prefix="probe-") as probe:
                self.check_paths([directory, Path(probe.name)])

    def share_file(self, path: Path) -> None:
        assert self._exchange_directory is not None, "set_exchange_directory was not called"
        copy = self._exchange_directory / (SHARED_NAME_PREFIX + hash_file(path))
        if copy in self._copies.values():
            pass
        elif isinstance(copy, S3Path):
            upload_checked_file(copy, path)
        else:
            with path.open("rb") as source, replace_durably(copy) as target:
                shutil.copyfileobj(source, target)
        self._copies[str(path)] = copy

    def map_tasks(
        self, function: Callable[..., Result], arguments: Iterable[Sequence[Any]]
    ) -> Generator[Result, None, None]:
        """An argument that is one object in all items travels to each worker only once."""
        if not (items := list(arguments)):
            return
        shared = find_shared_arguments(items)
        shared_id, start_s = secrets.token_hex(8), time.monotonic()
        keys, content = [METADATA_KEY, self._id, shared_id], self._pack_shared(function, shared)
        calls = [
            Call(self._id, shared_id, {i: x for i, x in enumerate(item) if i not in shared})
            for item in items
        ]
        named = shared[0] if callable(shared.get(0)) else function  # TaskRunner wraps its tasks
        name = getattr(named, "__name__", "task").strip("_")
        stage = Stage(
            self._client,
            self._run_checked,
            f"{name}-{shared_id}",
            list(map(pickle.dumps, calls)),
            self.worker_count,
            self._finished_counts,
        )
        try:
            with self._translate_errors():
                call_scheduler(self._client, self._client.set_metadata, keys, content)
                stage.start_tasks()
            for index in range(len(items)):
                with self._translate_errors():
                    while index not in stage.outcomes:
                        if not stage.collect_outcome():
                            self.worker_count = self._wait_for_workers()
                        stage.repeat_stragglers()
                result, error = stage.outcomes.pop(index)
                if error:
                    raise error
                yield result
        finally:
            add_task_times(name, start_s, stage.durations_s, stage.submission_count)
            with suppress(ClusterError), self._translate_errors():
                stage.cancel_tasks()
                call_scheduler(self._client, self._client.set_metadata, keys, None)

    def _pack_shared(self, function: Callable[..., Any], arguments: dict[int, Any]) -> bytes:
        call = dask_worker.pack_value((function, arguments))
        if len(call.content) <= _MAX_METADATA_BYTES or self._exchange_directory is None:
            return pickle.dumps(SharedArguments(self._copies, self._secrets, call))
        with tempfile.NamedTemporaryFile(prefix="exactring-") as file:
            pickle.dump(call, file)
            file.flush()
            self.share_file(path := Path(file.name))
        return pickle.dumps(SharedArguments(self._copies, self._secrets, path))

    def _wait_for_workers(self) -> int:
        """Return the count of their threads, without the idle workers that Dask has paused."""
        deadline_s = time.monotonic() + WORKER_TIMEOUT_S
        while not (count := sum(x.thread_count for x in read_worker_states(self._client).values())):
            if time.monotonic() > deadline_s:
                raise ClusterError(
                    f"--scheduler {self._address} has had no worker for {WORKER_TIMEOUT_S:g} s; "
                    f"start some with `dask worker {self._address}`, or raise the --memory-limit "
                    "of those that Dask has paused"
                )
            time.sleep(POLL_INTERVAL_S)
        return int(count)

    def _delete_other_metadata(self) -> list[str]:
        """Delete that of killed clients, and return the identifiers of the connected ones."""

        def delete_metadata(key: str, dask_scheduler: Any) -> list[str]:  # pickled by value
            metadata = dask_scheduler.task_metadata.setdefault(key, {})
            for client_id in metadata.keys() - dask_scheduler.clients.keys():
                del metadata[client_id]
            return list(dask_scheduler.clients)

        return list(
            call_scheduler(
                self._client, self._client.run_on_scheduler, delete_metadata, METADATA_KEY
            )
        )

    def _broadcast(self, function_name: str, argument: object) -> dict[str, Any]:
        """Call a function of dask_worker on each worker that answers, and return the results."""
        run_checked, content = self._run_checked, pickle.dumps(argument)

        def run_on_worker(dask_worker: Any) -> Any:
            return run_checked(function_name, pickle.loads(content), dask_worker)

        try:
            results: dict[str, Any] = self._client.sync(
                lambda: self._client.run(run_on_worker, on_error="return"),
                callback_timeout=BROADCAST_TIMEOUT_S,
            )
        except TimeoutError:
            return {}
        for error in (item for item in results.values() if isinstance(item, ImportError)):
            raise EngineUsageError(str(error))
        return {key: item for key, item in results.items() if not isinstance(item, Exception)}

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        message = f"lost the connection to --scheduler {self._address}"
        if self._client.status != "running" or self._is_scheduler_silent:
            raise ClusterError(message)
        try:
            yield
        except (OSError, CancelledError) as error:
            self._is_scheduler_silent = isinstance(error, TimeoutError)
            raise ClusterError(f"{message}: {error!r}") from error
        except Exception as error:
            if self._client.status == "running":
                raise
            raise ClusterError(message) from error
