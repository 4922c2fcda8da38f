"""Helpers that cluster/test_history_store.py shares with other tests."""

from msgspec.structs import replace

from exactring.cluster.protocol import Commit
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import CheckpointId, CommitRecord
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger

JOB = build_job()
LEDGER = build_ledger(JOB)
MANIFEST = bytes(64)


def commit_entries(
    store, sequence, entries, epoch=1, leader_id="leader", jobs=(JOB,), members=(), **fields
):
    """Return whether the store accepted a record that ends with entries."""
    record = CommitRecord(
        run_id="run",
        epoch=epoch,
        sequence=sequence,
        members=members,
        settings_hash=hash_job_settings(JOB),
        job_hashes=tuple(map(hash_job, jobs)),
        step=entries[-1].step,
        data_cursor=0,
        chain_hash=entries[-1].chain_hash,
        recent_saves=(CheckpointId(entries[-1].step, hash_manifest(MANIFEST)),),
    )
    record = replace(record, **fields)
    store.store_commit(Commit(record, leader_id, jobs[-1], [MANIFEST]), entries)
    return store.read_machine_state().record == record
