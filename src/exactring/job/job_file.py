"""Reading and validating the job file."""

import tomllib
from collections.abc import Iterable, Mapping
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Annotated, Any, Literal, cast

import msgspec
from msgspec import Meta

from exactring.errors import InputError
from exactring.job.column_selection import list_selected_names, resolve_columns
from exactring.job.constraints import (
    describe_constraints,
    index_synthetic_columns,
    resolve_constraints,
    resolve_monotonic_targets,
)
from exactring.job.default_rates import (
    BETA1_VALUES,
    MIN_LEARNING_RATE,
    RATE_FACTORS,
    Algorithm,
    choose_algorithm,
    choose_embedding_rate,
    choose_learning_rate,
    choose_pilot_rate,
    derive_rate,
)
from exactring.job.numerics import (
    DEFAULT_SAMPLING_THRESHOLD,
    ModelDefinition,
    Numerics,
    Sampler,
    get_numerics,
)
from exactring.job.spec import (
    DEFAULT_OBJECTIVE,
    MAX_LEVEL_TABLE_WIDTH,
    Count,
    DataSummary,
    Direction,
    Exclusion,
    Index,
    Job,
    JobPaths,
    ModelSpec,
    OptimizerSpec,
    PilotSpec,
    Spec,
    SyntheticSpec,
    TrainingCounts,
)
from exactring.object_store import join_path

MAX_JOB_FILE_BYTES = 64 << 20
MAX_STEPS = 1_000_000  # the coordinator holds the ledger in memory
MAX_DECIMAL_PLACES = 18
READS_PER_STEP = 4096
DEFAULT_LEVEL_TABLE_WIDTH = 2

EmbeddingSize = Annotated[int, Meta(ge=1, le=1024)]
HiddenSizes = Annotated[
    tuple[Annotated[int, Meta(ge=1, le=2**31)], ...], Meta(min_length=1, max_length=64)
]


class ExclusionSection(Spec, frozen=True, kw_only=True):
    """Either start and stop, or a column with values or an inclusive minimum and maximum."""

    start: Index | None = None
    stop: Index | None = None
    column: str | None = None
    values: tuple[Any, ...] | None = None
    minimum: Any = None
    maximum: Any = None
    from_step: Count = 1
    reason: str = ""


class DataSection(Spec, frozen=True, kw_only=True):
    path: str | None = None
    synthetic: SyntheticSpec | None = None
    block_size: Count | None = None
    exclusions: tuple[ExclusionSection, ...] = ()


class ModelSection(Spec, frozen=True, kw_only=True):
    hidden_sizes: HiddenSizes
    embedding_size: EmbeddingSize = 16
    embedding_sizes: dict[str, EmbeddingSize] = msgspec.field(default_factory=dict)
    # Skip connections help gradients through a deep stack of equal widths; turn them on there.
    # They are off: five such layers did not beat three plain ones (journal/model-quality.md).
    residual: bool = False
    dropout: Decimal = Decimal(0)
    warm_start: str | None = None
    level_table_width: Annotated[int, Meta(ge=2, le=MAX_LEVEL_TABLE_WIDTH)] | None = None
    column_dropout: Decimal | None = None
    monotonic: dict[str, Direction] = msgspec.field(default_factory=dict)
    monotonic_targets: tuple[str, ...] = ()
    # Among many weak columns a selection gains about 0.015 AUC. Empty selects all: the right
    # count needs validation: `init` sets it where its trials gain (journal/column-selection.md).
    columns: tuple[str, ...] = ()
    objective: Annotated[str, Meta(min_length=1)] = DEFAULT_OBJECTIVE  # see numerics/objectives/


class PilotSection(Spec, frozen=True, kw_only=True):
    hidden_sizes: Annotated[tuple[EmbeddingSize, ...], Meta(min_length=1, max_length=4)] = (32,)
    embedding_size: Annotated[int, Meta(ge=1, le=16)] = 2
    max_row_count: Annotated[int, Meta(ge=1, le=65_536)] = 1024
    learning_rate: Decimal | None = None


