"""The commands that inspect or control a run, and those that set a machine up."""

import itertools
import sys
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from exactring.cli.options import CredentialsOption, JsonOption, RunArgument
from exactring.cli.output import print_final_status, print_result
from exactring.errors import ExactringError, InputError
from exactring.object_store import parse_path


def run_status(
    run: RunArgument, credentials: CredentialsOption = None, as_json: JsonOption = False
) -> None:
    """Print the state, the saved step and its hashes."""
    from exactring.cluster.run_reader import is_url, open_run
    from exactring.saved_state.bundle import Bundle, is_bundle

    if not is_url(run) and is_bundle(parse_path(run)):
        print_result(Bundle(parse_path(run)).read_full_status(), as_json)
    else:
        print_result(open_run(run, credentials).read_status(), as_json)


def run_ledger(
    run: RunArgument,
    from_step: Annotated[int, Option(min=0, max=2**62, help="The first step to print.")] = 0,
    until_step: Annotated[
        int | None,
        Option(min=0, max=2**62, help="The last step to print; by default the saved step."),
    ] = None,
    credentials: CredentialsOption = None,
    _as_json: Annotated[bool, Option("--json", help="The output is always JSON Lines.")] = False,
) -> None:
    """Print the published entries as JSON Lines."""
    from exactring.cluster.run_reader import is_url, open_run
    from exactring.saved_state.bundle import Bundle, is_bundle
    from exactring.storage.ledger.entry import encode_entries

    stop_step = None if until_step is None else until_step + 1
    if not is_url(run) and is_bundle(parse_path(run)):
        entries = Bundle(parse_path(run)).read_entries()
        content = encode_entries(itertools.islice(entries, from_step, stop_step))
    elif until_step is None:
        content = open_run(run, credentials).read_ledger(from_step)
    else:
        history = open_run(run, credentials).read_history(until_step)
        content = encode_entries(history.entries[from_step:stop_step])
    sys.stdout.buffer.write(content)
    sys.stdout.buffer.flush()


def run_stop(
    run: RunArgument,
    timeout_s: Annotated[
        float, Option("--timeout", min=0, help="Seconds to wait for the last save.")
    ] = 600.0,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Save and stop. Starting `train` or a coordinator again resumes."""
    from exactring.cluster.run_reader import open_run

    print_final_status(open_run(run, credentials).stop_job(timeout_s), as_json)


def run_retire(
    run: RunArgument,
    machines: Annotated[list[str], Argument(metavar="MACHINE...", help="Machine names.")],
    credentials: CredentialsOption = None,
    accept_unknown_saves: Annotated[
        bool,
        Option(
            "--accept-unknown-saves",
            help="Go on although only these machines may know the last saves.",
        ),
    ] = False,
) -> None:
    """Declare machines permanently lost, so that the run no longer waits for them."""
    from exactring.cluster.run_reader import find_client, open_run

    client = find_client(open_run(run, credentials))
    if client is None:
        raise InputError(f"no coordinator serves {run}; start it, then retire the machines")
    client.retire_machines(machines, accept_unknown_saves)
    print(f"Retired {', '.join(machines)}.")


def run_credentials(
    output_directory: Annotated[Path, Option("--output", metavar="DIR", help="Where to write.")],
    hosts: Annotated[
        list[str] | None,
        Option("--host", help="A name or address to add to the certificate, for etcd; repeatable."),
    ] = None,
    adds_read_only: Annotated[
        bool,
        Option("--add-read-only", help="Add the read-only certificate to existing credentials."),
    ] = False,
) -> None:
    """Create a cluster's TLS credentials."""
    from exactring.cluster.network.certificates import add_read_only_certificate, create_credentials

    if adds_read_only:
        if hosts:
            raise InputError(f"--host {hosts[0]} does not apply to --add-read-only")
        add_read_only_certificate(output_directory)
        print(f"Extended {output_directory}. Copy it to every coordinator, and restart them.")
        return
    create_credentials(output_directory, hosts or ())
    print(
        f"The credentials are in {output_directory}. Copy it to every machine, and keep it secret."
    )


def run_compile() -> None:
    """Compile all kernels now, instead of at their first use."""
    from exactring.cluster.launch.kernel_cache import WORKER_MODULE, fill_kernel_cache

    module_names = [WORKER_MODULE, "exactring.api", "exactring.tuning.search"]
    if not fill_kernel_cache(module_names, trusts_markers=False):
        raise ExactringError(
            "the cache is incomplete: it is full or read-only, or a compiler failed"
        )


COMMANDS = {
    "status": run_status,
    "ledger": run_ledger,
    "stop": run_stop,
    "retire": run_retire,
    "credentials": run_credentials,
    "compile": run_compile,
}
