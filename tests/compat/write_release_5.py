"""Write release-5.tar.xz with the programs of commit d4ffc713. Run it as a module.

Never regenerate the archive with later programs: it stands for what users of that commit stored.
All its rows are made up. Arguments: PYTHON_OF_THAT_COMMIT EMPTY_DIRECTORY ARCHIVE
"""

import contextlib
import json
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from tests.compat import write_release_4
from tests.compat.archives import write_archive
from tests.compat.write_fixtures import JOB, run_command
from tests.compat.write_release_3 import BITMAP_JOB, BITMAP_ROW_COUNT
from tests.compat.write_release_4 import TRAIN_OPTIONS, kill_process_tree, serve_job
from tests.support.commands import COMMAND, start_command, start_machine
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

BITMAP_EDIT = '[[data.exclusions]]\ncolumn = "parity"\nvalues = ["1"]\nfrom_step = 5\n'
# The command line, which is killed before the first rename of a path that matches its argument.
INTERRUPTED_PROGRAM = """
import os, pathlib, signal, sys
from exactring.cli.main import main

def kill_at_rename(event, arguments, pattern=sys.argv.pop(1)):
    if event == "os.rename" and pathlib.Path(arguments[0]).match(pattern):
        os.killpg(0, signal.SIGKILL)

sys.addaudithook(kill_at_rename)
main()
"""
INTERRUPTED_RENAMES = {"a": "a/checkpoints", "b": "b/history", "d": "runs/*/history"}


def write_bitmap_run():
    """An edit excludes so many ranges that they are a bitmap."""
    indices = np.arange(BITMAP_ROW_COUNT)
    table = pa.table({"x": indices % 5, "parity": indices % 2, "default": indices % 3 == 0})
    pyarrow.parquet.write_table(table, "scattered.parquet")
    options = ["--label=default", "--key=parity", "--output=scattered.dataset"]
    run_command("prepare", "scattered.parquet", *options)
    job = BITMAP_JOB.replace("steps = 3", "steps = 9")
    for text, step in ((job, 3), (job + BITMAP_EDIT, 6)):
        Path("bitmap.toml").write_text(text)
        options = ["--run-dir=bitmap-run", "--backup=bitmap-backup", f"--until-step={step}"]
        run_command("train", "bitmap.toml", *TRAIN_OPTIONS, *options)
    status = run_command("train", "bitmap.toml", "--run-dir=bitmap", "--workers=2")
    run_command("export", "bitmap", "--output=bitmap-bundle")
    for name in ("bitmap", "scattered.dataset"):
        shutil.rmtree(name)
    return {"bitmap": status}


def read_published_record(name):
    return json.loads(Path("weeks", name, "history/state.json").read_text())["state"]["published"]


def write_weeks():
    """Week 1 is exported and deleted. During week 3, c hands its vote for week 2 over to d."""
    address, run_ids = f"127.0.0.1:{find_free_ports(1)[0]}", []
    url = f"http://{address}"
    for week in (1, 3):
        Path(f"week-{week}.toml").write_text(JOB.replace("seed = 7", f"seed = {week}"))
    with contextlib.ExitStack() as stack:
        machines = {name: start_machine(stack, url, Path("weeks", name)) for name in "abc"}
        with serve_job(address, "week-1.toml", "week-1", "finished") as status:
            run_ids.append(status.run_id)
            run_command("export", url, "--output=week-1/bundle")
            wait_until(lambda: all(read_published_record(n)["exported_step"] for n in "abc"), 60)
        shutil.rmtree("week-1")
        with serve_job(address, "job.toml", "week-2", "stopped", "--until-step=6") as status:
            run_ids.append(status.run_id)
        with serve_job(address, "week-3.toml", "week-3", "stopped", "--until-step=6") as status:
            run_ids.append(status.run_id)
            machines["d"] = start_machine(stack, url, Path("weeks/d"))
            wait_until(lambda: '"d"' in Path("weeks/c/peers.json").read_text(), 120)
            machines["c"].terminate()
            assert machines.pop("c").wait() == 0
        shutil.rmtree("weeks/c")
        for process in machines.values():
            kill_process_tree(process)
    return {"week_run_ids": run_ids}


def write_interrupted_switches():
    """Copies of those machines are killed at different points of the switch back to week 2."""
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    shutil.copytree("weeks", "switching")
    options = "--run-dir", shutil.copytree("week-2", "switching-coordinator"), "--listen", address
    with start_command("coordinator", "job.toml", *options):
        for name, pattern in INTERRUPTED_RENAMES.items():
            command = [sys.executable, "-c", INTERRUPTED_PROGRAM, pattern, "worker"]
            command += [f"--coordinator=http://{address}", f"--data-dir=switching/{name}"]
            subprocess.run([*command, f"--machine={name}"], start_new_session=True, timeout=120)
            assert Path("switching", name, "switch.json").exists()


def write_fixtures():
    write_release_4.write_fixtures()
    expected = json.loads(Path("expected.json").read_text()) | write_weeks()
    write_interrupted_switches()
    Path("expected.json").write_text(json.dumps(expected | write_bitmap_run(), indent=1))
    for path in Path().rglob("log.jsonl"):
        path.unlink()


if __name__ == "__main__":
    sys.executable = COMMAND[0] = sys.argv[1]
    write_archive(write_fixtures, *map(Path, sys.argv[2:]))
