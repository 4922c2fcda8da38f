"""A validated job with a backup and a bundle, and commands that end it under injected faults."""

import shutil
import sys
from types import SimpleNamespace

import pyarrow.parquet as pq

from exactring import api
from exactring.cluster.settings import RunOptions
from tests.support import commands
from tests.support.loan_runs import build_loans

STEP_COUNT = 300
# It overfits its 150 records, so the best step is neither the first nor the last.
JOB = f"""
steps = {STEP_COUNT}
global_batch_size = 32
data.path = "dataset"
model.hidden_sizes = [64, 64]
optimizer.learning_rate = 0.003
"""


def build_ended_job(directory):
    pq.write_table(build_loans(150, 1), directory / "training.parquet")
    api.prepare(build_loans(150, 1), directory / "dataset", label="default")
    pq.write_table(build_loans(2000, 2), holdout := directory / "holdout.parquet")
    for name, seed in ("job.toml", 3), ("other.toml", 4):
        (directory / name).write_text(f"seed = {seed}{JOB}")
    job, run, backup, bundle = (directory / x for x in ("job.toml", "run", "backup", "bundle"))
    status = api.train(
        job, run, options=RunOptions(backup_path=backup), threads=1, validate=holdout
    )
    assert 20 < status.best_step < STEP_COUNT
    api.export(run, bundle)
    paths = {"job": job, "run": run, "backup": backup, "bundle": bundle, "holdout": holdout}
    return SimpleNamespace(**paths, other_job=directory / "other.toml", best_step=status.best_step)


def copy_outputs(ended, directory):
    """Return ended with its own run directory, backup and bundle."""
    names = "run", "backup", "bundle"
    copies = {name: shutil.copytree(getattr(ended, name), directory / name) for name in names}
    return SimpleNamespace(**vars(ended) | copies)


def use_prelude(monkeypatch, code):
    """Make the commands of tests.support.commands run code first. Their children do not."""
    program = f"{code}\nfrom exactring.cli.main import main\nmain()"
    monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", program])


def build_read_fault(path):
    """Return a prelude with which the present file at path has a bad sector."""
    return f"""
import errno, os, sys
inode = os.stat({str(path)!r}).st_ino
descriptor = os.open({str(path)!r}, os.O_PATH)  # so that no new file gets its inode

def fail_read(event, arguments):
    if event == "open" and str(arguments[0]).endswith({path.name!r}):
        is_sync = sys._getframe(1).f_code.co_name == "_sync_path"
        is_read = arguments[2] & os.O_ACCMODE == os.O_RDONLY and not is_sync
        if is_read and os.path.exists(arguments[0]) and os.stat(arguments[0]).st_ino == inode:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

sys.addaudithook(fail_read)
"""
