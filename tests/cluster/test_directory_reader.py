"""Promise 3 for the readers of directories: none answers with a step below a published one."""

import itertools
import shutil
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from exactring.cluster.client import UnavailableError
from exactring.cluster.protocol import Commit
from exactring.cluster.replica import Replica
from exactring.cluster.run_reader import DirectoryReader
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_directory import STORE_FILE, ClusterInfo, write_cluster_info
from exactring.storage.ledger.entry import decode_entries
from exactring.system.locks import DirectoryLock
from tests.support.cluster.history_store import JOB, LEDGER, commit_entries
from tests.support.commands import run_command

OLD_STEP, NEW_STEP = 4, 8


def write_history(directory, published_step, stored_step=None, member_count=3):
    members = tuple(MachineId(f"machine-{i}", f"disk-{i}") for i in range(member_count))
    shutil.rmtree(directory, ignore_errors=True)
    store = Replica(directory)
    store.open_for_writing()
    store.store_promise(1, "leader")
    assert commit_entries(store, published_step, LEDGER[: published_step + 1], members=members)
    store.mark_published((1, published_step))
    if stored_step is not None:
        assert commit_entries(store, stored_step, LEDGER[: stored_step + 1], members=members)


def read_steps(directory):
    """Return the set of the steps that the directory's readers answer with."""
    reader = DirectoryReader(directory)
    steps = {reader.read_status().saved_step}
    if steps == {None} and not (directory / "machines").exists():
        with pytest.raises(UnavailableError, match="the job may be training"):
            reader.stop_job(1.0)
    else:
        steps.add(reader.stop_job(1.0).saved_step)
    with suppress(UnavailableError):
        steps.add(decode_entries(reader.read_ledger())[-1].step)
    with suppress(UnavailableError):
        steps.add(reader.read_history().record.step)
    return steps


@pytest.mark.parametrize("has_store", [True, False], ids=["coordinator", "machine"])
def test_single_directory_names_no_head_but_has_its_own_steps(tmp_path, has_store):
    write_history(tmp_path, OLD_STEP)
    if has_store:
        (tmp_path / STORE_FILE).touch()
    assert read_steps(tmp_path) == {None}
    assert DirectoryReader(tmp_path).read_history(OLD_STEP).entries == LEDGER[: OLD_STEP + 1]
    with pytest.raises(UnavailableError, match=f"a step up to {OLD_STEP}"):
        DirectoryReader(tmp_path).read_history(OLD_STEP + 1)


def test_ledger_command_prints_only_the_named_steps_of_a_single_directory(tmp_path):
    write_history(tmp_path, OLD_STEP)
    assert "--until-step" in run_command("ledger", tmp_path, exit_code=1).stderr
    result = run_command("ledger", tmp_path, "--from-step", 1, "--until-step", 3)
    assert decode_entries(result.stdout.encode()) == LEDGER[1:4]


def test_single_directory_of_a_finished_job_names_its_last_step(tmp_path):
    write_history(tmp_path, JOB.steps)
    assert read_steps(tmp_path) == {JOB.steps}


@pytest.mark.parametrize("member_count", [2, 3, 5])
def test_train_directory_with_old_parts_does_not_go_back(tmp_path, member_count):
    """NEW_STEP was published, and the cluster crashed before any machine learned of that."""
    names = ["coordinator", *(f"machines/machine-{i}" for i in range(member_count))]
    old_parts = [(), *itertools.combinations(names, 1)]
    old_parts += [(names[0], names[1])] if member_count >= 5 else []
    for old_names in old_parts:
        for name in names:
            steps = (NEW_STEP, None) if name == "coordinator" else (OLD_STEP, NEW_STEP)
            steps = (OLD_STEP, None) if name in old_names else steps
            write_history(tmp_path / name, *steps, member_count)
        assert read_steps(tmp_path) == {NEW_STEP}, old_names


def test_train_directory_hides_a_record_that_a_voter_lacks(tmp_path):
    write_history(tmp_path / "coordinator", OLD_STEP)
    for index, stored_step in enumerate((NEW_STEP, NEW_STEP, None)):
        write_history(tmp_path / f"machines/machine-{index}", OLD_STEP, stored_step)
    assert read_steps(tmp_path) == {OLD_STEP}
    shutil.rmtree(tmp_path / "coordinator")  # the third machine's disk may now be the old part
    assert read_steps(tmp_path) == {None}


def write_unpublished_save(directory):
    """Return the stores of three voters that have NEW_STEP, which is not published."""
    write_history(directory / "coordinator", OLD_STEP)
    paths = [directory / f"machines/machine-{index}" for index in range(3)]
    for path in paths:
        write_history(path, OLD_STEP, NEW_STEP)
    return list(map(Replica, paths))


@pytest.mark.parametrize("mirrored_step", [OLD_STEP, NEW_STEP])
def test_files_show_no_step_that_a_running_coordinator_has_not_published(tmp_path, mirrored_step):
    write_unpublished_save(tmp_path)
    write_history(tmp_path / "coordinator", mirrored_step)
    write_cluster_info(tmp_path / "coordinator", ClusterInfo("", []))
    with closing(DirectoryLock(tmp_path)), closing(DirectoryLock(tmp_path / "coordinator")):
        reader = DirectoryReader(tmp_path)
        for until_step in (None, NEW_STEP):
            with pytest.raises(UnavailableError):
                reader.read_history(until_step)
        assert reader.read_history(OLD_STEP).record.step == OLD_STEP
    assert read_steps(tmp_path) == {NEW_STEP}


@pytest.mark.parametrize("added_count", [0, 1, 2])
def test_crash_during_the_next_leaders_first_commit_does_not_go_back(tmp_path, added_count):
    stores = write_unpublished_save(tmp_path)
    assert read_steps(tmp_path) == {NEW_STEP}
    record = stores[0].read_stored_record()
    added = tuple(MachineId(f"machine-{3 + i}", f"disk-{3 + i}") for i in range(added_count))
    record = replace(record, epoch=2, sequence=1, members=record.members + added)
    for store in stores:
        store.store_promise(2, "next")
        store.store_commit(Commit(record, "next", None, []), [])
        assert store.read_stored_record() == record
        is_unknown = added_count and store is stores[-1]
        assert read_steps(tmp_path) == {None if is_unknown else NEW_STEP}


def test_stop_fails_in_a_directory_without_a_coordinator(tmp_path):
    write_history(tmp_path, OLD_STEP)
    with pytest.raises(UnavailableError, match="the job may be training"):
        DirectoryReader(tmp_path).stop_job(0.1)
    with closing(DirectoryLock(tmp_path)):  # as by a worker
        assert DirectoryReader(tmp_path).read_status().state != "starting"
        with pytest.raises(UnavailableError, match="the job may be training"):
            DirectoryReader(tmp_path).stop_job(0.1)
