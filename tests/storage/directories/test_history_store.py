import os
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactring.cluster.chunk_listing import ChunkListing
from exactring.cluster.replica import Replica
from exactring.cluster.run_reader import DirectoryReader
from exactring.job.hashes import hash_job
from exactring.job.spec import Exclusion
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest
from exactring.storage.commit_record import CheckpointId, MachineId, Retention
from exactring.storage.directories import blobs, ledger_spool
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.ledger_spool import LedgerSpool, encode_page
from exactring.storage.ledger.entry import decode_entries
from exactring.system import files
from tests.support.cluster.history_store import JOB, LEDGER, MANIFEST, commit_entries
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger


@pytest.fixture
def store(tmp_path):
    store = Replica(tmp_path)
    store.open_for_writing()
    store.store_promise(1, "leader")
    assert commit_entries(store, 1, LEDGER[:5])
    store.mark_published((1, 1))
    return store


def test_reader_sees_only_published_entries(store):
    assert commit_entries(store, 2, LEDGER[5:9])
    assert store.read_history(is_published=True).entries == LEDGER[:5]
    assert store.read_history(is_published=False).entries == LEDGER[:9]


@pytest.mark.parametrize(("published_step", "stored_step"), [(0, 0), (0, 3), (4, 4), (4, 8)])
def test_head_is_the_last_published_entry(tmp_path, published_step, stored_step):
    store = Replica(tmp_path)
    store.open_for_writing()
    store.store_promise(1, "leader")
    assert commit_entries(store, 1, LEDGER[: published_step + 1])
    store.mark_published((1, 1))
    assert commit_entries(store, 2, LEDGER[: stored_step + 1])
    history = store.read_history(is_published=True, is_head_only=True)
    assert history.entries == [LEDGER[published_step]]


def test_reader_sees_only_the_published_job_revision(store, tmp_path):
    reader, jobs = DirectoryReader(tmp_path), [JOB]
    for sequence in (2, 3):
        exclusion = Exclusion(start=0, stop=sequence, from_step=9)
        jobs.append(replace(JOB, exclusions=(*jobs[-1].exclusions, exclusion)))
        assert commit_entries(store, sequence, LEDGER[:5], jobs=jobs)
        assert reader.read_history(until_step=0).job == JOB
        assert store.read_history(is_published=False).job == jobs[-1]
    store.mark_published((1, 3))
    assert reader.read_history(until_step=0).job == jobs[-1]


@pytest.fixture
def non_voter(tmp_path):
    store = Replica(tmp_path / "non-voter")
    store.open_for_writing()
    store.store_promise(1, "leader")
    return store


def test_non_voter_copies_only_published_entries_that_it_lacks(store, non_voter):
    assert commit_entries(store, 2, LEDGER[5:9])
    assert non_voter.store_delta(store.read_delta(0, "", ()), "leader")
    assert non_voter.read_history(is_published=False).entries == LEDGER[:5]
    store.mark_published((1, 2))
    delta = store.read_delta(non_voter.read_ledger_size(), hash_job(JOB), ())
    assert (delta.job, decode_entries(delta.ledger)) == (None, LEDGER[5:9])
    assert non_voter.store_delta(delta, "leader")
    assert non_voter.read_history(is_published=True) == store.read_history(is_published=True)


def test_non_voter_keeps_old_chunks_but_no_superseded_orphan_manifest(store, non_voter):
    """A quarantined machine copies records for days, and gets no publication."""
    non_voter.checkpoints.write_chunks(4, [ChunkState(0, hash_chunk_state(b"state"), b"state")])
    for step in range(5, 11):
        assert non_voter.store_delta(store.read_delta(0, "", ()), "leader")
        assert commit_entries(store, step, [LEDGER[step]])
        store.mark_published((1, step))
    names = sorted(path.name for path in non_voter.checkpoints.directory.iterdir())
    assert names == ["step-000000004", "step-000000009"]


def test_voter_that_no_publication_frees_keeps_no_superseded_orphan_manifest(store):
    """A voter in a crash loop is marked only by records that add it again, without a new save."""
    store.checkpoints.write_chunks(4, [ChunkState(0, hash_chunk_state(b"state"), b"state")])
    store.checkpoints.write_manifest(2, MANIFEST)  # a crash interrupted its deletion
    for step in range(5, 11):
        assert commit_entries(store, step, [LEDGER[step]])
        store.mark_published((1, step), frees_checkpoints=False)
    names = sorted(path.name for path in store.checkpoints.directory.iterdir())
    assert names == ["step-000000004", "step-000000010"]


