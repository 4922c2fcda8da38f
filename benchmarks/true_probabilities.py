"""The true default probabilities of synthetic records, which remove label noise from a metric."""

import functools

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from exactring.datasets.synthetic import SyntheticSource
from exactring.job.arrays import Batch, Int64Array
from exactring.job.spec import SyntheticSpec

_MAX_NOISE = 32 << 8
_GRID_SIZE = 1 << 23


class LabelledSource:
    """A label is 1 if the record's score, the sum of its terms and a noise, reaches a threshold."""

    def __init__(self, spec: SyntheticSpec, numerics_version: int) -> None:
        self.source = SyntheticSource(spec, numerics_version)
        noise_spec = replace(spec, numeric_column_count=0, categorical_cardinalities=())
        self._noise_source = SyntheticSource(noise_spec, 1)  # the same noise, and no constant term

    def read_batch(self, indices: Int64Array) -> tuple[Batch, NDArray[np.float64]]:
        """Return the records, and the probability of each that its label is 1."""
        batch = self.source.read_batch(indices)
        scores = self.source._generate(indices, batch.levels.shape[1], batch.categories.shape[1])[1]
        margins = self.source._threshold - scores + self._noise_source._generate(indices, 0, 0)[1]
        return batch, _compute_noise_tail().take(margins + _MAX_NOISE, mode="clip")


@functools.cache
def _compute_noise_tail() -> NDArray[np.float64]:
    """Return for each n from -_MAX_NOISE on the probability that the noise is at least n."""
    mantissas, exponents = np.frexp(np.arange(_GRID_SIZE) + 0.5)
    logarithms = exponents + 2 * mantissas
    noises = np.floor(256 * (logarithms - logarithms[::-1]))
    counts = _GRID_SIZE - np.searchsorted(noises, np.arange(-_MAX_NOISE, _MAX_NOISE))
    return counts.clip(0.5, _GRID_SIZE - 0.5) / _GRID_SIZE
