"""The command line: the table of commands and the exit codes.

Command modules import the product inside their functions, so `--help` and `status` load neither
Numba nor PyArrow.
"""

import functools
import io
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from exactring.cli import (
    audit_commands,
    cluster_commands,
    data_commands,
    init_command,
    operator_commands,
    plan_command,
)
from exactring.cli.error_stream import ignore_log_write_errors
from exactring.cli.repeated_options import SingleValueCommand
from exactring.cli.standard_streams import discard_unwritable_output, replace_closed_streams
from exactring.cli.text_arguments import check_text_arguments
from exactring.errors import ExactringError
from exactring.object_store import parse_path

app = typer.Typer(
    name="exactring",
    add_completion=False,
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from exactring.system.version import VERSION

        print(f"exactring {VERSION}")
        raise typer.Exit


@app.callback()
def describe_program(
    _is_version_requested: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    """Data-parallel CPU training whose weights are bit-identical on any number of workers.

    Exit codes: 0 success; 1 unexpected failure; 2 bad usage, job or data; 3 overflow; 4 hash
    mismatch or failed verification; 5 saved data lacks a copy, such as its last backup; 6 a
    worker has stopped, but its disk is still needed.
    """


def _accept_object_paths(run_command: Callable[..., None]) -> Callable[..., None]:
    """Check the text arguments of run_command, and make each s3:// path an S3Path."""

    def convert_value(value: object) -> object:
        if isinstance(value, list):
            return list(map(convert_value, value))
        return parse_path(value) if isinstance(value, Path) else value

    @functools.wraps(run_command)
    def run_with_paths(**arguments: object) -> None:
        check_text_arguments(arguments)
        run_command(**{name: convert_value(value) for name, value in arguments.items()})

    return run_with_paths


for _module in (
    data_commands,
    init_command,
    plan_command,
    cluster_commands,
    operator_commands,
    audit_commands,
):
    for _name, _run_command in _module.COMMANDS.items():
        app.command(_name, cls=SingleValueCommand)(_accept_object_paths(_run_command))


def _run_application() -> None:
    try:
        app(prog_name="exactring")
    except SystemExit as request:
        if not request.code:  # another exit code has precedence over a failed write
            sys.stdout.flush()
        raise


def main() -> None:
    # No command uses BLAS, which would reserve a thread and buffers for each core of the host.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    replace_closed_streams()
    if isinstance(raw := getattr(sys.stdout, "buffer", None), io.RawIOBase):
        # Under PYTHONUNBUFFERED, a write to a full disk would be cut without an error.
        settings = sys.stdout.encoding, sys.stdout.errors
        sys.stdout = io.TextIOWrapper(io.BufferedWriter(raw), *settings, line_buffering=True)
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding != "utf-8":
        sys.stdout.reconfigure(errors="backslashreplace")  # as for sys.stderr
    ignore_log_write_errors()
    try:
        _run_application()
    except ExactringError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_code)
    except OSError as error:  # such as a full disk
        print(f"error: {error}", file=sys.stderr)
        sys.exit(ExactringError.exit_code)
    finally:
        discard_unwritable_output()
