"""Errors that a user can act on, each with the exit code of the command line."""


class ExactringError(Exception):
    """A failure whose message is complete without a traceback."""

    exit_code = 1


class InputError(ExactringError):
    """Bad usage, job or data."""

    exit_code = 2


class OverflowRefusal(ExactringError):
    """A value would leave its integer format, so the job refuses to go on."""

    exit_code = 3


class MismatchError(ExactringError):
    """A hash differs from the recorded one."""

    exit_code = 4


class IncompleteCopyError(ExactringError):
    """Saved data lacks a copy that had to exist before the exit, such as its last backup."""

    exit_code = 5


class IncompleteHandoverError(ExactringError):
    """A machine has stopped cleanly, but no others have taken its data and its vote."""

    exit_code = 6


def build_error(exit_code: int, message: str) -> ExactringError:
    """Rebuild an error that another process reported by exit_code and message."""
    for error_type in (InputError, OverflowRefusal, MismatchError):
        if error_type.exit_code == exit_code:
            return error_type(message)
    return ExactringError(message)


class CorruptionError(Exception):
    """A check of this process's own memory or arithmetic has failed; see integrity.md."""
