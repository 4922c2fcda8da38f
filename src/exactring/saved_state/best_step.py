"""The step that `--step best` selects."""

import logging
import time

from exactring.cluster.client import RETRY_INTERVAL_S, CoordinatorClient, UnavailableError
from exactring.cluster.status import FINAL_STATES, Status
from exactring.errors import InputError
from exactring.saved_state.chunk_reader import RECOVERY_TIMEOUT_S

_logger = logging.getLogger(__name__)


def wait_for_validation(client: CoordinatorClient) -> Status:
    """Return the status once each step that is saved now is validated or has no retry left."""
    awaited_steps: set[int] | None = None
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while True:
        status = client.read_status()
        if status.saved_step is not None:
            if awaited_steps is None:
                awaited_steps = set(status.pending_validation_steps)
            if status.state in FINAL_STATES or awaited_steps.isdisjoint(
                status.pending_validation_steps
            ):
                return status
            # A finished job ends its attempts itself, after it has recomputed lost archives.
            if status.validation_error is None or status.saved_step == status.total_steps:
                deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        if time.monotonic() > deadline_s:
            cause = status.validation_error or status.reason or status.state
            raise UnavailableError(f"the run's validation makes no progress: {cause}")
        time.sleep(RETRY_INTERVAL_S)


def get_best_step(status: Status) -> int:
    """A run that was continued without --validate has the best step of its validated part."""
    steps, has_ended = list(status.pending_validation_steps), status.state in FINAL_STATES
    has_gap = any(step < (status.validation_step or 0) for step in steps)
    if steps and has_ended and (has_gap or status.validation_error):
        raise InputError(
            f"--step best is unknown, because steps {steps} are not validated "
            f"({status.validation_error or 'interrupted'}); start the job again with --validate"
        )
    if status.best_step is None:
        raise InputError("--step best needs a run with --validate, and a validated step")
    if has_ended and (steps or status.saved_step != status.total_steps):
        _logger.warning("--step best is the best up to step %s only", status.validation_step)
    if status.skipped_validation_steps:
        _logger.warning(
            "--step best leaves out steps %s, which were trained without --validate; "
            "`coordinator BUNDLE --validate` evaluates them too",
            list(status.skipped_validation_steps),
        )
    return status.best_step
