"""What a switch of runs deletes: no file of the user, and exported runs on a full disk."""

import errno
import os

import pytest

from exactring.cluster.launch.machine_programs import lock_data_directory
from exactring.cluster.replica import Replica
from exactring.storage.directories import run_deletion, run_switch
from exactring.storage.directories.run_switch import finish_switch, request_switch
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cluster.history_store import LEDGER, commit_entries

CHUNK_FILE = "checkpoints/step-000000001/all.chunks"


@pytest.fixture(autouse=True)
def treat_runs_as_exported(monkeypatch):
    monkeypatch.setattr(run_deletion, "is_run_exported", lambda path: (path / "history").exists())


def create_run(directory, letter):
    store = Replica(directory)
    store.open_for_writing()
    store.store_promise(1, "leader", letter * 64)
    write_file(directory / CHUNK_FILE, letter)


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def switch_run(directory, next_letter=""):
    names = {run.settings_hash[0]: run.name for run in describe_runs(directory).inactive}
    request_switch(directory, Replica(directory).read_disk_id(), names.get(next_letter))
    finish_switch(directory)


def list_inactive_letters(directory):
    return sorted(path.read_text() for path in directory.glob(f"runs/*/{CHUNK_FILE}"))


@pytest.mark.parametrize("switches_back", [False, True])
def test_files_of_the_user_stay_at_their_paths(tmp_path, switches_back):
    """Earlier releases moved the user's files in checkpoints/ to runs/."""
    write_file(tmp_path / "checkpoints/champion/model.pt", "weights")
    create_run(tmp_path, "a")
    switch_run(tmp_path)
    [run] = tmp_path.glob("runs/*")
    paths = [run / "checkpoints/moved/model.pt", run / "model.pt"]
    for path in paths:
        write_file(path, "weights")
    create_run(tmp_path, "b")
    if switches_back:
        switch_run(tmp_path, "a")
        assert (tmp_path / CHUNK_FILE).read_text() == "a"
    switch_run(tmp_path)
    create_run(tmp_path, "c")
    switch_run(tmp_path)
    assert list_inactive_letters(tmp_path) == ["c"]
    assert [run.settings_hash for run in describe_runs(tmp_path).inactive] == ["c" * 64]
    assert set(tmp_path.rglob("model.pt")) == {tmp_path / "checkpoints/champion/model.pt", *paths}


@pytest.mark.parametrize("switches_back", [False, True])
@pytest.mark.parametrize(
    "parent", ["checkpoints/step-000000001", "checkpoints/step-000000007/own", "history"]
)
def test_files_of_the_user_outlive_the_run_whose_directory_has_them(
    tmp_path, parent, switches_back
):
    create_run(tmp_path, "a")
    write_file(tmp_path / parent / "model.pt", "weights")
    for letter in "bcd":
        switch_run(tmp_path)
        create_run(tmp_path, letter)
        if switches_back and letter == "b":
            switch_run(tmp_path, "a")
    assert list_inactive_letters(tmp_path) == ["c"]
    assert [run.settings_hash for run in describe_runs(tmp_path).inactive] == ["c" * 64]
    [path] = tmp_path.glob(f"runs/[!.]*/{parent}/model.pt")
    run_directory = path.parents[parent.count("/") + 1]
    assert [item for item in run_directory.rglob("*") if item.is_file()] == [path]


@pytest.mark.parametrize("name", ["model.pt", "model.manifest", ".model.pt.tmp"])
def test_publications_and_restarts_delete_no_file_of_the_user(tmp_path, name):
    create_run(tmp_path, "a")
    parents = "checkpoints/step-000000001", "checkpoints/step-000000002", "history"
    paths = [tmp_path / parent / name for parent in parents]
    for path in paths:
        write_file(path, "weights")
    store = Replica(tmp_path)
    assert commit_entries(store, 1, LEDGER[:5])
    store.mark_published((1, 1))
    store.checkpoints.delete_orphan_manifests(3, ())
    store.checkpoints.delete_steps(3, ())
    lock_data_directory(tmp_path).close()
    assert not (tmp_path / CHUNK_FILE).exists()
    assert [path for path in paths if not path.exists()] == []


@pytest.mark.parametrize("next_letter", ["", "a"])
def test_disk_with_room_only_for_the_request_switches(tmp_path, monkeypatch, next_letter):
    create_run(tmp_path, "a")
    switch_run(tmp_path)
    create_run(tmp_path, "b")

    def create_directory(path):
        if (tmp_path / CHUNK_FILE).exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        path.mkdir(parents=True, exist_ok=True)

    monkeypatch.setattr(run_switch, "create_directory", create_directory)
    switch_run(tmp_path, next_letter)
    assert "".join(path.read_text() for path in tmp_path.rglob("*.chunks")) == next_letter
    assert (tmp_path / CHUNK_FILE).exists() == bool(next_letter)


def test_previous_run_is_deleted_if_few_inodes_are_free(tmp_path, monkeypatch):
    create_run(tmp_path, "a")
    status = os.statvfs_result((4096, 4096, 1 << 20, 1 << 19, 1 << 19, 400, 1, 1, 0, 255))
    monkeypatch.setattr(os, "statvfs", lambda _: status)
    switch_run(tmp_path)
    assert not any(tmp_path.glob("runs/*"))