class OptimizerSection(Spec, frozen=True, kw_only=True):
    """None stands for the default of the job's numerics version."""

    learning_rate: Decimal | None = None
    weight_decay: Decimal | None = None
    warmup_steps: Index = 20
    decay: Literal["linear", "constant"] = "linear"
    backward_sampling: bool | None = None
    embedding_learning_rate: Decimal | None = None
    input_epsilon: Decimal | None = None
    input_learning_rate: Decimal | None = None
    algorithm: Algorithm | None = None
    hidden_learning_rate: Decimal | None = None
    level_learning_rate: Decimal | None = None
    beta1: Decimal | None = None
    forward_sampling: bool | None = None
    pilot: PilotSection | None = None
    sampling_threshold: Decimal | None = None
    headroom_bits: Annotated[int, Meta(ge=0, le=8)] | None = None


class JobFile(Spec, frozen=True, kw_only=True):
    numerics_version: int | None = None  # load_job takes the default from the data or warm start
    seed: Annotated[int, Meta(ge=0)] = 0
    steps: Annotated[int, Meta(ge=1, le=MAX_STEPS)]
    global_batch_size: Count
    data: DataSection
    model: ModelSection
    optimizer: OptimizerSection = OptimizerSection()


def parse_job_file(path: Path) -> tuple[JobFile, JobPaths]:
    """Return the sections of the job file at path, and its paths made absolute."""
    try:
        if path.stat().st_size > MAX_JOB_FILE_BYTES:
            raise InputError(f"job file {path} is larger than {MAX_JOB_FILE_BYTES} bytes")
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"), parse_float=Decimal)
        job_file = msgspec.convert(table, JobFile)
    # tomllib passes on the errors of int and Decimal, and recurses into nested arrays.
    except (OSError, ValueError, ArithmeticError, RecursionError, msgspec.ValidationError) as error:
        raise InputError(f"job file {path}: {error}") from error
    if (job_file.data.path is None) == (job_file.data.synthetic is None):
        raise InputError(f"job file {path}: [data] needs exactly one of path and synthetic")
    try:
        dataset, warm_start = (
            None if name is None else join_path(path.parent, name).resolve()
            for name in (job_file.data.path, job_file.model.warm_start)
        )
    except (ValueError, RuntimeError) as error:  # a null character, or a loop of symbolic links
        raise InputError(f"job file {path}: data.path or model.warm_start: {error}") from error
    return job_file, JobPaths(dataset, warm_start)


def summarize_synthetic(synthetic: SyntheticSpec) -> DataSummary:
    rate = _check_default_rate(synthetic)
    cardinalities = synthetic.categorical_cardinalities
    return DataSummary(
        dataset_hash=None,
        record_count=synthetic.record_count,
        positive_count=int(synthetic.record_count * rate),
        numeric_column_count=synthetic.numeric_column_count,
        categorical_names=tuple(f"category_{index}" for index in range(len(cardinalities))),
        categorical_cardinalities=cardinalities,
    )


