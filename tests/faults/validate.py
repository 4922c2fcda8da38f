"""Checks a record against each promise. Every check yields its violations."""

import hashlib
import itertools
import json
import math

from tests.faults.backup_audit import check_backup_audits, check_exported_archives
from tests.faults.disks import combine_chunk_digests
from tests.faults.handover_audit import check_handover_audits
from tests.faults.promises import Promise, Violation

STATES = {"starting", "running", "recovering", "paused", "stopped", "finished", "failed"}
HASH_NAMES = "weights_hash", "chain_hash", "manifest_hash"
MAX_VOTER_COUNT = 15
MAX_UNPUBLISHED_CHECKPOINTS = 4  # saves in flight or abandoned, beyond the record's checkpoints


class Reference:
    """The ledger of a clean one-worker run."""

    def __init__(self, content):
        self.lines = content.splitlines(keepends=True)
        self.entries = [json.loads(line) for line in self.lines]

    def hash_lines(self, first_step, last_step):
        return hashlib.sha256(b"".join(self.lines[first_step : last_step + 1])).hexdigest()


def validate_record(events, reference, min_workers=1, allows_overflow=False):
    reads = [event for event in events if event["kind"] == "read"]
    answered = [read for read in reads if "response" in read]
    published = list_published_reads(events)
    violations = [
        *check_chain(reference),
        *check_responses(reads, published),
        *check_same_hashes(published, reference),
        *check_exports(published, reference),
        *check_handover_audits(events),
        *check_backups(answered),
        *check_backup_audits(events, reference),
        *check_exported_archives(events),
        *check_immutable_hashes(answered, HASH_NAMES),
        *check_states(answered, min_workers, allows_overflow),
    ]
    for run_events in split_into_runs(events):
        run_reads = [event for event in run_events if "response" in event and not is_backup(event)]
        violations += check_monotonic_head(run_reads)
        violations += check_immutable_hashes(run_reads, ("run_id",))
        for audit in (event for event in run_events if event["kind"] == "audit"):
            violations += check_durable_saves(audit, list_published_reads(run_reads), reference)
    for audit in (event for event in events if event["kind"] == "audit"):
        violations += check_bounded_disk(audit)
        violations += check_bounded_voters(audit)
    return violations


def split_into_runs(events):
    """Yield the events of each run. A read that overlaps a resumption may belong to either."""
    edges_s = [event["start_s"] for event in events if event["kind"] == "resumption"]
    for start_s, stop_s in itertools.pairwise([-math.inf, *edges_s, math.inf]):
        yield [
            event
            for event in events
            if start_s < event["start_s"] and event.get("end_s", event["start_s"]) <= stop_s
        ]


def is_backup(read):
    return read.get("route") == "backup"


def find_last_step(events):
    """Return the step up to which the reference is needed."""
    audits = (event["disks"] for event in events if event["kind"] == "audit")
    steps = [disk["record"]["step"] for disks in audits for disk in disks if disk["record"]]
    return max([0, *map(get_step, list_published_reads(events)), *steps])


def list_published_reads(events):
    return [event for event in events if event.get("response", {}).get("step") is not None]


def get_step(read):
    return read["response"]["step"]


def check_chain(reference):
    """Published ledgers must equal the reference byte by byte, so this covers them too."""
    chain_hash, cursor = "", -1
    for step, entry in enumerate(reference.entries):
        text = json.dumps(entry | {"chain_hash": chain_hash}, sort_keys=True, separators=(",", ":"))
        chain_hash = hashlib.sha256(text.encode()).hexdigest()
        is_linked = (entry["step"], entry["chain_hash"]) == (step, chain_hash)
        if not is_linked or entry["data_cursor"] <= cursor:
            yield Violation(Promise.EVERY_STEP_ONCE, f"the reference breaks at step {step}")
            return
        cursor = entry["data_cursor"]


def check_responses(reads, published):
    if not published:
        yield Violation(Promise.VALID_RESPONSES, "no read returned a saved step")
    for read in reads:
        if "malformed" in read or read["code"] not in (None, 200, 503):
            yield Violation(Promise.VALID_RESPONSES, "malformed response or wrong code", (read,))
        elif read["request"] == "status" and (status := read.get("response")):
            is_null = {status.get(name) is None for name in ("step", "weights_hash", "chain_hash")}
            if len(is_null) > 1 or status["state"] not in STATES:
                yield Violation(Promise.VALID_RESPONSES, "inconsistent status", (read,))
            elif status["state"] == "running" and status.get("recomputed_step") is not None:
                yield Violation(Promise.VALID_RESPONSES, "running during a recomputation", (read,))


