"""Write release-1-clusters.tar.xz with commit 2dec89c, or release-2-clusters.tar.xz with 38c67b3.

Never regenerate an archive with later code. It extends the archive RELEASE, whose job it trains.
Arguments: RELEASE SOURCE_DIRECTORY_OF_THE_COMMIT EMPTY_DIRECTORY
"""

import contextlib
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from tests.compat.archives import extract_archive, write_archive
from tests.compat.write_fixtures import JOB, run_command
from tests.compat.write_release_4 import (
    TRAIN_OPTIONS,
    kill_process_tree,
    read_etcd_values,
    serve_job,
    start_machines,
)
from tests.support.commands import ENDLESS_STEP_COUNT, list_events, start_command
from tests.support.etcd_servers import EtcdServers
from tests.support.waiting import wait_until


def write_killed_run():
    """All processes get SIGKILL while they save continually."""
    Path("endless.toml").write_text(JOB.replace("steps = 12", f"steps = {ENDLESS_STEP_COUNT}"))
    options = [*TRAIN_OPTIONS, "--run-dir=killed-run", "--save-interval=0.01"]
    with start_command("train", "endless.toml", *options) as process:
        wait_until(lambda: len(list_events(Path("killed-run/coordinator"), "saved")) > 10)
        kill_process_tree(process)
    killed = run_command("status", "killed-run")
    options = ["--run-dir=uninterrupted", f"--until-step={killed['saved_step'] + 100}"]
    expected = {"killed": killed, "uninterrupted": run_command("train", "endless.toml", *options)}
    Path("killed.json").write_text(json.dumps(expected, indent=1))
    shutil.rmtree("uninterrupted")


def write_cluster(name, *options):
    with contextlib.ExitStack() as stack:
        address = start_machines(stack, f"{name}-machines")
        arguments = "job.toml", f"{name}-coordinator", "stopped", "--until-step=6", *options
        status = stack.enter_context(serve_job(address, *arguments))
        Path(f"{name}-run-id.txt").write_text(status.run_id)


def write_fixtures(release):
    extract_archive(release, Path())
    extracted_paths = list(Path().iterdir())
    write_killed_run()
    write_cluster("sqlite")
    with tempfile.TemporaryDirectory() as directory, EtcdServers(Path(directory)) as etcd:
        write_cluster("etcd", "--store", etcd.store_url.replace("http", "etcd"))
        Path("etcd.json").write_text(json.dumps(read_etcd_values(etcd)))
    for path in (*Path().rglob("log.jsonl"), *extracted_paths):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


if __name__ == "__main__":
    release, os.environ["PYTHONPATH"], directory = sys.argv[1:]
    archive_path = Path(__file__).with_name(f"{release}-clusters.tar.xz")
    write_archive(lambda: write_fixtures(release), directory, archive_path)
