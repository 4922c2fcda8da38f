"""Which of two runs of one job a leader without a store may continue, if one was deleted."""

from types import SimpleNamespace

import pytest

from exactring.cluster.control.membership.foreign_runs import ForeignRuns
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import DeletedRun
from exactring.storage.directories.run_descriptions import MachineRuns, StoredRun
from tests.support.jobs import build_job

HASH = "0" * 64


@pytest.mark.parametrize("is_revived", [False, True])
def test_deleted_run_yields_to_another_run_unless_it_was_continued(is_revived):
    run = SimpleNamespace(hash_settings=lambda: HASH, job=build_job(), expected_machines=())
    foreign_runs = ForeignRuns(SimpleNamespace(run=run), roster=None)
    deleted, other = (StoredRun(run_id, HASH, run_id, True) for run_id in ("deleted", "other"))
    deletions = {"deleted": DeletedRun(5, HASH, HASH)}
    runs = MachineRuns(deleted if is_revived else None, (other,), deletions)
    foreign_runs.record_runs(MachineState(runs=runs))
    assert foreign_runs.is_own_run(deleted, None) == is_revived
    assert foreign_runs.is_own_run(other, None)
