"""The data directories of commit d4ffc713 are converted, and resume to that commit's results.

In weeks/, week 1 is deleted, week 2 is inactive with a vote that was handed over, and week 3 is
current. The machines in switching/ were killed during a switch back to week 2.
"""

import errno
import json
import random
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from exactring import api
from exactring.compat.directories.migration import migrate_directory
from exactring.storage.directories import mirrored_file
from exactring.storage.directories.machine_record import read_machine_record
from exactring.storage.directories.run_switch import finish_switch
from exactring.storage.directories.stored_runs import describe_runs
from tests.compat.archives import get_hashes
from tests.compat.write_release_4 import serve_job
from tests.support.commands import run_command, run_json_command, start_machine
from tests.support.compat.release_4 import assert_resumes_checkpoint
from tests.support.crashes import generate_crashed_copies
from tests.support.machine_records import read_directory_state
from tests.support.ports import find_free_ports

RELEASE = "release-5"
CURRENT_NAMES = {"checkpoints", "history", "runs", "machine-0.json", "machine-1.json"}
CURRENT_NAMES |= {"lock", "history.lock", "machine.lock", "workers.lock"}


def open_directory(directory):
    migrate_directory(directory, lambda: None)
    finish_switch(directory)


def read_tree(directory):
    return {path: path.is_file() and path.read_bytes() for path in Path(directory).rglob("*")}


def test_the_loose_files_become_the_machine_record(expected):
    directory, (deleted, inactive, current) = Path("weeks/a"), expected["week_run_ids"]
    port = int((directory / "worker-0.port").read_text())
    peers = json.loads((directory / "peers.json").read_text())["machines"]
    open_directory(directory)
    record = read_machine_record(directory)
    entries = record.current_run, *record.inactive_runs.values()
    assert [entry.summary.run_id for entry in entries] == [current, inactive]
    assert all(entry.ended_epoch == entry.trained_epoch > 0 for entry in entries)
    assert {run_id: run.step for run_id, run in record.deleted_runs.items()} == {deleted: 12}
    assert record.worker_ports == {0: port}
    assert peers and [list(p.address) for p in record.peers.machines] == [p[1] for p in peers]
    assert {p.name for p in (*directory.glob("*"), *directory.glob("runs/*/*"))} == CURRENT_NAMES
    converted = read_tree(directory)
    open_directory(directory)
    assert read_tree(directory) == converted


@pytest.mark.parametrize("name", "abd")
def test_an_interrupted_switch_is_completed_after_a_crash_at_any_point(expected, name):
    directory, (_, current, inactive) = Path("switching", name), expected["week_run_ids"]
    open_directory(reference := shutil.copytree(directory, Path("reference")))
    runs, (record, files) = describe_runs(reference), read_directory_state(reference)
    entries = record.current_run, *record.inactive_runs.values()
    assert [run.run_id for run in (runs.current, *runs.inactive)] == [current, inactive]
    assert [entry.summary.run_id for entry in entries] == [current, inactive]
    assert len(list(reference.rglob("*.chunks"))) == len(list(directory.rglob("*.chunks")))
    for copy in generate_crashed_copies(directory, open_directory, random.Random(1)):
        open_directory(copy)
        assert read_directory_state(copy) == (record, files)


def test_damaged_files_and_those_of_the_user_stay(expected):
    names = "peers.json", "switch.json", "generation", "history.summary", "worker-0.port"
    for name in names:
        Path("weeks/a", name).write_text('{"owner": "user"}')
    open_directory(Path("weeks/a"))
    assert all(Path("weeks/a", name).exists() for name in names)
    assert describe_runs(Path("weeks/a")).current.run_id == expected["week_run_ids"][2]


def test_a_full_disk_is_converted_once_its_caches_are_deleted(expected, monkeypatch):
    def fail_reservation(*_):
        raise OSError(errno.ENOSPC, "full")

    with monkeypatch.context() as patch:
        patch.setattr(mirrored_file, "_reserve_space", fail_reservation)
        with pytest.raises(OSError, match="full"):
            migrate_directory(Path("weeks/a"), lambda: None)
        migrate_directory(Path("weeks/a"), patch.undo)
    assert list(read_machine_record(Path("weeks/a")).deleted_runs) == expected["week_run_ids"][:1]


@pytest.mark.parametrize("release", ["release-1", "release-2", "release-4", "release-5"])
def test_readers_change_no_file(expected):
    files = read_tree("run")
    ledger = run_command("ledger", "run").stdout
    assert ledger == Path("partial-bundle/ledger.jsonl").read_text()
    assert run_json_command("status", "run")["saved_step"] == ledger.count("\n") - 1
    api.export("run", "new-bundle")
    scores = [
        api.predict(name, "week-2.parquet") for name in ("run", "new-bundle", "partial-bundle")
    ]
    assert scores[0].tolist() == scores[1].tolist() == scores[2].tolist()
    assert read_tree("run") == files


@pytest.mark.slow
@pytest.mark.parametrize(("machines", "run_directory"), [("weeks", "new"), ("switching", "week-2")])
def test_a_cluster_resumes_a_run_whose_vote_was_handed_over(expected, machines, run_directory):
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    with ExitStack() as stack, assert_resumes_checkpoint(run_directory):
        for name in "abd":
            start_machine(stack, f"http://{address}", Path(machines, name), "--threads=1")
        with serve_job(address, "job.toml", run_directory, "finished") as status:
            assert status.chain_hash == expected["finished"]["chain_hash"]
            assert status.run_id == expected["week_run_ids"][1]
        with serve_job(address, "week-3.toml", "week-3", "finished") as status:
            assert status.run_id == expected["week_run_ids"][2]


@pytest.mark.slow
def test_a_run_whose_edit_has_a_bitmap_and_its_backup_resume(expected):
    run_command("rebuild", "bitmap-bundle", "scattered.parquet", "--output", "scattered.dataset")
    for job, run in (("bitmap.toml", "bitmap-run"), ("bitmap-backup", "new-run")):
        with assert_resumes_checkpoint(f"{run}/coordinator"):
            status = run_json_command("train", job, "--run-dir", run, "--data=scattered.dataset")
        assert get_hashes(status) == get_hashes(expected["bitmap"])
