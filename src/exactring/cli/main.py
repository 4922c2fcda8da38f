"""The command line: the table of commands and the exit codes.

Command modules import the product inside their functions, so `--help` and `status` load neither
Numba nor PyArrow.
"""

import sys
from typing import Annotated

import typer

from exactring.cli import (
    audit_commands,
    cluster_commands,
    data_commands,
    operator_commands,
    plan_command,
)
from exactring.errors import ExactringError

app = typer.Typer(
    name="exactring",
    add_completion=False,
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from exactring.version import read_version

        print(f"exactring {read_version()}")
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
    mismatch or failed verification.
    """


for _module in (data_commands, plan_command, cluster_commands, operator_commands, audit_commands):
    for _name, _run_command in _module.COMMANDS.items():
        app.command(_name)(_run_command)


def main() -> None:
    try:
        app(prog_name="exactring")
    except ExactringError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_code)
