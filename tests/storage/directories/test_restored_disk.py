"""A data directory reports that it was restored, until it has a later publication."""

import shutil

import pytest

from exactring.cluster.replica import Replica
from exactring.storage.directories.run_switch import finish_switch, request_switch
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cluster.restored_disk import publish_record


def is_restored(directory):
    return Replica(directory).read_machine_state().is_restored


def copy_changed_files(source, target):
    """Neither times nor inodes are restored, and nothing is deleted."""
    for path in filter(lambda path: path.is_file(), source.rglob("*")):
        copy = target / path.relative_to(source)
        if not copy.exists() or copy.read_bytes() != path.read_bytes():
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(path.read_bytes())


def replace_directory(source, target):
    shutil.rmtree(target)
    source.rename(target)


@pytest.mark.parametrize("restore", [copy_changed_files, replace_directory])
def test_restore_across_a_change_of_voters_is_reported(tmp_path, restore):
    publish_record(directory := tmp_path / "data", 1, "ab")
    [marker] = directory.glob("history/*.marker")
    while tmp_path.stat().st_ctime_ns <= marker.stat().st_ctime_ns:  # file times have ticks
        tmp_path.touch()
    backup = shutil.copytree(directory, tmp_path / "backup")
    publish_record(directory, 2, "ac")
    assert not is_restored(directory)
    restore(backup, directory)
    assert is_restored(directory)
    publish_record(directory, 2, "ad", is_published=False)
    assert is_restored(directory)
    publish_record(directory, 3, "ad")
    assert not is_restored(directory)
    assert len(list(directory.glob("history/*.marker"))) == 1


def test_switch_of_runs_is_no_restore(tmp_path):
    publish_record(tmp_path, 1, "ab")
    for _ in range(2):
        name = next((run.name for run in describe_runs(tmp_path).inactive), None)
        request_switch(tmp_path, Replica(tmp_path).open_for_writing(), name)
        finish_switch(tmp_path)
    assert Replica(tmp_path).read_published_record() and not is_restored(tmp_path)


def test_history_from_a_peer_leaves_a_disk_restored(tmp_path):
    publish_record(tmp_path / "peer", 1, "ab")
    ignore_markers = shutil.ignore_patterns("*.marker")
    store = Replica(shutil.copytree(tmp_path / "peer", tmp_path / "data", ignore=ignore_markers))
    publish_record(tmp_path / "peer", 2, "ab")
    assert store.store_delta(Replica(tmp_path / "peer").read_delta(0, "", ()), "leader")
    assert is_restored(tmp_path / "data")
