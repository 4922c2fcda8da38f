"""Commit records and histories for tests that do not train."""

from exactring.job.hashes import hash_job, hash_job_settings
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import CheckpointId, CommitRecord, History


def build_history(job, entries, sequence=1, archive_steps=()):
    head = entries[-1]
    manifests = {step: step.to_bytes(64) for step in (*archive_steps, head.step)}
    checkpoints = {
        step: CheckpointId(step, hash_manifest(item)) for step, item in manifests.items()
    }
    record = CommitRecord(
        run_id="run",
        epoch=1,
        sequence=sequence,
        members=(),
        settings_hash=hash_job_settings(job),
        job_hashes=(hash_job(job),),
        step=head.step,
        data_cursor=head.data_cursor,
        chain_hash=head.chain_hash,
        recent_saves=(checkpoints[head.step],),
        archives=tuple(checkpoints[step] for step in archive_steps),
    )
    return History(record, job, entries, {hash_manifest(item): item for item in manifests.values()})
