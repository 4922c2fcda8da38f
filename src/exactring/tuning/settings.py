"""The settings that `init` varies, their values by the dataset's size, and their job."""

import math
from collections.abc import Mapping
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple

from exactring.job.constraints import describe_constraints, index_constraints, list_default_targets
from exactring.job.default_rates import (
    RATE_FACTORS,
    Algorithm,
    choose_algorithm,
    choose_embedding_rate,
    choose_learning_rate,
)
from exactring.job.job_file import (
    MAX_STEPS,
    DataSection,
    JobFile,
    ModelSection,
    OptimizerSection,
    resolve_job,
)
from exactring.job.spec import Constraint, DataSummary, Job
from exactring.tuning.upgrade import choose_sampling

LARGE_RECORD_COUNT = 500_000
MAX_UNSELECTED_COLUMN_COUNT = 32  # a dataset with at most this many keeps all its columns
FOLD_COUNT = 5

_FIRST_COLUMN_COUNT = 16
_MAX_BATCH_SIZE = 65_536
_LARGE_BLOCK_SIZE = 16  # a single record costs the hash of its whole page, more than its training
_MAX_WIDE_TABLE_COLUMN_COUNT = 64  # more numeric columns get two inputs each instead of four


class Settings(NamedTuple):
    steps: int
    batch_size: int
    hidden_sizes: tuple[int, ...]
    embedding_size: int
    level_table_width: int
    learning_rate: Decimal  # of the hidden layers
    weight_decay: Decimal
    dropout: Decimal
    column_dropout: Decimal
    embedding_rate_factor: Decimal = Decimal(1)  # times the default rate
    input_rate_factor: Decimal = Decimal(1)  # times learning_rate
    base_rate_factor: Decimal = Decimal(1)  # times the default of the biases and the output layer
    input_epsilon: Decimal = Decimal(0)
    backward_sampling: bool = False
    algorithm: Algorithm = "adamw"
    block_size: int = 1
    monotonic: tuple[Constraint, ...] = ()
    monotonic_targets: tuple[str, ...] = ()
    column_count: int | None = None  # the best columns, besides the constrained ones; None: all


def choose_settings(data: DataSummary) -> Settings:
    """Return settings from the size of the data alone. journal/init.md has the experiments."""
    count = data.included_count
    batch_size = 16 * math.ceil(math.isqrt(count) / 8)
    is_narrow = data.numeric_column_count <= _MAX_WIDE_TABLE_COLUMN_COUNT
    if count < LARGE_RECORD_COUNT:
        return Settings(
            steps=max(600, 5 * count // batch_size),
            batch_size=batch_size,
            hidden_sizes=(256,),
            embedding_size=4,
            level_table_width=4 if is_narrow else 2,
            learning_rate=Decimal("0.008"),
            weight_decay=Decimal(2 if count < 10_000 else 1),
            dropout=Decimal("0.2"),
            column_dropout=Decimal("0.1" if count < 10_000 else "0"),
        )
    # More records need fewer epochs: 3 for a million, and one from 85 million on.
    sample_count = max(count, 96 * math.isqrt(count) * math.isqrt(math.isqrt(count)))
    batch_size = min(4 * batch_size, _MAX_BATCH_SIZE)  # a step has a fixed cost of milliseconds
    width = 256 if count < 50_000_000 else 512
    steps = min(math.ceil(sample_count / batch_size), MAX_STEPS)
    rate = Decimal("0.016") / min(2 ** (steps // 1000).bit_length(), 16)
    if (algorithm := choose_algorithm(batch_size)) == "muon":
        rate = RATE_FACTORS[algorithm].hidden * choose_learning_rate(algorithm, steps, width)
    settings = Settings(
        steps=steps,
        batch_size=batch_size,
        hidden_sizes=(width, width // 2),
        # Several targets need more room for the effects of a key (journal/target-scoring.md).
        embedding_size=8 if len(data.targets or ()) > 1 else width // 64,
        level_table_width=2,
        learning_rate=rate,
        # With more decay, Muon overpredicts the lowest risks (journal/muon.md).
        weight_decay=Decimal("0.03125" if algorithm == "muon" else "0.25"),
        dropout=Decimal(0),
        column_dropout=Decimal(0),
        embedding_rate_factor=Decimal("0.25"),
        backward_sampling=True,
        algorithm=algorithm,
        block_size=_LARGE_BLOCK_SIZE,
    )
    if algorithm == "muon" and width == 256:
        # Its few steps need AdamW's own rates for the tensors that keep AdamW (journal/muon.md).
        return settings._replace(
            base_rate_factor=Decimal(16),
            embedding_rate_factor=Decimal("0.5"),
            weight_decay=Decimal("0.0078125"),
        )
    return settings


def choose_selection_settings(settings: Settings, data: DataSummary) -> Settings:
    """Return the first trial that selects columns. settings is the result of choose_settings.

    The selected columns fit their records' noise too, so a small dataset gets more dropout and a
    lower input rate. journal/column-selection.md has the experiments.
    """
    settings = settings._replace(column_count=_FIRST_COLUMN_COUNT, level_table_width=4)
    if data.included_count >= LARGE_RECORD_COUNT:
        return settings
    return settings._replace(
        steps=settings.steps * 3 // 2,
        batch_size=settings.batch_size // 2,
        hidden_sizes=(128,),
        learning_rate=Decimal("0.012"),
        embedding_rate_factor=Decimal(2),
        input_rate_factor=Decimal("0.25"),
        dropout=Decimal("0.4"),
        column_dropout=Decimal("0.03"),
    )


def choose_headroom_bits(data: DataSummary) -> int:
    """The gradients of correlated targets add up. Those of up to eight need no extra range."""
    return max(0, (len(data.targets or ()) - 1).bit_length() - 3)


def build_job(
    settings: Settings, data: DataSummary, columns: Mapping[str, int] | None = None
) -> Job:
    """columns has the names and indices of model.columns, which settings only counts."""
    epoch_count = Fraction(settings.steps * settings.batch_size, data.included_count)
    embedding_rate = choose_embedding_rate(settings.learning_rate, epoch_count)
    factors = RATE_FACTORS[settings.algorithm]
    base_rate = settings.learning_rate / factors.hidden
    input_rate = base_rate * factors.input * settings.input_rate_factor
    job_file = JobFile(
        numerics_version=3,
        steps=settings.steps,
        global_batch_size=settings.batch_size,
        data=DataSection(block_size=settings.block_size),
        model=ModelSection(
            hidden_sizes=settings.hidden_sizes,
            embedding_size=settings.embedding_size,
            level_table_width=settings.level_table_width,
            dropout=settings.dropout,
            column_dropout=settings.column_dropout,
            monotonic=describe_constraints(settings.monotonic),
            monotonic_targets=settings.monotonic_targets
            or (list_default_targets(data) if settings.monotonic else ()),
            columns=tuple(columns or ()),
        ),
        optimizer=OptimizerSection(
            algorithm=settings.algorithm,
            learning_rate=base_rate * settings.base_rate_factor,
            input_learning_rate=input_rate,
            hidden_learning_rate=settings.learning_rate,
            level_learning_rate=input_rate * factors.level / factors.input,
            weight_decay=settings.weight_decay,
            backward_sampling=settings.backward_sampling,
            embedding_learning_rate=min(
                embedding_rate * settings.embedding_rate_factor, Decimal(1)
            ),
            input_epsilon=settings.input_epsilon,
            headroom_bits=choose_headroom_bits(data),
        ),
    )
    indices = columns or index_constraints(settings.monotonic)
    return choose_sampling(resolve_job(job_file, data, (), None, indices))