def check_same_hashes(published, reference):
    for read in published:
        step, response = get_step(read), read["response"]
        if step >= len(reference.entries):
            yield Violation(Promise.SAME_HASHES, f"the reference ends before step {step}", (read,))
            continue
        for name in ("weights_hash", "chain_hash"):
            if name in response and response[name] != reference.entries[step][name]:
                yield Violation(Promise.SAME_HASHES, f"{name} differs at step {step}", (read,))
        if read["request"] in ("ledger", "export"):
            steps = f"steps {read['from_step']} to {step}"
            if response["entry_count"] != step - read["from_step"] + 1:
                yield Violation(Promise.EVERY_STEP_ONCE, f"wrong entry count for {steps}", (read,))
            elif response["sha256"] != reference.hash_lines(read["from_step"], step):
                yield Violation(Promise.SAME_HASHES, f"the ledger differs in {steps}", (read,))


def check_exports(published, reference):
    for read in (read for read in published if read["request"] == "export"):
        hashes = {item["step"]: item["weights_hash"] for item in read["response"]["checkpoints"]}
        if max(hashes, default=None) != get_step(read):
            yield Violation(Promise.COMPLETE_EXPORTS, "the last step has no checkpoint", (read,))
        for step, weights_hash in hashes.items():
            if step >= len(reference.entries):
                continue  # check_same_hashes reports it
            if weights_hash != reference.entries[step]["weights_hash"]:
                yield Violation(Promise.COMPLETE_EXPORTS, f"checkpoint {step} differs", (read,))


def check_monotonic_head(answered):
    """The head only grows, so this order is all that linearizability asks of it."""
    return check_order(Promise.MONOTONIC_HEAD, list_published_reads(answered), answered)


def check_backups(answered):
    """No read of any run or of the backup is behind a backup that was complete before it."""
    bounds = [read for read in list_published_reads(answered) if is_backup(read)]
    for read in answered:
        if (step := read["response"].get("backup_step")) is not None:
            bounds.append(read | {"response": read["response"] | {"step": step}})
    return check_order(Promise.BACKUP_IS_SAVED, bounds, answered)


def check_order(promise, bounds, answered):
    """No read of answered may return an older step than one of bounds that ended before it."""
    ended = sorted(bounds, key=lambda read: read["end_s"], reverse=True)
    highest = None
    for read in sorted(answered, key=lambda read: read["start_s"]):
        while ended and ended[-1]["end_s"] < read["start_s"]:
            highest = max(highest or ended[-1], ended.pop(), key=get_step)
        max_head = get_step(read)
        if max_head is None and read["request"] == "ledger":
            max_head = read["from_step"] - 1  # an empty response puts the head before from_step
        if highest and max_head is not None and max_head < get_step(highest):
            message = f"the head went from step {get_step(highest)} back to {max_head}"
            yield Violation(promise, message, (highest, read))


def check_immutable_hashes(answered, names):
    """A manifest also covers the moments, so an export's must equal those that were published."""
    first_reads = {}
    for read in list_published_reads(answered):
        items = [read["response"], *read["response"].get("checkpoints", ())]
        for item, name in itertools.product(items, names):
            if item.get(name) is not None:
                key = name if name == "run_id" else f"{name} of step {item['step']}"
                first_value, first = first_reads.setdefault(key, (item[name], read))
                if first_value != item[name]:
                    yield Violation(Promise.IMMUTABLE_HASHES, f"{key} changed", (first, read))


def check_states(answered, min_workers, allows_overflow):
    for read in (read for read in answered if read["request"] == "status"):
        status = read["response"]
        state = status["state"]
        if state in ("paused", "failed") and not status["reason"]:
            yield Violation(Promise.PAUSE_OR_REFUSE, f"{state} without a reason", (read,))
        if state == "failed" and not (allows_overflow and status["exit_code"] == 3):
            yield Violation(Promise.PAUSE_OR_REFUSE, f"failed: {status['reason']}", (read,))
        if state == "running" and (
            status["worker_count"] < min_workers or status["machine_count"] < 2
        ):
            yield Violation(Promise.PAUSE_OR_REFUSE, "running with too few workers", (read,))


