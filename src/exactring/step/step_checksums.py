"""The checksums that a step's summary adds up over all workers; see docs/internals/ring.md."""

from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.kernels.random import MASK_64
from exactring.step.collective.plan import RingPlan
from exactring.transport.errors import ChecksumError


class StepChecksums(NamedTuple):
    """Modulo 2**64. Those of the differences and the delivered rows are of the step before."""

    gradients: int
    reported_totals: int
    replica_totals: int
    reported_differences: int
    applied_differences: int
    delivered_rows: int
    factors: int
    applied_gradients: int  # minus the gradient checksum of the statistics
    dense_totals: int  # computed, minus predicted from the factors
    row_mismatch_count: int
    holder_difference: int

    def encode(self) -> Int64Array:
        return np.array([value & MASK_64 for value in self], np.uint64).view(np.int64)

    def verify_transfers(self, step: int, plan: RingPlan) -> None:
        """Raise ChecksumError unless every value arrived as it was produced."""
        applier_count = sum(member.computes for member in plan.members)
        applied = self.reported_differences * applier_count
        for name, actual, expected in (
            ("exchanged factors", self.factors, 0),
            ("dense gradients against their factors", self.dense_totals, 0),
            ("owners' totals", self.reported_totals, self.gradients),
            ("replicas' totals", self.replica_totals, self.gradients * (plan.holders.shape[1] - 1)),
            ("applied differences", self.applied_differences, applied),
            ("delivered embedding rows", self.delivered_rows, 0),
            ("applied dense and embedding gradients", self.applied_gradients, 0),
        ):
            if (actual - expected) & MASK_64:
                raise ChecksumError(
                    f"in step {step}, the checksum of the {name} is {actual & MASK_64:#x}, "
                    f"expected {expected & MASK_64:#x}"
                )
