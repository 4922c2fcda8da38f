"""The commands that read a saved run: export, verify, replay, evaluate, predict and others."""

import sys
from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from exactring.cli import options, run_options
from exactring.cli.data_commands import (
    AllowUnknownOption,
    ColumnNamesOption,
    DecimalMarkOption,
    EncodingOption,
    ExcludeFileOption,
    ExcludeRangeOption,
    ExcludeRowsOption,
    ExcludeValueOption,
    FooterRowsOption,
    HeaderRowsOption,
    MissingValueOption,
    SeparatorOption,
    SnapshotOption,
    build_dialect,
    parse_filters,
    parse_row_range,
)
from exactring.cli.metric_tables import print_metrics
from exactring.cli.output import print_json, print_result
from exactring.errors import ExactringError, MismatchError
from exactring.system.imports import shorten_imports

if TYPE_CHECKING:
    from exactring.replay.result import ReplayResult

BundleArgument = Annotated[Path, Argument(metavar="BUNDLE", help="The output of `export`.")]
InputsArgument = Annotated[
    list[Path], Argument(metavar="FILE_OR_DIR...", help="Files or tables, as for `prepare`.")
]
PublicKeysOption = Annotated[
    list[Path] | None,
    Option("--public-key", metavar="FILE", help="A trusted signer's key, in PEM; repeatable."),
]
ScoringThreadsOption = Annotated[
    int | None,
    Option(
        "--threads",
        min=1,
        max=options.MAX_THREAD_COUNT,
        help="By default all cores, or 1 for each task of --scheduler.",
    ),
]


