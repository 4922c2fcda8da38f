"""Reads a backup with its own parser of the documented format, and checks it against the record."""

import hashlib
import json

import msgspec

from exactring.object_store import parse_path
from tests.faults.disks import _digest_weights, _list_tensors, combine_chunk_digests
from tests.faults.promises import Promise, Violation


def inspect_backup(location):
    """Return the hashes of the newest step's ledger and checkpoints. No writer may be running."""
    directory = parse_path(location)
    manifest = json.loads(max((directory / "manifests").glob("step-*.json")).read_bytes())
    record, tensors = manifest["record"], list(_list_tensors(manifest["job"]))
    ledger = directory / f"ledgers/step-{record['step']:09d}-{record['chain_hash']}.jsonl"
    return {
        "step": record["step"],
        "ledger_sha256": ledger.is_file() and hashlib.sha256(ledger.read_bytes()).hexdigest(),
        "checkpoints": [
            item | {"weights_hash": _hash_weights(directory, item, tensors)}
            for item in (*record["archives"], *record["recent_saves"])
        ],
    }


def check_backup_audits(events, reference):
    """The backup has every reported step, intact, with the archives that the disks name."""
    for audit in (event for event in events if event["kind"] == "backup_audit"):
        step, problems = audit["step"], []
        reads = (e for e in events if "response" in e and e["end_s"] < audit["start_s"])
        if step < max((read["response"].get("backup_step") or 0 for read in reads), default=0):
            problems.append("is before a reported backup_step")
        if audit["ledger_sha256"] != reference.hash_lines(0, step):
            problems.append("has another ledger")
        hashes = {item["step"]: item["weights_hash"] for item in audit["checkpoints"]}
        for item in sorted({*hashes, step, *_list_archive_steps(events, step)}):
            if [hashes.get(item)] != [
                e["weights_hash"] for e in reference.entries[item : item + 1]
            ]:
                problems.append(f"has no intact checkpoint {item}")
        for problem in problems:
            yield Violation(
                Promise.BACKUP_IS_SAVED, f"the backup of step {step} {problem}", (audit,)
            )


def check_exported_archives(events):
    """An export has each earlier archive that an audited record of its run names."""
    for read in (e for e in events if e.get("request") == "export" and "response" in e):
        steps = {item["step"] for item in read["response"].get("checkpoints", ())}
        expected = _list_archive_steps(
            events, max(steps, default=-1), read["response"].get("run_id")
        )
        if missing := sorted(expected - steps):
            yield Violation(
                Promise.COMPLETE_EXPORTS, f"the archives {missing} are missing", (read,)
            )


def _list_archive_steps(events, last_step, run_id=None):
    disks = (disk for event in events if event["kind"] == "audit" for disk in event["disks"])
    records = [disk["record"] for disk in disks if disk["record"]]
    own_records = (record for record in records if run_id in (None, record.get("run_id")))
    steps = {item["step"] for record in own_records for item in record.get("archives", ())}
    return {step for step in steps if step <= last_step}


def _hash_weights(directory, checkpoint, tensors):
    """Return None unless each chunk of checkpoint matches its manifest."""
    directory, digests = directory / f"checkpoints/step-{checkpoint['step']:09d}", {}
    try:
        path = directory / f"{checkpoint['manifest_hash']}.index"
        index = msgspec.msgpack.decode(path.read_bytes())
        for shard in index["shards"]:
            content, offset = (directory / shard["name"]).read_bytes(), 0
            for chunk_index, byte_count in shard["chunks"]:
                state, offset = content[offset : offset + byte_count], offset + byte_count
                key = chunk_index, hashlib.sha256(state).hexdigest()
                digests[key] = _digest_weights(state[: len(state) // 2])
        ordered = [digests[key] for key in enumerate(index["manifest"].hex(" ", 32).split())]
    except (FileNotFoundError, KeyError, msgspec.DecodeError):
        return None
    is_named = hashlib.sha256(index["manifest"]).hexdigest() == checkpoint["manifest_hash"]
    return combine_chunk_digests(tensors, ordered) if is_named else None
