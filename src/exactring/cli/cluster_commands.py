"""The commands that start processes: train, coordinator and worker."""

import logging
import socket
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, Option

from exactring.cli import IMPORTED_AT_UNIX_S, STARTED_AT_UNIX_S, options, run_options
from exactring.cli.audit_commands import print_replay_result
from exactring.cli.output import print_final_status
from exactring.cluster.launch.local_cluster import MAX_THREAD_COUNT, LocalClusterSettings
from exactring.cluster.network.addresses import (
    find_routed_host,
    parse_coordinator_urls,
    parse_listen_address,
)
from exactring.cluster.settings import (
    DEFAULT_BACKUP_INTERVAL_S,
    BundleOutput,
    CoordinatorSettings,
    RunOptions,
    RunSettings,
    WorkerSettings,
    choose_recompute_fraction,
)
from exactring.errors import InputError
from exactring.object_store import is_present
from exactring.system.imports import shorten_imports
from exactring.system.resources import choose_worker_threads

_logger = logging.getLogger(__name__)

JobOrBundleArgument = Annotated[
    Path,  # see run_options.BackupOption for the parser
    Argument(metavar="JOB", parser=Path, help="A job file, a bundle or a backup."),
]


def run_train(
    job: JobOrBundleArgument,
    run_directory: options.RunDirectoryOption,
    worker_count: options.WorkersOption = 1,
    thread_count: options.HostThreadsOption = None,
    machine_count: run_options.MachinesOption = None,
    min_workers: run_options.MinWorkersOption = 1,
    until_step: options.UntilStepOption = None,
    replicas: run_options.ReplicasOption = "3",
    spare_copies: run_options.SpareCopiesOption = None,
    failure_timeout_s: run_options.FailureTimeoutOption = None,
    save_interval_s: run_options.SaveIntervalOption = None,
    archive_interval: run_options.ArchiveIntervalOption = None,
    backup_path: run_options.BackupOption = None,
    backup_interval_s: run_options.BackupIntervalOption = DEFAULT_BACKUP_INTERVAL_S,
    collective: run_options.CollectiveOption = None,
    is_flat_ring: run_options.FlatRingOption = False,
    recompute_fraction: run_options.RecomputeFractionOption = None,
    check_mode: run_options.CheckModeOption = RunOptions.check_mode,
    validation_inputs: run_options.ValidateOption = None,
    dataset: options.DatasetOption = None,
    credentials: options.CredentialsOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Train on this host. Run it again, with any number of workers, to resume."""
    from exactring.audit.run_settings import load_run_settings
    from exactring.cli.progress import run_with_progress
    from exactring.object_store.transient_errors import reclassify_disk_faults

    execution = RunOptions(
        min_workers=min_workers,
        until_step=until_step,
        replicas=run_options.parse_replicas(replicas),
        spare_copies=spare_copies,
        failure_timeout_s=run_options.parse_failure_timeout(failure_timeout_s),
        save_interval_s=save_interval_s,
        archive_interval=archive_interval,
        backup_path=backup_path,
        backup_interval_s=backup_interval_s,
        collective=run_options.choose_collective(collective, is_flat_ring),
        recompute_fraction=choose_recompute_fraction(recompute_fraction, is_replay=False),
        check_mode=check_mode,
    )
    with reclassify_disk_faults():
        run = load_run_settings(job, execution, run_directory, dataset=dataset)
    settings = LocalClusterSettings(
        run=_add_validation(run, run_directory, validation_inputs),
        run_directory=run_directory,
        worker_count=worker_count,
        thread_count=thread_count,
        machine_count=machine_count,
        is_failure_timeout_fixed=failure_timeout_s is not None,
        credentials=credentials,
    )
    print_final_status(run_with_progress(settings), as_json)


def _add_validation(
    run: RunSettings, run_directory: Path, inputs: list[Path] | None
) -> RunSettings:
    if not inputs:
        return run
    from exactring.scoring.validation import enable_validation  # loads the kernels

    return enable_validation(run, run_directory, inputs)


def run_coordinator(
    job: JobOrBundleArgument,
    run_directory: options.RunDirectoryOption,
    listen: Annotated[str, Option("--listen", metavar="HOST:PORT", help="For HTTP and workers.")],
    store_url: Annotated[
        str | None,
        Option(
            "--store",
            metavar="URL",
            help="etcd[s]://HOST:PORT[,HOST:PORT...][/NAME]; by default SQLite in --run-dir.",
        ),
    ] = None,
    advertise: run_options.AdvertiseOption = None,
    min_workers: run_options.MinWorkersOption = 1,
    until_step: options.UntilStepOption = None,
    replicas: run_options.ReplicasOption = "3",
    spare_copies: run_options.SpareCopiesOption = None,
    failure_timeout_s: run_options.FailureTimeoutOption = None,
    save_interval_s: run_options.SaveIntervalOption = None,
    archive_interval: run_options.ArchiveIntervalOption = None,
    backup_path: run_options.BackupOption = None,
    backup_interval_s: run_options.BackupIntervalOption = DEFAULT_BACKUP_INTERVAL_S,
    retire_after_s: Annotated[
        float | None,
        Option(
            "--retire-after",
            metavar="SECONDS",
            help="Retire machines whose absence has blocked the job for this long.",
        ),
    ] = None,
    collective: run_options.CollectiveOption = None,
    is_flat_ring: run_options.FlatRingOption = False,
    recompute_fraction: run_options.RecomputeFractionOption = None,
    check_mode: run_options.CheckModeOption = RunOptions.check_mode,
    validation_inputs: run_options.ValidateOption = None,
    from_step: Annotated[
        int | None, Option("--from-step", min=0, help="Replay a bundle from this archive step.")
    ] = None,
    parallel_interval_count: run_options.ParallelIntervalsOption = None,
    resumes_bundle: Annotated[
        bool,
        Option(
            "--resume", help="Continue from a backup, or from a bundle instead of replaying it."
        ),
    ] = False,
    output_directory: Annotated[
        Path | None,
        Option(
            "--output",
            metavar="BUNDLE",
            parser=Path,  # see run_options.BackupOption
            help="Export the finished job before any worker exits. An existing BUNDLE is kept.",
        ),
    ] = None,
    signing_key_path: options.SigningKeyOption = None,
    dataset: options.DatasetOption = None,
    credentials: options.CredentialsOption = None,
    exit_when_done: run_options.ExitWhenDoneOption = False,
    as_json: options.JsonOption = False,
) -> None:
    """Run one coordinator of a real cluster. Given a bundle, it replays it."""
    with shorten_imports():
        from exactring.audit.final_export import check_output, complete_backup, confirm_outputs
        from exactring.audit.run_settings import load_run_settings
        from exactring.audit.written_bundle import conclude_exported_job, resume_written_bundle
        from exactring.cluster.coordinator import server
        from exactring.cluster.coordinator.bundle_export import LaterBundleError
        from exactring.cluster.coordinator.finished_server import announce_finished_job
        from exactring.cluster.logs import configure_logging
        from exactring.datasets.bundle_files import check_outside_bundles
        from exactring.object_store.transient_errors import reclassify_disk_faults
        from exactring.replay.intervals.server import run_interval_coordinator
        from exactring.replay.parallel_intervals import plan_cluster_intervals
        from exactring.replay.result import conclude_replay
        from exactring.saved_state.bundle import is_bundle
        from exactring.saved_state.signatures import encode_signing_key, load_signing_key
        from exactring.storage.backups.shards import is_backup
        from exactring.storage.directories.run_directory import INTERVALS_FILE
        from exactring.system.path_probe import resolve_path

    configure_logging("coordinator")
    host, port = parse_listen_address(listen)
    if store_url and (store_file := store_url.removeprefix("sqlite://")) not in (store_url, ""):
        check_outside_bundles(Path(store_file).resolve().parent, f"--store {store_url}")
    if not resumes_bundle and is_backup(job):
        raise InputError(f"{job} is a backup; pass --resume to continue from it")
    is_replay = not resumes_bundle and is_bundle(job)
    for name, value in (
        ("--from-step", from_step),
        ("--parallel-intervals", parallel_interval_count),
    ):
        if value is not None and not is_replay:
            raise InputError(f"{name} applies only to the replay of a bundle")
    for name, path in ("--backup", backup_path), ("--output", output_directory):
        if is_replay and path is not None:
            raise InputError(f"{name} does not apply to a replay; pass --resume to train")
    if is_replay and validation_inputs:
        if (parallel_interval_count or 1) > 1 or is_present(run_directory / INTERVALS_FILE):
            raise InputError("--validate needs a replay from start to end: --parallel-intervals 1")
        parallel_interval_count = 1
    if signing_key_path is not None and not (is_replay or output_directory):
        raise InputError("--signing-key applies only to --output, or to the replay of a bundle")
    signing_key = load_signing_key(signing_key_path)
    execution = RunOptions(
        min_workers=min_workers,
        until_step=until_step,
        replicas=run_options.parse_replicas(replicas),
        spare_copies=spare_copies,
        failure_timeout_s=run_options.parse_failure_timeout(failure_timeout_s),
        save_interval_s=save_interval_s,
        archive_interval=archive_interval,
        backup_path=backup_path,
        backup_interval_s=backup_interval_s,
        retire_after_s=retire_after_s,
        collective=run_options.choose_collective(collective, is_flat_ring),
        recompute_fraction=choose_recompute_fraction(recompute_fraction, is_replay),
        check_mode=check_mode,
    )
    replay_from_step = (from_step or 0) if is_replay else None
    with reclassify_disk_faults():
        run = load_run_settings(
            job, execution, run_directory, dataset=dataset, replay_from_step=replay_from_step
        )
    settings = CoordinatorSettings(
        run=run,
        run_directory=run_directory,
        host=host,
        port=port,
        store_url=store_url,
        credentials=credentials,
        exit_when_done=exit_when_done,
        job_path=job,
        # Without a shared store there is no standby, and every start is meant to resume.
        started_at_unix_s=STARTED_AT_UNIX_S if store_url else IMPORTED_AT_UNIX_S,
    )
    final = None
    if output_directory is not None:
        output = BundleOutput(resolve_path(output_directory), encode_signing_key(signing_key))
        with reclassify_disk_faults():
            output, final = check_output(settings, output, bool(validation_inputs))
        if final and (problem := complete_backup(run, final.bundle)) is None:
            conclude_exported_job(settings, output, final, advertise)
            print_final_status(final.status, as_json)
            return
        if final:
            _logger.warning("--output has the bundle, but --backup is incomplete: %s", problem)
            run = resume_written_bundle(run, final.bundle)
            validation_inputs = None  # the bundle has the results, and the rows may have changed
        settings = replace(settings, output=output)
    settings = replace(settings, run=_add_validation(run, run_directory, validation_inputs))
    if validation_inputs:
        from exactring.scoring.validation import hash_validation_rows

        hash_rows = partial(hash_validation_rows, settings.run, run_directory)
        settings = replace(settings, hash_validation_rows=hash_rows)
    if is_replay:
        settings = plan_cluster_intervals(settings, parallel_interval_count)
    serve = run_interval_coordinator if settings.run.intervals else server.run_coordinator
    try:
        status = serve(settings, advertised_host=advertise)
    except LaterBundleError:
        with reclassify_disk_faults():
            output, final = check_output(settings, output, bool(validation_inputs))
        if final is None or complete_backup(run, final.bundle):
            raise
        conclude_exported_job(replace(settings, run=run), output, final, advertise)
        print_final_status(final.status, as_json)
        return
    if final and status.state == "finished":
        backup_fields = {"backup_step": status.backup_step, "backup_error": status.backup_error}
        status = msgspec.structs.replace(final.status, **backup_fields)
    if is_replay:
        result = conclude_replay(settings.run, run_directory, status, signing_key)
        print_replay_result(result, as_json)
    else:
        print_final_status(status, as_json)
    if settings.output is not None:
        final = confirm_outputs(settings, status)
        if exit_when_done and settings.output.has_stop_signal.is_set():
            announce_finished_job(settings, final.status, final.read_ledger, advertise)


def run_worker(
    coordinator_urls: Annotated[
        list[str],
        Option("--coordinator", metavar="URL[,URL...]", help="All coordinators. Repeatable."),
    ],
    data_directory: Annotated[
        Path, Option("--data-dir", metavar="DIR", help="This machine's chunks and ledger.")
    ],
    worker_count: options.WorkersOption = 1,
    thread_count: options.WorkerThreadsOption = None,
    machine: Annotated[
        str | None,
        Option("--machine", metavar="NAME", help="The failure domain; by default the host name."),
    ] = None,
    zone: Annotated[
        str | None,
        Option(
            "--zone",
            metavar="NAME",
            help="Machines that can fail together, such as an availability zone or a rack.",
        ),
    ] = None,
    is_preemptible: Annotated[
        bool,
        Option(
            "--preemptible",
            help="The machine can vanish with many others, so it leaves voting to stable ones.",
        ),
    ] = False,
    listen: Annotated[
        str | None,
        Option(
            "--listen",
            metavar="HOST:PORT",
            help="Worker i listens on PORT + i. By default free ports, on all interfaces with "
            "--credentials and on loopback without.",
        ),
    ] = None,
    advertise: run_options.AdvertiseOption = None,
    is_holder_only: Annotated[
        bool, Option("--holder-only", help="Hold chunks, but take no samples.")
    ] = False,
    cache_size: Annotated[
        str | None,
        Option(
            "--cache-size",
            metavar="BYTES",
            help="The most disk space for shards of an s3:// dataset, such as 2GiB. By default "
            "half of the free space.",
        ),
    ] = None,
    dataset: options.DatasetOption = None,
    credentials: options.CredentialsOption = None,
    exit_when_done: run_options.ExitWhenDoneOption = False,
) -> None:
    """Start and supervise one machine's workers."""
    from exactring.cluster.launch.machine_programs import run_supervisor
    from exactring.cluster.logs import configure_logging
    from exactring.datasets.bundle_files import check_outside_bundles
    from exactring.replay.intervals.machine_programs import INTERVAL_PROGRAMS

    check_outside_bundles(data_directory.resolve().parent, f"--data-dir {data_directory}")
    configure_logging("supervisor")
    urls = parse_coordinator_urls(",".join(coordinator_urls), credentials is not None)
    host, port = parse_listen_address(listen or ("*:0" if credentials else "127.0.0.1:0"))
    run_supervisor(
        WorkerSettings(
            coordinator_urls=urls,
            data_directory=data_directory.absolute(),
            machine=socket.gethostname() if machine is None else machine,
            zone=zone,
            is_preemptible=is_preemptible,
            machine_worker_count=worker_count,
            thread_count=thread_count or min(choose_worker_threads(worker_count), MAX_THREAD_COUNT),
            computes=not is_holder_only,
            max_cache_bytes=None if cache_size is None else run_options.parse_size(cache_size),
            host=host,
            port=port,
            advertised_host=advertise or find_routed_host(host, urls),
            follows_route=not advertise,
            dataset=dataset,
            credentials=credentials,
            exit_when_done=exit_when_done,
        ),
        INTERVAL_PROGRAMS,
    )


COMMANDS = {"train": run_train, "coordinator": run_coordinator, "worker": run_worker}
