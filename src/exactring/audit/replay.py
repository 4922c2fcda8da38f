"""Verifying a bundle, and recomputing its steps as an ordinary local run."""

from collections.abc import Callable
from pathlib import Path

from exactring.audit.run_settings import load_run_settings
from exactring.cluster.launch.launcher import run_local_cluster
from exactring.cluster.launch.local_cluster import LocalClusterSettings
from exactring.cluster.settings import RunOptions, choose_recompute_fraction
from exactring.cluster.status import Status
from exactring.datasets.bundle_files import check_outside_bundles
from exactring.replay.parallel_intervals import plan_local_intervals
from exactring.replay.result import ReplayResult, conclude_replay
from exactring.saved_state.signatures import (
    load_signing_key,
)


def replay_bundle(
    bundle_directory: Path,
    run_directory: Path,
    *,
    dataset: Path | None = None,
    from_step: int = 0,
    until_step: int | None = None,
    parallel_interval_count: int | None = None,
    worker_count: int = 1,
    thread_count: int | None = None,
    recompute_fraction: float | None = None,
    credentials: Path | None = None,
    signing_key_path: Path | None = None,
    run_cluster: Callable[[LocalClusterSettings], Status] = run_local_cluster,
) -> ReplayResult:
    """Recompute the steps after from_step, or resume doing so.

    A step that differs twice in the same way is returned as
    the verdict "mismatch". A bundle that fails verification
    and a dataset with another hash raise MismatchError before any step.
    """
    check_outside_bundles(run_directory, f"--run-dir {run_directory}")
    signing_key = load_signing_key(signing_key_path)
    recompute_fraction = choose_recompute_fraction(recompute_fraction, is_replay=True)
    run = load_run_settings(
        bundle_directory,
        RunOptions(until_step=until_step, recompute_fraction=recompute_fraction),
        run_directory,
        dataset=dataset,
        replay_from_step=from_step,
    )
    settings = LocalClusterSettings(
        run=run,
        run_directory=run_directory,
        worker_count=worker_count,
        thread_count=thread_count,
        credentials=credentials,
    )
    settings = plan_local_intervals(settings, parallel_interval_count)
    return conclude_replay(run, run_directory, run_cluster(settings), signing_key)
