"""How long a lost machine may return with its disk before its share is copied to others.

Those copies compete with the steps for the links of a few machines (journal/patch-and-switch.md).
"""

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout

SHARE_BYTES_PER_S = 4_000_000  # a share that is quickly copied is not worth a wait
MAX_WAIT_IN_TIMEOUTS = 4  # a restarted worker of the weekly job connects after 2 to 3


def compute_return_wait_s(
    layout: Layout, replica_count: int, machine_count: int, timeout_s: float
) -> float:
    byte_count = replica_count * STATE_BYTES_PER_VALUE * layout.parameter_count / machine_count
    return min(byte_count / SHARE_BYTES_PER_S, MAX_WAIT_IN_TIMEOUTS * timeout_s)
