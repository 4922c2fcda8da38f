"""Building bundles, and forging them so that their checksums and hash chain stay consistent."""

import json
import shutil
from dataclasses import dataclass
from pathlib import Path

import msgspec

from exactring.audit.export import export_bundle
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.launch.launcher import run_local_cluster
from exactring.cluster.launch.local_cluster import LocalClusterSettings
from exactring.cluster.settings import RunOptions
from exactring.job.hashes import hash_job
from exactring.job.spec import Job
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import write_checksums
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest, split_hashes
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.ledger.entry import decode_entries, encode_entries, link_entry


@dataclass(frozen=True)
class ExportedRun:
    job_path: Path
    run_directory: Path
    bundle: Path


def train_and_export(job_path, directory, worker_count=1, **options):
    run_directory = directory / "run"
    run = load_run_settings(job_path, RunOptions(**options), run_directory)
    status = run_local_cluster(
        LocalClusterSettings(run=run, run_directory=run_directory, worker_count=worker_count)
    )
    assert status.state in ("finished", "stopped"), status
    export_bundle(run_directory, directory / "bundle")
    return ExportedRun(job_path, run_directory, directory / "bundle")


def edit_summary(bundle, **fields):
    path = bundle / "bundle.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    write_checksums(bundle)


def convert_to_format_1(bundle):
    """Give the bundle the form that earlier releases wrote, which has no package hash."""
    (bundle / "preprocessing/package.json").unlink()
    edit_summary(bundle, format_version=1, package_hash=None)


def forge_job(bundle, **fields):
    job = msgspec.structs.replace(Bundle(bundle).job, **fields)
    (bundle / "job.json").write_bytes(msgspec.json.encode(job))
    edit_summary(bundle, job_hash=hash_job(job))


def forge_ledger(bundle, step=None, **fields):
    """Replace fields of one entry, and link the whole chain again to the bundle's job."""
    job = msgspec.json.decode((bundle / "job.json").read_bytes(), type=Job)
    entries = []
    for entry in decode_entries((bundle / "ledger.jsonl").read_bytes()):
        changed = msgspec.structs.replace(entry, **fields) if entry.step == step else entry
        entries.append(link_entry(job, entries[-1] if entries else None, changed))
    (bundle / "ledger.jsonl").write_bytes(encode_entries(entries))
    edit_summary(bundle, chain_hash=entries[-1].chain_hash)


def append_ledger_step(bundle):
    """Repeat the last entry and checkpoint as a further step, and return that step."""
    entries = decode_entries((bundle / "ledger.jsonl").read_bytes())
    step, checkpoints = entries[-1].step + 1, Bundle(bundle).summary.checkpoints
    entries = [*entries, msgspec.structs.replace(entries[-1], step=step)]
    (bundle / "ledger.jsonl").write_bytes(encode_entries(entries))
    shutil.copytree(*(bundle / f"checkpoints/step-{x:09d}" for x in (step - 1, step)))
    added = msgspec.structs.replace(checkpoints[-1], step=step)
    checkpoints = msgspec.to_builtins([*checkpoints, added])
    edit_summary(bundle, step=step, failure=None, checkpoints=checkpoints)
    forge_ledger(bundle)
    return step


def forge_checkpoint(bundle, step, byte_index):
    """Flip one bit of the first chunk's state: a weight at its start, a moment at its end."""
    opened = Bundle(bundle)
    expected = enumerate(split_hashes(opened.read_manifest(step)))
    states = [bytearray(state) for state in opened.checkpoints.read_chunks(step, expected)]
    states[0][byte_index] ^= 1
    chunks = [ChunkState(i, hash_chunk_state(state), state) for i, state in enumerate(states)]
    manifest = b"".join(chunk.state_hash for chunk in chunks)
    store = CheckpointStore(bundle / "checkpoints")
    store.write_chunks(step, chunks, name="all")
    store.write_manifest(step, manifest)
    checkpoints = msgspec.to_builtins(opened.summary.checkpoints)
    for checkpoint in checkpoints:
        if checkpoint["step"] == step:
            checkpoint["manifest_hash"] = hash_manifest(manifest)
    edit_summary(bundle, checkpoints=checkpoints)


def remove_checkpoint(bundle, step):
    kept = [item for item in Bundle(bundle).summary.checkpoints if item.step != step]
    shutil.rmtree(bundle / "checkpoints" / f"step-{step:09d}")
    edit_summary(bundle, checkpoints=msgspec.to_builtins(kept))
