"""The options of the commands that start a coordinator."""

import re
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Literal

from typer import Option

from exactring.cluster.launch.local_cluster import MAX_WORKER_COUNT, MIN_MACHINE_COUNT
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S, RunOptions
from exactring.errors import InputError
from exactring.step.collective.plan import CheckMode, Collective

MachinesOption = Annotated[
    int | None,
    Option(
        "--machines",
        min=MIN_MACHINE_COUNT,
        max=MAX_WORKER_COUNT,
        help="Number of data directories; by default min(3, workers), and at least 2.",
    ),
]
MinWorkersOption = Annotated[
    int, Option("--min-workers", help="Pause while fewer workers are available.")
]
ReplicasOption = Annotated[
    str, Option("--replicas", metavar="N|all", help="Machines that hold each chunk; at least 2.")
]
SpareCopiesOption = Annotated[
    int | None,
    Option(
        "--spare-copies",
        help="Further machines that store a recent checkpoint and the archives, from 6 machines "
        "on; by default 1 to 3, and 0 for none.",
    ),
]
FailureTimeoutOption = Annotated[
    float | None,
    Option(
        "--failure-timeout",
        help="Seconds of silence after which a peer has failed; by default 5, and "
        "more for a `train` with over 16 threads a core.",
    ),
]
SaveIntervalOption = Annotated[
    float | None,
    Option("--save-interval", help="Seconds between saves; by default as often as is cheap."),
]
ArchiveIntervalOption = Annotated[
    int | None,
    Option("--archive-interval", help="Steps between checkpoints that are never deleted."),
]
BackupOption = Annotated[
    Path | None,
    Option(
        "--backup",
        metavar="PATH",
        parser=Path,  # the default one calls stat, which blocks on a hung mount
        help="Keep a recent saved step in this directory or at s3://, which all machines reach.",
    ),
]
BackupIntervalOption = Annotated[
    float, Option("--backup-interval", metavar="SECONDS", help="Seconds between backups.")
]
RecomputeFractionOption = Annotated[
    float | None,
    Option(
        "--recompute-fraction",
        help="The share of the steps in which a second machine recomputes all rows, not a few. "
        "By default 1, and 0 in a replay, which recomputes only a step that differs.",
    ),
]
CheckModeOption = Annotated[
    CheckMode,
    Option(
        "--check-mode",
        help="Whether a second machine recomputes a slice while its sums travel, or pairs of "
        "machines run one slice and each send half of its sums. The hashes are the same.",
    ),
]
ValidateOption = Annotated[
    list[Path] | None,
    Option(
        "--validate",
        metavar="INPUT",
        parser=Path,  # see BackupOption
        help="Evaluate up to 16 steps on these rows, and keep them for --step best; repeatable.",
    ),
]
ParallelIntervalsOption = Annotated[
    int | None,
    Option(
        "--parallel-intervals",
        metavar="N",
        min=1,
        max=MAX_WORKER_COUNT,
        help="How many intervals between a bundle's checkpoints are replayed at once; 1 is one "
        "replay from start to end. By default the fastest number that fits in memory.",
    ),
]
CollectiveOption = Annotated[
    Collective | None,
    Option(
        "--collective",
        help="How sums travel: on striped rings (the default), directly inside groups of "
        "machines, or on one ring over all workers, which is a slower baseline.",
    ),
]
FlatRingOption = Annotated[bool, Option("--flat-ring", help="The same as --collective flat-ring.")]
ExitWhenDoneOption = Annotated[
    bool, Option("--exit-when-done", help="Exit when the job ends, instead of serving its results.")
]
AdvertiseOption = Annotated[
    str | None,
    Option("--advertise", metavar="HOST", help="The name or address under which peers connect."),
]


def choose_collective(collective: Collective | None, is_flat_ring: bool) -> Collective:
    if is_flat_ring and collective not in (None, "flat-ring"):
        raise InputError(f"--flat-ring contradicts --collective {collective}")
    return "flat-ring" if is_flat_ring else collective or RunOptions.collective


def parse_failure_timeout(timeout_s: float | None) -> float:
    return DEFAULT_FAILURE_TIMEOUT_S if timeout_s is None else timeout_s


def parse_replicas(text: str) -> int | Literal["all"]:
    try:
        return "all" if text == "all" else int(text)
    except ValueError:
        raise InputError(f"replicas = {text!r} must be an integer or 'all'") from None


def parse_size(text: str) -> int:
    """Return the bytes of a size such as 500, 1.5GB or 2GiB."""
    match = re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) ?(?:([KMGT])(i?))?B?", text, re.IGNORECASE)
    if match is None:
        raise InputError(f"size {text!r} must be a count of bytes, or have a unit like GB or GiB")
    number, prefix, binary_marker = match.groups()
    exponent = " KMGT".index(prefix.upper()) if prefix else 0
    return int(Decimal(number) * (1024 if binary_marker else 1000) ** exponent)
