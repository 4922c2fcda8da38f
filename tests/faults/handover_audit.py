"""Auditing the archives and the inactive runs on the disks that remain after a handover."""

import json
from collections import Counter

from tests.faults.disks import list_intact_chunks
from tests.faults.promises import Promise, Violation


def count_fewest_copies(sources, holders):
    """Return, for each permanent checkpoint in the data directories sources, its copies in holders.

    Those are the archives, and all checkpoints of the unexported runs in runs/. Nothing deletes
    them, so holders may be running.
    """
    expected = {}
    for path, record, is_inactive in (run for source in sources for run in _list_runs(source)):
        if not (is_inactive and record["exported_step"] == record["step"]):
            steps = [item["step"] for item in record["archives"]] + [record["step"]] * is_inactive
            for step in steps:
                keys = expected.setdefault((record["run_id"], step), set())
                keys |= list_intact_chunks(path / f"checkpoints/step-{step:09d}")
    counts = {}
    for (run_id, step), keys in expected.items():
        copies = Counter()
        for holder in holders:
            paths = (
                run / f"checkpoints/step-{step:09d}" for run in (holder, *holder.glob("runs/*"))
            )
            copies.update(set().union(*map(list_intact_chunks, paths)))
        if keys:
            counts[f"step {step} of run {run_id}"] = min(copies[key] for key in keys)
    return counts


def check_handover_audits(events):
    for audit in (event for event in events if event["kind"] == "handover_audit"):
        for checkpoint, copy_count in audit["copy_counts"].items():
            if copy_count < 2:
                message = f"a chunk of {checkpoint} is on {copy_count} machines"
                yield Violation(Promise.HANDED_OVER_COPIES, message)


def _list_runs(directory):
    for path in (directory, *directory.glob("runs/*")):
        state_path = path / "history/state.json"
        if state_path.exists() and (
            record := json.loads(state_path.read_bytes())["state"]["published"]
        ):
            yield path, record, path != directory
