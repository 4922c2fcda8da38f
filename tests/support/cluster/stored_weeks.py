"""Unexported runs with equal settings in the data directories of handover_copies.py."""

from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.replica import Replica
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest
from exactring.storage.commit_record import CheckpointId, CommitRecord, History, hash_content
from exactring.storage.directories.run_paths import format_run_name, list_run_directories
from tests.support.cluster.handover_copies import TIMEOUT_S
from tests.support.cluster.history_store import JOB, LEDGER

CHUNK_COUNT = 8
CHUNK_BYTES = 16 << 10
ARCHIVE_STEP = 2


def list_chunks(run_id, step):
    states = (f"{run_id} {step} {i}".encode().ljust(CHUNK_BYTES) for i in range(CHUNK_COUNT))
    return [ChunkState(index, hash_chunk_state(state), state) for index, state in enumerate(states)]


def build_week(number, step=4, epoch=1):
    run_id = f"{number:032x}"
    manifests = {
        item: b"".join(chunk.state_hash for chunk in list_chunks(run_id, item))
        for item in (ARCHIVE_STEP, step)
    }
    archive, save = (CheckpointId(key, hash_manifest(item)) for key, item in manifests.items())
    record = CommitRecord(
        run_id=run_id,
        epoch=epoch,
        sequence=step,
        members=(),
        settings_hash=hash_job_settings(JOB),
        job_hashes=(hash_job(JOB),),
        lineage_hash=hash_content(run_id.encode()),
        step=step,
        data_cursor=0,
        chain_hash=LEDGER[step].chain_hash,
        recent_saves=(save,),
        archives=(archive,),
    )
    by_hash = {hash_manifest(item): item for item in manifests.values()}
    return History(record, JOB, LEDGER[: step + 1], by_hash)


def store_week(machine, week, is_published=True, steps=None, is_current=False):
    record, path = week.record, machine.path
    store = Replica(path if is_current else path / "runs" / format_run_name(record.run_id, "0" * 8))
    store.open_for_writing()
    store.store_promise(record.epoch, "leader")
    store.blobs.add_blob(record.run_id.encode())
    store.store_history(week, is_published=is_published)
    for step in record.retention.steps if steps is None else steps:
        store.checkpoints.write_chunks(step, list_chunks(record.run_id, step))
    return store


def find_week(machine, week):
    for store in map(Replica, (machine.path, *list_run_directories(machine.path))):
        if (record := store.read_stored_record()) and record.run_id == week.record.run_id:
            return store
    return None


def has_whole_week(machine, week):
    store, record = find_week(machine, week), week.record
    if store is None or store.read_history(is_published=True) != week:
        return False
    return store.blobs.has_blob(record.lineage_hash) and all(
        all(store.checkpoints.read_chunks(step, [c[:2] for c in list_chunks(record.run_id, step)]))
        for step in record.retention.steps
    )


def hand_over(leaver, others, **options):
    sender = CopySender(leaver.path, None, is_preemptible=leaver.is_preemptible)
    return sender.confirm_copies([other.peer for other in others], TIMEOUT_S, **options)
