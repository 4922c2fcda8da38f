"""The one check of a stored bundle: after an export, and in a repeated command."""

import time
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from exactring.audit.verify import Verification
from exactring.cluster.validation_log import list_due_steps
from exactring.datasets.lineage_revisions import find_removed_column
from exactring.datasets.output_directories import INNER_STAGING_NAME
from exactring.errors import IncompleteCopyError
from exactring.object_store import S3Path
from exactring.saved_state.bundle import EVENTS_NAME, MAX_EVENT_LOG_BYTES, Bundle
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.tree_sync import sync_tree

_OMISSION_EVENT = "archives_omitted"


@dataclass(frozen=True, kw_only=True)
class ExpectedBundle:
    """None stands for a value that the command does not know."""

    job_hash: str
    step: int
    signer: str | None
    package_hash: str | None = None
    chain_hash: str | None = None
    lineage: bytes | None = None
    excluded_values: bytes = b""  # the lineage must have them
    archive_steps: Collection[int] = ()
    best_step: int | None = None  # a bundle may name none, but no other
    requires_validation: bool = False


class _Omission(msgspec.Struct, frozen=True):
    time: float
    event: str
    steps: list[int]
    reason: str


def encode_omission(steps: list[int], reason: str) -> bytes:
    """Return the line of a bundle's event log that records the archives that it lacks."""
    return msgspec.json.encode(_Omission(time.time(), _OMISSION_EVENT, steps, reason)) + b"\n"


def find_bundle_problem(
    bundle: Bundle, verification: Verification, expected: ExpectedBundle
) -> str | None:
    """Return how bundle, for which check_bundle has returned verification, is not expected."""
    omitted_steps = omission.steps if (omission := _find_omission(bundle)) else []
    if verification.job_hash != expected.job_hash:
        return f"of another job, {verification.job_hash}"
    if verification.step != expected.step:
        return f"of step {verification.step}, instead of step {expected.step}"
    if expected.chain_hash not in (None, verification.chain_hash):
        return f"with another chain hash, {verification.chain_hash}"
    if expected.package_hash not in (None, package_hash := bundle.status.package_hash):
        return f"with another package hash, {package_hash}"
    if expected.lineage is not None and expected.lineage != bundle.read_lineage():
        return "with another lineage"
    values = expected.excluded_values
    if values and (column := find_removed_column(values, bundle.read_lineage())):
        return f"without some of the excluded values of {column}"
    if steps := sorted(
        {*expected.archive_steps} - {*verification.checkpoint_steps, *omitted_steps}
    ):
        return f"without the archives of steps {steps}"
    if verification.signer != expected.signer:
        return f"whose signer is {verification.signer or 'nobody'}, unlike --signing-key"
    return _find_validation_problem(bundle, expected)


def sync_bundle(bundle: Bundle) -> None:
    if not isinstance(bundle.directory, S3Path):
        with suppress(OSError):  # an export was killed before it removed the empty directory
            (bundle.directory / INNER_STAGING_NAME).rmdir()
        sync_tree(bundle.directory)


def confirm_bundle(bundle: Bundle) -> None:
    """Make a bundle that was found durable, and raise IncompleteCopyError as its export did."""
    sync_bundle(bundle)
    if omission := _find_omission(bundle):
        raise build_omission_error(bundle.directory, omission.steps, omission.reason)


def build_omission_error(directory: object, steps: list[int], reason: str) -> IncompleteCopyError:
    return IncompleteCopyError(
        f"{directory} is a valid bundle, but lacks {len(steps)} archives: {reason}. To add them, "
        "remove the bundle and repeat the command"
    )


def _find_validation_problem(bundle: Bundle, expected: ExpectedBundle) -> str | None:
    if expected.best_step is None and not expected.requires_validation:
        return None
    status = bundle.read_full_status()
    steps = list(status.pending_validation_steps)
    if status.validation_step is None:
        steps = sorted(list_due_steps(bundle.summary.total_steps, bundle.summary.checkpoints))
    if expected.requires_validation and steps:
        return f"without the validation results of steps {steps}"
    if (
        None not in (status.best_step, expected.best_step)
        and status.best_step != expected.best_step
    ):
        return f"whose best step is {status.best_step}, instead of {expected.best_step}"
    return None


def _find_omission(bundle: Bundle) -> _Omission | None:
    """It is the last line."""
    event_log = bundle.read_file(EVENTS_NAME, MAX_EVENT_LOG_BYTES)
    with suppress(*DECODE_ERRORS):
        line = event_log[event_log.rfind(b"\n", 0, -1) + 1 :]
        if (omission := msgspec.json.decode(line, type=_Omission)).event == _OMISSION_EVENT:
            return omission
    return None
