"""The numerics versions. Other modules read a version's parts, and never compare its number."""

from decimal import Decimal
from typing import NamedTuple

from exactring.job.spec import check_numerics_version

DEFAULT_SAMPLING_THRESHOLD = Decimal("0.375")


class ModelDefinition(NamedTuple):
    """The network, the weighting of its targets, and its synthetic records."""

    has_level_tables: bool  # and the keys of [model] that need them
    synthetic_version: int  # the definition of the synthetic source's records
    has_target_matrix: bool = False
    # Errors are relative to the mean sample weight, and deltas have range for the largest one.
    normalizes_weights: bool = False


class Optimizer(NamedTuple):
    """The initial weights and their update."""

    default_learning_rate: Decimal | None  # None if it depends on the job's size and length
    default_weight_decay: Decimal
    max_weight_decay: str
    has_tensor_rates: bool  # and the keys of [optimizer] that set them
    embedding_bound_shift: int  # initial embeddings are below 2**-embedding_bound_shift
    scales_initial_variance: bool  # by the kind of layer
    has_muon: bool = False  # and beta1, and separate rates for hidden layers and level tables


class Sampler(NamedTuple):
    """The stages that can drop a sample. Each is on by default where it exists."""

    has_backward_sampling: bool = False
    has_forward_sampling: bool = False


class Numerics(NamedTuple):
    model: ModelDefinition
    optimizer: Optimizer
    sampler: Sampler


_VERSION_1 = Numerics(
    ModelDefinition(has_level_tables=False, synthetic_version=1),
    Optimizer(
        default_learning_rate=Decimal("0.001"),
        default_weight_decay=Decimal("0.0625"),
        max_weight_decay="1",
        has_tensor_rates=False,
        embedding_bound_shift=4,
        scales_initial_variance=False,
    ),
    Sampler(),
)
_VERSION_2 = Numerics(
    ModelDefinition(has_level_tables=True, synthetic_version=2),
    Optimizer(
        default_learning_rate=None,
        default_weight_decay=Decimal("0.125"),
        max_weight_decay="16",
        has_tensor_rates=True,
        embedding_bound_shift=3,
        scales_initial_variance=True,
    ),
    Sampler(has_backward_sampling=True),
)
_VERSION_3 = Numerics(
    _VERSION_2.model._replace(has_target_matrix=True, normalizes_weights=True),
    _VERSION_2.optimizer._replace(has_muon=True),
    Sampler(has_backward_sampling=True, has_forward_sampling=True),
)
_NUMERICS_BY_VERSION = {1: _VERSION_1, 2: _VERSION_2, 3: _VERSION_3}


def get_numerics(version: int, source: object = "the job") -> Numerics:
    """Raises InputError for an unknown version. source names where it was read."""
    check_numerics_version(version, source)
    return _NUMERICS_BY_VERSION[version]