def test_next_save_frees_the_checkpoints_that_a_publication_has_left(store):
    """A voter in a crash loop gets no publication that frees them, or dies before the deletion."""
    for step in range(1, 5):
        store.checkpoints.write_chunks(step, [ChunkState(0, hash_chunk_state(b"a"), b"a")])
    assert commit_entries(store, 2, [LEDGER[5]])
    store.mark_published((1, 2), frees_checkpoints=False)
    assert commit_entries(store, 3, [LEDGER[6]])
    names = sorted(path.name for path in store.checkpoints.directory.iterdir())
    assert names == ["step-000000004", "step-000000005", "step-000000006"]


def test_late_commit_is_stored_while_a_new_generation_deletes_its_step(store, monkeypatch):
    sync_file = files.sync_file

    def sync_and_delete(file):
        sync_file(file)
        store.delete_checkpoints(Retention(20, (20,)))

    monkeypatch.setattr(files, "sync_file", sync_and_delete)
    assert commit_entries(store, 2, LEDGER[5:9])
    assert store.read_machine_state().manifest_hashes == ()


def test_step_that_is_deleted_during_a_listing_is_left_out(store, monkeypatch):
    for step in (3, 4):
        store.checkpoints.write_chunks(step, [ChunkState(0, hash_chunk_state(b"a"), b"a")])
    iterdir = Path.iterdir

    def delete_and_scan(path):
        if str(path).endswith("step-000000003"):
            os.rename(path, store.checkpoints.directory.with_name("deleted"))
        return iterdir(path)

    monkeypatch.setattr(Path, "iterdir", delete_and_scan)
    assert list(store.read_machine_state(has_listing=True).listing) == [4]


def test_non_voter_refuses_a_damaged_or_stale_copy(store, non_voter):
    delta = store.read_delta(0, "", ())
    damaged_ledger = delta.ledger.replace(b'"sample_count":0', b'"sample_count":1', 1)
    assert not non_voter.store_delta(replace(delta, ledger=damaged_ledger), "leader")
    assert not non_voter.store_delta(store.read_delta(7, "", ()), "leader")
    assert not non_voter.store_delta(replace(delta, job=build_job(seed=8)), "leader")
    non_voter.store_promise(2, "successor")
    assert not non_voter.store_delta(delta, "leader")
    assert non_voter.read_machine_state().record is None


def test_long_ledger_is_copied_and_read_in_blocks(store, non_voter, monkeypatch):
    monkeypatch.setattr(blobs, "BLOCK_BYTES", 700)
    assert commit_entries(store, 2, LEDGER[5:9])
    store.mark_published((1, 2))
    assert commit_entries(store, 3, LEDGER[9:11])
    blocks = [store.read_delta(0, "", ()).ledger]
    while blocks[-1]:
        blocks.append(store.read_delta(sum(map(len, blocks)), "", ()).ledger)
    assert len(blocks) > 4 and decode_entries(b"".join(blocks)) == LEDGER[:11]
    delta = store.read_delta(0, "", ())
    assert not non_voter.store_delta(delta, "leader", blocks[2:])
    assert not non_voter.store_delta(delta, "leader", blocks[1:2])
    assert non_voter.store_delta(delta, "leader", blocks[1:])
    assert non_voter.read_history(is_published=True).entries == LEDGER[:9]
    assert store.read_history(is_published=True, is_head_only=True).entries == [LEDGER[8]]
    assert [entry for page in store.read_ledger_pages(9) for entry in page] == LEDGER[:10]


def test_commit_from_a_spool_on_disk_equals_one_from_a_list(non_voter, tmp_path, monkeypatch):
    monkeypatch.setattr(ledger_spool, "MAX_MEMORY_BYTES", 1000)
    with closing(LedgerSpool(tmp_path)) as spool:
        for page in (LEDGER[:4], [], LEDGER[4:5], LEDGER[5:9]):
            spool.append_page(encode_page(page), len(page))
        assert [spool[index] for index in range(-9, 9)] == 2 * LEDGER[:9]
        assert commit_entries(non_voter, 1, spool)
    assert non_voter.read_history(is_published=False).entries == LEDGER[:9]


def test_chunks_are_listed_without_their_manifest(non_voter):
    states = [b"first", b"second", b"of another revision"]
    hashes = [hash_chunk_state(state) for state in states]
    non_voter.checkpoints.write_chunks(7, map(ChunkState, (0, 1, 2), hashes, states))
    listing, manifest = ChunkListing(), hashes[0] + hashes[1] + bytes(32)
    listing.finish_probe(non_voter.read_machine_state(has_listing=True).listing)
    assert listing.list_chunks(CheckpointId(7, hash_manifest(manifest)), manifest) == [0, 1]


