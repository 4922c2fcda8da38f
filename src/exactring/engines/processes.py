"""Child processes for the tasks of a large local input (journal/prepare-speed.md).

multiprocessing would either fork a process with threads, or import the caller's main module.
"""

import importlib
import itertools
import os
import pickle
import queue
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any

from exactring.engines.shared_files import WorkerFiles, worker_files
from exactring.errors import ExactringError
from exactring.system.allocator import retain_task_memory
from exactring.system.imports import shorten_imports

_PROGRAM = (
    "import sys; descriptor, module, *sys.path[:] = sys.argv[1:];"
    f"from {__name__} import serve_calls; serve_calls(int(descriptor), module)"
)


class ClusterError(ExactringError):
    """The workers have failed. That says nothing about the input, so the command can resume."""


class _Child:
    def __init__(self, module_name: str) -> None:
        self.connection, other_end = Pipe()
        self.shared_content: bytes | None = None  # the last that it has received
        with other_end:
            self.process = subprocess.Popen(
                [
                    sys.executable,
                    "-P",
                    "-c",
                    _PROGRAM,
                    str(other_end.fileno()),
                    module_name,
                    *sys.path,
                ],
                stdin=subprocess.DEVNULL,
                pass_fds=[other_end.fileno()],
                process_group=0,  # only the parent handles Ctrl-C
            )

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.connection.close()


class ProcessPool:
    """Its processes import module_name at once, and end with close or with this process.

    They share the results of load_on_machine through cache_directory.
    """

    def __init__(self, process_count: int, module_name: str, cache_directory: Path) -> None:
        self._module_name, self._files = module_name, WorkerFiles(cache_directory, {})
        self._idle = [_Child(module_name) for _ in range(process_count)]
        self._lock = threading.Lock()

    def close(self) -> None:
        """No call may be running."""
        for child in self._idle:
            child.close()

    def bind_call(
        self, function: Callable[..., Any], shared: dict[int, Any]
    ) -> tuple[Callable[..., Any], Callable[[], None]]:
        """Return a thread-safe proxy of function, and a function that cancels its calls.

        shared has by position the arguments that are the same in all calls.
        """
        content = pickle.dumps((self._files, function, shared), pickle.HIGHEST_PROTOCOL)
        busy, is_cancelled = set[_Child](), threading.Event()

        def run_call(*arguments: Any) -> Any:
            own = {index: item for index, item in enumerate(arguments) if index not in shared}
            with self._lock:
                if is_cancelled.is_set():
                    return None
                busy.add(child := self._idle.pop() if self._idle else _Child(self._module_name))
            try:
                result, errors = _request_call(child, content, own)
            finally:
                with self._lock:
                    busy.remove(child)
                    if is_cancelled.is_set() or child.process.poll() is not None:
                        child.close()
                    else:
                        self._idle.append(child)
            for error, cause in itertools.pairwise(errors):
                error.__cause__ = cause
            if errors:
                raise errors[0]
            return result

        def cancel_calls() -> None:
            with self._lock:
                is_cancelled.set()
                for child in busy:
                    child.process.kill()

        return run_call, cancel_calls


def _request_call(
    child: _Child, shared_content: bytes, arguments: dict[int, Any]
) -> tuple[Any, Sequence[BaseException]]:
    try:
        child.connection.send(
            (None if child.shared_content is shared_content else shared_content, arguments)
        )
        child.shared_content = shared_content
        result, errors = child.connection.recv()
    except (EOFError, OSError) as error:
        raise ClusterError(
            f"a worker process ended with code {child.process.wait()}; if the host lacks memory, "
            "pass a lower --workers"
        ) from error
    return result, errors


def serve_calls(descriptor: int, module_name: str) -> None:
    """The main function of a child."""
    connection, requests = Connection(descriptor), queue.SimpleQueue[bytes]()

    def receive_requests() -> None:
        with suppress(EOFError, OSError):
            while True:
                requests.put(connection.recv_bytes())
        os._exit(0)  # a task must not outlive the lock on its directory

    retain_task_memory()
    threading.Thread(target=receive_requests, daemon=True).start()
    with shorten_imports():
        importlib.import_module(module_name)
    while True:
        try:
            shared_content, own = pickle.loads(requests.get())
            if shared_content is not None:
                files, function, shared = pickle.loads(shared_content)
                worker_files.set(files)
            arguments = shared | own
            response = pickle.dumps((function(*map(arguments.get, range(len(arguments)))), []))
        except Exception as error:
            response = pickle.dumps((None, _list_causes(error)))
        connection.send_bytes(response)


def _list_causes(error: BaseException) -> list[BaseException]:
    """A pickle has neither the cause nor the traceback of an exception."""
    if not isinstance(error, ExactringError | OSError):
        error.add_note("".join(traceback.format_tb(error.__traceback__)))
    return [error, *(_list_causes(error.__cause__) if error.__cause__ else ())]
