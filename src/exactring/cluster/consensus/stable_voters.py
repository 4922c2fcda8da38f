"""When preemptible machines do not vote. No quorum survives the loss of most voters."""

REQUIRED_STABLE_COUNT = 3  # with two voters, a new leader needs both
MIN_STABLE_COUNT = 2


def has_stable_machines(had_stable_machines: bool, stable_count: int) -> bool:
    """Return the next record's has_stable_machines, with stable_count usable stable machines."""
    return had_stable_machines or stable_count >= REQUIRED_STABLE_COUNT


def excludes_preemptible(had_stable_machines: bool, stable_count: int) -> bool:
    """Return whether only the stable_count stable machines vote."""
    return stable_count >= (MIN_STABLE_COUNT if had_stable_machines else REQUIRED_STABLE_COUNT)
