"""The checks that a joiner passes before any step waits for it."""

import contextlib
import os
import resource
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from exactring.cluster.protocol import Plan, Probation
from exactring.cluster.worker.engine import Engine, load_bitmaps
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.errors import ExactringError
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.kernels.backend import run_known_answer_test
from exactring.storage.commit_record import Retention
from exactring.system import failpoints
from exactring.system.background import start_daemon_call
from exactring.system.files import write_durably
from exactring.transport.endpoint import open_request_connection

_SAMPLED_RECORD_COUNT = 16
_STEP_MEMORY_BYTES = 128 << 20  # for a step's frames and buffers, and for thread stacks
_MAX_PEER_COUNT = 192
_SPARE_DESCRIPTOR_COUNT = 16  # for files, pollers and chunk requests
_MAX_PARALLEL_PROBES = 64


class ProbationError(Exception):
    """A check failed. The message names the check and the cause."""


def run_probation(
    resources: Resources,
    probation: Probation,
    peer_addresses: list[tuple[str, int]],
    retained_state: RetainedTrainingState,
    get_engine: Callable[[Plan, Layout], Engine],
) -> None:
    """Set up the memory and the engine for the job. Raises ProbationError."""
    job = probation.plan.job
    with _name_check("known-answer test"):
        failpoints.hit("probation.start")
        run_known_answer_test()
    with _name_check("file descriptors"):
        _check_descriptors(probation.member_count)
    with _name_check("memory"):
        layout = retained_state.reserve_chunks(probation.plan, probation.chunk_indices)
    state_bytes = STATE_BYTES_PER_VALUE * int(
        layout.chunk_value_counts[probation.chunk_indices].sum()
    )
    with _name_check("disk"), resources.watchdog.watch_operation():
        _check_disk(resources, state_bytes, probation.retention)
    with _name_check("data"):  # in the next block, a long download would count as a stalled disk
        load_bitmaps(resources, probation.plan)
    with _name_check("data"), resources.watchdog.watch_operation():
        source = get_engine(probation.plan, layout).source
        if source and not isinstance(source, PagePrefetcher):
            last_index = job.data.record_count - 1
            count = _SAMPLED_RECORD_COUNT
            source.read_batch(np.array([last_index * i // (count - 1) for i in range(count)]))
    if isinstance(source, PagePrefetcher):
        with _name_check("data"), resources.watchdog.declare_wait("pages"):
            source.open_cache(peer_addresses, resources.tls)
        addresses = probation.member_addresses
        start_daemon_call(partial(source.open_connections, addresses, resources.tls), "pages")
    with _name_check("memory"):
        np.empty(state_bytes + _STEP_MEMORY_BYTES, np.uint8)  # a save copies the state


def probe_addresses(
    resources: Resources, addresses: list[tuple[str, int]], timeout_s: float
) -> list[tuple[tuple[str, int], str]]:
    """Connect to the workers at addresses, and return the error of each that fails."""

    def probe_address(address: tuple[str, int]) -> str | None:
        try:
            open_request_connection(*address, resources.tls, timeout_s).close()
        except OSError as error:
            return repr(error)
        return None

    with ThreadPoolExecutor(_MAX_PARALLEL_PROBES, "probe") as executor:
        errors = list(executor.map(probe_address, addresses))
    return [(address, error) for address, error in zip(addresses, errors, strict=True) if error]


@contextlib.contextmanager
def _name_check(name: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        # Creating the engine allocates too.
        name = "memory" if isinstance(error, MemoryError) else name
        cause = str(error) if isinstance(error, ExactringError | MemoryError) else repr(error)
        raise ProbationError(f"{name}: {cause}") from error


def _check_descriptors(member_count: int) -> None:
    """Require as many free descriptors as the links among member_count workers can need.

    Opening them would make another thread's disk operation fail, and the disk would be blamed.
    """
    needed_count = 2 * min(member_count, _MAX_PEER_COUNT) + _SPARE_DESCRIPTOR_COUNT
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    free_count = limit - len(os.listdir("/proc/self/fd"))
    if free_count < needed_count:
        raise ExactringError(
            f"{free_count} are free under `ulimit -n {limit}`, and the links need {needed_count}"
        )


def _check_disk(resources: Resources, byte_count: int, retention: Retention | None) -> None:
    """Write a file durably, and require room for a save of byte_count bytes."""
    directory = resources.settings.data_directory
    path = directory / f"probation-{resources.settings.worker_index}"
    write_durably(path, b"probation")
    path.unlink()
    free_byte_count = shutil.disk_usage(directory).free
    if retention and free_byte_count < byte_count:  # its generation first deletes the other saves
        free_byte_count += sum(
            resources.history.checkpoints.count_step_bytes(retention.steps).values()
        )
    if free_byte_count < byte_count:
        raise ExactringError(
            f"{directory} has {free_byte_count} free bytes, and a save needs {byte_count}"
        )