def run_export(
    run: options.RunArgument,
    output_directory: Annotated[
        Path, Option("--output", metavar="BUNDLE", help="An absent or empty directory.")
    ],
    step: options.StepOption = None,
    signing_key_path: options.SigningKeyOption = None,
    credentials: options.CredentialsOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write the audit bundle of the saved step, also while training goes on."""
    with shorten_imports():
        from exactring.audit.export import export_bundle

    verification = export_bundle(
        run, output_directory, credentials, signing_key_path, options.parse_step(step)
    )
    print_result(verification, as_json)


def run_verify(
    bundle: BundleArgument,
    expected_hashes: Annotated[
        list[str] | None,
        Option(
            "--expect",
            metavar="HASH",
            help="A trusted weights, chain, job, package or bundle hash; repeatable.",
        ),
    ] = None,
    public_key_paths: PublicKeysOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Check a bundle's hash chain and every file offline. It recomputes no step."""
    with shorten_imports():
        from exactring.audit.verify import UNCOVERED_CONTENT_NOTE, normalize_hashes, verify_bundle
        from exactring.saved_state.signatures import describe_signer, load_fingerprints

    signers = load_fingerprints(public_key_paths or ())
    hashes = normalize_hashes(expected_hashes)
    verification = verify_bundle(bundle, hashes, signers)
    print_result(verification, as_json)
    if not as_json:
        print("verified: every file is intact and matches the ledger; no step was recomputed")
        if verification.monotonic:
            print("proved from the weights: each monotonic constraint holds for every input")
        print(f"The bundle is {describe_signer(verification.signer, signers)}.")
        if not signers and hashes and hashes <= {verification.job_hash, verification.package_hash}:
            print(
                "The weights and steps are NOT verified against a trusted hash: the job and "
                "package hashes cover neither. Also pass the chain hash to --expect."
            )
        if not signers and verification.bundle_hash not in hashes:
            print(UNCOVERED_CONTENT_NOTE)
            if verification.package_hash and verification.package_hash not in hashes:
                print("How input files are read is NOT verified: also pass the package hash.")
            if verification.job_hash not in hashes:
                _print_unchained_exclusions(bundle, verification.step)


def _print_unchained_exclusions(bundle: Path, step: int) -> None:
    from exactring.saved_state.bundle import Bundle

    job = Bundle(bundle).job
    if step < job.steps:
        print(f"Exclusions after step {step} are NOT verified either.")
    elif from_steps := [item.from_step for item in job.exclusions if item.from_step > step]:
        print(
            f"The exclusion with from_step = {min(from_steps)} applies to no step of this job, "
            "and is NOT verified either."
        )


def run_rebuild(
    bundle: BundleArgument,
    inputs: Annotated[
        list[Path], Argument(metavar="FILE_OR_DIR...", help="The source files or tables.")
    ],
    output_directory: Annotated[
        Path, Option("--output", metavar="DATASET", help="The directory to create.")
    ],
    worker_count: Annotated[
        int | None, Option("--workers", metavar="N", help="Threads; default: up to 16.")
    ] = None,
    snapshot: SnapshotOption = None,
    scheduler: options.SchedulerOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Prepare a bundle's dataset again from its source files, with the recorded options."""
    from exactring.audit.rebuild import rebuild_dataset
    from exactring.engines.phases import record_phases

    with record_phases() as phases:
        result = rebuild_dataset(
            bundle, inputs, output_directory, worker_count, snapshot=snapshot, scheduler=scheduler
        )
    summary = {
        "record_count": result.manifest.record_count,
        "dataset_hash": result.dataset_hash,
        "unmatched_sources": result.unmatched_sources,
    }
    for warning in result.warnings:
        print(f"warning: {warning}", file=sys.stderr)
    details = {"warnings": result.warnings, "phases": phases}
    print_result(summary | details if as_json else summary, as_json)


def run_replay(
    bundle: BundleArgument,
    run_directory: options.RunDirectoryOption,
    dataset: options.DatasetOption = None,
    worker_count: options.WorkersOption = 1,
    thread_count: options.HostThreadsOption = None,
    from_step: Annotated[
        int, Option("--from-step", min=0, help="Start from this checkpoint of the bundle.")
    ] = 0,
    until_step: options.UntilStepOption = None,
    parallel_interval_count: run_options.ParallelIntervalsOption = None,
    recompute_fraction: run_options.RecomputeFractionOption = None,
    signing_key_path: options.SigningKeyOption = None,
    credentials: options.CredentialsOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Recompute a bundle's steps and compare each with its ledger. Run it again to resume."""
    from exactring.audit.replay import replay_bundle
    from exactring.cli.progress import run_with_progress

    result = replay_bundle(
        bundle,
        run_directory,
        dataset=dataset,
        from_step=from_step,
        until_step=until_step,
        parallel_interval_count=parallel_interval_count,
        recompute_fraction=recompute_fraction,
        worker_count=worker_count,
        thread_count=thread_count,
        credentials=credentials,
        signing_key_path=signing_key_path,
        run_cluster=run_with_progress,
    )
    print_replay_result(result, as_json)


def print_replay_result(result: "ReplayResult", as_json: bool) -> None:
    """Print result, then raise unless every requested step was recomputed and matched."""
    names = "verdict", "message", "saved_step", "weights_hash", "chain_hash"
    print_result(result if as_json else {name: getattr(result, name) for name in names}, as_json)
    if result.verdict == "mismatch":
        raise MismatchError(result.message)
    if result.verdict == "interrupted":
        raise ExactringError(f"the replay was interrupted: {result.message}")


def run_evaluate(
    run: options.RunArgument,
    inputs: InputsArgument,
    is_weighted: Annotated[
        bool,
        Option("--weighted", help="Weight rows by the column of `prepare --weight`, not equally."),
    ] = False,
    segment_columns: Annotated[
        list[str] | None,
        Option("--by", metavar="COLUMN", help="Also for each value of this column; repeatable."),
    ] = None,
    against: Annotated[
        str | None,
        Option("--against", metavar="RUN", help="Also the differences from this run's model."),
    ] = None,
    against_columns: Annotated[
        list[str] | None,
        Option(
            "--against-column",
            metavar="[TARGET=]COLUMN",
            help="The same for probabilities in the input; repeatable for several targets.",
        ),
    ] = None,
    conditions: Annotated[
        list[str] | None,
        Option(
            "--require",
            metavar="CONDITION",
            help="Exit with 4 unless, say, 'auc>=0.8'; repeatable.",
        ),
    ] = None,
    exclude_rows: ExcludeRowsOption = None,
    exclude_value: ExcludeValueOption = None,
    exclude_file: ExcludeFileOption = None,
    exclude_range: ExcludeRangeOption = None,
    step: options.StepOption = None,
    thread_count: ScoringThreadsOption = None,
    separator: SeparatorOption = None,
    decimal_mark: DecimalMarkOption = None,
    header_rows: HeaderRowsOption = 1,
    footer_rows: FooterRowsOption = None,
    encoding: EncodingOption = "utf-8",
    column_names: ColumnNamesOption = None,
    snapshot: SnapshotOption = None,
    allow_unknown: AllowUnknownOption = None,
    missing_value: MissingValueOption = None,
    scheduler: options.SchedulerOption = None,
    credentials: options.CredentialsOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Print AUC, log loss, Brier score and KS statistic of the saved model on labelled rows."""
    from exactring.ingest.sources.listing import select_snapshot
    from exactring.scoring.loaded_model import open_model
    from exactring.scoring.prediction import evaluate_model
    from exactring.scoring.requirements import (
        assign_targets,
        check_requirements,
        parse_requirements,
    )

    requirements = parse_requirements(conditions or (), (against, against_columns) != (None, None))
    filters = list(parse_filters(exclude_value, exclude_file, exclude_range, removes_quotes=True))
    dialect = build_dialect(
        separator, decimal_mark, header_rows, encoding, column_names, footer_rows
    )
    with (
        open_model(run, credentials, options.parse_step(step), thread_count, scheduler) as model,
        nullcontext()
        if against is None
        else open_model(against, credentials, None, thread_count, scheduler) as other,
    ):
        requirements = assign_targets(requirements, model, other, against_columns)
        metrics, _ = evaluate_model(
            model,
            select_snapshot(inputs, snapshot),
            dialect=dialect,
            allow_unknown=allow_unknown or (),
            missing_values=missing_value or (),
            weighted=is_weighted,
            by=segment_columns,
            against=other,
            against_column=against_columns,
            excluded_filters=filters,
            excluded_rows=[parse_row_range(text) for text in exclude_rows or ()],
            scheduler=scheduler,
        )
    (print_json if as_json else print_metrics)(metrics)
    check_requirements(requirements, metrics)


def run_predict(
    run: options.RunArgument,
    inputs: InputsArgument,
    output_path: Annotated[Path, Option("--output", metavar="FILE", help=".parquet or .csv")],
    key_names: Annotated[
        list[str] | None,
        Option("--key", metavar="COLUMN", help="Copy this column to the output; repeatable."),
    ] = None,
    reason_count: Annotated[
        int,
        Option("--reasons", metavar="K", min=0, help="Name the K columns that raise risk most."),
    ] = 0,
    step: options.StepOption = None,
    thread_count: ScoringThreadsOption = None,
    separator: SeparatorOption = None,
    decimal_mark: DecimalMarkOption = None,
    header_rows: HeaderRowsOption = 1,
    footer_rows: FooterRowsOption = None,
    encoding: EncodingOption = "utf-8",
    column_names: ColumnNamesOption = None,
    snapshot: SnapshotOption = None,
    allow_unknown: AllowUnknownOption = None,
    missing_value: MissingValueOption = None,
    scheduler: options.SchedulerOption = None,
    credentials: options.CredentialsOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write the bit-exact probability, or the prediction of each target, for each row in order."""
    from exactring.scoring.loaded_model import open_model
    from exactring.scoring.prediction_files import write_predictions

    dialect = build_dialect(
        separator, decimal_mark, header_rows, encoding, column_names, footer_rows
    )
    with open_model(run, credentials, options.parse_step(step), thread_count, scheduler) as model:
        prediction = write_predictions(
            model,
            inputs,
            output_path,
            key_names=key_names or (),
            reason_count=reason_count,
            dialect=dialect,
            snapshot=snapshot,
            allow_unknown=allow_unknown or (),
            missing_values=missing_value or (),
            scheduler=scheduler,
        )
    print_result(prediction, as_json)


def run_report(
    run: options.RunArgument,
    output_path: Annotated[Path, Option("--output", metavar="FILE.html", help="The page.")],
    inputs: Annotated[
        list[Path] | None,
        Argument(metavar="[FILE_OR_DIR]...", help="Labelled rows for ROC and calibration."),
    ] = None,
    replay_directories: Annotated[
        list[Path] | None,
        Option("--replay", metavar="DIR", help="The --run-dir of a `replay`; repeatable."),
    ] = None,
    segment_columns: Annotated[
        list[str] | None,
        Option("--by", metavar="COLUMN", help="Show calibration for each value; repeatable."),
    ] = None,
    dataset: options.DatasetOption = None,
    public_key_paths: PublicKeysOption = None,
    separator: SeparatorOption = None,
    decimal_mark: DecimalMarkOption = None,
    header_rows: HeaderRowsOption = 1,
    footer_rows: FooterRowsOption = None,
    encoding: EncodingOption = "utf-8",
    column_names: ColumnNamesOption = None,
    allow_unknown: AllowUnknownOption = None,
    missing_value: MissingValueOption = None,
    credentials: options.CredentialsOption = None,
) -> None:
    """Write one self-contained page for an auditor."""
    from exactring.audit.report.page import write_report

    dialect = build_dialect(
        separator, decimal_mark, header_rows, encoding, column_names, footer_rows
    )
    verdict = write_report(
        run,
        output_path,
        inputs=inputs or None,
        replay_directories=replay_directories or (),
        segment_columns=segment_columns or (),
        dataset=dataset,
        public_key_paths=public_key_paths or (),
        dialect=dialect,
        allow_unknown=allow_unknown or (),
        missing_values=missing_value or (),
        credentials=credentials,
    )
    print(f"{output_path}: {verdict}")


def run_export_float(
    run: options.RunArgument,
    output_path: Annotated[Path, Option("--output", metavar="FILE", help=".safetensors or .onnx")],
    has_raw_columns: Annotated[
        bool, Option("--raw-columns", help="Put the preprocessing into the ONNX graph.")
    ] = False,
    step: options.StepOption = None,
    credentials: options.CredentialsOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write the saved model in float32, for PyTorch or ONNX Runtime."""
    from exactring.scoring.float_export import export_float_model

    result = export_float_model(
        run,
        output_path,
        credentials,
        step=options.parse_step(step),
        has_raw_columns=has_raw_columns,
    )
    print_result(result, as_json)


COMMANDS = {
    "export": run_export,
    "verify": run_verify,
    "rebuild": run_rebuild,
    "replay": run_replay,
    "evaluate": run_evaluate,
    "predict": run_predict,
    "report": run_report,
    "export-float": run_export_float,
}