def resolve_job(
    job_file: JobFile,
    data: DataSummary,
    exclusions: Iterable[Exclusion],
    warm_start_hash: str | None = None,
    numeric_indices: Mapping[str, int] | None = None,
    training_counts: TrainingCounts | msgspec.UnsetType = msgspec.UNSET,
) -> Job:
    """Return the canonical job, so that equal settings have equal hashes however written.

    numeric_indices locates a dataset's columns by name, at least those that the model names.
    """
    version = 1 if job_file.numerics_version is None else job_file.numerics_version
    numerics = get_numerics(version)
    if job_file.seed >= 2**63:
        raise InputError(f"seed = {job_file.seed} must be below 2**63")
    if data.column_count == 0:
        raise InputError("the data has no numeric and no categorical column")
    if data.targets and not numerics.model.has_target_matrix:
        raise InputError(
            f"the dataset has a matrix of {len(data.targets)} target(s), but numerics_version "
            f"{version} trains one binary label without a mask; set numerics_version = 3"
        )
    synthetic = job_file.data.synthetic
    if synthetic is not None:
        synthetic = msgspec.structs.replace(synthetic, default_rate=_check_default_rate(synthetic))
        numeric_indices = index_synthetic_columns(data.numeric_column_count)
    default_block_size = max(1, job_file.global_batch_size // READS_PER_STEP)
    epoch_size = (training_counts or data).record_count
    epoch_count = Fraction(job_file.steps * job_file.global_batch_size, max(1, epoch_size))
    return Job(
        numerics_version=cast(Literal[1, 2, 3], version),
        seed=job_file.seed,
        steps=job_file.steps,
        global_batch_size=job_file.global_batch_size,
        block_size=job_file.data.block_size or default_block_size,
        data=data,
        synthetic=synthetic,
        model=_resolve_model(
            job_file.model, numerics.model, data, warm_start_hash, numeric_indices or {}
        ),
        optimizer=_resolve_optimizer(job_file, numerics, epoch_count),
        exclusions=_resolve_exclusions(exclusions, data.record_count),
        training_counts=training_counts,
    )


def describe_job_file(job: Job) -> dict[str, Any]:
    """Invert resolve_job: return a table of JobFile, without exclusions and paths."""
    table: dict[str, Any] = msgspec.to_builtins(job, builtin_types=(Decimal,))
    model = table["model"]
    model["embedding_sizes"] = dict(
        zip(job.data.categorical_names, job.model.embedding_sizes, strict=True)
    )
    if job.model.monotonic:
        model["monotonic"] = describe_constraints(job.model.monotonic)
    if job.model.columns:
        model["columns"] = list_selected_names(job)
    for name in ("warm_start_hash", "parent_weights_hash", "parent_targets"):
        model.pop(name, None)
    table["data"] = {name: table.pop(name) for name in ("synthetic", "block_size")}
    del table["exclusions"]
    table.pop("training_counts", None)
    return table


def _check_default_rate(synthetic: SyntheticSpec) -> Decimal:
    return _check_decimal("data.synthetic.default_rate", synthetic.default_rate, "0.001", "0.5")


def _check_decimal(name: str, value: Decimal, minimum: str, maximum: str) -> Decimal:
    if not value.is_finite() or not Decimal(minimum) <= value <= Decimal(maximum):
        raise InputError(f"{name} = {value} must be between {minimum} and {maximum}")
    if value != round(value, MAX_DECIMAL_PLACES):
        raise InputError(f"{name} = {value} has more than {MAX_DECIMAL_PLACES} decimal places")
    return abs(value).normalize()


def _resolve_model(
    model: ModelSection,
    definition: ModelDefinition,
    data: DataSummary,
    warm_hash: str | None,
    numeric_indices: Mapping[str, int],
) -> ModelSpec:
    for name in model.embedding_sizes:
        if name not in data.categorical_names:
            raise InputError(
                f"model.embedding_sizes names {name!r}, which is not one of the categorical "
                f"columns {list(data.categorical_names)}"
            )
    spec = ModelSpec(
        hidden_sizes=model.hidden_sizes,
        embedding_sizes=tuple(
            model.embedding_sizes.get(name, model.embedding_size) for name in data.categorical_names
        ),
        residual=model.residual,
        dropout=_check_decimal("model.dropout", model.dropout, "0", "0.9"),
        warm_start_hash=warm_hash,
        objective=msgspec.UNSET if model.objective == DEFAULT_OBJECTIVE else model.objective,
    )
    if not definition.has_level_tables:
        names = "level_table_width", "column_dropout", "monotonic", "monotonic_targets", "columns"
        _refuse_newer_keys("model", model, names, 2)
        return spec
    column_dropout = model.column_dropout or Decimal(0)
    constraints = resolve_constraints(model.monotonic.items(), numeric_indices)
    indices = [item.index for item in constraints]
    if len(set(indices)) < len(indices) or max(indices, default=-1) >= data.numeric_column_count:
        raise InputError(f"model.monotonic has the invalid column indices {indices}")
    is_needed = constraints or model.monotonic_targets
    targets = resolve_monotonic_targets(model.monotonic_targets, data) if is_needed else ()
    if model.monotonic_targets and not constraints:
        raise InputError(f"model.monotonic_targets = {list(targets)} needs model.monotonic")
    columns = resolve_columns(model.columns, numeric_indices, data)
    if columns and (omitted := sorted(set(model.monotonic) - set(model.columns))):
        raise InputError(f"model.monotonic names {omitted}, which model.columns omits")
    return msgspec.structs.replace(
        spec,
        level_table_width=model.level_table_width or DEFAULT_LEVEL_TABLE_WIDTH,
        column_dropout=_check_decimal("model.column_dropout", column_dropout, "0", "0.9"),
        monotonic=constraints or msgspec.UNSET,
        monotonic_targets=targets if constraints and targets else msgspec.UNSET,
        columns=columns or msgspec.UNSET,
    )


def _resolve_optimizer(
    job_file: JobFile, numerics: Numerics, epoch_count: Fraction
) -> OptimizerSpec:
    section, optimizer = job_file.optimizer, numerics.optimizer
    rate, decay = section.learning_rate, section.weight_decay
    algorithm: Algorithm = "adamw"
    if optimizer.has_muon:
        algorithm = section.algorithm or choose_algorithm(job_file.global_batch_size)
    else:
        keys = "algorithm", "hidden_learning_rate", "level_learning_rate", "beta1", "headroom_bits"
        _refuse_newer_keys("optimizer", section, keys, 3)
    if rate is None:
        sizes = job_file.steps, sum(job_file.model.hidden_sizes)
        rate = optimizer.default_learning_rate or choose_learning_rate(algorithm, *sizes)
    decay = optimizer.default_weight_decay if decay is None else decay
    decay = _check_decimal("optimizer.weight_decay", decay, "0", optimizer.max_weight_decay)
    rate = _check_rate("optimizer.learning_rate", rate, decay)
    spec = OptimizerSpec(
        learning_rate=rate,
        weight_decay=decay,
        warmup_steps=section.warmup_steps,
        decay=section.decay,
        **_resolve_sampler(job_file, numerics.sampler),
    )
    if not optimizer.has_tensor_rates:
        names = "embedding_learning_rate", "input_epsilon", "input_learning_rate"
        _refuse_newer_keys("optimizer", section, names, 2)
        return spec
    embedding_rate = section.embedding_learning_rate
    if embedding_rate is None:
        embedding_rate = choose_embedding_rate(rate, epoch_count)
    epsilon, input_rate = section.input_epsilon or Decimal(0), rate
    if section.input_learning_rate is not None:
        input_rate = _check_rate(
            "optimizer.input_learning_rate", section.input_learning_rate, decay
        )
    spec = msgspec.structs.replace(
        spec,
        embedding_learning_rate=_check_decimal(
            "optimizer.embedding_learning_rate", embedding_rate, MIN_LEARNING_RATE, "1"
        ),
        input_epsilon=_check_decimal("optimizer.input_epsilon", epsilon, "0", "1024"),
        input_learning_rate=msgspec.UNSET if input_rate == rate else input_rate,
    )
    return _resolve_algorithm(spec, section, algorithm) if optimizer.has_muon else spec


def _resolve_algorithm(
    spec: OptimizerSpec, section: OptimizerSection, algorithm: Algorithm
) -> OptimizerSpec:
    beta1 = BETA1_VALUES[0] if section.beta1 is None else section.beta1
    if not beta1.is_finite() or beta1 not in BETA1_VALUES:
        raise InputError(f"optimizer.beta1 = {beta1} must be {' or '.join(map(str, BETA1_VALUES))}")
    rates = {}
    for prefix, factor in RATE_FACTORS[algorithm]._asdict().items():
        name = f"{prefix}_learning_rate"
        if (rate := getattr(section, name)) is None:
            rate = derive_rate(spec.learning_rate, factor)
        # The decay of level tables follows learning_rate, so it does not limit their own rate.
        decay = Decimal(0) if prefix == "level" else spec.weight_decay
        rates[name] = _check_rate(f"optimizer.{name}", rate, decay)
    spec = msgspec.structs.replace(spec, headroom_bits=section.headroom_bits or msgspec.UNSET)
    return msgspec.structs.replace(spec, algorithm=algorithm, beta1=beta1.normalize(), **rates)


def _resolve_sampler(job_file: JobFile, sampler: Sampler) -> dict[str, Any]:
    """Return the fields of OptimizerSpec that sampler has."""
    section = job_file.optimizer
    fields: dict[str, Any] = {}
    if sampler.has_backward_sampling:
        fields["backward_sampling"] = section.backward_sampling is not False
    else:
        _refuse_newer_keys("optimizer", section, ["backward_sampling"], 2)
    if section.pilot and (section.forward_sampling is False or not sampler.has_forward_sampling):
        raise InputError("[optimizer.pilot] needs numerics_version = 3 and forward_sampling = true")
    if not sampler.has_forward_sampling:
        _refuse_newer_keys("optimizer", section, ["forward_sampling", "sampling_threshold"], 3)
        return fields
    if section.sampling_threshold is not None:
        name = "optimizer.sampling_threshold"
        threshold = _check_decimal(name, section.sampling_threshold, "0.001", "1")
        if threshold != DEFAULT_SAMPLING_THRESHOLD:
            fields["sampling_threshold"] = threshold
    if section.forward_sampling is False:
        return fields | {"forward_sampling": False}
    return fields | {"forward_sampling": True, "pilot": _resolve_pilot(job_file)}


def _resolve_pilot(job_file: JobFile) -> PilotSpec:
    section = job_file.optimizer.pilot or PilotSection()
    if (count := section.max_row_count) & count - 1:
        raise InputError(f"optimizer.pilot.max_row_count = {count} must be a power of two")
    if (rate := section.learning_rate) is None:
        rate = choose_pilot_rate(job_file.steps)
    return PilotSpec(
        hidden_sizes=section.hidden_sizes,
        embedding_size=section.embedding_size,
        max_row_count=count,
        learning_rate=_check_decimal("optimizer.pilot.learning_rate", rate, MIN_LEARNING_RATE, "1"),
    )


def _check_rate(name: str, rate: Decimal, weight_decay: Decimal) -> Decimal:
    rate = _check_decimal(name, rate, MIN_LEARNING_RATE, "1")
    if Fraction(rate) * Fraction(weight_decay) > 1:
        raise InputError(
            f"{name} = {rate:f} times optimizer.weight_decay = {weight_decay:f} must be at most 1"
        )
    return rate


def _refuse_newer_keys(table_name: str, section: Spec, names: Iterable[str], version: int) -> None:
    for name in names:
        if value := getattr(section, name):
            raise InputError(
                f"{table_name}.{name} = {str(value).lower()} needs numerics_version = {version} "
                "or later"
            )


def _resolve_exclusions(exclusions: Iterable[Exclusion], count: int) -> tuple[Exclusion, ...]:
    unique = set(exclusions)
    for exclusion in unique:
        if not exclusion.start < exclusion.stop <= count:
            raise InputError(
                f"exclusion start = {exclusion.start}, stop = {exclusion.stop} must satisfy "
                f"start < stop <= {count}, the record count"
            )
    return tuple(
        sorted(unique, key=lambda e: (e.from_step, e.start, e.stop, e.reason, _get_set_key(e)))
    )


def _get_set_key(exclusion: Exclusion) -> bytes:
    return msgspec.json.encode(exclusion.records) if exclusion.records else b""
