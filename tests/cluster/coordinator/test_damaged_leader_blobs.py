"""A leader whose own blob is damaged or unreadable blames no machine's disk for that."""

from contextlib import ExitStack

import pytest

from exactring.storage.blob_store import BlobStore, open_run_blobs
from tests.support.cli.run_switching import write_dataset_job
from tests.support.commands import list_events, start_coordinator, start_machine, wait_for_status
from tests.support.waiting import wait_until


@pytest.mark.slow
@pytest.mark.parametrize("is_unreadable", [False, True])
def test_damaged_blob_of_the_leader_is_not_sent_and_blames_no_disk(tmp_path, is_unreadable):
    job, run_directory = write_dataset_job(tmp_path, 1), tmp_path / "run"
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, run_directory, "--min-workers", 3)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_status(url, lambda status: status.state == "paused")  # it has loaded its blobs
        blobs = open_run_blobs(run_directory)
        for path in map(blobs.get_path, hashes := wait_until(blobs.list_stored_hashes)):
            if is_unreadable:
                path.unlink()
                path.symlink_to("/proc/self/mem")
            else:
                path.write_bytes(b"x" + path.read_bytes()[1:])
        start_machine(stack, url, tmp_path / "c")
        wait_for_status(url, lambda status: status.state == "finished")
    assert not list_events(run_directory, "quarantined")
    for name in "abc":
        store = BlobStore(tmp_path / name / "history/revisions")
        assert hashes >= store.list_stored_hashes() == set(store.list_intact_hashes()) != set()
