"""What a detector reports about one machine. quarantine_policy.py decides what follows."""

from typing import NamedTuple

from exactring.storage.commit_record import FindingKind, MachineId


class Finding(NamedTuple):
    """Evidence against machine; pass it to Roster.report_finding."""

    machine: MachineId
    kind: FindingKind
    reason: str  # completes "NAME is quarantined because ..."; readers see it, so it names no step
    # The blame that it adds. For "flapping" and "slow", the job's lost time in failure timeouts.
    weight: float = 1.0
    penalty_reduction: float = (
        0.0  # in the same unit; it is first subtracted from the earlier blame
    )
