"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated, Literal

from typer import Argument, Option

from exactring.cluster.launch.local_cluster import MAX_THREAD_COUNT, MAX_WORKER_COUNT
from exactring.errors import InputError

JobArgument = Annotated[Path, Argument(metavar="JOB", help="The job file.")]
RunArgument = Annotated[
    str,
    Argument(metavar="RUN", help="A run directory, a bundle, or comma-separated coordinator URLs."),
]
RunDirectoryOption = Annotated[
    Path, Option("--run-dir", metavar="DIR", help="Holds the run's state; created if absent.")
]
JsonOption = Annotated[bool, Option("--json", help="Print JSON alone on standard output.")]
SchedulerOption = Annotated[
    str | None, Option("--scheduler", metavar="ADDRESS", help="Run on this Dask cluster.")
]
CredentialsOption = Annotated[
    Path | None, Option("--credentials", metavar="DIR", help="The output of `credentials`.")
]
StepOption = Annotated[
    str | None,
    Option("--step", metavar="S|best", help="A retained checkpoint; by default the saved step."),
]
SigningKeyOption = Annotated[
    Path | None,
    Option("--signing-key", metavar="FILE", help="Sign with this Ed25519 private key, in PEM."),
]
WorkersOption = Annotated[
    int, Option("--workers", min=1, max=MAX_WORKER_COUNT, help="Number of worker processes.")
]
TargetWorkersOption = Annotated[
    int | None,
    Option(
        "--target-workers",
        metavar="N",
        min=1,
        help="The batch and the rates that reach equal quality soonest on N cores in all.",
    ),
]
ThreadsOption = Annotated[
    int, Option("--threads", min=1, max=MAX_THREAD_COUNT, help="Compute threads per worker.")
]
WorkerThreadsOption = Annotated[
    int | None,
    Option(
        "--threads",
        min=1,
        max=MAX_THREAD_COUNT,
        help="Compute threads per worker; by default the cores divided by --workers, and at most "
        "OMP_NUM_THREADS.",
    ),
]
HostThreadsOption = Annotated[
    int | None,
    Option(
        "--threads",
        min=1,
        max=MAX_THREAD_COUNT,
        help="Compute threads per worker; by default the workers share all cores, or fewer for a "
        "small job.",
    ),
]
UntilStepOption = Annotated[
    int | None, Option("--until-step", min=0, max=2**62, help="Save and stop after this step.")
]
DatasetOption = Annotated[
    Path | None, Option("--data", metavar="DATASET", help="Where the dataset is on this host.")
]


def parse_step(text: str | None) -> int | Literal["best"] | None:
    """Return the value of a StepOption."""
    if text is None:
        return None
    try:
        return "best" if text == "best" else int(text)
    except ValueError:
        raise InputError(f"--step {text!r} is neither a step number nor 'best'") from None
