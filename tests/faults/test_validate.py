"""The checks, on small records with one defect each."""

import hashlib
import json
import random

import pytest

from tests.faults.disks import combine_chunk_digests
from tests.faults.promises import Promise
from tests.faults.traffic import summarize_response
from tests.faults.validate import (
    Reference,
    check_bounded_voters,
    check_durable_saves,
    check_monotonic_head,
    validate_record,
)


def build_reference(step_count):
    lines, chain_hash = [], ""
    for step in range(step_count + 1):
        entry = {"chain_hash": chain_hash, "data_cursor": step, "step": step}
        entry["weights_hash"] = f"{step:064x}"
        chain_hash = hashlib.sha256(json.dumps(entry, separators=(",", ":")).encode()).hexdigest()
        lines.append(json.dumps(entry | {"chain_hash": chain_hash}) + "\n")
    return Reference("".join(lines).encode())


REFERENCE = build_reference(9)


def build_read(start_s, request, content, end_s=None, **fields):
    times = {"start_s": start_s, "end_s": end_s or start_s + 0.5}
    fields |= summarize_response(request, 200, content)
    return {"kind": "read", "request": request, **times, **fields}


def build_status_read(start_s, step, end_s=None, **changes):
    status = {"state": "running", "reason": None, "worker_count": 2, "machine_count": 2}
    status |= {"saved_step": step, "run_id": "a", **REFERENCE.entries[step], **changes}
    return build_read(start_s, "status", json.dumps(status).encode(), end_s)


def build_ledger_read(start_s, from_step, steps):
    content = b"".join(REFERENCE.lines[step] for step in steps)
    return build_read(start_s, "ledger", content, from_step=from_step)


def build_export_read(start_s, step, checkpoints):
    """checkpoints maps each step to the step whose weights its checkpoint has."""
    read = build_ledger_read(start_s, 0, range(step + 1)) | {"request": "export"}
    read["response"]["checkpoints"] = [
        {"step": key, "weights_hash": REFERENCE.entries[value]["weights_hash"]}
        for key, value in checkpoints.items()
    ]
    return read


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        (build_status_read(2, 5), set()),
        (build_status_read(1.2, 4), set()),
        (build_ledger_read(2, 6, []), set()),
        (build_ledger_read(2, 4, [4, 5, 6]), set()),
        (build_status_read(2, 4), {Promise.MONOTONIC_HEAD}),
        (build_ledger_read(2, 5, []), {Promise.MONOTONIC_HEAD}),
        (build_ledger_read(2, 4, [4, 6]), {Promise.EVERY_STEP_ONCE}),
        (build_ledger_read(2, 4, [4, 4, 6]), {Promise.SAME_HASHES}),
        (build_status_read(2, 6, weights_hash="0"), {Promise.SAME_HASHES}),
        (build_status_read(2, 5, chain_hash="0"), {Promise.SAME_HASHES, Promise.IMMUTABLE_HASHES}),
        (build_status_read(2, 6, run_id="b"), {Promise.IMMUTABLE_HASHES}),
        (build_status_read(2, 6, state="paused"), {Promise.PAUSE_OR_REFUSE}),
        (build_status_read(2, 6, state="failed", reason="x"), {Promise.PAUSE_OR_REFUSE}),
        (build_status_read(2, 6, machine_count=1), {Promise.PAUSE_OR_REFUSE}),
        (build_status_read(2, 6, saved_step=None), {Promise.VALID_RESPONSES}),
        (build_status_read(2, 6, recomputed_step=3), {Promise.VALID_RESPONSES}),
        (build_export_read(2, 6, {3: 3, 6: 6}), set()),
        (build_export_read(2, 4, {4: 4}), {Promise.MONOTONIC_HEAD}),
        (build_export_read(2, 6, {3: 3}), {Promise.COMPLETE_EXPORTS}),
        (build_export_read(2, 6, {3: 2, 6: 6}), {Promise.COMPLETE_EXPORTS}),
        (build_read(2, "status", b"{"), {Promise.VALID_RESPONSES}),
        ({"kind": "audit", "start_s": 2, "disks": []}, {Promise.DURABLE_SAVES}),
    ],
)
def test_event_after_a_read_of_step_5(event, expected):
    violations = validate_record([build_status_read(1, 5), event], REFERENCE)
    assert {violation.promise for violation in violations} == expected


@pytest.mark.parametrize(
    ("disk_ids", "is_valid"), [(range(15), True), (range(16), False), ([0, 1, 1], False)]
)
def test_members_of_a_record_are_few_and_distinct(disk_ids, is_valid):
    members = [{"name": index, "disk_id": disk_id} for index, disk_id in enumerate(disk_ids)]
    audit = {"disks": [{"machine": "machine-0", "record": {"members": members}}]}
    assert is_valid != bool(list(check_bounded_voters(audit)))


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        (build_status_read(3, 4, run_id="b"), set()),
        (build_status_read(3, 3, run_id="b"), {Promise.BACKUP_IS_SAVED}),
        (build_status_read(3, 4) | {"route": "backup"}, set()),
        (build_status_read(3, 3) | {"route": "backup"}, {Promise.BACKUP_IS_SAVED}),
    ],
)
def test_event_after_the_resumption_of_a_backup_of_step_4(event, expected):
    events = [build_status_read(1, 6, backup_step=4), {"kind": "resumption", "start_s": 2}, event]
    assert {violation.promise for violation in validate_record(events, REFERENCE)} == expected


@pytest.mark.parametrize(("zones", "expected"), [("aba", []), ("aab", [Promise.TWO_ZONES])])
def test_chunk_on_the_first_two_of_three_machines(zones, expected):
    tensors, digest = [("output.bias", 1, 1, 1)], "00" * 32
    entry = {"data_cursor": 0, "weights_hash": combine_chunk_digests(tensors, [digest])}
    reference = Reference(json.dumps(entry).encode())
    save = {"step": 0, "manifest_hash": "manifest"}
    checkpoint = {"step": 0, "manifests": {"manifest": ["state"]}, "chunks": {"0:state": digest}}
    shared = {"tensors": tensors, "ledger_sha256": reference.hash_lines(0, 0)}
    shared["record"] = {"step": 0, "data_cursor": 0, "recent_saves": [save]}
    disks = [
        {"machine": index, "disk_id": index, "zone": zone, **shared}
        | {"checkpoints": [checkpoint] * (index < 2)}
        for index, zone in enumerate(zones)
    ]
    audit, reads = {"start_s": 2, "disks": disks}, [build_status_read(1, 0)]
    assert [item.promise for item in check_durable_saves(audit, reads, reference)] == expected


def test_empty_record_is_not_a_pass():
    assert validate_record([], REFERENCE)


def test_monotonic_head_equals_a_comparison_of_all_pairs():
    generator = random.Random(1)
    for _ in range(300):
        starts_s = [generator.random() for _ in range(5)]
        reads = [
            build_status_read(start_s, generator.randrange(3), start_s + generator.random())
            for start_s in starts_s
        ]
        stale_count = sum(
            any(
                a["end_s"] < b["start_s"] and a["response"]["step"] > b["response"]["step"]
                for a in reads
            )
            for b in reads
        )
        assert len(list(check_monotonic_head(reads))) == stale_count
