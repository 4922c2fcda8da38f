"""The command that writes a job file for a dataset."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from exactring.cli import options
from exactring.cli.output import print_result
from exactring.system.imports import shorten_imports

if TYPE_CHECKING:
    from exactring.tuning.trials import Score


def run_init(
    dataset: Annotated[Path, Argument(metavar="DATASET", help="The output of `prepare`.")],
    output_path: Annotated[Path, Option("--output", help="The job file to create.")],
    trial_count: Annotated[
        int | None,
        Option(
            "--trials",
            min=0,
            help="The most settings to try; by default 20 to 30, and 0 from 500,000 records "
            "with at most 100 columns.",
        ),
    ] = None,
    warm_start: Annotated[
        Path | None,
        Option("--warm-start", metavar="BUNDLE", help="Continue this model, with its settings."),
    ] = None,
    target_worker_count: options.TargetWorkersOption = None,
    increasing: Annotated[
        list[str] | None,
        Option("--increasing", metavar="COLUMN", help="Risk never falls as it rises; repeatable."),
    ] = None,
    decreasing: Annotated[
        list[str] | None,
        Option("--decreasing", metavar="COLUMN", help="Risk never rises as it rises; repeatable."),
    ] = None,
    monotonic_targets: Annotated[
        list[str] | None,
        Option(
            "--monotonic-target",
            metavar="NAME",
            help="A label or event that is the risk; by default all labels and the first event.",
        ),
    ] = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write a job file with every setting, chosen for the dataset."""
    settings = target_worker_count or 1, increasing or (), decreasing or (), monotonic_targets or ()
    if warm_start is not None:
        with shorten_imports():
            from exactring.tuning.next_job import write_next_job_file

        result = write_next_job_file(dataset, warm_start, output_path, trial_count, *settings)
        print_result(result, as_json)
        return
    with shorten_imports():
        from exactring.tuning.job_writer import write_job_file

    def report_trial(number: int, score: "Score") -> None:
        print(
            f"trial {number}: log loss {score.log_loss:.5f}, AUC {score.auc:.4f}", file=sys.stderr
        )

    print_result(
        write_job_file(dataset, output_path, trial_count, report_trial, *settings), as_json
    )


COMMANDS = {"init": run_init}
