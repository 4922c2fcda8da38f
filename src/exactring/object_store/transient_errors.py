"""Which failures of a disk, a mount or an object store may end without a change of the input."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager

from exactring.errors import ExactringError, InputError
from exactring.object_store import StoreUnavailableError

# These show a wrong path or a missing permission. Any other error number is an outage.
_PERMANENT_ERRNOS = (
    *(errno.EACCES, errno.EPERM, errno.EROFS),
    *(errno.ENOENT, errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENAMETOOLONG, errno.ELOOP),
)


def is_transient_error(error: BaseException) -> bool:
    """Return whether error, or the error that it was raised from, says nothing about the data."""
    if isinstance(error, StoreUnavailableError | TimeoutError):
        return True
    if isinstance(error, OSError):
        return error.errno not in (None, *_PERMANENT_ERRNOS)
    return error.__cause__ is not None and is_transient_error(error.__cause__)


def is_failed_read(error: BaseException) -> bool:
    """Return whether a system call or request has failed. Arrow's corrupt data has no errno."""
    if isinstance(error, StoreUnavailableError) or getattr(error, "errno", None) is not None:
        return True
    return error.__cause__ is not None and is_failed_read(error.__cause__)


@contextmanager
def suppress_content_errors(subject: str, *error_types: type[Exception]) -> Iterator[None]:
    """For a check whose file is read again later: only invalid content would show there too."""
    try:
        yield
    except error_types as error:
        if is_failed_read(error):
            if isinstance(error, ExactringError):
                raise
            raise InputError(f"cannot read {subject}: {error}") from error


@contextmanager
def reclassify_disk_faults() -> Iterator[None]:
    """A failed, full or read-only disk is no usage error, so that systemd restarts the service."""
    try:
        yield
    except InputError as error:
        if is_transient_error(error) or getattr(error.__cause__, "errno", None) == errno.EROFS:
            raise ExactringError(str(error)) from error
        raise
