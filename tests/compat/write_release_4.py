"""Write release-4.tar.xz. Run it as a module, with the Python of an installation of commit e7e2432.

Never regenerate the archive with later code: it stands for what users of that commit stored.
All its rows are made up. Arguments: EMPTY_DIRECTORY ARCHIVE
"""

import contextlib
import json
import shutil
import sys
import tempfile
from pathlib import Path

import psutil
import pyarrow.csv

from tests.compat.archives import write_archive
from tests.compat.write_fixtures import JOB, PREPARE_OPTIONS, build_loans, run_command
from tests.compat.write_release_3 import write_warm_start
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    is_alive,
    start_command,
    start_machine,
    wait_for_status,
)
from tests.support.etcd_servers import EtcdServers
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

EDIT = """
[[data.exclusions]]
column = "loan_id"
values = ["L5", "L150", "L399"]
from_step = 5
reason = "added after step 3"
"""
TRAIN_OPTIONS = ["--workers=3", "--machines=3", "--min-workers=3", "--threads=1"]
ARCHIVE_OPTION = "--archive-interval=4"


def start_machines(stack, directory="machines"):
    """Return the address at which the workers of directory expect a coordinator."""
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    for name in "abc":
        start_machine(stack, f"http://{address}", Path(directory, name), "--threads=1")
    return address


@contextlib.contextmanager
def serve_job(address, job, run_directory, state, *options):
    """Yield the job's status once it has the state, and terminate its coordinator afterwards."""
    options = ["--listen", address, "--min-workers=3", ARCHIVE_OPTION, *options]
    with start_command("coordinator", job, "--run-dir", run_directory, *options) as process:
        yield wait_for_status(
            f"http://{address}", lambda status: status.state == state and status.saved_step
        )
        process.terminate()
        assert process.wait() == 0


def kill_process_tree(process):
    processes = [process, *psutil.Process(process.pid).children(recursive=True)]
    for child in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
    wait_until(lambda: not any(is_alive(child.pid) for child in processes))


def read_etcd_values(etcd):
    items = etcd.post(0, "kv/range", {"key": "AA==", "range_end": "AA=="})["kvs"]  # all keys
    return {item["key"]: item["value"] for item in items}


def write_stopped_run():
    pyarrow.csv.write_csv(build_loans(1, 400), "loans.csv")
    Path("unedited.toml").write_text(JOB)
    Path("job.toml").write_text(JOB + EDIT)
    run_command("prepare", "loans.csv", *PREPARE_OPTIONS, "--output", "loans.dataset")
    options = [*TRAIN_OPTIONS, ARCHIVE_OPTION, "--run-dir=run", "--backup=backup"]
    run_command("train", "unedited.toml", *options, "--until-step=3")
    run_command("train", "job.toml", *options, "--until-step=6")
    run_command("export", "run", "--output", "partial-bundle")
    shutil.copytree("run", "finished")
    expected = {"finished": run_command("train", "job.toml", ARCHIVE_OPTION, "--run-dir=finished")}
    expected["bundle"] = run_command("export", "finished", "--output", "bundle")
    options = ["--run-dir=partial-replay", "--until-step=5", "--parallel-intervals=2"]
    run_command("replay", "bundle", *options)
    return expected


def write_killed_run():
    """All processes get SIGKILL after the edit is published, while they save continually."""
    job = JOB.replace("steps = 12", f"steps = {ENDLESS_STEP_COUNT}")
    arguments = ["train", "endless.toml", *TRAIN_OPTIONS, "--run-dir=killed-run"]
    Path("endless.toml").write_text(job)
    run_command(*arguments, "--until-step=3")
    Path("endless.toml").write_text(job + EDIT)
    with start_command(*arguments, "--save-interval=0.01") as process:
        wait_for_status("killed-run", lambda status: (status.saved_step or 0) > 10)
        kill_process_tree(process)
    killed = run_command("status", "killed-run")
    options = ["--run-dir=uninterrupted", f"--until-step={killed['saved_step'] + 100}"]
    return {"killed": killed, "uninterrupted": run_command("train", "endless.toml", *options)}


def write_cluster():
    """The first job uses etcd. The second uses SQLite, and moves the first to runs/."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        etcd, address = stack.enter_context(EtcdServers(directory)), start_machines(stack)
        for job, run_directory, *options in (
            ("unedited.toml", "etcd-coordinator", "--until-step=3", "--store", etcd.store_url),
            ("job.toml", "etcd-coordinator", "--until-step=6", "--store", etcd.store_url),
            ("warm.toml", "sqlite-coordinator", "--until-step=2"),
        ):
            with serve_job(address, job, run_directory, "stopped", *options):
                pass
        Path("etcd.json").write_text(json.dumps(read_etcd_values(etcd)))


def write_fixtures():
    expected = write_stopped_run() | write_warm_start() | write_killed_run()
    write_cluster()
    for name in ("finished", "warm", "uninterrupted"):
        shutil.rmtree(name)
    for path in Path().rglob("log.jsonl"):
        path.unlink()
    Path("expected.json").write_text(json.dumps(expected, indent=1))


if __name__ == "__main__":
    write_archive(write_fixtures, *map(Path, sys.argv[1:]))
