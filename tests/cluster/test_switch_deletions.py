"""What a switch of runs deletes: no file of the user, and exported runs on a full disk."""

import errno
import os

import pytest

from exactring.cluster.disk import inactive_runs
from exactring.cluster.disk.history import HistoryStore
from exactring.cluster.disk.inactive_runs import describe_runs, finish_switch, request_switch
from exactring.cluster.protocol import Promise

CHUNK_FILE = "checkpoints/step-000000001/all.chunks"


@pytest.fixture(autouse=True)
def treat_runs_as_exported(monkeypatch):
    monkeypatch.setattr(inactive_runs, "is_run_exported", lambda path: (path / "history").exists())


def create_run(directory, letter):
    store = HistoryStore(directory)
    store.open_for_writing()
    store.store_promise(Promise(1, "leader", letter * 64))
    write_file(directory / CHUNK_FILE, letter)


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def switch_run(directory, next_letter=""):
    names = {run.settings_hash[0]: run.name for run in describe_runs(directory).inactive}
    request_switch(directory, HistoryStore(directory).read_disk_id(), names.get(next_letter))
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


@pytest.mark.parametrize("next_letter", ["", "a"])
def test_disk_with_room_only_for_the_request_switches(tmp_path, monkeypatch, next_letter):
    create_run(tmp_path, "a")
    switch_run(tmp_path)
    create_run(tmp_path, "b")

    def create_directory(path):
        if (tmp_path / CHUNK_FILE).exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        path.mkdir(parents=True, exist_ok=True)

    monkeypatch.setattr(inactive_runs, "create_directory", create_directory)
    switch_run(tmp_path, next_letter)
    assert "".join(path.read_text() for path in tmp_path.rglob("*.chunks")) == next_letter
    assert (tmp_path / CHUNK_FILE).exists() == bool(next_letter)


def test_previous_run_is_deleted_if_few_inodes_are_free(tmp_path, monkeypatch):
    create_run(tmp_path, "a")
    status = os.statvfs_result((4096, 4096, 1 << 20, 1 << 19, 1 << 19, 400, 1, 1, 0, 255))
    monkeypatch.setattr(os, "statvfs", lambda _: status)
    switch_run(tmp_path)
    assert not any(tmp_path.glob("runs/*"))
