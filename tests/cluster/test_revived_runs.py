"""Which of two runs of one job a leader without a store may continue, if one was deleted."""

from types import SimpleNamespace

import pytest

from exactring.cluster.control.membership.foreign_runs import ForeignRuns
from exactring.cluster.protocol import MachineState
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import DeletedRun, RetainedRun
from exactring.storage.directories.machine_record import Votes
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


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("is_replay", [False, True])
def test_finished_replay_of_a_revision_does_not_replace_a_stopped_run(is_replay, is_listed):
    run = SimpleNamespace(hash_settings=lambda: HASH, job=build_job(), expected_machines=())
    foreign_runs = ForeignRuns(SimpleNamespace(run=run), roster=None)
    settings_hash, job_hashes = "1" * 64 if is_replay else HASH, (hash_job(run.job),)
    stopped = StoredRun("stopped", HASH, "stopped", True, job_hashes=(HASH,))
    finished = StoredRun("finished", settings_hash, "finished", True, job_hashes, job_hashes)
    entry = RetainedRun(
        run_id="finished",
        settings_hash=settings_hash,
        job_hashes=job_hashes,
        step=5,
        chain_hash=HASH,
        record_order=(1, 1),
        is_finished=True,
    )
    inactive, listed = ((), (entry,)) if is_listed else ((finished,), ())
    runs = MachineRuns(stopped, inactive, {}, Votes(runs=listed))
    foreign_runs.record_runs(MachineState(runs=runs))
    assert foreign_runs.is_own_run(stopped, None) == is_replay
