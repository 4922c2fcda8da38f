"""What the coordinator decides about one generation's data plane."""

import math
from typing import TYPE_CHECKING, Literal, NamedTuple

if TYPE_CHECKING:  # the command line imports Collective, and starts faster without NumPy
    from exactring.job.arrays import Int32Array

Collective = Literal["ring", "direct", "flat-ring"]
CheckMode = Literal["auto", "overlapped", "paired"]
_MAX_THREADED_MEMBER_COUNT = 3


class RingMember(NamedTuple):
    machine: str
    host: str
    port: int
    thread_count: int
    computes: bool  # false for a holder-only worker, which has no samples and no compute weights
    checks_only: bool = False  # it computes other workers' slices, and has no samples of its own


class RingPlan(NamedTuple):
    run_key: str  # run id and job revision
    generation: int
    members: tuple[RingMember, ...]  # indexed by rank; a machine's ranks are consecutive
    holders: "Int32Array"  # (chunks, replicas): distinct ranks, the owner first
    collective: Collective
    link_timeout_s: float
    # Machines per group for all hidden layers, or 0 for no factor exchange; for tests and
    # benchmarks. None chooses by cost (step/factors/tiling.py).
    factor_group_size: int | None = None
    recompute_fraction: float = 0.0  # of the steps, in which a second machine checks each slice
    recomputed_steps: frozenset[int] = frozenset()  # further such steps
    check_mode: CheckMode = "auto"

    def is_recomputed(self, step: int) -> bool:
        fraction = self.recompute_fraction
        is_due = math.floor(step * fraction) > math.floor((step - 1) * fraction)
        return is_due or step in self.recomputed_steps

    @property
    def recomputes_any_step(self) -> bool:
        return bool(self.recompute_fraction or self.recomputed_steps)

    @property
    def has_many_links(self) -> bool:
        """Then each worker runs tasks and links on one thread, and only kernels on the others.

        Threads that serve many links at once mostly wait for the GIL (journal/link-io.md).
        """
        return len(self.members) > _MAX_THREADED_MEMBER_COUNT