def check_durable_saves(audit, published, reference):
    """Some checkpoint at or past the newest step that a reader saw must be on two machines."""
    earlier = [read for read in published if read["end_s"] < audit["start_s"]]
    if not earlier:
        return
    highest = max(earlier, key=get_step)
    disks = [disk for disk in audit["disks"] if disk["record"]]
    candidates = {
        (save["step"], save["manifest_hash"])
        for disk in disks
        for save in disk["record"]["recent_saves"]
        if get_step(highest) <= save["step"] < len(reference.entries)
    }
    has_zones = len({disk.get("zone") for disk in disks} - {None}) > 1
    for promise, zone_count in ((Promise.DURABLE_SAVES, 1), (Promise.TWO_ZONES, 1 + has_zones)):
        defects = [
            find_checkpoint_defect(disks, *item, reference, zone_count)
            for item in sorted(candidates)
        ]
        if all(defects):
            message = f"step {get_step(highest)} is published, but " + (
                "; ".join(defects) or "no disk has a commit record for it"
            )
            yield Violation(promise, message, (highest,))
            return


def find_checkpoint_defect(disks, step, manifest_hash, reference, zone_count):
    """Return why the checkpoint is not saved on two machines in zone_count zones, or None."""
    if count_machines(disk for disk in disks if has_commit_record(disk, step, reference)) < 2:
        return f"the record and ledger of step {step} are on fewer than two machines"
    copies = [
        (disk, item) for disk in disks for item in disk["checkpoints"] if item["step"] == step
    ]
    with_manifest = [(disk, item) for disk, item in copies if manifest_hash in item["manifests"]]
    if count_machines(disk for disk, _ in with_manifest) < 2:
        return f"the manifest of step {step} is on fewer than two machines"
    digests = []
    for index, state_hash in enumerate(with_manifest[0][1]["manifests"][manifest_hash]):
        key = f"{index}:{state_hash}"
        holders = [(disk, item["chunks"][key]) for disk, item in copies if key in item["chunks"]]
        if count_machines(disk for disk, _ in holders) < 2:
            return f"chunk {index} of step {step} is on {len(holders)} machines"
        if len({disk.get("zone") or disk["machine"] for disk, _ in holders}) < zone_count:
            return f"chunk {index} of step {step} is in one zone"
        digests.append(holders[0][1])
    weights_hash = combine_chunk_digests(disks[0]["tensors"], digests)
    if weights_hash != reference.entries[step]["weights_hash"]:
        return f"the chunks of step {step} do not have the reference's weights_hash"
    return None


def has_commit_record(disk, step, reference):
    record = disk["record"]
    return (
        step <= record["step"] < len(reference.entries)
        and record["data_cursor"] == reference.entries[record["step"]]["data_cursor"]
        and disk["ledger_sha256"] == reference.hash_lines(0, record["step"])
    )


def count_machines(disks):
    """Copies count separately only if both the machine name and the disk id differ."""
    disks = list(disks)
    return min(len({disk[name] for disk in disks}) for name in ("machine", "disk_id"))


def check_bounded_disk(audit):
    for disk in (disk for disk in audit["disks"] if disk["record"]):
        retained = disk["record"]["recent_saves"] + disk["record"]["archives"]
        retained += disk["record"].get("spare_saves", [])[:2]
        steps = {item["step"] for item in disk["checkpoints"]} - {item["step"] for item in retained}
        if len(steps) > MAX_UNPUBLISHED_CHECKPOINTS:
            yield Violation(Promise.BOUNDED_DISK, f"{disk['machine']} keeps steps {sorted(steps)}")


def check_bounded_voters(audit):
    for disk in (disk for disk in audit["disks"] if disk["record"]):
        members = disk["record"]["members"]
        distinct_count = min(len({item[key] for item in members}) for key in ("name", "disk_id"))
        if not distinct_count == len(members) <= MAX_VOTER_COUNT:
            yield Violation(Promise.BOUNDED_VOTERS, f"{disk['machine']} has the members {members}")
