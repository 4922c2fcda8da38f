import threading

import pytest


@pytest.fixture(autouse=True)
def join_shard_downloads(monkeypatch):
    """It ends before monkeypatch, so that no download goes on without the test's AWS variables."""
    yield
    for thread in threading.enumerate():
        if thread.name.startswith("shards_"):
            thread.join(30)
