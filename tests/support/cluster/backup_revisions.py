"""Helpers that cluster/coordinator/test_backup_revisions.py shares with other tests."""

from tests.support.backups import write_revision
from tests.support.commands import (
    start_coordinator,
    start_machine,
    wait_for_status,
)


def finish_job(stack, directory, *options):
    """Return the coordinator, its URL and the workers of a finished job with a backup."""
    job, options = (
        write_revision(directory / "job.toml"),
        ("--backup", directory / "backup", *options),
    )
    coordinator, url = start_coordinator(stack, job, directory / "run", *options)
    workers = [start_machine(stack, url, directory / name, "--threads", 1) for name in "ab"]
    wait_for_status(url, lambda item: item.state == "finished")
    return coordinator, url, workers
