"""An inactive run shares its voters with the current one, and so their retirement."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.control.commit.run_catalog import RunCatalog
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import EMPTY_HASH, CheckpointId, CommitRecord, MachineId
from exactring.storage.retained_runs import describe_run, expand_runs

RECORD = CommitRecord(
    run_id="current",
    epoch=1,
    sequence=1,
    members=(),
    settings_hash=EMPTY_HASH,
    job_hashes=(EMPTY_HASH,),
    step=0,
    data_cursor=0,
    chain_hash=EMPTY_HASH,
    recent_saves=(CheckpointId(0, EMPTY_HASH),),
)


@pytest.mark.parametrize("has_retired_all", [False, True])
def test_inactive_run_resumes_under_a_new_run_id_if_all_voters_were_retired(has_retired_all):
    members = tuple(MachineId(name, f"disk-{name}") for name in "cd")
    inactive = replace(RECORD, run_id="inactive")
    catalog = RunCatalog(SimpleNamespace(), SimpleNamespace())
    catalog.add_runs([replace(describe_run(inactive, inactive), members=(), order=(0, 0))])
    if has_retired_all:
        catalog.require_new_run_ids()
    runs = catalog.propose_runs([members])
    current = replace(RECORD, epoch=2, members=members, retained_runs=runs)
    state = MachineState(record=inactive, published=inactive)
    evidence = Evidence(
        reports=[Report(machine, state) for machine in members],
        run_id="inactive",
        listed_run=expand_runs(current, current)[0],
    )
    decision = choose_head(evidence)
    assert (decision.wait_reason, decision.needs_new_run_id) == (None, has_retired_all)
