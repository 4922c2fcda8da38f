import itertools
import threading

import pytest


@pytest.fixture(autouse=True)
def join_shard_downloads(monkeypatch):
    """It ends before monkeypatch, so that no download goes on without the test's AWS variables."""
    yield
    for thread in threading.enumerate():
        if thread.name.startswith("shards_"):
            thread.join(30)


@pytest.fixture
def server(running_server, monkeypatch):
    return running_server.configure_clients(monkeypatch)


@pytest.fixture
def use_separate_hosts(monkeypatch, tmp_path):
    """Commands of two hosts share no staging directory, and so no lock."""
    directories = (tmp_path / f"host-{number}" for number in itertools.count())

    def create_host_directory():
        (path := next(directories)).mkdir()
        return str(path)

    monkeypatch.setattr("tempfile.gettempdir", create_host_directory)
