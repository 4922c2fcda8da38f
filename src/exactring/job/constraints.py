"""The job key model.monotonic."""

from collections.abc import Iterable, Mapping

from exactring.errors import InputError
from exactring.job.spec import Constraint, Direction

_MAX_LISTED_NAME_COUNT = 60


def resolve_constraints(
    directions: Iterable[tuple[str, Direction]], numeric_indices: Mapping[str, int]
) -> tuple[Constraint, ...]:
    """Return the constraints in canonical order. Both arguments have normalized column names."""
    constraints: dict[str, Constraint] = {}
    for name, direction in directions:
        if name not in numeric_indices:
            raise InputError(
                f"model.monotonic names {name!r}, which is not one of the numeric columns "
                f"{list(numeric_indices)[:_MAX_LISTED_NAME_COUNT]}"
            )
        constraint = Constraint(column=name, index=numeric_indices[name], direction=direction)
        if constraints.setdefault(name, constraint) != constraint:
            raise InputError(f"model.monotonic: column {name!r} is both increasing and decreasing")
    return tuple(sorted(constraints.values(), key=lambda item: item.index))


def describe_constraints(constraints: Iterable[Constraint]) -> dict[str, Direction]:
    """Return the table of the job file."""
    return {item.column: item.direction for item in constraints}


def index_constraints(constraints: Iterable[Constraint]) -> dict[str, int]:
    """Return the numeric_indices with which constraints resolve to themselves."""
    return {item.column: item.index for item in constraints}


def index_synthetic_columns(numeric_column_count: int) -> dict[str, int]:
    return {f"numeric_{index}": index for index in range(numeric_column_count)}
