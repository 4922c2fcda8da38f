"""Which edits of a job a started run accepts."""

from typing import Any

import msgspec

from exactring.job.spec import MAX_INDEX, Job


def list_changed_settings(stored: Job, edited: Job) -> list[str]:
    """Describe each setting, other than exclusions, that differs between the two jobs."""
    old, new = (flatten_settings(msgspec.to_builtins(job)) for job in (stored, edited))
    return [
        f"{name} changed from {old.get(name, 'unset')} to {new.get(name, 'unset')}"
        for name in sorted(old.keys() | new.keys())
        # The dataset hash covers the data's exclusions, which an earlier release did not pack.
        if not name.startswith(("exclusions", "data.excluded_")) and old.get(name) != new.get(name)
    ]


def find_revision_problem(stored: Job, edited: Job, saved_step: int) -> str | None:
    """Return why edited cannot replace stored after saved_step, or None if it can."""
    changes = list_changed_settings(stored, edited)
    # An exclusion at step 1 also changes training_counts, and the defaults that follow from them.
    if changes and (stored.training_counts == edited.training_counts or stored.data != edited.data):
        return "; ".join(changes)
    from exactring.job.record_sets import find_absent_exclusion  # loads NumPy

    if exclusion := find_absent_exclusion(stored.exclusions, edited.exclusions, MAX_INDEX):
        name = f"exclusion start = {exclusion.start}, stop = {exclusion.stop}"
        advice = "; it is stored as a bitmap, so further values need their own [[data.exclusions]]"
        return f"{name} was removed or edited{advice if exclusion.bitmap_hash else ''}"
    if exclusion := find_absent_exclusion(edited.exclusions, stored.exclusions, saved_step):
        return (
            f"new exclusion start = {exclusion.start}, stop = {exclusion.stop} has from_step = "
            f"{exclusion.from_step}, which is not past the saved step {saved_step}"
        )
    return "; ".join(changes) or None


def describe_refusal(problem: str) -> str:
    return f"the job differs from that of the run: {problem}"


def flatten_settings(table: dict[str, Any], prefix: str = "") -> dict[str, Any]:
    flat: dict[str, Any] = {}
    for key, value in table.items():
        if isinstance(value, dict):
            flat |= flatten_settings(value, f"{prefix}{key}.")
        else:
            flat[prefix + key] = value
    return flat
