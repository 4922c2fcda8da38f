"""The duration of a handover must not grow with the square of the archive count."""

from contextlib import ExitStack

import pytest

from exactring.storage.directories.history import HistoryStore
from tests.faults.handover_audit import count_fewest_copies
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.waiting import wait_until

ARCHIVE_COUNT = 500
JOB = f"""steps = 2000
global_batch_size = 16
model.hidden_sizes = [4]
model.embedding_size = 2
[data.synthetic]
record_count = 10_007
numeric_column_count = 7
categorical_cardinalities = {[5] * 60}
"""


@pytest.mark.slow
def test_both_holders_hand_over_all_of_many_small_archives(tmp_path):
    (job := tmp_path / "job.toml").write_text(JOB)
    sources, targets = ([tmp_path / name for name in names] for names in ("ab", "cd"))
    options = "--archive-interval", 1, "--until-step", ARCHIVE_COUNT, "--replicas", 2
    options += "--recompute-fraction", 0
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "run", *options)
        holders = [start_machine(stack, url, path, "--threads", 1) for path in sources]
        wait_for_status(url, lambda status: status.state == "stopped")
        for path in targets:
            start_machine(stack, url, path, "--threads", 1)
        for path in targets:
            wait_until(HistoryStore(path).read_published_record, COMMAND_TIMEOUT_S)
        for holder in holders:
            holder.terminate()
        assert [holder.wait(COMMAND_TIMEOUT_S) for holder in holders] == [0, 0]
    copy_counts = count_fewest_copies(sources, targets)
    assert list(copy_counts.values()).count(2) == len(copy_counts) >= ARCHIVE_COUNT