def test_checkpoint_is_deleted_only_after_a_newer_one_is_complete(non_voter):
    def save_and_list_steps(step):
        non_voter.checkpoints.write_chunks(step, [ChunkState(0, hash_chunk_state(b"x"), b"x")])
        non_voter.delete_checkpoints(Retention(30, (30, 40)))
        return sorted(non_voter.checkpoints.list_states())

    assert save_and_list_steps(10) == [10]
    assert save_and_list_steps(20) == [20]
    assert save_and_list_steps(50) == [20, 50]  # it is not published, and may be abandoned
    assert save_and_list_steps(40) == [40, 50]


def test_directory_without_its_voters_names_no_saved_step(tmp_path):
    store = Replica(tmp_path / "machines/machine-20")
    store.open_for_writing()
    store.store_promise(1, "leader")
    voters = tuple(MachineId(f"machine-{index}", f"disk-{index}") for index in range(15))
    assert commit_entries(store, 1, LEDGER[:5], members=voters)
    store.mark_published((1, 1))
    assert DirectoryReader(tmp_path).read_status().saved_step is None


def test_stale_or_unlinked_commits_are_refused(store):
    assert not commit_entries(store, 2, LEDGER[5:9], leader_id="other")
    assert not commit_entries(store, 1, LEDGER[5:9])
    assert not commit_entries(store, 2, LEDGER[6:9])
    assert not commit_entries(store, 2, build_ledger(JOB, variant=1))
    store.store_promise(2, "successor")
    assert not commit_entries(store, 2, LEDGER[5:9])


def test_unpublished_entries_can_be_replaced(store):
    assert commit_entries(store, 2, LEDGER[5:9])
    assert commit_entries(store, 3, LEDGER[:7])
    assert store.read_history(is_published=False).entries == LEDGER[:7]


def test_unfinished_append_is_ignored(store, tmp_path):
    with next(tmp_path.glob("history/ledger-*")).open("ab") as file:
        file.write(b'{"step": 5, "wei')
    assert commit_entries(store, 2, LEDGER[5:9])
    assert store.read_history(is_published=False).entries == LEDGER[:9]


@pytest.mark.parametrize("pattern", ["state.json", "ledger-*", "job-*"])
def test_damaged_history_becomes_a_new_disk(store, tmp_path, pattern):
    disk_id = store.open_for_writing()
    path = next(tmp_path.glob(f"history/{pattern}"))
    path.write_bytes(path.read_bytes().replace(b"1", b"2", 1))
    assert store.open_for_writing() != disk_id
    assert store.read_machine_state().record is None
    assert len(list(tmp_path.glob("history.damaged-*"))) == 1


def test_swapped_directory_is_noticed(store, tmp_path):
    shutil.rmtree(tmp_path / "history")
    Replica(tmp_path).open_for_writing()
    with pytest.raises(DamagedHistoryError):
        store.read_promise()


def test_a_state_is_reported_only_after_its_directory_is_synced(store, tmp_path, monkeypatch):
    def fail_sync(_):
        raise OSError("the directory was not synced")

    with monkeypatch.context() as patch:
        patch.setattr("exactring.system.files.sync_directory", fail_sync)
        with pytest.raises(OSError, match="not synced"):
            store.store_promise(2, "successor")
    synced_directories = []
    monkeypatch.setattr(
        "exactring.storage.directories.state_file.sync_directory", synced_directories.append
    )
    for reader in (store, store, Replica(tmp_path)):
        assert reader.read_machine_state().promised_epoch == 2
    assert synced_directories == [tmp_path / "history"] * 2  # once for each process


def test_only_the_first_worker_to_begin_a_generation_deletes_abandoned_saves(tmp_path):
    store, content = Replica(tmp_path), b"state"

    def list_steps_after_start(generation, run_id="run"):
        for step in (10, 11, 12):
            store.checkpoints.write_chunks(
                step, [ChunkState(0, hash_chunk_state(content), content)]
            )
        store.begin_generation((run_id, generation), 12, None, last_recorded_step=10)
        return sorted(step for step, keys in store.checkpoints.list_states().items() if keys)

    assert list_steps_after_start(10) == [10, 12]
    assert list_steps_after_start(10) == list_steps_after_start(9) == [10, 11, 12]
    assert list_steps_after_start(11) == list_steps_after_start(1, "next") == [10, 12]
