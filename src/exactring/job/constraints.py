"""The job keys model.monotonic and model.monotonic_targets."""

from collections.abc import Iterable, Mapping, Sequence

from exactring.errors import InputError
from exactring.job.spec import Constraint, DataSummary, Direction, Job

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


def resolve_monotonic_targets(names: Sequence[str], data: DataSummary) -> tuple[str, ...]:
    """Return the labels and the event that follow the constraints; by default, the first event."""
    if not data.targets:
        if names:
            raise InputError(f"model.monotonic_targets = {list(names)} needs several targets")
        return ()
    labels = [item.name or "" for item in data.targets if not item.event]
    events = list(dict.fromkeys(item.event for item in data.targets if item.event))
    for name in (name for name in names if name not in (*labels, *events)):
        raise InputError(
            f"model.monotonic_targets names {name!r}, which is neither one of the labels "
            f"{labels[:_MAX_LISTED_NAME_COUNT]} nor one of the events {events}"
        )
    names = sorted(set(names) or {*labels, *events[:1]} - {*events[1:]})
    if len(named_events := [name for name in names if name in events]) > 1:
        raise InputError(
            f"model.monotonic_targets names the events {named_events}, but can have only one: "
            "its incidence rises only if those of the competing events may fall"
        )
    return tuple(names)


def list_target_signs(job: Job) -> list[int]:
    """Return 1 for each logit that rises with the risk, -1 if it falls, and 0 if it is free.

    An event's incidence rises with its own hazards, and falls with those of the other events.
    """
    names, targets = job.model.monotonic_targets or (), job.data.targets or ()
    if not names:
        return [1] * (len(targets) or 1)
    competing_sign = -any(item.event in names for item in targets)
    return [
        1 if (item.event or item.name) in names else competing_sign if item.event else 0
        for item in targets
    ]


def describe_constraints(constraints: Iterable[Constraint]) -> dict[str, Direction]:
    """Return the table of the job file."""
    return {item.column: item.direction for item in constraints}


def index_constraints(constraints: Iterable[Constraint]) -> dict[str, int]:
    """Return the numeric_indices with which constraints resolve to themselves."""
    return {item.column: item.index for item in constraints}


def index_synthetic_columns(numeric_column_count: int) -> dict[str, int]:
    return {f"numeric_{index}": index for index in range(numeric_column_count)}
