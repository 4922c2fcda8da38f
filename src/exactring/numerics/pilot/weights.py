"""A copy of one pilot's compute weights, in the layouts that the kernels read."""

import numpy as np

from exactring.job.arrays import Bytes
from exactring.job.layout import Layout
from exactring.numerics.checksummed_arrays import ChecksummedArrays
from exactring.numerics.model.compute_weights import ComputeWeights


class PilotWeights(ComputeWeights):
    def __init__(self, layout: Layout) -> None:
        """layout is that of the pilot job."""
        super().__init__(layout)
        self._compute_bytes = np.zeros(layout.chunk_compute_byte_counts.sum(), np.uint8)
        arrays = self.storage, self.locations, self._compute_bytes
        self.checksummed_arrays = ChecksummedArrays("weights of a pilot", *arrays)

    def load_packed(self, packed: Bytes) -> bool:
        """Take the weights of one pilot in the format of the history; return whether any differ."""
        differences = packed[: len(self._compute_bytes)] - self._compute_bytes
        if not differences.any():
            return False
        self.checksummed_arrays.verify_checksums()
        self.add_dense_differences(np.arange(len(self.locations)), differences)
        self._compute_bytes += differences
        self.checksummed_arrays.update_checksums()
        return True
