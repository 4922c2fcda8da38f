"""Loading a job file twice, because no stored hash can show a bit that flips during one load."""

import logging
import threading
from collections.abc import Callable, Container, Iterator
from contextlib import ExitStack, contextmanager
from typing import TypeVarTuple

from exactring.errors import ExactringError
from exactring.job.hashes import hash_job
from exactring.job.spec import Job

MAX_LOAD_COUNT = 4  # a wrong second load differs from both the first and the third
Rest = TypeVarTuple("Rest")


def load_confirmed_job(
    load_job: Callable[[], tuple[Job, *Rest]], known_hashes: Container[str]
) -> tuple[str, tuple[Job, *Rest]]:
    """Return the job hash and the result of a load whose hash is known, or equals the last one."""
    job_hash = hash_job((result := load_job())[0])
    if job_hash in known_hashes:
        return job_hash, result
    for _ in range(1, MAX_LOAD_COUNT):
        del result  # its exclusions may be large
        with _suppress_own_logs():
            previous_hash, job_hash = job_hash, hash_job((result := load_job())[0])
        if job_hash == previous_hash:
            return job_hash, result
    raise ExactringError(
        f"each of {MAX_LOAD_COUNT} loads of the job gave another job hash than the one before: "
        "its files keep changing, or this machine's memory is faulty"
    )


@contextmanager
def _suppress_own_logs() -> Iterator[None]:
    """Drop this thread's records, which repeat those of the first load."""
    thread_id = threading.get_ident()

    def is_foreign(_: logging.LogRecord) -> bool:
        return threading.get_ident() != thread_id

    with ExitStack() as stack:
        for name, logger in logging.root.manager.loggerDict.copy().items():
            if name.startswith("exactring") and isinstance(logger, logging.Logger):
                logger.addFilter(is_foreign)
                stack.callback(logger.removeFilter, is_foreign)
        yield
