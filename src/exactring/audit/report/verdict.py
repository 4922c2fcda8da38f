"""What the checks behind a report have and have not established."""

from typing import Literal, NamedTuple

from exactring.audit.report.facts import Facts
from exactring.audit.verify import UNCOVERED_CONTENT_NOTE
from exactring.numerics.sampling.ranges import count_indices, merge_ranges
from exactring.saved_state.signatures import describe_signer


class Verdict(NamedTuple):
    level: Literal["passed", "incomplete", "failed"]
    title: str
    details: list[str]


def decide_verdict(facts: Facts) -> Verdict:
    last_step = facts.entries[-1].step
    details = _describe_ledger(facts)
    if mismatches := [item.mismatch for item in facts.replays if item.mismatch]:
        return Verdict("failed", "A replay differs from the ledger", [*mismatches, *details])
    ranges = merge_ranges(
        [
            (item.from_step + 1, item.saved_step + 1)
            for item in facts.replays
            if item.saved_step > item.from_step
        ]
    )
    step_count = count_indices(ranges)
    if step_count == 0:
        details.append("No step was recomputed for this report: run `replay` and pass --replay.")
        return Verdict("incomplete", "Hashes verified; not replayed", details)
    intervals = ", ".join(f"{start} to {stop - 1}" for start, stop in ranges)
    details.append(
        f"The replay directories hold the ledger entries of steps {intervals}, and every hash "
        "matches. That they were recomputed, and not copied from the run, remains the word of "
        "whoever ran the replay: only a replay of your own proves it."
    )
    details += [
        f"The replay up to step {item.saved_step} keeps its checkpoints on other machines, so "
        "only their hashes were compared."
        for item in facts.replays
        if item.saved_step > item.from_step and not item.has_chunks
    ]
    details += [
        f"The result of the replay up to step {item.saved_step} is "
        f"{describe_signer(item.signer, facts.trusted_signers)}."
        for item in facts.replays
    ]
    details += [
        f"The replay up to step {item.saved_step} was of ANOTHER bundle with this ledger and "
        f"origin, {item.other_bundle_hash}. It says nothing about this bundle's other files."
        for item in facts.replays
        if item.other_bundle_hash
    ]
    if step_count < last_step:
        title = f"Hashes verified; only {step_count} of {last_step} steps replayed"
        return Verdict("incomplete", title, details)
    trusted = _find_trusted_steps(facts)
    if trusted and not any(
        (item.from_step, item.saved_step) == (0, last_step) for item in facts.replays
    ):
        details.append(
            f"No replay has recomputed the optimizer moments of steps {sorted(trusted)}, "
            "from which an interval starts: end another interval there."
        )
        return Verdict("incomplete", "Hashes verified; the replayed intervals do not join", details)
    compared = {0, *(checkpoint.step for item in facts.replays for checkpoint in item.checkpoints)}
    if facts.verification and (steps := sorted({*facts.verification.checkpoint_steps} - compared)):
        details.append(f"No replay has compared the optimizer moments of steps {steps}.")
    return Verdict("passed", f"Hashes verified; all {last_step} steps replayed", details)


def _describe_ledger(facts: Facts) -> list[str]:
    if facts.verification:
        details = [
            "Every file of the bundle matches its hash, the hash chain is unbroken, and the job, "
            "the model and the checkpoints match the ledger."
        ]
    else:
        details = ["The hash chain is unbroken, and the saved weights match the ledger."]
    signer = facts.verification.signer if facts.verification else None
    if facts.verification:
        details.append(f"The bundle is {describe_signer(signer, facts.trusted_signers)}.")
    if signer not in facts.trusted_signers:
        details.append(UNCOVERED_CONTENT_NOTE)
    last_step = facts.entries[-1].step
    if last_step < facts.job.steps:
        reason = f"; its unchecked reason: {facts.status.reason}" if facts.status.reason else ""
        details.append(f"The ledger ends at step {last_step} of {facts.job.steps}{reason}.")
    return details


def _find_trusted_steps(facts: Facts) -> set[int]:
    """Return the steps at which a replay starts from a checkpoint that no replay has recomputed."""
    matched = {checkpoint for item in facts.replays for checkpoint in item.checkpoints}
    origins = (item.origin for item in facts.replays)
    return {origin.step for origin in origins if origin and origin not in matched}
