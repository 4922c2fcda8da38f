"""A leaving machine copies the history and the chunks of its inactive runs."""

import errno

import pytest
from msgspec.structs import replace

from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.protocol import Commit
from exactring.storage.directories import state_file
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk
from tests.support.cluster.history_store import LEDGER, commit_entries
from tests.support.cluster.inactive_runs import create_cluster as create_cluster
from tests.support.cluster.inactive_runs import read_states


def test_record_that_may_be_published_is_handed_over(create_cluster):
    cluster = create_cluster([None] * 4, 2)
    for store in cluster.stores:
        assert commit_entries(store, 2, LEDGER[5:9], members=cluster.members)
    cluster.hand_over(cluster.machines[:2], cluster.machines[2:])
    states = read_states(cluster.machines[2:]).values()
    assert [(state.published.step, state.record.step) for state in states] == [(4, 8)] * 2


def test_every_receiver_of_a_chunk_knows_its_run(create_cluster):
    cluster = create_cluster([None] * 7, 2)
    cluster.stores[0].checkpoints.write_chunks(4, [build_chunk(4, index) for index in range(32)])
    cluster.hand_over(cluster.machines[:1], staying := cluster.machines[2:])
    assert [run.run_id for m in staying for run in describe_runs(m.path).inactive] == ["run"] * 5


def test_full_disk_hands_over_its_data(create_cluster, monkeypatch):
    cluster, write_durably = create_cluster([None] * 4, 2), state_file.write_durably

    def write_or_fail(path, content):
        if path.is_relative_to(cluster.machines[0].path):
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, content)

    monkeypatch.setattr(state_file, "write_durably", write_or_fail)
    cluster.hand_over(cluster.machines[:1], cluster.machines[2:])
    assert len(read_states(cluster.machines[2:])) == 2


def test_retired_disks_receive_nothing(create_cluster):
    cluster = create_cluster([None] * 5, 3)
    (store, *retired_stores), retired = cluster.stores, cluster.members[1:]
    disk_ids = tuple(member.disk_id for member in retired)
    record = replace(store.read_stored_record(), sequence=2, retired_disk_ids=disk_ids)
    store.store_commit(Commit(record, "leader", None, []), [])
    store.checkpoints.write_chunks(4, [build_chunk(4, index) for index in range(32)])
    cluster.hand_over(cluster.machines[:1], cluster.machines[1:])
    assert [item.checkpoints.list_states() for item in retired_stores] == [{4: []}] * 2


@pytest.mark.parametrize("voter_count", [2, 3])
def test_chunks_of_a_run_with_a_damaged_state_go_to_machines_with_its_history(
    create_cluster, voter_count
):
    cluster = create_cluster([None] * 4, voter_count)
    (leaver, *staying), (store, *other_stores) = cluster.machines, cluster.stores
    store.checkpoints.write_chunks(4, [chunk := build_chunk(4, 0)])
    next(leaver.path.glob("runs/*/history/state.json")).write_text("damaged")
    for other in other_stores:
        stored = other.read_history(is_published=True)
        other.rename_corrupt_history()
        other.store_published(replace(stored, record=replace(stored.record, run_id="a" * 16)))
    (leaver.path / "runs/unknown-00000000").rename(leaver.path / f"runs/{'a' * 16}-00000000")
    result = CopySender(leaver.path, None).confirm_copies([m.peer for m in staying], TIMEOUT_S)
    assert result.is_complete == (voter_count == 3)
    assert all(other.checkpoints.list_states() == {4: [chunk[:2]]} for other in other_stores)


def test_second_leaver_supplies_a_manifest_that_the_first_had_damaged(create_cluster):
    cluster = create_cluster([None] * 4, 2)
    next(cluster.machines[0].path.rglob("*.manifest")).write_text("damaged")
    cluster.hand_over(cluster.machines[:2], staying := cluster.machines[2:])
    assert [len(state.manifest_hashes) for state in read_states(staying).values()] == [1, 1]
