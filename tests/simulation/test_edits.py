"""Edits under random faults, with coordinators that have earlier job files or the run's origin."""

import pytest

from exactring.job.hashes import hash_job
from exactring.storage.commit_record import hash_content
from tests.simulation.faults import run_history
from tests.simulation.world import Scenario
from tests.support.ledgers import build_ledger


@pytest.mark.parametrize(
    "seeds", [range(4), pytest.param(range(4, 80), marks=pytest.mark.slow)], ids=str
)
@pytest.mark.parametrize("origin_step", [0, 30])
def test_final_ledger_is_that_of_a_new_run_of_the_last_job_file(origin_step, seeds):
    for seed in seeds:
        world = run_history(seed, Scenario(edit_count=3, origin_step=origin_step))
        run, record = world.run, world.published.record
        assert world.published.entries == build_ledger(run.job), seed
        assert world.final_status.job_hash == hash_job(run.job), seed
        assert run.lineage and record.lineage_hash == hash_content(run.lineage), seed
        voters = (world.disks[member.name] for member in record.members)
        assert all(disk.files[record.lineage_hash] == run.lineage for disk in voters), seed
