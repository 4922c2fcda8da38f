"""Helpers that compat/test_release_4.py shares with other tests."""

from contextlib import contextmanager
from pathlib import Path

from tests.support.commands import list_events


@contextmanager
def assert_resumes_checkpoint(run_directory):
    """A recomputation from step 0 would give the same hashes without reading a checkpoint."""
    directory = Path(run_directory)
    old_count = len(list_events(directory, "generation_started")) if directory.exists() else 0
    yield
    events = list_events(directory, "generation_started")[old_count:]
    assert {event["source"] for event in events} - {"memory"} == {"disk"}
